//! Prepared transactions and the locks that they hold. An intent is on disk before its vote leaves.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use smallvec::SmallVec;

use super::table::{Lock, Locks};
use crate::io::Io;
use crate::types::store::encode;
use crate::types::{
    Bug, Change, Direction, Incarnation, Key, KeyRange, Sender, Source, Table, Timestamp, Value, decode,
    encoded_size,
};
use crate::wire::{Intent, IntentKey, Observation, Prepare, Residue, Stamper, TxnId, TxnPart, View, Write};

/// The keys of all of one transaction's intents.
fn of(id: TxnId) -> Range<IntentKey> {
    let next =
        id.nonce.checked_add(1).map_or(TxnId { at: id.at.next(), nonce: 0 }, |nonce| TxnId { nonce, ..id });
    (id, Key::new())..(next.max(id), Key::new())
}

#[derive(Debug, Default)]
pub(crate) struct Intents {
    /// Boxed, because the tree moves its values at each change.
    intents: BTreeMap<IntentKey, Box<Intent>>,
    /// Those of them that have expired, which are seldom any.
    expired: BTreeSet<IntentKey>,
    /// The revocable ones that this run has held undivided ever since it granted them, each with the timestamp of that.
    confirmable: BTreeMap<IntentKey, Timestamp>,
    write_locks: Locks,
    range_write_locks: Vec<(KeyRange, Lock)>,
    intention_locks: Locks,
    read_locks: ReadLocks,
    /// The intents that write, each with the group in which this run has granted it. Residues that differ in their low bits
    /// cannot overlap, so each prepare looks at few.
    residue_locks: BTreeMap<ResidueBucket, BTreeMap<IntentKey, Option<GroupDigest>>>,
    last_stamper: Option<Arc<Sender>>,
}

#[derive(Debug, Default)]
struct ReadLocks {
    keys: Locks,
    ranges: Vec<(KeyRange, TxnId)>,
    /// The intents that have let go of theirs.
    released: BTreeSet<IntentKey>,
}

impl ReadLocks {
    fn release(&mut self, Intent { id, part, .. }: &Intent) {
        for key in part.reads.iter().filter_map(|read| read.range.only_key()) {
            self.keys.release(key, *id);
        }
        self.ranges.retain(|(range, reader)| reader != id || !part.scope.covers(range));
    }
}

type ResidueBucket = (u16, Option<(Incarnation, Residue)>);
type GroupDigest = u64;

fn group_digest(view: &View) -> GroupDigest {
    view.peers().fold(0, |digest, peer| digest ^ peer.id.0)
}

fn residue_bucket(id: TxnId, stamper: &Stamper) -> ResidueBucket {
    (id.residue().low_bits(), stamper.map(|stamper| (stamper.incarnation, id.residue())))
}

impl Intents {
    pub fn load(io: &Io) -> Self {
        let mut intents = Self::default();
        io.disk.store().scan(Table::Intents, &[], None, Direction::Ascending, &mut |_, record| {
            intents.index(Intent { arrived: io.now, ..Intent::from_record(record) });
            ControlFlow::Continue(())
        });
        intents
    }

    pub fn len(&self) -> usize {
        self.intents.len()
    }

    /// Oldest timestamp first.
    pub fn iter(&self) -> impl Iterator<Item = &Intent> {
        self.intents.values().map(Box::as_ref)
    }

    pub fn from(&self, first: IntentKey) -> impl Iterator<Item = &Intent> {
        self.intents.range(first..).map(|(_, intent)| &**intent)
    }

    pub fn of(&self, id: TxnId) -> impl Iterator<Item = &Intent> {
        self.intents.range(of(id)).map(|(_, intent)| &**intent)
    }

    pub fn expired(&self) -> impl Iterator<Item = &Intent> {
        self.expired.iter().map(|key| &*self.intents[key])
    }

    pub fn mark_expired(&mut self, id: TxnId) {
        for (key, intent) in self.intents.range_mut(of(id)) {
            intent.expired = true;
            self.expired.insert(key.clone());
        }
    }

