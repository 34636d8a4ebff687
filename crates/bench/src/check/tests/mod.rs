//! Each test plays a store that breaks one promise, and expects to be caught.

mod bots;
mod counters;
mod variations;

use std::collections::BTreeMap;
use std::time::Instant;

use torc_etcd_api::pb::{KeyValue, RangeResponse};
use torc_workload::{Listing, Page, Record, Shape, Site, Stamp};

use super::audit::Stretch;
use super::{Anomaly, Flaw, Oracle, Snapshot};
use crate::requests::Requests;

/// It has a long history.
const ARTICLE: u32 = 0;
const CATEGORY: Page = Page { listing: Listing::Category(0), positions: 0..Listing::END, limit: 50 };
const HISTORY: Page = Page { listing: Listing::History(ARTICLE), positions: 0..Listing::END, limit: 50 };
const BODY: Page = Page { listing: Listing::Articles, positions: 0..1, limit: 1 };
const ALL_PAGES: [Page; 4] = [BODY, CATEGORY, HISTORY, Page::RECENT];

#[derive(Clone)]
struct Store {
    entries: BTreeMap<Vec<u8>, KeyValue>,
    revision: i64,
}

struct World {
    oracle: Oracle,
    store: Store,
}

impl World {
    /// 200 articles, all of them in both of two categories.
    fn new() -> Self {
        Self::shaped(Shape::plain(200))
    }

    fn shaped(shape: Shape) -> Self {
        let oracle = oracle(shape, "1/1");
        let records = oracle.records();
        let mut world = Self { oracle, store: Store { entries: BTreeMap::new(), revision: 0 } };
        world.write(&records);
        world
    }

    fn write(&mut self, records: &[Record]) {
        self.store.revision += 10;
        for &record in records {
            let key = self.oracle.site.key(record);
            let entry = self.store.entries.entry(key.clone()).or_default();
            entry.key = key.into();
            entry.value = self.oracle.site.value(record).into();
            entry.mod_revision = self.store.revision;
            entry.version += 1;
        }
    }

    fn send_edit(&self, article: u32) -> Stamp {
        let latest = self.oracle.versions(article).latest();
        self.oracle.begin_edit(latest)
    }

    fn apply(&mut self, stamp: Stamp) {
        self.write(&self.oracle.site.edit(stamp));
    }

    fn edit(&mut self, article: u32) -> Stamp {
        let stamp = self.send_edit(article);
        self.apply(stamp);
        self.oracle.edit_won(stamp, self.store.revision).unwrap();
        stamp
    }

    /// A read that is sent and answered now, after everything before it.
    fn now(&self) -> Snapshot {
        let before = Instant::now();
        let sent = std::iter::repeat_with(Instant::now).find(|&now| now > before).unwrap();
        while Instant::now() == sent {}
        Snapshot { sent, answered: sent, revision: self.store.revision }
    }

    fn answer(&self, store: &Store, page: &Page) -> RangeResponse {
        let request = self.oracle.site.page_request(page, None);
        let range = store.entries.range(request.key.to_vec()..request.range_end.to_vec());
        let mut kvs: Vec<_> = range.map(|(_, entry)| entry.clone()).collect();
        if page.is_newest_first() {
            kvs.reverse();
        }
        let more = kvs.len() > page.limit;
        kvs.truncate(page.limit);
        RangeResponse { kvs, more, ..Default::default() }
    }

    fn check(&self, store: &Store, page: &Page, snapshot: Snapshot) -> Option<Flaw> {
        flaw(self.oracle.check_page(page, &self.answer(store, page), snapshot))
    }

    fn check_tampered(&self, page: &Page, tamper: impl Fn(&mut RangeResponse)) -> Option<Flaw> {
        let mut answer = self.answer(&self.store, page);
        tamper(&mut answer);
        flaw(self.oracle.check_page(page, &answer, self.now()))
    }

    fn audit(&self) -> Vec<Flaw> {
        self.audit_of(self.oracle.stretches())
    }

    fn audit_of(&self, stretches: Vec<Stretch>) -> Vec<Flaw> {
        let audit = |stretch: Stretch| {
            let found: Vec<_> =
                self.store.entries.range(stretch.keys.clone()).map(|(_, entry)| entry.clone()).collect();
            self.oracle.audit(&stretch, &found)
        };
        stretches.into_iter().flat_map(audit).map(|anomaly| anomaly.flaw).collect()
    }
}

fn oracle(shape: Shape, share: &str) -> Oracle {
    Oracle::new(Site::new("t/".into(), 1, shape), share.parse().unwrap())
}

fn flaw<T>(outcome: Result<T, Anomaly>) -> Option<Flaw> {
    outcome.err().map(|anomaly| anomaly.flaw)
}

