//! What becomes of a packet between two machines. Its messages are never altered or misdelivered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use torc_protocol::{Kind, Lane, MessageKind, Packet, RequestKind};

use super::lines::Lines;
use super::link_use::LinkUse;
use super::schedule::Slot;
use super::tcp::Tcp;
use super::{MachineId, Weather, World, WorldEvent};
use crate::dice::Dice;

#[derive(Clone, Debug)]
pub struct Envelope {
    pub from: MachineId,
    pub to: MachineId,
    pub packet: Packet,
    pub lane: Lane,
}

impl Envelope {
    /// The kinds of its messages, as faults and scripts tell them apart. No message escapes those by a detour.
    pub fn kinds(&self) -> impl Iterator<Item = Kind> {
        let detoured = self.packet.detoured().flat_map(|inner| Vec::from_iter(inner.kinds()));
        self.packet.kinds().chain(detoured).map(fault_target)
    }

    /// `Read`, `Fetch` and `Refetch` count as one kind, and so do `Decide` and `ApplyVersions`, and both forms of `Prepare`.
    pub fn carries(&self, kind: impl Into<Kind>) -> bool {
        let wanted = fault_target(kind.into());
        self.kinds().any(|carried| carried == wanted)
    }
}

/// All reads count as `Read`, so that a script which holds up a read does not depend on the path that it takes.
/// Likewise, one that keeps a decision from a member does not depend on whether that member has locked.
fn fault_target(kind: Kind) -> Kind {
    match kind {
        Kind::Request(RequestKind::Fetch | RequestKind::Refetch) => Kind::Request(RequestKind::Read),
        Kind::Request(RequestKind::PrepareUploaded) => Kind::Request(RequestKind::Prepare),
        Kind::Request(RequestKind::ApplyVersions) => Kind::Request(RequestKind::Decide),
        Kind::Message(MessageKind::Request | MessageKind::Forwarded | MessageKind::Reply) => {
            panic!("{kind:?} would match no packet: name the request or the reply inside it")
        }
        other => other,
    }
}

/// A script's ruling on a packet that is being sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Deliver,
    Drop,
    /// Until [`World::release`].
    Hold,
    /// It is delivered, and a duplicate is held.
    Echo,
}

#[derive(Clone, Debug)]
pub enum Partition {
    /// These machines and the others do not hear each other.
    Apart(BTreeSet<MachineId>),
    /// These hear the others, but are not heard.
    Mute(BTreeSet<MachineId>),
    /// These are heard, but do not hear the others.
    Deaf(BTreeSet<MachineId>),
    Links(Links),
    /// These two sets do not hear each other, and both hear the rest.
    Between([BTreeSet<MachineId>; 2]),
}

impl Partition {
    fn cuts(&self, from: MachineId, to: MachineId) -> bool {
        match self {
            Self::Apart(side) => side.contains(&from) != side.contains(&to),
            Self::Mute(side) => side.contains(&from) && !side.contains(&to),
            Self::Deaf(side) => !side.contains(&from) && side.contains(&to),
            Self::Links(links) => links.include(from, to),
            Self::Between([one, other]) => {
                one.contains(&from) && other.contains(&to) || other.contains(&from) && one.contains(&to)
            }
        }
    }
}

/// A random share of the one-way links, which needs no table however many machines there are.
#[derive(Clone, Copy, Debug)]
pub struct Links {
    pub share: f64,
    pub salt: u64,
}

impl Links {
    fn include(self, from: MachineId, to: MachineId) -> bool {
        self.share > 0.0 && Dice::new(self.salt ^ ((from.0 as u64) << 32 | to.0 as u64)).chance(self.share)
    }
}

/// For a while, some links lose or delay the packets that carry one kind of message.
#[derive(Clone, Copy, Debug)]
pub struct MessageFault {
    pub kind: Kind,
    pub links: Links,
    /// Without a delay, the packets are lost.
    pub delay: Option<Duration>,
    pub until: Duration,
}

type Rule = Box<dyn FnMut(&Envelope) -> Fate>;

#[derive(Default)]
pub(super) struct Network {
    pub slow_link_salt: u64,
    partition: Option<Partition>,
    message_faults: Vec<MessageFault>,
    /// How long each kind of message may straggle, drawn when it is first sent in bad weather.
    straggling: BTreeMap<Kind, Option<Duration>>,
    rule: Option<Rule>,
    held: Vec<Envelope>,
    /// When the last packet of each connection arrives, if those keep their order.
    last_arrivals: Option<FxHashMap<(MachineId, MachineId, Lane), Duration>>,
    pub lines: Lines,
    /// Only while it is being counted.
    pub link_use: Option<BTreeMap<MachineId, LinkUse>>,
    /// If set, it alone decides when packets arrive.
    pub tcp: Option<Tcp>,
}

impl Network {
    fn message_fault_for(&self, envelope: &Envelope, now: Duration) -> Option<&MessageFault> {
        self.message_faults.iter().find(|MessageFault { kind, links, until, .. }| {
            now < *until && envelope.carries(*kind) && links.include(envelope.from, envelope.to)
        })
    }
}

impl World {
    /// Lets `rule` decide the fate of every packet from now on, in place of any earlier rule.
    pub fn intercept(&mut self, rule: impl FnMut(&Envelope) -> Fate + 'static) {
        self.network.rule = Some(Box::new(rule));
    }

