//! A lease whose renewals do not get through lasts, and keeps no other lease from ending.

use std::time::Duration;

use rayon::prelude::*;
use torc_checker::Span;
use torc_checker::leases::{Reply, Request};
use torc_protocol::RequestKind;
use torc_protocol::api::LEAP;
use torc_protocol::config::Tuning;
use torc_sim::scenes::{assert_never_fails, assert_seldom_fails};
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Options, Scenario, Topology, Trace, simulate};

const VIA: MachineId = MachineId(0);
const RENEWED: i64 = 1;
const SILENT: i64 = 2;

/// Also gives a gateway. Each of the two leases has a key.
fn ring_with_leases(seed: u64, seconds: u64, tuning: Tuning) -> (Scenario, MachineId) {
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(5, 5) }, tuning);
    let gateway = ring.add_gateway_at(0);
    ring.settle();
    for lease in [RENEWED, SILENT] {
        lease_call(&mut ring, gateway, Request::Grant { lease, seconds });
        lease_call(
            &mut ring,
            gateway,
            Request::Put { key: format!("k{lease}"), value: String::new(), lease },
        );
    }
    (ring, gateway)
}

fn living(ring: &mut Scenario, via: MachineId) -> Vec<i64> {
    match ring.lease_call(via, Request::Scan(Span::new("k", "l")), PROMISE) {
        Reply::Entries { entries, .. } => entries.iter().map(|entry| entry.lease).collect(),
        other => panic!("a scan gets {other:?}"),
    }
}

fn stop_commits_of(ring: &mut Scenario, node: MachineId) {
    lose(ring, move |envelope| envelope.from == node && envelope.carries(RequestKind::Prepare));
}

fn fail_to_renew(ring: &mut Scenario, via: MachineId, timeout: Duration) {
    let mut reply = ring.submit_lease_call(via, Request::Renew { lease: RENEWED }, timeout);
    ring.run_for(timeout + SECOND / 100);
    assert!(!matches!(reply.try_recv(), Ok(None | Some(Reply::Done { .. }))));
}

#[test]
fn only_the_lease_whose_renewals_are_behind_is_kept_and_it_has_its_time_afterwards() {
    let (mut ring, gateway) = ring_with_leases(1, 5, Tuning::default());
    stop_commits_of(&mut ring, gateway);
    for second in 1..=20 {
        fail_to_renew(&mut ring, gateway, SECOND);
        assert!(second < 6 || living(&mut ring, VIA) == [RENEWED], "after {second} s");
    }
    ring.run_for(5 * SECOND - SECOND / 10);
    assert_eq!(living(&mut ring, VIA), [RENEWED], "the backlog has counted");
    ring.run_for(3 * SECOND / 2);
    assert_eq!(living(&mut ring, VIA), [0; 0], "the lease is late");
}

/// It loses only what concerns leases, so the gateway does not take itself for cut off from the ring.
fn leave_a_minority_to(ring: &mut Scenario, gateway: MachineId) {
    lose(ring, move |it| {
        let is_of_backlog = it.carries(RequestKind::ReportBacklog) || it.carries(RequestKind::AskBacklog);
        if it.from == gateway {
            it.carries(RequestKind::Prepare) || is_of_backlog && it.to.0 >= 2
        } else {
            // Every majority that a scan asks includes one of the two, as when those are the nearest.
            is_of_backlog && it.from.0 >= 2 && it.to.0 >= 2 && it.from != it.to
        }
    });
}

#[test]
fn a_holder_that_reaches_only_a_minority_loses_its_lease() {
    let (mut ring, gateway) = ring_with_leases(1, 5, Tuning::default());
    leave_a_minority_to(&mut ring, gateway);
    (0..18).for_each(|_| fail_to_renew(&mut ring, gateway, SECOND));
    assert_eq!(living(&mut ring, VIA), [0; 0]);
}

#[test]
fn a_node_reports_again_once_it_reaches_a_majority() {
    let (mut ring, gateway) = ring_with_leases(1, 20, Tuning::default());
    leave_a_minority_to(&mut ring, gateway);
    (0..15).for_each(|_| fail_to_renew(&mut ring, gateway, SECOND));
    heal(&mut ring);
    stop_commits_of(&mut ring, gateway);
    (0..30).for_each(|_| fail_to_renew(&mut ring, gateway, SECOND));
    assert_eq!(living(&mut ring, VIA), [RENEWED]);
}

