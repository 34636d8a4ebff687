//! A plain put between sites, whose votes go straight from the replicas to the managers.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use torc_checker::{Outcome, Request, Span};
use torc_protocol::events::Event;
use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::script::{PROMISE, SECOND, get, heal, lose, put, read, write};
use torc_sim::{Envelope, Fate, MachineId, Scenario};

use super::{
    AFTERMATH, THREE_SITES, has_old_view, learn_views, outsider, resolves, ring_with_keys_apart, write_both,
};

/// Time enough for the prepares to arrive, but not for a recovery.
const IMPATIENT: Duration = Duration::from_millis(100);

fn time_of(ring: &mut Scenario, via: MachineId, request: Request) -> Duration {
    let began = ring.now();
    assert!(matches!(ring.call(via, request, PROMISE), Outcome::Answered(_)));
    ring.now() - began
}

#[test]
fn a_put_takes_one_round_trip_to_a_majority_as_a_read_does() {
    let (mut ring, _) = ring_with_keys_apart(THREE_SITES);
    for via in ring.running() {
        let mut reads = Duration::ZERO;
        let mut puts = Duration::ZERO;
        for round in 0..30 {
            reads += time_of(&mut ring, via, Request::of([get("a")]));
            puts += time_of(&mut ring, via, Request::of([put("a", format!("{via:?} {round}"))]));
            ring.run_for(PROMISE / 100);
        }
        assert!(puts < reads * 3 / 2, "through {via:?}, the puts took {puts:?} and the reads {reads:?}");
    }
    ring.judge().unwrap();
}

#[test]
fn a_put_commits_although_its_coordinator_dies_as_soon_as_its_prepares_have_left() {
    for keys in [&["b"][..], &["b", "zb"]] {
        let (mut ring, groups) = ring_with_keys_apart(THREE_SITES);
        let coordinator = outsider(&groups);
        read(&mut ring, coordinator, Span::new("a", "zz"));
        ring.submit(
            coordinator,
            1,
            Request::of(keys.iter().map(|key| put(key, format!("new {key}")))),
            PROMISE,
        );
        let deadline = ring.now() + PROMISE;
        loop {
            let turn = ring.step(deadline).expect("the coordinator takes its turn");
            if ring.sent_in(&turn).any(|packet| packet.carries(RequestKind::Prepare)) {
                break ring.crash_during(&turn, |_| true);
            }
        }
        ring.run_for(PROMISE / 10);
        for &key in keys {
            assert_eq!(read(&mut ring, groups[0][0], Span::key(key)), [key]);
        }
        ring.judge().unwrap();
    }
}

