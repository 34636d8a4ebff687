//! Evaluates atomic operations. Each is a read and a put of its key, so the replicas see an ordinary transaction.

use super::evaluate::{AT_COMMIT, Evaluator};
use crate::read::Need;
use crate::types::atomic::{Atomic, MAX_APPENDED_BYTES, numbered_key, numbered_keys, parse_number};
use crate::types::keys::successor;
use crate::types::{Detail, Direction, Key, KeyRange, LeaseId, Page, Read, Refusal, Timestamp, Value};
use crate::wire::Row;

/// Other keys may lie among the numbered ones, so more than the last is read.
const LAST_KEYS_READ: usize = 16;
const LONGEST_PAGE: usize = 1024;
/// The commit carries all that has been read. After so much of other keys, the counter is believed.
const MOST_SEARCHED_BYTES: usize = 4 << 20;

impl Evaluator<'_> {
    /// Gives the entry that it has written.
    pub(super) fn atomic(&mut self, key: &Key, atomic: &Atomic) -> Result<Page, Refusal> {
        let need = Need::all(KeyRange::single(key), Detail::Values);
        let Some((_, seen)) = self.fact(need.clone()) else { return Ok(Page::default()) };
        let stored_or_deleted = need.range.slice_of(&seen.rows, |row| &row.key).first();
        let before = self.live_rows(need, 1).0.pop();
        let stored =
            before.as_ref().filter(|row| row.version.at != AT_COMMIT && matches!(atomic, Atomic::Append(_)));
        self.implied_bytes += stored.map_or(0, |row| row.value.len());
        let value = apply(atomic, before.as_ref().map(|row| &row.value[..]))?;
        if matches!(atomic, Atomic::PutNext(_))
            && let Some(loss) = self.loss_since_write(key, stored_or_deleted)
        {
            // Later numbers may have been given out, and left no trace. Only a client can say where to go on.
            if before.is_some() {
                return Err(Refusal::NumberTaken);
            }
            let Some((last, created)) = self.last_number(key) else { return Ok(Page::default()) };
            // With a younger key or none, the counter is taken to be deleted or new, and not lost.
            if last > 0 && created < loss {
                return Err(Refusal::NumberTaken);
            }
        }
        self.put(key, Some(&value), before.is_none().then_some(LeaseId::NONE));
        match atomic {
            Atomic::PutNext(entry) => {
                let number = parse_number(&value).filter(|&number| number > 0).ok_or(Refusal::Overflow)?;
                self.create(numbered_key(key, number), entry)
            }
            _ => Ok(self.read(&Read::of(KeyRange::single(key)))),
        }
    }

    /// When a recovery gave up writes in the key's range, unless the key has been written or deleted since.
    fn loss_since_write(&self, key: &Key, stored: Option<&Row>) -> Option<Timestamp> {
        let loss = self.views?.view_at(key)?.ancestry.given_up_at;
        let written = stored.map(|row| row.version.at).unwrap_or_default();
        (written < loss && self.writes.count_spans_in(&KeyRange::single(key)) == 0).then_some(loss)
    }

    /// The highest among the counter's numbered keys, or zero, and when it was created. It gives nothing until those have been read.
    fn last_number(&mut self, counter: &Key) -> Option<(i64, Timestamp)> {
        let all = Need::all(numbered_keys(counter), Detail::Keys);
        let mut last_keys = Need { direction: Direction::Descending, limit: LAST_KEYS_READ, ..all };
        let number_of = |Row { key, version, .. }: &Row| {
            let number = str::from_utf8(&key[counter.len() + 1..]).ok()?.parse().ok()?;
            (number > 0 && numbered_key(counter, number) == *key).then_some((number, version.created))
        };
        let mut searched_bytes = 0;
        while searched_bytes < MOST_SEARCHED_BYTES {
            let (_, seen) = self.fact(last_keys.clone())?;
            let live = || seen.rows.iter().filter(|row| row.version.is_live());
            if let Some(last) = live().filter_map(number_of).max() {
                return Some(last);
            }
            let lowest = live().map(|row| &row.key).min().filter(|_| live().count() >= last_keys.limit);
            let Some(next) = lowest.and_then(|key| numbered_key_below(counter, key)) else { break };
            last_keys.range = KeyRange::new(last_keys.range.start, successor(&next));
            last_keys.limit = LONGEST_PAGE;
            searched_bytes += seen.rows.iter().map(Row::weight).sum::<usize>();
        }
        Some(Default::default())
    }

    fn create(&mut self, key: Key, value: &Value) -> Result<Page, Refusal> {
        let need = Need::all(KeyRange::single(&key), Detail::Keys);
        let missing = self.missing.len();
        if self.live_rows(need, 0).1 > 0 {
            return Err(Refusal::NumberTaken);
        }
        if self.missing.len() > missing {
            self.likely_absent.push(key);
            return Ok(Page::default());
        }
        self.put(&key, Some(value), Some(LeaseId::NONE));
        Ok(self.read(&Read { detail: Detail::Keys, ..Read::of(KeyRange::single(&key)) }))
    }
}

pub(super) fn apply(atomic: &Atomic, before: Option<&[u8]>) -> Result<Value, Refusal> {
    let stored_or = |absent| before.map_or(Some(absent), parse_number).ok_or(Refusal::NotANumber);
    let add = |amount| stored_or(0)?.checked_add(amount).ok_or(Refusal::Overflow);
    let number = match *atomic {
        Atomic::Add(amount) => add(amount)?,
        Atomic::PutNext(_) => add(1)?,
        Atomic::Min(bound) => stored_or(bound)?.min(bound),
        Atomic::Max(bound) => stored_or(bound)?.max(bound),
        Atomic::Append(ref tail) => {
            let head = before.unwrap_or_default();
            let fits = head.len() + tail.len() <= MAX_APPENDED_BYTES;
            return fits.then(|| [head, tail].concat().into()).ok_or(Refusal::AppendTooLong);
        }
    };
    Ok(number.to_string().into())
}

/// The last of all the counter's possible keys that sorts before `key`.
fn numbered_key_below(counter: &Key, key: &Key) -> Option<Key> {
    let with_bit =
        |number: i64, bit: u32| Some(number | 1_i64 << bit).filter(|&it| numbered_key(counter, it) < *key);
    let number = (0..i64::BITS - 1).rev().fold(0, |number, bit| with_bit(number, bit).unwrap_or(number));
    (number > 0).then(|| numbered_key(counter, number))
}
