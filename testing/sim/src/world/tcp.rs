//! The timing of the real transport, for runs that measure latency.
//!
//! Packets between two machines share a connection and arrive in order. One that the network loses is sent again, and all
//! behind it wait. That takes a little over a round trip from when the next packet follows, or a retransmission timeout
//! if none does. The constants are those of Linux and of the node's `transport`.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torc_protocol::Lane;

use super::schedule::{Schedule, Slot};
use super::{Envelope, MachineId, World, WorldEvent};
use crate::dice::Dice;

/// A retransmission timeout is this much longer than the round trip, and doubles each time.
const LEAST_TIMEOUT: Duration = Duration::from_millis(200);
/// A connection, or an attempt to open one, is given up after this long without a sign of life. Its packets are lost.
const LONGEST_STALL: Duration = Duration::from_secs(2);
const NEXT_DIAL_AFTER: Duration = Duration::from_millis(200);
const IDLE_AFTER: Duration = Duration::from_secs(90);
const MOST_JITTER_MICROS: usize = 300;

#[derive(Default)]
pub(super) struct Tcp {
    /// By the lower machine, the higher one, and the lane.
    connections: FxHashMap<(MachineId, MachineId, Lane), Connection>,
    /// The share of the packets that each of these machines sends which are lost.
    losses: FxHashMap<MachineId, f64>,
    /// It lasts until `cut_until`.
    cut: Option<Cut>,
    cut_until: Duration,
}

/// Who cannot reach whom, in either direction.
#[derive(Clone, Debug)]
pub enum Cut {
    /// These machines and the others.
    Apart(BTreeSet<MachineId>),
    Sites([u8; 2]),
    Pairs(BTreeSet<[MachineId; 2]>),
}

#[derive(Default)]
struct Connection {
    /// Unless it is used again. This has passed if it is not open.
    closes_at: Duration,
    /// Nothing leaves before this, which is the end of a handshake or the retransmission that outlasts a cut.
    ready_at: Duration,
    /// It has stalled in a cut, and what is sent until this is lost.
    breaks_at: Duration,
    /// One for each direction.
    streams: [Stream; 2],
}

#[derive(Default)]
struct Stream {
    last_arrival: Duration,
    /// A lost packet, and those behind it.
    held_up: Vec<HeldUp>,
}

struct HeldUp {
    slot: Slot,
    /// When it reaches the other machine, which hands it over only once those before it are there.
    arrival: Duration,
    /// How many of its transmissions are yet to be found lost, and when the latest left.
    losses: u32,
    sent_at: Duration,
}

/// How long it takes to find this many losses of one packet by timeouts alone.
fn timeouts(losses: u32, one_way: Duration) -> Duration {
    (LEAST_TIMEOUT + 2 * one_way) * (2u32.pow(losses) - 1)
}

impl Stream {
    /// Fast retransmission: the acknowledgement of a packet that leaves at `departure` shows the gaps before it.
    fn hasten(
        &mut self,
        departure: Duration,
        one_way: Duration,
        now: Duration,
        schedule: &mut Schedule<WorldEvent>,
    ) {
        self.held_up.retain(|packet| packet.slot.at > now);
        let mut in_order = now;
        for packet in &mut self.held_up {
            if packet.losses > 0 && packet.sent_at <= departure {
                packet.losses -= 1;
                // Linux allows a quarter of a round trip for reordering.
                packet.sent_at = departure + 2 * one_way + one_way / 2;
                packet.arrival =
                    packet.arrival.min(packet.sent_at + timeouts(packet.losses, one_way) + one_way);
            }
            in_order = in_order.max(packet.arrival);
            if let Some(event) = schedule.cancel(packet.slot) {
                packet.slot = schedule.plan(in_order, event);
            }
            self.last_arrival = in_order;
        }
    }
}

impl Connection {
    /// When a packet can leave, on a link that is cut until `cut_until`. Gives `None` if it never does.
    fn departure(&mut self, now: Duration, round_trip: Duration, cut_until: Duration) -> Option<Duration> {
        if now < self.breaks_at {
            return None;
        }
        if now >= self.ready_at {
            let is_open = now < self.closes_at;
            let mut attempt = now;
            let mut timeout = LEAST_TIMEOUT + round_trip;
            while attempt < cut_until {
                attempt += if is_open { timeout } else { NEXT_DIAL_AFTER };
                timeout *= 2;
                if attempt >= now + LONGEST_STALL {
                    self.breaks_at = now + LONGEST_STALL;
                    self.closes_at = now;
                    return None;
                }
            }
            self.ready_at = if is_open { attempt } else { attempt + round_trip };
        }
        self.closes_at = now + IDLE_AFTER;
        Some(self.ready_at)
    }
}

impl World {
    /// From now on packets travel as over TCP. The weather, partitions and scripts no longer affect them.
    pub fn use_tcp(&mut self) {
        self.network.tcp = Some(Tcp::default());
    }

    /// The network loses this share of what the machine sends.
    pub fn make_lossy(&mut self, id: MachineId, share: f64) {
        self.note(format_args!("{id:?} loses {share} of its packets"));
        self.tcp().losses.insert(id, share);
    }

    pub(crate) fn close_connections(&mut self) {
        self.tcp().connections.clear();
    }

