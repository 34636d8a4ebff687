//! What a client has asked of one watch.

use bytes::Bytes;
use ring::digest::{SHA256, digest};
use torc_protocol::changes::{KeyChange, Topic};
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::reserved::QUIET_RANGES;
use torc_protocol::time::Timestamp;

use crate::error::permission_denied;
use crate::pb;
use crate::pb::watch_create_request::FilterType;
use crate::rights::Rights;
use crate::translate::key_range;

/// The id of a response that is about no one watch.
pub const NO_WATCH: i64 = -1;

#[derive(Clone, Debug)]
pub struct Watcher {
    pub topic: Topic,
    /// The client's choice, if it has made one.
    pub id: Option<i64>,
    /// The revision before the first that it wants. Without one, it watches from now.
    pub after: Option<Timestamp>,
    pub wants_progress: bool,
    pub takes_fragments: bool,
    /// The row with the lulls of watches like this one.
    pub note: Key,
    wants_puts: bool,
    wants_deletions: bool,
}

impl Watcher {
    /// The error is the reason for which etcd would cancel the watch as it creates it.
    pub fn of(request: &pb::WatchCreateRequest, rights: &Rights) -> Result<Self, String> {
        let key = if request.key.is_empty() { Bytes::from_static(&[0]) } else { request.key.clone() };
        let range = key_range(&key, &request.range_end).map_err(|invalid| invalid.to_string())?;
        if range.is_empty() {
            return Err("mvcc: watcher range is empty".to_owned());
        }
        if !rights.may_read(&range) {
            return Err(format!(
                "rpc error: code = PermissionDenied desc = {}",
                permission_denied().message()
            ));
        }
        if request.watch_id == NO_WATCH {
            return Err("torc: a watch's id must not be -1, which stands for all of them".to_owned());
        }
        let after = Timestamp(request.start_revision.max(0).cast_unsigned()).previous();
        let wants_puts = !request.filters().any(|filter| filter == FilterType::Noput);
        let wants_deletions = !request.filters().any(|filter| filter == FilterType::Nodelete);
        Ok(Self {
            note: key_of_note(&range, wants_puts, wants_deletions),
            topic: Topic { range, with_previous: request.prev_kv, with_ranges: false },
            id: (request.watch_id != 0).then_some(request.watch_id),
            after: (request.start_revision != 0).then_some(after),
            wants_progress: request.progress_notify,
            takes_fragments: request.fragment,
            wants_puts,
            wants_deletions,
        })
    }

    pub fn has_filter(&self) -> bool {
        !self.wants_puts || !self.wants_deletions
    }

    pub fn wants(&self, change: &KeyChange) -> bool {
        if change.is_deletion() { self.wants_deletions } else { self.wants_puts }
    }
}

/// The hash must resist collisions, or one client could have another's watch skip changes.
fn key_of_note(range: &KeyRange, wants_puts: bool, wants_deletions: bool) -> Key {
    let bounds = serde_json::to_vec(range).expect("a range is plain data");
    let filters = [if wants_puts { "" } else { "/noput" }, if wants_deletions { "" } else { "/nodelete" }];
    [QUIET_RANGES, digest(&SHA256, &bounds).as_ref(), filters.concat().as_bytes()].concat().into()
}