#[test]
fn an_honest_store_passes() {
    let mut world = World::new();
    for article in (0..120).map(|n| n % 7) {
        let loser = world.send_edit(article);
        world.edit(article);
        world.oracle.edit_lost(loser).unwrap();
    }
    for first in ALL_PAGES {
        let snapshot = world.now();
        let next =
            |page: &Page| world.oracle.check_page(page, &world.answer(&world.store, page), snapshot).unwrap();
        let pages = std::iter::successors(Some(first.clone()), next).count();
        assert_eq!(pages >= 4, matches!(first.listing, Listing::Category(_) | Listing::History(_)));
    }
    assert_eq!(world.audit(), []);
}

#[test]
fn a_read_may_or_may_not_see_a_concurrent_edit() {
    let mut world = World::new();
    let (before, sent) = (world.store.clone(), world.now());
    world.edit(ARTICLE);
    for page in ALL_PAGES {
        assert_eq!(world.check(&before, &page, Snapshot { answered: Instant::now(), ..sent }), None);
        assert_eq!(world.check(&world.store, &page, Snapshot { sent: sent.sent, ..world.now() }), None);
    }
}

#[test]
fn damaged_answers_are_caught() {
    let mut world = World::new();
    (0..60).for_each(|article| _ = world.edit(article));
    for page in ALL_PAGES {
        let caught = |tamper: fn(&mut RangeResponse)| world.check_tampered(&page, tamper);
        let flip_a_bit = |answer: &mut RangeResponse| {
            let mut value = answer.kvs[0].value.to_vec();
            *value.last_mut().unwrap() ^= 1;
            answer.kvs[0].value = value.into();
        };
        assert_eq!(caught(flip_a_bit), Some(Flaw::Corrupt));
        assert_eq!(caught(|answer| answer.kvs[0].value.truncate(40)), Some(Flaw::Corrupt));
        assert_eq!(caught(|answer| answer.kvs[0].key.truncate(9)), Some(Flaw::Corrupt));
        assert_eq!(caught(|answer| answer.kvs[0].version += 1), Some(Flaw::WrongMetadata));
        assert_eq!(caught(|answer| answer.kvs[0].mod_revision -= 1), Some(Flaw::WrongMetadata));
        assert_eq!(caught(|answer| answer.kvs.insert(0, answer.kvs[0].clone())), Some(Flaw::Misplaced));
        assert!(caught(|answer| answer.kvs.clear()).is_some());
        assert!(caught(|answer| answer.more = !answer.more).is_some());
    }
    for page in [CATEGORY, HISTORY, Page::RECENT] {
        assert_eq!(world.check_tampered(&page, |answer| answer.kvs.swap(3, 4)), Some(Flaw::Misplaced));
        let mut longer = world.answer(&world.store, &Page { limit: page.limit + 1, ..page.clone() });
        longer.kvs.remove(20);
        let gap = if page.listing == Listing::Recent { Flaw::Stale } else { Flaw::Missing };
        assert_eq!(flaw(world.oracle.check_page(&page, &longer, world.now())), Some(gap));
    }
}

#[test]
fn another_article_is_no_answer() {
    let world = World::new();
    let answer = world.answer(&world.store, &BODY);
    assert_eq!(flaw(world.oracle.check_read(ARTICLE, &answer, world.now())), None);
    assert_eq!(flaw(world.oracle.check_read(ARTICLE + 1, &answer, world.now())), Some(Flaw::Misplaced));
}

#[test]
fn a_read_older_than_an_acknowledged_edit_is_stale() {
    let mut world = World::new();
    let before = world.store.clone();
    world.edit(ARTICLE);
    for page in ALL_PAGES {
        assert_eq!(
            world.check(&before, &page, Snapshot { revision: before.revision, ..world.now() }),
            Some(Flaw::Stale)
        );
    }
}

#[test]
fn a_read_older_than_any_earlier_read_is_stale() {
    for witness in ALL_PAGES {
        let mut world = World::new();
        let before = world.store.clone();
        world.apply(world.send_edit(ARTICLE));
        assert_eq!(world.check(&world.store, &witness, world.now()), None);
        for page in ALL_PAGES {
            assert_eq!(world.check(&before, &page, world.now()), Some(Flaw::Stale));
        }
    }
}

#[test]
fn a_later_page_must_keep_to_its_snapshot() {
    let mut world = World::new();
    let (then, snapshot) = (world.store.clone(), world.now());
    world.edit(60);
    let later = CATEGORY.after(49);
    assert_eq!(world.check(&then, &later, snapshot), None);
    assert_eq!(world.check(&world.store, &later, snapshot), Some(Flaw::OutsideSnapshot));
    // Neither a revision from the future, nor a page that lags its revision, will do.
    let claims_the_edit = Snapshot { revision: world.store.revision, ..snapshot };
    assert_eq!(world.check(&world.store, &later, claims_the_edit), Some(Flaw::OutsideSnapshot));
    assert_eq!(world.check(&then, &later, claims_the_edit), Some(Flaw::OutsideSnapshot));
}

