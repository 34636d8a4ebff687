//! RocksDB passes deleted rows one by one. The node's own thread leaves long runs of them to a loader, even if they are in memory.

use std::ops::ControlFlow;

use torc_protocol::keys::Direction::Ascending;
use torc_protocol::store::{Change, Extent, Miss, Store, Table};

use crate::damage::open;
use crate::noise::noise;

fn key(bucket: u64, row: u64) -> Vec<u8> {
    [bucket, row].map(u64::to_be_bytes).concat()
}

fn keys() -> impl Iterator<Item = Vec<u8>> {
    (0..100).flat_map(|bucket| (0..200).map(move |row| key(bucket, row)))
}

fn assert_left_to_a_loader(table: Table, deletions: Vec<Change>) {
    let (dir, last) = (tempfile::tempdir().unwrap(), key(100, 0));
    let puts = (0..).zip(keys().chain([last.clone()])).map(|(seed, key)| Change::Put {
        table,
        key,
        value: noise(seed, 50),
    });
    for batch in [puts.collect(), deletions, Vec::new()] {
        let mut store = open(dir.path());
        store.write(batch);
        store.syncer().sync();
    }
    let mut store = open(dir.path());
    let miss = Miss::Scan {
        table,
        start: Vec::new(),
        end: Some(last.clone()),
        direction: Ascending,
        extent: Extent::Head,
    };
    let visit = &mut |_: &[u8], _: &[u8]| ControlFlow::Break(());
    // The engine is opened a second time soon after the start, which empties its memory once.
    for _ in 0..3 {
        store.loader().load(miss.clone(), 1);
        assert!(store.try_scan_heads(table, &[], Some(&last), Ascending, visit).is_err());
    }
    store.learn(vec![store.loader().load(miss, 1)]);
    assert_eq!(store.try_scan_heads(table, &[], Some(&last), Ascending, visit), Ok(()));
}

#[test]
fn those_that_were_deleted_one_by_one() {
    let table = Table::Sample;
    assert_left_to_a_loader(table, keys().map(|key| Change::Delete { table, key }).collect());
}

#[test]
fn the_expired_buckets_of_a_timeline() {
    let table = Table::ChangeIndex;
    let expiry = |bucket| Change::DeleteRange { table, start: key(bucket, 0), end: Some(key(bucket, 200)) };
    assert_left_to_a_loader(table, (0..100).map(expiry).collect());
}
