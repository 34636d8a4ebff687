//! Where the time of a slow or refused request went. A driver gets a [`Trace`] with the answer.
//!
//! The names here appear in logs and in the benchmark's report, and docs/use/monitoring.md explains each.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use strum::{EnumCount, IntoStaticStr, VariantArray};

use super::identity::Peer;
use super::refusals::RefusalReason;

/// What a request was waiting for. At every instant it is in exactly one stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// It could have gone on, but this node was at other work or was not running.
    NodeBusy,
    /// The window of one of its segments had no room for it.
    AdmissionQueue,
    /// This node's clock had to catch up with the ring's, as after a start or a pause.
    Clock,
    /// The ring was being asked which nodes hold its keys.
    ViewLookup,
    /// A bulk write was waiting for its permit.
    Permit,
    /// A replica was reading a popular page for it.
    SharedPage,
    /// The first round of a read.
    Read,
    /// A scan was asking the sequencer for its timestamp.
    Cut,
    /// The round that reads at the cut.
    ReadAtCut,
    /// A replica was fencing the range of a scan.
    Fence,
    /// Further rounds of a read, for more rows or for values that the first lacked.
    ReadMore,
    /// A combiner had its write, or its fate there had to be found out.
    Combiner,
    /// Replicas were locking and logging its writes.
    Lock,
    /// The sequencer was stamping its votes and having them accepted.
    Stamp,
    /// The managers were accepting its votes.
    Accept,
    /// Its commit had to be decided with a higher ballot.
    Recovery,
    /// It paused before another attempt, or until the revision that it names had come.
    Backoff,
}

/// Why a peer's reply took as long as it did. Replies do not say, so this is inferred from the kind of request, from
/// the health that the peer reports, and from when its other packets arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Delay {
    /// It took no longer than is usual for that peer.
    RoundTrip,
    /// The peer fell silent altogether: it was dead or paused, or the network to it was failing.
    PeerSilent,
    /// Nothing arrived from any peer: this node was paused or cut off.
    NobodyHeard,
    /// The reply came promptly once the request had been repeated, so a packet had been lost.
    PacketLost,
    /// The peer reported that it is overloaded.
    PeerOverloaded,
    /// The peer declined, as one does that is still catching up.
    Declined,
    /// The peer held a read back, which it does until an undecided write of those keys is decided.
    BehindWriter,
    /// The peer held a prepare back, behind another transaction's lock or a fence, or for its disk.
    LockOrDisk,
    /// The peer held back a reply that needs a sync, or reported that its disk is slow.
    Disk,
    /// The peer was working on a request that takes it several rounds, or kept it in a queue.
    PeerWorking,
}

/// What a call has done about a missing reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resend {
    /// It has asked other members as well.
    Hedged,
    /// It has asked the same members again.
    Repeated,
}

/// A wait for one peer's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    pub peer: Peer,
    pub duration: Duration,
    /// If not, the request went on with other members' replies, or gave up.
    pub was_answered: bool,
    pub resend: Option<Resend>,
    pub delay: Delay,
}

/// In microseconds, which keeps it small enough for every request to carry one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StageTimes([u32; Stage::COUNT]);

impl StageTimes {
    pub fn add(&mut self, stage: Stage, time: Duration) {
        let micros = &mut self.0[stage as usize];
        *micros = micros.saturating_add(time.as_micros().try_into().unwrap_or(u32::MAX));
    }

    pub fn of(&self, stage: Stage) -> Duration {
        Duration::from_micros(self.0[stage as usize].into())
    }

    /// The stages that took any time.
    pub fn iter(&self) -> impl Iterator<Item = (Stage, Duration)> {
        Stage::VARIANTS.iter().map(|&stage| (stage, self.of(stage))).filter(|(_, time)| !time.is_zero())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trace {
    /// They add up to the time from the request's submission to its answer.
    pub stages: StageTimes,
    pub longest_wait: Option<(Stage, Wait)>,
    /// How many attempts to commit were aborted, and how long the request had run when the last of them was.
    pub aborts: u32,
    pub aborted_after: Duration,
    pub refusal: Option<RefusalReason>,
}

/// The one thing that best explains a trace. It is displayed as a short label, such as `read/peer_silent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// Most of the time went to this stage, and no one peer accounts for that.
    Stage(Stage),
    /// Most of the time went to this stage, and much of that to one peer's reply.
    Peer(Stage, Delay),
    /// Most of the time went to attempts that were aborted.
    Retries,
    /// It was refused, other than for running out of time.
    Refused(RefusalReason),
}

impl Trace {
    pub fn total(&self) -> Duration {
        self.stages.iter().map(|(_, time)| time).sum()
    }

