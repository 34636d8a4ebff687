//! Which writers a reader of several keys meets: those who hold locks in its ranges, and those who
//! have written there since it began. That decides how its snapshot can be established.

use crate::replica::locks::table::{Lock, ids};
use crate::replica::participant::Participant;
use crate::types::Timestamp;
use crate::wire::{Query, ReadMode, TxnId, ViewRef};

pub(super) enum ConcurrentWriters {
    /// There are none, or none that matter to this query.
    Nobody,
    /// All take their stamps from this view, so the reader can take a cut between them.
    StampedBy(ViewRef),
    /// Some take no stamp, or take it from another view than the others or than the reader's cut.
    Mixed,
}

impl Participant {
    pub(super) fn concurrent_writers(&self, query: &Query, since: Timestamp) -> ConcurrentWriters {
        let ReadMode::Quiet { but_for } = &query.mode else { return ConcurrentWriters::Nobody };
        let ranges = || query.slices.iter().map(|slice| &slice.range);
        let recent = ranges().flat_map(|range| self.recent_writes.stampers_after(range, since));
        let mut met = stampers_of(self.writers_in(query)).chain(recent);
        match (met.next(), but_for.as_ref()) {
            (None, _) => ConcurrentWriters::Nobody,
            (Some(Some(first)), None) if met.all(|other| other == Some(first)) => {
                ConcurrentWriters::StampedBy(first.clone())
            }
            (Some(first), cut @ Some(_)) if first == cut && met.all(|other| other == cut) => {
                ConcurrentWriters::Nobody
            }
            _ => ConcurrentWriters::Mixed,
        }
    }

    /// The writers that a retry should wait for: all but those that share the newest writer's stamper, since the
    /// retry can take a cut between those.
    pub(super) fn in_the_way_of_a_retry(&self, query: &Query) -> Vec<TxnId> {
        let newest = self.writers_in(query).max_by_key(|writer| writer.id);
        let stamper = newest.and_then(|writer| writer.stamper.as_ref());
        ids(self.writers_in(query).filter(|writer| stamper.is_none() || writer.stamper.as_ref() != stamper))
    }

    pub(super) fn writers_in<'a>(&'a self, query: &'a Query) -> impl Iterator<Item = &'a Lock> {
        query.slices.iter().flat_map(|slice| self.intents.writers_in(&slice.range))
    }
}

/// The locks' stampers, once for each run of locks that share one.
fn stampers_of<'a>(locks: impl Iterator<Item = &'a Lock>) -> impl Iterator<Item = Option<&'a ViewRef>> {
    let mut previous = None;
    let stampers = locks.map(|lock| &lock.stamper);
    stampers.filter(move |&stamper| previous.replace(stamper) != Some(stamper)).map(Option::as_deref)
}
