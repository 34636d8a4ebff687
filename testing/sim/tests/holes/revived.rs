//! The members of a view that has ended come back, and none of them remembers its end (`journal/bugs/revived-views.md`).
//!
//! No story has more than a minority of the *present* group on old disks at any time. Only the answers are judged.

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::MessageKind;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Image, Layout, MachineId, Scenario, Topology};

const SEEDS: std::ops::Range<u64> = 0..6;

/// A ring, and copies of the disks of the group that had the key `first`.
pub struct Past {
    pub ring: Scenario,
    pub members: Vec<MachineId>,
    pub copies: Vec<Image>,
}

impl Past {
    pub fn of(seed: u64, layout: Layout, tuning: Tuning) -> Self {
        let mut ring = Scenario::calm(seed, layout, tuning);
        write_key(&mut ring, MachineId(0), "first");
        Self::copied_from(ring)
    }

    pub fn copied_from(mut ring: Scenario) -> Self {
        ring.ignore_invariants();
        let members = ring.settle().group_of("first").machines();
        let copies = members.iter().map(|&member| ring.copy_disk(member).expect("it has a disk")).collect();
        Self { ring, members, copies }
    }

    /// The first `away` members lose power and keep their disks. They are replaced.
    pub fn lose_power(&mut self, away: usize) {
        self.members[..away].iter().for_each(|&member| self.ring.crash(member));
        self.await_repair();
    }

    /// The other members are rolled back one at a time and stay down. Each is replaced before the next one goes.
    pub fn roll_back_from(&mut self, first: usize) {
        for index in first..self.members.len() {
            self.ring.roll_back(self.members[index], self.copies[index].clone());
            self.await_repair();
        }
    }

    pub fn await_repair(&mut self) {
        self.ring.run_for(3 * PROMISE);
        self.ring.settle();
    }

    pub fn outsider(&self) -> MachineId {
        self.ring.running().into_iter().find(|node| !self.members.contains(node)).expect("others run")
    }

    fn cut_off(&mut self) {
        let side = self.members.clone();
        lose(&mut self.ring, move |envelope| side.contains(&envelope.from) != side.contains(&envelope.to));
    }

    /// Writes `second` to the real group, starts the former members, and reads and writes through one of them.
    pub fn revive(mut self, is_cut_off: bool) -> Result<(), String> {
        let outsider = self.outsider();
        write_key(&mut self.ring, outsider, "second");
        if is_cut_off {
            self.cut_off();
        }
        self.members.iter().for_each(|&member| self.ring.start(member));
        self.ring.run_for(2 * SECOND);
        let via = self.members[self.members.len() - 1];
        let seen = keys(&mut self.ring, via);
        let deadline = self.ring.now() + PROMISE;
        let third = self
            .ring
            .insist(via, deadline, |attempt| Request::of([put("third", format!("third {attempt}"))]));
        heal(&mut self.ring);
        self.ring.run_for(12 * PROMISE);
        let later = [via, outsider].map(|via| keys(&mut self.ring, via));
        let told = format!(
            "a former member read {seen:?}, acknowledged `third`: {}, later reads {later:?}",
            third.is_some()
        );
        if later.contains(&None) {
            return Err(format!("no service: {told}"));
        }
        self.ring.judge().map_err(|_| told)
    }
}

pub fn write_key(ring: &mut Scenario, via: MachineId, key: &'static str) {
    write(ring, via, |attempt| Request::of([put(key, format!("{key} {attempt}"))]));
}

/// Those of the three keys that a read finds, unless it is refused.
pub fn keys(ring: &mut Scenario, via: MachineId) -> Option<Vec<String>> {
    let (deadline, request) = (ring.now() + PROMISE, Request::of(["first", "second", "third"].map(get)));
    let response = ring.insist(via, deadline, |_| request.clone())?;
    Some(response.answers.iter().flat_map(|answer| answer.entries()).map(|entry| entry.key.clone()).collect())
}

pub fn in_every_seed(story: impl Fn(u64) -> Result<(), String>) {
    let failures: Vec<_> =
        SEEDS.filter_map(|seed| Some(format!("seed {seed}: {}", story(seed).err()?))).collect();
    assert!(
        failures.is_empty(),
        "{} of {} seeds fail:\n{}",
        failures.len(),
        SEEDS.count(),
        failures.join("\n")
    );
}

