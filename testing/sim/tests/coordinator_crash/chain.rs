//! One leg of a chain is lost, late or doubled. What straggles arrives only when the coordinator has told its
//! client something and crashed. The anchor has not heard the decision, so it must come to the same one by itself.

use std::time::Duration;

use rayon::prelude::*;
use torc_checker::{Outcome, Request};
use torc_protocol::events::Event;
use torc_protocol::{Kind, ReplyKind, RequestKind};
use torc_sim::script::{PROMISE, SECOND, get, heal};
use torc_sim::{Envelope, Fate, MachineId};

use super::{THREE_SITES, heat_up, outsider, resolves, ring_with_keys_apart, write_both};

/// Time enough to lock and to begin the chain, but not to take it over.
const IMPATIENT: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug)]
enum Leg {
    FirstHop,
    LaterHops,
    Proposal,
    Acceptance,
}

impl Leg {
    const EACH: [Self; 4] = [Self::FirstHop, Self::LaterHops, Self::Proposal, Self::Acceptance];

    fn includes(self, packet: &Envelope, coordinator: MachineId) -> bool {
        let kind = match self {
            Self::FirstHop | Self::LaterHops => Kind::Request(RequestKind::ChainedVotes),
            Self::Proposal => Kind::Request(RequestKind::AcceptVotes),
            Self::Acceptance => Kind::Reply(ReplyKind::AcceptedVotes),
        };
        packet.carries(kind) && (packet.from == coordinator) == matches!(self, Self::FirstHop)
    }
}

#[derive(Clone, Copy, Debug)]
struct Mishap {
    leg: Leg,
    fate: Fate,
    timeout: Duration,
    /// The arc of a manager that the takeover does not reach, and that may then restart on an old disk.
    aloof: usize,
    restarts: bool,
}

fn survive(Mishap { leg, fate, timeout, aloof, restarts }: Mishap) -> Result<(), String> {
    let (mut ring, groups) = ring_with_keys_apart(THREE_SITES);
    let (coordinator, [_, anchor]) = (outsider(&groups), groups);
    let manager = anchor[aloof];
    heat_up(&mut ring, coordinator);
    let (backup, before) = (ring.copy_disk(manager).expect("it has a disk"), ring.events());
    ring.intercept(move |packet| {
        let is_takeover = packet.carries(RequestKind::Stamp) || packet.carries(RequestKind::AcceptVotes);
        match packet.from == coordinator {
            _ if leg.includes(packet, coordinator) => fate,
            true if packet.carries(RequestKind::Decide) && anchor.contains(&packet.to) => Fate::Drop,
            true if packet.carries(RequestKind::PromiseVotes) || is_takeover && packet.to == manager => {
                Fate::Drop
            }
            _ => Fate::Deliver,
        }
    });
    let call = ring.submit(coordinator, 1, write_both("new"), timeout);
    ring.step_until(PROMISE, |ring| ring.outcome(call).is_some());
    let acknowledged = matches!(ring.outcome(call), Some(Outcome::Answered(_)));
    let path = if fate == Fate::Echo { Event::CommitChained } else { Event::ChainTakenOver };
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
fn a_straggling_chain_changes_neither_the_outcome_nor_the_timestamp() {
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

/// The coordinator is cut off once it has sent the chained votes, and the proposal may reach only the last named
/// replica.
/// A waiting reader gets the managers to go on without it, and its late takeover must find what they chose.
#[test]
fn managers_second_a_silent_coordinator_for_a_reader() {
    for is_proposal_lost in [false, true] {
        let (mut ring, groups) = ring_with_keys_apart(THREE_SITES);
        let (coordinator, [_, anchor]) = (outsider(&groups), groups);
        heat_up(&mut ring, coordinator);
        let (before, mut is_cut_off, mut proposals) = (ring.events(), false, 0);
        ring.intercept(move |packet| {
            let was_cut_off = is_cut_off;
            is_cut_off |= packet.carries(RequestKind::ChainedVotes);
            proposals += usize::from(packet.carries(RequestKind::AcceptVotes) && packet.from != coordinator);
            match was_cut_off && (packet.from == coordinator || packet.to == coordinator) {
                true if packet.from == coordinator => Fate::Hold,
                true => Fate::Drop,
                false if is_proposal_lost && proposals < 5 && packet.carries(RequestKind::AcceptVotes) => {
                    Fate::Drop
                }
                false => Fate::Deliver,
            }
        });
        let call = ring.submit(coordinator, 1, write_both("new"), PROMISE);
        for (client, reader) in anchor.into_iter().cycle().take(30).enumerate() {
            ring.run_for(SECOND / 100);
            ring.submit(reader, 2 + client, Request::of([get("z")]), PROMISE);
        }
        let rise = |event| ring.events().get(event) - before.get(event);
        assert!(rise(Event::CommitSeconded) > 0 && rise(Event::CommitRecovered) == 0);
        heal(&mut ring);
        ring.release(|_| true);
        ring.step_until(SECOND, |ring| ring.outcome(call).is_some());
        assert!(matches!(ring.outcome(call), Some(Outcome::Answered(_))));
        ring.crash(coordinator);
        resolves(&mut ring, true, 0).unwrap();
    }
}