    /// From now on no packet overtakes another on its connection, as with real nodes. This is for stories about latency, in
    /// which an abort that came before its prepare would leave a lock for a second.
    pub fn keep_packets_in_order(&mut self) {
        self.network.last_arrivals = Some(FxHashMap::default());
    }

    /// Sends on the held packets that `chosen` picks.
    pub fn release(&mut self, mut chosen: impl FnMut(&Envelope) -> bool) {
        let released: Vec<_> = self.network.held.extract_if(.., |envelope| chosen(envelope)).collect();
        for envelope in released {
            self.launch(envelope);
        }
    }

    /// Ends the weather, the partition, the limits of lines and disks, and every message fault.
    pub(crate) fn calm_down(&mut self) {
        self.weather = Weather::default();
        self.network.message_faults.clear();
        self.network.lines = Lines::default();
        self.machines_and_gateways().into_iter().for_each(|id| self.lift_disk_cap(id));
        self.partition(None);
    }

    pub(crate) fn partition(&mut self, partition: Option<Partition>) {
        match &partition {
            Some(partition) => self.note(format_args!("partition: {partition:?}")),
            None => self.note(format_args!("no partition")),
        }
        self.network.partition = partition;
    }

    pub(crate) fn add_message_fault(&mut self, fault: MessageFault) {
        self.note(format_args!("{fault:?}"));
        self.network.message_faults.retain(|older| self.now < older.until);
        self.network.message_faults.push(fault);
    }

    /// Returns when the packet, and any duplicate of it, will arrive.
    pub(super) fn send(&mut self, envelope: Envelope) -> impl Iterator<Item = Slot> + use<> {
        self.count_bytes(&envelope);
        if self.network.tcp.is_some() {
            return [self.send_over_tcp(envelope), None].into_iter().flatten();
        }
        let fate = self.network.rule.as_mut().map_or(Fate::Deliver, |rule| rule(&envelope));
        let is_cut = self.network.partition.as_ref().is_some_and(|it| it.cuts(envelope.from, envelope.to));
        let is_shunned =
            self.network.message_fault_for(&envelope, self.now).is_some_and(|it| it.delay.is_none());
        let mut arrivals = [None, None];
        self.network.held.extend((fate == Fate::Echo).then(|| envelope.clone()));
        if fate == Fate::Hold {
            self.trace_packet(&envelope, format_args!("held"));
            self.network.held.push(envelope);
        } else if is_cut {
            self.trace_packet(&envelope, format_args!("cut off"));
        } else if fate == Fate::Drop || is_shunned || self.dice.chance(self.weather.loss) {
            self.trace_packet(&envelope, format_args!("lost"));
        } else {
            let duplicate = self.dice.chance(self.weather.duplication).then(|| envelope.clone());
            arrivals = [self.launch(envelope), duplicate.and_then(|duplicate| self.launch(duplicate))];
        }
        arrivals.into_iter().flatten()
    }

    fn launch(&mut self, envelope: Envelope) -> Option<Slot> {
        let extra_delay = self.network.message_fault_for(&envelope, self.now).and_then(|fault| fault.delay);
        let delay = self.delay(&envelope);
        let mut at = self.cross_lines(&envelope, delay)? + extra_delay.unwrap_or_default();
        if let Some(last_arrivals) = &mut self.network.last_arrivals {
            let last = last_arrivals.entry((envelope.from, envelope.to, envelope.lane)).or_default();
            at = at.max(*last);
            *last = at;
        }
        self.trace_packet(&envelope, format_args!("due {:.6}", at.as_secs_f64()));
        Some(self.schedule.plan(at, WorldEvent::Arrival(envelope)))
    }

    /// Moves the sites, as a change of route does.
    pub fn set_site_latency(&mut self, latency: Duration) {
        self.spec.site_latency = latency;
    }

    pub fn least_delay(&self, from: MachineId, to: MachineId) -> Duration {
        let (here, there) = (self.site(from), self.site(to));
        // Sites 0, 1 and 2 lie one, two and three `site_latency` apart.
        let distance = if here == there { 0 } else { u32::from(here + there) };
        Duration::from_micros(100) + self.spec.site_latency * distance
    }

    fn delay(&mut self, &Envelope { from, to, lane, ref packet }: &Envelope) -> Duration {
        let base = self.least_delay(from, to);
        let mut delay = Duration::from_micros((base.as_micros() as f64 * self.dice.between(1.0, 1.5)) as u64);
        if lane.is_bulk() || self.dice.chance(self.weather.reordering) {
            delay += self.dice.millis(0.1, 30.0);
        }
        if (Links { share: self.weather.slow_links, salt: self.network.slow_link_salt }).include(from, to) {
            delay += self.dice.millis(50.0, 400.0);
        }
        if self.weather.slow_kinds > 0.0
            && let Some(kind) = packet.kinds().map(fault_target).next()
        {
            let draw = || self.dice.chance(self.weather.slow_kinds).then(|| self.dice.millis(30.0, 600.0));
            let longest = self.network.straggling.entry(kind).or_insert_with(draw).unwrap_or_default();
            delay += Duration::from_micros(self.dice.among(0..=longest.as_micros() as usize) as u64);
        }
        if self.dice.chance(self.weather.long_delays) {
            delay += self.dice.millis(300.0, 12e3);
        }
        delay
    }
}
