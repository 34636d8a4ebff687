//! Which writers a reader of several keys meets: those who hold locks in its ranges, and those who
//! have written there since it began. That decides how its snapshot can be established.

use crate::io::Io;
use crate::replica::locks::table::{Lock, last_ids};
use crate::replica::participant::Participant;
use crate::types::{Bug, Sender, Timestamp};
use crate::wire::{Query, ReadMode, TxnId};

pub(super) enum ConcurrentWriters {
    /// There are none, or the query does not ask about them.
    Nobody,
    /// All take their stamps from the present sequencer, so the reader can take a cut between them.
    Stamped,
    /// Some take no stamp, or take it from another sequencer than the one that gives the reader its cut.
    Mixed { has_unstamped: bool },
}

impl Participant {
    pub(super) fn concurrent_writers(&self, io: &Io, query: &Query, since: Timestamp) -> ConcurrentWriters {
        let ReadMode::Quiet { but_for } = &query.mode else { return ConcurrentWriters::Nobody };
        let ranges = || query.slices.iter().map(|slice| &slice.range);
        let recent = ranges().flat_map(|range| self.recent_writes.stampers_after(range, since));
        let mut met = stampers_of(self.writers_in(query)).chain(recent).peekable();
        if met.peek().is_none() {
            return ConcurrentWriters::Nobody;
        }
        let sequencer = but_for.or(io.appointments.sequencer());
        let is_ordered = |stamper: Option<&Sender>| {
            stamper.is_some() && (stamper == sequencer.as_ref() || io.planted(Bug::CutCoversEverySequencer))
        };
        let mut unordered = met.filter(|&stamper| !is_ordered(stamper)).peekable();
        if unordered.peek().is_none() {
            return ConcurrentWriters::Stamped;
        }
        ConcurrentWriters::Mixed { has_unstamped: unordered.any(|stamper| stamper.is_none()) }
    }

    /// The writers that a retry should wait for: all but those of the present sequencer, since the retry can take a
    /// cut between those.
    pub(super) fn in_the_way_of_a_retry(&self, io: &Io, query: &Query) -> Vec<TxnId> {
        let sequencer = io.appointments.sequencer();
        let is_ordered =
            |writer: &Lock| sequencer.is_some() && writer.stamper.as_deref() == sequencer.as_ref();
        last_ids(self.writers_in(query).filter(|writer| !is_ordered(writer)))
    }

    pub(super) fn writers_in<'a>(&'a self, query: &'a Query) -> impl DoubleEndedIterator<Item = &'a Lock> {
        query.slices.iter().flat_map(|slice| self.intents.writers_in(&slice.range))
    }
}

/// The locks' stampers, once for each run of locks that share one.
fn stampers_of<'a>(locks: impl Iterator<Item = &'a Lock>) -> impl Iterator<Item = Option<&'a Sender>> {
    let mut previous = None;
    let stampers = locks.map(|lock| &lock.stamper);
    stampers.filter(move |&stamper| previous.replace(stamper) != Some(stamper)).map(Option::as_deref)
}