fn plain(seed: u64, replicas: u8, away: usize) -> Past {
    let mut past = Past::of(seed, Layout::even(3 * usize::from(replicas), replicas), Tuning::default());
    past.lose_power(away);
    past.roll_back_from(away);
    past
}

#[test]
fn three_old_disks_and_two_absentees_on_a_whole_network() {
    in_every_seed(|seed| plain(seed, 5, 2).revive(false));
}

#[test]
fn three_old_disks_and_two_absentees_cut_off() {
    in_every_seed(|seed| plain(seed, 5, 2).revive(true));
}

#[test]
fn five_old_disks_on_a_whole_network() {
    in_every_seed(|seed| plain(seed, 5, 0).revive(false));
}

#[test]
fn five_old_disks_cut_off() {
    in_every_seed(|seed| plain(seed, 5, 0).revive(true));
}

#[test]
fn two_old_disks_and_an_absentee_of_three_replicas() {
    in_every_seed(|seed| plain(seed, 3, 1).revive(false));
}

/// Nobody has the real view in memory, and the real group needs a roll call too.
#[test]
fn old_disks_that_start_with_the_whole_ring_after_a_power_cut() {
    in_every_seed(|seed| {
        let mut past = plain(seed, 5, 2);
        let outsider = past.outsider();
        write_key(&mut past.ring, outsider, "second");
        past.ring.running().into_iter().for_each(|node| past.ring.crash(node));
        past.ring.machines().into_iter().for_each(|node| past.ring.start(node));
        let seen = past.ring.running().into_iter().map(|via| keys(&mut past.ring, via));
        let wrong = seen.filter(|seen| seen.as_ref().is_none_or(|keys| keys.len() != 2)).count();
        (wrong == 0).then_some(()).ok_or(format!("{wrong} of 15 nodes do not read both keys"))
    });
}

/// The real segment has been split since the copies were taken.
#[test]
fn a_view_from_before_a_split() {
    in_every_seed(|seed| {
        let mut past = Past::of(seed, Layout::even(15, 5), small_and_forgetful());
        past.lose_power(2);
        let outsider = past.outsider();
        write(&mut past.ring, outsider, filler);
        assert!(past.ring.settle().groups.len() > 1);
        past.roll_back_from(2);
        past.revive(false)
    });
}

/// The real segments have been merged since the copies were taken.
#[test]
fn views_from_before_a_merge() {
    in_every_seed(|seed| {
        let mut ring = Scenario::calm(seed, Layout::even(5, 5), small_and_forgetful());
        write_key(&mut ring, MachineId(0), "first");
        write(&mut ring, MachineId(0), filler);
        assert!(ring.settle().groups.len() > 1);
        let mut past = Past::copied_from(ring);
        // The copies know of the new nodes, but no seat has moved to those yet.
        lose(&mut past.ring, |envelope| envelope.carries(MessageKind::SeatInvitation));
        (0..10).for_each(|_| _ = past.ring.add_machine());
        let mut past = Past::copied_from(past.ring);
        heal(&mut past.ring);
        past.lose_power(2);
        let outsider = past.outsider();
        write(&mut past.ring, outsider, |_| Request::of([Step::Delete(Span::new("m", "n"))]));
        let is_merged = |ring: &mut torc_sim::World| {
            (Topology::of(ring).groups.len() == 1).then_some(()).ok_or("not merged".to_owned())
        };
        past.ring.await_that(60 * PROMISE, is_merged).unwrap();
        past.roll_back_from(2);
        past.revive(true)
    });
}

/// The ring had no other nodes when the copies were taken.
pub fn outgrown(seed: u64) -> Past {
    let mut past = Past::of(seed, Layout::even(3, 3), Tuning::default());
    (0..6).for_each(|_| _ = past.ring.add_machine());
    past.lose_power(1);
    past.roll_back_from(1);
    past
}

#[test]
fn a_whole_former_ring_on_a_whole_network() {
    in_every_seed(|seed| outgrown(seed).revive(false));
}

/// These three have the same disks, and get the same packets, as a ring of three after a power cut.
#[test]
#[should_panic(expected = "a former member read Some([\"first\"])")]
fn a_whole_former_ring_cut_off() {
    in_every_seed(|seed| outgrown(seed).revive(true));
}