    /// For `span`, these machines and the others cannot reach each other.
    pub(crate) fn cut_off(&mut self, machines: &[MachineId], span: Duration) {
        self.cut(Cut::Apart(machines.iter().copied().collect()), span);
    }

    /// This replaces any earlier cut.
    pub fn cut(&mut self, cut: Cut, span: Duration) {
        self.note(format_args!("a cut for {span:?}: {cut:?}"));
        self.tcp().cut = Some(cut);
        self.tcp().cut_until = self.now + span;
    }

    fn is_cut(&self, one: MachineId, other: MachineId) -> bool {
        let tcp = self.network.tcp.as_ref().filter(|tcp| self.now < tcp.cut_until);
        tcp.and_then(|tcp| tcp.cut.as_ref()).is_some_and(|cut| match cut {
            Cut::Apart(side) => side.contains(&one) != side.contains(&other),
            &Cut::Sites([a, b]) => [[a, b], [b, a]].contains(&[self.site(one), self.site(other)]),
            Cut::Pairs(pairs) => pairs.contains(&[one, other]) || pairs.contains(&[other, one]),
        })
    }

    pub(super) fn send_over_tcp(&mut self, envelope: Envelope) -> Option<Slot> {
        let Envelope { from, to, lane, .. } = envelope;
        let one_way = self.least_delay(from, to);
        let on_lines = self.cross_lines(&envelope, Duration::ZERO)? - self.now;
        let jittery_way = self.cross_links(from, to, self.now) - self.now;
        let is_cut = self.is_cut(from, to);
        let tcp = self.network.tcp.as_mut()?;
        let cut_until = if is_cut { tcp.cut_until } else { self.now };
        let connection = tcp.connections.entry((from.min(to), from.max(to), lane)).or_default();
        let Some(departure) = connection.departure(self.now, 2 * one_way, cut_until) else {
            self.trace_packet(&envelope, format_args!("cut off"));
            return None;
        };

        let stream = &mut connection.streams[usize::from(from < to)];
        let jitter = Duration::from_micros(self.dice.among(0..=MOST_JITTER_MICROS) as u64);
        let mut losses = 0;
        while tcp.losses.get(&from).is_some_and(|&loss| self.dice.chance(loss)) {
            losses += 1;
        }
        let arrival = departure + on_lines + timeouts(losses, one_way) + jittery_way + jitter;
        if losses == 0 {
            stream.hasten(departure, one_way, self.now, &mut self.schedule);
        }
        stream.last_arrival = stream.last_arrival.max(arrival);
        let at = stream.last_arrival;
        let slot = self.schedule.plan(at, WorldEvent::Arrival(envelope));
        if losses > 0 || !stream.held_up.is_empty() {
            stream.held_up.push(HeldUp { slot, arrival, losses, sent_at: departure });
        }
        if let Some(WorldEvent::Arrival(envelope)) = self.schedule.get(slot) {
            self.trace_packet(envelope, format_args!("due {:.6}", at.as_secs_f64()));
        }
        Some(slot)
    }

    /// How long a datagram and its echo would take now, without any queue. Gives `None` if there would be no echo.
    pub(crate) fn ping(&mut self, from: MachineId, to: MachineId, dice: &mut Dice) -> Option<Duration> {
        let mut time = self.after_stall(from, self.now);
        if from != to {
            for (sender, receiver) in [(from, to), (to, from)] {
                let tcp = self.network.tcp.as_ref()?;
                let is_lost = tcp.losses.get(&sender).is_some_and(|&loss| dice.chance(loss));
                let is_deaf = self.process(receiver).is_none() || self.is_paused(receiver);
                if is_lost || is_deaf || self.is_cut(sender, receiver) {
                    return None;
                }
                let arrival = self.cross_links(sender, receiver, time);
                time = self.after_stall(receiver, arrival);
            }
        }
        Some(time - self.now)
    }

    /// When a packet arrives that leaves at `departure`, and meets no queue.
    fn cross_links(&mut self, from: MachineId, to: MachineId, departure: Duration) -> Duration {
        let at_the_far_link = self.after_hold(from, departure) + self.least_delay(from, to);
        self.after_hold(to, at_the_far_link)
    }

    fn tcp(&mut self) -> &mut Tcp {
        self.network.tcp.as_mut().expect("the world uses TCP")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When packets leave that are sent at these milliseconds, with a round trip of 20 ms and a cut from 1,000 on.
    fn departures(cut_until: u64, sent: &[u64]) -> Vec<Option<u128>> {
        let mut connection = Connection::default();
        let leave = |&now: &u64| {
            let cut_until = if now < 1000 { 0 } else { cut_until };
            let [now, round_trip, cut_until] = [now, 20, cut_until].map(Duration::from_millis);
            connection.departure(now, round_trip, cut_until).map(|at| at.as_millis())
        };
        sent.iter().map(leave).collect()
    }

    #[test]
    fn a_short_cut_delays_packets_until_a_retransmission() {
        let left = departures(1300, &[0, 100, 1000, 1400, 1700]);
        assert_eq!(left, [Some(20), Some(100), Some(1660), Some(1660), Some(1700)]);
    }

    #[test]
    fn a_long_cut_loses_packets_until_a_dial_gets_through() {
        let left = departures(3500, &[0, 1000, 2900, 3000, 3550, 3700]);
        assert_eq!(left, [Some(20), None, None, Some(3620), Some(3620), Some(3700)]);
    }
}
