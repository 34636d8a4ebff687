//! The signals that a node heeds. They outlast its runs, so none is lost between two of them.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use nix::sys::signal::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ, SigSet, raise};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// These are set by the handlers themselves, since the thread that would take a signal may be the one that restarts the node.
static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static TERMINATED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// The exit code of a node that was told to leave, and whose folder the ring may still need.
pub const NOT_HANDED_OVER: u8 = 6;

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
        exit_at_once();
    }
    if TERMINATED.load(SeqCst) {
        _ = raise(SIGTERM);
    }
}

/// Ends a node that keeps its place after SIGINT. Whoever has sent SIGTERM before must not take that for a handover.
pub fn exit_at_once() -> ! {
    signal_hook::low_level::exit(if TERMINATED.load(SeqCst) { NOT_HANDED_OVER.into() } else { 0 })
}

/// To be called before there is a second thread. Every thread inherits this, and so does a restart in place.
pub fn ignore_hangups() -> io::Result<()> {
    Ok(SigSet::from(SIGHUP).thread_block()?)
}

fn heeded() -> SigSet {
    SigSet::from_iter([SIGINT, SIGTERM])
}
