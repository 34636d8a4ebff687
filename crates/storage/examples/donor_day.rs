//! Plays what one of Tallgrass's 400 nodes asks of its store at peak, as fast as it can, and counts the device's operations.
//!
//!     cargo run --release -p torc-storage --example donor_day -- FOLDER MINUTES [crawl|real-time]
//!
//! The first run only fills the folder, with 2.5 GB. That is a donor's articles and categories, and a tenth of its revisions.
//! The folder must have a device to itself. A cgroup of 1,600 MiB leaves the kernel as much memory as a whole node would.
//! Of the WAL's syncs it makes only one a second. With `crawl`, the second half has a scan of everything beside it.
//! With `real-time`, nothing waits for the other threads, as is right for the first minute of a cold node.

use std::ops::ControlFlow;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bytes::Bytes;
use fastrand::Rng;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::stat::{major, minor};
use nix::sys::time::TimeValLike;
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, Miss, Store, Table};
use torc_storage::{DiskStore, Folder};

const ARTICLES: u64 = 500_000;
const ARTICLES_OF_THE_SITE: u64 = 40_000_000;
/// A site's nodes share its reads.
const NODES_AT_A_SITE: u64 = 133;
const REVISIONS: u64 = 6;
/// One article in so many has a history of as many revisions, and only those are read.
const LONG_HISTORY: u64 = 200;
const CATEGORIES: u64 = 500;
/// Each of these is for a second.
const READS: usize = 180;
const PAGES: usize = 15;
const EDITS: u64 = 62;
const CRAWLED_PAGES: usize = 8;
const CRAWLED_PAGE_ROWS: usize = 1000;
const HISTORY_SECONDS: u64 = 300;
const PREFIX: &str = "site-0123456789abc/";
const LINES: u64 = 6;

/// A rank from 0 on, by Zipf's law.
fn zipf(rng: &mut Rng, ranks: u64, exponent: f64) -> u64 {
    let power = 1.0 - exponent;
    (rng.f64() * ((ranks as f64).powf(power) - 1.0) + 1.0).powf(1.0 / power) as u64 - 1
}

/// Each with the length of its value, as a coordinator has compressed it.
fn body(article: u64) -> (String, usize) {
    let rng = &mut Rng::with_seed(article);
    let normal = (0..12).map(|_| rng.f64()).sum::<f64>() - 6.0;
    (format!("{PREFIX}article/{article:012x}"), 24 + (840.0 * (1.2 * normal).exp()).min(140e3) as usize)
}

fn entry(article: u64, which: u64) -> (String, usize) {
    let category = which * CATEGORIES + Rng::with_seed(!article ^ which << 32).u64(..CATEGORIES);
    (format!("{PREFIX}category/{category:08x}/{article:012x}"), 88)
}

fn revision(article: u64, number: u64) -> (String, usize) {
    (format!("{PREFIX}history/{article:08x}/{number:012x}"), 334)
}

struct Node {
    store: DiskStore,
    rng: Rng,
    edits: u64,
    crawled_to: Vec<u8>,
}

impl Node {
    fn put(&mut self, table: Table, key: Vec<u8>, length: usize) -> Change {
        let mut value = vec![0; length];
        self.rng.fill(&mut value[length.min(12)..]);
        Change::Put { table, key, value: value.into() }
    }

    fn fill(&mut self) {
        let mut entries = Vec::from_iter((0..ARTICLES).flat_map(|it| [entry(it, 0), entry(it, 1)]));
        entries.sort();
        let history = |article: u64| {
            let revisions = if article.is_multiple_of(LONG_HISTORY) { LONG_HISTORY } else { REVISIONS };
            (0..revisions).map(move |number| revision(article, number))
        };
        let rows = (0..ARTICLES).map(body).chain(entries).chain((0..ARTICLES).flat_map(history));
        for (number, (key, length)) in rows.enumerate() {
            let put = self.put(Table::Current, key.into(), length);
            self.store.write(vec![put]);
            if number.is_multiple_of(4000) {
                self.settle();
            }
        }
    }

