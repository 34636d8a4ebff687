//! Votes that go straight from the replicas to the managers, as in Gray and Lamport's Paxos Commit.

use serde::{Deserialize, Serialize};

use super::txn::{KeyMeta, Prepared, TxnId, Vote, Votes, newest_found};
use crate::types::{Incarnation, Key, KeyRange};

/// The value of one voter's Paxos instance, if it has granted the locks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DirectVote {
    pub id: TxnId,
    pub voter: Incarnation,
    /// As in `Voting`.
    pub total: u8,
    pub scope: KeyRange,
    pub key_metas: Vec<KeyMeta>,
    /// The keys that a blind part puts, in the order of `prepared.found`.
    pub blind_keys: Vec<Key>,
    pub prepared: Prepared,
}

impl Votes {
    /// Combines the votes of all the voters. The result does not depend on the order in which they have come.
    pub fn bundle(mut votes: Vec<DirectVote>) -> Votes {
        votes.sort_by(|a, b| (&a.scope.start, a.voter).cmp(&(&b.scope.start, b.voter)));
        let bundle = Votes(votes.chunk_by(|a, b| a.scope == b.scope).map(vote_of_part).collect());
        bundle.raised_to(votes[0].id.residue())
    }
}

fn vote_of_part(votes: &[DirectVote]) -> Vote {
    let DirectVote { scope, key_metas, blind_keys, .. } = &votes[0];
    let replies = votes.iter().map(|vote| &vote.prepared);
    let mut key_metas = key_metas.clone();
    for (index, key) in blind_keys.iter().enumerate() {
        if let Some(old) = newest_found(replies.clone(), index).filter(|version| version.is_live()) {
            key_metas.push(KeyMeta {
                key: key.clone(),
                created: old.created,
                generation: old.generation + 1,
            });
        }
    }
    let at = replies.map(|prepared| prepared.at).max().unwrap_or_default();
    Vote { scope: scope.clone(), at, key_metas }
}
