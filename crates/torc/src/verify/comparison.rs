//! Walks through one range in steps, each of which compares the replicas' digests at one revision.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;
use torc_protocol::digests::{Digest, DigestQuery, Digests, KeyDigest, NoDigest};
use torc_protocol::identity::Peer;
use torc_protocol::keys::{End, Key, KeyRange};
use torc_protocol::reserved::{CLIENT_KEYS, unescape};
use torc_protocol::time::Timestamp;
use torc_tls::Forbidden;

use crate::caller::Caller;

const PAUSE: Duration = Duration::from_millis(250);
const MOST_LISTED: usize = 10_000;
/// How often a repair goes through a range whose members or borders keep changing.
const MOST_WALKS: usize = 3;
/// A node does not wait for a member that it suspects, perhaps wrongly. So a member is left out only after so many absences in a row.
const MOST_ABSENCES: usize = 4;
/// How often the patience begins anew for a newer revision, which the replicas first have to resolve.
const MOST_FRESH_STARTS: usize = 2;

#[derive(Default)]
pub struct Findings {
    pub keys: u64,
    pub bytes: u64,
    pub differing: u64,
    /// The first of those.
    pub differences: Vec<Difference>,
    pub repaired: u64,
    /// The first of those, as they were before.
    pub repairs: Vec<Difference>,
    pub unverified: Vec<KeyRange>,
    /// The nodes of which some replica gave no digest, although a majority did.
    pub left_out: BTreeSet<Peer>,
}

pub struct Difference {
    pub key: Key,
    pub at: Timestamp,
    pub copies: Vec<(Peer, Option<KeyDigest>)>,
}

pub struct Comparison<'a> {
    pub caller: &'a Caller,
    pub endpoints: Vec<&'a String>,
    /// Counts the failures, and so chooses among `endpoints`.
    pub endpoint: Cell<usize>,
    /// All segments are compared at this revision for as long as its history is kept, and then at a newer one.
    pub at: Cell<Option<Timestamp>>,
    /// Whether some replica has collected the history of an earlier `at`. Each later one is then held, since a replica may take longer
    /// to resolve a revision than a short history keeps it.
    pub needs_holds: Cell<bool>,
    pub held: Cell<Option<Timestamp>>,
    pub patience: Duration,
    pub repairs: bool,
    /// The revision at which a repair began, which names its round.
    pub round: Cell<Option<Timestamp>>,
    pub findings: RefCell<Findings>,
}

struct Walk {
    /// Covers the segments that it has met.
    span: KeyRange,
    /// A member that has used up the patience once is not waited for again.
    laggards: BTreeSet<Peer>,
    /// How many answers in a row each member has been absent from.
    absences: BTreeMap<Peer, usize>,
    /// The members that a repair has compared in only some of a segment's keys.
    latecomers: BTreeSet<Peer>,
    is_first: bool,
    has_differences: bool,
}

