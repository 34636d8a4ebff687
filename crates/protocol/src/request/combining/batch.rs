//! Works out what some writes do in a row, each on the results of those before, as a pure function of the believed rows.

use std::collections::{BTreeMap, BTreeSet};

use super::queue::Writer;
use super::routing::MAX_WRITE_BYTES;
use super::rows::{BelievedRow, BelievedRows};
use crate::peers::ViewCache;
use crate::read::{Facts, Need};
use crate::request::evaluate::{AT_COMMIT, Evaluation, evaluate, evaluate_without, fact_about, settle};
use crate::types::reserved::CLIENT_KEYS;
use crate::types::{Detail, Key, KeyRange, Outcome, Refusal, Timestamp};
use crate::wire::{Decision, KeyMeta, MAX_BATCH, Observation, Row, TICK, TxnPart, Version, Write};

/// The write has to run by itself.
pub(super) struct Unsuited;

#[derive(Debug)]
struct Evaluated {
    result: Result<Outcome, Refusal>,
    collided_at: Option<Key>,
}

#[derive(Debug, Default)]
pub(super) struct Batch {
    members: Vec<Evaluated>,
    /// Each with the place of its member.
    writes: Vec<(usize, Write)>,
    bytes: usize,
    /// The last row of each written key, with the place of the member for whose revision `AT_COMMIT` stands there.
    written: BTreeMap<Key, (usize, BelievedRow)>,
    /// For each key's first write.
    key_metas: Vec<KeyMeta>,
    /// Every key that a member names or has needed.
    keys: BTreeSet<Key>,
    /// The keys whose values were needed and not known. The results mean nothing unless this is empty.
    pub unread: BTreeSet<Key>,
    /// The place of the first member whose counter or lease a recovery may have set back. It must run by itself, and read
    /// more, if the locks confirm the believed rows.
    pub set_back: Option<usize>,
    /// Whether `set_back` may miss one, since the view of some key was not known.
    pub lacked_a_view: bool,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn is_full(&self, max_bytes: usize) -> bool {
        self.len() == MAX_BATCH || self.bytes >= max_bytes
    }

    pub fn has_key(&self, key: &Key) -> bool {
        self.keys.contains(key)
    }

