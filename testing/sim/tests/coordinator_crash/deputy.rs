//! A write between sites, whose votes a deputy collects.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rayon::prelude::*;
use torc_checker::{Compare, Operand, Outcome, Relation, Request, Span};
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::script::{PROMISE, SECOND, get, heal, lose, put, read, write};
use torc_sim::{Envelope, Fate, MachineId, Scenario};

use super::{
    AFTERMATH, Delivery, Form, MANY_NODES, Manner, THREE_SITES, has_old_view, heat_up, learn_views, outsider,
    resolves, ring_of, ring_with_keys_apart, survive_every_step, write_both,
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

/// A put by an old view is given back and then relayed, so its deputy is not missed. But it teaches its coordinator
/// the present view, and the next put must then show the same without any read.
#[test]
fn a_put_commits_although_no_grant_reaches_its_deputy() {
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
        lose(&mut ring, |packet| packet.carries(MessageKind::Grant));
        if !reads_first && has_old_view(&ring, coordinator, "a") {
            put_at_once(&mut ring, "by an old view");
            ring.run_for(AFTERMATH);
        }
        let missed = ring.events().get(Event::DeputyMissed);
        put_at_once(&mut ring, "relayed");
        assert!(ring.events().get(Event::DeputyMissed) > missed);
        ring.judge().unwrap();
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Leg {
    Prepare,
    Mandate,
    Grant,
    Proposal,
    Acceptance,
    /// A rival holds the locks when the prepares arrive.
    GivingBack,
}

impl Leg {
    const EACH: [Self; 6] =
        [Self::Prepare, Self::Mandate, Self::Grant, Self::Proposal, Self::Acceptance, Self::GivingBack];

    /// The replica at which this leg begins or ends, if the packet is of this leg.
    fn replica_in(self, packet: &Envelope, coordinator: MachineId) -> Option<MachineId> {
        match self {
            Self::Prepare => {
                (packet.carries(RequestKind::Prepare) && packet.from == coordinator).then_some(packet.to)
            }
            Self::Mandate => packet.carries(MessageKind::Mandate).then_some(packet.to),
            Self::Grant => packet.carries(MessageKind::Grant).then_some(packet.from),
            Self::Proposal => packet.carries(RequestKind::AcceptVotes).then_some(packet.to),
            Self::Acceptance => packet.carries(ReplyKind::AcceptedVotes).then_some(packet.from),
            Self::GivingBack => packet.carries(ReplyKind::GivenBack).then_some(packet.from),
        }
    }
}

/// One leg of the commit is lost, late or doubled at some of the replicas.
#[derive(Clone, Copy, Debug)]
struct Mishap {
    leg: Leg,
    fate: Fate,
    timeout: Duration,
    /// How many arcs it strikes. With three, only a minority of the managers can have the votes.
    struck: usize,
    /// The first of those arcs. Its replicas may then restart on old disks, and so forget what they have granted and accepted.
    first: usize,
    restarts: bool,
    /// What straggles arrives this much later. After a second the transaction has been recovered, and after ten its
    /// deputy has forgotten it.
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
    if leg == Leg::GivingBack {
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
    // Only a majority is asked and only one node is the deputy, so a few arcs may have no part in it.
    let may_miss = match leg {
        Leg::Mandate | Leg::GivingBack => struck < 5,
        _ => struck < 3,
    };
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

/// A ring in which a node at `site` takes stamps from site 0.
fn ring_with_a_distant_writer(site: u8) -> (Scenario, MachineId) {
    let (mut ring, _) = ring_of(MANY_NODES, THREE_SITES);
    let coordinator = ring.running().into_iter().find(|&node| ring.site(node) == site).expect("it has nodes");
    learn_views(&mut ring, coordinator);
    heat_up(&mut ring, coordinator);
    (ring, coordinator)
}

/// Writes both keys if the first has been written so many times.
fn edit(version: i64) -> Request {
    let compare =
        Compare { span: Span::key("a"), relation: Relation::Equal, operand: Operand::Version(version) };
    Request { compares: vec![compare], ..write_both("new") }
}

#[test]
fn a_stamped_edit_takes_one_round_trip_unless_its_condition_is_false() {
    for (site, round_trip) in [(1, SECOND / 50), (2, SECOND / 25)] {
        let (mut ring, coordinator) = ring_with_a_distant_writer(site);
        let before = ring.events();
        let took = time_of(&mut ring, coordinator, edit(1));
        assert!(took < 2 * round_trip, "from site {site} it took {took:?}");
        ring.run_for(SECOND / 10);
        let again =
            ring.call(coordinator, Request { success: write_both("lost").success, ..edit(1) }, PROMISE);
        assert!(matches!(&again, Outcome::Answered(it) if !it.succeeded), "{again:?}");
        let counts = [Event::CommitStamped, Event::CommitDeputed, Event::DeputyGaveBack, Event::DeputyMissed];
        assert_eq!(counts.map(|event| ring.events().get(event) - before.get(event)), [1, 1, 1, 0]);
        resolves(&mut ring, true, 0).unwrap();
    }
}

#[test]
fn a_stamped_commit_with_a_deputy_outlives_its_coordinator() {
    for (site, is_blind) in [(1, true), (2, false)] {
        let (_, coordinator) = ring_with_a_distant_writer(site);
        let manner = Manner { sites: THREE_SITES, form: Form::StampedForDeputy, is_blind };
        survive_every_step(coordinator, manner, &[Vec::new()], 1);
    }
}

#[derive(Clone, Copy, Debug)]
enum Failing {
    Pauses,
    Restarts,
    Dies,
    DiesPassingOn(Delivery),
}

#[test]
fn a_stamped_edit_is_on_time_whatever_becomes_of_its_deputy() {
    let failings = [Failing::Pauses, Failing::Restarts, Failing::Dies];
    let failings = failings.into_iter().chain(Delivery::EACH.map(Failing::DiesPassingOn));
    Vec::from_iter(failings.flat_map(|it| [(it, 1), (it, 2)])).into_par_iter().for_each(|(failing, site)| {
        let (mut ring, coordinator) = ring_with_a_distant_writer(site);
        let (before, began) = (ring.events(), ring.now());
        let call = ring.submit(coordinator, 1, edit(1), PROMISE);
        let cue =
            if let Failing::DiesPassingOn(_) = failing { MessageKind::Stamp } else { MessageKind::Mandate };
        let (turn, receiver) = loop {
            let turn = ring.step(began + SECOND).expect("the edit has a deputy");
            let receiver = ring.sent_in(&turn).find(|packet| packet.carries(cue)).map(|packet| packet.to);
            if let Some(receiver) = receiver {
                break (turn, receiver);
            }
        };
        match failing {
            Failing::Pauses => ring.pause(receiver),
            Failing::Dies | Failing::Restarts => ring.kill(receiver),
            Failing::DiesPassingOn(delivery) => ring.crash_during(&turn, |packet| delivery.includes(packet)),
        }
        if let Failing::Restarts = failing {
            ring.start(receiver);
        }
        ring.step_until(PROMISE, |ring| ring.outcome(call).is_some());
        let (outcome, took) = (ring.outcome(call), ring.now() - began);
        assert!(matches!(outcome, Some(Outcome::Answered(it)) if it.succeeded), "{failing:?}: {outcome:?}");
        assert!(took < SECOND * 3 / 10, "{failing:?} from site {site} took {took:?}");
        if let Failing::Pauses = failing {
            ring.resume(receiver);
            ring.run_for(SECOND);
        }
        let counts =
            [Event::StampGiven, Event::Aborted].map(|event| ring.events().get(event) - before.get(event));
        assert_eq!(counts, [1, 0], "{failing:?} from site {site}");
        assert_eq!(resolves(&mut ring, true, 0), Ok(()), "{failing:?} from site {site}");
    });
}

/// Two legs straggle, so that the deputy and the coordinator both act, on the grants of different majorities.
#[test]
fn a_deputy_and_a_coordinator_that_both_ask_for_the_stamp_agree() {
    use torc_protocol::Kind::{Message, Reply, Request};
    let legs = [
        Message(MessageKind::Mandate),
        Message(MessageKind::Grant),
        Message(MessageKind::Stamp),
        Message(MessageKind::UnstampedVotes),
        Request(RequestKind::Prepare),
        Reply(ReplyKind::Prepared),
        Reply(ReplyKind::AcceptedVotes),
        Reply(ReplyKind::Committed),
        Reply(ReplyKind::GivenBack),
    ];
    let pairs = Vec::from_iter(legs.into_iter().flat_map(|one| legs.map(|other| (one, other))));
    pairs.into_par_iter().enumerate().for_each(|(number, (one, other))| {
        let (mut ring, coordinator) = ring_with_a_distant_writer(1 + number as u8 % 2);
        ring.intercept(
            move |it| if it.carries(one) || it.carries(other) { Fate::Hold } else { Fate::Deliver },
        );
        let call = ring.submit(coordinator, 1, edit(1), PROMISE);
        ring.run_for(SECOND / 5);
        ring.intercept(move |it| if it.carries(other) { Fate::Hold } else { Fate::Deliver });
        ring.release(|it| it.carries(one));
        ring.run_for(SECOND / 5);
        heal(&mut ring);
        ring.release(|_| true);
        ring.step_until(PROMISE, |ring| ring.outcome(call).is_some());
        let outcome = ring.outcome(call);
        assert!(
            matches!(outcome, Some(Outcome::Answered(it)) if it.succeeded),
            "{one:?}, {other:?}: {outcome:?}"
        );
        ring.crash(coordinator);
        assert_eq!(resolves(&mut ring, true, number), Ok(()), "{one:?}, {other:?}");
    });
}
