//! Two transactions that write in one segment never commit at the same timestamp.

use std::collections::BTreeMap;

use torc_protocol::invariants::OpaqueTxnId;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::time::Timestamp;

use super::torn::Write;

/// The range of a segment, and the keys that a transaction writes there.
type Part = (KeyRange, Vec<Key>);

#[derive(Default)]
pub struct Revisions {
    parts: BTreeMap<OpaqueTxnId, Vec<Part>>,
    commits: BTreeMap<Timestamp, Vec<OpaqueTxnId>>,
}

impl Revisions {
    /// A direct attempt that goes on as a relayed one may have its locks from later views than it first asked.
    pub fn note_locks(&mut self, transaction: OpaqueTxnId, segment: KeyRange, keys: Vec<Key>) {
        let parts = self.parts.entry(transaction).or_default();
        parts.retain(|(earlier, _)| !earlier.overlaps(&segment));
        parts.push((segment, keys));
    }

    /// Each key that a commit has locked for writing, with the commit's lowest revision and its highest.
    pub fn committed_writes(&self) -> impl Iterator<Item = Write> {
        let mut spans = BTreeMap::new();
        for (&at, transactions) in &self.commits {
            transactions.iter().for_each(|transaction| spans.entry(transaction).or_insert((at, at)).1 = at);
        }
        spans.into_iter().flat_map(|(transaction, (first, last))| {
            let keys = self.parts.get(transaction).into_iter().flatten().flat_map(|(_, keys)| keys);
            keys.map(move |key| Write { last, first, key: key.clone() })
        })
    }

    pub fn check_commit(&mut self, transaction: OpaqueTxnId, at: Timestamp) -> Result<(), String> {
        let others = self.commits.entry(at).or_default();
        if others.contains(&transaction) {
            return Ok(());
        }
        let parts_of = |transaction| self.parts.get(&transaction).into_iter().flatten();
        let writes_in = |(_, keys): &Part, (segment, _): &Part| keys.iter().any(|key| segment.contains(key));
        for &other in &*others {
            for ours in parts_of(transaction) {
                if parts_of(other).any(|theirs| writes_in(ours, theirs) && writes_in(theirs, ours)) {
                    let segment = &ours.0;
                    return Err(format!(
                        "{transaction:?} and {other:?} share a revision in {segment:?}: {at:?}"
                    ));
                }
            }
        }
        others.push(transaction);
        Ok(())
    }
}
