//! Lines of limited bandwidth between a machine and the network.
//!
//! Bulk packets queue behind each other. The others have connections of their own, which TCP gives their share of the line
//! at once, so they queue only among themselves and put the bulk packets off.

use std::collections::BTreeMap;
use std::time::Duration;

use postcard::experimental::serialized_size;
use torc_protocol::ReplyKind;
use torc_protocol::config::Tuning;

use super::{Envelope, MachineId, World};

#[derive(Default)]
pub(super) struct Lines {
    by_machine: BTreeMap<MachineId, Line>,
    /// If set, each chunk counts this many times its bytes, as it would have with chunks of the default size.
    chunk_scale: Option<u64>,
    /// By sender, receiver and whether they are bulk packets. A connection keeps its order.
    last_arrivals: BTreeMap<(MachineId, MachineId, bool), Duration>,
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
}

impl Queue {
    /// When a packet has passed that needs the line for `span`.
    fn pass(&mut self, now: Duration, span: Duration, bulk: bool) -> Duration {
        let is_shared = self.bulk_until > now;
        if bulk {
            self.bulk_until = self.bulk_until.max(self.busy_until).max(now) + span;
            return self.bulk_until;
        }
        if is_shared {
            self.bulk_until += span;
        }
        self.busy_until = self.busy_until.max(now) + if is_shared { 2 * span } else { span };
        self.busy_until
    }
}

impl Lines {
    /// When a packet arrives that would take `delay` if no line were limited.
    pub fn arrival(&mut self, envelope: &Envelope, now: Duration, delay: Duration) -> Duration {
        let &Envelope { from, to, bulk, ref packet } = envelope;
        if !self.by_machine.contains_key(&from) && !self.by_machine.contains_key(&to) {
            return now + delay;
        }
        let scale = self.chunk_scale.filter(|_| bulk && envelope.carries(ReplyKind::Chunk)).unwrap_or(1);
        let bytes = scale * serialized_size(packet).expect("a packet can be encoded") as u64;
        let mut passed = now;
        for id in [from, to] {
            if let Some(line) = self.by_machine.get_mut(&id) {
                line.bytes += bytes;
                let span = Duration::from_micros(8_000_000 * bytes / line.bits_a_second);
                let queue = if id == from { &mut line.outgoing } else { &mut line.incoming };
                passed = passed.max(queue.pass(now, span, bulk));
            }
        }
        let last = self.last_arrivals.entry((from, to, bulk)).or_default();
        *last = (passed + delay).max(*last);
        *last
    }
}

impl World {
    /// From now on the machine sends at most this much, and receives at most as much.
    pub fn limit_line(&mut self, id: MachineId, bits_a_second: u64) {
        self.note(format_args!("{id:?} has a line of {bits_a_second} bit/s"));
        let line = Line { bits_a_second, outgoing: Queue::default(), incoming: Queue::default(), bytes: 0 };
        self.network.lines.by_machine.insert(id, line);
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
