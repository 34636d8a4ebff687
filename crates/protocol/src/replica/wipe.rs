//! Deletes all the versions of a replica, in steps that take the same short time however large and old it is.
//!
//! The replica gives up its claims first, so a crash or a change of view between two steps leaves only fragments.
//! Whoever needs the range empty begins the wipe and waits, and the garbage collector takes the steps.

use std::ops::ControlFlow;
use std::task::Poll;

use super::state::{Contents, Replica, Wipe};
use crate::io::Io;
use crate::replica::mvcc::layout::Timeline;
use crate::replica::mvcc::versions::{deletion_of, scan_sample};
use crate::types::{Change, Key, KeyRange, Store, Table, Timestamp, Tuning};

const CHUNKS_PER_STEP: usize = 16;

impl Wipe {
    /// Returns the deletions of one step, and what is left after them. The step covers `samples` of the sampled keys.
    pub fn step(&self, store: &dyn Store, range: &KeyRange, samples: usize) -> (Vec<Change>, Wipe) {
        let clear = |table, after| Timeline { after, ..Timeline::whole(table, range) }.clear_some(store);
        match self {
            Self::NewestFrom(start) => {
                let rest = range.intersect(&KeyRange { start: start.clone(), ..KeyRange::ALL });
                // The range may have been split since the last step.
                if rest.is_empty() {
                    return (Vec::new(), Self::HistoryAfter(Timestamp::ZERO));
                }
                let (stretch, next) = match sampled_key_after(store, &rest, samples) {
                    Some(border) => (KeyRange::new(rest.start, border.clone()), Self::NewestFrom(border)),
                    None => (rest, Self::HistoryAfter(Timestamp::ZERO)),
                };
                (vec![deletion_of(Table::Current, &stretch), deletion_of(Table::Sample, &stretch)], next)
            }
            Self::HistoryAfter(after) => match clear(Table::History, *after) {
                (deletions, Timestamp::MAX) => (deletions, Self::ChangeIndexAfter(Timestamp::ZERO)),
                (deletions, done_to) => (deletions, Self::HistoryAfter(done_to)),
            },
            Self::ChangeIndexAfter(after) => match clear(Table::ChangeIndex, *after) {
                (deletions, Timestamp::MAX) => (deletions, Self::DeletionsAfter(Timestamp::ZERO)),
                (deletions, done_to) => (deletions, Self::ChangeIndexAfter(done_to)),
            },
            Self::DeletionsAfter(after) => match clear(Table::Deletions, *after) {
                (deletions, Timestamp::MAX) => (deletions, Self::Done),
                (deletions, done_to) => (deletions, Self::DeletionsAfter(done_to)),
            },
            Self::TxnRecordsAfter(after) => match clear(Table::TxnRecords, *after) {
                (deletions, Timestamp::MAX) => (deletions, Self::DoneWithTxnRecords),
                (deletions, done_to) => (deletions, Self::TxnRecordsAfter(done_to)),
            },
            Self::Done | Self::DoneWithTxnRecords => (Vec::new(), self.clone()),
        }
    }

    fn has_ended(&self) -> bool {
        matches!(self, Self::Done | Self::DoneWithTxnRecords)
    }
}

/// How many sampled keys one step of a deletion covers. The store can slow deletions down only between steps, and with a large
/// segment size each sampled key stands for megabytes.
pub(super) fn samples_per_step(tuning: &Tuning) -> usize {
    (CHUNKS_PER_STEP * tuning.chunk_bytes / tuning.sample_bytes.max(1) as usize).clamp(1, tuning.chunk_rows)
}

pub(super) fn sampled_key_after(store: &dyn Store, range: &KeyRange, mut samples: usize) -> Option<Key> {
    let mut found = None;
    scan_sample(store, range, |key, _| {
        if samples == 0 {
            found = Some(Key::copy_from_slice(key));
            return ControlFlow::Break(());
        }
        samples -= 1;
        ControlFlow::Continue(())
    });
    found
}

impl Replica {
    /// Gives up the copy, and is ready once none of its versions is left.
    pub(super) fn poll_wipe(&mut self, io: &mut Io) -> Poll<()> {
        if self.contents == Contents::Nothing || self.wipe.as_ref().is_some_and(Wipe::has_ended) {
            return Poll::Ready(());
        }
        if self.wipe.is_none() {
            self.transition(io.me, |it| it.invalidate(Contents::Fragments));
            self.wipe = Some(Wipe::NewestFrom(Key::new()));
            io.disk.write([self.record()].into_iter().chain(self.hole_records()).collect());
        }
        Poll::Pending
    }

    pub fn is_being_wiped(&self) -> bool {
        self.wipe.as_ref().is_some_and(|wipe| !wipe.has_ended())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::mvcc::layout::timeline_key;
    use crate::types::Value;
    use crate::types::memory_store::Memory;

    #[test]
    fn no_step_grows_with_the_size_of_segments() {
        for sample_bytes in [16, 16 << 10, 2 << 20] {
            let samples = samples_per_step(&Tuning { sample_bytes, ..Tuning::default() }) as u64;
            assert!((1..=4 << 20).contains(&(samples * sample_bytes)));
        }
    }

    #[test]
    fn no_step_grows_with_the_age_of_a_replica_and_the_neighbours_are_spared() {
        let mut store = Memory::default();
        let put = |table, key| Change::Put { table, key, value: Value::new() };
        let mut rows = Vec::new();
        for second in 1..1000 {
            for key in [format!("a{second}"), format!("b{second}"), format!("c{second}")] {
                let in_time = timeline_key(key.as_bytes(), Timestamp(second << 20));
                rows.extend([(Table::History, in_time.clone()), (Table::ChangeIndex, in_time)]);
                rows.push((Table::Current, key.clone().into_bytes()));
                store.write(vec![Change::put(Table::Sample, key.as_bytes(), &1_u64)]);
            }
        }
        store.write(rows.iter().map(|(table, key)| put(*table, key.clone())).collect());

        let range = KeyRange::new(Key::from("b"), Key::from("c"));
        let mut wipe = Wipe::NewestFrom(Key::new());
        while wipe != Wipe::Done {
            store.reads.set(0);
            let (deletions, rest) = wipe.step(&store, &range, 10);
            assert!(store.reads.get() < 30, "{wipe:?} took {} reads", store.reads.get());
            store.write(deletions);
            wipe = rest;
        }
        let left = rows.iter().filter(|(table, key)| store.get(*table, key).is_some());
        assert_eq!(left.count(), rows.len() * 2 / 3);
    }
}
