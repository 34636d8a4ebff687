//! One leg of a stamped commit is lost, late or doubled. What straggles arrives only when the coordinator has told its
//! client something and crashed. The anchor has not heard the decision, so it must come to the same one by itself.

use std::time::Duration;

use rayon::prelude::*;
use torc_checker::{Outcome, Request};
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::script::{PROMISE, SECOND, get, heal};
use torc_sim::{Envelope, Fate, MachineId, Scenario, Topology};

use super::{Delivery, THREE_SITES, heat_up, outsider, resolves, ring_with_keys_apart, write_both};

/// Time enough to lock and to hand the votes over, but not to recover.
const IMPATIENT: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug)]
enum Leg {
    Handover,
    Votes,
    Proposal,
    Acceptance,
    Answer,
}

impl Leg {
    const EACH: [Self; 5] = [Self::Handover, Self::Votes, Self::Proposal, Self::Acceptance, Self::Answer];

    fn includes(self, packet: &Envelope, sequencer: MachineId) -> bool {
        match self {
            Self::Handover => packet.carries(MessageKind::Stamp),
            Self::Votes => packet.carries(MessageKind::UnstampedVotes),
            Self::Proposal => packet.carries(RequestKind::AcceptStamps) && packet.from == sequencer,
            Self::Acceptance => packet.carries(ReplyKind::AcceptedStamps) && packet.to == sequencer,
            Self::Answer => packet.carries(ReplyKind::Committed),
        }
    }
}

/// A ring in which the coordinator takes stamps from another node. Returns those two, and the managers.
fn ring_with_stamps() -> (Scenario, MachineId, MachineId, Vec<MachineId>) {
    let (mut ring, groups) = ring_with_keys_apart(THREE_SITES);
    let coordinator = outsider(&groups);
    let is_central = |node: &MachineId| ring.site(*node) == 0 && *node != coordinator;
    let sequencer = ring.running().into_iter().find(is_central).expect("the site has several nodes");
    ring.usurp_sequencer(sequencer);
    heat_up(&mut ring, coordinator);
    assert_eq!(Topology::of(&ring).sequencer(), Some(sequencer));
    let [_, anchor] = groups;
    (ring, coordinator, sequencer, anchor)
}

#[derive(Clone, Copy, Debug)]
struct Mishap {
    leg: Leg,
    fate: Fate,
    timeout: Duration,
    /// The arc of a manager that the coordinator's recovery does not reach, and that may then restart on an old disk.
    aloof: usize,
    restarts: bool,
}

fn survive(Mishap { leg, fate, timeout, aloof, restarts }: Mishap) -> Result<(), String> {
    let (mut ring, coordinator, sequencer, anchor) = ring_with_stamps();
    let manager = anchor[aloof];
    let (backup, before) = (ring.copy_disk(manager).expect("it has a disk"), ring.events());
    ring.intercept(move |packet| {
        if leg.includes(packet, sequencer) {
            return fate;
        }
        let is_decision = packet.carries(RequestKind::Decide) && anchor.contains(&packet.to);
        let is_recovery =
            packet.carries(RequestKind::PromiseVotes) || packet.carries(RequestKind::AcceptVotes);
        let is_lost = is_decision || is_recovery && (packet.to == manager || timeout == IMPATIENT);
        if packet.from == coordinator && is_lost { Fate::Drop } else { Fate::Deliver }
    });
    let call = ring.submit(coordinator, 1, write_both("new"), timeout);
    ring.step_until(PROMISE, |ring| ring.outcome(call).is_some());
    let acknowledged = matches!(ring.outcome(call), Some(Outcome::Answered(_)));
    let path = if fate == Fate::Echo { Event::CommitStamped } else { Event::SequencerMissed };
    let is_as_scripted = timeout == IMPATIENT || ring.events().get(path) > before.get(path);
    ring.run_for(SECOND / 100);
    ring.crash(coordinator);
    heal(&mut ring);
    if restarts {
        ring.roll_back(manager, backup);
        ring.start(manager);
    }
    ring.release(|_| true);
    resolves(&mut ring, acknowledged, aloof)?;
    if is_as_scripted { Ok(()) } else { Err(format!("the script has missed {path:?}")) }
}

