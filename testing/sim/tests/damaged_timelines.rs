//! Damage to the history or the indexes costs no key that has not lost a version, on however many disks it strikes.

use std::time::Duration;

use torc_checker::{Request, Span};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::store::Table;
use torc_sim::script::{SECOND, carries_any, heal, lose, put, range, read, write};
use torc_sim::{Layout, MachineId, Scenario, Topology};

const KEYS: usize = 12;

fn trio() -> (Scenario, [MachineId; 3]) {
    let tuning = Tuning { repair_after: 3600 * SECOND, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(3, 3), tuning);
    let members = ring.settle().group_of("").machines().try_into().unwrap();
    (ring, members)
}

/// Each key is written twice, in a second of its own.
fn write_keys(ring: &mut Scenario, via: MachineId) {
    for number in 0..KEYS {
        for round in 0..2 {
            write(ring, via, |attempt| {
                Request::of([put(&format!("k{number:02}"), format!("{number} {round} {attempt}"))])
            });
        }
        ring.run_for(Duration::from_millis(1100));
    }
}

fn assert_nothing_is_lost(ring: &mut Scenario, members: [MachineId; 3]) {
    ring.settle();
    ring.run_for(15 * SECOND);
    let topology = Topology::of(ring);
    topology.demand_equal_copies(topology.group_of(""), ring).unwrap();
    assert_eq!(read(ring, members[0], Span::new("k", "l")).len(), KEYS);
}

#[test]
fn a_lost_change_index_is_made_again_and_brings_a_lagging_member_up_to_date() {
    let (mut ring, members @ [a, b, c]) = trio();
    let copying = [RequestKind::Prepare, RequestKind::Decide, RequestKind::ApplyVersions, RequestKind::Pull];
    lose(&mut ring, move |packet| (packet.to == c || packet.from == c) && carries_any(packet, &copying));
    write_keys(&mut ring, a);
    for (node, shares) in [(a, 0.0..0.7), (b, 0.3..1.0)] {
        ring.damage_table(node, Table::ChangeIndex, shares);
        ring.damage_table(node, Table::Deletions, 0.0..1.0);
        ring.start(node);
    }
    heal(&mut ring);
    assert_nothing_is_lost(&mut ring, members);
    assert_eq!(ring.events().get(Event::HolesMended), 0);
}

#[test]
fn replicas_that_have_lost_different_seconds_of_their_history_mend_each_other() {
    let (mut ring, members) = trio();
    write_keys(&mut ring, members[0]);
    ring.run_for(5 * SECOND);
    for (node, shares) in members.into_iter().zip([0.0..0.2, 0.4..0.6, 0.8..1.0]) {
        ring.damage_table(node, Table::History, shares);
    }
    members.into_iter().for_each(|node| ring.start(node));
    assert_nothing_is_lost(&mut ring, members);
    assert!(ring.events().get(Event::HolesMended) >= 3);
}

/// An open bug. A key that has lost an old version is given up whole, and here nobody is left to fetch it from.
#[test]
#[should_panic(expected = "sound newest versions were given up")]
fn replicas_that_have_lost_the_same_history_keep_the_newest_versions() {
    let (mut ring, members) = trio();
    write_keys(&mut ring, members[0]);
    ring.run_for(5 * SECOND);
    members.into_iter().for_each(|node| ring.damage_table(node, Table::History, 0.4..0.6));
    members.into_iter().for_each(|node| ring.start(node));
    let (deadline, request) = (ring.now() + 30 * SECOND, Request::of([range("k", "l")]));
    assert!(
        ring.insist(members[0], deadline, |_| request.clone()).is_some(),
        "sound newest versions were given up"
    );
}
