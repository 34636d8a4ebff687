//! Works out what some writes do in a row, each on the results of those before, as a pure function of the believed rows.

use std::collections::{BTreeMap, BTreeSet};

use super::queue::Writer;
use super::routing::MAX_WRITE_BYTES;
use super::rows::{BelievedRow, BelievedRows};
use crate::read::{Facts, Need};
use crate::request::evaluate::{AT_COMMIT, Evaluation, evaluate, fact_about, settle};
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
    pub fn add(&mut self, writer: &mut Writer, stored: &BelievedRows) -> Result<(), Unsuited> {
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
        // The counter may have fallen behind in a recovery, and to catch up takes the read of a range.
        let meets_taken_number = matches!(result, Err(Refusal::NumberTaken)) && unread.is_empty();
        if creates_leased_key && result.is_ok()
            || meets_taken_number
            || bytes.max(answer_bytes) > MAX_WRITE_BYTES
            || rows.iter().any(creates_anew)
        {
            return Err(Unsuited);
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

    /// A key that is written at the commit timestamp. If possible it is in `contended`, which every member needs anyway.
    pub fn anchor(&self, contended: &KeyRange) -> Key {
        let of_last = self.writes.iter().filter(|(place, _)| self.ticks_early(*place) == 0);
        let (_, write) =
            of_last.min_by_key(|(_, write)| !contended.contains(&write.key)).expect("it has a ticket");
        write.key.clone()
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
