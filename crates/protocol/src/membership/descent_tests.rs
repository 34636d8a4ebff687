//! Tries every short history of two keys, through splits, merges and restarts, and compares all its views in pairs.

use std::collections::BTreeSet;

use super::descent::record_descent;
use super::next_view::{merge, split};
use crate::types::{Incarnation, Key, KeyRange, NodeId};
use crate::wire::{Ballot, Epoch, Merging, Origin, Promisers, View};

const STEPS: usize = 5;

/// The views that hold the keys now, and all that ever have.
#[derive(Clone)]
struct Line {
    present: Vec<View>,
    all: Vec<View>,
    /// The run that is seated by its restarts.
    proposer: u64,
}

impl Line {
    fn founded() -> Self {
        let (covers, ancestry) = Default::default();
        let first = View {
            range: KeyRange::ALL,
            epoch: Epoch(1),
            members: super::tests::view(Origin::Established).members,
            merging: Merging::No,
            txn_gc_ts: Default::default(),
            covers,
            ancestry,
        };
        Self { present: vec![first.clone()], all: vec![first], proposer: 1 }
    }

    fn replace(&self, indexes: std::ops::Range<usize>, mut next: Vec<View>) -> Self {
        let parents = Vec::from_iter(&self.present[indexes.clone()]);
        next.iter_mut().for_each(|next| record_descent(next, &parents, Default::default()));
        let mut line = self.clone();
        line.all.extend(next.iter().cloned());
        line.present.splice(indexes, next);
        line
    }

    /// After `count` restarts in a row, each of which skips `jump` epochs.
    fn reseated(&self, index: usize, count: usize, jump: u64, proposer: u64) -> Self {
        (0..count).fold(self.clone(), |line, _| {
            let view = &line.present[index];
            let mut next = View { epoch: Epoch(view.epoch.0 + 1 + jump), ..view.clone() };
            next.members[0].incarnation = Incarnation(1000 + proposer);
            line.replace(index..index + 1, vec![next])
        })
    }

    fn successors(&self, bursts: &[usize]) -> Vec<Self> {
        let mut lines = Vec::new();
        for (index, view) in self.present.iter().enumerate() {
            let mut next = View { epoch: view.epoch.next(), ..view.clone() };
            lines.push(self.replace(index..index + 1, vec![next.clone()]));
            lines.push(self.reseated(index, 1, 20, self.proposer));
            lines.extend(bursts.iter().map(|&count| self.reseated(index, count, 0, self.proposer)));
            match &self.present[index..] {
                [_, right] => {
                    merge(&mut next, right);
                    lines.push(self.replace(0..2, vec![next]));
                }
                _ if index == 0 => lines.push(self.replace(0..1, split(next, &Key::from("m")))),
                _ => {}
            }
        }
        lines
    }

    fn explore(&self, steps: usize, bursts: &[usize], visit: &mut dyn FnMut(&Line)) {
        visit(self);
        if let Some(steps) = steps.checked_sub(1) {
            self.successors(bursts).iter().for_each(|line| line.explore(steps, bursts, visit));
        }
    }
}

#[test]
fn no_two_views_of_one_line_contradict_each_other() {
    Line::founded().explore(STEPS, &[1, 5], &mut |line| {
        for (newest, other) in
            line.present.iter().flat_map(|it| line.all.iter().map(move |other| (it, other)))
        {
            assert!(!newest.contradicts(other), "{newest:?} {other:?}");
        }
    });
}

/// Across a merge, or after many views, it takes the pedigree.
#[test]
fn two_lines_contradict_each_other_wherever_both_have_moved_on() {
    Line::founded().explore(2, &[1], &mut |trunk| {
        for (index, last_common) in trunk.present.iter().enumerate() {
            let key = &last_common.range.start;
            let view_in =
                |line: &Line| line.present.iter().find(|view| view.range.contains(key)).cloned().unwrap();
            trunk.reseated(index, 1, 0, 2).explore(2, &[1], &mut |revived| {
                trunk.explore(2, &[1], &mut |real| {
                    let (ours, theirs) = (view_in(real), view_in(revived));
                    let disowns = |line: &Line, own: &View, other: &View| {
                        own.has_lost_track_of(other)
                            && own.ancestry.since_merge().len() < 3
                            && line.all.iter().all(|view| view.id() != other.id())
                    };
                    let is_disowned = disowns(real, &ours, &theirs) || disowns(revived, &theirs, &ours);
                    let is_noticed = ours.contradicts(&theirs) || is_disowned;
                    assert!(ours == *last_common || is_noticed, "{ours:?} {theirs:?}");
                });
            });
        }
    });
}

/// Otherwise every member would doubt it at once, and none would have its pedigree.
#[test]
fn no_view_has_lost_track_of_the_one_before() {
    Line::founded().explore(STEPS - 1, &[4, 9], &mut |line| {
        for next in line.successors(&[]).iter().flat_map(|it| &it.present) {
            assert!(line.present.iter().all(|view| !next.has_lost_track_of(view)), "{next:?}");
        }
    });
}

/// Visits each pair of views of two lines of which the later would pass for the successor.
fn for_unnoticed_rivals(visit: impl Fn(&View, &View)) {
    Line::founded().explore(2, &[9], &mut |trunk| {
        // The revived line begins with a view of its own in each segment.
        let revived =
            (0..trunk.present.len()).fold(trunk.clone(), |line, index| line.reseated(index, 1, 0, 2));
        let revived = Line { proposer: 2, ..revived };
        for last_common in &trunk.present {
            let key = &last_common.range.start;
            // Each line has given the seats to nodes of its own.
            let view_in = |line: &Line, node| {
                let mut view = line.present.iter().find(|view| view.range.contains(key)).cloned().unwrap();
                view.members[0].peer.id = NodeId(node);
                view
            };
            revived.explore(2, &[9], &mut |revived| {
                trunk.explore(2, &[9], &mut |real| {
                    let (revived, real) = (view_in(revived, 100), view_in(real, 101));
                    let is_noticed = real.may_be_rival_of(&revived) || revived.may_be_rival_of(&real);
                    if real.epoch != last_common.epoch && !is_noticed {
                        visit(&real, &revived);
                    }
                });
            });
        }
    });
}

/// Among them are lines that both merge the segment with a neighbour, whose ancestors crowd out their own.
#[test]
fn lines_that_have_forgotten_their_common_ancestor_are_told_apart() {
    for_unnoticed_rivals(|real, revived| panic!("one passes for the successor: {real:?} {revived:?}"));
}

/// Digests of 32 bits would give about ten pairs.
#[test]
fn no_two_successors_of_one_view_pass_for_each_other() {
    const RIVALS: usize = 300_000;
    let trunk = Line::founded();
    let ids = BTreeSet::from_iter((0..RIVALS as u64).map(|run| trunk.reseated(0, 1, 0, run).present[0].id()));
    assert_eq!(ids.len(), RIVALS, "two rivals have the same id");
}

#[test]
fn no_promise_passes_for_another_of_the_same_round() {
    const RIVALS: usize = 300_000;
    let ballot = |run| Ballot { round: 1, proposer: (Incarnation(run), 0) };
    let promised = |run| Promisers::new(0..3, ballot(run), Default::default());
    let all = BTreeSet::from_iter((0..RIVALS as u64).map(promised));
    assert_eq!(all.len(), RIVALS, "two ballots have the same digest");
}