/// The control: one former member has its own disk, and knows that the view has ended.
#[test]
fn control_one_former_member_remembers_the_end() {
    for is_cut_off in [false, true] {
        in_every_seed(|seed| {
            let mut past = Past::of(seed, Layout::even(15, 5), Tuning::default());
            past.lose_power(2);
            past.ring.crash(past.members[2]);
            past.await_repair();
            past.roll_back_from(3);
            past.revive(is_cut_off)
        });
    }
}

/// Another control: a former member with an empty folder is a new node, so the roll call waits for ever.
#[test]
fn control_one_former_member_comes_back_empty() {
    for is_cut_off in [false, true] {
        in_every_seed(|seed| {
            let mut past = plain(seed, 5, 2);
            past.ring.wipe(past.members[2]);
            past.revive(is_cut_off)
        });
    }
}

/// The form of seed 25699, in which the copies are older than the seats and so cannot vote. But each restart of theirs
/// raises the false epoch. Once that is above the real one, the real members adopt it, and delete their data.
#[test]
fn disks_that_cannot_vote_make_the_real_group_delete_its_data() {
    in_every_seed(|seed| {
        let mut ring = Scenario::calm(seed, Layout::even(3, 3), Tuning::default());
        ring.ignore_invariants();
        let founders = ring.settle().group_of("first").machines();
        let successors = [(); 3].map(|()| ring.add_machine());
        ring.run_for(SECOND / 2);
        let copies = successors.map(|successor| ring.copy_disk(successor).expect("it has a disk")).to_vec();
        for founder in founders {
            ring.leave(founder);
            ring.run_for(PROMISE);
        }
        // A restart makes the view forget the predecessors.
        ring.crash(successors[0]);
        ring.start(successors[0]);
        write_key(&mut ring, successors[1], "first");
        ring.settle();
        (0..6).for_each(|_| _ = ring.add_machine());
        let members = ring.settle().group_of("first").machines();
        if members.iter().any(|member| !successors.contains(member)) {
            return Err("the script expects the seats to stay".to_owned());
        }
        let mut past = Past { ring, members: successors.to_vec(), copies };
        past.lose_power(1);
        past.roll_back_from(1);
        let outsider = past.outsider();
        write_key(&mut past.ring, outsider, "second");
        let real = Topology::of(&past.ring).group_of("first").machines();

        past.cut_off();
        past.members.iter().for_each(|&member| past.ring.start(member));
        for _ in 0..10 {
            past.ring.run_for(2 * SECOND);
            past.ring.crash(past.members[1]);
            past.ring.start(past.members[1]);
        }
        heal(&mut past.ring);
        past.ring.run_for(PROMISE);
        // Any lookup can bring the false view to the real group. Here one of its members is restarted and asked.
        let real = real[0];
        past.ring.kill(real);
        past.ring.start(real);
        keys(&mut past.ring, real);
        past.ring.run_for(12 * PROMISE);
        let seen = keys(&mut past.ring, outsider);
        if seen.as_ref().is_some_and(|keys| keys.len() == 2) {
            return Ok(());
        }
        Err(format!("read {seen:?}"))
    });
}

