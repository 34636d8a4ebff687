//! A seeded stream of contended requests whose history the checker can judge.
//!
//! There are two families of keys: a few *cells*, which every kind of request fights over, and a *listing*,
//! which grows at its tail while readers ask for its newest page. Every value is written only once.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, index};
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::history::{
    Answer, Compare, Entry, Key, Operand, Operation, Read, Relation, Request, Revision, Span, Step,
};

/// A full listing is left for a new one, because judging a read costs a step for each key that its span ever held.
const LISTING_LENGTH: u64 = 100;

/// What a request is meant to exercise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Get,
    Put,
    Delete,
    DeleteRange,
    /// Drops some cells, or the older part of the listing.
    Drop,
    /// A range in either direction, often with a limit.
    Scan,
    Count,
    /// Several keys and ranges in one call.
    MultiRead,
    /// Compares a cell with what was last seen of it, rewrites it and appends to the listing.
    Edit,
    /// Any compares, with reads and writes mixed in both branches.
    Mixed,
    Append,
    /// Creates some neighbouring cells or entries of the listing, if there are none among them. A load of several keys is
    /// followed by one that lies between two of those.
    Load,
    NewestPage,
    /// The next page of a scan, at the first page's revision.
    NextPage,
    /// The same read, or another, at the revision of the client's last response.
    PastRead,
}

impl Kind {
    /// The kinds that need no earlier response, and how often each is drawn.
    const WEIGHTS: [(Self, u32); 12] = [
        (Self::Get, 14),
        (Self::Put, 12),
        (Self::Delete, 4),
        (Self::DeleteRange, 2),
        (Self::Scan, 12),
        (Self::Count, 6),
        (Self::MultiRead, 10),
        (Self::Edit, 14),
        (Self::Mixed, 14),
        (Self::Append, 8),
        (Self::Load, 4),
        (Self::NewestPage, 8),
    ];

    /// What a crowd does, most of the time.
    const WEIGHTS_IN_A_CROWD: [(Self, u32); 4] =
        [(Self::NewestPage, 10), (Self::Append, 6), (Self::Get, 3), (Self::Edit, 1)];

    pub fn all() -> impl Iterator<Item = Self> {
        Self::WEIGHTS.into_iter().map(|(kind, _)| kind).chain([Self::NextPage, Self::PastRead])
    }
}

/// Each client calls [`next`](Self::next), sends the request, and shows the result to [`learn`](Self::learn).
pub struct Workload {
    rng: SmallRng,
    prefix: String,
    /// The entry last seen in each cell, so that compares often hold.
    cells: Vec<(Key, Option<Entry>)>,
    follow_ups: BTreeMap<usize, (Kind, Request)>,
    values_written: u64,
    appended: u64,
    is_crowd: bool,
    may_drop: bool,
    last_revision: Revision,
}

impl Workload {
    /// Every key starts with `prefix`, under which the store must be empty. Fewer `cells` mean more contention.
    pub fn new(seed: u64, prefix: &str, cells: usize) -> Self {
        Self {
            rng: SmallRng::seed_from_u64(seed),
            prefix: prefix.to_owned(),
            cells: (0..cells.max(1)).map(|cell| (format!("{prefix}c{cell:04}"), None)).collect(),
            follow_ups: BTreeMap::new(),
            values_written: 0,
            appended: 0,
            is_crowd: false,
            may_drop: false,
            last_revision: Revision::MAX,
        }
    }

    /// In a crowd, most requests append to the listing or ask for one and the same page of it.
    pub fn set_crowd(&mut self, is_crowd: bool) {
        self.is_crowd = is_crowd;
    }

    /// Lets it make a [`Step::Drop`] now and then, which etcd does not have.
    pub fn allow_drops(&mut self) {
        self.may_drop = true;
    }

