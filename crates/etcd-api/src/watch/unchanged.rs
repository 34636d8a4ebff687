//! Lets a watch of one key begin before the history does, if the key shows that nothing has happened to it since.
//!
//! A waiter of etcd's Go mutex watches the key ahead without notices of progress. After a break it therefore resumes
//! from the revision at which it began to wait, however long ago that was.

use std::sync::Arc;
use std::time::Duration;

use torc_protocol::api::{Detail, Effect, Operation, Read, Refusal};
use torc_protocol::changes::{ChangeBatch, FollowError};
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;

use crate::backend::Backend;

const TIMEOUT: Duration = Duration::from_secs(5);
/// The history's end moves on while the key is read, so the read stays clear of it.
const MARGINS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];

/// An empty batch that leads from `after` into the history, which begins at `oldest`.
///
/// The key is read near that beginning and not now, since it may have been deleted while the client was away. A key that
/// is absent proves nothing, because it may have come and gone.
pub async fn skip_unchanged(
    backend: &impl Backend,
    key: &KeyRange,
    after: Timestamp,
    oldest: Timestamp,
) -> Option<Result<Arc<ChangeBatch>, FollowError>> {
    for margin in MARGINS {
        let until = oldest.max(after) + margin;
        let until = backend.compaction_above(until).await.unwrap_or(until);
        let read = Read { detail: Detail::Keys, at: Some(until), ..Read::of(key.clone()) };
        match backend.execute(Operation::Read(read).into(), TIMEOUT).await.result {
            Ok(answer) if is_unchanged(&answer.outcome.effects, after) => {
                return Some(Ok(Arc::new(ChangeBatch::new(after, until, Vec::new()))));
            }
            Err(Refusal::Unavailable | Refusal::Overloaded) => return Some(Err(FollowError::Unavailable)),
            Err(Refusal::Collected) => {}
            _ => break,
        }
    }
    None
}

fn is_unchanged(effects: &[Effect], after: Timestamp) -> bool {
    let [Effect::Read(page)] = effects else { unreachable!("a read gives a page") };
    page.entries.first().is_some_and(|entry| entry.modified <= after)
}