#[test]
fn a_jump_of_the_rings_time_hides_no_backlog() {
    for jump in [30 * SECOND, LEAP] {
        let (mut ring, gateway) = ring_with_leases(1, 10, Tuning::default());
        ring.ignore_invariants();
        ring.run_for(3 * SECOND);
        stop_commits_of(&mut ring, gateway);
        fail_to_renew(&mut ring, gateway, SECOND);
        ring.force_clock(VIA, jump);
        ring.run_for(10 * SECOND - SECOND / 10);
        assert_eq!(living(&mut ring, VIA), [RENEWED], "the backlog has counted after a jump of {jump:?}");
        ring.run_for(2 * SECOND);
        assert_eq!(living(&mut ring, VIA), [0; 0], "the lease is late");
    }
}

#[test]
fn an_outage_too_short_for_the_scans_does_not_count_if_it_fails_a_renewal() {
    (1..=10).into_par_iter().for_each(|seed| {
        for (seconds, outage) in [(120, 2 * SECOND), (10, SECOND / 2)] {
            let (mut ring, _) = ring_with_leases(seed, seconds, Tuning::default());
            ring.run_for(Duration::from_secs(seconds - 3));
            lose(&mut ring, |_| true);
            fail_to_renew(&mut ring, VIA, outage);
            heal(&mut ring);
            ring.run_for(Duration::from_secs(seconds.min(60)) - SECOND / 10);
            assert!(living(&mut ring, VIA).contains(&RENEWED), "seed {seed}: the outage has counted");
        }
    });
}

/// The simulator's clients may write no key, and its grants name none.
#[test]
fn a_client_that_may_not_renew_a_lease_does_not_keep_it() {
    let (mut ring, gateway) = ring_with_leases(1, 5, Tuning::default());
    let (key, value) = ("\0\0lease/\0\0\0\0\0\0\0\x01".into(), "\x05\x01\x01a\0\x01b".into());
    lease_call(&mut ring, VIA, Request::Put { key, value, lease: 0 });
    stop_commits_of(&mut ring, gateway);
    (0..6).for_each(|_| fail_to_renew(&mut ring, gateway, SECOND));
    assert_eq!(living(&mut ring, VIA), [0; 0]);
}

#[test]
fn leases_end_on_time_while_their_replicas_shed_the_requests_of_clients() {
    let (mut ring, gateway) = ring_with_leases(1, 5, Tuning { max_requests: 2, ..Tuning::default() });
    let (overdue, mut replies) = (ring.now() + 6 * SECOND, Vec::new());
    while ring.now() < overdue {
        for via in ring.machines() {
            let put = Request::Put { key: format!("x{}", replies.len()), value: String::new(), lease: 0 };
            replies.push(ring.submit_lease_call(via, put, SECOND));
        }
        ring.run_for(SECOND / 1000);
    }
    let refused =
        replies.iter_mut().map(|it| it.try_recv()).filter(|it| *it == Ok(Some(Reply::Refused))).count();
    assert!(refused > replies.len() / 10, "only {refused} were shed");
    assert_eq!(living(&mut ring, gateway), [0; 0], "the leases are late");
}