    /// Evaluates the write as the next member, and adds to its keys those that it turns out to need.
    pub fn add(
        &mut self,
        writer: &mut Writer,
        stored: &BelievedRows,
        views: &ViewCache,
    ) -> Result<(), Unsuited> {
        let place = self.len();
        let mut facts = Facts::new();
        let mut needs =
            Vec::from_iter(writer.keys.iter().map(|key| Need::all(KeyRange::single(key), Detail::Keys)));
        let (mut unread, mut collided_at) = (Vec::new(), None);
        let Evaluation { result, mut writes, key_metas, creates_leased_key, answer_bytes, .. } = loop {
            for need in needs {
                let key = need.range.only_key().expect("a combined write names only single keys");
                let row = self.row_for_next(key, stored);
                let (_, mut seen) = fact_about(key, row.as_ref().map(|row| row.version));
                if seen.newest > writer.request.first_tried && CLIENT_KEYS.contains(key) {
                    collided_at.get_or_insert_with(|| key.clone());
                }
                match row.filter(|row| row.version.is_live() && need.detail == Detail::Values) {
                    Some(BelievedRow { value: Some(value), .. }) => seen.rows[0].value = value,
                    Some(_) => unread.push(key.clone()),
                    None => {}
                }
                writer.add_key(key);
                facts.insert(need, seen);
            }
            let evaluation = evaluate(&writer.request.transaction, &facts);
            if evaluation.missing.is_empty() {
                break evaluation;
            }
            needs = evaluation.missing;
        };
        if result.is_err() {
            writes.clear();
        }
        let decision = Decision::Commit { at: AT_COMMIT, key_metas };
        let rows = Vec::from_iter(decision.rows(&writes));
        // A replica takes a put that follows a put for the key's next version.
        let creates_anew = |row: &Row| {
            row.version.generation == 1
                && self.written.get(&row.key).is_some_and(|(_, it)| it.version.is_live())
        };
        let bytes = Write::weigh(&writes);
        if creates_leased_key && result.is_ok()
            || bytes.max(answer_bytes) > MAX_WRITE_BYTES
            || rows.iter().any(creates_anew)
        {
            return Err(Unsuited);
        }
        self.lacked_a_view |= writer.keys.iter().any(|key| views.view_at(key).is_none());
        let was_recovered = |key: &Key| views.view_at(key).is_some_and(|it| !it.ancestry.gap().is_empty());
        let fares_otherwise = || {
            let transaction = &writer.request.transaction;
            let informed = evaluate_without(
                transaction,
                &facts,
                &Default::default(),
                Some(views),
                Timestamp::ZERO,
                Default::default(),
            );
            !informed.missing.is_empty() || informed.result.as_ref().err() != result.as_ref().err()
        };
        if writer.keys.iter().any(was_recovered) && fares_otherwise() {
            self.set_back.get_or_insert(place);
        }
        for Row { key, version, value } in rows {
            let is_first = self
                .written
                .insert(key.clone(), (place, BelievedRow { version, value: Some(value) }))
                .is_none();
            if is_first && version.is_live() && version.created != AT_COMMIT {
                self.key_metas.push(KeyMeta {
                    key: key.clone(),
                    created: version.created,
                    generation: version.generation,
                });
            }
            writer.add_key(&key);
        }
        writes.push(writer.request.ticket.tombstone());
        self.writes.extend(writes.into_iter().map(|write| (place, write)));
        self.bytes += bytes + answer_bytes / 4;
        self.keys.extend(writer.keys.iter().cloned());
        self.unread.extend(unread);
        self.members.push(Evaluated { result, collided_at });
        Ok(())
    }

    fn row_for_next(&self, key: &Key, stored: &BelievedRows) -> Option<BelievedRow> {
        match self.written.get(key) {
            Some((place, row)) => Some(written_at(row, AT_COMMIT - TICK * (self.len() - place) as u32)),
            None => stored.get(key).cloned(),
        }
    }

    fn ticks_early(&self, place: usize) -> u16 {
        (self.len() - 1 - place) as u16
    }

    /// What to lock, blindly.
    pub fn part(&self) -> TxnPart {
        let dated = |(place, write): &(usize, Write)| Write {
            ticks_early: self.ticks_early(*place),
            ..write.clone()
        };
        let mut writes = Vec::from_iter(self.writes.iter().map(dated));
        writes.sort_by(|a, b| a.key.cmp(&b.key));
        let only_read = self.keys.iter().filter(|key| !self.written.contains_key(*key));
        let reads = only_read.map(|key| Observation { range: KeyRange::single(key), rows: Vec::new() });
        TxnPart::whole(reads.collect(), writes)
    }

    /// Where its anchor may lie. That is `contended`, unless the members only read there and write other keys of clients.
    fn anchorage(&self, contended: &KeyRange) -> KeyRange {
        let writes_in = |range: &KeyRange| self.writes.iter().any(|(_, write)| range.contains(&write.key));
        if !writes_in(contended) && writes_in(&CLIENT_KEYS) { CLIENT_KEYS } else { contended.clone() }
    }

    /// How many members it has, without those at its end that write no possible anchor.
    pub fn up_to_last_writer_in(&self, contended: &KeyRange) -> usize {
        let anchorage = self.anchorage(contended);
        self.writes
            .iter()
            .rfind(|(_, write)| anchorage.contains(&write.key))
            .map_or(0, |(place, _)| place + 1)
    }

    /// It lies in `contended` if it can, so that no other segment's outage can leave that locked. An anchor has to be written at the commit
    /// timestamp, so a batch whose last member writes nothing there may lock, but not commit.
    pub fn anchor(&self, contended: &KeyRange) -> Key {
        let of_last = self.writes.iter().filter(|(place, _)| self.ticks_early(*place) == 0);
        let keys = of_last.map(|(_, write)| &write.key).chain(&self.keys);
        let anchorage = self.anchorage(contended);
        keys.min_by_key(|key| !anchorage.contains(key)).expect("it has a ticket").clone()
    }

