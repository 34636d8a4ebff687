//! Writers of one segment never share a revision. The simulator's invariants look for ties, and these crowds provoke them.

use std::collections::BTreeSet;

use rayon::prelude::*;
use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::events::{Event, Events};
use torc_sim::scenes::UNTIL_IT_SHOWS;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Topology};

const NODES: usize = 12;

fn ring(seed: u64, layout: Layout, planted_bug: Option<Bug>) -> Scenario {
    let mut ring = Scenario::calm(seed, layout, Tuning { planted_bug, ..small_and_forgetful() });
    write(&mut ring, MachineId(0), filler);
    ring.settle();
    ring
}

/// Every node puts several keys at once, some of them together with a key at the other end of the ring.
fn burst(ring: &mut Scenario, round: usize) {
    for (client, via) in ring.running().into_iter().cycle().take(4 * NODES).enumerate() {
        let keys = ["z", "a"].map(|end| format!("{end}{round:03}/{client}"));
        let puts = keys.iter().take(1 + client % 2).map(|key| put(key, key));
        ring.submit(via, round * 100 + client, Request::of(puts), PROMISE);
    }
}

/// The segments split and move under the crowd, and its coordinators and replicas fail in the midst of its commits.
fn crowd_under_faults(seed: u64, bug: Option<Bug>) -> Result<Events, String> {
    let layout = Layout::even(NODES, 5);
    let mut ring =
        ring(seed, if seed.is_multiple_of(2) { layout } else { Layout { sites: &[0], ..layout } }, bug);
    for round in 0..12 {
        let victim = Topology::of(&ring).group_of("z999").machines()[round % 5];
        let old_disk = ring.copy_disk(victim).expect("it has a disk");
        burst(&mut ring, 2 * round);
        ring.run_for(SECOND / 2000 * (1 << (round % 8)));
        ring.crash(victim);
        match round % 3 {
            0 => ring.roll_back(victim, old_disk),
            1 => ring.wipe(victim),
            _ => {}
        }
        ring.start(victim);
        burst(&mut ring, 2 * round + 1);
        ring.tend(PROMISE * 30)?;
    }
    ring.judge().map(|()| ring.events())
}

#[test]
fn writers_of_one_segment_never_tie_whatever_fails() {
    let events: Vec<_> = (0..4).into_par_iter().map(|seed| crowd_under_faults(seed, None).unwrap()).collect();
    for event in [Event::ResidueTaken, Event::CommitDirect] {
        assert!(events.iter().any(|events| events.get(event) > 0), "no run has reached {event:?}");
    }
}

/// Writers and readers crowd one listing, while two nodes keep taking the sequencer's place.
fn crowd_with_rival_sequencers(seed: u64, bug: Option<Bug>) -> Result<Events, String> {
    let tuning = Tuning { planted_bug: bug, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(NODES, 5) }, tuning);
    ring.settle();
    let newest = Read { limit: Some(3), descending: true, ..Read::of(Span::new("z", "zz")) };
    for round in 0..60 {
        [round, round + 5].into_iter().for_each(|node| ring.usurp_sequencer(MachineId(node % NODES)));
        burst(&mut ring, round);
        for reader in 0..8 {
            let read = Request::of([Step::Read(newest.clone())]);
            ring.submit(MachineId(reader), round * 100 + 90 + reader, read, PROMISE);
            ring.run_for(SECOND / 1000);
        }
        ring.run_for(SECOND / 20);
    }
    ring.run_for(PROMISE);
    ring.judge().map(|()| ring.events())
}

#[test]
fn stamped_writers_tie_neither_with_those_of_another_sequencer_nor_with_unstamped_ones() {
    (0..4).into_par_iter().for_each(|seed| {
        assert!(crowd_with_rival_sequencers(seed, None).unwrap().get(Event::CommitStamped) > 0);
    });
}

