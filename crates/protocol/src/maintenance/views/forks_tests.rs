//! Tries every short history of two keys, through splits, merges and forks, and compares all its views in pairs.

use super::next_view::{merge, split};
use crate::types::{Incarnation, Key, KeyRange};
use crate::wire::{Epoch, Fork, ForkCause, Merging, View};

const STEPS: usize = 5;

/// The views that hold the keys now, and all that ever have.
#[derive(Clone)]
struct Line {
    present: Vec<View>,
    all: Vec<View>,
}

impl Line {
    fn founded() -> Self {
        let (covers, ancestry) = Default::default();
        let first = View {
            range: KeyRange::ALL,
            epoch: Epoch(1),
            members: Vec::new(),
            merging: Merging::No,
            covers,
            ancestry,
        };
        Self { present: vec![first.clone()], all: vec![first] }
    }

    fn replace(&self, indexes: std::ops::Range<usize>, next: Vec<View>) -> Self {
        let mut line = self.clone();
        line.all.extend(next.iter().cloned());
        line.present.splice(indexes, next);
        line
    }

    /// After `count` forks in a row, each of which skips `jump` epochs.
    fn forked(&self, index: usize, count: usize, jump: u64, proposer: u64) -> Self {
        (0..count).fold(self.clone(), |line, _| {
            let view = &line.present[index];
            let mut next = View { epoch: Epoch(view.epoch.0 + 1 + jump), ..view.clone() };
            next.ancestry.add(Fork {
                range: view.range.clone(),
                ended: view.epoch,
                began: next.epoch,
                proposer: Incarnation(proposer),
                cause: ForkCause::RollCall,
            });
            line.replace(index..index + 1, vec![next])
        })
    }

    fn successors(&self, bursts: &[usize]) -> Vec<Self> {
        let mut lines = Vec::new();
        for (index, view) in self.present.iter().enumerate() {
            let mut next = View { epoch: view.epoch.next(), ..view.clone() };
            lines.push(self.replace(index..index + 1, vec![next.clone()]));
            lines.push(self.forked(index, 1, 20, 1));
            lines.extend(bursts.iter().map(|&count| self.forked(index, count, 0, 1)));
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

/// Two bursts are enough to have forks forgotten.
#[test]
fn no_two_views_of_one_line_contradict_each_other() {
    Line::founded().explore(STEPS, &[1, 5], &mut |line| {
        for (newest, other) in
            line.present.iter().flat_map(|it| line.all.iter().map(move |other| (it, other)))
        {
            assert!(!newest.is_rival_of(other), "{newest:?} {other:?}");
        }
    });
}

#[test]
fn two_lines_contradict_each_other_wherever_both_have_moved_on() {
    Line::founded().explore(2, &[1], &mut |trunk| {
        for (index, last_common) in trunk.present.iter().enumerate() {
            let key = &last_common.range.start;
            let view_in =
                |line: &Line| line.present.iter().find(|view| view.range.contains(key)).cloned().unwrap();
            trunk.forked(index, 1, 0, 2).explore(2, &[1], &mut |revived| {
                trunk.explore(2, &[1], &mut |real| {
                    let (revived, real) = (view_in(revived), view_in(real));
                    assert!(real == *last_common || real.contradicts(&revived), "{real:?} {revived:?}");
                });
            });
        }
    });
}
