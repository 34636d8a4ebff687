//! Reads all the store's files slowly, over and over, so that damage is mended before more joins it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::disk::Disk;
use crate::open_error::OpenError;
use crate::parity::{self, Check, Finding};
use crate::rest::Rests;

/// A small store is not read more often than this.
const SHORTEST_PASS: Duration = Duration::from_secs(30);
/// In one step.
const MOST_RESTS: Duration = Duration::from_secs(1);

pub struct Scrubber {
    disk: Arc<Disk>,
    /// What this pass has yet to read. The order is random, since a node may not run for as long as a pass takes.
    files: Vec<PathBuf>,
    check: Option<Check>,
    next_pass: Instant,
}

impl Scrubber {
    pub(crate) fn new(disk: Arc<Disk>) -> Self {
        Self { disk, files: Vec::new(), check: None, next_pass: Instant::now() }
    }

    /// Gives parity to what RocksDB has lately compacted, and then reads about so many bytes. It waits for the disk.
    pub fn step(&mut self, mut bytes: u64) {
        self.disk.protect_files();
        if self.files.is_empty() && self.check.is_none() && Instant::now() >= self.next_pass {
            self.files = parity::protected_files(&self.disk.folder().store()).unwrap_or_default();
            fastrand::shuffle(&mut self.files);
            self.next_pass = Instant::now() + SHORTEST_PASS;
        }
        let mut rests = Rests(MOST_RESTS);
        while bytes > 0 {
            let Some((finding, size)) = rests.after(|| self.check.as_mut().and_then(Check::next)) else {
                self.check = None;
                let Some(file) = self.files.pop() else { return };
                self.check = Check::begin(&file);
                continue;
            };
            let path = &self.check.as_ref().expect("it has just found something").file.path;
            // To open a small file takes as long as to read a few pages.
            bytes = bytes.saturating_sub(size.max(parity::STRIPE_BYTES / 16));
            self.disk.scrubbed_bytes.fetch_add(size, Relaxed);
            match finding {
                Finding::Sound => {}
                Finding::Mended => _ = self.disk.mended().fetch_add(1, Relaxed),
                Finding::Unprotected => parity::remove_for(path),
                // RocksDB has the manifest in memory, and writes a new one at its next change.
                Finding::Damaged if path.extension().is_none() => {
                    tracing::warn!("{} is damaged, and is being replaced", path.display());
                    if self.disk.engine().is_writable() {
                        self.disk.or_stop("write", self.disk.engine().renew_manifest());
                    }
                }
                Finding::Damaged => self.disk.or_stop("scrub", Err(OpenError::changed(path))),
            }
        }
    }
}
