//! A gateway follows the ring wherever it goes, and the ring never waits for it.

use torc_checker::{Outcome, Request, Span};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_protocol::refusals::RefusalReason;
use torc_protocol::report::Unfitness;
use torc_protocol::report::WitnessVerdict;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

fn ring_with_gateway(nodes: usize, tuning: Tuning) -> (Scenario, MachineId) {
    let mut ring = Scenario::calm(1, Layout::even(nodes, 5), tuning);
    ring.refuses_when_cut_off = true;
    let gateway = ring.add_gateway_at(0);
    ring.settle();
    write(&mut ring, gateway, |attempt| Request::of([put("k", format!("first {attempt}"))]));
    (ring, gateway)
}

fn replace(ring: &mut Scenario, machines: &[MachineId]) {
    for &old in machines {
        let site = ring.site(old);
        ring.add_machine_at(site);
        ring.run_for(SECOND);
        ring.leave(old);
        assert!(ring.step_until(6 * PROMISE, |ring| !ring.machines().contains(&old)));
    }
}

fn cut_off(ring: &mut Scenario, side: Vec<MachineId>) {
    lose(ring, move |envelope| side.contains(&envelope.from) != side.contains(&envelope.to));
}

#[test]
fn an_idle_gateway_outlives_every_node() {
    let (mut ring, gateway) = ring_with_gateway(6, Tuning::default());
    let first = ring.machines();
    replace(&mut ring, &first);
    let outcome = ring.call(gateway, Request::of([get("k")]), SECOND);
    assert!(matches!(outcome, Outcome::Answered(_)), "{outcome:?}");
}

#[test]
fn a_gateway_that_was_cut_off_comes_back_through_the_last_node_that_it_knows() {
    let (mut ring, gateway) = ring_with_gateway(30, Tuning::default());
    ring.run_for(PROMISE);
    cut_off(&mut ring, vec![gateway]);
    let first = ring.machines();
    replace(&mut ring, &first[1..]);
    heal(&mut ring);
    assert_eq!(read(&mut ring, gateway, Span::key("k")), ["k"]);
}

#[test]
fn gateways_do_not_count_towards_the_founding() {
    let mut ring = Scenario::deserted(1, Layout::even(5, 5), Tuning::default());
    (0..4).for_each(|_| _ = ring.add_machine());
    let gateways = [0, 1, 2].map(|site| ring.add_gateway_at(site));
    ring.run_for(PROMISE);
    assert_eq!(ring.report(MachineId(0)).unwrap().ring_config.unwrap().ring, None);
    ring.add_machine();
    write(&mut ring, gateways[0], |attempt| Request::of([put("k", attempt.to_string())]));
}

#[test]
fn the_locks_of_a_gateway_that_is_gone_for_good_are_free_in_time() {
    let (mut ring, gateway) = ring_with_gateway(6, always_relaying());
    lose(&mut ring, move |envelope| envelope.from == gateway && envelope.carries(RequestKind::AcceptVotes));
    ring.submit(gateway, 1, Request::of([put("k", "orphan")]), PROMISE);
    let locks = |ring: &Scenario| {
        ring.machines().into_iter().filter(|&id| ring.report(id).unwrap().intents > 0).count()
    };
    assert!(ring.step_until(SECOND, |ring| locks(ring) >= 3));
    ring.destroy(gateway);
    write(&mut ring, MachineId(0), |attempt| Request::of([put("k", format!("second {attempt}"))]));
    ring.judge().unwrap();
}