    pub fn note_blocking(&mut self, id: TxnId) {
        self.intents.range_mut(of(id)).for_each(|(_, intent)| intent.has_blocked = true);
    }

    pub fn stamper_of(&self, id: TxnId) -> Stamper {
        self.of(id).next()?.stamper
    }

    /// Notes that the transaction cannot commit below `earliest`.
    pub fn raise_earliest(&mut self, id: TxnId, earliest: Timestamp) {
        self.intents.range_mut(of(id)).for_each(|(_, it)| it.earliest.set(it.earliest.get().max(earliest)));
    }

    /// The same for every intent that `which` picks.
    pub fn raise_earliest_of_all(&mut self, which: impl Fn(&Intent) -> bool, earliest: Timestamp) {
        let picked = self.intents.values_mut().filter(|intent| which(intent));
        picked.for_each(|it| it.earliest.set(it.earliest.get().max(earliest)));
    }

    /// Has every reader wait for the transaction, whatever this replica has proposed for it.
    pub fn forget_earliest(&mut self, id: TxnId) {
        self.intents.range_mut(of(id)).for_each(|(_, intent)| intent.earliest.set(Timestamp::ZERO));
    }

    /// The writers that a snapshot of `range` has to reckon with. They include all who write under a cover whose root
    /// lies there.
    pub fn writers_in<'a>(&'a self, range: &KeyRange) -> impl DoubleEndedIterator<Item = &'a Lock> + use<'a> {
        self.write_locks_in(range).chain(self.intention_locks.within(range))
    }

    /// Only the writers that change keys in `range`.
    pub fn write_locks_in<'a>(
        &'a self,
        range: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = &'a Lock> + use<'a> {
        self.write_locks.within(range).chain(self.range_locks_over(range))
    }

    /// Those of them that write whole ranges.
    pub fn range_locks_over(&self, range: &KeyRange) -> Vec<&Lock> {
        self.range_write_locks
            .iter()
            .filter(|(locked, _)| locked.overlaps(range))
            .map(|(_, lock)| lock)
            .collect()
    }

    /// The others, each with the key that it locks.
    pub fn locked_keys_in<'a>(
        &'a self,
        range: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = (&'a Key, &'a Lock)> + use<'a> {
        self.write_locks.with_keys(range)
    }

    /// The single keys in `range` that an undecided writer may change at or below `at`.
    pub fn keys_written_by<'a>(
        &'a self,
        range: &KeyRange,
        at: Timestamp,
    ) -> impl Iterator<Item = &'a Key> + use<'a> {
        self.locked_keys_in(range).filter(move |(_, lock)| lock.earliest() <= at).map(|(key, _)| key)
    }

    /// Whether an undecided writer of a whole range may change some of `range` at or below `at`.
    pub fn is_range_written_by(&self, range: &KeyRange, at: Timestamp) -> bool {
        self.range_locks_over(range).iter().any(|lock| lock.earliest() <= at)
    }

    pub fn writers_of<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = &'a Lock> + Clone {
        let of_ranges = self.range_write_locks.iter().filter(|(range, _)| range.contains(key));
        self.write_locks.on(key).iter().chain(of_ranges.map(|(_, lock)| lock))
    }

    /// The most senior of the other transactions whose locks conflict with the prepare: when it was first tried, and its
    /// id.
    pub fn most_senior_in_the_way(&self, prepare: &Prepare) -> Option<(Timestamp, TxnId)> {
        let Prepare { id, part, reservation, .. } = prepare;
        let written = part.writes.iter().map(|Write { key, .. }| key);
        let on_keys = written.flat_map(|key| self.writers_of(key).chain(self.read_locks.keys.on(key)));
        let on_ranges =
            self.read_locks.ranges.iter().filter(|(range, _)| part.changed_key_in(range).is_some());
        let in_ranges = (part.ranges.iter())
            .flat_map(|it| self.write_locks_in(&it.range).chain(self.read_locks.keys.within(&it.range)));
        let against_writes =
            on_keys.chain(in_ranges).map(|lock| lock.id).chain(on_ranges.map(|&(_, reader)| reader));
        let writers = part.reads.iter().flat_map(|read| self.write_locks_in(&read.range)).map(|lock| lock.id);
        let others =
            writers.chain(against_writes).filter(|&holder| holder != *id && Some(holder) != *reservation);
        others
            .map(|holder| {
                (self.of(holder).map(|intent| intent.first_tried).min().unwrap_or_default(), holder)
            })
            .min()
    }

    /// A key of `part` at which another transaction's lock is in the way.
    pub fn contended_key<'a>(&self, id: TxnId, part: &'a TxnPart) -> Option<&'a Key> {
        let is_written = |key: &&Key| self.writers_of(key).any(|lock| lock.id != id);
        let is_read = |key: &&Key| self.read_locks.keys.on(key).iter().any(|lock| lock.id != id);
        let mut read = part.reads.iter().filter_map(|read| read.range.only_key());
        part.keys_of_writes().find(|key| is_written(key) || is_read(key)).or_else(|| read.find(is_written))
    }

    /// Whether the prepare writes, and could get the same timestamp as another writer of the segment. Other segments with
    /// the same members count too, since they fail together anyway. In a small ring, that is all of them.
    pub fn is_residue_taken(&self, io: &Io, prepare: &Prepare, view: &View) -> bool {
        let Prepare { id, part, stamper, .. } = prepare;
        if part.changed_key().is_none() || io.planted(Bug::ShareResidues) || io.planted(Bug::NoResidues) {
            return false;
        }
        let (low_bits, sequencer) = (id.residue().low_bits(), stamper.map(|it| it.incarnation));
        let buckets = self.residue_locks.range((low_bits, None)..(low_bits + 1, None));
        let mut rivals = buckets
            .filter(|((_, stamps), _)| {
                stamps.is_none_or(|(theirs, residue)| {
                    residue.overlaps(id.residue())
                        && Some(theirs) != sequencer
                        && !io.planted(Bug::ShareResiduesOfSequencers)
                })
            })
            .flat_map(|(_, holders)| holders);
        rivals.any(|(key @ (holder, _), group)| {
            holder != id
                && holder.residue().overlaps(id.residue())
                && (*group == Some(group_digest(view)) || self.intents[key].part.scope.overlaps(&view.range))
        })
    }

    pub fn note_granted_in(&mut self, view: &View, id: TxnId, stamper: &Stamper) {
        let holders = self.residue_locks.get_mut(&residue_bucket(id, stamper)).into_iter();
        for (_, group) in holders
            .flat_map(|holders| holders.range_mut(of(id)))
            .filter(|((_, start), _)| view.range.contains(start))
        {
            *group = Some(group_digest(view));
        }
    }

    /// Adds whatever part of the intent is not here yet.
    pub fn insert(&mut self, io: &mut Io, intent: Intent) {
        if io.planted(Bug::DropBareIntentionLock)
            && intent.part.changed_key().is_none()
            && intent.part.reads.is_empty()
        {
            return;
        }
        let held =
            self.of(intent.id).map(|held| &held.part.scope).find(|held| held.overlaps(&intent.part.scope));
        if let Some(held) = held {
            for rest in intent.without(&held.clone()) {
                self.insert(io, rest);
            }
            return;
        }
        io.disk.write(vec![intent.record()]);
        self.index(intent);
    }

    /// The same for one that a majority has to confirm before it commits.
    pub fn insert_revocable(&mut self, io: &mut Io, intent: Intent) {
        if !self.of(intent.id).any(|held| held.part.scope.overlaps(&intent.part.scope)) {
            self.confirmable.insert(intent.key(), intent.earliest.get());
        }
        self.insert(io, intent);
    }

    pub fn revocable_since(&self, key: &IntentKey) -> Option<Timestamp> {
        self.confirmable.get(key).copied()
    }

    pub fn revocable(&self) -> impl Iterator<Item = &Intent> {
        self.iter().filter(|intent| intent.is_revocable)
    }

    /// Lets go of the read locks of `id`'s intents that overlap `range`. That is not logged, so a restart takes them again.
    /// Returns whether they had any.
    pub fn release_reads(&mut self, id: TxnId, range: &KeyRange) -> bool {
        let before = self.read_locks.released.len();
        for (key, intent) in self.intents.range(of(id)).filter(|(_, held)| held.part.scope.overlaps(range)) {
            if self.read_locks.released.insert(key.clone()) {
                self.confirmable.remove(key);
                self.read_locks.release(intent);
            }
        }
        self.read_locks.released.len() > before
    }

    /// Takes out what `id` holds within `range`. The caller must apply the writes, if it is going
    /// to, before it writes the returned deletions.
    pub fn take(&mut self, id: TxnId, range: &KeyRange) -> (Vec<Intent>, Vec<Change>) {
        let keys: SmallVec<[IntentKey; 2]> =
            self.of(id).filter(|held| held.part.scope.overlaps(range)).map(Intent::key).collect();
        let mut taken = Vec::with_capacity(keys.len());
        let mut batch = Vec::new();
        let removed: SmallVec<[_; 2]> = keys.iter().filter_map(|key| self.intents.remove(key)).collect();
        for mut intent in removed {
            self.unindex(&intent);
            batch.push(Change::Delete { table: Table::Intents, key: intent.table_key() });
            if !range.covers(&intent.part.scope) {
                for rest in intent.without(range) {
                    batch.push(rest.record());
                    self.index(rest);
                }
                intent.part = intent.part.within(range);
            }
            taken.push(*intent);
        }
        (taken, batch)
    }

    fn index(&mut self, intent: Intent) {
        let id = intent.id;
        let lock = Lock::of(&intent, &mut self.last_stamper);
        intent.part.writes.iter().for_each(|write| self.write_locks.take(&write.key, &lock));
        intent.part.roots.iter().for_each(|root| self.intention_locks.take(root, &lock));
        self.range_write_locks.extend(intent.part.ranges.iter().map(|it| (it.range.clone(), lock.clone())));
        for Observation { range, .. } in &intent.part.reads {
            match range.only_key() {
                Some(key) if self.write_locks.on(key).iter().any(|holder| holder.id == id) => {}
                Some(key) => self.read_locks.keys.take(key, &lock),
                None => self.read_locks.ranges.push((range.clone(), id)),
            }
        }
        if intent.part.changed_key().is_some() {
            self.residue_locks
                .entry(residue_bucket(id, &intent.stamper))
                .or_default()
                .insert(intent.key(), None);
        }
        if intent.expired {
            self.expired.insert(intent.key());
        }
        self.intents.insert(intent.key(), Box::new(intent));
    }

    fn unindex(&mut self, intent: &Intent) {
        let key = intent.key();
        self.expired.remove(&key);
        self.confirmable.remove(&key);
        self.read_locks.released.remove(&key);
        let Intent { id, part, stamper, .. } = intent;
        if let Entry::Occupied(mut holders) = self.residue_locks.entry(residue_bucket(*id, stamper)) {
            holders.get_mut().remove(&key);
            if holders.get().is_empty() {
                holders.remove();
            }
        }
        for row in &part.writes {
            self.write_locks.release(&row.key, *id);
        }
        for root in &part.roots {
            self.intention_locks.release(root, *id);
        }
        self.read_locks.release(intent);
        self.range_write_locks.retain(|(range, lock)| lock.id != *id || !part.scope.covers(range));
    }
}

