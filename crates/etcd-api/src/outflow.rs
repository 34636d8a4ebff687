//! Tells since when a connection's client has been leaving an answer unread, and whether it reads slowly.
//!
//! A client that has vanished or stopped reading shows at the socket. With HTTP/2 it may also stop reading a single stream.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// It takes so many bytes to count as progress, since pings and renewals go on beside an answer that is stuck.
const PROGRESS_BYTES: usize = 16 << 10;
/// A client that takes longer for one answer counts as slow, for so many times as long as it has taken.
const SLOW_AFTER: Duration = Duration::from_secs(1);
const SLOW_FACTOR: u32 = 8;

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
    slow_until: Option<Instant>,
}

/// Ends when it is dropped.
pub(crate) struct Wait {
    outflow: Arc<Outflow>,
    since: Instant,
    is_for_window: bool,
}

impl Outflow {
    pub fn note_sent(&self, bytes: usize) {
        if self.sent.fetch_add(bytes, Relaxed) % PROGRESS_BYTES + bytes >= PROGRESS_BYTES
            && let Some(since) = &mut self.waits().unmoved_since
        {
            *since = Instant::now();
        }
    }

    pub fn for_answer(self: &Arc<Self>) -> Wait {
        let (mut waits, since) = (self.waits(), Instant::now());
        waits.answers += 1;
        waits.unmoved_since.get_or_insert(since);
        Wait { outflow: self.clone(), since, is_for_window: false }
    }

    pub fn for_window(self: &Arc<Self>) -> Wait {
        let now = Instant::now();
        *self.waits().windows.entry(now).or_default() += 1;
        Wait { outflow: self.clone(), since: now, is_for_window: true }
    }

    pub fn stalled_since(&self) -> Option<Instant> {
        let waits = self.waits();
        waits.windows.keys().next().copied().into_iter().chain(waits.unmoved_since).min()
    }

    pub fn is_slow(&self) -> bool {
        self.waits().slow_until.is_some_and(|until| Instant::now() < until)
    }

    fn waits(&self) -> MutexGuard<'_, Waits> {
        self.waits.lock().expect("no holder of the lock panics")
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        let Waits { answers, unmoved_since, windows, slow_until } = &mut *self.outflow.waits();
        if !self.is_for_window {
            *answers -= 1;
            unmoved_since.take_if(|_| *answers == 0);
            let took = self.since.elapsed();
            if took > SLOW_AFTER {
                *slow_until = Some(Instant::now() + SLOW_FACTOR * took).max(*slow_until);
            }
        } else if windows[&self.since] == 1 {
            windows.remove(&self.since);
        } else {
            windows.entry(self.since).and_modify(|streams| *streams -= 1);
        }
    }
}
