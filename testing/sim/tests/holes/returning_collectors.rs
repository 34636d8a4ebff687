//! One manager alone raises its transaction GC timestamp past a transaction, and disappears before it has told anybody. The
//! others accept a proposal for that transaction, and then it comes back.

use torc_checker::{Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, RequestKind};
use torc_sim::script::*;
use torc_sim::{Envelope, Fate, Layout, MachineId, Scenario, Topology};

use crate::returning_managers::{open_records, votes_at_a, wait_until};

struct Stage {
    ring: Scenario,
    managers: Vec<MachineId>,
    /// The replicas of `z`.
    others: Vec<MachineId>,
}

fn is_recovery(it: &Envelope) -> bool {
    it.carries(RequestKind::PromiseVotes)
}

/// A coordinator has died, and its prepares for `a` and `z` have been held for some seconds. Gives nothing if the two
/// groups overlap.
fn stage(seed: u64) -> Option<Stage> {
    let tuning = Tuning {
        sample_bytes: 16,
        min_segment_bytes: 2048,
        max_segment_bytes: 2048,
        repair_after: 60 * SECOND,
        ..Tuning::default()
    };
    let mut ring = Scenario::calm(seed, Layout::even(30, 5), tuning);
    write(&mut ring, MachineId(0), filler);
    ring.run_for(3 * PROMISE);
    let topology = ring.settle();
    let [managers, others] = ["a", "z"].map(|key| topology.group_of(key).machines());
    if managers.iter().any(|node| others.contains(node)) {
        return None;
    }
    let is_outside = |node: &MachineId| topology.groups.iter().all(|group| !group.machines().contains(node));
    let coordinator = ring.running().into_iter().find(is_outside)?;
    read(&mut ring, coordinator, Span::new("a", "zz"));
    ring.run_for(PROMISE);

    let is_straggler = move |it: &Envelope| it.from == coordinator && it.carries(RequestKind::Prepare);
    ring.intercept(move |it| if is_straggler(it) { Fate::Hold } else { Fate::Deliver });
    ring.submit(coordinator, 1, Request::of([put("a", "one half"), put("z", "the other")]), PROMISE);
    ring.run_for(SECOND / 100);
    ring.crash(coordinator);
    ring.run_for(6 * SECOND);
    Some(Stage { ring, managers, others })
}

/// A replica that has lately given a direct vote gives none to an old transaction, so this write is relayed.
fn raise_floors(ring: &mut Scenario, via: MachineId) {
    ring.retune(|tuning| tuning.max_direct_writes = 0);
    write(ring, via, |attempt| Request::of([put("b", attempt.to_string())]));
    ring.run_for(2 * SECOND);
}

/// The late transaction is aborted while the collector is away. Two other members die just as it takes its seat back.
fn return_to_a_bare_majority(seed: u64) -> Option<()> {
    let Stage { mut ring, managers, .. } = stage(seed)?;
    let collector = managers[4];
    let is_unheard = move |it: &Envelope| it.from == collector && it.carries(MessageKind::Heartbeats);
    lose(&mut ring, move |it| is_unheard(it) || it.carries(MessageKind::SeatInvitation));
    raise_floors(&mut ring, managers[0]);
    ring.kill(collector);

    let is_closing = |it: &Envelope| it.carries(MessageKind::TxnFinished);
    lose(&mut ring, move |it| is_closing(it) || it.carries(MessageKind::SeatInvitation));
    ring.release(|_| true);
    let before = ring.events().get(Event::CommitRecovered);
    ring.step_until(PROMISE, |ring| ring.events().get(Event::CommitRecovered) > before).then_some(())?;
    lose(&mut ring, move |it| is_closing(it) || is_recovery(it));
    run_until(&mut ring, Event::ThinSeated);
    ring.run_for(2 * SECOND);
    if open_records(&ring, managers[0]) == 0 {
        return None;
    }

    ring.start(collector);
    lose(&mut ring, move |it| is_closing(it) || is_recovery(it) || it.carries(RequestKind::SourceStatus));
    wait_until(&mut ring, "the collector has its seat", |ring| {
        let topology = Topology::of(ring);
        topology.group_of("a").machines() == managers && topology.group_of("a").thin_machines().is_empty()
    });
    ring.kill(managers[2]);
    ring.kill(managers[3]);
    heal(&mut ring);
    assert!(ring.step_until(PROMISE, |ring| votes_at_a(ring, collector)), "the collector waits for ever");
    write(&mut ring, managers[0], |attempt| Request::of([put("a", format!("later {attempt}"))]));
    assert!(read(&mut ring, managers[0], Span::key("z")).is_empty());
    ring.judge().unwrap();
    Some(())
}

