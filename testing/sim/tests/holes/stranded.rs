//! A transaction commits, and one of its segments loses its majority before it hears of that.

use torc_checker::{Outcome, Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Envelope, Layout, MachineId, Scenario, Topology};

/// Gives the ring and the cut-off members of `z`'s group, if the coordinator has made `a`'s segment the anchor.
fn strand(seed: u64) -> Option<(Scenario, Vec<MachineId>)> {
    let tuning = Tuning { min_segment_bytes: 256, ..small_and_forgetful() };
    let mut ring = Scenario::calm(seed, Layout::even(30, 5), tuning);
    write(&mut ring, MachineId(0), filler);
    ring.run_for(PROMISE);
    let topology = ring.settle();
    let [anchor, other] = ["a", "z"].map(|key| topology.group_of(key).machines());
    let absent: Vec<_> = other.into_iter().filter(|node| !anchor.contains(node)).collect();

    lose(&mut ring, |it| it.carries(RequestKind::Decide));
    let outcome = ring.call(anchor[0], Request::of([put("a", "a"), put("z", "z")]), PROMISE);
    assert!(matches!(outcome, Outcome::Answered(_)));
    let cut_off = absent.clone();
    lose(&mut ring, move |it| cut_off.contains(&it.from) || cut_off.contains(&it.to));
    ring.run_for(SECOND);
    let is_anchor =
        anchor.iter().all(|&node| ring.report(node).is_some_and(|report| report.open_txn_records > 0));
    (is_anchor && absent.len() == 5).then_some((ring, absent))
}

#[test]
fn the_anchor_goes_on_collecting_and_the_commit_outlasts_all_its_managers() {
    let (mut ring, absent) = (1..20).find_map(strand).expect("some seed makes that segment the anchor");
    let via = ring
        .running()
        .into_iter()
        .find(|node| !absent.contains(node) && !Topology::of(&ring).group_of("a").machines().contains(node))
        .unwrap();
    let write_for_a_while = |ring: &mut Scenario| {
        let forgotten = ring.events().get(Event::DecisionsForgotten);
        for _ in 0..20 {
            let now = ring.now();
            write(ring, via, |attempt| Request::of([put("a", format!("{now:?} {attempt}"))]));
            ring.run_for(SECOND);
        }
        ring.events().get(Event::DecisionsForgotten) - forgotten
    };
    write_for_a_while(&mut ring);
    assert!(write_for_a_while(&mut ring) >= 5 * 10, "the five managers should forget about a run a second");

    let managers = Topology::of(&ring).group_of("a").machines();
    for manager in managers.into_iter().filter(|&manager| manager != via) {
        ring.leave(manager);
        ring.run_for(2 * PROMISE);
    }
    heal(&mut ring);
    ring.run_for(2 * PROMISE);
    assert_eq!(read(&mut ring, via, Span::key("z")), ["z"]);
    assert!(ring.running().into_iter().all(|node| ring.report(node).unwrap().retained_commits == 0));
    ring.judge().unwrap();
}

/// A recovery that hears of the commit from that manager must not close the others' transaction records on its word.
#[test]
fn a_commit_that_only_one_manager_has_retained_outlasts_that_manager() {
    let (mut ring, absent) = (1..20).find_map(strand).expect("some seed makes that segment the anchor");
    let managers = Topology::of(&ring).group_of("a").machines();
    let keeper = managers[4];
    let lose_besides = |ring: &mut Scenario, is_lost: fn(&Envelope) -> bool| {
        let absent = absent.clone();
        lose(ring, move |it| {
            absent.contains(&it.from) || absent.contains(&it.to) || (it.to != keeper && is_lost(it))
        });
    };

    // The coordinator is the first manager. It reaches only the keeper, and so do the recoveries.
    lose_besides(&mut ring, |it| carries_any(it, &[RequestKind::RetainCommit, RequestKind::PromiseVotes]));
    ring.run_for(2 * PROMISE);
    // A seat may have been moved for balance meanwhile, and what it has retained goes with it.
    let managers = Topology::of(&ring).group_of("a").machines();
    assert!(ring.report(managers[4]).is_some_and(|report| report.retained_commits > 0));
    ring.destroy(managers[0]);
    ring.destroy(managers[4]);
    lose_besides(&mut ring, |_| false);
    ring.run_for(2 * PROMISE);

    heal(&mut ring);
    ring.run_for(2 * PROMISE);
    assert_eq!(read(&mut ring, managers[1], Span::key("z")), ["z"]);
    ring.judge().unwrap();
}

#[test]
fn two_managers_that_missed_a_retained_commit_do_not_make_it_forgotten() {
    let (mut ring, absent) = (1..20).find_map(strand).expect("some seed makes that segment the anchor");
    let managers = Topology::of(&ring).group_of("a").machines();
    let ignorant = [managers[3], managers[4]];
    lose(&mut ring, move |it| {
        let is_cut_off = absent.contains(&it.from) || absent.contains(&it.to);
        is_cut_off
            || (ignorant.contains(&it.to)
                && (it.carries(RequestKind::RetainCommit)
                    || it.carries(ReplyKind::TxnClosed)
                    || it.carries(ReplyKind::PromisedVotes)))
    });
    ring.run_for(3 * PROMISE);
    assert!(ignorant.iter().all(|&node| ring.report(node).is_some_and(|it| it.retained_commits == 0)));

    // The stranded segment is back, but hears only from those two.
    lose(&mut ring, |it| it.carries(ReplyKind::TxnClosed) || it.carries(RequestKind::Decide));
    ring.run_for(PROMISE);
    heal(&mut ring);
    assert_eq!(read(&mut ring, managers[0], Span::key("z")), ["z"]);
    ring.judge().unwrap();
}

#[test]
fn a_retained_commit_outlasts_a_restart_of_all_its_managers() {
    let (mut ring, _) = (1..20).find_map(strand).expect("some seed makes that segment the anchor");
    let managers = Topology::of(&ring).group_of("a").machines();
    ring.run_for(3 * PROMISE);
    for &manager in &managers {
        ring.crash(manager);
    }
    for &manager in &managers {
        ring.start(manager);
    }
    ring.run_for(PROMISE);
    heal(&mut ring);
    ring.run_for(PROMISE);
    assert_eq!(read(&mut ring, managers[0], Span::key("z")), ["z"]);
    ring.judge().unwrap();
}
