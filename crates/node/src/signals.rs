//! The signals that a node heeds. They outlast its runs, so none is lost between two of them.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use nix::sys::signal::{SIGINT, SIGTERM, SIGXFSZ, SigSet, raise};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// These are set by the handlers themselves, since the thread that would take a signal may be the one that restarts the node.
static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static TERMINATED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

pub struct Signals {
    pub interrupt: Signal,
    pub terminate: Signal,
}

impl Signals {
    pub fn catch() -> io::Result<Self> {
        // Tokio wants a runtime for this, but afterwards whichever runtime is running delivers them.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let _inside = runtime.enter();
        // Once this is caught, a limit on the size of files is an error like any other full disk.
        let _file_too_large = signal(SignalKind::from_raw(SIGXFSZ as i32))?;
        let signals =
            Self { interrupt: signal(SignalKind::interrupt())?, terminate: signal(SignalKind::terminate())? };
        signal_hook::flag::register(SIGINT as i32, INTERRUPTED.clone())?;
        signal_hook::flag::register(SIGTERM as i32, TERMINATED.clone())?;
        heeded().thread_unblock()?;
        Ok(signals)
    }
}

/// To be called just before an `exec`, which keeps blocked signals pending until [`Signals::catch`]. After SIGINT there is
/// to be no further run, so the process ends.
pub fn pass_on() {
    _ = heeded().thread_block();
    if INTERRUPTED.load(SeqCst) {
        signal_hook::low_level::exit(0);
    }
    if TERMINATED.load(SeqCst) {
        _ = raise(SIGTERM);
    }
}

fn heeded() -> SigSet {
    SigSet::from_iter([SIGINT, SIGTERM])
}
