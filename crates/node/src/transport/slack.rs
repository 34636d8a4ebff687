//! Frees a connection's large buffers when it falls silent. Each would keep a far larger page from the allocator.

use std::time::Duration;

use tokio::time::timeout;

const HARMLESS_BYTES: usize = 8 << 10;
const KEPT_FOR: Duration = Duration::from_secs(3);

/// Gives nothing once buffers of this `capacity` have waited too long for what comes `next`.
pub async fn unless_wasteful<T>(capacity: usize, next: impl Future<Output = T>) -> Option<T> {
    if capacity > HARMLESS_BYTES { timeout(KEPT_FOR, next).await.ok() } else { Some(next.await) }
}
