//! Random batches, reads and restarts must give the same answers as ordered maps do.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use fastrand::Rng;
use strum::VariantArray;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, Source, Store, Table, Tidied};
use torc_storage::{DiskStore, Folder, Sizes};

type Model = BTreeMap<(Table, Vec<u8>), Bytes>;

/// Short keys from the edges of the byte range, so that they collide and are each other's prefixes.
fn key(rng: &mut Rng) -> Vec<u8> {
    (0..rng.usize(..4)).map(|_| [0, 1, 254, 255][rng.usize(..4)]).collect()
}

fn end(rng: &mut Rng) -> Option<Vec<u8>> {
    rng.bool().then(|| key(rng))
}

fn table(rng: &mut Rng) -> Table {
    *rng.choice(Table::VARIANTS).unwrap()
}

fn change(rng: &mut Rng) -> Change {
    let table = table(rng);
    match rng.u8(..20) {
        0 => Change::DeleteRange { table, start: key(rng), end: end(rng) },
        1..5 => Change::Delete { table, key: key(rng) },
        _ => Change::Put { table, key: key(rng), value: vec![rng.u8(..); rng.usize(..100)].into() },
    }
}

/// Puts that end with parts of other rows, or claim to.
fn repeats(rng: &mut Rng, model: &Model) -> Vec<Change> {
    let repeat = |rng: &mut Rng| {
        let ((from, row_key), row) = model.range((table(rng), key(rng))..).next()?;
        let start = rng.usize(..=row.len());
        let source =
            Source { table: *from, key: row_key.clone(), bytes: start..rng.usize(start..=row.len()) };
        let value = [&key(rng)[..], &row[source.bytes.clone()]].concat().into();
        Some(Change::Repeat { table: table(rng), key: key(rng), value, source })
    };
    (0..4).filter_map(|_| repeat(rng)).collect()
}

fn within(key: &[u8], start: &[u8], end: Option<&[u8]>) -> bool {
    start <= key && end.is_none_or(|end| key < end)
}

fn apply(model: &mut Model, change: Change) {
    match change {
        Change::Put { table, key, value } | Change::Repeat { table, key, value, .. } => {
            drop(model.insert((table, key), value))
        }
        Change::Ingest { .. } => unreachable!("ingestion.rs tests those"),
        Change::Retire { .. } => unreachable!("only large values are worth retiring"),
        Change::Delete { table, key } => drop(model.remove(&(table, key))),
        Change::DeleteRange { table, start, end } => {
            model.retain(|(of, key), _| *of != table || !within(key, &start, end.as_deref()));
        }
    }
}

fn compare(store: &DiskStore, model: &Model, rng: &mut Rng) {
    let (table, start, end, limit) = (table(rng), key(rng), end(rng), rng.usize(1..40));
    assert_eq!(store.get(table, &start).as_ref(), model.get(&(table, start.clone())));

    let mut expected: Vec<_> = model
        .iter()
        .filter(|((of, key), _)| *of == table && within(key, &start, end.as_deref()))
        .map(|((_, key), value)| (key.clone(), value.clone()))
        .collect();
    for direction in [Direction::Ascending, Direction::Descending] {
        let mut seen = Vec::new();
        store.scan(table, &start, end.as_deref(), direction, &mut |key, value| {
            assert_eq!(store.get(table, key).as_deref(), Some(value));
            seen.push((key.to_vec(), Bytes::copy_from_slice(value)));
            if seen.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        assert_eq!(seen, expected[..limit.min(expected.len())], "{start:?}..{end:?} {direction:?}");
        expected.reverse();
    }
}

#[test]
fn agrees_with_ordered_maps_across_restarts() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rng, mut model) = (Rng::with_seed(1), Model::new());
    let mut hints = rng.clone();
    for _restart in 0..6 {
        let mut store = DiskStore::open(Folder::claim(dir.path()).unwrap()).unwrap();
        for _ in 0..3000 {
            compare(&store, &model, &mut rng);
            let mut batch: Vec<_> = (0..rng.usize(..12)).map(|_| change(&mut rng)).collect();
            batch.extend(repeats(&mut hints, &model));
            store.write(batch.clone());
            batch.into_iter().for_each(|change| apply(&mut model, change));
        }
        store.syncer().sync();
    }
}

