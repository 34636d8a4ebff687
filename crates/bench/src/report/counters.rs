//! What was written to the counters. All shares write the same ones, so only their sum shows whether each write counted once.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use itertools::{Itertools, chain};
use serde::{Deserialize, Serialize};
use torc_workload::Share;

use super::Absorb;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counted {
    /// How many shares these figures are of, and how many the run has.
    shares: (u32, u32),
    pub by_key: BTreeMap<String, CounterReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CounterReport {
    /// Before the traffic, and after it.
    pub versions: Range<i64>,
    /// Each write's revision, and the version that it has made if it was told.
    pub acknowledged: Vec<(i64, Option<i64>)>,
    pub in_doubt: usize,
    /// The numbered keys that one poller has read.
    pub polled: usize,
}

impl Counted {
    pub(crate) fn of_share(share: Share) -> Self {
        Self { shares: (1, share.count()), by_key: BTreeMap::new() }
    }

    pub fn merged(mut self, other: Self) -> Self {
        self.absorb(other);
        self
    }

    pub fn flaws(&self) -> impl Iterator<Item = String> {
        let is_whole = self.shares.0 == self.shares.1;
        self.by_key.iter().filter_map(move |(key, report)| Some(format!("{key} {}", report.flaw(is_whole)?)))
    }
}

impl CounterReport {
    fn counted(&self) -> usize {
        (self.versions.end - self.versions.start).try_into().unwrap_or(0)
    }

    fn flaw(&self, is_whole: bool) -> Option<String> {
        let (counted, acknowledged, in_doubt) = (self.counted(), self.acknowledged.len(), self.in_doubt);
        if counted < acknowledged || is_whole && counted > acknowledged + in_doubt {
            return Some(format!(
                "has counted {counted} writes, of {acknowledged} acknowledged and {in_doubt} in doubt"
            ));
        }
        let (revisions, versions): (Vec<_>, Vec<_>) = self.acknowledged.iter().copied().sorted().unzip();
        let versions = chain!([self.versions.start], versions.into_iter().flatten(), [self.versions.end + 1]);
        let is_ordered = revisions.is_sorted_by(|a, b| a < b) && versions.is_sorted_by(|a, b| a < b);
        (!is_ordered).then(|| "has writes whose revisions and versions do not both rise".to_owned())
    }
}

impl Absorb for Counted {
    fn absorb(&mut self, mut other: Self) {
        self.shares.0 += other.shares.0;
        // A share lacks a counter only if its own audit has failed.
        self.by_key.retain(|key, ours| {
            let Some(theirs) = other.by_key.remove(key) else { return false };
            ours.versions =
                ours.versions.start.min(theirs.versions.start)..ours.versions.end.max(theirs.versions.end);
            ours.acknowledged.extend(theirs.acknowledged);
            ours.in_doubt += theirs.in_doubt;
            ours.polled = ours.polled.max(theirs.polled);
            true
        });
    }
}

impl Display for Counted {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let sum = |figure: fn(&CounterReport) -> usize| self.by_key.values().map(figure).sum::<usize>();
        write!(
            f,
            "{} writes counted, of {} acknowledged and {} in doubt; {} numbered keys polled",
            sum(CounterReport::counted),
            sum(|it| it.acknowledged.len()),
            sum(|it| it.in_doubt),
            sum(|it| it.polled)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share(last: i64, write: (i64, Option<i64>), in_doubt: usize) -> Counted {
        let report = CounterReport { versions: 0..last, acknowledged: vec![write], in_doubt, polled: 0 };
        Counted { shares: (1, 2), by_key: [("n".to_owned(), report)].into() }
    }

    #[test]
    fn a_lost_or_doubled_write_shows_once_the_shares_are_merged() {
        for (second, is_right) in [
            (share(2, (20, Some(2)), 0), true),
            (share(3, (20, Some(3)), 1), true),
            (share(3, (20, Some(3)), 0), false),
            (share(1, (20, None), 0), false),
            (share(2, (20, Some(1)), 1), false),
            (share(2, (10, None), 0), false),
            (share(2, (5, Some(2)), 0), false),
        ] {
            assert_eq!(second.flaws().count(), 0, "{second:?}");
            let both = share(1, (10, Some(1)), 0).merged(second);
            assert_eq!(both.flaws().count() == 0, is_right, "{both:?}");
        }
    }
}
