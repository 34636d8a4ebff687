//! What `torc verify` asks of the replicas of a few keys, in order to compare them.

use serde::{Deserialize, Serialize};

use super::identity::Peer;
use super::keys::{End, Key, KeyRange};
use super::time::Timestamp;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DigestQuery {
    /// Only so much of its beginning is covered as lies in one segment, and takes little time.
    pub range: KeyRange,
    /// The present, if none is given.
    pub at: Option<Timestamp>,
    pub lists_keys: bool,
    /// Each member is first given the versions that it lacks and another has.
    #[serde(default)]
    pub repairs: bool,
    /// Names a round of repair by the time at which it began. Members that agree note that they have been compared in it.
    #[serde(default)]
    pub round: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digests {
    pub at: Timestamp,
    /// Empty if no view of the keys was found in time.
    pub members: Vec<(Peer, Result<Digest, NoDigest>)>,
    /// The range of their view.
    #[serde(default)]
    pub segment: Option<KeyRange>,
    /// The members that agree, but have missed the segment's earlier keys in this round of repair.
    #[serde(default)]
    pub latecomers: Vec<Peer>,
}

/// Of the keys that existed at one timestamp, with their versions and values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// Where the keys end that it covers.
    pub end: End,
    pub hash: u64,
    pub count: u64,
    pub bytes: u64,
    /// Only if they were asked for.
    pub keys: Vec<KeyDigest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyDigest {
    pub key: Key,
    pub modified: Timestamp,
    pub hash: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NoDigest {
    /// It is silent, or does not vote.
    Absent,
    /// It has only the recent writes.
    Thin,
    /// It may still lack writes up to that timestamp, and has begun to fetch them.
    Unresolved,
    /// It no longer has the history of that time.
    Collected,
}