/// Whatever has no vote may harm only its own clients, who keep renewing a third lease.
fn strike_bystanders(seed: u64) -> Result<(), String> {
    const TTL: Duration = Duration::from_secs(20);
    let (mut ring, gateway) = ring_with_leases(seed, TTL.as_secs(), Tuning::default());
    let due = ring.now() + TTL;
    lease_call(&mut ring, VIA, Request::Grant { lease: 3, seconds: 5 });
    let bystanders = [gateway, ring.add_gateway_at(0), ring.add_machine(), ring.add_machine()];
    let mut random = fastrand::Rng::with_seed(seed);
    while ring.now() < due + SECOND {
        let victim = bystanders[random.usize(..bystanders.len())];
        match random.u8(..16) {
            0 => ring.pause(victim),
            1 => ring.crash(victim),
            2 => ring.overload(victim, SECOND / 5, 2 * SECOND),
            3 => lose(&mut ring, move |envelope| envelope.from == victim),
            4 => lose(&mut ring, move |envelope| envelope.to == victim),
            5 => stop_commits_of(&mut ring, victim),
            6 => heal(&mut ring),
            7..11 => ring.resume(victim),
            _ => ring.start(victim),
        }
        for via in ring.endpoints().into_iter().filter(|via| bystanders.contains(via)) {
            drop(ring.submit_lease_call(via, Request::Renew { lease: 3 }, 5 * SECOND));
        }
        lease_call(&mut ring, VIA, Request::Renew { lease: RENEWED });
        assert!(ring.now() + SECOND > due || living(&mut ring, VIA) == [RENEWED, SILENT], "seed {seed}");
        ring.run_for(SECOND / 4);
    }
    let living = living(&mut ring, VIA);
    assert!(living.contains(&RENEWED), "seed {seed}");
    (living == [RENEWED]).then_some(()).ok_or("the silent lease is late".to_owned())
}

#[test]
fn no_fault_of_a_gateway_or_spare_prolongs_another_lease() {
    assert_seldom_fails(0, 100, strike_bystanders);
}

#[test]
fn a_holder_that_reaches_only_a_minority_loses_its_lease_on_time() {
    let (mut ring, gateway) = ring_with_leases(1, 5, Tuning::default());
    leave_a_minority_to(&mut ring, gateway);
    (0..8).for_each(|_| fail_to_renew(&mut ring, gateway, SECOND));
    assert_eq!(living(&mut ring, VIA), [0; 0], "the lease is late");
}

#[test]
fn seeds_that_strike_only_gateways_and_spares_pass_as_calm_ones() {
    let options = Options { bystanders: true, ..Options::default() };
    assert_seldom_fails(0, 40, |seed| simulate(seed, &options, Trace::Silent).failure.map_or(Ok(()), Err));
}

/// An open bug: spares that have gained seats are struck too, and may be starved, or several at once. Few seeds show it, so the
/// search begins near one that has.
#[test]
#[should_panic(expected = "s is late")]
fn leases_end_on_time_although_the_faults_of_spares_go_on_once_they_are_seated() {
    let options = Options { bystanders: true, former_spares: true, ..Options::default() };
    let failure = |seed| Some((seed, simulate(seed, &options, Trace::Silent).failure?));
    assert_eq!(
        Vec::from_iter(288..2000)
            .chunks(32)
            .find_map(|seeds| seeds.par_iter().copied().find_map_first(failure)),
        None
    );
}

/// The three that have restarted would otherwise outvote the two that remember.
#[test]
fn a_report_counts_although_most_who_have_heard_it_restart() {
    (1..=10).into_par_iter().for_each(|seed| {
        let (mut ring, gateway) = ring_with_leases(seed, 60, Tuning::default());
        ring.run_for(15 * SECOND);
        stop_commits_of(&mut ring, gateway);
        fail_to_renew(&mut ring, gateway, SECOND);
        let owed_until = ring.now() + 59 * SECOND;
        for member in (2..5).map(MachineId) {
            ring.run_for(3 * SECOND);
            ring.kill(member);
            ring.start(member);
        }
        let left = owed_until - ring.now();
        ring.run_for(left);
        assert!(living(&mut ring, VIA).contains(&RENEWED), "seed {seed}: the backlog has counted");
    });
}

/// A limit: the node cannot tell that from a downlink that is full for a while, which must not cost the lease.
#[test]
#[should_panic(expected = "the lease is late")]
fn a_holder_whose_node_is_deaf_loses_its_lease_on_time() {
    let (mut ring, gateway) = ring_with_leases(1, 5, Tuning::default());
    lose(&mut ring, move |it| it.to == gateway);
    (0..8).for_each(|_| fail_to_renew(&mut ring, gateway, SECOND));
    let on_time = living(&mut ring, VIA);
    (0..9).for_each(|_| fail_to_renew(&mut ring, gateway, SECOND));
    assert!(!on_time.contains(&SILENT) && living(&mut ring, VIA).is_empty(), "it keeps more than it may");
    assert_eq!(on_time, [0; 0], "the lease is late");
}

