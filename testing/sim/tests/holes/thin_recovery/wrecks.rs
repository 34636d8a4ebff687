//! Disasters that strike a group at random, while seats are thin or half filled, and while members are behind or on old disks.
//! What clients have really lost must be covered by what the recovery has announced.

use std::collections::{BTreeMap, BTreeSet};

use torc_checker::{Revision, Step};
use torc_protocol::era::LossKind;
use torc_protocol::keys::Key;

use super::*;

const HISTORY_SECONDS: u32 = 4;
const HALF_FILLED: &str = "a half-filled seat";

struct Story {
    ring: Scenario,
    rng: fastrand::Rng,
    /// Whether each key should exist, and since when. One whose last write has an unknown outcome is left out.
    acknowledged: BTreeMap<String, (bool, Revision)>,
    writes: usize,
    circumstances: BTreeSet<&'static str>,
}

impl Story {
    fn members(&self) -> Vec<MachineId> {
        Topology::of(&self.ring).group_of("k").machines()
    }

    fn write_for(&mut self, tenths: u32) {
        for _ in 0..tenths {
            self.writes += 1;
            let is_put = self.rng.u8(..4) > 0;
            let key = format!("k{:04}", if is_put { self.writes } else { self.rng.usize(..self.writes) });
            let step = if is_put { put(&key, &key) } else { Step::Delete(Span::key(&key)) };
            let via = self.rng.choice(self.ring.running()).expect("some node runs");
            let before = self.acknowledged.remove(&key);
            if let Outcome::Answered(response) = self.ring.call(via, Request::of([step]), SECOND) {
                self.acknowledged
                    .insert(key, before.filter(|it| !it.0).unwrap_or((is_put, response.revision)));
            }
            self.ring.run_for(SECOND / 10);
        }
    }

    fn wear_down(&mut self) {
        let victim = self.members()[0];
        let mut old_disk = self.ring.copy_disk(victim);
        for _ in 0..self.rng.usize(1..6) {
            let (up, down): (Vec<_>, Vec<_>) =
                self.ring.machines().into_iter().partition(|it| self.ring.running().contains(it));
            match self.rng.u8(..7) {
                0 => down.iter().take(1).for_each(|&machine| self.ring.start(machine)),
                1 => old_disk.take().into_iter().for_each(|copy| self.ring.roll_back(victim, copy)),
                2 => {
                    let side = [self.members()[0], self.rng.choice(up).expect("some node runs")];
                    lose(&mut self.ring, move |it| side.contains(&it.from) != side.contains(&it.to));
                    self.write_for(150);
                }
                _ if down.len() < 3 => {
                    let members = Vec::from_iter(self.members().into_iter().filter(|it| up.contains(it)));
                    self.ring.kill(self.rng.choice(members).expect("a member runs"));
                }
                _ => {}
            }
            let tenths = self.rng.u32(..60);
            self.write_for(tenths);
        }
    }

    /// Whether a thin member has the first of the keys that were written at the beginning, and not the last.
    fn is_half_filled(&self) -> impl Fn(&Scenario, MachineId) -> bool + use<> {
        let old = self.acknowledged.iter().filter(|(key, (exists, _))| *exists && key.as_str() < "k0090");
        let old = Vec::from_iter(old.map(|(key, _)| Key::from(key.clone())));
        move |ring, machine| {
            let has = |key| ring.node(machine).is_some_and(|node| node.newest_version(key).is_some());
            has(&old[0]) && !has(&old[old.len() - 1])
        }
    }

    fn await_fill(&mut self) {
        let (members, is_half_filled) = (self.members(), self.is_half_filled());
        self.ring.kill(members[0]);
        let others = Vec::from_iter(self.ring.running().into_iter().filter(|it| !members.contains(it)));
        self.ring.step_until(6 * PROMISE, |ring| others.iter().any(|&it| is_half_filled(ring, it)));
    }

