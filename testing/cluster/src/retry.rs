//! Waiting for something that should soon be true.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

/// Repeats `attempt`, with a `pause` between tries, until it succeeds. After `timeout`, its last error stands.
pub async fn retry<T>(
    timeout: Duration,
    pause: Duration,
    mut attempt: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        let result = attempt().await;
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
        sleep(pause).await;
    }
}
