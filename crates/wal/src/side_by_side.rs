//! Syncs that need no order can wait for the disk at the same time.

use std::{io, thread};

/// Returns once both have ended. It fails, having run neither, if it gets no thread.
pub fn side_by_side<A, B: Send>(
    here: impl FnOnce() -> A,
    beside: impl FnOnce() -> B + Send,
) -> io::Result<(A, B)> {
    thread::scope(|scope| {
        let other = thread::Builder::new().name("sync".into()).spawn_scoped(scope, beside)?;
        Ok((here(), other.join().expect("a sync does not panic")))
    })
}