    fn strike(&mut self, awaits_fill: bool) {
        let old_disks = Vec::from_iter(self.members().into_iter().map(|it| (it, self.ring.copy_disk(it))));
        let tenths = self.rng.u32(..10);
        self.write_for(tenths);
        if awaits_fill {
            self.await_fill();
        }
        let (mut members, thin) = (self.members(), Topology::of(&self.ring).group_of("k").thin_machines());
        self.rng.shuffle(&mut members);
        if self.rng.bool() {
            members.sort_by_key(|member| thin.contains(member));
        }
        let left = members.split_off(self.rng.usize(3..=5));
        members.iter().for_each(|&member| self.ring.destroy(member));
        self.circumstances.extend(left.iter().any(|it| thin.contains(it)).then_some("a thin seat"));
        if awaits_fill && left.iter().any(|&it| thin.contains(&it) && self.is_half_filled()(&self.ring, it)) {
            self.circumstances.insert(HALF_FILLED);
        }
        if let Some((survivor, Some(copy))) =
            old_disks.into_iter().find(|it| left.contains(&it.0) && self.rng.u8(..4) == 0)
        {
            self.ring.roll_back(survivor, copy);
            self.ring.start(survivor);
            self.circumstances.insert("an old disk");
        }
        if self.rng.u8(..3) == 0 {
            let running = self.ring.running();
            running.iter().for_each(|&machine| self.ring.kill(machine));
            running.iter().for_each(|&machine| self.ring.start(machine));
            self.circumstances.insert("a restart of all");
        }
        heal(&mut self.ring);
        let returning = Vec::from_iter(self.ring.machines().into_iter().filter(|_| self.rng.bool()));
        returning.into_iter().for_each(|machine| self.ring.start(machine));
        self.ring.run_for(PROMISE);
    }
}

fn wreck(seed: u64, awaits_fill: bool) -> (Option<LossKind>, BTreeSet<&'static str>) {
    println!("seed {seed}");
    let (history, repair_after) = (HISTORY_SECONDS * SECOND, 2 * SECOND);
    let tuning = Tuning { history, repair_after, chunk_rows: 2, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout::even(14, 5), tuning);
    ring.settle();
    let mut story = Story {
        ring,
        rng: fastrand::Rng::with_seed(seed),
        acknowledged: BTreeMap::new(),
        writes: 0,
        circumstances: BTreeSet::new(),
    };
    story.write_for(100);
    story.wear_down();
    story.strike(awaits_fill);

    let Story { mut ring, acknowledged, circumstances, .. } = story;
    let via = ring.running()[0];
    let command = ring.begin_recovery(via, LOSING_EVERYTHING);
    assert!(ring.step_until(30 * PROMISE, |ring| ring.transcript(command).outcome.is_some()));
    let losses = match ring.transcript(command).outcome.clone() {
        Some(RecoveryOutcome::Recovered { losses, .. }) => losses,
        Some(RecoveryOutcome::NothingToRecover) => Vec::new(),
        outcome => panic!("it has ended with {outcome:?}"),
    };
    ring.settle();
    ring.assert_equal_copies();

    let left = read(&mut ring, via, Span::new("k", "l"));
    let lost = acknowledged.iter().filter(|(key, (exists, _))| left.contains(key) != *exists);
    let last = acknowledged.values().map(|&(_, revision)| revision).max().expect("it has served");
    for (key, &(_, revision)) in lost {
        let is_recent = last - revision < (3 * history).as_micros() as Revision;
        let is_announced = losses.iter().any(|loss| {
            loss.kept_to.0.cast_signed() < revision
                && (is_recent || loss.kind > LossKind::RecentWrites || loss.distrust.is_some())
        });
        assert!(is_announced, "the write of {key} at {revision}, of {last}, is lost beyond {losses:?}");
    }
    (losses.iter().map(|loss| loss.kind).max(), circumstances)
}

#[test]
fn a_recovery_announces_all_that_it_loses_and_leaves_equal_copies() {
    let (mut kinds, mut circumstances) = (BTreeSet::new(), BTreeSet::new());
    let has_seen_all = (0..200).any(|seed| {
        let (kind, met) = wreck(seed, false);
        kinds.extend(kind);
        circumstances.extend(met);
        seed >= 30 && kinds.len() == 3 && circumstances.len() == 3
    });
    assert!(has_seen_all, "the seeds have led only to {kinds:?}, beside {circumstances:?}");
}

#[test]
fn so_does_one_whose_disaster_strikes_while_a_seat_is_being_filled() {
    let met = (0..200).filter(|&seed| wreck(seed, true).1.contains(HALF_FILLED));
    assert_eq!(met.take(10).count(), 10, "too few seeds leave a half-filled seat");
}
