//! Lines of limited bandwidth between a machine and the network.
//!
//! Bulk packets queue behind each other. The others have connections of their own, which TCP gives their share of the line
//! at once, so they queue only among themselves and put the bulk packets off. Copies are paced to take
//! what is left, and hold the others up only by the short queue that shows them its end.
//!
//! The first part of a queue is in the network, where all packets wait alike. The rest stands for the senders' outboxes,
//! where packets expire and liveness has its own lane.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use torc_protocol::config::Tuning;
use torc_protocol::formats::{Versioned, WIRE};
use torc_protocol::packing::{PACKET_HEAD_BYTES, Packing, pack_packet};
use torc_protocol::{Lane, ReplyKind};

use super::{Envelope, MachineId, World};

const QUEUE_OF_COPIES: Duration = Duration::from_millis(5);
/// So often a driver says which connections are bringing bytes.
const REPORT_TRANSFERS_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Lines {
    by_machine: BTreeMap<MachineId, Line>,
    /// If set, each chunk counts this many times its bytes, as it would have with chunks of the default size.
    chunk_scale: Option<u64>,
    /// How much of a queue the network holds.
    depth: Duration,
    /// By sender, receiver and lane.
    connections: BTreeMap<(MachineId, MachineId, Lane), Connection>,
    /// By receiver: the bulk connections that are bringing large packets.
    transfers: BTreeMap<MachineId, BTreeMap<(SocketAddr, Lane), Transfer>>,
}

#[derive(Default)]
struct Transfer {
    ends: Duration,
    next_report: Duration,
}

/// The times of its latest packet.
#[derive(Default)]
struct Connection {
    sent: Duration,
    /// When the network has taken all of it.
    written: Duration,
    /// A connection keeps its order.
    arrival: Duration,
}

struct Line {
    bits_a_second: u64,
    outgoing: Queue,
    incoming: Queue,
    bytes: u64,
}

#[derive(Default)]
struct Queue {
    busy_until: Duration,
    bulk_until: Duration,
    copies_until: Duration,
}

impl Queue {
    /// When a packet has passed that needs the line for `span`.
    fn pass(&mut self, now: Duration, span: Duration, lane: Lane, depth: Duration) -> Duration {
        if lane == Lane::Copy {
            self.copies_until = self.copies_until.max(self.bulk_until).max(self.busy_until).max(now) + span;
            return self.copies_until;
        }
        let behind_copies = self.copies_until.saturating_sub(now).min(QUEUE_OF_COPIES);
        if !behind_copies.is_zero() {
            self.copies_until += span;
        }
        self.pass_before_copies(now, span, lane, depth).max(now + behind_copies + span)
    }

    fn pass_before_copies(&mut self, now: Duration, span: Duration, lane: Lane, depth: Duration) -> Duration {
        let is_shared = self.bulk_until > now;
        if lane.is_bulk() {
            self.bulk_until = self.bulk_until.max(self.busy_until).max(now) + span;
            return self.bulk_until;
        }
        if is_shared {
            self.bulk_until += span;
        }
        self.busy_until = self.busy_until.max(now) + if is_shared { 2 * span } else { span };
        if lane == Lane::Liveness { self.busy_until.min(now + depth + span) } else { self.busy_until }
    }
}

impl Lines {
    pub fn split_off_liveness(&self, envelope: &mut Envelope, now: Duration) -> Option<Envelope> {
        let &mut Envelope { from, to, lane, .. } = envelope;
        let connection = self.connections.get(&(from, to, lane))?;
        if lane != Lane::Main || connection.written < now + Lane::BACKED_UP_AFTER {
            return None;
        }
        Some(Envelope { from, to, packet: envelope.packet.split_off_liveness()?, lane: Lane::Liveness })
    }

    /// The connections of which the machine's driver would now report bytes. TCP gives each its share of the line.
    pub fn report_transfers(&mut self, to: MachineId, now: Duration) -> Vec<(SocketAddr, Lane)> {
        let Some(transfers) = self.transfers.get_mut(&to) else { return Vec::new() };
        let mut reported = Vec::new();
        transfers.retain(|&connection, transfer| {
            if now >= transfer.next_report {
                transfer.next_report = now + REPORT_TRANSFERS_EVERY;
                reported.push(connection);
            }
            now < transfer.ends
        });
        reported
    }

