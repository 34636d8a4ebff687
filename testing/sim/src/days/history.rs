//! Checks millions of answers, which is more than the general checker can search through.
//!
//! It needs no search, because it takes the store's timestamps as the claimed order. Once the day is over, it lays out every
//! version of every key in that order. Each read must then equal that model at the read's own timestamp, and must not lack
//! a write that some client knew of before the read was sent. As in the benchmark, real time is compared only between
//! requests that touch the same key.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use rustc_hash::FxHasher;
use torc_protocol::api::Page;
use torc_protocol::keys::Direction;
use torc_protocol::time::Timestamp;

use super::keys::SiteKey;
use super::requests::{Query, Update};

#[derive(Clone, Copy, Debug)]
enum Fate {
    /// It counts as never written, unless a read comes to show it.
    Unknown,
    Committed {
        at: Timestamp,
        known_since: Duration,
    },
    ConditionFailed,
    Refused,
}

struct SentUpdate {
    update: Update,
    sent: Duration,
    fate: Fate,
}

struct AnsweredQuery {
    query: Query,
    sent: Duration,
    at: Timestamp,
    /// A hash of the entries, and of whether more were said to follow.
    fingerprint: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Version {
    key: SiteKey,
    at: Timestamp,
    update: u32,
    /// `None` for a deletion.
    length: Option<usize>,
    known_since: Duration,
}

#[derive(Default)]
pub struct History {
    updates: Vec<SentUpdate>,
    queries: Vec<AnsweredQuery>,
}

impl History {
    /// Returns the update's number.
    pub fn note_sent(&mut self, update: Update, now: Duration) -> u32 {
        self.updates.push(SentUpdate { update, sent: now, fate: Fate::Unknown });
        self.updates.len() as u32 - 1
    }

    pub fn update(&self, number: u32) -> &Update {
        &self.updates[number as usize].update
    }

    pub fn note_commit(&mut self, number: u32, at: Timestamp, now: Duration) -> Result<(), String> {
        let sent = self.updates.get_mut(number as usize).ok_or("a read shows a value that nobody wrote")?;
        match sent.fate {
            Fate::Unknown => sent.fate = Fate::Committed { at, known_since: now },
            Fate::Committed { at: known, .. } if known == at => {}
            fate => return Err(format!("update {number} appears at {at:?}, but was {fate:?}")),
        }
        Ok(())
    }

    pub fn note_failed_condition(&mut self, number: u32) -> Result<(), String> {
        self.note_no_effect(number, Fate::ConditionFailed)
    }

    pub fn note_refusal(&mut self, number: u32) -> Result<(), String> {
        self.note_no_effect(number, Fate::Refused)
    }

    fn note_no_effect(&mut self, number: u32, fate: Fate) -> Result<(), String> {
        match std::mem::replace(&mut self.updates[number as usize].fate, fate) {
            Fate::Unknown => Ok(()),
            earlier => Err(format!("update {number} ended as {fate:?}, but was {earlier:?}")),
        }
    }

    pub fn note_page(
        &mut self,
        query: Query,
        sent: Duration,
        at: Timestamp,
        page: &Page,
        now: Duration,
    ) -> Result<(), String> {
        let mut fingerprint = FxHasher::default();
        for entry in &page.entries {
            let (Some(key), Some(update)) = (SiteKey::decode(&entry.key), Update::number_in(&entry.value))
            else {
                return Err(format!("{query:?} shows {entry:?}, which nobody wrote"));
            };
            self.note_commit(update, entry.modified, now)?;
            (key, update, entry.value.len()).hash(&mut fingerprint);
        }
        page.more.hash(&mut fingerprint);
        let at = query.at.unwrap_or(at);
        self.queries.push(AnsweredQuery { query, sent, at, fingerprint: fingerprint.finish() });
        Ok(())
    }

    pub fn judge(&self) -> Result<(), String> {
        let versions = self.versions();
        for pair in versions.windows(2).filter(|pair| pair[0].key == pair[1].key) {
            let earlier = &self.updates[pair[0].update as usize];
            if pair[0].at == pair[1].at || pair[1].known_since < earlier.sent {
                return Err(format!("the writes of {} are out of order at {:?}", pair[0].key, pair[0].at));
            }
        }
        self.updates.iter().try_for_each(|sent| judge_condition(sent, &versions))?;
        self.queries.iter().try_for_each(|answered| judge_query(answered, &versions))
    }

