//! Other shapes of the site, bare appends, and data sets that several processes or runs share.

use torc_workload::Layout;

use super::*;

impl World {
    /// The same store, as a process sees it that has not been there before.
    fn seen_by(&self, share: &str) -> Self {
        Self { oracle: oracle(Shape::plain(200), share), store: self.store.clone() }
    }

    fn append(&mut self) -> Record {
        let record = self.oracle.begin_append(ARTICLE);
        self.write(&[record]);
        record
    }
}

#[test]
fn wide_edits_are_checked_in_every_layout() {
    for layout in [Layout::ByKind, Layout::ByArticle, Layout::Hashed] {
        let mut world = World::shaped(Shape { layout, edit_keys: 100, ..Shape::plain(200) });
        (0..30).for_each(|n| _ = world.edit(n % 7));
        for page in [CATEGORY, HISTORY, Page::RECENT] {
            assert_eq!(world.check(&world.store, &page, world.now()), None);
        }
        assert_eq!(world.audit(), []);
        world.store.entries.remove(&world.oracle.site.key_at(Listing::Links(94), 3));
        assert_eq!(world.audit(), [Flaw::Missing]);
    }
}

#[test]
fn an_append_must_be_there_once_it_is_acknowledged_and_may_be_before() {
    let mut world = World::new();
    let before = world.store.clone();
    let record = world.append();
    assert_eq!(world.audit(), []);
    world.oracle.append_done(record, world.store.revision).unwrap();
    assert_eq!(world.check(&world.store, &Page::RECENT, world.now()), None);
    assert_eq!(world.check(&before, &Page::RECENT, world.now()), Some(Flaw::Stale));
    assert_eq!(world.seen_by("1/1").audit(), [Flaw::Phantom]);
    world.store = before;
    assert_eq!(world.audit(), [Flaw::Missing]);
}

#[test]
fn another_process_s_edit_must_stay_once_it_has_been_read() {
    for witness in ALL_PAGES {
        let mut writer = World::new().seen_by("1/2");
        writer.edit(ARTICLE);
        let before = writer.store.clone();
        writer.edit(ARTICLE);
        writer.edit(ARTICLE);
        let reader = writer.seen_by("2/2");
        assert_eq!(reader.check(&reader.store, &witness, reader.now()), None);
        for page in ALL_PAGES {
            assert_eq!(reader.check(&before, &page, reader.now()), Some(Flaw::Stale));
        }
    }
}

#[test]
fn each_share_audits_its_own_articles() {
    let mut first = World::new().seen_by("1/2");
    let stamp = first.edit(ARTICLE);
    first.store.entries.remove(&first.oracle.site.key(first.oracle.site.edit(stamp)[1]));
    let mut second = first.seen_by("2/2");
    second.edit(199);
    first.store = second.store.clone();
    assert_eq!((first.audit(), second.audit()), (vec![Flaw::Missing], vec![]));
}

#[test]
fn recent_changes_tell_a_later_run_all_that_the_store_must_hold() {
    let mut earlier = World::new();
    (0..30).for_each(|n| _ = earlier.edit(n % 7));
    earlier.append();
    let mut later = earlier.seen_by("1/1");
    later
        .answer(&later.store, &Page::RECENT)
        .kvs
        .iter()
        .for_each(|entry| later.oracle.recall(entry).unwrap());
    later.edit(ARTICLE);
    assert_eq!(later.audit(), []);
}

#[test]
fn a_crawl_must_show_every_key_once_and_fresh() {
    let mut world = World::shaped(Shape { past_bytes: Some(500), ..Shape::plain(200) });
    let (expected, before) = (world.oracle.records(), world.store.clone());
    world.edit(ARTICLE);
    let crawl = |store: &Store, tamper: fn(&mut Vec<KeyValue>)| {
        let mut answer =
            RangeResponse { kvs: store.entries.values().cloned().collect(), ..Default::default() };
        tamper(&mut answer.kvs);
        flaw(world.oracle.check_crawled(b"t/", &expected, &answer, world.now()))
    };
    assert_eq!(crawl(&world.store, |_| {}), None);
    assert_eq!(crawl(&before, |_| {}), Some(Flaw::Stale));
    assert_eq!(crawl(&world.store, |entries| _ = entries.remove(300)), Some(Flaw::Missing));
    assert_eq!(crawl(&world.store, |entries| entries.truncate(300)), Some(Flaw::Missing));
    assert_eq!(
        crawl(&world.store, |entries| entries.insert(300, entries[299].clone())),
        Some(Flaw::Misplaced)
    );
    assert_eq!(
        crawl(&world.store, |entries| entries[5].value = entries[6].value.clone()),
        Some(Flaw::Corrupt)
    );
}

#[test]
fn many_shares_audit_every_key_between_them_and_none_reads_anothers() {
    for layout in [Layout::ByKind, Layout::ByArticle, Layout::Hashed] {
        let site = || Site::new("t/".into(), 1, Shape { layout, revisions: 3, ..Shape::plain(1000) });
        let whole = Oracle::new(site(), torc_workload::Share::WHOLE);
        let keys = Vec::from_iter(whole.records().into_iter().map(|record| whole.site.key(record)));
        let shares = (1..=20).map(|number| Oracle::new(site(), format!("{number}/20").parse().unwrap()));
        let mut audited = 0;
        for stretch in shares.flat_map(|oracle| oracle.stretches()) {
            let [start, end] =
                [stretch.keys.start, stretch.keys.end].map(|it| keys.partition_point(|key| *key < it));
            assert!(
                stretch.records.iter().map(|&it| whole.site.key(it)).eq(keys[start..end].to_vec()),
                "{layout:?}"
            );
            audited += end - start;
        }
        assert_eq!(audited, keys.len());
    }
}

#[test]
fn a_sampled_audit_stays_small_and_finds_any_lost_edit() {
    let mut world = World::shaped(Shape { revisions: 10, ..Shape::plain(5120) });
    for article in (0..5120).step_by(7) {
        world.edit(article);
    }
    let sample = world.oracle.sample(10);
    let keys: usize = sample.iter().map(|stretch| stretch.records.len()).sum();
    let all = world.store.entries.len();
    assert!((all / 20..all / 4).contains(&keys), "{keys} of {all}");
    assert_eq!(world.audit_of(sample), []);

    let lost = world.send_edit(3);
    world.oracle.edit_won(lost, world.store.revision + 1).unwrap();
    assert_eq!(world.audit_of(world.oracle.sample(0)), [Flaw::Stale]);
}
