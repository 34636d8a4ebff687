//! Follows a range through the backend.

use std::sync::Arc;
use std::time::Duration;

use torc_protocol::changes::{ChangeBatch, Follow, FollowError, FollowFrom, Topic, is_far_ahead};
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::time::Timestamp;

use super::quiet::skip_lull;
use super::unchanged::skip_unchanged;
use crate::backend::Backend;

/// Longer than a quiet range goes without an empty batch.
const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);
/// Tens of thousands of watches may be asking again and again.
const PAUSE_IN_A_CROWD: Duration = Duration::from_millis(500);

/// Asks once. After `Unavailable` or `Overloaded`, the caller may ask again at once. `note` is the row with the topic's lulls.
pub async fn follow(
    backend: &impl Backend,
    topic: &Topic,
    note: Option<&Key>,
    position: FollowFrom,
) -> Result<Arc<ChangeBatch>, FollowError> {
    let mut result = backend.follow(Follow { topic: topic.clone(), position }, TIMEOUT).await;
    if let Err(FollowError::LeapAhead) = result
        && let FollowFrom::After(after) | FollowFrom::PromptlyAfter(after) = position
    {
        result = Err(Box::pin(judge_leap(backend, &topic.range, after)).await);
    }
    if let Err(FollowError::Collected { oldest, given_up_at }) = result
        && let FollowFrom::After(after) | FollowFrom::PromptlyAfter(after) = position
        // Otherwise the key may look unchanged only because the write that the client knows has been lost.
        && after >= given_up_at
        && let Some(skipped) = Box::pin(skip_into_history(backend, topic, note, after, oldest)).await
    {
        result = skipped;
    }
    match result {
        Err(error @ (FollowError::Unavailable | FollowError::Overloaded)) => {
            let is_crowded_out = error == FollowError::Overloaded && position != FollowFrom::Now;
            tokio::time::sleep(if is_crowded_out { PAUSE_IN_A_CROWD } else { PAUSE_AFTER_FAILURE }).await;
            Err(error)
        }
        result => result,
    }
}

async fn skip_into_history(
    backend: &impl Backend,
    topic: &Topic,
    note: Option<&Key>,
    after: Timestamp,
    oldest: Timestamp,
) -> Option<Result<Arc<ChangeBatch>, FollowError>> {
    match skip_unchanged(backend, topic, after, oldest).await {
        None => skip_lull(backend, note?, after).await,
        skipped => skipped,
    }
}

/// Only the range's replicas can tell whether it is this node that is behind. If it is not, the follower has its revision
/// from nodes that were given up, and would miss every change while it waited.
async fn judge_leap(backend: &impl Backend, range: &KeyRange, after: Timestamp) -> FollowError {
    let topic = Topic { range: range.clone(), with_previous: false, with_ranges: false };
    match backend.follow(Follow { topic, position: FollowFrom::Now }, TIMEOUT).await {
        Ok(present) if is_far_ahead(after, present.until) => {
            FollowError::Collected { oldest: present.until, given_up_at: Timestamp::MAX }
        }
        Ok(_) => FollowError::Unavailable,
        Err(error) => error,
    }
}

/// A position in the changes of a range, for a call that waits for something to happen there.
pub struct Cursor {
    topic: Topic,
    after: Timestamp,
}

impl Cursor {
    pub fn after(range: KeyRange, after: Timestamp) -> Self {
        Self { topic: Topic { range, with_previous: false, with_ranges: false }, after }
    }

    /// Waits for as long as the ring cannot serve, so the only error is `Collected`. The batch may be empty.
    pub async fn next(&mut self, backend: &impl Backend) -> Result<Arc<ChangeBatch>, FollowError> {
        loop {
            match follow(backend, &self.topic, None, FollowFrom::After(self.after)).await {
                Ok(batch) => {
                    self.after = batch.until;
                    return Ok(batch);
                }
                Err(FollowError::Unavailable | FollowError::Overloaded) => {}
                Err(error) => return Err(error),
            }
        }
    }
}
