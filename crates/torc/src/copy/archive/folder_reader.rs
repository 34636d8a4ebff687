//! Reads the files of a folder one after another, as if they were one backup. It opens only those that are wanted.

use std::collections::VecDeque;
use std::fs::File;
use std::io::BufReader;

use anyhow::{Context, Result};
use torc_protocol::keys::KeyRange;

use super::{Manifest, RangeFile, Reader, Summary};
use crate::copy::{Page, Tally};

pub struct FolderReader {
    pub manifest: Manifest,
    /// The files that have not been read to their end. They are listed when the first page is asked for.
    left: Option<VecDeque<RangeFile>>,
    /// The first of those.
    open: Option<Reader<BufReader<File>>>,
    tally: Tally,
    finished_bytes: u64,
}

impl FolderReader {
    pub fn new(manifest: Manifest) -> Self {
        Self { manifest, left: None, open: None, tally: Tally::default(), finished_bytes: 0 }
    }

    /// The pages come in key order. `wanted` must be the same in every call.
    pub fn next_page(&mut self, wanted: &KeyRange) -> Result<Option<Page>> {
        let left = match &mut self.left {
            Some(left) => left,
            unlisted => unlisted.insert(self.manifest.files(wanted)?.into()),
        };
        while let Some(file) = left.front() {
            let context = || format!("cannot read {}", file.path.display());
            let reader = match &mut self.open {
                Some(reader) => reader,
                closed => closed.insert(file.open().with_context(context)?),
            };
            if let Some(page) = reader.next_page(wanted).with_context(context)? {
                return Ok(Some(page));
            }
            self.tally += reader.summary.expect("it has been read to its end").tally;
            self.finished_bytes += file.length;
            self.open = None;
            left.pop_front();
        }
        Ok(None)
    }

    /// How many bytes have been read.
    pub fn position(&self) -> u64 {
        self.finished_bytes + self.open.as_ref().map_or(0, Reader::position)
    }

    /// Of the wanted files, once all of them have been read.
    pub fn summary(&self) -> Option<Summary> {
        let summary = Summary { revision: self.manifest.origin.revision, tally: self.tally };
        self.left.as_ref()?.is_empty().then_some(summary)
    }
}