impl Intent {
    pub fn key(&self) -> IntentKey {
        (self.id, self.part.scope.start.clone())
    }

    pub fn within(&self, range: &KeyRange) -> Intent {
        let (anchor, earliest) = (self.anchor.clone(), self.earliest.clone());
        Intent { anchor, part: self.part.within(range), earliest, ..*self }
    }

    /// The last fields are left out where they say nothing, as they are in older records.
    pub fn encode(&self) -> Vec<u8> {
        let Intent {
            id, anchor, epoch, part: TxnPart { scope, reads, writes, roots, ranges }, stamper, ..
        } = self;
        let fields = (id, anchor, epoch, scope, reads, writes, roots, stamper);
        match self.is_revocable {
            // An older release takes the first flag as leave to discard the whole intent, and ignores the second.
            true if !self.part.only_reads() => encode(&(fields, ranges, false, true)),
            true => encode(&(fields, ranges, true)),
            false if ranges.is_empty() => encode(&fields),
            false => encode(&(fields, ranges)),
        }
    }

    fn record(&self) -> Change {
        Change::Put { table: Table::Intents, key: self.table_key(), value: self.encode().into() }
    }

    fn from_record(record: &[u8]) -> Self {
        const LEFT_OUT: &[u8] = &[0, 0, 0];
        let (
            id,
            anchor,
            epoch,
            scope,
            reads,
            writes,
            roots,
            stamper,
            ranges,
            [is_revocable, is_revocable_in_part],
        ) = decode(&[record, LEFT_OUT].concat());
        Self {
            id,
            anchor,
            coordinator: None,
            epoch,
            part: TxnPart { scope, reads, writes, roots, ranges },
            stamper,
            is_revocable: is_revocable || is_revocable_in_part,
            earliest: Default::default(),
            first_tried: Timestamp::ZERO,
            arrived: Default::default(),
            has_blocked: false,
            expired: false,
        }
    }

