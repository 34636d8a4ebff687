//! Every full member of a group is lost, and a thin one is left. It must never pass for the whole segment unasked.

mod wrecks;

use torc_checker::{Outcome, Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::era::{RecoveryOutcome, Stage};
use torc_sim::scenes::scenes;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

/// A group with the key `old` from before its holders were evicted, and `new` from after its thin members were seated.
struct Wreck {
    ring: Scenario,
    holders: Vec<MachineId>,
    thin: Vec<MachineId>,
    full: Vec<MachineId>,
}

impl Wreck {
    /// With `has_gap`, the key `between` is written after the first holder's death, and lies below the bases.
    fn new(thin_seats: usize, has_gap: bool) -> Self {
        // No seat is filled before the story is over.
        let tuning = Tuning { repair_after: 40 * SECOND, ..Tuning::default() };
        let mut ring = Scenario::calm(1, Layout::even(12, 5), tuning);
        let mut full = ring.settle().group_of("k").machines();
        let holders = full.split_off(5 - thin_seats);
        write(&mut ring, full[0], |attempt| Request::of([put("old", format!("old {attempt}"))]));
        ring.run_for(3 * PROMISE);
        holders.iter().for_each(|&holder| ring.kill(holder));
        if has_gap {
            write(&mut ring, full[0], |attempt| Request::of([put("between", format!("between {attempt}"))]));
        }
        ring.run_for(2 * PROMISE);
        let thin = Topology::of(&ring).group_of("k").thin_machines();
        assert_eq!(thin.len(), thin_seats);
        write(&mut ring, full[0], |attempt| Request::of([put("new", format!("new {attempt}"))]));
        ring.run_for(SECOND);
        Self { ring, holders, thin, full }
    }

    /// Destroys all members but the first thin one.
    fn lose_the_rest(&mut self) {
        let doomed = [&self.full, &self.thin[1..]].concat();
        doomed.iter().for_each(|&machine| self.ring.destroy(machine));
        self.ring.run_for(PROMISE);
    }

    fn keys(&mut self) -> Vec<String> {
        read(&mut self.ring, self.thin[0], Span::new("a", "z"))
    }

    /// Consent to the loss of recent writes must not be enough.
    fn refuses(&mut self) -> bool {
        self.ring.assert_declined(LOSING_RECENT_WRITES);
        self.ring.run_for(3 * PROMISE);
        self.ring.call(self.thin[0], Request::of([get("old")]), PROMISE) == Outcome::Refused
    }
}

#[test]
fn a_holder_that_reaches_the_base_makes_a_whole_copy_with_a_thin_member() {
    // With two thin seats, it is the holder of the one whose member is lost too.
    for thin_seats in [1, 2] {
        let mut wreck = Wreck::new(thin_seats, false);
        wreck.lose_the_rest();
        assert!(wreck.refuses());
        wreck.ring.start(wreck.holders[thin_seats - 1]);
        wreck.ring.run_for(SECOND);
        wreck.ring.recover(LOSING_RECENT_WRITES);
        assert_eq!(wreck.keys(), ["new", "old"]);
        wreck.ring.run_for(20 * PROMISE);
        assert!(wreck.ring.settle().group_of("k").thin_machines().is_empty());
        assert_eq!(wreck.keys(), ["new", "old"]);
        wreck.ring.judge().unwrap();
    }
}

#[test]
fn a_holder_that_falls_short_is_used_only_with_the_operators_consent() {
    let mut wreck = Wreck::new(1, true);
    wreck.lose_the_rest();
    wreck.ring.start(wreck.holders[0]);
    assert!(wreck.refuses());
    wreck.ring.recover(LOSING_OLDER_DATA);
    assert_eq!(wreck.keys(), ["new", "old"]);
}

#[test]
fn a_thin_member_alone_goes_on_only_with_the_operators_consent() {
    let mut wreck = Wreck::new(1, false);
    wreck.lose_the_rest();
    assert!(wreck.refuses());
    wreck.ring.recover(LOSING_OLDER_DATA);
    assert_eq!(wreck.keys(), ["new"]);
    wreck.ring.run_for(20 * PROMISE);
    assert!(wreck.ring.settle().group_of("k").thin_machines().is_empty());
    assert_eq!(wreck.keys(), ["new"]);
}

/// The operator has given up only what the holder lacks. It stops before it has signed.
#[test]
fn consent_to_the_loss_of_older_data_is_for_no_more_than_was_forecast() {
    let mut wreck = Wreck::new(1, true);
    wreck.lose_the_rest();
    let (ring, holder) = (&mut wreck.ring, wreck.holders[0]);
    ring.start(holder);
    ring.run_for(PROMISE);
    let entrance = ring.running().into_iter().find(|&node| node != holder).expect("others run");
    let command = ring.begin_recovery(entrance, LOSING_OLDER_DATA);
    assert!(ring.step_until(PROMISE, |ring| !ring.transcript(command).forecasts.is_empty()));
    ring.kill(holder);
    assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).outcome.is_some()));
    assert_eq!(ring.transcript(command).forecasts.len(), 2, "the operator has not been asked again");
}

#[test]
fn a_second_round_without_the_last_full_copy_needs_consent_to_the_loss_of_older_data() {
    let Wreck { mut ring, thin, full, .. } = Wreck::new(1, false);
    full[1..].iter().for_each(|&machine| ring.destroy(machine));
    ring.run_for(PROMISE);
    let command = ring.begin_recovery(thin[0], LOSING_RECENT_WRITES);
    assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).stages.contains(&Stage::Installing)));
    ring.destroy(full[0]);
    assert!(ring.step_until(PROMISE, |ring| ring.transcript(command).outcome.is_some()));
    assert_eq!(ring.transcript(command).outcome, Some(RecoveryOutcome::Declined));
}