    /// As a node does it: dry runs with a load after each, and then the read itself.
    fn read<T>(&mut self, rows: usize, read: impl Fn(&DiskStore) -> Result<T, Miss>) -> T {
        while let Err(miss) = read(&self.store) {
            self.store.learn(vec![self.store.loader().load(miss, rows)]);
        }
        read(&self.store).unwrap_or_else(|_| self.read(rows, read))
    }

    fn popular_article(&mut self) -> u64 {
        zipf(&mut self.rng, ARTICLES_OF_THE_SITE, 0.9) / NODES_AT_A_SITE * 7919 % ARTICLES
    }

    fn read_article(&mut self, article: u64) {
        self.read(1, |store| store.try_get(Table::Current, body(article).0.as_bytes())).expect("it exists");
    }

    /// Gives the last key.
    fn scan(&mut self, start: &[u8], end: &[u8], rows: usize) -> Option<Vec<u8>> {
        self.read(rows, |store| {
            let (mut left, mut last) = (1..rows, None);
            let visit = &mut |key: &[u8], _: &[u8]| {
                last = Some(key.to_vec());
                left.next().map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(()))
            };
            store.try_scan(Table::Current, start, Some(end), Direction::Ascending, visit).map(|()| last)
        })
    }

    fn read_page(&mut self) {
        let (start, _) = if self.rng.bool() {
            let rank = zipf(&mut self.rng, ARTICLES_OF_THE_SITE / LONG_HISTORY, 0.9) / NODES_AT_A_SITE;
            revision(rank * 7919 * LONG_HISTORY % ARTICLES, 0)
        } else {
            entry(self.popular_article(), self.rng.u64(..2))
        };
        let (end, rows) = (format!("{}~", &start[..start.len() - 12]), self.rng.usize(50..=200));
        self.scan(start.as_bytes(), end.as_bytes(), rows);
    }

    fn crawl(&mut self) {
        let last = self.scan(&self.crawled_to.clone(), b"~", CRAWLED_PAGE_ROWS);
        self.crawled_to = last.map(|key| [&key[..], &[0]].concat()).unwrap_or_default();
    }

    fn edit(&mut self, second: u64) {
        let article = zipf(&mut self.rng, ARTICLES, 0.4) * 104_729 % ARTICLES;
        self.edits += 1;
        // Only one of the five replicas is asked for the text.
        if self.edits.is_multiple_of(5) {
            self.read_article(article);
        }
        // The other keys on this node belong to other edits.
        let [first, second_entry, revised] = [(); 3].map(|()| self.rng.u64(..ARTICLES));
        let new_revision = revision(revised, LONG_HISTORY + self.edits);
        for (key, length) in [body(article), entry(first, 0), entry(second_entry, 1), new_revision] {
            let (key, id) = (key.into_bytes(), self.edits.to_be_bytes().to_vec());
            let timeline = [&second.to_be_bytes(), &key[..], &id].concat();
            let former = self.read(1, |store| store.try_head(Table::Current, &key));
            let intent = self.put(Table::Intents, id.clone(), 100);
            let retired = former.map(|_| Change::Retire { key: timeline.clone(), from: key.clone() });
            let rest = [
                self.put(Table::Current, key, length),
                Change::Put { table: Table::ChangeIndex, key: timeline, value: Bytes::new() },
                Change::Delete { table: Table::Intents, key: id },
            ];
            self.store.write([intent].into_iter().chain(retired).chain(rest).collect());
        }
    }

    fn expire(&mut self, second: u64) {
        let [start, end] = [0, 1].map(|it| (second - HISTORY_SECONDS + it).to_be_bytes().to_vec());
        let deletion = |table| Change::DeleteRange { table, start: start.clone(), end: Some(end.clone()) };
        self.store.write([Table::History, Table::ChangeIndex].map(deletion).into());
    }

    /// In real time, checkpoints and compactions take only a small share of it.
    fn settle(&self) {
        self.store.syncer().sync();
        while !self.store.meter().is_at_rest() {
            thread::sleep(Duration::from_millis(5));
        }
    }
}