#[test]
fn gateways_follow_a_recovery_without_signing_it_even_if_it_is_run_at_one() {
    let (mut ring, entrance) = ring_with_gateway(6, Tuning::default());
    let absent = ring.add_gateway_at(1);
    ring.run_for(2 * SECOND);
    ring.crash(absent);
    let operator = Operator { even_if_healthy: true, patience: 10 * PROMISE, ..LOSING_NOTHING };
    let command = ring.begin_recovery(entrance, operator);
    assert!(ring.step_until(SECOND, |ring| !ring.transcript(command).forecasts.is_empty()), "it waits");
    assert_eq!(ring.transcript(command).forecasts[0].signers.len(), 6);
    assert!(ring.step_until(3 * PROMISE, |ring| ring.transcript(command).outcome.is_some()));
    ring.start(absent);
    for gateway in [entrance, absent] {
        assert_eq!(read(&mut ring, gateway, Span::key("k")), ["k"]);
        assert_eq!(ring.era_of(gateway).unwrap().number, 1);
    }
}

#[test]
fn a_gateway_puts_nobody_out_and_follows_when_a_mistaken_recovery_is_undone() {
    let (mut ring, gateway) = ring_with_gateway(5, Tuning::default());
    let mistaken = vec![MachineId(3), MachineId(4), ring.add_machine()];
    ring.run_for(PROMISE);
    let kept = Vec::from_iter(
        ring.settle().group_of("k").machines().into_iter().filter(|it| !mistaken.contains(it)),
    );
    cut_off(&mut ring, mistaken.clone());
    ring.run_for(PROMISE);
    ring.recover_via(mistaken[0], LOSING_RECENT_WRITES);
    heal(&mut ring);
    assert!(ring.step_until(12 * PROMISE, |ring| kept.iter().all(|&it| ring.is_out(it))));
    assert_eq!(read(&mut ring, gateway, Span::key("k")), ["k"]);
    let leapt = ring.report(gateway).unwrap().clock;

    ring.go_back_to_earlier_era();
    ring.run_for(3 * PROMISE);
    assert_eq!(read(&mut ring, gateway, Span::key("k")), ["k"]);
    assert!(ring.report(kept[0]).unwrap().clock < leapt, "the gateway has brought the discarded era's time");
}

#[test]
fn whoever_is_cut_off_refuses_at_once_but_only_a_lone_node_sends_its_clients_away() {
    let (mut ring, gateway) = ring_with_gateway(9, Tuning::default());
    let site = [0, 3, 6].map(MachineId);
    for (side, seconds, unfitness) in
        [(&site[..1], 5, Some(Unfitness::Alone)), (&site[..], 14, None), (&[gateway], 14, None)]
    {
        cut_off(&mut ring, side.to_vec());
        ring.run_for(seconds * SECOND);
        let asked = ring.now();
        assert!(matches!(ring.call(side[0], Request::of([get("k")]), PROMISE), Outcome::Refused));
        assert!(ring.now() - asked < SECOND / 100);
        assert_eq!(ring.node(side[0]).unwrap().reason_to_send_clients_away(), unfitness);

        heal(&mut ring);
        ring.run_for(SECOND / 2);
        assert!(matches!(ring.call(side[0], Request::of([get("k")]), PROMISE), Outcome::Answered(_)));
        assert_eq!(ring.node(side[0]).unwrap().reason_to_send_clients_away(), None);
        ring.settle();
    }
}

/// They can still read stale values there.
#[test]
fn a_site_that_is_cut_off_keeps_its_clients_although_it_has_one_node_or_that_has_restarted() {
    for (nodes, site) in [(5, &[2][..]), (9, &[2, 5, 8])] {
        let (mut ring, _) = ring_with_gateway(nodes, Tuning::default());
        let node = MachineId(site[0]);
        cut_off(&mut ring, site.iter().copied().map(MachineId).collect());
        for _ in 0..2 {
            ring.run_for(2 * PROMISE);
            assert!(matches!(ring.call(node, Request::of([get("k")]), PROMISE), Outcome::Refused));
            assert_eq!(ring.node(node).unwrap().reason_to_send_clients_away(), None, "{site:?}");
            ring.kill(node);
            ring.start(node);
        }
    }
}

