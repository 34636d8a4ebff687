//! The keys of etcd's locks and elections. The oldest under a prefix holds the lock, so they must be created in etcd's order.
//!
//! One transaction would give them all the same revision, and so the lock. So new ones are kept back, and written in turn.

use std::collections::BTreeMap;

use bytes::Bytes;
use torc_etcd_api::pb;

use super::Entries;

#[derive(Default)]
pub struct Queues(Vec<pb::KeyValue>);

/// Such a key ends in the id of its own lease.
fn queue_of(entry: &pb::KeyValue) -> Option<&[u8]> {
    let ids = [format!("{:x}", entry.lease), entry.lease.to_string()];
    ids.iter().find_map(|id| entry.key.strip_suffix(id.as_bytes())).filter(|_| entry.lease != 0)
}

impl Queues {
    /// Takes those that were created after a revision. It leaves deletions, since the ring may have their earlier lives.
    pub fn keep_back(&mut self, entries: &mut Entries, after: i64) {
        for entry in entries.values_mut() {
            if let Some(entry) =
                entry.take_if(|entry| entry.create_revision > after && queue_of(entry).is_some())
            {
                // Copies, since these would keep the whole of their page in memory.
                let [key, value] = [&entry.key, &entry.value].map(|bytes| Bytes::copy_from_slice(bytes));
                self.0.push(pb::KeyValue { key, value, ..entry });
            }
        }
    }

    /// The first has the head of each queue, and so on.
    pub fn into_ranks(mut self) -> Vec<Entries> {
        self.0.sort_by_key(|entry| entry.create_revision);
        let (mut lengths, mut ranks) = (BTreeMap::<_, usize>::new(), Vec::new());
        for entry in &self.0 {
            let length = lengths.entry(queue_of(entry)).or_default();
            ranks.resize_with(ranks.len().max(*length + 1), Entries::new);
            ranks[*length].insert(entry.key.clone(), Some(entry.clone()));
            *length += 1;
        }
        ranks
    }
}
