//! Counts the reads of the device for articles and pages that are in no cache. The folder must have a device to itself.
//!
//!     cargo run --release -p torc-storage --example cold_reads -- FOLDER ARTICLES
//!
//! Each article takes about 8 KB. The store gets a tenth as much memory as it has data. Before every read, the page cache is
//! emptied of all but the smallest tables, up to a quarter of that memory, since every scan touches those.

use std::fs::{self, File};
use std::ops::ControlFlow;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, thread};

use fastrand::Rng;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::stat::{major, minor};
use torc_protocol::keys::Direction;
use torc_protocol::store::{Change, Store, Table};
use torc_storage::{DiskStore, Folder, Sizes};

const PAGE_ROWS: usize = 125;
const REVISIONS: u64 = 10;
/// So many articles share a category, and a listing of revisions.
const LISTED_TOGETHER: u64 = 200;

fn fill(store: &mut DiskStore, articles: u64, rng: &mut Rng) {
    for number in 0..articles * REVISIONS {
        let (article, listing) = (number * 7919 % articles, rng.u64(..articles / LISTED_TOGETHER));
        let kind = if number % REVISIONS == 1 { "short-history" } else { "history" };
        let mut rows = vec![(format!("{kind}/{listing:08x}/{number:08x}"), 500)];
        if number < articles || number.is_multiple_of(REVISIONS) {
            rows.push((format!("article/{article:08x}"), rng.usize(1100..3000)));
            rows.push((format!("category/{listing:08x}/{article:08x}"), 64));
        }
        for (key, length) in rows {
            let mut value = vec![0; length];
            rng.fill(&mut value[..length * 3 / 5]);
            store.write(vec![Change::Put { table: Table::Current, key: key.into(), value: value.into() }]);
        }
        if number.is_multiple_of(1000) {
            store.syncer().sync();
        }
    }
}

/// The requests and the bytes.
fn device_reads(folder: &Path) -> [u64; 2] {
    let device = folder.metadata().unwrap().dev();
    let stat =
        fs::read_to_string(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device))).unwrap();
    let fields = Vec::from_iter(stat.split_whitespace().map(|field| field.parse::<u64>().unwrap()));
    [fields[0], fields[2] * 512]
}

/// As a node does it: a dry run, a load, and so on until all is in memory.
fn read(store: &mut DiskStore, prefix: &str, direction: Option<Direction>) {
    loop {
        let (mut rows, end) = (1..PAGE_ROWS, format!("{prefix}~"));
        let visit = &mut |_: &[u8], _: &[u8]| {
            rows.next().map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(()))
        };
        let tried = match direction {
            Some(way) => store.try_scan(Table::Current, prefix.as_bytes(), Some(end.as_bytes()), way, visit),
            None => store.try_get(Table::Current, prefix.as_bytes()).map(drop),
        };
        let Err(miss) = tried else { return };
        store.learn(vec![store.loader().load(miss, PAGE_ROWS)]);
    }
}

/// Gives the other files.
fn warm_smallest_tables(folder: &Path, mut bytes: u64) -> Vec<File> {
    let paths = fs::read_dir(folder.join("store")).unwrap().map(|entry| entry.unwrap().path());
    let mut files = Vec::from_iter(paths.map(|path| (path.metadata().unwrap().len(), path)));
    files.sort();
    files.retain(|(length, path)| {
        let is_warm = path.extension().is_some_and(|it| it == "sst") && *length <= bytes;
        if is_warm {
            bytes -= fs::read(path).unwrap().len() as u64;
        }
        !is_warm
    });
    files.into_iter().map(|(_, path)| File::open(path).unwrap()).collect()
}

fn main() {
    let arguments: Vec<String> = env::args().collect();
    let (folder, articles) = (Path::new(&arguments[1]), arguments[2].parse::<u64>().unwrap());
    let memory = articles * 800;
    let (sizes, rng) = (Sizes::for_memory(memory as usize), &mut Rng::with_seed(1));
    let open = || DiskStore::open_with(Folder::claim(folder).unwrap(), sizes).unwrap();
    if !Folder::exists(folder) {
        fill(&mut open(), articles, rng);
        drop(open());
    }
    let listings = articles / LISTED_TOGETHER;
    for (kind, count, direction, warming) in [
        // Tallgrass has five times as many bytes for each article.
        ("article", articles / 5, None, articles / 40),
        ("category", listings, Some(Direction::Ascending), listings / 8),
        ("history", listings, Some(Direction::Ascending), listings / 8),
        ("history", listings, Some(Direction::Descending), listings / 8),
        ("short-history", listings, Some(Direction::Descending), listings / 8),
    ] {
        let (mut store, mut numbers) = (open(), Vec::from_iter(0..count));
        while store.meter().read().pending_compaction_bytes > 0 {
            thread::sleep(Duration::from_secs(1));
        }
        rng.shuffle(&mut numbers);
        let mut read_one = |number: &u64| read(&mut store, &format!("{kind}/{number:08x}"), direction);
        let (earlier, measured) = numbers[..warming as usize + 100].split_at(warming as usize);
        earlier.iter().for_each(&mut read_one);
        let cold_files = warm_smallest_tables(folder, memory / 4);
        let (before, mut took) = (device_reads(folder), Duration::ZERO);
        for number in measured {
            for file in &cold_files {
                posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).unwrap();
            }
            let began = Instant::now();
            read_one(number);
            took += began.elapsed();
        }
        let [reads, bytes] = [0, 1].map(|at| (device_reads(folder)[at] - before[at]) as f64 / 100.0);
        println!("{kind} {direction:?}: {reads:.2} reads, {:.0} KB, {:.1?}", bytes / 1000.0, took / 100);
    }
}