/// Every node restarts, so that no cache tells of the later group. With `returns_first`, the former member is back before that.
fn recover_from_a_former_member(
    seed: u64,
    returns_first: bool,
    take_away: impl Fn(&mut Scenario, MachineId),
) {
    for stays_away_longer in [false, true] {
        recover_after_an_absence(seed, returns_first, stays_away_longer, &take_away);
    }
}

fn recover_after_an_absence(
    seed: u64,
    returns_first: bool,
    stays_away_longer: bool,
    take_away: impl Fn(&mut Scenario, MachineId),
) {
    let mut ring =
        Scenario::calm(seed, Layout::even(12, 5), Tuning { history: PROMISE, ..Tuning::default() });
    let former = ring.settle().group_of("k").machines()[0];
    write(&mut ring, former, |attempt| Request::of([put("old", format!("old {attempt}"))]));
    ring.run_for(PROMISE);
    take_away(&mut ring, former);
    ring.run_for(6 * PROMISE);
    let members = ring.settle().group_of("k").machines();
    write(&mut ring, members[0], |attempt| Request::of([put("new", format!("new {attempt}"))]));
    if stays_away_longer {
        // The simulator's own check of the losses then sees that one of them is old.
        ring.run_for(4 * PROMISE);
        write(&mut ring, members[0], |attempt| Request::of([put("newer", format!("newer {attempt}"))]));
        ring.run_for(SECOND);
    }
    members.iter().for_each(|&machine| ring.destroy(machine));
    if returns_first {
        ring.start(former);
        ring.run_for(PROMISE);
    }
    for machine in ring.running().into_iter().filter(|&it| it != former) {
        ring.kill(machine);
        ring.start(machine);
    }
    heal(&mut ring);
    ring.start(former);
    ring.run_for(PROMISE);
    take_away(&mut ring, former);
    heal(&mut ring);
    ring.start(former);
    ring.run_for(PROMISE);
    ring.assert_declined(LOSING_RECENT_WRITES);
    ring.recover(LOSING_OLDER_DATA);
    assert_eq!(read(&mut ring, former, Span::new("a", "z")), ["old"]);
}

/// Each thin member has copied another part of the old rows, which its change index does not list.
#[test]
fn half_filled_thin_copies_are_merged_into_equal_ones_that_have_all_their_keys() {
    let half_filled = scenes(|seed| {
        let tuning = Tuning { history: 3 * SECOND, chunk_rows: 2, ..Tuning::default() };
        let mut ring = Scenario::calm(seed, Layout::even(12, 5), tuning);
        let mut full = ring.settle().group_of("k").machines();
        write(&mut ring, full[0], filler);
        ring.run_for(3 * PROMISE);
        full.drain(3..).for_each(|holder| ring.destroy(holder));
        let keys_on = |ring: &Scenario, machine| {
            let node = ring.node(machine).expect("it runs");
            (0..32).filter_map(|n| node.newest_version(&format!("m{n:02}").into())).count()
        };
        let thin_of = |ring: &Scenario| Topology::of(ring).group_of("k").thin_machines();
        assert!(ring.step_until(PROMISE, |ring| thin_of(ring).len() == 2));
        let thin = thin_of(&ring);
        let most_keys = |ring: &Scenario| keys_on(ring, thin[0]).max(keys_on(ring, thin[1]));
        assert!(ring.step_until(30 * PROMISE, |ring| most_keys(ring) > 0));
        full.iter().for_each(|&machine| ring.destroy(machine));
        ring.run_for(PROMISE);
        let survived = most_keys(&ring);
        (survived < 32).then_some((ring, thin, survived))
    });
    for (mut ring, thin, survived) in half_filled.take(4) {
        ring.recover(LOSING_OLDER_DATA);
        ring.settle();
        ring.assert_equal_copies();
        assert_eq!(read(&mut ring, thin[0], Span::new("a", "z")).len(), survived);
    }
}

#[test]
fn a_member_that_was_replaced_long_ago_does_not_pass_for_a_recent_one() {
    recover_from_a_former_member(1, true, |ring, former| ring.kill(former));
}

#[test]
fn a_member_that_was_replaced_while_it_was_cut_off_does_not_either() {
    recover_from_a_former_member(1, false, |ring, former| {
        lose(ring, move |it| (it.from == former) != (it.to == former))
    });
}

#[test]
fn nor_does_one_that_was_cut_off_together_with_a_spare() {
    let cut_off_both = |ring: &mut Scenario, former| {
        let has_no_seat = |&it: &MachineId| ring.report(it).is_some_and(|report| report.seats.is_empty());
        let side = [former, ring.running().into_iter().find(has_no_seat).expect("there are spares")];
        lose(ring, move |it| side.contains(&it.from) != side.contains(&it.to));
    };
    (1..=12).for_each(|seed| recover_from_a_former_member(seed, false, cut_off_both));
}

/// Spares log no time, so the ring's falls back to the former member's.
#[test]
fn nor_does_one_that_meets_only_spares_which_have_all_restarted_at_once() {
    (1..=12).for_each(|seed| recover_from_a_former_member(seed, false, |ring, former| ring.kill(former)));
}
