//! What a disk records of its own past, so that its witnesses can tell whether it is an old copy.
//!
//! The disk passes a [`Milestone`] whenever it accepts or adopts a view. If a witness has one that is not in the disk's
//! lineage, another copy of the disk has got further.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::io::{Disk, SyncTicket};
use crate::types::{Change, Incarnation, Location, NodeId, Peer, Table};
use crate::wire::{DiskRuns, Milestone, Trail};

const KEY: &[u8] = b"lineage";
/// So many runs are kept although no seat names them, since a view of which the node has yet to hear may do so.
const SPARE_RUNS: usize = 16;
/// A seat that has not had a new view for more runs than this needs an operator after a reboot.
const MAX_RUNS: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub peer: Peer,
    pub location: Location,
}

/// Runs that followed each other, and all ended with the same witnesses.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Stint {
    /// Each run, with the count that the disk had when it ended.
    runs: Vec<Milestone>,
    witnesses: Vec<Witness>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The runs for which this disk speaks, unless a witness objects. The present one is the last of the last stint.
    stints: Vec<Stint>,
    latest: Milestone,
    /// Milestones up to this count concern only runs that are no longer listed.
    floor: u64,
    /// Witnesses that have been dropped, each with the count at that time. An old copy of this disk still lists them, so they
    /// are to be told a later milestone.
    former: Vec<(Peer, u64)>,
    /// When the store's files were created, if the file system is sure of that.
    birth: Option<u64>,
    /// So many of the oldest runs wrote to other files, of which these are copies.
    copied_runs: usize,
}

impl Lineage {
    pub const MAX_FORMER: usize = 30;

    /// A start passes no milestone, so a copy that is started by mistake and stops again leaves no trace.
    pub fn load(disk: &Disk, run: Incarnation) -> Self {
        let mut lineage: Self = disk.load(Table::Meta, KEY).unwrap_or_default();
        if lineage.stints.is_empty() {
            lineage.stints.push(Stint::default());
        }
        let count = lineage.latest.count;
        lineage.present_stint().runs.push(Milestone { run, count });
        lineage.forget_oldest(lineage.runs().count().saturating_sub(MAX_RUNS));
        // The store's own proof counts like a witness's objection. A ring without spares has no other.
        if disk.store().is_rolled_back() {
            lineage.disown_earlier_runs(lineage.latest);
        }
        lineage
    }

    pub fn save(&self, disk: &mut Disk) -> SyncTicket {
        disk.write(vec![Change::put(Table::Meta, KEY, self)])
    }

    /// Until the next milestone saves this, every start finds it out again.
    pub fn note_birth(&mut self, birth: u64) {
        if self.birth.replace(birth).is_some_and(|before| before != birth) {
            self.copied_runs = self.runs().count() - 1;
        }
    }

    /// Whether the files have been copied since `run`, so that the originals may have gone on.
    pub fn is_copied_since(&self, run: Incarnation) -> bool {
        self.runs().take(self.copied_runs).any(|it| it.run == run)
    }

    pub fn latest(&self) -> Milestone {
        self.latest
    }

    pub fn witnesses(&self) -> &[Witness] {
        self.stints.last().map_or(&[], |stint| &stint.witnesses)
    }

    pub fn former_witnesses(&self) -> impl Iterator<Item = Peer> {
        self.former.iter().map(|&(peer, _)| peer)
    }

    /// Notes that a node has this count, and so need not be told any more if it was dropped before that.
    pub fn note_told(&mut self, node: NodeId, count: u64) {
        self.former.retain(|&(peer, dropped_at)| peer.id != node || count <= dropped_at);
    }

    pub fn forget_former(&mut self, node: NodeId) {
        self.former.retain(|(peer, _)| peer.id != node);
    }

