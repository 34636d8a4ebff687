//! Has the calls that join one queue at one node take turns.
//!
//! Their transactions all conflict, so hundreds at once would only hinder each other until most were refused. Turns have
//! no bearing on who holds the lock, and a call goes without one if the line stands still.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};
use torc_protocol::keys::Key;

/// A line stands still if no join has succeeded for this long. The call that has the turn may need a segment that is out
/// of service, and the others must either pass it or report the outage themselves.
const PATIENCE: Duration = Duration::from_secs(2);

/// A node's id and the start of a queue.
type Name = (u64, Key);

/// Only those in which somebody stands.
static LINES: Mutex<BTreeMap<Name, Arc<Line>>> = Mutex::new(BTreeMap::new());

struct Line {
    turn: Semaphore,
    last_advance: Mutex<Instant>,
    /// How many calls have joined, in turn or not.
    joined: AtomicU64,
}

/// A call's hold on a line, which lasts as long as any call has one.
pub struct Ticket {
    name: Name,
    /// `None` only while it is dropped.
    line: Option<Arc<Line>>,
}

/// The next call's turn comes when this is dropped.
pub struct Turn<'a> {
    line: &'a Line,
    /// `None` if the call has stopped waiting for it.
    permit: Option<SemaphorePermit<'a>>,
    /// For how long the call has waited since the line last advanced.
    pub standstill: Duration,
}

impl Ticket {
    pub fn new(node: u64, queue: Key) -> Self {
        let name = (node, queue);
        let new = || {
            Arc::new(Line {
                turn: Semaphore::new(1),
                last_advance: Mutex::new(Instant::now()),
                joined: AtomicU64::new(0),
            })
        };
        let line = LINES.lock().entry(name.clone()).or_insert_with(new).clone();
        Self { name, line: Some(line) }
    }

    fn line(&self) -> &Line {
        self.line.as_deref().expect("the ticket has not been dropped")
    }

    /// A count that rises whenever a call in this line has joined the queue.
    pub fn joined(&self) -> u64 {
        self.line().joined.load(Relaxed)
    }

    /// Waits for as long as the line advances.
    pub async fn turn(&self) -> Turn<'_> {
        let line = self.line();
        let arrival = Instant::now();
        let still_since = || arrival.max(*line.last_advance.lock());
        let mut acquisition = std::pin::pin!(line.turn.acquire());
        loop {
            let permit =
                timeout_at(still_since() + PATIENCE, &mut acquisition).await.ok().and_then(Result::ok);
            let standstill = still_since().elapsed().min(PATIENCE);
            if permit.is_some() || standstill == PATIENCE {
                return Turn { line, permit, standstill };
            }
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut lines = LINES.lock();
        self.line = None;
        if lines.get(&self.name).is_some_and(|line| Arc::strong_count(line) == 1) {
            lines.remove(&self.name);
        }
    }
}

impl Turn<'_> {
    /// A call that went out of turn does not advance the line, or it would keep the others waiting behind one that is stuck.
    pub fn note_success(&self) {
        self.line.joined.fetch_add(1, Relaxed);
        if self.permit.is_some() {
            *self.line.last_advance.lock() = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_goes_with_its_last_ticket() {
        let name = (0, Key::from("brief/"));
        let [first, second] = [(); 2].map(|()| Ticket::new(name.0, name.1.clone()));
        drop(first);
        assert!(LINES.lock().contains_key(&name));
        drop(second);
        assert!(!LINES.lock().contains_key(&name));
    }
}