    pub fn next(&mut self, client: usize) -> (Kind, Request) {
        if let Some(follow_up) = self.follow_ups.remove(&client) {
            return follow_up;
        }
        let follows_crowd = self.is_crowd && self.rng.random_ratio(9, 10);
        let weights = if follows_crowd { &Kind::WEIGHTS_IN_A_CROWD[..] } else { &Kind::WEIGHTS };
        let (kind, _) =
            *weights.choose_weighted(&mut self.rng, |(_, weight)| *weight).expect("positive weights");
        let kind = if self.may_drop && self.rng.random_ratio(1, 30) { Kind::Drop } else { kind };
        let step = match kind {
            Kind::Drop if self.rng.random() => {
                Step::Drop { span: self.some_cells(8), since: self.any_since() }
            }
            Kind::Drop => {
                let (start, kept) =
                    (self.listing().start, self.rng.random_range(0..=self.appended % LISTING_LENGTH) + 1);
                Step::Drop { span: Span::new(&start, format!("{start}{kept:02}")), since: self.any_since() }
            }
            Kind::Edit => return (kind, self.edit()),
            Kind::Load => return (kind, self.load()),
            Kind::Mixed => return (kind, self.mixed()),
            Kind::MultiRead => {
                let reads = self.rng.random_range(2..=4);
                return (kind, Request::of((0..reads).map(|_| Step::Read(self.any_read()))));
            }
            Kind::Put => {
                let cell = self.any_cell();
                self.put(self.cells[cell].0.clone())
            }
            Kind::Append => self.append(),
            Kind::Delete => Step::Delete(self.one_cell()),
            Kind::DeleteRange => Step::Delete(self.some_cells(3)),
            Kind::Count => Step::Read(self.count()),
            Kind::Scan => Step::Read(self.scan()),
            Kind::NewestPage => Step::Read(self.newest_page()),
            Kind::Get | Kind::NextPage | Kind::PastRead => Step::Read(Read::of(self.one_cell())),
        };
        (kind, Request::of([step]))
    }

    pub fn learn(&mut self, operation: &Operation) {
        let Some(response) = operation.response() else { return };
        self.last_revision = response.revision;
        for (step, answer) in operation.request.branch(response.succeeded).iter().zip(&response.answers) {
            if let Step::Read(Read { span, count_only: false, revision: None, .. }) = step {
                let first = self.cells.partition_point(|(key, _)| *key < span.start);
                for (key, seen) in self.cells[first..].iter_mut().take_while(|(key, _)| *key < span.end) {
                    *seen = answer.entries().iter().find(|entry| entry.key == *key).cloned();
                }
            }
        }
        if let (Some(Step::Read(read)), [answer]) = (operation.request.lone_step(), &response.answers[..])
            && let Some((kind, read)) =
                self.follow_up(read, answer, read.revision.unwrap_or(response.revision))
        {
            self.follow_ups.insert(operation.client, (kind, Request::of([Step::Read(read)])));
        }
        if let Some([(first, _), _, ..]) = operation.request.as_load().as_deref()
            && response.succeeded
        {
            let inner = self.load_just_after(first);
            self.follow_ups.insert(operation.client, (Kind::Load, inner));
        }
    }

    /// The keys of the cells, in order.
    pub fn cells(&self) -> impl Iterator<Item = &Key> {
        self.cells.iter().map(|(key, _)| key)
    }

    /// Every key that the workload can touch.
    pub fn span(&self) -> Span {
        Span::new(format!("{}a", self.prefix), format!("{}z", self.prefix))
    }

    /// The read to end a history with: it shows lost writes, and settles most unknown outcomes.
    pub fn final_read(&self) -> Request {
        Request::of([Step::Read(Read::of(self.span()))])
    }

    fn follow_up(&mut self, read: &Read, answer: &Answer, revision: Revision) -> Option<(Kind, Read)> {
        let (kind, read) = match (answer, answer.entries().last(), self.rng.random_range(0..10)) {
            (_, _, 0) => (Kind::PastRead, read.clone()),
            (_, _, 1) => (Kind::PastRead, self.any_read()),
            (Answer::Read(page), Some(last), ..8) if page.more => {
                (Kind::NextPage, Read { span: read.span.beyond(&last.key, read.descending), ..read.clone() })
            }
            _ => return None,
        };
        Some((kind, Read { revision: Some(revision), ..read }))
    }

    fn edit(&mut self) -> Request {
        let cell = self.any_cell();
        let (key, seen) = self.cells[cell].clone();
        let operand = Operand::ModRevision(seen.map_or(0, |entry| entry.mod_revision));
        let read_back = Step::Read(Read::of(Span::key(&key)));
        Request {
            compares: vec![Compare { span: Span::key(&key), relation: Relation::Equal, operand }],
            success: vec![self.put(key), self.append(), read_back.clone()],
            failure: vec![read_back],
            ..Request::default()
        }
    }

    fn load(&mut self) -> Request {
        let count = self.rng.random_range(1..=3);
        let steps = if self.rng.random_ratio(1, 3) {
            Vec::from_iter((0..count).map(|_| self.append()))
        } else {
            let absent = Vec::from_iter((0..self.cells.len()).filter(|&cell| self.cells[cell].1.is_none()));
            let first = absent.choose(&mut self.rng).copied().unwrap_or_default();
            (first..self.cells.len()).take(count).map(|cell| self.put(self.cells[cell].0.clone())).collect()
        };
        load_of(steps)
    }