    pub fn writes_last(&self, key: &Key) -> bool {
        self.written.get(key).is_some_and(|(place, _)| self.ticks_early(*place) == 0)
    }

    /// The places of the members that need room in any of these ranges.
    pub fn places_filling(&self, ranges: &[KeyRange]) -> BTreeSet<usize> {
        let fills =
            |write: &Write| write.needs_room() && ranges.iter().any(|range| range.contains(&write.key));
        self.writes.iter().filter(|(_, write)| fills(write)).map(|&(place, _)| place).collect()
    }

    /// Whether the locks and intents of `locked` will do for this batch.
    pub fn fits(&self, locked: &Batch) -> bool {
        self.writes == locked.writes && self.keys.is_subset(&locked.keys)
    }

    pub fn key_metas(&mut self) -> &[KeyMeta] {
        self.key_metas.sort_by(|a, b| a.key.cmp(&b.key));
        &self.key_metas
    }

    /// Gives each member's revision and result, and the first key at which it has met another writer.
    pub fn commit(
        self,
        at: Timestamp,
        stored: &mut BelievedRows,
    ) -> Vec<(Timestamp, Result<Outcome, Refusal>, Option<Key>)> {
        assert!(self.unread.is_empty());
        let first = at - TICK * self.ticks_early(0).into();
        let revision = |place: usize| first + TICK * place as u32;
        for (key, (place, row)) in self.written {
            stored.insert(key, written_at(&row, revision(place)));
        }
        let dated = |(place, Evaluated { result, collided_at })| {
            let at = revision(place);
            (at, Result::map(result, |mut outcome| outcome.take_committed_at(at)), collided_at)
        };
        self.members.into_iter().enumerate().map(dated).collect()
    }
}

fn written_at(BelievedRow { version, value }: &BelievedRow, at: Timestamp) -> BelievedRow {
    BelievedRow {
        version: Version { at, created: settle(version.created, at), ..*version },
        value: value.clone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::atomic::Atomic;
    use crate::types::{Instant, NodeId, Operation, Peer, Transaction};
    use crate::wire::{CallId, Caller, CombineRequest, TaskId, View};

    fn is_set_back(operation: Operation, written_at: u64) -> bool {
        let (mut views, mut view) = (ViewCache::default(), View::placeholder(KeyRange::ALL));
        view.ancestry.note_loss(Timestamp(2)..Timestamp(6));
        views.learn(&view.into());
        let mut rows = BelievedRows::default();
        let version = Version { generation: 1, ..Version::tombstone(Timestamp(written_at)) };
        rows.insert("n".into(), BelievedRow { version, value: Some("8".into()) });
        let transaction = Transaction { then: vec![operation], ..Transaction::default() };
        let (ticket, epoch, first_tried, stay) = Default::default();
        let request =
            CombineRequest { ticket, contended: CLIENT_KEYS, epoch, first_tried, stay, transaction };
        let peer = Peer { id: NodeId(0), address: ([127, 0, 0, 1], 0).into() };
        let caller = Caller { peer, call: CallId { task: TaskId(0), serial: 0, epochs_later: 0 } };
        let mut batch = Batch::default();
        assert!(batch.add(&mut Writer::new(Instant(0), caller, request).unwrap(), &rows, &views).is_ok());
        batch.set_back.is_some()
    }

    #[test]
    fn no_batch_takes_a_number_from_a_counter_that_a_recovery_may_have_set_back() {
        let on_n = |atomic| Operation::Atomic { key: "n".into(), atomic };
        assert!(is_set_back(on_n(Atomic::PutNext("a".into())), 5));
        assert!(!is_set_back(on_n(Atomic::PutNext("a".into())), 7));
        assert!(!is_set_back(on_n(Atomic::Add(1)), 5));
    }
}