#[test]
fn a_node_that_waits_out_a_stall_with_a_peer_does_not_give_up_for_a_pause_of_its_own() {
    let (mut ring, _) = ring_with_gateway(5, Tuning::default());
    let (node, majority) = (MachineId(0), [2, 3, 4].map(MachineId));
    majority.into_iter().for_each(|id| ring.pause(id));
    let call = ring.submit(node, 0, Request::of([get("k")]), 2 * PROMISE);
    ring.run_for(3 * SECOND);
    // Both stand still, as if they shared a host.
    [node, MachineId(1)].into_iter().for_each(|id| ring.pause(id));
    ring.run_for(SECOND);
    [node, MachineId(1)].into_iter().for_each(|id| ring.resume(id));
    ring.run_for(2 * SECOND);
    majority.into_iter().for_each(|id| ring.resume(id));
    ring.run_for(5 * SECOND);
    assert!(matches!(ring.outcome(call), Some(Outcome::Answered(_))), "{:?}", ring.outcome(call));
}

#[test]
fn a_narrowed_window_costs_a_gateway_far_less_of_its_usual_load_than_it_would_a_node() {
    let refused_via = |is_gateway: bool| {
        let (mut ring, gateway) = ring_with_gateway(9, Tuning::default());
        let via = if is_gateway { gateway } else { ring.add_machine_at(0) };
        let offer = |ring: &mut Scenario, seconds: usize| {
            for client in 0..1500 * seconds {
                ring.submit(via, client, Request::of([get(&format!("k{client}"))]), SECOND);
                ring.run_for(SECOND / 1500);
            }
        };
        offer(&mut ring, 8);
        ring.machines().into_iter().filter(|&id| id != via).for_each(|id| ring.keep_busy(id, SECOND / 50));
        offer(&mut ring, 3);
        ring.events().refused_for(RefusalReason::WindowFull)
    };
    let [at_gateway, at_node] = [true, false].map(refused_via);
    assert!(at_node > 1000 && at_gateway < at_node / 4, "{at_gateway} were refused, and {at_node} at a node");
}

/// Other programs are using the disks, so to refuse would help nobody.
#[test]
fn a_gateway_refuses_nothing_while_the_syncs_of_an_idle_ring_are_slow() {
    for (rate, disk_operations) in [(20, 20.0), (20, 5.0), (100, 10.0)] {
        let (mut ring, gateway) = ring_with_gateway(9, Tuning::default());
        for client in 0..6 * rate {
            if client == 3 * rate {
                ring.machines().into_iter().for_each(|id| ring.cap_disk(id, disk_operations));
            }
            ring.submit(
                gateway,
                client,
                Request::of([put(&format!("k{client}"), client.to_string())]),
                PROMISE,
            );
            ring.run_for(SECOND / rate as u32);
        }
        assert_eq!(ring.events().refused_for(RefusalReason::WindowFull), 0, "at {rate} puts a second");
    }
}

/// `torc status` at a gateway may reach both sides, and then has only this to go by.
#[test]
fn members_report_a_partition_that_keeps_them_waiting_after_a_power_cut() {
    for cuts_off_member in [true, false] {
        let mut ring = Scenario::calm(1, Layout::even(6, 5), Tuning::default());
        let members = ring.settle().group_of("k").machines();
        let lone = ring.running().into_iter().rfind(|it| members.contains(it) == cuts_off_member).unwrap();
        ring.running().into_iter().for_each(|id| ring.crash(id));
        lose(&mut ring, move |it| (it.from == lone) != (it.to == lone));
        ring.machines().into_iter().for_each(|id| ring.start(id));
        ring.run_for(20 * SECOND);
        let seats = Vec::from_iter(members.iter().flat_map(|&id| ring.report(id).unwrap().seats));
        let shows_it = seats.iter().any(|seat| match cuts_off_member {
            true => seat.silent_secs.iter().any(|&secs| secs >= 10),
            false => seat.witnesses == Some(WitnessVerdict::Awaited) && seat.stalled_secs >= 10,
        });
        assert!(shows_it && seats.iter().all(|seat| !seat.voting), "{seats:?}");
    }
}
