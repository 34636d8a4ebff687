//! The memory that a transaction takes at its coordinator, apart from the rows that it reads.
//!
//! `crates/torc/tests/memory/transactions.rs` holds these figures against what a node really takes.

use crate::types::atomic::Atomic;
use crate::types::{Key, KeyRange, Operand, Operation, Transaction};

/// For a key that is locked without being read.
const BLIND_BYTES: usize = 1 << 10;
/// Any other also has a need, a scan, the replicas' pages, a fact and an observation.
const KEY_BYTES: usize = 3 << 10;
/// A round asks up to 32 segments for one range.
const RANGE_BYTES: usize = 16 << 10;
/// Those figures include a key of this length.
const SHORT_KEY_BYTES: usize = 64;
/// A longer one is copied into its range's end and each member's packets. If the node is a member, it also goes into an intent,
/// the log and three tables.
const KEY_COPIES: usize = 28;

pub(super) fn footprint(transaction: &Transaction) -> usize {
    let overhead = if transaction.only_puts() { BLIND_BYTES } else { KEY_BYTES };
    let copies = |key: &Key| KEY_COPIES * key.len().saturating_sub(SHORT_KEY_BYTES);
    let of_key = |key: &Key| overhead + copies(key);
    let of_range = |range: &KeyRange| match range.only_key() {
        Some(key) => of_key(key),
        None => RANGE_BYTES + copies(&range.start) + range.end.key().map_or(0, copies),
    };
    let conditions = transaction.levels().flat_map(|level| &level.conditions).map(|condition| {
        of_range(&condition.range)
            + if let Operand::Value(value) = &condition.operand { value.len() } else { 0 }
    });
    let operations = transaction.all_operations().map(|operation| match operation {
        Operation::Read(read) | Operation::ReadAndPinFirst(read, _) => of_range(&read.range),
        Operation::Delete { range } | Operation::DropRange { range, .. } => of_range(range),
        Operation::Put { key, value }
        | Operation::Record { key, label: value, .. }
        | Operation::Atomic { key, atomic: Atomic::Append(value) } => of_key(key) + value.len(),
        Operation::Atomic { key, atomic: Atomic::Add(_) | Atomic::Min(_) | Atomic::Max(_) } => of_key(key),
        // These write a second row: the numbered one, or the one that attaches the key to its lease.
        Operation::Atomic { key, atomic: Atomic::PutNext(value) } => 2 * of_key(key) + value.len(),
        Operation::Update { key, value, .. } => {
            2 * of_key(key) + value.as_ref().map_or(0, |value| value.len())
        }
        Operation::Load(file) => RANGE_BYTES + file.bytes().len(),
        Operation::Nested(_) | Operation::UnchangedSince(_) => size_of::<Operation>(),
    });
    conditions.chain(operations).sum()
}
