//! One node's copy of the segment, and how it is copied: the protocol's `replica/transfer/ingest.rs`.

use super::{Flaw, Timestamp};

/// The default has no copy at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    /// The newest version of the key, which may be a tombstone.
    pub(super) row: Option<Timestamp>,
    /// The resolved timestamp: it has every write up to here.
    pub(super) resolved: Timestamp,
    /// The tombstone GC timestamp. Its change index begins here.
    pub(super) collected: Timestamp,
    /// A thin member's own note of how far it has copied the writes above its base. It tells this to nobody.
    pub(super) copied: Option<Timestamp>,
    /// Whether it has all that the first two timestamps claim. That is true of a thin member, whose are zero.
    pub(super) is_whole: bool,
    /// Whether it has caught up under its seat's replica id.
    pub(super) is_complete: bool,
}

pub(super) fn is_live(version: Timestamp) -> bool {
    version % 2 == 1
}

impl Disk {
    pub(super) const EMPTY: Disk =
        Disk { row: None, resolved: 0, collected: 0, copied: None, is_whole: true, is_complete: false };

    pub(super) fn live_row(&self) -> Option<Timestamp> {
        self.row.filter(|&version| is_live(version))
    }

    pub(super) fn has_key_below(&self, timestamp: Timestamp) -> bool {
        self.live_row().is_some_and(|version| version < timestamp)
    }

    /// Up to here it neither asks for writes nor takes them.
    pub(super) fn cursor(&self) -> Timestamp {
        self.copied.unwrap_or(self.resolved)
    }

    pub(super) fn raise_cursor(&mut self, timestamp: Timestamp) {
        let cursor = self.copied.as_mut().unwrap_or(&mut self.resolved);
        *cursor = timestamp.max(*cursor);
    }

    /// Fails if the source's change index does not reach back to the cursor.
    pub(super) fn pull(&mut self, source: Disk) -> Option<()> {
        if self.cursor() < source.collected {
            return None;
        }
        self.row = self.row.max(source.row.filter(|&version| version > self.cursor()));
        self.raise_cursor(source.resolved);
        Some(())
    }

    /// Adds the rows of a full copy to a thin one.
    pub(super) fn begin_fill(&mut self, source: Disk, flaw: Option<Flaw>) {
        if flaw == Some(Flaw::FillClearsFirst) {
            self.row = None;
        }
        if flaw != Some(Flaw::FillKeepsCursor) {
            self.copied = self.copied.min(Some(source.resolved));
        }
        self.row = self.row.max(source.row);
    }

    /// A fill if this disk is thin, a pull if it is a head start, and otherwise a full copy.
    pub(super) fn pull_everything(&mut self, source: Disk, flaw: Option<Flaw>) {
        if self.copied.is_some() && (self.cursor() >= source.collected || flaw == Some(Flaw::FillsStaleCopy))
        {
            self.begin_fill(source, flaw);
            *self = Disk { resolved: source.resolved, collected: source.collected, copied: None, ..*self };
        } else if !self.is_whole || self.pull(source).is_none() {
            *self = Disk { copied: None, is_complete: false, ..source };
        }
    }

    pub(super) fn collect_up_to(&mut self, timestamp: Timestamp) {
        self.collected = self.collected.max(timestamp);
        self.row = self.row.filter(|&version| is_live(version) || version > self.collected);
    }

    /// The old copies that may take its place: from this stay in the seat, from an earlier one, or from before any.
    /// If its seat has been thin `since` some time, it has never had a version that was overwritten by then. A full seat
    /// may have been thin earlier in this stay.
    pub(super) fn pasts(self, since: Option<Timestamp>, now: Timestamp) -> Vec<Disk> {
        let version = |at: Timestamp| Some(at).filter(|&at| at > 0);
        let mut pasts = vec![Disk::default()];
        for resolved in 0..=now {
            pasts.push(Disk { row: version(resolved), resolved, ..Disk::EMPTY });
            if self.is_complete && since.is_none() && resolved <= self.resolved {
                for row in [None, version(resolved)] {
                    pasts.push(Disk { row, copied: Some(resolved), is_complete: true, ..Disk::EMPTY });
                }
            }
            if self.is_complete && resolved <= self.resolved {
                let rows = resolved..=self.row.unwrap_or(self.resolved);
                for at in rows.filter(|&at| at == 0 || Some(at) >= since) {
                    let mut past = Disk {
                        row: version(at),
                        resolved,
                        collected: 0,
                        copied: since.filter(|_| resolved == 0).and(Some(0)),
                        ..self
                    };
                    past.collect_up_to(self.collected.min(resolved));
                    pasts.push(past);
                }
            }
        }
        pasts
    }
}
