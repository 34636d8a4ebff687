//! Tells a dead endpoint from a slow piece. A piece may take minutes, which is too long to wait for a machine that has gone.

use std::future::pending;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};

/// Most pieces have been answered by then.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
/// Each sign of life takes a new connection, and the link may be slow.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// Others have to answer so many times in a row, so the wait grows with the queue on the tool's own link.
const OUTLIVED_TIMES: u32 = 3;
const BETWEEN_ANSWERS: Duration = Duration::from_secs(1);
/// Even if no other answers.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

/// Returns once a call's endpoint seems dead. `own` is to wait for a sign of life from it, and `other` for one from any other.
pub async fn falls_silent(own: impl AsyncFn(), other: impl AsyncFn()) {
    let mut pause = FIRST_PAUSE;
    loop {
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        let outlived = async {
            for _ in 0..OUTLIVED_TIMES {
                sleep(BETWEEN_ANSWERS).await;
                other().await;
            }
        };
        tokio::select! {
            () = own() => {}
            _ = timeout(LONGEST_SILENCE, outlived) => return,
        }
    }
}

/// Never returns if there are none.
pub async fn first_of(signs_of_life: impl Iterator<Item = impl Future<Output = ()>>) {
    if FuturesUnordered::from_iter(signs_of_life).next().await.is_none() {
        pending().await
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// The seconds until the endpoint is given up, if signs of life take so many.
    async fn given_up_after(own: u64, other: u64) -> Option<u64> {
        let (began, wait) = (Instant::now(), async |seconds| sleep(Duration::from_secs(seconds)).await);
        let silence = falls_silent(async || wait(own).await, async || wait(other).await);
        timeout(crate::DEADLINE, silence).await.ok().map(|()| began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_endpoint_is_given_up_sooner_if_others_answer_and_a_slow_link_is_borne() {
        assert_eq!(given_up_after(1000, 0).await, Some(5));
        assert_eq!(given_up_after(1000, 1000).await, Some(12));
        assert_eq!(given_up_after(0, 0).await, None);
        assert_eq!(given_up_after(8, 2).await, None);
    }
}