    /// When a packet arrives that would take `delay` if no line were limited. Gives nothing if it expires.
    fn arrival(
        &mut self,
        envelope: &Envelope,
        packing: Packing,
        now: Duration,
        delay: Duration,
    ) -> Option<Duration> {
        let &Envelope { from, to, lane, .. } = envelope;
        if !self.by_machine.contains_key(&from) && !self.by_machine.contains_key(&to) {
            return Some(now + delay);
        }
        let connection = self.connections.entry((from, to, lane)).or_default();
        // The packets of one turn leave together.
        if connection.sent < now && lane.has_expired(connection.written.saturating_sub(now)) {
            return None;
        }
        let scale =
            self.chunk_scale.filter(|_| lane.is_bulk() && envelope.carries(ReplyKind::Chunk)).unwrap_or(1);
        let bytes = scale * envelope.bytes_on_link(packing) as u64;
        let mut passed = now;
        for id in [from, to] {
            if let Some(line) = self.by_machine.get_mut(&id) {
                line.bytes += bytes;
                let span = Duration::from_micros(8_000_000 * bytes / line.bits_a_second);
                let queue = if id == from { &mut line.outgoing } else { &mut line.incoming };
                passed = passed.max(queue.pass(now, span, lane, self.depth));
            }
        }
        let arrival = (passed + delay).max(connection.arrival);
        *connection = Connection { sent: now, written: passed.saturating_sub(self.depth), arrival };
        if lane.is_bulk() && bytes >= Lane::TELLING_BYTES as u64 {
            let transfers = self.transfers.entry(to).or_default();
            transfers.entry((envelope.packet.return_address(), lane)).or_default().ends = arrival;
        }
        Some(arrival)
    }
}

impl Envelope {
    /// The size of its packet as the transport would send it. Where values are never packed, packets are not either.
    pub fn bytes_on_link(&self, packing: Packing) -> usize {
        let mut encoded = Vec::new();
        self.packet.encode(WIRE.newest, &mut encoded);
        if packing == Packing::Never {
            return encoded.len();
        }
        let packed = self.packet.codec().and_then(|codec| pack_packet(codec, &encoded));
        packed.unwrap_or(encoded).len() + 1 - self.packet.steady_bytes().min(PACKET_HEAD_BYTES - 1)
    }
}

impl World {
    pub(super) fn cross_lines(&mut self, envelope: &Envelope, delay: Duration) -> Option<Duration> {
        let arrival = self.network.lines.arrival(envelope, self.spec.tuning.packing, self.now, delay);
        if arrival.is_none() {
            self.trace_packet(envelope, format_args!("expired"));
        }
        arrival
    }

    /// From now on the network holds this much of the queue of each limited line.
    pub fn deepen_lines(&mut self, depth: Duration) {
        self.network.lines.depth = depth;
    }

    /// From now on the machine sends at most this much, and receives at most as much.
    pub fn limit_line(&mut self, id: MachineId, bits_a_second: u64) {
        self.note(format_args!("{id:?} has a line of {bits_a_second} bit/s"));
        let line = Line { bits_a_second, outgoing: Queue::default(), incoming: Queue::default(), bytes: 0 };
        self.network.lines.by_machine.insert(id, line);
    }

    pub fn lift_line_limit(&mut self, id: MachineId) {
        if self.network.lines.by_machine.remove(&id).is_some() {
            self.note(format_args!("{id:?} has a fast line again"));
        }
    }

    /// Limits the lines of about half of the machines, for a run whose data is tiny.
    pub(crate) fn limit_some_lines(&mut self, bits_a_second: u64) {
        self.network.lines.chunk_scale =
            Some((Tuning::default().chunk_bytes / self.spec.tuning.chunk_bytes) as u64);
        for id in self.running() {
            if self.dice.chance(0.5) {
                self.limit_line(id, bits_a_second);
            }
        }
    }

    /// What has been put on the machine's line in both directions, since that was limited.
    pub fn bytes_on_line(&self, id: MachineId) -> u64 {
        self.network.lines.by_machine.get(&id).map_or(0, |line| line.bytes)
    }
}