    /// The witnesses that the disk had at the end of `run`, and at the end of each later one. It may have been rolled back
    /// at any of those times. Gives nothing if the disk does not speak for that run.
    pub fn witnesses_since(&self, run: Incarnation) -> Option<impl Iterator<Item = &[Witness]>> {
        let first = self.stints.iter().position(|stint| stint.runs.iter().any(|it| it.run == run))?;
        let present = self.runs().last().map(|it| it.run);
        let ended = self.stints[first..].iter().filter(move |stint| Some(stint.runs[0].run) != present);
        Some(ended.map(|stint| &stint.witnesses[..]))
    }

    /// Whether this disk has passed `milestone`, as far as that still matters.
    pub fn includes(&self, milestone: Milestone) -> bool {
        milestone.is_among(self.floor, self.runs())
    }

    /// Whether the latest milestone may replace another run's. One from before an objection may not, for a copy from that
    /// time has passed it too, and nobody would be left to object to that copy.
    pub fn may_replace(&self) -> bool {
        self.latest.count > self.floor
    }

    pub fn trail(&self) -> Trail {
        if !self.may_replace() {
            return Trail { latest: self.latest, ..Trail::default() };
        }
        let mut runs = Vec::from_iter(self.runs().copied());
        // A run that has passed no milestone has the count of the one before.
        runs.dedup_by_key(|run| run.count);
        Trail { latest: self.latest, floor: self.floor, runs }
    }

    pub fn disk_runs(&self) -> DiskRuns {
        DiskRuns { runs: self.runs().copied().collect(), floor: self.floor, copied: self.copied_runs }
    }

    /// For a new era: no run waits for a witness that has not signed.
    pub fn keep_witnesses(&mut self, has_signed: impl Fn(NodeId) -> bool) {
        self.stints.iter_mut().for_each(|stint| stint.witnesses.retain(|it| has_signed(it.peer.id)));
        self.former.clear();
    }

    pub fn next_count(&self) -> u64 {
        self.latest.count.max(self.floor).saturating_add(1)
    }

    pub fn pass_milestone(&mut self) {
        let count = self.next_count();
        let present = self.present_stint().runs.last_mut().expect("the present run is listed");
        present.count = count;
        self.latest = *present;
    }

    /// The earlier runs keep the witnesses that they had, or an old copy could pass by choosing new ones.
    pub fn set_witnesses(&mut self, witnesses: Vec<Witness>) {
        let dropped =
            Vec::from_iter(self.witnesses().iter().map(|witness| (witness.peer, self.latest.count)));
        self.former.extend(dropped);
        self.former.retain(|(peer, _)| witnesses.iter().all(|witness| witness.peer.id != peer.id));
        self.former.drain(..self.former.len().saturating_sub(Self::MAX_FORMER));
        let stint = self.present_stint();
        if stint.runs.len() == 1 {
            stint.witnesses = witnesses;
        } else {
            let runs = stint.runs.split_off(stint.runs.len() - 1);
            self.stints.push(Stint { runs, witnesses });
        }
    }

    /// Forgets the runs before the first that is `named`. Any later one may be in a view that is yet to be chosen.
    pub fn forget_runs_before(&mut self, named: &BTreeSet<Incarnation>) {
        let spare = self.runs().count().saturating_sub(SPARE_RUNS);
        let unnamed = self.runs().take(spare).take_while(|it| !named.contains(&it.run)).count();
        self.forget_oldest(unnamed);
    }

    /// Another copy has passed `theirs`, so from now on this one speaks only for the present run.
    pub fn disown_earlier_runs(&mut self, theirs: Milestone) {
        self.forget_oldest(self.runs().count() - 1);
        self.floor = self.floor.max(theirs.count).max(self.latest.count);
    }

    fn runs(&self) -> impl Iterator<Item = &Milestone> {
        self.stints.iter().flat_map(|stint| &stint.runs)
    }

    fn present_stint(&mut self) -> &mut Stint {
        self.stints.last_mut().expect("the present run is listed")
    }

