//! Evaluates atomic operations. Each is a read and a put of its key, so the replicas see an ordinary transaction.

use super::evaluate::Evaluator;
use crate::read::Need;
use crate::types::atomic::{Atomic, MAX_APPENDED_BYTES, numbered_key, parse_number};
use crate::types::{Detail, Key, KeyRange, LeaseId, Page, Read, Refusal, Value};

impl Evaluator<'_> {
    /// Gives the entry that it has written.
    pub(super) fn atomic(&mut self, key: &Key, atomic: &Atomic) -> Result<Page, Refusal> {
        let need = Need::all(KeyRange::single(key), Detail::Values);
        if self.fact(need.clone()).is_none() {
            return Ok(Page::default());
        }
        let before = self.live_rows(need, 1).0.pop();
        let value = apply(atomic, before.as_ref().map(|row| &row.value[..]))?;
        self.put(key, Some(&value), Some(before.map_or(LeaseId::NONE, |row| row.version.lease)));
        match atomic {
            Atomic::PutNext(entry) => {
                let number = parse_number(&value).filter(|&number| number > 0).ok_or(Refusal::Overflow)?;
                self.create(numbered_key(key, number), entry)
            }
            _ => Ok(self.read(&Read::of(KeyRange::single(key)))),
        }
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
