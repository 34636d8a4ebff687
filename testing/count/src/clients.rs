//! Tallgrass's visitors, as transactions that go straight to the nodes.

use std::collections::{BTreeMap, VecDeque};

use rand::prelude::*;
use torc_protocol::RequestId;
use torc_protocol::api::{Answer, Condition, Effect, Operand, Operation, Read, Relation, Transaction};
use torc_protocol::keys::{Direction, KeyRange};
use torc_protocol::time::Timestamp;
use torc_workload::{self as workload, Listing, Mix, Page, Record, Shape, Site, Stamp};

use crate::ring::Ring;

const ARTICLES: u32 = 10_000;
const OPEN_LISTINGS: usize = 8;

/// What to do with an answer.
enum Then {
    Nothing,
    Edit(u32),
    Remember(Page),
}

pub struct Clients {
    pub ring: Ring,
    pub site: Site,
    /// The nodes that get the requests.
    pub entrances: Vec<usize>,
    pub refused: usize,
    rng: SmallRng,
    open: BTreeMap<RequestId, Then>,
    requests: u64,
    later_pages: VecDeque<(Page, Timestamp)>,
}

impl Clients {
    pub fn new(ring: Ring, entrances: Vec<usize>) -> Self {
        let (site, rng) = (Site::new("d/".into(), 1, Shape::plain(ARTICLES)), SmallRng::seed_from_u64(1));
        let (refused, open, requests, later_pages) = Default::default();
        Self { ring, site, entrances, refused, rng, open, requests, later_pages }
    }

    pub fn load(&mut self) {
        let mut records = Vec::from_iter(self.site.first_records());
        records.sort_by_cached_key(|&record| self.site.key(record));
        for batch in self.site.batches(&records, 200, 48 << 10) {
            let then = batch.iter().map(|&record| self.put(record)).collect();
            self.submit(Transaction { then, ..Transaction::default() }, Then::Nothing);
            while !self.open.is_empty() {
                self.turn();
            }
        }
    }

    pub fn offer(&mut self, mix: &Mix) {
        use workload::Operation::{Edit, FirstPage, LaterPage};
        let read = |clients: &Self, article| Operation::Read(Read::of(clients.article(article))).into();
        match mix.draw(&self.site, None, &mut self.rng) {
            workload::Operation::Read { article } => self.submit(read(self, article), Then::Nothing),
            Edit { article } => self.submit(read(self, article), Then::Edit(article)),
            LaterPage { .. } if let Some((page, at)) = self.later_pages.pop_back() => {
                self.read_page(page, Some(at))
            }
            FirstPage(page) | LaterPage { otherwise: page } => self.read_page(page, None),
            _ => self.read_page(Page::RECENT, None),
        }
    }

    pub fn turn(&mut self) {
        for (request, result) in self.ring.turn() {
            let then = self.open.remove(&request).expect("each request is answered once");
            match result {
                Ok(answer) => self.go_on(then, answer),
                Err(_) => self.refused += 1,
            }
        }
    }

    fn go_on(&mut self, then: Then, Answer { timestamp, outcome }: Answer) {
        let Some(Effect::Read(found)) = outcome.effects.first() else { return };
        match (then, found.entries.last()) {
            (Then::Edit(article), Some(entry)) => {
                let version = self.site.article(article).loaded_version + entry.generation as u32;
                let edit = Stamp::PAST_END + self.requests;
                let records = self.site.edit(Stamp { article, version, edit });
                let (range, operand) = (self.article(article), Operand::Modified(entry.modified.0 as i64));
                let conditions = vec![Condition { range, relation: Relation::Equal, operand }];
                let then = records.into_iter().map(|record| self.put(record)).collect();
                self.submit(Transaction { conditions, then, otherwise: Vec::new() }, Then::Nothing);
            }
            (Then::Remember(page), Some(last))
                if found.more
                    && let Some(stamp) = self.site.stamp_of(&last.value) =>
            {
                let next = page.after(Record { listing: page.listing, stamp }.position());
                self.later_pages.push_back((next, timestamp));
                self.later_pages.drain(..self.later_pages.len().saturating_sub(OPEN_LISTINGS));
            }
            _ => {}
        }
    }

    fn submit(&mut self, transaction: Transaction, then: Then) {
        self.requests += 1;
        self.open.insert(RequestId(self.requests), then);
        let entrance = *self.entrances.choose(&mut self.rng).expect("the ring has nodes");
        self.ring.submit(entrance, RequestId(self.requests), transaction);
    }

    fn put(&self, record: Record) -> Operation {
        Operation::Put { key: self.site.key(record).into(), value: self.site.value(record).into() }
    }

    fn article(&self, article: u32) -> KeyRange {
        KeyRange::single(&self.site.key_at(Listing::Articles, article.into()))
    }

    fn read_page(&mut self, page: Page, at: Option<Timestamp>) {
        let [start, end] =
            [page.positions.start, page.positions.end].map(|it| self.site.key_at(page.listing, it));
        let direction = if page.is_newest_first() { Direction::Descending } else { Direction::Ascending };
        let read = Read { direction, at, limit: Some(page.limit), ..Read::of(KeyRange::new(start, end)) };
        let is_last = page.listing == Listing::Recent || at.is_some();
        self.submit(Operation::Read(read).into(), if is_last { Then::Nothing } else { Then::Remember(page) });
    }
}