/// Rows are evicted, fetched and checkpointed all the time, and most of them live long enough to reach the engine.
#[test]
fn agrees_with_ordered_maps_when_little_fits_in_memory() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rng, mut model) = (Rng::with_seed(2), Model::new());
    let mut hints = rng.clone();
    for cache in [0, 8 << 10, 32 << 10, 1 << 20] {
        let sizes = Sizes { cache, wal_file: 48 << 10 };
        let mut store = DiskStore::open_with(Folder::claim(dir.path()).unwrap(), sizes).unwrap();
        for _ in 0..1000 {
            (0..rng.usize(..30)).for_each(|_| compare(&store, &model, &mut rng));
            let mut batch: Vec<_> = (0..rng.usize(..24)).map(|_| change(&mut rng)).collect();
            batch.retain(|change| !matches!(change, Change::DeleteRange { .. }) || rng.u8(..8) == 0);
            batch.extend(repeats(&mut hints, &model));
            store.write(batch.clone());
            batch.into_iter().for_each(|change| apply(&mut model, change));
            if rng.u8(..8) == 0 {
                store.syncer().sync();
            }
        }
    }
}

#[test]
fn agrees_with_ordered_maps_while_it_gives_up_idle_memory() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rng, mut model) = (Rng::with_seed(3), Model::new());
    for _restart in 0..3 {
        let mut store = DiskStore::open(Folder::claim(dir.path()).unwrap()).unwrap();
        let mut tidyings = Vec::new();
        for step in 0..1500 {
            compare(&store, &model, &mut rng);
            let batch: Vec<_> = (0..rng.usize(..12)).map(|_| change(&mut rng)).collect();
            store.write(batch.clone());
            batch.into_iter().for_each(|change| apply(&mut model, change));
            if step % 500 == 0 {
                let (table, key, value) = (Table::Current, vec![2], vec![0; 1 << 20].into());
                let large = Change::Put { table, key, value };
                store.write(vec![large.clone()]);
                apply(&mut model, large);
            }
            tidyings.push(store.tidy());
            if tidyings[step] == Tidied::WantsSync {
                store.syncer().sync();
            }
        }
        assert_eq!(tidyings[500], Tidied::TooBusy);
        assert_eq!(tidyings.iter().filter(|&&tidied| tidied == Tidied::WantsSync).count(), 3);
        store.syncer().sync();
    }
}

/// Each load is handed back only after further writes, checkpoints and evictions.
#[test]
fn agrees_with_ordered_maps_when_loads_come_late() {
    let dir = tempfile::tempdir().unwrap();
    let mut rng = Rng::with_seed(4);
    let mut model = Model::new();
    let sizes = Sizes { cache: 0, wal_file: 8 << 10 };
    let mut store = DiskStore::open_with(Folder::claim(dir.path()).unwrap(), sizes).unwrap();
    let mut under_way = Vec::new();
    let mut loads = 0;
    for _ in 0..1000 {
        let direction = if rng.bool() { Direction::Ascending } else { Direction::Descending };
        let go_on = &mut |_: &[u8], _: &[u8]| ControlFlow::Continue(());
        let scanned = store.try_scan(table(&mut rng), &key(&mut rng), None, direction, go_on);
        let got = store.try_get(table(&mut rng), &key(&mut rng));
        for miss in scanned.err().into_iter().chain(got.err()) {
            under_way.push(store.loader().load(miss, rng.usize(1..40)));
            loads += 1;
        }
        let batch: Vec<_> = (0..rng.usize(..24)).map(|_| change(&mut rng)).collect();
        store.write(batch.clone());
        batch.into_iter().for_each(|change| apply(&mut model, change));
        if rng.u8(..4) == 0 {
            store.syncer().sync();
        }
        if rng.u8(..16) == 0 {
            store.learn(std::mem::take(&mut under_way));
            (0..50).for_each(|_| compare(&store, &model, &mut rng));
        }
    }
    assert!(loads > 100, "only {loads} reads missed");
}
