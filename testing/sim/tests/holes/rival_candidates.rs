//! A change of view may take longer than a steward's tick.

use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Envelope, Fate, Layout, Scenario, Topology};

/// If the steward invited another candidate meanwhile, each would outbid the one before it for ever.
#[test]
fn a_slow_change_of_view_is_not_outbid_by_the_next_candidate() {
    let mut ring = Scenario::calm(1, Layout::even(15, 5), Tuning::default());
    let dead = ring.settle().groups[0].machines()[4];
    let is_ballot =
        |packet: &Envelope| carries_any(packet, &[RequestKind::PromiseView, RequestKind::AcceptView]);
    ring.intercept(move |packet| if is_ballot(packet) { Fate::Hold } else { Fate::Deliver });
    ring.destroy(dead);
    // At first no change of view gets through at all, so that a bulk copy falls due as well.
    ring.run_for(PROMISE);
    for _ in 0..10 {
        ring.release(is_ballot);
        ring.run_for(SECOND * 6 / 5);
    }
    assert!(!Topology::of(&ring).groups[0].machines().contains(&dead));
}

/// A candidate has no data, and so keeps no record of the ballots that have beaten it.
#[test]
fn the_only_candidate_beats_the_ballots_of_earlier_proposers() {
    for seed in 0..8 {
        let mut ring = Scenario::calm(seed, Layout::even(6, 5), Tuning::default());
        let members = ring.settle().groups[0].machines();
        let first = ring.running().into_iter().find(|node| !members.contains(node)).unwrap();
        lose(&mut ring, |packet| packet.carries(RequestKind::AcceptView));
        ring.destroy(members[4]);
        ring.run_for(6 * PROMISE);
        ring.destroy(first);
        heal(&mut ring);
        ring.run_for(PROMISE);
        ring.add_machine();
        ring.run_for(3 * SECOND);
        assert!(!Topology::of(&ring).groups[0].machines().contains(&members[4]), "seed {seed}");
    }
}