    /// Its bulk file ends its record, which has the same fields as on the wire in another order.
    pub fn logged_file(&self) -> Option<Source> {
        let length = self.part.file()?.bytes().len();
        let end = encoded_size(self);
        Source::of(Table::Intents, &self.table_key(), end - length..end)
    }

    /// Its writes, and where their values lie in its record.
    pub fn logged_writes(&self) -> impl Iterator<Item = (&Write, Option<Source>)> {
        let Intent { id, anchor, epoch, part: TxnPart { scope, reads, writes, .. }, .. } = self;
        let table_key = self.table_key();
        let mut end = encoded_size(&(id, anchor, epoch, scope, reads, writes.len()));
        writes.iter().map(move |write| {
            end += encoded_size(write);
            (
                write,
                Source::of(Table::Intents, &table_key, end - write.value.as_ref().map_or(0, Value::len)..end),
            )
        })
    }

    fn without(&self, range: &KeyRange) -> impl Iterator<Item = Intent> + use<> {
        let rests = self.part.scope.without(range).map(|rest| self.within(&rest));
        rests
            .filter(|rest| !rest.part.reads.is_empty() || !rest.part.only_reads())
            .collect::<Vec<_>>()
            .into_iter()
    }

    fn table_key(&self) -> Vec<u8> {
        [&self.id.at.0.to_be_bytes()[..], &self.id.nonce.to_be_bytes(), &self.part.scope.start].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Instant;
    use crate::types::LeaseId;
    use crate::wire::Epoch;

    #[test]
    fn an_intent_knows_where_its_values_lie() {
        let write = |size: usize| {
            Write::new(size.to_string().into(), LeaseId(7), Some(vec![size as u8; size].into()))
        };
        let deletion = Write::new("gone".into(), LeaseId::NONE, None);
        let writes = [deletion].into_iter().chain((0..200).map(|index| write(100 * index))).collect();
        let reads = vec![Observation { range: KeyRange::single(b"read"), rows: Vec::new() }];
        let intent = Intent {
            id: TxnId::default(),
            anchor: "anchor".into(),
            coordinator: None,
            epoch: Epoch::default(),
            part: TxnPart::whole(reads, writes),
            stamper: None,
            is_revocable: false,
            earliest: Default::default(),
            first_tried: Default::default(),
            arrived: Instant(0),
            has_blocked: false,
            expired: false,
        };
        let record = postcard::to_stdvec(&intent).unwrap();
        for (write, source) in intent.logged_writes().skip(4) {
            assert_eq!(Some(&record[source.unwrap().bytes]), write.value.as_deref());
        }
    }
}