    pub fn cause(&self) -> Cause {
        // That a request has run out of time says nothing of why.
        if let Some(reason) = self.refusal
            && !matches!(reason, RefusalReason::Deadline | RefusalReason::OutcomeUnknown)
        {
            return Cause::Refused(reason);
        }
        let longest = self.stages.iter().max_by_key(|&(_, time)| time);
        let (stage, time) = longest.unwrap_or((Stage::AdmissionQueue, Duration::ZERO));
        let mut cause = Cause::Stage(stage);
        // At a deadline, a wait may have been measured only up to the last time that the request was sent.
        if let Some((waited_in, wait)) = self.longest_wait
            && waited_in == stage
            && (3 * wait.duration >= time || (self.refusal.is_some() && !wait.was_answered))
        {
            cause = Cause::Peer(stage, wait.delay);
        }
        let is_from_a_fault = matches!(cause, Cause::Peer(_, delay) if delay != Delay::RoundTrip);
        if 2 * self.aborted_after > self.total() && !is_from_a_fault { Cause::Retries } else { cause }
    }
}

impl Display for Cause {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Stage(stage) => f.write_str(stage.into()),
            Self::Peer(stage, delay) => write!(f, "{}/{}", <&str>::from(stage), <&str>::from(delay)),
            Self::Retries => f.write_str("retries"),
            Self::Refused(reason) => write!(f, "refused/{}", <&str>::from(reason)),
        }
    }
}

/// All of it, on one line.
impl Display for Trace {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.refusal {
            Some(reason) => write!(f, "refused ({}) after {:.1?}", <&str>::from(reason), self.total())?,
            None => write!(f, "took {:.1?}", self.total())?,
        }
        for (index, (stage, time)) in self.stages.iter().enumerate() {
            let separator = if index == 0 { ':' } else { ',' };
            write!(f, "{separator} {} {time:.1?}", <&str>::from(stage))?;
        }
        if self.aborts > 0 {
            write!(f, "; aborted attempts: {} in the first {:.1?}", self.aborts, self.aborted_after)?;
        }
        let Some((stage, wait)) = self.longest_wait else { return Ok(()) };
        write!(f, "; waited {:.1?} for {} in {}", wait.duration, wait.peer.address, <&str>::from(stage))?;
        write!(f, " ({}", <&str>::from(wait.delay))?;
        if !wait.was_answered {
            f.write_str(", no reply")?;
        }
        match wait.resend {
            Some(Resend::Hedged) => f.write_str(", hedged)"),
            Some(Resend::Repeated) => f.write_str(", repeated)"),
            None => f.write_str(")"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::NodeId;

    /// A write that read for 10 ms and locked for 90, of which one reply took `waited_ms`.
    fn slow_to_lock(waited_ms: u64, delay: Delay) -> Trace {
        let mut trace = Trace::default();
        trace.stages.add(Stage::Read, Duration::from_millis(10));
        trace.stages.add(Stage::Lock, Duration::from_millis(90));
        let peer = Peer { id: NodeId(1), address: ([127, 0, 0, 1], 7000).into() };
        let duration = Duration::from_millis(waited_ms);
        let wait = Wait { peer, duration, was_answered: true, resend: Some(Resend::Repeated), delay };
        Trace { longest_wait: Some((Stage::Lock, wait)), ..trace }
    }

    #[test]
    fn the_cause_is_what_took_most_of_the_time() {
        let aborted = |trace| Trace { aborts: 3, aborted_after: Duration::from_millis(80), ..trace };
        let refused = |reason| Trace { refusal: Some(reason), ..slow_to_lock(80, Delay::Disk) };
        for (trace, cause) in [
            (slow_to_lock(80, Delay::Disk), "lock/disk"),
            (slow_to_lock(10, Delay::Disk), "lock"),
            (aborted(slow_to_lock(30, Delay::RoundTrip)), "retries"),
            (aborted(slow_to_lock(70, Delay::PeerSilent)), "lock/peer_silent"),
            (refused(RefusalReason::Deadline), "lock/disk"),
            (refused(RefusalReason::NoSpace), "refused/no_space"),
        ] {
            assert_eq!(trace.cause().to_string(), cause, "{trace}");
        }
    }

    #[test]
    fn every_stage_and_delay_is_explained_to_operators() {
        let guide = include_str!("../../../../docs/use/monitoring.md");
        let stages = Stage::VARIANTS.iter().map(<&str>::from);
        for label in stages.chain(Delay::VARIANTS.iter().map(<&str>::from)) {
            assert!(guide.contains(&format!("| `{label}` |")), "monitoring.md has no row for {label}");
        }
    }

    #[test]
    fn a_trace_fits_on_one_line() {
        assert_eq!(
            slow_to_lock(80, Delay::Disk).to_string(),
            "took 100.0ms: read 10.0ms, lock 90.0ms; waited 80.0ms for 127.0.0.1:7000 in lock (disk, repeated)"
        );
    }
}
