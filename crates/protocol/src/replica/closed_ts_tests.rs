//! The closed timestamp comes from the index of locks. It must be what a walk over all the intents would find.

use std::net::Ipv4Addr;

use fastrand::Rng;

use super::participant::Participant;
use crate::io::{Disk, Io};
use crate::types::config::Tuning;
use crate::types::memory_store::Memory;
use crate::types::{Incarnation, Instant, Key, KeyRange, LeaseId, NodeId, Peer, Sender, Timestamp};
use crate::wire::{Epoch, Intent, Observation, TaskId, TxnId, TxnPart, Write};

const KEYS: u8 = 12;
/// Later than every transaction here.
const NOW: Timestamp = Timestamp(1000);

fn key(index: u8) -> Key {
    vec![b'a' + index].into()
}

fn any_range(rng: &mut Rng) -> KeyRange {
    let start = rng.u8(..KEYS);
    KeyRange::new(key(start), key(rng.u8(start + 1..=KEYS)))
}

fn start() -> (Io, Participant) {
    let peer = Peer { id: NodeId(0), address: (Ipv4Addr::LOCALHOST, 0).into() };
    let me = Sender { peer, incarnation: Incarnation(1) };
    let disk = Disk::new(Box::new(Memory::default()), None, me.incarnation);
    let mut io =
        Io::new(me, Tuning::default(), Rng::with_seed(0), disk, TaskId(0), Instant(0), Timestamp::ZERO);
    let mut participant = Participant::load(&mut io);
    participant.mark(&mut io, NOW);
    let written = io.disk.unsynced().expect("the ceiling has been logged");
    io.disk.note_synced(io.now, written);
    (io, participant)
}

/// The same for the same `at`. Some only read, and some only lock roots.
fn transaction(at: u64) -> Intent {
    let mut rng = Rng::with_seed(at);
    let mut some_keys = || Vec::from_iter((0..KEYS).filter(|_| rng.u8(..8) == 0).map(key));
    let read = |key: Key| Observation { range: KeyRange::single(&key), rows: Vec::new() };
    let reads = some_keys().into_iter().map(read).collect();
    let writes = some_keys().into_iter().map(|key| Write::new(key, LeaseId::NONE, None)).collect();
    Intent {
        id: TxnId { at: Timestamp(at), nonce: 0 },
        anchor: key(0),
        coordinator: None,
        epoch: Epoch::default(),
        part: TxnPart { roots: some_keys(), ..TxnPart::whole(reads, writes) },
        stamper: None,
        is_revocable: false,
        earliest: Timestamp(at + 100).into(),
        first_tried: Timestamp::ZERO,
        arrived: Instant(0),
        has_blocked: false,
        expired: false,
    }
}

#[test]
fn the_closed_timestamp_lies_just_below_the_oldest_intent_that_writes_in_the_range() {
    for seed in 0..100 {
        let (mut rng, (mut io, mut participant)) = (Rng::with_seed(seed), start());
        for _ in 0..200 {
            let (intent, range) = (transaction(seed * 8 + rng.u64(1..=8)), any_range(&mut rng));
            match rng.u8(..8) {
                0..=2 => participant.intents.insert(&mut io, intent.within(&range)),
                3..=5 => _ = io.disk.write(participant.intents.take(intent.id, &range).1),
                6 => participant.intents.forget_earliest(intent.id),
                _ => participant.intents.mark_expired(intent.id),
            }
            let range = any_range(&mut rng);
            let writes_there = |intent: &&Intent| intent.part.written_keys().any(|key| range.contains(key));
            let oldest = participant.intents.iter().find(writes_there);
            let expected = oldest.map_or(NOW, |intent| intent.id.at.previous());
            assert_eq!(participant.closed_ts(&mut io, &range).min(NOW), expected, "seed {seed}");
        }
    }
}
