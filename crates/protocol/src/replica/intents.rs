//! Prepared transactions and the locks that they hold. An intent is on disk before its vote leaves.

use std::collections::{BTreeMap, btree_map};
use std::fmt;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::versions::size_of_row;
use super::{Row, Stamper};
use crate::identity::Peer;
use crate::keys::{Direction, Key, KeyRange, Value};
use crate::runtime::Context;
use crate::segment::Epoch;
use crate::store::{Change, Table, decode};
use crate::time::{Instant, Timestamp};

/// Names one attempt to commit; a retry takes a new id. If it commits, it does so above `at`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TxnId {
    pub at: Timestamp,
    pub nonce: u64,
}

impl fmt::Debug for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "txn:{}/{:04x}", self.at.0, self.nonce >> 48)
    }
}

/// A range that a transaction read, with the versions that it found there, in key order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Observation {
    pub range: KeyRange,
    pub rows: Vec<Row>,
}

/// A new value for a key, or with none its deletion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Write {
    pub key: Key,
    pub value: Option<Value>,
}

impl Write {
    pub fn weigh(writes: &[Write]) -> usize {
        writes.iter().map(|write| size_of_row(&write.key, write.value.as_deref().unwrap_or_default())).sum()
    }
}

/// What a transaction reads and writes within `scope`. The writes are in key order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Share {
    pub scope: KeyRange,
    pub reads: Vec<Observation>,
    pub writes: Vec<Write>,
}

impl Share {
    pub fn weight(&self) -> usize {
        let read = |read: &Observation| 2 * read.range.start.len() + Row::weigh(&read.rows);
        Write::weigh(&self.writes) + self.reads.iter().map(read).sum::<usize>()
    }

    pub fn within(&self, range: &KeyRange) -> Share {
        let rows = |rows: &[Row]| rows.iter().filter(|row| range.contains(&row.key)).cloned().collect();
        let clip =
            |read: &Observation| Observation { range: read.range.intersect(range), rows: rows(&read.rows) };
        Share {
            scope: self.scope.intersect(range),
            reads: self.reads.iter().filter(|read| read.range.overlaps(range)).map(clip).collect(),
            writes: self.writes.iter().filter(|write| range.contains(&write.key)).cloned().collect(),
        }
    }

    /// For a share that was not read beforehand: every key that it locks.
    pub fn blind_keys(&self) -> impl Iterator<Item = &Key> {
        self.writes.iter().map(|write| &write.key).chain(self.reads.iter().map(|read| &read.range.start))
    }

