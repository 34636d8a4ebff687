//! The signals that a node heeds. They outlast its runs, so none is lost between two of them.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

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
        let _file_too_large = signal(SignalKind::from_raw(nix::sys::signal::Signal::SIGXFSZ as i32))?;
        Ok(Self { interrupt: signal(SignalKind::interrupt())?, terminate: signal(SignalKind::terminate())? })
    }
}
