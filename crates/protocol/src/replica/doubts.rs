//! The keys whose replicas a recovery of disk format 10 may have left different.
//!
//! That aborted transactions which an absent member may have applied. The others noted the keys as *doubts*. Nothing takes a version
//! back, but a later one outranks it. So a member with a doubt writes the key anew as it has it, and until then lets nobody read it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use super::mvcc::versions;
use super::participant::Participant;
use super::replicas::Replicas;
use crate::io::Io;
use crate::types::{Change, Direction, Instant, Key, KeyRange, LEAP, Table, Timestamp, decode};
use crate::wire::{Keys, Request, Row};

const PREFIX: &[u8] = b"doubt/";
const PREFIX_END: &[u8] = b"doubt0";
const KEYS_AT_ONCE: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Doubts {
    /// The version in question is not later than the timestamp.
    all: BTreeMap<Key, Timestamp>,
    /// The keys that have yet to have their turn. A segment that is down must not keep the others waiting.
    queue: Vec<Key>,
    pub being_rewritten: BTreeSet<Key>,
}

impl Doubts {
    pub(super) fn load(io: &Io) -> Self {
        let mut doubts = Self::default();
        io.disk.store().scan(
            Table::Meta,
            PREFIX,
            Some(PREFIX_END),
            Direction::Ascending,
            &mut |row, up_to| {
                doubts.all.insert(Key::copy_from_slice(&row[PREFIX.len()..]), decode(up_to));
                ControlFlow::Continue(())
            },
        );
        doubts
    }

    /// Whether the request, for the segment at `key`, reads a key in doubt.
    pub(super) fn bear_on(&self, key: &Key, request: &Request) -> bool {
        let is_in = |range: &KeyRange| {
            self.all.range(range.start.clone()..).next().is_some_and(|(key, _)| range.contains(key))
        };
        !self.all.is_empty()
            && match request.traits().keys {
                Keys::One => self.all.contains_key(key),
                Keys::Slices(slices) => slices.iter().any(|slice| slice.limit > 0 && is_in(&slice.range)),
                Keys::Range(range) => is_in(range),
                Keys::Unnamed | Keys::Part(_) | Keys::Writes(_) | Keys::Rows(_) => false,
            }
    }

    /// For the first era, whose time leaps only in a recovery of disk format 10. An intent from before that may yet be aborted.
    pub fn note_intents_from_before_a_leap(
        &mut self,
        io: &mut Io,
        participant: &Participant,
        started_at: Instant,
    ) {
        let now = participant.ceiling;
        let loaded = participant.intents.iter().filter(|it| it.arrived <= started_at);
        for write in loaded.filter(|it| it.id.at + LEAP / 2 < now).flat_map(|it| &it.part.writes) {
            self.all.entry(write.key.clone()).or_insert_with(|| {
                io.disk.write(vec![Change::put(Table::Meta, [PREFIX, &write.key].concat(), &now)]);
                now
            });
        }
    }

    /// Runs at every tick. Ends the doubts that are settled, and gives the keys to write now, each with its row if it exists.
    pub fn settle(
        &mut self,
        io: &mut Io,
        participant: &Participant,
        replicas: &mut Replicas,
    ) -> Vec<(Key, Option<Row>)> {
        let Doubts { all, queue, being_rewritten } = self;
        if queue.is_empty() {
            queue.extend(all.keys().cloned());
        }
        let mut due = Vec::new();
        for key in queue.split_off(queue.len().saturating_sub(KEYS_AT_ONCE - being_rewritten.len())) {
            let (up_to, newest) = (all[&key], participant.newest(io, &key));
            let replica = replicas.get_mut(&key).filter(|it| it.is_holding(io));
            let Some(replica) = replica.filter(|_| newest.is_none_or(|it| it.at <= up_to)) else {
                io.disk.write(vec![Change::Delete { table: Table::Meta, key: [PREFIX, &key].concat() }]);
                all.remove(&key);
                continue;
            };
            replica.last_activity_ts = replica.last_activity_ts.max(up_to);
            if replica.is_voting(io)
                && replica.watermarks.resolved_ts >= up_to
                && being_rewritten.insert(key.clone())
            {
                let live = newest.filter(|it| it.is_live());
                due.push((key.clone(), live.and_then(|it| versions::exact(io.disk.store(), key, it.at))));
            }
        }
        due
    }
}