#[test]
fn a_collector_that_returns_makes_a_majority_although_an_abort_is_still_open() {
    (1..60).find_map(return_to_a_bare_majority).expect("some seed makes `a` the anchor");
}

/// Two disks go back to earlier copies, and later forward again. Returns which of the two keys are there in the end.
fn go_back_and_forth(seed: u64) -> Option<[bool; 2]> {
    let Stage { mut ring, managers, others } = stage(seed)?;
    let (acceptor, collector) = (managers[3], managers[4]);
    let copy = |ring: &Scenario, node| ring.copy_disk(node).expect("it has a disk");
    let is_unwanted = |it: &Envelope| is_recovery(it) || it.carries(MessageKind::SeatInvitation);
    let all_vote = |ring: &Scenario| managers.iter().all(|&node| votes_at_a(ring, node));

    // The acceptor misses the write that raises the floors, so it alone accepts the bundle.
    let is_cut_off = move |it: &Envelope| it.from == acceptor || it.to == acceptor;
    lose(&mut ring, move |it| is_cut_off(it) || is_unwanted(it));
    raise_floors(&mut ring, managers[0]);
    let before_accepting = copy(&ring, acceptor);
    lose(&mut ring, move |it| is_cut_off(it) && !it.carries(RequestKind::DirectVote) || is_unwanted(it));
    ring.release(|_| true);
    ring.run_for(SECOND / 6);
    if open_records(&ring, acceptor) == 0 {
        return None;
    }
    let (after_accepting, before_collecting) = (copy(&ring, acceptor), copy(&ring, collector));

    // On its earlier disk it has no record. Only the collector hears all five say so.
    ring.roll_back(acceptor, before_accepting);
    lose(&mut ring, move |it| is_unwanted(it) || it.from == collector && it.carries(MessageKind::Heartbeats));
    ring.start(acceptor);
    wait_until(&mut ring, "the acceptor votes", all_vote);
    ring.run_for(2 * SECOND);
    let after_collecting = copy(&ring, collector);

    // After a power cut the votes are there again, and the GC timestamp is not. The segment of `z` hears of no decision.
    managers.iter().for_each(|&node| ring.crash(node));
    ring.roll_back(acceptor, after_accepting);
    ring.roll_back(collector, before_collecting);
    let is_closing = |it: &Envelope| it.carries(MessageKind::TxnFinished);
    lose(&mut ring, is_unwanted);
    managers.iter().for_each(|&node| ring.start(node));
    wait_until(&mut ring, "all vote after the first cut", all_vote);
    lose(&mut ring, move |it| {
        is_closing(it)
            || is_recovery(it) && others.contains(&it.from)
            || it.carries(RequestKind::Decide) && others.contains(&it.to)
    });
    read(&mut ring, managers[0], Span::key("a"));
    ring.run_for(SECOND / 2);

    // After a second one the GC timestamp is back.
    managers.iter().for_each(|&node| ring.crash(node));
    ring.roll_back(collector, after_collecting);
    heal(&mut ring);
    managers.iter().for_each(|&node| ring.start(node));
    ring.run_for(3 * PROMISE);
    let found = ["a", "z"].map(|key| !read(&mut ring, managers[0], Span::key(key)).is_empty());
    if found[0] == found[1] {
        assert!(all_vote(&ring));
        ring.judge().unwrap();
    }
    Some(found)
}

#[test]
fn two_disks_that_go_back_and_forth_commit_all_of_a_transaction_or_nothing() {
    let [a, z] = (1..60).find_map(go_back_and_forth).expect("some seed makes `a` the anchor");
    assert_eq!(a, z, "half of the commit shows");
}
