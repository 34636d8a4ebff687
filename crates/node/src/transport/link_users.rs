//! Counts who uses a node's link, so that its copies can divide among them the queue that they may keep there.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::timeout;

/// Anti-entropy's usual answers are smaller, and are not worth counting.
const LEAST_BYTES: usize = 16 << 10;
/// Even a slow copy moves a block in this time.
const IDLE_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkUsers {
    /// Whether the node has no clients, to which copies would have to yield.
    pub is_alone: bool,
    pub copies_out: u16,
    pub copies_in: u16,
}

/// Tells whether one direction of a connection carries a copy at present.
#[derive(Default)]
pub struct Activity {
    moved: Notify,
    is_counted: AtomicBool,
}

impl Activity {
    pub fn note(&self, bytes: usize) {
        if bytes >= LEAST_BYTES {
            self.moved.notify_one();
        }
    }

    pub fn is_counted(&self) -> bool {
        self.is_counted.load(Relaxed)
    }

    /// Adds one to the `count` whenever the connection is active, until this future is dropped.
    pub async fn keep_count(
        &self,
        users: &watch::Sender<LinkUsers>,
        count: fn(&mut LinkUsers) -> &mut u16,
    ) -> ! {
        loop {
            self.moved.notified().await;
            self.is_counted.store(true, Relaxed);
            users.send_modify(|users| *count(users) += 1);
            scopeguard::defer! {
                self.is_counted.store(false, Relaxed);
                users.send_modify(|users| *count(users) -= 1);
            }
            while timeout(IDLE_AFTER, self.moved.notified()).await.is_ok() {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_connection_counts_until_it_has_been_idle_or_ends() {
        let (users, activity) = (watch::Sender::<LinkUsers>::default(), Activity::default());
        let mut counting = Box::pin(activity.keep_count(&users, |users| &mut users.copies_in));
        let (small, large) = (100, LEAST_BYTES);
        for (bytes, wait, count) in
            [(small, 1, 0), (large, 4, 1), (large, 4, 1), (small, 2, 0), (large, 1, 1)]
        {
            activity.note(bytes);
            assert!(timeout(Duration::from_secs(wait), &mut counting).await.is_err());
            assert_eq!((users.borrow().copies_in, activity.is_counted()), (count, count == 1));
        }
        drop(counting);
        assert_eq!(*users.borrow(), LinkUsers::default());
    }
}
