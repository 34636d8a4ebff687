//! The bots' updates and purges.

use super::*;

const WHOLE_CATEGORY: Page = Page { limit: 200, ..CATEGORY };

impl World {
    fn with_bots() -> Self {
        Self::shaped(Shape { bots: true, ..Shape::plain(200) })
    }

    /// An update of `CATEGORY` that has not been sent.
    fn bot_update(&self) -> Vec<Record> {
        let mut updates = std::iter::repeat_with(|| self.oracle.begin_bot_update());
        updates.find(|records| records[0].listing == CATEGORY.listing).unwrap()
    }
}

#[test]
fn an_update_must_be_there_once_it_is_acknowledged() {
    let mut world = World::with_bots();
    let (before, records) = (world.store.clone(), world.bot_update());
    world.write(&records);
    world.oracle.bot_update_done(records[0], world.store.revision).unwrap();
    assert_eq!(world.check(&world.store, &WHOLE_CATEGORY, world.now()), None);
    assert_eq!(world.check(&before, &WHOLE_CATEGORY, world.now()), Some(Flaw::Stale));
    assert_eq!(world.audit(), []);
    world.store = before;
    assert_eq!(world.audit(), vec![Flaw::Stale; records.len()]);
}

#[test]
fn a_page_may_not_show_a_part_of_an_update_that_nobody_has_heard_of() {
    let mut world = World::with_bots();
    let records = world.bot_update();
    world.write(&records[1..]);
    assert_eq!(world.check(&world.store, &WHOLE_CATEGORY, world.now()), Some(Flaw::OutsideSnapshot));
}

#[test]
fn edits_and_updates_overwrite_each_other() {
    let mut world = World::with_bots();
    let records = world.bot_update();
    let article = records[0].stamp.article;
    world.edit(article);
    world.write(&records);
    assert_eq!(world.check(&world.store, &WHOLE_CATEGORY, world.now()), None);
    let before = world.store.clone();
    world.edit(article);
    assert_eq!(world.check(&world.store, &WHOLE_CATEGORY, world.now()), None);
    assert_eq!(world.check(&before, &WHOLE_CATEGORY, world.now()), Some(Flaw::Stale));
    assert_eq!(world.audit(), []);
}

#[test]
fn a_purge_deletes_exactly_its_entries() {
    let mut world = World::with_bots();
    assert_eq!(world.check(&world.store, &Page::RECENT, world.now()), None);
    let (articles, entries) = world.oracle.begin_purge().unwrap();
    assert_eq!(world.audit(), []);
    assert_eq!(flaw(world.oracle.purge_done(articles, entries, 99)), Some(Flaw::Missing));
    assert_eq!(world.audit(), vec![Flaw::Phantom; 100]);
    for article in 0..=100 {
        world.store.entries.remove(&world.oracle.site.key_at(Listing::Recent, article));
    }
    assert_eq!(world.audit(), [Flaw::Missing]);
}