    /// By key, and then by timestamp.
    fn versions(&self) -> Vec<Version> {
        let mut versions = Vec::new();
        for (update, sent) in (0..).zip(&self.updates) {
            let Fate::Committed { at, known_since } = sent.fate else { continue };
            for &(key, length) in &sent.update.puts {
                versions.push(Version { key, at, update, length: Some(length), known_since });
            }
            for key in sent.update.delete.iter().flat_map(SiteKey::each_in) {
                versions.push(Version { key, at, update, length: None, known_since });
            }
        }
        versions.sort_unstable();
        versions
    }
}

/// An update that won must have written the very next version, and one that lost must have lost to another.
fn judge_condition(sent: &SentUpdate, versions: &[Version]) -> Result<(), String> {
    let Some((key, read_at)) = sent.update.if_unchanged else { return Ok(()) };
    let place = versions.partition_point(|version| (version.key, version.at) <= (key, read_at));
    let next = versions.get(place).filter(|version| version.key == key).map(|version| version.at);
    match sent.fate {
        Fate::Committed { at, .. } if next != Some(at) => {
            Err(format!("an edit of {key} at {at:?} overwrote another"))
        }
        Fate::ConditionFailed if next.is_none() => Err(format!("an edit of {key} lost to nobody")),
        _ => Ok(()),
    }
}

fn judge_query(answered: &AnsweredQuery, versions: &[Version]) -> Result<(), String> {
    let AnsweredQuery { query, sent, at, .. } = answered;
    let start = versions.partition_point(|version| version.key < query.range.start);
    let end = versions.partition_point(|version| version.key < query.range.end);
    let mut keys = versions[start..end].chunk_by(|a, b| a.key == b.key);
    let mut fingerprint = FxHasher::default();
    let mut room = query.limit.unwrap_or(usize::MAX);
    let mut more = false;
    while let Some(of_key) = match query.direction {
        Direction::Ascending => keys.next(),
        Direction::Descending => keys.next_back(),
    } {
        let (past, future) = of_key.split_at(of_key.partition_point(|version| version.at <= *at));
        if room > 0 && query.at.is_none() && future.iter().any(|version| version.known_since < *sent) {
            return Err(format!("{query:?}, sent at {sent:?}, is stale in {}", of_key[0].key));
        }
        let Some(&Version { key, update, length: Some(length), .. }) = past.last() else { continue };
        if room == 0 {
            more = true;
            break;
        }
        room -= 1;
        (key, update, length).hash(&mut fingerprint);
    }
    more.hash(&mut fingerprint);
    if fingerprint.finish() != answered.fingerprint {
        return Err(format!("{query:?}, sent at {sent:?}, does not show the data as of {at:?}"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use torc_protocol::api::Entry;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Update 0 writes articles 0 and 1 at timestamp 10 in second 1, and update 1 writes both again at 20 in second 3.
    fn two_updates() -> History {
        let mut history = History::default();
        for (at, second) in [(10, 1), (20, 3)] {
            let update = Update::of(vec![(SiteKey::article(0), 4), (SiteKey::article(1), 4)]);
            let number = history.note_sent(update, (second - 1) * SECOND);
            history.note_commit(number, Timestamp(at), second * SECOND).unwrap();
        }
        history
    }

    /// Judges a scan that shows these articles, each as one of the updates wrote it.
    fn scan(sent_in_second: u32, at: u64, shown: &[(usize, u32)]) -> Result<(), String> {
        let entry = |&(article, update): &(usize, u32)| Entry {
            key: SiteKey::article(article).encode(),
            value: update.to_be_bytes().to_vec().into(),
            created: Timestamp(10),
            modified: Timestamp(10 + 10 * u64::from(update)),
            generation: 1,
            lease: Default::default(),
        };
        let page = Page { entries: shown.iter().map(entry).collect(), ..Page::default() };
        let query = Query::page(SiteKey::ALL, Direction::Ascending, 10);
        let mut history = two_updates();
        history.note_page(query, sent_in_second * SECOND, Timestamp(at), &page, 5 * SECOND)?;
        history.judge()
    }

    #[test]
    fn a_scan_must_be_a_fresh_and_whole_snapshot() {
        assert_eq!(scan(2, 15, &[(0, 0), (1, 0)]), Ok(()));
        assert_eq!(scan(4, 20, &[(0, 1), (1, 1)]), Ok(()));
        assert!(scan(4, 15, &[(0, 0), (1, 0)]).is_err(), "stale");
        assert!(scan(2, 20, &[(0, 1), (1, 0)]).is_err(), "half of a transaction");
        assert!(scan(4, 20, &[(0, 1)]).is_err(), "a missing key");
        assert!(scan(4, 30, &[(0, 2), (1, 1)]).is_err(), "never written");
    }

    #[test]
    fn an_edit_wins_exactly_if_nothing_came_between() {
        let edit = |read_at, wins| {
            let mut history = two_updates();
            let key = SiteKey::article(0);
            let update =
                Update { if_unchanged: Some((key, Timestamp(read_at))), ..Update::of(vec![(key, 4)]) };
            let number = history.note_sent(update, 4 * SECOND);
            if wins {
                history.note_commit(number, Timestamp(30), 5 * SECOND)?;
            } else {
                history.note_failed_condition(number)?;
            }
            history.judge()
        };
        assert!(edit(20, true).is_ok() && edit(10, false).is_ok());
        assert!(edit(10, true).is_err() && edit(20, false).is_err());
    }
}
