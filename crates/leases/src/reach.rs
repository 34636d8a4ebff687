//! Finds out which leases cannot be renewed because their own rows are out of reach.
//!
//! A renewal needs the `lease` row as well as the `renewal` row, and the two may lie in different segments. Reading every
//! lease's row at every scan would cost too much. But segments are ranges, so the first and the last row in each
//! speak for those between. Some more are read, in case the node has yet to hear of a border.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use torc_protocol::api::{Detail, Read, Refusal};
use torc_protocol::keys::{Key, KeyRange, successor};

use crate::call::Call;
use crate::host::{Host, OUTAGE};

const SAMPLES_OF_ALL: usize = 32;
/// Leases that are overdue for a renewal are usually few enough to be read one and all.
const SAMPLES_OF_OVERDUE: usize = 256;

/// Whether each row of the last sample could be read.
#[derive(Default)]
pub(crate) struct Reach(BTreeMap<Key, bool>);

impl Reach {
    /// `overdue` is a part of `all`, and both are sorted.
    pub async fn probe(&mut self, host: &impl Host, all: &[Key], overdue: &[Key]) {
        let sample = with_each_segment(host, self.sample(all, overdue), all).await;
        let was_whole = self.0.values().all(|&is_read| is_read);
        let results = if sample.is_empty() || was_whole && read(host, &sample, OUTAGE).await.is_ok() {
            vec![Ok(()); sample.len()]
        } else {
            join_all(sample.chunks(1).map(|row| read(host, row, OUTAGE))).await
        };
        self.0 = sample.into_iter().zip(results.iter().map(Result::is_ok)).collect();
    }

    /// A row that was not in the sample is reached if the nearest on both sides were.
    pub fn includes(&self, row: &Key) -> bool {
        let below = self.0.range::<Key, _>(..=row).next_back();
        let above = self.0.range::<Key, _>(row..).next();
        below.into_iter().chain(above).all(|(_, &is_read)| is_read)
    }

    fn sample(&self, all: &[Key], overdue: &[Key]) -> BTreeSet<Key> {
        let mut sample = BTreeSet::new();
        for (rows, count) in [(all, SAMPLES_OF_ALL), (overdue, SAMPLES_OF_OVERDUE)] {
            let step = rows.len().div_ceil(count).max(1);
            sample.extend(rows.iter().step_by(step).chain(rows.last()).cloned());
        }
        // Each probe halves the distance across an edge of the outage, so that the leases beside it age again.
        for ((low, is_low_read), (high, is_high_read)) in self.0.iter().zip(self.0.iter().skip(1)) {
            if is_low_read != is_high_read {
                let between =
                    &all[all.partition_point(|row| row < low)..all.partition_point(|row| row < high)];
                sample.extend([low, high].into_iter().chain(between.get(between.len() / 2)).cloned());
            }
        }
        sample
    }
}

/// Reads enough of the sorted `keys` to show that all their segments serve.
pub(crate) async fn check_reach(host: &impl Host, keys: &[Key], timeout: Duration) -> Result<(), Refusal> {
    read(host, &with_each_segment(host, Reach::default().sample(keys, &[]), keys).await, timeout).await
}

async fn with_each_segment(host: &impl Host, mut sample: BTreeSet<Key>, all: &[Key]) -> Vec<Key> {
    if all.len() > SAMPLES_OF_ALL {
        let span = KeyRange::new(all[0].clone(), successor(&all[all.len() - 1]));
        sample.extend(host.borders(span).await.iter().flat_map(|border| beside(all, border)).cloned());
    }
    Vec::from_iter(sample)
}

/// The last of the sorted `rows` below `border`, and the first from there on.
fn beside<'a>(rows: &'a [Key], border: &Key) -> impl Iterator<Item = &'a Key> + use<'a> {
    let (below, above) = rows.split_at(rows.partition_point(|row| row < border));
    below.last().into_iter().chain(above.first())
}

async fn read(host: &impl Host, rows: &[Key], timeout: Duration) -> Result<(), Refusal> {
    let reads = rows.iter().map(|row| Read { detail: Detail::Keys, ..Read::of(KeyRange::single(row)) });
    Call::new(host, timeout).read_recent(Vec::from_iter(reads)).await.map(drop)
}

#[cfg(test)]
mod tests {
    use torc_protocol::api::LeaseId;

    use super::*;

    #[test]
    fn a_few_small_samples_find_the_edges_of_an_outage() {
        let rows = Vec::from_iter((0..10_000).map(|id| LeaseId(id).key()));
        let is_served = |row: &Key| !rows[1234..5678].contains(row);
        let mut reach = Reach::default();
        for _ in 0..12 {
            let sample = reach.sample(&rows, &[]);
            assert!(sample.len() < 2 * SAMPLES_OF_ALL);
            reach.0 = sample.into_iter().map(|row| (row.clone(), is_served(&row))).collect();
            assert!(!rows[1234..5678].iter().any(|row| reach.includes(row)));
        }
        assert!(rows[..1234].iter().chain(&rows[5678..]).all(|row| reach.includes(row)));
    }
}