#[test]
fn a_straggling_stamp_changes_neither_the_outcome_nor_the_timestamp() {
    let mut mishaps = Vec::new();
    for leg in Leg::EACH {
        for (fate, timeout) in
            [(Fate::Echo, PROMISE), (Fate::Drop, PROMISE), (Fate::Hold, PROMISE), (Fate::Hold, IMPATIENT)]
        {
            for restarts in [false, true] {
                mishaps.extend((0..5).map(|aloof| Mishap { leg, fate, timeout, aloof, restarts }));
            }
        }
    }
    let failure = |&mishap| survive(mishap).err().map(|reason| format!("{mishap:?}: {reason}"));
    let failures: Vec<_> = mishaps.par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} of {} fail:\n{}", failures.len(), mishaps.len(), failures.join("\n"));
}

/// The coordinator is cut off once it has handed the votes over. A waiting reader is answered without any recovery,
/// and the coordinator must later find what the managers chose.
#[test]
fn a_reader_learns_the_outcome_from_the_sequencer_while_the_coordinator_is_silent() {
    assert_eq!(recoveries_for_readers(5, SECOND / 10), 0);
}

#[test]
fn readers_get_the_outcome_although_the_coordinator_is_cut_off_while_it_hands_the_votes_over() {
    for managers in 0..5 {
        recoveries_for_readers(managers, PROMISE / 2);
    }
}

/// The votes go to so many `managers`, and all readers must be answered within `limit` of the last one's call.
fn recoveries_for_readers(mut managers: usize, limit: Duration) -> u64 {
    let (mut ring, coordinator, _, anchor) = ring_with_stamps();
    let before = ring.events();
    let mut is_cut_off = false;
    ring.intercept(move |packet| {
        let mut was_cut_off = is_cut_off;
        if packet.carries(MessageKind::UnstampedVotes) {
            was_cut_off = managers == 0 && (is_cut_off || !packet.carries(MessageKind::Stamp));
            managers = managers.saturating_sub(1);
        }
        is_cut_off |= packet.carries(MessageKind::Stamp);
        if was_cut_off && packet.from == coordinator {
            Fate::Hold
        } else if was_cut_off && packet.to == coordinator {
            Fate::Drop
        } else {
            Fate::Deliver
        }
    });
    let call = ring.submit(coordinator, 1, write_both("new"), PROMISE);
    let mut reads = Vec::new();
    for (client, reader) in anchor.into_iter().cycle().take(30).enumerate() {
        ring.run_for(SECOND / 100);
        reads.push(ring.submit(reader, 2 + client, Request::of([get("z")]), PROMISE));
    }
    ring.run_for(limit);
    assert!(reads.iter().all(|&read| matches!(ring.outcome(read), Some(Outcome::Answered(_)))));
    let recoveries = ring.events().get(Event::CommitRecovered) - before.get(Event::CommitRecovered);
    heal(&mut ring);
    ring.release(|_| true);
    ring.step_until(SECOND, |ring| ring.outcome(call).is_some());
    assert!(matches!(ring.outcome(call), Some(Outcome::Answered(_))));
    ring.crash(coordinator);
    resolves(&mut ring, true, 0).unwrap();
    recoveries
}

/// The sequencer crashes in the middle of its first or second turn of the commit, alone or with the coordinator.
#[test]
fn a_commit_outlives_its_sequencer() {
    let mut crashes = Vec::new();
    for has_proposed in [false, true] {
        for delivery in Delivery::EACH {
            crashes.extend([false, true].map(|is_alone| (has_proposed, delivery, is_alone)));
        }
    }
    crashes.into_par_iter().for_each(|crash @ (has_proposed, delivery, is_alone)| {
        let (mut ring, coordinator, sequencer, _) = ring_with_stamps();
        let call = ring.submit(coordinator, 1, write_both("new"), PROMISE);
        let deadline = ring.now() + PROMISE;
        let leg = if has_proposed { Leg::Answer } else { Leg::Proposal };
        let turn = loop {
            let turn = ring.step(deadline).expect("the sequencer takes its turns");
            if ring.sent_in(&turn).any(|packet| leg.includes(packet, sequencer)) {
                break turn;
            }
        };
        ring.crash_during(&turn, |packet| delivery.includes(packet));
        if is_alone {
            ring.step_until(SECOND, |ring| ring.outcome(call).is_some());
            assert!(matches!(ring.outcome(call), Some(Outcome::Answered(_))), "{crash:?}");
        } else {
            ring.crash(coordinator);
        }
        assert_eq!(resolves(&mut ring, is_alone, 0), Ok(()), "{crash:?}");
    });
}
