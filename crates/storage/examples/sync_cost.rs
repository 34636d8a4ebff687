//! Measures what a sync costs: its latency, and the bytes that reach the disk for it, checkpoints included.
//!
//! `cargo run -p torc-storage --example sync_cost -- FOLDER BYTES_PER_SYNC SYNCS`

use std::error::Error;
use std::time::Instant;
use std::{env, fs};

use torc_protocol::store::{Change, Store, Table};
use torc_storage::{DiskStore, Folder};

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [parent, bytes, syncs] = &args[..] else {
        return Err("give a folder, the bytes to write for each sync, and the number of syncs".into());
    };
    let bytes: usize = bytes.parse()?;
    let syncs: usize = syncs.parse()?;
    let folder = tempfile::tempdir_in(parent)?;
    let mut store = DiskStore::open(Folder::claim(folder.path())?)?;

    let written_before = bytes_written()?;
    let mut latencies = Vec::new();
    for number in 0..syncs {
        let mut value = vec![0; fastrand::usize(bytes / 2..=bytes * 3 / 2)];
        fastrand::fill(&mut value);
        let key = (number % 1000).to_be_bytes().to_vec();
        store.write(vec![Change::Put { table: Table::Current, key, value: value.into() }]);
        let began = Instant::now();
        store.syncer().sync();
        latencies.push(began.elapsed());
    }
    drop(store);
    latencies.sort();
    println!(
        "{} bytes written a sync; latency p50 {:.0?}, p99 {:.0?}",
        (bytes_written()? - written_before) / syncs,
        latencies[syncs / 2],
        latencies[syncs * 99 / 100],
    );
    Ok(())
}

fn bytes_written() -> Result<usize, Box<dyn Error>> {
    let counters = fs::read_to_string("/proc/self/io")?;
    let count = counters.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    Ok(count.ok_or("this kernel does not count a process's writes")?.parse()?)
}
