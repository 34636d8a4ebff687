//! What a client asks in order to follow the changes of a range, and what it is told.
//!
//! A follower's whole state is one timestamp. It asks for the changes after that, and then asks again from the end of
//! the batch that it got, at the same node or at any other.

use std::cmp::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::api::{Entry, LEAP};
use super::keys::{End, KeyRange};
use super::time::Timestamp;

/// What is followed. All followers of one topic get the same changes, so they can share the reading.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Topic {
    pub range: KeyRange,
    /// Whether each change is to come with the entry that it replaced.
    pub with_previous: bool,
    /// Whether a dropped range is to be one change, and not a deletion of each key. It excludes `with_previous`.
    pub with_ranges: bool,
}

#[derive(Clone, Debug)]
pub struct Follow {
    pub topic: Topic,
    pub position: FollowFrom,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FollowFrom {
    /// Asks where to begin. The answer is an empty batch, whose end is at or above every write in the range that was
    /// acknowledged before the request, and below every write that begins after the answer.
    Now,
    /// Waits for changes after this timestamp. While there are none, an empty batch comes every few seconds.
    After(Timestamp),
    /// Like `After`, for a follower that wants to hear at once even that nothing has changed.
    PromptlyAfter(Timestamp),
}

/// Asks for the changes of several ranges, above `after` and up to `until` at the most. A dropped range comes as one change.
#[derive(Clone, Debug)]
pub struct SweepRequest {
    pub ranges: Vec<KeyRange>,
    pub after: Timestamp,
    pub until: Timestamp,
}

/// Whether `after` is further beyond `now` than anybody would wait.
pub fn is_leap_ahead(after: Timestamp, now: Timestamp) -> bool {
    after > now + LEAP / 2
}

/// Whether `after` is further beyond `now` than any node of one ring is ahead of another.
pub fn is_far_ahead(after: Timestamp, now: Timestamp) -> bool {
    after > now + Duration::from_mins(1)
}

/// Every change in a range with a timestamp above `after` and up to `until`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeBatch {
    pub after: Timestamp,
    pub until: Timestamp,
    /// In the order of their timestamps, and then of their keys.
    pub changes: Vec<KeyChange>,
    /// Only in the answer to [`FollowFrom::Now`]: no writes to the range have been given up later than this.
    #[serde(skip)]
    pub given_up_at: Timestamp,
}

impl ChangeBatch {
    pub fn new(after: Timestamp, until: Timestamp, changes: Vec<KeyChange>) -> Self {
        Self { after, until, changes, given_up_at: Timestamp::ZERO }
    }

    pub fn weight(&self) -> usize {
        self.changes.iter().map(KeyChange::weight).sum()
    }

    /// The changes above `after`.
    pub fn above(&self, after: Timestamp) -> &[KeyChange] {
        &self.changes[self.changes.partition_point(|change| change.entry.modified <= after)..]
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChange {
    /// For a deletion, only the key and `modified` are set.
    pub entry: Entry,
    /// Set only if the topic asks for it, and the key existed.
    pub previous: Option<Entry>,
    /// Set if every key from the entry's up to here is deleted. Only a topic `with_ranges` has such changes.
    pub end: Option<Box<End>>,
}

impl KeyChange {
    pub(crate) fn drop_of(range: KeyRange, at: Timestamp) -> Self {
        let (value, created, generation, lease) = Default::default();
        let entry = Entry { key: range.start, value, created, modified: at, generation, lease };
        Self { entry, previous: None, end: Some(Box::new(range.end)) }
    }

    pub fn dropped_range(&self) -> Option<KeyRange> {
        self.end.as_deref().map(|end| KeyRange { start: self.entry.key.clone(), end: end.clone() })
    }

    /// That of a batch.
    pub(crate) fn order(&self, other: &Self) -> Ordering {
        (self.entry.modified, &self.entry.key).cmp(&(other.entry.modified, &other.entry.key))
    }

    pub fn is_deletion(&self) -> bool {
        self.entry.generation == 0
    }

    pub fn weight(&self) -> usize {
        let previous = self.previous.as_ref().map_or(0, |previous| previous.value.len());
        size_of::<Self>() + self.entry.key.len() + self.entry.value.len() + previous
    }
}

/// Why there is no batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FollowError {
    /// The changes after `oldest` could still be had at this moment. Those before `given_up_at` may even have been undone.
    #[error("the changes are older than the history that is kept")]
    Collected { oldest: Timestamp, given_up_at: Timestamp },
    /// Either this node has yet to hear of a leap of the ring's time, or the follower comes from nodes that have made
    /// one without the ring.
    #[error("the follower is a leap ahead of this node")]
    LeapAhead,
    #[error("the values that one transaction replaced are too large to hold at once")]
    TooLarge,
    #[error("the node has too many followers just now")]
    Overloaded,
    /// Nothing is lost. The follower may ask again, here or at another node.
    #[error("the ring could not tell in time what has changed")]
    Unavailable,
}