/// Reads, writes with flushes, KB read, KB written, and this process's milliseconds of CPU.
fn counts(folder: &Path) -> [u64; 5] {
    let (device, usage) = (folder.metadata().unwrap().dev(), getrusage(UsageWho::RUSAGE_SELF).unwrap());
    let stat =
        fs::read_to_string(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device))).unwrap();
    let fields = Vec::from_iter(stat.split_whitespace().map(|field| field.parse::<u64>().unwrap()));
    let cpu = (usage.user_time() + usage.system_time()).num_milliseconds();
    [fields[0], fields[4], fields[2] / 2, fields[6] / 2, cpu as u64]
}

fn main() {
    let arguments: Vec<String> = env::args().collect();
    let (folder, minutes) = (Path::new(&arguments[1]), arguments[2].parse::<u64>().unwrap());
    let [has_crawl, is_real_time] = ["crawl", "real-time"].map(|it| arguments[3..].contains(&it.into()));
    let is_new = !Folder::exists(folder);
    let store = DiskStore::open(Folder::claim(folder).unwrap()).unwrap();
    // A later run goes on where the last has ended.
    let clock = store.get(Table::Meta, b"second").map(|it| u64::from_be_bytes(it[..].try_into().unwrap()));
    let mut second = clock.unwrap_or(HISTORY_SECONDS);
    let mut node = Node { store, rng: Rng::with_seed(second), edits: second * EDITS, crawled_to: Vec::new() };
    if is_new {
        return node.fill();
    }
    node.settle();
    println!(
        "a second: reads for articles, pages, edits, the crawl and upkeep; writes; KB read, written; CPU ms"
    );
    let seconds = minutes * 60 / LINES;
    for line in 0..LINES {
        let (first, mut reads, mut worst_upkeep) = (counts(folder), [0; 5], 0);
        let crawled_pages = if has_crawl && line >= LINES / 2 { CRAWLED_PAGES } else { 0 };
        for _ in 0..seconds {
            let began = Instant::now();
            second += 1;
            for (step, reads) in reads.iter_mut().enumerate() {
                let before = counts(folder);
                match step {
                    0 => {
                        for _ in 0..READS {
                            let article = node.popular_article();
                            node.read_article(article);
                        }
                    }
                    1 => (0..PAGES).for_each(|_| node.read_page()),
                    2 => (0..EDITS).for_each(|_| node.edit(second)),
                    3 => (0..crawled_pages).for_each(|_| node.crawl()),
                    _ => {
                        node.expire(second);
                        if is_real_time {
                            node.store.syncer().sync();
                            thread::sleep(Duration::from_secs(1).saturating_sub(began.elapsed()));
                        } else {
                            node.settle();
                        }
                        let after = counts(folder);
                        worst_upkeep = worst_upkeep.max(after[0] + after[1] - before[0] - before[1]);
                    }
                }
                *reads += counts(folder)[0] - before[0];
            }
        }
        let (last, rate) = (counts(folder), |count| count as f64 / seconds as f64);
        let [all, writes, read, written, cpu] = [0, 1, 2, 3, 4].map(|at| rate(last[at] - first[at]));
        println!(
            "{:5} s: {all:5.1} = {:5.1?}; {writes:4.1}; {read:5.0}, {written:5.0}; {cpu:4.1}; largest upkeep {worst_upkeep}",
            (line + 1) * seconds,
            reads.map(rate),
        );
    }
    let value = second.to_be_bytes().to_vec().into();
    node.store.write(vec![Change::Put { table: Table::Meta, key: b"second".to_vec(), value }]);
}