    fn forget_oldest(&mut self, runs: usize) {
        self.copied_runs = self.copied_runs.saturating_sub(runs);
        for _ in 0..runs {
            self.floor = self.floor.max(self.stints[0].runs.remove(0).count);
            if self.stints[0].runs.is_empty() {
                self.stints.remove(0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::memory_store::Memory;

    /// Starts run number `run` on a copy of a disk that has `lineage`.
    fn start(lineage: &Lineage, run: u64) -> Lineage {
        let mut disk = Disk::new(Box::new(Memory::default()), None, Incarnation(run));
        lineage.save(&mut disk);
        Lineage::load(&disk, Incarnation(run))
    }

    fn witness(id: u64) -> Witness {
        let peer = Peer { id: NodeId(id), address: ([127, 0, 0, 1], 1).into() };
        Witness { peer, location: Location::default() }
    }

    #[test]
    fn an_old_copy_does_not_pass_by_growing() {
        let mut original = start(&Lineage::default(), 1);
        original.pass_milestone();
        let mut copy = start(&original, 2);
        assert!(copy.includes(original.latest()));

        original.pass_milestone();
        let before = copy.latest();
        (0..9).for_each(|_| copy.pass_milestone());
        assert!(!start(&copy, 3).includes(original.latest()));
        assert!(!copy.latest().replaces(original.latest(), Some(before)));
    }

    #[test]
    fn an_old_copy_does_not_pass_by_choosing_new_witnesses() {
        let mut original = start(&Lineage::default(), 1);
        original.set_witnesses(vec![witness(7)]);
        let mut copy = start(&original, 2);
        copy.set_witnesses(vec![witness(8)]);
        let asked = |lineage: &Lineage, run| {
            Vec::from_iter(lineage.witnesses_since(Incarnation(run)).unwrap().map(|all| all[0].peer.id.0))
        };
        assert_eq!(asked(&copy, 1), [7]);
        assert_eq!(asked(&start(&copy, 3), 1), [7, 8]);
        assert_eq!(asked(&start(&copy, 3), 2), [8]);
    }

    #[test]
    fn a_refuted_copy_speaks_for_its_own_run_and_counts_on_from_the_other() {
        let mut original = start(&Lineage::default(), 1);
        let mut copy = start(&original, 2);
        (0..5).for_each(|_| original.pass_milestone());
        (0..9).for_each(|_| copy.pass_milestone());
        copy.disown_earlier_runs(original.latest());
        assert!(!copy.may_replace());
        copy.pass_milestone();
        assert!(copy.may_replace());
        assert!(copy.latest().replaces(original.latest(), Some(original.latest())));

        let next = start(&copy, 3);
        assert!(next.includes(original.latest()) && !start(&original, 4).includes(copy.latest()));
        assert!(next.witnesses_since(Incarnation(1)).is_none());
        assert!(next.witnesses_since(Incarnation(2)).is_some());
    }

    #[test]
    fn a_trail_replaces_the_milestones_of_its_own_disk_and_no_objection() {
        let mut first = start(&Lineage::default(), 1);
        first.pass_milestone();
        let (shared, mut second) = (first.latest(), start(&start(&first, 2), 3));
        first.pass_milestone();
        (0..9).for_each(|_| second.pass_milestone());
        assert!(second.trail().replaces(shared) && !second.trail().replaces(first.latest()));

        second.disown_earlier_runs(first.latest());
        assert!(!second.trail().replaces(first.latest()));
        second.pass_milestone();
        assert!(second.trail().replaces(first.latest()));
    }

    #[test]
    fn a_witness_that_was_away_for_many_runs_does_not_object() {
        let mut lineage = start(&Lineage::default(), 1);
        lineage.pass_milestone();
        let held = lineage.latest();
        for run in 2..100 {
            lineage = start(&lineage, run);
            lineage.pass_milestone();
            lineage.forget_runs_before(&[Incarnation(50)].into_iter().filter(|it| it.0 <= run).collect());
        }
        assert!(lineage.includes(held));
        assert!(lineage.witnesses_since(Incarnation(49)).is_none());
        assert!(lineage.witnesses_since(Incarnation(50)).is_some());
    }
}