impl Comparison<'_> {
    pub async fn compare(&self, span: KeyRange) -> Result<()> {
        let (laggards, absences, latecomers) = Default::default();
        let mut walk = Walk { span, laggards, absences, latecomers, is_first: true, has_differences: false };
        for _ in 0..MOST_WALKS {
            let (range, mut rest) = (walk.span.clone(), walk.span.clone());
            while !rest.is_empty() {
                match self.step(&rest, &mut walk).await? {
                    Some(End::Before(next)) => rest.start = next,
                    Some(End::Open) => break,
                    None => {
                        self.findings.borrow_mut().unverified.push(rest);
                        return Ok(());
                    }
                }
            }
            if !self.repairs || walk.has_differences || walk.latecomers.is_empty() && walk.span == range {
                return Ok(());
            }
            (walk.latecomers, walk.is_first) = (BTreeSet::new(), false);
        }
        self.findings.borrow_mut().unverified.push(walk.span);
        Ok(())
    }

    /// Compares the beginning of `range`, and returns where that ends.
    async fn step(&self, range: &KeyRange, walk: &mut Walk) -> Result<Option<End>> {
        let mut query =
            DigestQuery { range: range.clone(), at: None, lists_keys: false, repairs: false, round: None };
        // The store's own rows are compared too, but a count with them would match no client's.
        let is_hidden = range.start < CLIENT_KEYS.start;
        if is_hidden {
            query.range.end = query.range.end.min(End::Before(CLIENT_KEYS.start));
        }
        let mut before_repair = Vec::new();
        loop {
            let Some(Digests { at, members, segment, latecomers }) =
                self.ask_majority(&mut query, walk).await?
            else {
                return Ok(None);
            };
            let digests = Vec::from_iter(
                members.iter().filter_map(|(peer, digest)| Some((*peer, digest.as_ref().ok()?))),
            );
            let (_, first) = digests[0];
            if digests.iter().any(|(_, digest)| digest.end != first.end) {
                query.range.end =
                    digests.iter().map(|(_, digest)| &digest.end).fold(&first.end, Ord::min).clone();
            } else if !query.lists_keys && digests.iter().any(|(_, digest)| *digest != first) {
                query.lists_keys = true;
            } else if query.lists_keys && self.repairs && !query.repairs {
                (query.repairs, before_repair) = (true, differences(at, &digests));
            } else {
                let findings = &mut *self.findings.borrow_mut();
                if walk.is_first && !is_hidden {
                    findings.keys += digests.iter().map(|(_, digest)| digest.count).fold(0, Ord::max);
                    findings.bytes += first.bytes;
                }
                findings
                    .left_out
                    .extend(members.iter().filter(|(_, digest)| digest.is_err()).map(|(peer, _)| *peer));
                let left = differences(at, &digests);
                walk.span = segment.iter().fold(walk.span.clone(), |span, it| span.hull(it));
                walk.latecomers.extend(latecomers);
                walk.has_differences |= !left.is_empty();
                // Fuller replicas end their digests sooner. The next step looks at the other keys again.
                before_repair.retain(|it| left.binary_search_by(|other| other.key.cmp(&it.key)).is_err());
                // Somebody has to look through all of them.
                for Difference { key, .. } in
                    list(before_repair, &mut findings.repaired, &mut findings.repairs)
                {
                    eprintln!("{} is repaired too", unescape(key).escape_ascii());
                }
                list(left, &mut findings.differing, &mut findings.differences);
                return Ok(Some(first.end.clone()));
            }
        }
    }

    /// Gives an answer in which most members have a digest, and none is about to have one.
    async fn ask_majority(
        &self,
        query: &mut DigestQuery,
        Walk { laggards, absences, .. }: &mut Walk,
    ) -> Result<Option<Digests>> {
        let (mut deadline, mut fresh_starts) = (Instant::now() + self.patience, 0..MOST_FRESH_STARTS);
        loop {
            if query.at.is_some_and(|at| Some(at) != self.at.get()) && fresh_starts.next().is_some() {
                deadline = Instant::now() + self.patience;
            }
            (query.at, query.round) = (self.at.get(), self.round.get());
            let failures = self.endpoint.get();
            let endpoint = self.endpoints[failures % self.endpoints.len()];
            self.hold_if_needed(endpoint).await;
            let answer = self.caller.digests(endpoint, query).await;
            let is_late = Instant::now() >= deadline;
            match answer {
                Err(error) if is_late || error.is::<Forbidden>() => {
                    return Err(error.context("cannot ask for digests"));
                }
                Err(_) => self.endpoint.set(failures + 1),
                Ok(digests) if self.repairs && query.round.is_none() => {
                    self.round.set(self.round.get().or(Some(digests.at)));
                }
                Ok(digests) => {
                    let those = |why| {
                        digests.members.iter().filter(move |(_, it)| *it == Err(why)).map(|(peer, _)| *peer)
                    };
                    let is_collected = those(NoDigest::Collected).next().is_some();
                    if self.at.get() == query.at {
                        self.at.set(Some(digests.at).filter(|_| !is_collected));
                        self.needs_holds.update(|needs| needs || is_collected);
                    }
                    let is_late = is_late && (!is_collected || fresh_starts.is_empty());
                    laggards.extend(those(NoDigest::Unresolved).filter(|_| is_late));
                    *absences = those(NoDigest::Absent)
                        .map(|peer| (peer, absences.get(&peer).map_or(1, |count| count + 1)))
                        .collect();
                    let is_settled = !is_collected
                        && absences.values().all(|&count| count >= MOST_ABSENCES)
                        && those(NoDigest::Unresolved).all(|peer| laggards.contains(&peer));
                    let has_majority = 2 * digests.members.iter().filter(|(_, it)| it.is_ok()).count()
                        > digests.members.len();
                    if is_late || has_majority && is_settled {
                        return Ok(has_majority.then_some(digests));
                    }
                }
            }
            sleep(PAUSE).await;
        }
    }

    /// The hold is not renewed, so the nodes keep no more than the default history. If it fails, the next look tries again.
    async fn hold_if_needed(&self, endpoint: &str) {
        if let Some(at) = self.at.get().filter(|_| self.needs_holds.get())
            && self.held.replace(Some(at)) != Some(at)
            && self.caller.tell(endpoint, &format!("/hold/{}", at.0)).await.is_err()
        {
            self.held.set(None);
        }
    }
}

/// Returns those for which the list has no room.
fn list<T>(found: Vec<T>, count: &mut u64, listed: &mut Vec<T>) -> Vec<T> {
    *count += found.len() as u64;
    listed.extend(found);
    listed.split_off(listed.len().min(MOST_LISTED))
}

/// In the order of their keys.
fn differences(at: Timestamp, digests: &[(Peer, &Digest)]) -> Vec<Difference> {
    let mut by_key = BTreeMap::new();
    for (index, (_, digest)) in digests.iter().enumerate() {
        for listed in &digest.keys {
            by_key.entry(&listed.key).or_insert_with(|| vec![None; digests.len()])[index] =
                Some(listed.clone());
        }
    }
    by_key.retain(|_, copies| copies.iter().any(|copy| *copy != copies[0]));
    let peers = || digests.iter().map(|(peer, _)| *peer);
    by_key
        .into_iter()
        .map(|(key, copies)| Difference { key: key.clone(), at, copies: peers().zip(copies).collect() })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_beyond_the_list_are_handed_back() {
        let (mut count, mut listed) = (0, Vec::new());
        assert!(list(vec![0; MOST_LISTED - 1], &mut count, &mut listed).is_empty());
        assert_eq!(list(vec![1, 2, 3], &mut count, &mut listed), [2, 3]);
        assert_eq!((count as usize, listed.len()), (MOST_LISTED + 2, MOST_LISTED));
    }
}
