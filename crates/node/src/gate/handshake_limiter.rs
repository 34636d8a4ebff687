//! Bounds the CPU time that unauthenticated callers can take with TLS handshakes. One that succeeds is not counted,
//! so a ring's own connections are never slowed by their number. Source addresses are served in rotation.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// Tokio's mutex is fair, so it serves as a first-in, first-out queue.
pub type Queue = tokio::sync::Mutex<()>;

const INTERVAL: Duration = Duration::from_millis(4);
const BURST: Duration = Duration::from_secs(1);

pub struct HandshakeLimiter {
    /// Holds at most one connection of each source.
    queue: Queue,
    /// When the handshakes so far will have been paid for.
    paid_at: Mutex<Instant>,
}

impl HandshakeLimiter {
    pub fn new() -> Self {
        Self { queue: Queue::default(), paid_at: Instant::now().into() }
    }

    /// Returns when one more handshake may begin. `source` is the queue of the caller's source address.
    pub async fn wait(&self, source: &Queue) {
        let _turn = (source.lock().await, self.queue.lock().await);
        while *self.paid_at.lock() > Instant::now() + BURST {
            sleep(INTERVAL).await;
        }
        let mut paid_at = self.paid_at.lock();
        *paid_at = Instant::now().max(*paid_at) + INTERVAL;
    }

    pub fn refund(&self) {
        *self.paid_at.lock() -= INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_slowed_and_hardly_delays_another_source() {
        let (limiter, flooder, member) = (HandshakeLimiter::new(), Queue::default(), Queue::default());
        let start = Instant::now();
        let flood = join_all((0..1000).map(|_| limiter.wait(&flooder)));
        let join = async {
            sleep(BURST).await;
            limiter.wait(&member).await;
            assert!(start.elapsed() <= BURST + 3 * INTERVAL);
        };
        tokio::join!(flood, join);
        assert!(start.elapsed() >= 999 * INTERVAL - BURST);
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_that_succeed_are_never_slowed() {
        let (limiter, member, start) = (HandshakeLimiter::new(), Queue::default(), Instant::now());
        for _ in 0..10_000 {
            limiter.wait(&member).await;
            limiter.refund();
        }
        assert_eq!(start.elapsed(), Duration::ZERO);
    }
}
