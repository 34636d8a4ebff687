//! A recovery that gives writes up names a window of revisions. It must keep every transaction below that window whole, in all ranges.
//!
//! The coordinators' locks say what each commit writes, so this also knows of the parts that no replica had applied.

use std::collections::BTreeSet;

use torc_protocol::era::TornRevisions;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::time::Timestamp;

/// A batch takes several revisions, and its write of the key has one of them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Write {
    pub last: Timestamp,
    pub first: Timestamp,
    pub key: Key,
}

/// What a line has taken over from the earlier ones.
#[derive(Clone, Default)]
pub struct KeptWhole {
    writes: BTreeSet<Write>,
    windows: Vec<TornRevisions>,
}

impl KeptWhole {
    pub fn with(mut self, writes: impl Iterator<Item = Write>, window: TornRevisions) -> Self {
        self.writes.extend(writes.filter(|write| write.last <= window.after));
        self.excuse(window);
        self
    }

    /// A repeat may widen the window without beginning another line.
    pub fn excuse(&mut self, window: TornRevisions) {
        self.windows.push(window);
    }

    /// For a replica whose resolved timestamp has gone from `from` to `to`.
    pub fn check(
        &self,
        range: &KeyRange,
        (from, to): (Timestamp, Timestamp),
        lacks: impl Fn(&Key, Timestamp) -> bool,
    ) -> Result<(), String> {
        let after = |at: Timestamp| Write { last: at.next(), first: Timestamp::ZERO, key: Key::new() };
        let is_named = |write: &Write| self.windows.iter().any(|window| window.contains(write.last));
        let mut passed = self.writes.range(after(from)..after(to)).filter(|it| range.contains(&it.key));
        match passed.find(|write| !is_named(write) && lacks(&write.key, write.first)) {
            None => Ok(()),
            Some(write) => Err(format!("a recovery has lost {write:?}, which is outside {:?}", self.windows)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judge_loss_at(at: u64, repeat_after: u64) -> Result<(), String> {
        let window = |after| TornRevisions { after: Timestamp(after), until: Timestamp(100) };
        let write = Write { last: Timestamp(at), first: Timestamp(at), key: "k".into() };
        let mut kept = KeptWhole::default().with([write].into_iter(), window(50));
        kept.excuse(window(repeat_after));
        kept.check(&KeyRange::ALL, (Timestamp::ZERO, Timestamp(200)), |_, _| true)
    }

    #[test]
    fn a_write_may_be_lost_only_within_a_window() {
        assert_eq!([50, 51].map(|at| judge_loss_at(at, 50).is_ok()), [false, true]);
        assert_eq!([40, 41].map(|at| judge_loss_at(at, 40).is_ok()), [false, true]);
    }
}
