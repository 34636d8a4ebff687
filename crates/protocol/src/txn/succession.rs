//! Decides when this node appoints itself as the ring's sequencer.
//!
//! There is no election. A node that has a reason raises the term, and every packet spreads the best appointment. Two
//! sequencers at once are harmless, except that readers who meet the writers of both have to wait for them.

use std::sync::Arc;
use std::time::Duration;

use crate::quorum::Context;
use crate::ring::Ring;
use crate::types::transitions::{SuccessionCause, Transition};
use crate::types::{Event, Incarnation, Instant, Sender, Timestamp};
use crate::wire::{Appointment, Health, Message, NodeDescriptor, Remoteness, StampQuery};

/// A sequencer that still answers is not replaced more often than this, since each change delays some readers.
const SHORTEST_TENURE: Duration = Duration::from_secs(2);
/// How much longer than a round trip a sequencer has to answer a witness.
const MARGIN: Duration = Duration::from_millis(25);

/// This node has been told that the sequencer is silent, and is trying for itself.
#[derive(Clone, Copy, Debug)]
struct Check {
    sequencer: Sender,
    began: Instant,
    ends_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Succession {
    check: Option<Check>,
}

impl Succession {
    /// Keeps the sequencer at the most central site, since every stamp and every cut travels to it.
    pub fn tick(cx: &mut Context, ring: &Ring) {
        let own = remoteness(cx, ring);
        let Some(best) = cx.io.appointments.best else {
            if own != Remoteness::UNFIT {
                let first =
                    Appointment { term: 0, sequencer: cx.io.me, remoteness: own, follows_silence: false };
                cx.io.appointments.adopt(cx.io.now, first);
            }
            return;
        };
        if best.sequencer == cx.io.me {
            let told = best.remoteness;
            if own.sites != told.sites || own.is_clearly_below(told) || told.is_clearly_below(own) {
                let corrected = Appointment { term: best.term.saturating_add(1), remoteness: own, ..best };
                cx.io.appointments.adopt(cx.io.now, corrected);
            }
        } else if cx.flow.checkup.has_just_stalled(cx.io.now) {
            // Its news is old, and the others cannot reach it yet.
        } else if own != Remoteness::UNFIT
            && cx.peers.detector.silent_for(cx.io.now, best.sequencer.peer.id).is_some()
            && !may_be_reconnecting(cx, ring)
        {
            take_over(cx, best, own, SuccessionCause::Silent);
        } else if own.is_clearly_below(best.remoteness)
            && cx.io.now - cx.io.appointments.changed_at >= SHORTEST_TENURE
        {
            take_over(cx, best, own, SuccessionCause::BetterPlaced);
        }
    }

    /// Takes over for no reason, which no real input brings about.
    #[cfg(feature = "planted-bugs")]
    pub fn usurp(cx: &mut Context, ring: &Ring) {
        if let Some(best) = cx.io.appointments.best {
            take_over(cx, best, remoteness(cx, ring), SuccessionCause::BetterPlaced);
        }
    }

    /// Another node has had no answer from this run.
    pub fn on_silence_reported(&mut self, cx: &mut Context, run: Incarnation) {
        let now = cx.io.now;
        let Some(sequencer) = cx.io.appointments.sequencer().filter(|it| it.incarnation == run) else {
            return;
        };
        let is_checking = self.check.is_some_and(|check| check.sequencer == sequencer);
        if sequencer == cx.io.me || is_checking || now - cx.io.appointments.heard_at < MARGIN {
            return;
        }
        let ping = StampQuery { sequencer: run, asked_at: Timestamp::ZERO, ids: Vec::new() };
        cx.io.send(sequencer.peer, Message::StampQuery(ping));
        let ends_at = now + cx.peers.detector.timeout(now, sequencer.peer.id) + MARGIN;
        self.check = Some(Check { sequencer, began: now, ends_at });
    }

    pub fn next_due(&self) -> Instant {
        self.check.map_or(Instant::NEVER, |check| check.ends_at)
    }

    /// Takes over if the check has run out without a word from the sequencer. A node that is slow or has just been paused
    /// does not, since it may well have missed the answer.
    pub fn conclude_check(&mut self, cx: &mut Context, ring: &Ring) {
        let Some(check) = self.check.take_if(|check| check.ends_at <= cx.io.now) else { return };
        let appointments = &cx.io.appointments;
        if let Some(best) = appointments.best
            && best.sequencer == check.sequencer
            && appointments.heard_at <= check.began
            && !cx.health().is_slow
            && !cx.flow.checkup.has_just_stalled(cx.io.now)
            && !may_be_reconnecting(cx, ring)
        {
            take_over(cx, best, remoteness(cx, ring), SuccessionCause::Silent);
        }
    }
}

/// When a cut heals, a node hears of the other side's sequencer before it has a connection to it.
fn may_be_reconnecting(cx: &Context, ring: &Ring) -> bool {
    ring.misses_a_site() && cx.io.now - cx.io.appointments.changed_at < SHORTEST_TENURE
}

fn remoteness(cx: &Context, ring: &Ring) -> Remoteness {
    let distances = cx.peers.detector.distances_of_sites();
    let sites = u8::try_from(distances.len()).unwrap_or(u8::MAX);
    let may_stop = ring.descriptor.leaving || ring.descriptor.keeps_restarting || ring.descriptor.is_sick;
    if may_stop || sites == 0 || cx.health() != Health::default() {
        return Remoteness::UNFIT;
    }
    let millis = u16::try_from(distances.sum::<Duration>().as_millis()).unwrap_or(u16::MAX);
    let remoteness = Remoteness { millis, sites };
    if has_hot_spot(cx, ring) { remoteness.when_busy() } else { remoteness }
}

/// Whether one place gives this node twice the work that most nodes have in all. The replicas of the hottest segment are the first
/// to notice a silent sequencer, and so take over, but they are the last that should keep the job.
fn has_hot_spot(cx: &Context, ring: &Ring) -> bool {
    let spot_work = ring.descriptor.terms.spot_work;
    let has_far_less = |other: &&Arc<NodeDescriptor>| other.load.work < spot_work / 2;
    spot_work > cx.io.tuning.light_work
        && 2 * ring.contacts.all().filter(has_far_less).count() > ring.contacts.all().count()
}

fn take_over(cx: &mut Context, former: Appointment, remoteness: Remoteness, cause: SuccessionCause) {
    let io = &mut cx.io;
    let term = former.term.saturating_add(1);
    let follows_silence = cause == SuccessionCause::Silent;
    io.appointments.adopt(io.now, Appointment { term, sequencer: io.me, remoteness, follows_silence });
    io.count(Event::SequencerReplaced);
    io.log(Transition::BecameSequencer { former: former.sequencer.peer, cause });
}
