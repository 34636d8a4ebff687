//! Tells since when a connection's client has been leaving an answer unread.
//!
//! A client that has vanished or stopped reading shows at the socket. With HTTP/2 it may also stop reading a single stream.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::time::Instant;

/// It takes so many bytes to count as progress, since pings and renewals go on beside an answer that is stuck.
const PROGRESS_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Outflow {
    sent: AtomicUsize,
    waits: Mutex<Waits>,
}

#[derive(Default)]
struct Waits {
    answers: usize,
    /// Since when there have been unsent answers, and no progress.
    unmoved_since: Option<Instant>,
    /// How many streams have been waiting for their windows since each moment.
    windows: BTreeMap<Instant, usize>,
}

/// Ends when it is dropped. Only the wait for a window has a time of its own.
pub(crate) struct Wait(Arc<Outflow>, Option<Instant>);

impl Outflow {
    pub fn note_sent(&self, bytes: usize) {
        if self.sent.fetch_add(bytes, Relaxed) % PROGRESS_BYTES + bytes >= PROGRESS_BYTES
            && let Some(since) = &mut self.waits().unmoved_since
        {
            *since = Instant::now();
        }
    }

    pub fn for_answer(self: &Arc<Self>) -> Wait {
        let mut waits = self.waits();
        waits.answers += 1;
        waits.unmoved_since.get_or_insert_with(Instant::now);
        Wait(self.clone(), None)
    }

    pub fn for_window(self: &Arc<Self>) -> Wait {
        let now = Instant::now();
        *self.waits().windows.entry(now).or_default() += 1;
        Wait(self.clone(), Some(now))
    }

    pub fn stalled_since(&self) -> Option<Instant> {
        let waits = self.waits();
        waits.windows.keys().next().copied().into_iter().chain(waits.unmoved_since).min()
    }

    fn waits(&self) -> MutexGuard<'_, Waits> {
        self.waits.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        let Waits { answers, unmoved_since, windows } = &mut *self.0.waits();
        match self.1 {
            None => {
                *answers -= 1;
                unmoved_since.take_if(|_| *answers == 0);
            }
            Some(since) if windows[&since] == 1 => _ = windows.remove(&since),
            Some(since) => _ = windows.entry(since).and_modify(|streams| *streams -= 1),
        }
    }
}