#[test]
#[should_panic(expected = "share a revision")]
fn writers_tie_if_residues_are_not_locked() {
    UNTIL_IT_SHOWS.for_each(|seed| _ = crowd_under_faults(seed, Some(Bug::ShareResidues)));
}

#[test]
#[should_panic(expected = "share a revision")]
fn writers_tie_if_all_sequencers_share_residues() {
    UNTIL_IT_SHOWS
        .for_each(|seed| _ = crowd_with_rival_sequencers(seed, Some(Bug::ShareResiduesOfSequencers)));
}

/// How many revisions are shared by puts at the two ends of the keys.
fn ties_between_segments(seed: u64, layout: Layout) -> usize {
    ties_between(ring(seed, Layout { sites: &[0], ..layout }, None), ["a", "z"])
}

fn ties_between(mut ring: Scenario, prefixes: [&str; 2]) -> usize {
    assert_ne!(
        Topology::of(&ring).group_of(prefixes[0]).range,
        Topology::of(&ring).group_of(prefixes[1]).range
    );
    let mut calls = Vec::new();
    for round in 0..200 {
        for (client, via) in ring.running().into_iter().cycle().take(30).enumerate() {
            let key = format!("{}{client}", prefixes[via.0 % 2]);
            calls.push(ring.submit(via, client, Request::of([put(&key, round.to_string())]), PROMISE));
        }
        ring.run_for(SECOND / 10);
    }
    let revisions = calls.iter().map(|&call| match ring.outcome(call) {
        Some(Outcome::Answered(response)) => response.revision,
        other => panic!("a put gets {other:?}"),
    });
    calls.len() - BTreeSet::from_iter(revisions).len()
}

#[test]
fn writers_never_tie_in_a_ring_whose_nodes_have_every_key() {
    assert_eq!(ties_between_segments(1, Layout::even(5, 5)), 0);
}

/// A limit: groups that are to commit without each other would need a fixed share of all timestamps each.
#[test]
#[should_panic(expected = "writers of different groups share a revision")]
fn writers_of_different_groups_never_tie() {
    for seed in UNTIL_IT_SHOWS {
        let ties = ties_between_segments(seed, Layout::even(NODES, 3));
        assert_eq!(ties, 0, "writers of different groups share a revision");
    }
}

/// Here every key counts as one of Kubernetes'.
#[test]
fn writers_of_the_distinct_prefix_never_tie() {
    (0..4).into_par_iter().for_each(|seed| {
        let tuning = Tuning { distinct_prefix: b"", ..small_and_forgetful() };
        let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(NODES, 3) }, tuning);
        write(&mut ring, MachineId(0), filler);
        ring.settle();
        assert_eq!(ties_between(ring, ["a", "z"]), 0);
    });
}

/// Puts at one end of the keys wait for their paused replicas, and go on together with later ones at the other end.
#[test]
fn the_writers_of_one_coordinator_never_tie() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut ring = ring(seed, Layout { sites: &[0], ..Layout::even(NODES, 3) }, None);
        let stalled = Topology::of(&ring).group_of("a").machines();
        let via = ring.running().into_iter().find(|node| !stalled.contains(node)).expect("there are others");
        let mut calls = Vec::new();
        for round in 0..150 {
            stalled.iter().for_each(|&node| ring.pause(node));
            for client in 0..40 {
                if client == 30 {
                    stalled.iter().for_each(|&node| ring.resume(node));
                }
                let key = format!("{}{client}", if client < 6 { "a" } else { "z" });
                calls.push(ring.submit(via, client, Request::of([put(&key, round.to_string())]), PROMISE));
                ring.run_for(if (6..30).contains(&client) { SECOND / 500 } else { SECOND / 100_000 });
            }
            ring.run_for(SECOND / 10);
        }
        let revision = |&call| match ring.outcome(call) {
            Some(Outcome::Answered(response)) => response.revision,
            other => panic!("a put gets {other:?}"),
        };
        assert_eq!(BTreeSet::from_iter(calls.iter().map(revision)).len(), calls.len());
    });
}
