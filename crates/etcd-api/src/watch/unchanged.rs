//! Lets a watch of one key begin before the history does, if the key shows that nothing has happened to it since.
//!
//! A waiter of etcd's Go mutex watches the key ahead without notices of progress. After a break it therefore resumes
//! from the revision at which it began to wait, however long ago that was.

use std::sync::Arc;
use std::time::Duration;

use torc_protocol::api::{Answer, Detail, Effect, Entry, Operation, Read, Refusal};
use torc_protocol::changes::{ChangeBatch, FollowError, KeyChange, Topic};
use torc_protocol::time::Timestamp;

use crate::backend::Backend;

const TIMEOUT: Duration = Duration::from_secs(5);
/// The history's end moves on while the key is read, so the read stays clear of it.
const MARGINS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];

/// A batch that leads from `after` into the history, which begins at `oldest`.
///
/// If the key has changed by now, it is read near that beginning, since the change may be in the history. A key that is
/// absent proves nothing, because it may have come and gone.
pub async fn skip_unchanged(
    backend: &impl Backend,
    topic: &Topic,
    after: Timestamp,
    oldest: Timestamp,
) -> Option<Result<Arc<ChangeBatch>, FollowError>> {
    topic.range.only_key()?;
    for margin in [None].into_iter().chain(MARGINS.map(Some)) {
        let at = match margin.map(|margin| oldest.max(after) + margin) {
            Some(at) => Some(backend.compaction_above(at).await.unwrap_or(at)),
            None => None,
        };
        match changes_up_to(backend, topic, after, at).await {
            Ok(Some(batch)) => return Some(Ok(Arc::new(batch))),
            Err(Refusal::Unavailable | Refusal::Overloaded) => return Some(Err(FollowError::Unavailable)),
            Ok(None) if at.is_none() => {}
            Err(Refusal::Collected) => {}
            _ => break,
        }
    }
    None
}

/// Gives nothing if the key's entry at `at`, or at present, does not tell them all.
async fn changes_up_to(
    backend: &impl Backend,
    topic: &Topic,
    after: Timestamp,
    at: Option<Timestamp>,
) -> Result<Option<ChangeBatch>, Refusal> {
    let (entry, until) = entry_at(backend, topic, at, Detail::Keys).await?;
    let changes = match entry.filter(|_| until > after) {
        Some(entry) if entry.modified <= after => Some(Vec::new()),
        // Those who leave etcd's double barrier watch a key from the very revision of its last put.
        Some(entry) if entry.modified == after.next() && !topic.with_previous => {
            let (entry, _) = entry_at(backend, topic, Some(until), Detail::Values).await?;
            entry.map(|entry| vec![KeyChange { entry, previous: None, end: None }])
        }
        _ => None,
    };
    Ok(changes.map(|changes| ChangeBatch::new(after, until, changes)))
}

async fn entry_at(
    backend: &impl Backend,
    topic: &Topic,
    at: Option<Timestamp>,
    detail: Detail,
) -> Result<(Option<Entry>, Timestamp), Refusal> {
    let read = Operation::Read(Read { detail, at, ..Read::of(topic.range.clone()) });
    let Answer { timestamp, mut outcome } = backend.execute(read.into(), TIMEOUT).await.result?;
    let Some(Effect::Read(mut page)) = outcome.effects.pop() else { unreachable!("a read gives a page") };
    Ok((page.entries.pop(), timestamp))
}
