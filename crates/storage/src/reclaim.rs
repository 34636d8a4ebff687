//! Gives the room of deleted rows back to a store that is short of it, or idle. RocksDB does that only as further writes
//! come in, and such a store takes none.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::Instant;

/// After a compaction the disk is left alone for this many times as long as that took.
const REST_FACTOR: u32 = 4;

#[derive(Default)]
pub struct Reclaimer {
    /// It gives the time before which the next must not begin.
    running: Option<JoinHandle<Instant>>,
    not_before: Option<Instant>,
}

impl Reclaimer {
    pub fn is_ready(&mut self) -> bool {
        if self.running.as_ref().is_some_and(JoinHandle::is_finished) {
            self.wait();
        }
        self.running.is_none() && self.not_before.is_none_or(|then| then <= Instant::now())
    }

    pub fn begin(&mut self, compact: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let work = move || {
            let began = Instant::now();
            compact();
            Instant::now() + REST_FACTOR * began.elapsed()
        };
        self.running = Some(thread::Builder::new().name("reclaim".into()).spawn(work)?);
        Ok(())
    }

    pub fn is_running(&self) -> bool {
        self.running.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    pub fn wait(&mut self) {
        self.not_before =
            self.running.take().map(|thread| thread.join().expect("a compaction does not panic"));
    }
}