    pub fn writes_in(&self, ranges: &[KeyRange]) -> bool {
        ranges.iter().any(|range| {
            range.overlaps(&self.scope) && self.writes.iter().any(|row| range.contains(&row.key))
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub id: TxnId,
    /// The replicas of this key are the transaction's managers.
    pub home: Key,
    #[serde(skip)]
    pub coordinator: Option<Peer>,
    /// The epoch in which it was prepared.
    pub epoch: Epoch,
    pub share: Share,
    pub stamper: Stamper,
    /// If this replica's word goes into its timestamp, that will be no lower. Zero when unknown.
    #[serde(skip)]
    pub earliest: Timestamp,
    #[serde(skip)]
    pub arrived: Instant,
    /// Its managers have forgotten it, so only levelling can tell whether it committed.
    #[serde(skip)]
    pub expired: bool,
}

/// A node holds one intent for each of its segments that a transaction touches.
pub(crate) type IntentKey = (TxnId, Key);

/// The holders of each key's lock.
type Locks = BTreeMap<Key, SmallVec<[TxnId; 1]>>;

fn take_lock(locks: &mut Locks, key: &Key, id: TxnId) {
    let holders = locks.entry(key.clone()).or_default();
    holders.extend((!holders.contains(&id)).then_some(id));
}

fn release_lock(locks: &mut Locks, key: &Key, id: TxnId) {
    if let btree_map::Entry::Occupied(mut holders) = locks.entry(key.clone()) {
        holders.get_mut().retain(|holder| *holder != id);
        if holders.get().is_empty() {
            holders.remove();
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Intents {
    intents: BTreeMap<IntentKey, Intent>,
    /// Inherited intents may conflict with each other, so even a write lock can have several holders.
    write_locks: Locks,
    key_read_locks: Locks,
    range_read_locks: Vec<(KeyRange, TxnId)>,
}

impl Intents {
    pub fn load(cx: &Context) -> Self {
        let mut intents = Self::default();
        cx.disk.store().scan(Table::Intents, &[], None, Direction::Ascending, &mut |_, record| {
            intents.index(Intent { arrived: cx.now, ..decode(record) });
            ControlFlow::Continue(())
        });
        intents
    }

    pub fn len(&self) -> usize {
        self.intents.len()
    }

    /// Oldest timestamp first.
    pub fn iter(&self) -> impl Iterator<Item = &Intent> {
        self.intents.values()
    }

    pub fn from(&self, first: IntentKey) -> impl Iterator<Item = &Intent> {
        self.intents.range(first..).map(|(_, intent)| intent)
    }

    pub fn of(&self, id: TxnId) -> impl Iterator<Item = &Intent> {
        self.from((id, Key::new())).take_while(move |intent| intent.id == id)
    }

    pub fn of_mut(&mut self, id: TxnId) -> impl Iterator<Item = &mut Intent> {
        let onward = self.intents.range_mut((id, Key::new())..).map(|(_, intent)| intent);
        onward.take_while(move |intent| intent.id == id)
    }

    pub fn mark_expired(&mut self, id: TxnId) {
        self.of_mut(id).for_each(|intent| intent.expired = true);
    }

    /// The intent behind each write lock in `range`.
    pub fn writers_in<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a Intent> {
        let locks = self.write_locks.range::<Key, _>(range.bounds());
        locks.flat_map(|(key, holders)| self.behind(key, holders))
    }

    pub fn writers_of<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = &'a Intent> {
        self.behind(key, self.write_locks.get(key).map_or(&[], |holders| holders))
    }

    fn behind<'a>(&'a self, key: &'a Key, holders: &'a [TxnId]) -> impl Iterator<Item = &'a Intent> {
        holders.iter().filter_map(|id| self.of(*id).find(|intent| intent.share.scope.contains(key)))
    }

    /// Whether `share` conflicts with the locks of a transaction other than `id`.
    pub fn blocks(&self, id: TxnId, share: &Share) -> bool {
        let is_in = |locks: &Locks, key: &Key| locks.get(key).is_some_and(|holders| holders[..] != [id]);
        let is_locked = |key: &Key| {
            is_in(&self.write_locks, key)
                || is_in(&self.key_read_locks, key)
                || self.range_read_locks.iter().any(|(range, reader)| *reader != id && range.contains(key))
        };
        share.reads.iter().any(|read| self.writers_in(&read.range).any(|writer| writer.id != id))
            || share.writes.iter().any(|write| is_locked(&write.key))
    }

    /// Adds whatever part of the intent is not here yet.
    pub fn insert(&mut self, cx: &mut Context, intent: Intent) {
        let held =
            self.of(intent.id).map(|held| &held.share.scope).find(|held| held.overlaps(&intent.share.scope));
        if let Some(held) = held {
            return intent.without(&held.clone()).for_each(|rest| self.insert(cx, rest));
        }
        cx.disk.write(vec![Change::put(Table::Intents, intent.place(), &intent)]);
        self.index(intent);
    }

    /// Takes out what `id` holds within `range`. The caller must apply the writes, if it is going
    /// to, before it writes the returned deletions.
    pub fn take(&mut self, id: TxnId, range: &KeyRange) -> (Vec<Intent>, Vec<Change>) {
        let keys: Vec<IntentKey> =
            self.of(id).filter(|held| held.share.scope.overlaps(range)).map(Intent::key).collect();
        let (mut taken, mut batch) = (Vec::new(), Vec::new());
        for mut intent in keys.iter().filter_map(|key| self.intents.remove(key)).collect::<Vec<_>>() {
            self.unindex(&intent);
            batch.push(Change::Delete { table: Table::Intents, key: intent.place() });
            if !range.covers(&intent.share.scope) {
                for rest in intent.without(range) {
                    batch.push(Change::put(Table::Intents, rest.place(), &rest));
                    self.index(rest);
                }
                intent.share = intent.share.within(range);
            }
            taken.push(intent);
        }
        (taken, batch)
    }

    fn index(&mut self, intent: Intent) {
        let id = intent.id;
        intent.share.writes.iter().for_each(|write| take_lock(&mut self.write_locks, &write.key, id));
        for Observation { range, .. } in &intent.share.reads {
            match range.only_key() {
                Some(key) if self.write_locks.get(key).is_some_and(|holders| holders.contains(&id)) => {}
                Some(key) => take_lock(&mut self.key_read_locks, key, id),
                None => self.range_read_locks.push((range.clone(), id)),
            }
        }
        self.intents.insert(intent.key(), intent);
    }

    fn unindex(&mut self, intent: &Intent) {
        let Intent { id, share, .. } = intent;
        for row in &share.writes {
            release_lock(&mut self.write_locks, &row.key, *id);
        }
        for key in share.reads.iter().filter_map(|read| read.range.only_key()) {
            release_lock(&mut self.key_read_locks, key, *id);
        }
        self.range_read_locks.retain(|(range, reader)| reader != id || !share.scope.covers(range));
    }
}

impl Intent {
    pub fn key(&self) -> IntentKey {
        (self.id, self.share.scope.start.clone())
    }

    pub fn within(&self, range: &KeyRange) -> Intent {
        Intent {
            home: self.home.clone(),
            stamper: self.stamper.clone(),
            share: self.share.within(range),
            ..*self
        }
    }

    fn without(&self, range: &KeyRange) -> impl Iterator<Item = Intent> + use<> {
        let rests = self.share.scope.without(range).map(|rest| self.within(&rest));
        rests
            .filter(|rest| !rest.share.reads.is_empty() || !rest.share.writes.is_empty())
            .collect::<Vec<_>>()
            .into_iter()
    }

    fn place(&self) -> Vec<u8> {
        [&self.id.at.0.to_be_bytes()[..], &self.id.nonce.to_be_bytes(), &self.share.scope.start].concat()
    }
}
