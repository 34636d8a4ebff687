//! Fills the kernel's cache quickly, where single rows would take many minutes over it.
//!
//! A disk counts a read of a megabyte much like one of a block. So a file is read whole once its rows have cost as many
//! operations as that does. Nothing depends on it but time.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use nix::sys::resource::{UsageWho, getrusage};
use parking_lot::Mutex;

use crate::large_reads::{LargeReads, PIECE_BYTES};
use crate::span::Key;

/// It rests for as long as each read took, and at least for this long.
const SHORTEST_REST: Duration = Duration::from_millis(10);
/// To find the files of some keys takes a list of all files.
const KEYS_AT_ONCE: usize = 32;
/// After so many misses the counts are halved, so that a file which is seldom read never gets its turn.
const MISSES_REMEMBERED: u64 = 4096;

pub struct Warmer(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    keys: Vec<Key>,
    files: HashMap<PathBuf, Demand>,
    misses: u64,
    /// How many more bytes it may read. It never grows, since what is read into a full memory displaces more than it is worth.
    allowance: u64,
    is_running: bool,
}

struct Demand {
    bytes: u64,
    misses: u64,
    is_warmed: bool,
}

/// Also tells whether it had to go to a device.
pub fn watch<T>(read: impl FnOnce() -> T) -> (T, bool) {
    let so_far = || getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |usage| usage.block_reads());
    let before = so_far();
    (read(), so_far() > before)
}

impl Warmer {
    /// A cold store has so much `memory` that nothing uses yet.
    pub fn new(memory: u64) -> Self {
        Self(Arc::new(State { allowance: memory, ..State::default() }.into()))
    }

    /// Keeps a key whose row came from the device. Gives several back from time to time, for their files to be noted.
    pub fn note_key(&self, key: &[u8]) -> Option<Vec<Key>> {
        let State { keys, allowance, .. } = &mut *self.0.lock();
        keys.extend((*allowance >= PIECE_BYTES).then(|| key.into()));
        (keys.len() >= KEYS_AT_ONCE).then(|| mem::take(keys))
    }

    /// There have been so many `misses`, of which each of these files may have had some.
    pub fn note_files(&self, misses: u64, files: impl IntoIterator<Item = (PathBuf, u64)>) {
        let mut state = self.0.lock();
        state.note(misses, files);
        if !state.is_running && state.most_wanted().is_some() {
            let shared = Arc::downgrade(&self.0);
            state.is_running =
                thread::Builder::new().name("warm".into()).spawn(move || work(&shared)).is_ok();
        }
    }

    pub fn is_running(&self) -> bool {
        self.0.lock().is_running
    }
}

impl State {
    fn note(&mut self, misses: u64, files: impl IntoIterator<Item = (PathBuf, u64)>) {
        for (path, misses) in files {
            let new = |path: &PathBuf| {
                let bytes = fs::metadata(path).map_or(0, |file| file.len());
                Demand { bytes, misses: 0, is_warmed: false }
            };
            self.files.entry(path).or_insert_with_key(new).misses += misses;
        }
        self.misses += misses;
        if self.misses >= MISSES_REMEMBERED {
            self.misses = 0;
            self.files.retain(|_, file| {
                file.misses /= 2;
                file.misses > 0
            });
        }
    }

    /// The one with the most misses for its size, if they have cost enough and it may be read.
    fn most_wanted(&mut self) -> Option<(&PathBuf, &mut Demand)> {
        let is_due =
            |it: &Demand| !it.is_warmed && it.bytes <= self.allowance && it.misses > it.bytes / PIECE_BYTES;
        let due = self.files.iter_mut().filter(|(_, it)| is_due(it));
        due.min_by_key(|(_, it)| it.bytes / it.misses)
    }
}

/// Ends with the store.
fn work(shared: &Weak<Mutex<State>>) -> Option<()> {
    loop {
        let path = {
            let state = shared.upgrade()?;
            let mut state = state.lock();
            let Some((path, demand)) = state.most_wanted() else {
                state.is_running = false;
                return None;
            };
            demand.is_warmed = true;
            let (path, bytes) = (path.clone(), demand.bytes);
            state.allowance -= bytes;
            path
        };
        // The file may have been deleted. Damage is for its readers and the scrub to find.
        _ = read_whole(&path, || shared.strong_count() > 0);
    }
}

fn read_whole(path: &Path, is_wanted: impl Fn() -> bool) -> io::Result<()> {
    let mut reads = LargeReads::of(path)?;
    loop {
        let began = Instant::now();
        let goes_on = reads.read_piece()?;
        thread::sleep(began.elapsed().max(SHORTEST_REST));
        if !goes_on || !is_wanted() {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays so many misses, of which one in `every` is in a file of 64 MiB. Tells whether that is then to be read.
    fn is_read_after(misses: u64, every: u64, allowance: u64) -> bool {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(64 << 20).unwrap();
        let mut state = State { allowance, ..State::default() };
        (0..misses / every).any(|_| {
            state.note(every, [(file.path().into(), 1)]);
            state.most_wanted().is_some()
        })
    }

    #[test]
    fn only_a_file_that_is_much_in_demand_is_read() {
        assert!(is_read_after(65, 1, 1 << 30));
        assert!(!is_read_after(64, 1, 1 << 30));
        assert!(!is_read_after(1_000_000, 200, 1 << 30));
    }

    #[test]
    fn nothing_is_read_once_the_memory_is_used_up() {
        assert!(!is_read_after(100_000, 1, 63 << 20));
    }
}
