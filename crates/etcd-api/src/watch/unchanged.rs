//! Lets a watch of one key begin before the history does, if the key shows that nothing has happened to it since.
//!
//! A waiter of etcd's Go mutex watches the key ahead without notices of progress. After a break it therefore resumes
//! from the revision at which it began to wait, however long ago that was.

use std::sync::Arc;
use std::time::Duration;

use torc_protocol::api::{Detail, Entry, Read, Refusal};
use torc_protocol::changes::{ChangeBatch, FollowError, KeyChange, Topic};
use torc_protocol::time::Timestamp;

use super::quiet::read;
use crate::backend::Backend;

/// The history's end moves on while the key is read, so the read stays clear of it.
const MARGINS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];

/// A batch that leads from `after` into the history, which begins at `oldest`.
///
/// The key is read near that beginning and not now, since it may have been deleted while the client was away. A key that
/// is absent proves nothing, because it may have come and gone.
pub async fn skip_unchanged(
    backend: &impl Backend,
    topic: &Topic,
    after: Timestamp,
    oldest: Timestamp,
) -> Option<Result<Arc<ChangeBatch>, FollowError>> {
    topic.range.only_key()?;
    for margin in MARGINS {
        let until = oldest.max(after) + margin;
        let until = backend.compaction_above(until).await.unwrap_or(until);
        match changes_between(backend, topic, after, until).await {
            Ok(changes) => return Some(Ok(Arc::new(ChangeBatch::new(after, until, changes?)))),
            Err(Refusal::Unavailable | Refusal::Overloaded) => return Some(Err(FollowError::Unavailable)),
            Err(Refusal::Collected) => {}
            Err(_) => break,
        }
    }
    None
}

/// Gives nothing if the key's entry at `until` does not tell them all.
async fn changes_between(
    backend: &impl Backend,
    topic: &Topic,
    after: Timestamp,
    until: Timestamp,
) -> Result<Option<Vec<KeyChange>>, Refusal> {
    Ok(match entry_at(backend, topic, until, Detail::Keys).await? {
        Some(entry) if entry.modified <= after => Some(Vec::new()),
        // Those who leave etcd's double barrier watch a key from the very revision of its last put.
        Some(entry) if entry.modified == after.next() && !topic.with_previous => {
            let entry = entry_at(backend, topic, until, Detail::Values).await?;
            entry.map(|entry| vec![KeyChange { entry, previous: None, end: None }])
        }
        _ => None,
    })
}

async fn entry_at(
    backend: &impl Backend,
    topic: &Topic,
    at: Timestamp,
    detail: Detail,
) -> Result<Option<Entry>, Refusal> {
    Ok(read(backend, Read { detail, at: Some(at), ..Read::of(topic.range.clone()) }).await?.pop())
}
