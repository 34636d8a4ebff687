//! Counts what passes each machine's link, by the kind of message.

use std::collections::BTreeMap;

use torc_protocol::Kind;

use super::{Envelope, MachineId, World};

/// What Ethernet, IP and TCP add to each `PAYLOAD_BYTES`, and what TLS and the transport add to each packet.
const HEADER_BYTES: usize = 66;
const PAYLOAD_BYTES: usize = 1448;
const FRAME_BYTES: usize = 26;

#[derive(Default)]
pub struct LinkUse {
    pub sent: OneWay,
    pub received: OneWay,
}

#[derive(Default)]
pub struct OneWay {
    pub packets: usize,
    /// By their first messages.
    pub packets_by_kind: BTreeMap<Kind, usize>,
    /// With all headers.
    pub bytes: usize,
    /// The number of messages of each kind, and their own bytes before their packets were compressed.
    pub kinds: BTreeMap<Kind, (usize, usize)>,
}

impl World {
    pub(crate) fn begin_counting_bytes(&mut self) {
        self.network.link_use = Some(BTreeMap::new());
    }

    pub(crate) fn end_counting_bytes(&mut self) -> BTreeMap<MachineId, LinkUse> {
        self.network.link_use.take().unwrap_or_default()
    }

    pub(super) fn count_bytes(&mut self, envelope @ Envelope { from, to, packet, .. }: &Envelope) {
        let Some(links) = &mut self.network.link_use else { return };
        let bytes = FRAME_BYTES + envelope.bytes_on_link(self.spec.tuning.packing);
        let messages = packet.sizes();
        let add = |way: &mut OneWay| {
            way.packets += 1;
            messages.iter().take(1).for_each(|&(kind, _)| *way.packets_by_kind.entry(kind).or_default() += 1);
            way.bytes += bytes + HEADER_BYTES * bytes.div_ceil(PAYLOAD_BYTES);
            for &(kind, size) in &messages {
                let (count, bytes) = way.kinds.entry(kind).or_default();
                (*count, *bytes) = (*count + 1, *bytes + size);
            }
        };
        add(&mut links.entry(*from).or_default().sent);
        add(&mut links.entry(*to).or_default().received);
    }
}
