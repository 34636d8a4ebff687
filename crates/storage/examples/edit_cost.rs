//! Writes the rows that a replica writes for so many edits, as fast as one store takes them, and counts what that costs.
//! A thousand edits stand for a second, so a quarter of an hour at peak takes about a minute.
//!
//!     cargo run --release -p torc-storage --example edit_cost -- FOLDER EDITS [ARTICLES]

use std::path::Path;
use std::time::Instant;
use std::{env, fs};

use bytes::Bytes;
use fastrand::Rng;
use torc_protocol::store::{Change, Source, Store, Table};
use torc_storage::{DiskStore, Folder};

const EDITS_A_SECOND: u64 = 1000;
const EDITS_A_SYNC: u64 = 5;
const HISTORY_SECONDS: u64 = 300;
const TXN_RECORD_SECONDS: u64 = 10;
const VERSION_BYTES: usize = 24;

struct Replica {
    store: DiskStore,
    rng: Rng,
    text: Vec<u8>,
    committed: usize,
}

impl Replica {
    fn edit(&mut self, number: u64, article: u64) {
        let normal = (0..12).map(|_| self.rng.f64()).sum::<f64>() - 6.0;
        let writes = [
            (format!("article/{article:08x}"), (1500.0 * (1.2 * normal).exp()).min(300_000.0) as usize),
            (format!("category/{:08x}/{article:08x}", article % 199), 64),
            (format!("category/{:08x}/{article:08x}", 200 + article % 211), 64),
            (format!("history/{article:08x}/{number:08x}"), self.rng.usize(400..600)),
            (format!("recent/{number:016x}"), 128),
        ];
        let timeline =
            |key: &[u8]| [&(number / EDITS_A_SECOND).to_be_bytes(), key, &number.to_be_bytes()].concat();
        let mut keys = Vec::new();
        for (key, length) in writes {
            let key = format!("site-0123456789abc/{key}").into_bytes();
            let value = &self.text[self.rng.usize(..self.text.len() - length)..][..length];
            self.committed += key.len() + length;
            keys.extend(&key);

            let id = [&number.to_be_bytes(), &key[..]].concat();
            let intent = Bytes::from([&key.repeat(5), value].concat());
            let source =
                Source { table: Table::Intents, key: id.clone(), bytes: 5 * key.len()..intent.len() };
            self.store.write(vec![Change::Put { table: Table::Intents, key: id.clone(), value: intent }]);

            let record = [&number.to_le_bytes().repeat(VERSION_BYTES / 8), value].concat().into();
            let retired = self.store.get(Table::Current, &key).map(|value| {
                let source = Source { table: Table::Current, key: key.clone(), bytes: 0..value.len() };
                Change::Repeat { table: Table::History, key: timeline(&key), value, source }
            });
            let rest = [
                Change::Put { table: Table::ChangeIndex, key: timeline(&key), value: Bytes::new() },
                Change::Repeat { table: Table::Current, key, value: record, source },
                Change::Delete { table: Table::Intents, key: id },
            ];
            self.store.write(retired.into_iter().chain(rest).collect());
        }
        for value in [keys.repeat(3), keys] {
            self.store.write(vec![Change::Put {
                table: Table::TxnRecords,
                key: timeline(b""),
                value: value.into(),
            }]);
        }
        if number.is_multiple_of(EDITS_A_SYNC) {
            self.store.syncer().sync();
        }
    }

    fn expire(&mut self, now: u64) {
        let ages = [
            (Table::History, HISTORY_SECONDS),
            (Table::ChangeIndex, HISTORY_SECONDS),
            (Table::TxnRecords, TXN_RECORD_SECONDS),
        ];
        for (table, age) in ages {
            if let Some(second) = now.checked_sub(age) {
                let [start, end] = [second, second + 1].map(|second| second.to_be_bytes().to_vec());
                self.store.write(vec![Change::DeleteRange { table, start, end: Some(end) }]);
            }
        }
    }
}

/// Invented words, of which a few are common.
fn text(rng: &mut Rng) -> Vec<u8> {
    let word = |rank: u64| {
        let mut letters = Rng::with_seed(rank);
        (0..2 + rank.ilog2() / 2).map(move |_| letters.lowercase() as u8).chain([b' '])
    };
    (0..2_000_000).flat_map(|_| word(30_000f64.powf(rng.f64()) as u64)).collect()
}

fn bytes_written() -> usize {
    let io = fs::read_to_string("/proc/self/io").unwrap();
    io.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap().parse().unwrap()
}

fn main() {
    let arguments: Vec<String> = env::args().collect();
    let folder = Path::new(&arguments[1]);
    let edits: u64 = arguments[2].parse().unwrap();
    let articles: u64 = arguments.get(3).map_or(40_000, |count| count.parse().unwrap());
    let mut rng = Rng::with_seed(1);
    let store = DiskStore::open(Folder::claim(folder).unwrap()).unwrap();
    let mut replica = Replica { store, text: text(&mut rng), rng, committed: 0 };
    (0..articles).for_each(|article| replica.edit(article, article));

    let meter = replica.store.meter();
    for third in 0..3 {
        let (began, written, logged) = (Instant::now(), bytes_written(), meter.read().wal_bytes);
        replica.committed = 0;
        for number in (articles + third * edits / 3..).take(edits as usize / 3) {
            // Zipf's law with an exponent of 0.4.
            let article = (replica.rng.f64().powf(1.0 / 0.6) * articles as f64) as u64;
            replica.edit(number, article * 7919 % articles);
            if number.is_multiple_of(EDITS_A_SECOND) {
                replica.expire(number / EDITS_A_SECOND);
            }
        }
        let times = |bytes| bytes as f64 / replica.committed as f64;
        let files = fs::read_dir(folder.join("store")).unwrap();
        let stored: u64 = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
        println!(
            "wrote {:.2} times the commits (WAL {:.2}) in {:.1?}; the folder has {} MB",
            times(bytes_written() - written),
            times((meter.read().wal_bytes - logged) as usize),
            began.elapsed(),
            stored / 1_000_000,
        );
    }
}