/// Strikes a ring of three about when a lease is due, and says whether the lease then ends on time.
/// `strike` is given the sequencer and another node.
fn ends_on_time_after(seed: u64, strike: impl FnOnce(&mut Scenario, MachineId, MachineId)) -> bool {
    const TTL: Duration = Duration::from_secs(5);
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(3, 3) }, Tuning::default());
    ring.settle();
    lease_call(&mut ring, VIA, Request::Grant { lease: SILENT, seconds: TTL.as_secs() });
    let due = ring.now() + TTL;
    lease_call(&mut ring, VIA, Request::Put { key: "k".into(), value: String::new(), lease: SILENT });
    ring.run_for(TTL - SECOND + SECOND * fastrand::Rng::with_seed(seed).u32(..15) / 10);
    let sequencer = Topology::of(&ring).sequencer().expect("a calm ring has a sequencer");
    let others = Vec::from_iter(ring.machines().into_iter().filter(|&id| id != sequencer));
    strike(&mut ring, sequencer, others[1]);
    let left = due + SECOND - ring.now();
    ring.run_for(left);
    let is_on_time = living(&mut ring, others[0]).is_empty();
    ring.run_for(PROMISE);
    assert_eq!(living(&mut ring, others[0]), [0; 0], "seed {seed}: the lease never ends");
    is_on_time
}

#[test]
fn a_member_that_stops_or_loses_packets_prolongs_no_lease() {
    let strikes: [fn(&mut Scenario, MachineId); 5] = [
        |ring, victim| ring.pause(victim),
        |ring, victim| ring.crash(victim),
        |ring, victim| lose(ring, move |it| it.from == victim),
        |ring, victim| lose(ring, move |it| it.to == victim),
        |ring, victim| lose(ring, move |it| it.from == victim && it.carries(RequestKind::Decide)),
    ];
    assert_seldom_fails(0, 20, |seed| {
        let late =
            strikes.iter().position(|strike| !ends_on_time_after(seed, |ring, _, it| strike(ring, it)));
        late.map_or(Ok(()), |fault| Err(format!("the lease is late after fault {fault}")))
    });
}

/// Every majority then waits for the slow one, which is why the random runs spare whoever has gained a seat.
#[test]
fn a_lease_ends_late_while_one_member_of_three_is_down_and_another_is_slow() {
    let strike = |ring: &mut Scenario, sequencer, member| {
        ring.crash(member);
        ring.overload(sequencer, SECOND / 5, 4 * SECOND);
    };
    assert!((1..=10).filter(|&seed| !ends_on_time_after(seed, strike)).count() > 0, "no lease was held up");
}

#[test]
#[should_panic(expected = "the lease is late")]
fn a_lease_ends_on_time_although_one_member_is_starved() {
    assert_never_fails(|seed| {
        let strike = |ring: &mut Scenario, _, member| ring.overload(member, SECOND / 5, 2 * SECOND);
        ends_on_time_after(seed, strike).then_some(()).ok_or("the lease is late".to_owned())
    });
}

/// Its own calls keep it heard, so it is not replaced.
#[test]
fn a_lease_ends_on_time_although_a_busy_sequencer_goes_deaf() {
    assert_seldom_fails(0, 100, |seed| {
        let (mut ring, gateway) = ring_with_leases(seed, 5, Tuning::default());
        let overdue = ring.now() + 6 * SECOND;
        ring.run_for(5 * SECOND + SECOND * (seed % 5) as u32 / 10);
        let sequencer = Topology::of(&ring).sequencer().expect("a calm ring has a sequencer");
        lose(&mut ring, move |it| it.to == sequencer);
        while ring.now() < overdue {
            drop(ring.submit_lease_call(sequencer, Request::Scan(Span::new("x", "y")), SECOND));
            ring.run_for(SECOND / 100);
        }
        let is_gone = ring.lease_call(gateway, Request::Inspect { lease: SILENT }, PROMISE) == Reply::NoLease;
        is_gone.then_some(()).ok_or("the lease is late".to_owned())
    });
}