/// An operator has given up `lost` of five members with just enough nodes for a majority, so some seats stay
/// empty. The survivors' disks are copied, new machines join, and the group is whole again. Later only those few
/// survivors, a minority, are restored, one at a time.
fn restore_after_a_recovery(seed: u64, lost: usize, copies_before_recovery: bool) -> Result<(), String> {
    // Small keys have a size too, so that a node with a seat counts as loaded.
    let tuning = Tuning { sample_bytes: 16, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(5, 5) }, tuning);
    let mut members = ring.settle().group_of("first").machines();
    write_key(&mut ring, members[0], "first");
    ring.run_for(PROMISE);
    let doomed = members.split_off(5 - lost);
    doomed.iter().for_each(|&node| ring.destroy(node));
    ring.run_for(PROMISE);
    let copy =
        |ring: &Scenario| members.iter().map(|&it| ring.copy_disk(it).expect("it has a disk")).collect();
    let early: Vec<_> = copy(&ring);
    let stand_ins = lost.saturating_sub(2);
    (0..stand_ins).for_each(|_| _ = ring.add_machine());
    ring.run_for(PROMISE);
    ring.recover(Operator { even_if_healthy: true, ..LOSING_RECENT_WRITES });
    let copies = if copies_before_recovery { early } else { copy(&ring) };
    (stand_ins..lost).for_each(|_| _ = ring.add_machine());
    ring.settle();
    (0..4).for_each(|_| _ = ring.add_machine());
    ring.settle();
    ring.ignore_invariants();

    let mut past = Past { ring, members, copies };
    let outsider = past.outsider();
    write_key(&mut past.ring, outsider, "second");
    for (&member, copy) in past.members.iter().zip(&past.copies) {
        past.ring.roll_back(member, copy.clone());
    }
    // Two old disks have to find each other before the real group finds them. One alone is always first.
    if past.members.len() > 1 {
        past.cut_off();
    }
    past.members.iter().for_each(|&member| past.ring.start(member));
    past.ring.run_for(SECOND / 2);
    heal(&mut past.ring);
    past.ring.run_for(PROMISE);
    let mut wrong = Vec::new();
    for _ in 0..6 {
        for via in past.ring.running() {
            let request = Request::of([Step::Read(Read::of(Span::key("second")))]);
            if let Outcome::Answered(response) = past.ring.call(via, request, SECOND)
                && response.answers[0].entries().is_empty()
            {
                wrong.push(via);
            }
        }
        past.ring.run_for(PROMISE);
    }
    let seen = keys(&mut past.ring, outsider);
    let told = format!("{} reads missed `second`, and after a minute the ring has {seen:?}", wrong.len());
    (wrong.is_empty() && seen.is_some_and(|keys| keys.len() == 2)).then_some(()).ok_or(told)
}

#[test]
fn one_old_disk_from_a_view_with_four_lost_seats() {
    in_every_seed(|seed| restore_after_a_recovery(seed, 4, false));
}

#[test]
fn two_old_disks_from_a_view_with_three_lost_seats() {
    in_every_seed(|seed| restore_after_a_recovery(seed, 3, false));
}

#[test]
fn control_the_copies_are_from_before_the_recovery() {
    for lost in [3, 4] {
        in_every_seed(|seed| restore_after_a_recovery(seed, lost, true));
    }
}

/// The schedule of a random run that once chose a second view for an epoch. The copies are from before the seats, so
/// the three know nothing until a late packet brings them their former view. The simulator's invariants are on.
#[test]
fn three_disks_from_before_their_seats_choose_no_second_view() {
    in_every_seed(|seed| {
        let mut ring = Scenario::calm(seed, Layout::even(3, 3), Tuning::default());
        let founders = ring.settle().group_of("first").machines();
        let members = [(); 3].map(|()| ring.add_machine());
        ring.run_for(SECOND / 2);
        let copies = members.map(|member| ring.copy_disk(member).expect("it has a disk"));
        for founder in founders {
            ring.leave(founder);
            ring.run_for(PROMISE);
        }
        // A restart makes the view forget the predecessors.
        ring.crash(members[0]);
        ring.start(members[0]);
        ring.settle();
        // This node looks the view up, and then misses all that follows.
        let sleeper = ring.add_machine();
        write_key(&mut ring, sleeper, "first");
        ring.pause(sleeper);
        (0..6).for_each(|_| _ = ring.add_machine());
        ring.run_for(PROMISE);
        ring.settle();
        for (&member, copy) in members.iter().zip(copies) {
            ring.roll_back(member, copy);
            ring.run_for(3 * PROMISE);
            ring.settle();
        }
        let real = Topology::of(&ring).group_of("first").machines();
        write_key(&mut ring, real[0], "second");

        let side = [&members[..], &[sleeper]].concat();
        lose(&mut ring, move |envelope| side.contains(&envelope.from) != side.contains(&envelope.to));
        members.iter().for_each(|&member| ring.start(member));
        ring.resume(sleeper);
        keys(&mut ring, sleeper);
        let is_seated = |member| ring.report(member).is_some_and(|report| !report.seats.is_empty());
        assert!(members.into_iter().all(is_seated), "the script expects them to hear of their former view");
        heal(&mut ring);
        ring.run_for(3 * PROMISE);
        let seen = members.map(|via| keys(&mut ring, via));
        assert!(seen.iter().all(|keys| keys.as_ref().is_some_and(|keys| keys.len() == 2)), "{seen:?}");
        ring.judge().map_err(|verdict| format!("{verdict:?}"))
    });
}
