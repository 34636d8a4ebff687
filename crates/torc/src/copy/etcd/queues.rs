//! The keys of etcd's locks and elections. The oldest under a prefix holds the lock, so they must be created in etcd's order.
//!
//! One transaction would give them all the same revision, and so the lock. So new ones are kept back, and written in turn.

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;
use torc_etcd_api::pb;
use torc_protocol::reserved::read_write_queue_of;

use super::Entries;

#[derive(Default)]
pub struct Queues(Vec<pb::KeyValue>);

/// The prefix under which the key's owner looks for older keys. Such a key has a lease, and either ends in the id of that, or
/// is in a folder of a read-write lock.
pub fn queue_of(entry: &pb::KeyValue) -> Option<&[u8]> {
    let pb::KeyValue { key, lease, .. } = entry;
    if *lease == 0 {
        return None;
    }
    if read_write_queue_of(key).is_some() {
        let name = key.rsplitn(3, |&byte| byte == b'/').last()?;
        return Some(&key[..=name.len()]);
    }
    before_lease_id(entry)
}

/// A key of a read-write lock is put only once. One that was put again merely lies in a folder with such a name.
pub fn may_be_of_a_lock(entry: &pb::KeyValue) -> bool {
    entry.version == 1 || before_lease_id(entry).is_some()
}

fn before_lease_id(pb::KeyValue { key, lease, .. }: &pb::KeyValue) -> Option<&[u8]> {
    // Go writes a sign where Rust writes the two's complement.
    let signed = format!("{}{:x}", if *lease < 0 { "-" } else { "" }, lease.unsigned_abs());
    [signed, format!("{lease:x}"), lease.to_string()].iter().find_map(|id| key.strip_suffix(id.as_bytes()))
}

/// Keeps the highest number that was noted for any rival of a key. Two keys are rivals if the queue of one includes the other's,
/// as that of the lock `dir` includes that of `dir/file`.
pub struct Rivals<'a> {
    queues: HashMap<&'a [u8], Highest>,
    lengths: BTreeSet<usize>,
}

#[derive(Clone, Copy, Default)]
struct Highest {
    own: Option<i64>,
    with_nested: Option<i64>,
}

impl<'a> Rivals<'a> {
    pub fn among(queues: impl Iterator<Item = &'a [u8]>) -> Self {
        let queues = HashMap::<_, _>::from_iter(queues.map(|queue| (queue, Highest::default())));
        Self { lengths: queues.keys().map(|queue| queue.len()).collect(), queues }
    }

    pub fn highest(&self, queue: &[u8]) -> Option<i64> {
        let outer = self.lengths.range(..queue.len()).filter_map(|&length| self.queues.get(&queue[..length]));
        outer.map(|it| it.own).fold(self.queues[queue].with_nested, Ord::max)
    }

    pub fn note(&mut self, queue: &[u8], number: i64) {
        for &length in self.lengths.range(..=queue.len()) {
            let Some(Highest { own, with_nested }) = self.queues.get_mut(&queue[..length]) else { continue };
            *with_nested = Some(number).max(*with_nested);
            if length == queue.len() {
                *own = Some(number).max(*own);
            }
        }
    }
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

    /// Each key comes in a later rank than its older rivals.
    pub fn into_ranks(mut self) -> Vec<Entries> {
        self.0.sort_by_key(|entry| entry.create_revision);
        let (mut rivals, mut ranks) = (Rivals::among(self.0.iter().filter_map(queue_of)), Vec::new());
        for entry in &self.0 {
            let queue = queue_of(entry).expect("no other key is kept back");
            let rank = rivals.highest(queue).map_or(0, |rank| rank + 1);
            rivals.note(queue, rank);
            ranks.resize_with(ranks.len().max(rank as usize + 1), Entries::new);
            ranks[rank as usize].insert(entry.key.clone(), Some(entry.clone()));
        }
        ranks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes keys with their leases, from the oldest on.
    fn ranks_of<const N: usize>(keys: [(&'static str, i64); N]) -> [usize; N] {
        let entry = |(create_revision, (key, lease)): (i64, (&'static str, i64))| {
            (key.into(), Some(pb::KeyValue { key: key.into(), lease, create_revision, ..Default::default() }))
        };
        let mut queues = Queues::default();
        queues.keep_back(&mut (1..).zip(keys).map(entry).collect(), 0);
        let ranks = queues.into_ranks();
        keys.map(|(key, _)| ranks.iter().position(|rank| rank.contains_key(key.as_bytes())).expect(key))
    }

    #[test]
    fn only_keys_that_wait_for_each_other_are_written_in_turn() {
        let keys =
            [("dir/a/1", 1), ("dir/b/2", 2), ("dir/3", 3), ("dir/c/4", 4), ("dirt/5", 5), ("dir/6", 6)];
        assert_eq!(ranks_of(keys), [0, 0, 1, 2, 0, 3]);
    }

    #[test]
    fn negative_ids_and_read_write_locks_queue_too() {
        assert_eq!(ranks_of([("l/-1f", -31), ("l/-8000000000000000", i64::MIN), ("l/-5", -5)]), [0, 1, 2]);
        assert_eq!(
            ranks_of([("l/write/17", 1), ("l/read/18", 2), ("m/read/19", 3), ("l/write/20", 4)]),
            [0, 1, 0, 2]
        );
    }
}