/// A put by an old view is voted against and then relayed, so it sends no vote to be missed. But it teaches its coordinator
/// the present view, and the next put must then show the same without any read.
#[test]
fn a_put_commits_although_no_vote_reaches_a_manager() {
    for reads_first in [false, true] {
        let (mut ring, groups) = ring_with_keys_apart(THREE_SITES);
        let coordinator = outsider(&groups);
        if reads_first {
            learn_views(&mut ring, coordinator);
        }
        let put_at_once = |ring: &mut Scenario, value| {
            write(ring, coordinator, |attempt| {
                assert_eq!(attempt, 0, "the first call should have succeeded");
                Request::of([put("a", value)])
            })
        };
        lose(&mut ring, |packet| packet.carries(RequestKind::DirectVote));
        if !reads_first && has_old_view(&ring, coordinator, "a") {
            put_at_once(&mut ring, "by an old view");
            ring.run_for(AFTERMATH);
        }
        let missed = ring.events().get(Event::DirectVotesMissed);
        put_at_once(&mut ring, "relayed");
        assert!(ring.events().get(Event::DirectVotesMissed) > missed);
        ring.judge().unwrap();
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Leg {
    Prepare,
    Vote,
    Acceptance,
    /// A rival holds the locks when the prepares arrive.
    VoteAgainst,
}

impl Leg {
    const EACH: [Self; 4] = [Self::Prepare, Self::Vote, Self::Acceptance, Self::VoteAgainst];

    /// The replica at which this leg begins or ends, if the packet is of this leg.
    fn replica_in(self, packet: &Envelope, coordinator: MachineId) -> Option<MachineId> {
        match self {
            Self::Prepare => {
                (packet.carries(RequestKind::Prepare) && packet.from == coordinator).then_some(packet.to)
            }
            Self::Vote => packet.carries(RequestKind::DirectVote).then_some(packet.to),
            Self::Acceptance => packet.carries(ReplyKind::AcceptedBundle).then_some(packet.from),
            Self::VoteAgainst => packet.carries(ReplyKind::VotedAgainst).then_some(packet.from),
        }
    }
}

/// One leg of a direct commit is lost, late or doubled at some of the replicas.
#[derive(Clone, Copy, Debug)]
struct Mishap {
    leg: Leg,
    fate: Fate,
    timeout: Duration,
    /// How many arcs it strikes. With three, only a minority of the managers can have a bundle.
    struck: usize,
    /// The first of those arcs. Its replicas may then restart on old disks, and so forget their votes and bundles.
    first: usize,
    restarts: bool,
    /// What straggles arrives this much later. After a second the transaction has been recovered, and after ten its
    /// voters have forgotten it.
    delay: Duration,
}

/// Nobody hears the coordinator's decision, so the replicas must come to the same one by themselves.
fn survive(mishap: Mishap) -> Result<(), String> {
    let Mishap { leg, fate, timeout, struck, first, restarts, delay } = mishap;
    let (mut ring, groups) = ring_with_keys_apart(THREE_SITES);
    let coordinator = outsider(&groups);
    let rival = groups[0][0];
    [coordinator, rival].into_iter().for_each(|via| _ = read(&mut ring, via, Span::new("a", "zz")));
    let at_arc = |arc: usize| groups.each_ref().map(|group| group[arc % group.len()]);
    let victims: Vec<_> = (first..first + struck).flat_map(at_arc).collect();
    let backups = at_arc(first).map(|replica| (replica, ring.copy_disk(replica).expect("it has a disk")));

    let has_struck = Rc::new(Cell::new(false));
    let strikes = has_struck.clone();
    ring.intercept(move |packet| {
        if leg.replica_in(packet, coordinator).is_some_and(|replica| victims.contains(&replica)) {
            strikes.set(true);
            fate
        } else if packet.carries(RequestKind::Decide) && packet.from == coordinator {
            Fate::Drop
        } else if packet.carries(RequestKind::Decide) && packet.from == rival && !strikes.get() {
            Fate::Hold
        } else {
            Fate::Deliver
        }
    });
    if leg == Leg::VoteAgainst {
        ring.submit(rival, 2, write_both("rival"), PROMISE);
        ring.run_for(SECOND / 20);
    }
    let call = ring.submit(coordinator, 1, write_both("new"), timeout);
    ring.run_for(SECOND / 20);
    ring.release(|packet| packet.from == rival && packet.carries(RequestKind::Decide));
    ring.step_until(SECOND, |ring| ring.outcome(call).is_some());
    let acknowledged = matches!(ring.outcome(call), Some(Outcome::Answered(_)));
    ring.run_for(SECOND / 10);
    ring.crash(coordinator);
    heal(&mut ring);
    if restarts {
        for (replica, backup) in backups {
            ring.roll_back(replica, backup);
            ring.start(replica);
        }
    }
    if !delay.is_zero() {
        read(&mut ring, groups[0][(first + 1) % groups[0].len()], Span::new("a", "zz"));
        ring.run_for(delay);
    }
    ring.release(|_| true);
    ring.run_for(SECOND / 5);
    resolves(&mut ring, acknowledged, first)?;
    // Only the listed replicas vote against, and a few arcs may have none of them.
    let may_miss = leg == Leg::VoteAgainst && struck < 3;
    if has_struck.get() || may_miss { Ok(()) } else { Err("the script has missed its leg".into()) }
}

#[test]
fn a_straggling_vote_changes_neither_the_outcome_nor_the_timestamp() {
    let mut mishaps = Vec::new();
    for leg in Leg::EACH {
        for (fate, timeout) in
            [(Fate::Echo, PROMISE), (Fate::Drop, PROMISE), (Fate::Hold, PROMISE), (Fate::Hold, IMPATIENT)]
        {
            for (struck, first) in [(1, 0), (1, 2), (1, 4), (3, 1), (3, 3), (5, 0)] {
                for (restarts, delay) in [(false, 0), (false, 1), (false, 10), (true, 0)] {
                    let delay = delay * SECOND;
                    mishaps.push(Mishap { leg, fate, timeout, struck, first, restarts, delay });
                }
            }
        }
    }
    let failure = |&mishap| survive(mishap).err().map(|reason| format!("{mishap:?}: {reason}"));
    let failures: Vec<_> = mishaps.par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} of {} fail:\n{}", failures.len(), mishaps.len(), failures.join("\n"));
}

#[test]
fn a_put_whose_prepares_arrive_ten_seconds_after_its_coordinator_died_does_not_commit() {
    let (mut ring, groups) = ring_with_keys_apart(THREE_SITES);
    let coordinator = outsider(&groups);
    ring.run_for(3 * PROMISE);
    learn_views(&mut ring, coordinator);
    ring.intercept(|packet| if packet.carries(RequestKind::Prepare) { Fate::Hold } else { Fate::Deliver });
    ring.submit(coordinator, 1, Request::of([put("b", "late")]), PROMISE);
    ring.run_for(IMPATIENT);
    ring.kill(coordinator);
    ring.run_for(PROMISE);
    heal(&mut ring);
    ring.release(|_| true);
    ring.run_for(PROMISE);
    assert!(read(&mut ring, groups[0][0], Span::key("b")).is_empty(), "it has committed after ten seconds");
    ring.judge().unwrap();
}