    fn load_just_after(&mut self, key: &Key) -> Request {
        let count = self.rng.random_range(1..=2);
        load_of((0..count).map(|place| self.put(format!("{key}.{place}"))).collect())
    }

    fn mixed(&mut self) -> Request {
        let compares: Vec<_> = (0..self.rng.random_range(0..=2)).map(|_| self.compare()).collect();
        let failure = if compares.is_empty() { Vec::new() } else { self.branch() };
        Request { compares, success: self.branch(), failure, ..Request::default() }
    }

    /// Draws distinct cells, since a branch may write a key only once.
    fn branch(&mut self) -> Vec<Step> {
        let steps = self.rng.random_range(1..=4).min(self.cells.len());
        let cells = index::sample(&mut self.rng, self.cells.len(), steps);
        let step = |cell: usize| match self.rng.random_range(0..10) {
            0..4 => Step::Read(self.any_read()),
            4..9 => self.put(self.cells[cell].0.clone()),
            _ => Step::Delete(Span::key(&self.cells[cell].0)),
        };
        cells.into_iter().map(step).collect()
    }

    fn compare(&mut self) -> Compare {
        let cell = self.any_cell();
        let span =
            if self.rng.random_ratio(1, 4) { self.some_cells(4) } else { Span::key(&self.cells[cell].0) };
        let seen = self.cells[cell].1.as_ref();
        let operand = match (self.rng.random_range(0..4), seen) {
            (0, Some(entry)) => Operand::Value(entry.value.clone()),
            (1, _) => Operand::Version(seen.map_or(0, |entry| entry.version)),
            (2, _) => Operand::CreateRevision(seen.map_or(0, |entry| entry.create_revision)),
            _ => Operand::ModRevision(seen.map_or(0, |entry| entry.mod_revision)),
        };
        let relation = match self.rng.random_range(0..6) {
            0 => Relation::Less,
            1 => Relation::Greater,
            2 => Relation::NotEqual,
            _ => Relation::Equal,
        };
        Compare { span, relation, operand }
    }

    fn put(&mut self, key: Key) -> Step {
        self.values_written += 1;
        Step::Put { key, value: format!("v{}", self.values_written), previous: self.rng.random_ratio(1, 3) }
    }

    fn append(&mut self) -> Step {
        self.appended += 1;
        self.put(format!("{}{:02}", self.listing().start, self.appended % LISTING_LENGTH))
    }

    fn any_read(&mut self) -> Read {
        match self.rng.random_range(0..7) {
            0 => self.newest_page(),
            1 | 2 => self.scan(),
            3 => self.count(),
            _ => Read::of(self.one_cell()),
        }
    }

    fn scan(&mut self) -> Read {
        let limit = self.rng.random_ratio(2, 3).then(|| self.rng.random_range(1..=3));
        Read { limit, descending: self.rng.random(), ..Read::of(self.some_cells(16)) }
    }

    fn count(&mut self) -> Read {
        let span = if self.rng.random() { self.some_cells(12) } else { self.listing() };
        Read { count_only: true, ..Read::of(span) }
    }

    fn newest_page(&mut self) -> Read {
        let limit = if self.is_crowd { 4 } else { self.rng.random_range(1..=5) };
        Read { limit: Some(limit), descending: true, ..Read::of(self.listing()) }
    }

    fn listing(&self) -> Span {
        let name = format!("{}l{:06}", self.prefix, self.appended / LISTING_LENGTH);
        Span::new(format!("{name}/"), format!("{name}0"))
    }

    fn any_since(&mut self) -> Revision {
        if self.rng.random() { self.last_revision } else { Revision::MAX }
    }

    fn any_cell(&mut self) -> usize {
        self.rng.random_range(0..self.cells.len())
    }

    fn one_cell(&mut self) -> Span {
        let cell = self.any_cell();
        Span::key(&self.cells[cell].0)
    }

    fn some_cells(&mut self, at_most: usize) -> Span {
        let width = self.rng.random_range(2..=at_most).min(self.cells.len());
        let first = self.rng.random_range(0..=self.cells.len() - width);
        Span::new(&self.cells[first].0, format!("{}~", self.cells[first + width - 1].0))
    }
}

fn load_of(puts: Vec<Step>) -> Request {
    let entry = |step| if let Step::Put { key, value, .. } = step { Some((key, value)) } else { None };
    Request::load(puts.into_iter().filter_map(entry).collect()).expect("there is an entry")
}
