//! Every full member of a group is lost, and a thin one is left. It must never pass for the whole segment unasked.

use torc_checker::{Outcome, Request, Span};
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::identity::NodeId;
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;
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
    fn new(thin_seats: usize, has_gap: bool, planted_bug: Option<Bug>) -> Self {
        // No seat is filled before the story is over.
        let tuning = Tuning { repair_after: 40 * SECOND, planted_bug, ..Tuning::default() };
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

    /// Destroys all members but the first thin one, and declares them lost.
    fn lose_the_rest(&mut self) {
        let doomed = [&self.full, &self.thin[1..]].concat();
        let lost: Vec<NodeId> =
            doomed.iter().map(|&it| self.ring.report(it).expect("it runs").peer.id).collect();
        doomed.iter().for_each(|&machine| self.ring.destroy(machine));
        self.ring.run_for(PROMISE);
        self.ring.declare_lost(lost);
    }

    fn keys(&mut self) -> Vec<String> {
        read(&mut self.ring, self.thin[0], Span::new("a", "z"))
    }

    fn refuses(&mut self) -> bool {
        self.ring.run_for(3 * PROMISE);
        self.ring.call(self.thin[0], Request::of([get("old")]), PROMISE) == Outcome::Refused
    }
}

#[test]
fn a_holder_that_reaches_the_base_makes_a_whole_copy_with_a_thin_member() {
    // With two thin seats, it is the holder of the one whose member is lost too.
    for thin_seats in [1, 2] {
        let mut wreck = Wreck::new(thin_seats, false, None);
        wreck.lose_the_rest();
        assert!(wreck.refuses());
        wreck.ring.start(wreck.holders[thin_seats - 1]);
        assert_eq!(wreck.keys(), ["new", "old"]);
        wreck.ring.run_for(20 * PROMISE);
        assert!(wreck.ring.settle().group_of("k").thin_machines().is_empty());
        assert_eq!(wreck.keys(), ["new", "old"]);
        wreck.ring.judge().unwrap();
    }
}

#[test]
fn a_holder_that_falls_short_is_used_only_with_the_operators_consent() {
    let mut wreck = Wreck::new(1, true, None);
    wreck.lose_the_rest();
    wreck.ring.start(wreck.holders[0]);
    assert!(wreck.refuses());
    let kept_to = wreck.ring.report(wreck.holders[0]).expect("it runs").former_copies[0].resolved_ts;

    // The consent is for what the holder has, and for no less.
    wreck.ring.kill(wreck.holders[0]);
    wreck.ring.declare_older_data_lost(&KeyRange::ALL, kept_to);
    assert!(wreck.refuses());
    wreck.ring.start(wreck.holders[0]);
    assert_eq!(wreck.keys(), ["new", "old"]);
}

#[test]
fn a_thin_member_alone_goes_on_only_with_the_operators_consent() {
    let mut wreck = Wreck::new(1, false, None);
    wreck.lose_the_rest();
    assert!(wreck.refuses());
    wreck.ring.declare_older_data_lost(&KeyRange::ALL, Timestamp::ZERO);
    assert_eq!(wreck.keys(), ["new"]);
    wreck.ring.run_for(20 * PROMISE);
    assert!(wreck.ring.settle().group_of("k").thin_machines().is_empty());
    assert_eq!(wreck.keys(), ["new"]);
}

#[test]
fn without_the_rule_the_older_data_would_vanish_silently() {
    let mut wreck = Wreck::new(1, false, Some(Bug::RecoverFromThinAlone));
    wreck.ring.ignore_invariants();
    wreck.lose_the_rest();
    assert_eq!(wreck.keys(), ["new"]);
}
