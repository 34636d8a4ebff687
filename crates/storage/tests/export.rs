//! What a copy reads and writes passes by the rows that clients use.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fastrand::Rng;
use torc_protocol::store::{Change, Store, Table};
use torc_storage::{DiskStore, Folder, Sizes};

const TABLE: Table = Table::Current;

fn key(number: u16) -> Vec<u8> {
    number.to_be_bytes().into()
}

/// Loads what is missing, as a node does. `meanwhile` runs during each load.
fn load_for_export(
    store: &mut DiskStore,
    start: &[u8],
    end: Option<&[u8]>,
    mut meanwhile: impl FnMut(&mut DiskStore),
) {
    for _ in 0..6 {
        let Err(miss) = store.try_export(start, end, &mut |_, _| ControlFlow::Continue(())) else { break };
        let loaded = store.loader().load(miss, 1);
        meanwhile(store);
        store.learn(vec![loaded]);
    }
}

fn export(store: &DiskStore, start: &[u8], end: Option<&[u8]>, limit: usize) -> Vec<(Vec<u8>, Bytes)> {
    let mut rows = Vec::new();
    store.export(start, end, &mut |key, value| {
        rows.push((key.to_vec(), Bytes::copy_from_slice(value)));
        if rows.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    rows
}

fn change_some(store: &mut DiskStore, model: &mut BTreeMap<Vec<u8>, Bytes>, rng: &mut Rng) {
    for _ in 0..rng.usize(..20) {
        let number = rng.u16(..1000);
        let (key, end) = (key(number), key(number + rng.u16(..30)));
        match rng.u8(..60) {
            0 => {
                model.retain(|other, _| !(&key..&end).contains(&other));
                store.write(vec![Change::DeleteRange { table: TABLE, start: key, end: Some(end) }]);
            }
            1..8 => {
                model.remove(&key);
                store.write(vec![Change::Delete { table: TABLE, key }]);
            }
            8..12 => store.mark_cold(&key, &end),
            12..14 => store.syncer().sync(),
            _ => {
                let value = Bytes::from(vec![rng.u8(..); rng.usize(..40_000) >> rng.u8(..8)]);
                model.insert(key.clone(), value.clone());
                store.write(vec![Change::Put { table: TABLE, key, value }]);
            }
        }
    }
}

#[test]
fn an_export_shows_every_change_since_its_pieces_were_read() {
    let dir = tempfile::tempdir().unwrap();
    let (mut rng, mut model) = (Rng::with_seed(1), BTreeMap::new());
    for cache in [0, 1 << 20, 64 << 20] {
        let sizes = Sizes { cache, wal_file: 1 << 20 };
        let mut store = DiskStore::open_with(Folder::claim(dir.path()).unwrap(), sizes).unwrap();
        for _ in 0..200 {
            let (start, end) = (key(rng.u16(..300)), rng.bool().then(|| key(rng.u16(300..1000))));
            load_for_export(&mut store, &start, end.as_deref(), |store| {
                change_some(store, &mut model, &mut rng)
            });
            change_some(&mut store, &mut model, &mut rng);
            let limit = rng.usize(1..1000);
            let rows = export(&store, &start, end.as_deref(), limit);
            let expected =
                model.range((Bound::Included(start), end.map_or(Bound::Unbounded, Bound::Excluded)));
            assert!(rows.iter().map(|(key, value)| (key, value)).eq(expected.take(limit)));
        }
        store.syncer().sync();
    }
}

#[test]
fn copies_in_and_out_leave_the_hot_rows_in_memory() {
    const HOT: u16 = 500;
    let dir = tempfile::tempdir().unwrap();
    let sizes = Sizes { cache: 16 << 20, wal_file: 2 << 20 };
    let mut store = DiskStore::open_with(Folder::claim(dir.path()).unwrap(), sizes).unwrap();
    let put = |number| Change::Put { table: TABLE, key: key(number), value: vec![7; 4000].into() };
    store.write((0..HOT).map(put).collect());
    let hot_rows = |store: &DiskStore| (0..HOT).filter(|&it| store.try_get(TABLE, &key(it)).is_ok()).count();
    assert_eq!(hot_rows(&store), usize::from(HOT));

    let chunks = (1000..15_000).step_by(100);
    for first in chunks.clone() {
        store.write((first..first + 100).map(put).collect());
        store.mark_cold(&key(first), &key(first + 99));
        store.syncer().sync();
    }
    assert_eq!(hot_rows(&store), usize::from(HOT));

    for first in chunks {
        let (start, end) = (key(first), key(first + 100));
        load_for_export(&mut store, &start, Some(&end), |_| ());
        assert_eq!(export(&store, &start, Some(&end), usize::MAX).len(), 100);
    }
    assert_eq!(hot_rows(&store), usize::from(HOT));
    // The last few checkpoints may end just after a load.
    assert!(store.blocking_reads().load(Relaxed) < 20);
}