#[test]
fn an_edit_cannot_commit_beneath_a_read() {
    let world = World::new();
    let stamp = world.send_edit(ARTICLE);
    assert_eq!(world.check(&world.store, &BODY, Snapshot { revision: 100, ..world.now() }), None);
    assert_eq!(flaw(world.oracle.edit_won(stamp, 99)), Some(Flaw::OutsideSnapshot));
}

#[test]
fn two_edits_of_one_version_cannot_both_win_or_both_lose() {
    let world = World::new();
    let [first, second] = [1, 1].map(|article| world.send_edit(article));
    assert_eq!(flaw(world.oracle.edit_won(first, 20)), None);
    assert_eq!(flaw(world.oracle.edit_won(second, 30)), Some(Flaw::Fork));

    let [first, second] = [ARTICLE, ARTICLE].map(|article| world.send_edit(article));
    assert_eq!(flaw(world.oracle.edit_lost(first)), None);
    assert_eq!(world.check(&world.store, &BODY, world.now()), Some(Flaw::Stale));
    assert_eq!(flaw(world.oracle.edit_lost(second)), Some(Flaw::LostToNobody));
}

#[test]
fn a_refused_edit_is_settled_and_never_wins() {
    let mut world = World::new();
    let refused = world.send_edit(ARTICLE);
    world.oracle.edit_refused(refused).unwrap();
    assert!(!world.oracle.is_in_doubt(ARTICLE));
    world.apply(refused);
    assert_eq!(world.check(&world.store, &BODY, world.now()), Some(Flaw::Phantom));

    let seen = world.edit(1);
    assert_eq!(flaw(world.oracle.edit_refused(seen)), Some(Flaw::Phantom));

    let [loser, refused] = [2, 2].map(|article| world.send_edit(article));
    world.oracle.edit_lost(loser).unwrap();
    assert_eq!(flaw(world.oracle.edit_refused(refused)), Some(Flaw::LostToNobody));
}

#[test]
fn an_edit_that_lost_is_never_seen() {
    let mut world = World::new();
    let [loser, _] = [ARTICLE, ARTICLE].map(|article| world.send_edit(article));
    world.oracle.edit_lost(loser).unwrap();
    world.apply(loser);
    for page in ALL_PAGES {
        assert_eq!(world.check(&world.store, &page, world.now()), Some(Flaw::Phantom));
    }

    let seen = world.send_edit(1);
    world.apply(seen);
    assert_eq!(world.check(&world.store, &Page { positions: 1..2, ..BODY }, world.now()), None);
    assert_eq!(flaw(world.oracle.edit_lost(seen)), Some(Flaw::Phantom));
}

#[test]
fn the_audit_misses_no_part_of_an_acknowledged_edit() {
    for (part, expected) in
        [Flaw::Stale, Flaw::Missing, Flaw::Stale, Flaw::Stale, Flaw::Missing].into_iter().enumerate()
    {
        let mut world = World::new();
        let stamp = world.send_edit(ARTICLE);
        let mut records = world.oracle.site.edit(stamp);
        records.remove(part);
        world.write(&records);
        world.oracle.edit_won(stamp, world.store.revision).unwrap();
        assert_eq!(world.audit(), [expected]);
    }
}

#[test]
fn the_audit_finds_any_part_of_an_unanswered_edit_even_once_overwritten() {
    for part in 0..5 {
        let mut world = World::new();
        let unanswered = world.send_edit(ARTICLE);
        world.write(&[world.oracle.site.edit(unanswered)[part]]);
        assert!(world.oracle.is_in_doubt(ARTICLE));
        world.edit(ARTICLE);
        assert!(!world.oracle.is_in_doubt(ARTICLE));
        assert_eq!(world.audit().len(), 1);
    }
}

#[test]
fn the_audit_accepts_an_unanswered_edit_whole_or_not_at_all() {
    let mut world = World::new();
    world.apply(world.send_edit(ARTICLE));
    assert_eq!(world.check(&world.store, &BODY, world.now()), None);
    world.send_edit(1);
    world.edit(1);
    assert_eq!(world.audit(), []);
}

#[test]
fn the_audit_finds_what_a_refused_edit_left_behind() {
    let mut world = World::new();
    let loser = world.send_edit(ARTICLE);
    world.edit(ARTICLE);
    world.oracle.edit_lost(loser).unwrap();
    world.apply(loser);
    assert_eq!(world.audit(), [Flaw::Phantom; 5]);
}
