//! What a ring does for itself over minutes: it keeps its groups well placed, outlasts a site, and
//! keeps its segments in proportion to its nodes.

use std::time::Duration;

use rayon::prelude::*;
use torc_checker::{Outcome, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_sim::script::{SECOND, get, put, range, write};
use torc_sim::{Layout, MachineId, Scenario, Spread, Topology};

const TIMEOUT: Duration = Duration::from_secs(300);
const SITE_GRACE: Duration = Duration::from_secs(40);
const KEYS: usize = 400;
const EQUAL_SITES: &[u8] = &[0, 1, 2];
const UNEQUAL_SITES: &[u8] = &[0, 1, 0, 2, 0, 1];

fn key(number: usize) -> String {
    format!("k{number:04}")
}

/// Must succeed within ten seconds. Each attempt gets a tag of its own for its values.
fn demand<S: IntoIterator<Item = Step>>(ring: &mut Scenario, via: MachineId, steps: impl Fn(String) -> S) {
    let now = ring.now();
    let answer =
        ring.insist(via, now + 10 * SECOND, |attempt| Request::of(steps(format!("{now:?}/{attempt}"))));
    assert!(answer.is_some(), "no answer through {via:?} at {now:?}");
}

fn write_every_key(ring: &mut Scenario) {
    for (first, via) in (0..KEYS).step_by(40).zip(ring.running().into_iter().cycle()) {
        let put = |number, tag: &str| put(&key(number), format!("{tag} {number}"));
        demand(ring, via, |tag| (first..first + 40).map(move |number| put(number, &tag)));
    }
}

fn read_and_judge(ring: &mut Scenario) {
    demand(ring, ring.running()[0], |_| [range("k", "l")]);
    ring.judge().unwrap();
}

fn filled_ring(seed: u64, sites: &'static [u8]) -> Scenario {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 256, site_grace: SITE_GRACE, ..Tuning::default() };
    let mut ring = Scenario::calm(seed, Layout { sites, nodes_per_host: 3, ..Layout::even(18, 5) }, tuning);
    write_every_key(&mut ring);
    ring.settle();
    ring
}

/// Every group at once must be whole, and as well placed as the running machines allow.
fn await_placement(ring: &mut Scenario) {
    let placed = ring.await_that(TIMEOUT, |world| {
        let (topology, best) = (Topology::of(world), Spread::best(world));
        topology
            .groups
            .iter()
            .try_for_each(|group| topology.demand_replicas(group, 5).and(best.demand_of(group, world)))
    });
    placed.unwrap();
}

/// Replaces as many machines as there are, every other one without warning.
fn churn(ring: &mut Scenario) {
    for (turn, victim) in ring.running().into_iter().enumerate() {
        let site = ring.site(victim);
        ring.add_machine_at(site);
        if turn.is_multiple_of(2) {
            ring.leave(victim)
        } else {
            ring.destroy(victim)
        }
        ring.run_for(5 * SECOND);
        await_placement(ring);
    }
}

fn on_equal_and_unequal_sites(test: impl Fn(Scenario) + Sync) {
    let seeds = (0..rayon::current_num_threads().div_ceil(4) as u64).into_par_iter();
    seeds.for_each(|seed| {
        [EQUAL_SITES, UNEQUAL_SITES].into_par_iter().for_each(|sites| test(filled_ring(seed, sites)))
    });
}

#[test]
fn a_lost_site_stops_nothing_and_is_made_good_after_its_grace() {
    on_equal_and_unequal_sites(|mut ring| {
        await_placement(&mut ring);
        let site: Vec<_> = ring.running().into_iter().filter(|&node| ring.site(node) == 0).collect();
        let is_seated = |ring: &Scenario| {
            let groups = Topology::of(ring).groups;
            groups.iter().all(|group| group.holding_machines().iter().any(|holder| site.contains(holder)))
        };
        let lost_at = ring.now();
        site.iter().for_each(|&node| ring.crash(node));
        write_every_key(&mut ring);
        read_and_judge(&mut ring);

        let rest_of_grace = lost_at + SITE_GRACE - ring.now();
        ring.run_for(rest_of_grace);
        assert!(is_seated(&ring), "the site was given up before its grace had passed");
        await_placement(&mut ring);

        site.iter().for_each(|&node| ring.start(node));
        await_placement(&mut ring);
        assert!(is_seated(&ring));
        read_and_judge(&mut ring);
    });
}

/// Clients stay with a leaver for as long as its port would be open.
#[test]
fn nodes_that_leave_cost_no_client_an_answer() {
    on_equal_and_unequal_sites(|mut ring| {
        let mut calls = Vec::new();
        for leaver in ring.running().into_iter().take(4) {
            ring.leave(leaver);
            while ring.running().contains(&leaver) {
                let open: Vec<_> = ring.running().into_iter().filter(|&via| !ring.is_parting(via)).collect();
                let (serial, via) = (calls.len(), open[calls.len() % open.len()]);
                let [near, far] = [0, KEYS / 2].map(|offset| key((serial * 37 + offset) % KEYS));
                let put = |key: String| put(&key, format!("{key}/{serial}"));
                let request = match serial % 5 {
                    0 | 1 => Request::of([put(near), put(far)]),
                    2 => Request::of([range(&near[..4], &format!("{}~", &near[..4]))]),
                    _ => Request::of([get(&near)]),
                };
                calls.push((via, ring.submit(via, serial, request, 3 * SECOND)));
                ring.run_for(SECOND / 100);
            }
        }
        ring.run_for(4 * SECOND);
        calls.retain(|&(_, call)| !matches!(ring.outcome(call), Some(Outcome::Answered(_))));
        assert_eq!(calls, []);
        read_and_judge(&mut ring);
    });
}

#[test]
fn segments_stay_in_proportion_through_churn_and_deletes() {
    let await_at_most = |ring: &mut Scenario, most: usize| {
        let counted = ring.await_that(TIMEOUT, |world| match Topology::of(world).groups.len() {
            segments if segments > most => Err(format!("{segments} segments are more than {most}")),
            _ => Ok(()),
        });
        counted.unwrap();
    };
    on_equal_and_unequal_sites(|mut ring| {
        let nodes = ring.running().len();
        churn(&mut ring);
        // A stretch is cut into four to eight, and each node adds a border of its own.
        await_at_most(&mut ring, 8 * nodes / 5 + nodes);

        let via = ring.running()[0];
        demand(&mut ring, via, |_| [Step::Delete(Span::new("k", "l"))]);
        // Tombstones count as bytes for as long as history is kept.
        ring.run_for(Tuning::default().history);
        await_at_most(&mut ring, nodes);
        read_and_judge(&mut ring);
    });
}

/// There is no node to spare, so no seat can move to make the views true.
#[test]
fn seats_follow_a_restart_under_another_host_name() {
    let layout = Layout { sites: &[0], nodes_per_host: 5, ..Layout::even(5, 5) };
    let mut ring = Scenario::calm(1, layout, Tuning::default());
    for id in ring.running() {
        ring.crash(id);
        ring.set_host(id, id.0);
    }
    ring.machines().into_iter().for_each(|id| ring.start(id));
    ring.settle();
    for (peer, location) in &ring.report(MachineId(0)).unwrap().seats[0].members {
        assert_eq!(*location, ring.location(MachineId::at(peer.address)));
    }
}

#[test]
fn an_idle_ring_does_not_merge_what_it_would_split_again() {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), Tuning::default());
    for (key, kib) in [("a", 1000), ("b", 100)] {
        write(&mut ring, MachineId(0), |attempt| {
            Request::of([put(key, format!("{attempt}") + &key.repeat(kib << 10))])
        });
    }
    ring.run_for(60 * SECOND);
    let groups = ring.settle().groups;
    assert_eq!(groups.len(), 2);
    ring.run_for(120 * SECOND);
    assert!(Topology::of(&ring).groups == groups, "the views still change");
}
