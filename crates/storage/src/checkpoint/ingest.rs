//! Writes a checkpoint's rows in the spans of bulk files as whole table files, which RocksDB takes over as they are.
//!
//! That is done only where the engine has no rows, so the files need no deletions, and mostly go straight to its last level.
//! The overlay hides them from readers until the checkpoint is complete.

use std::path::PathBuf;

use fs_err as fs;
use rocksdb::{Error, Options, SstFileWriter};
use torc_protocol::keys::Direction;
use torc_protocol::store::Table;

use crate::engine::Engine;
use crate::leftovers;
use crate::open_error::OpenError;
use crate::salvage::remove_folder;
use crate::span::Span;

pub const SCRATCH: &str = "ingesting";

pub struct TableFiles<'a> {
    engine: &'a Engine,
    options: &'a Options,
    /// In order, and none overlaps another.
    spans: Vec<Span>,
    /// The file in hand, with the index of its span.
    writer: Option<(usize, SstFileWriter<'a>)>,
    paths: Vec<PathBuf>,
}

impl<'a> TableFiles<'a> {
    /// Takes those of the spans in which the engine has no rows.
    pub fn new(engine: &'a Engine, options: &'a Options, candidates: &[Span]) -> Result<Self, OpenError> {
        let mut spans = Vec::new();
        for span in candidates {
            if engine.end_of_rows(Table::Current, span)?.is_none() {
                spans.push(span.clone());
            }
        }
        Ok(Self { engine, options, spans, writer: None, paths: Vec::new() })
    }

    /// The parts of `span` that the files leave to the batch.
    pub fn left_of(&self, span: &Span) -> Vec<Span> {
        let (mut parts, mut rest) = (Vec::new(), Some(span.clone()));
        for taken in &self.spans {
            if let Some(whole) = rest.take_if(|rest| !rest.intersect(taken).is_empty()) {
                let before;
                (before, rest) = whole.around(taken, Direction::Ascending);
                parts.extend(before);
            }
        }
        parts.into_iter().chain(rest).collect()
    }

    pub fn takes(&self, key: &[u8]) -> bool {
        self.index_of(key).is_some()
    }

    /// Returns whether it has taken the row. The keys must ascend.
    pub fn offer(&mut self, key: &[u8], row: &[u8]) -> Result<bool, OpenError> {
        let Some(index) = self.index_of(key) else { return Ok(false) };
        if let Some((_, mut full)) = self.writer.take_if(|(of, _)| *of != index) {
            full.finish()?;
        }
        let (_, writer) = match &mut self.writer {
            Some(writer) => writer,
            absent => {
                let scratch = self.engine.path().join(SCRATCH);
                if self.paths.is_empty() {
                    remove_folder(&scratch)?;
                    fs::create_dir(&scratch)?;
                }
                let (writer, path) =
                    (SstFileWriter::create(self.options), scratch.join(format!("{index}.rows")));
                writer.open(&path)?;
                self.paths.push(path);
                absent.insert((index, writer))
            }
        };
        writer.put(key, row)?;
        Ok(true)
    }

    /// A crash keeps the files only with what `flush` writes.
    pub fn ingest_with(self, flush: impl FnOnce() -> Result<(), Error>) -> Result<(), OpenError> {
        let Some((_, mut last)) = self.writer else { return Ok(flush()?) };
        last.finish()?;
        self.engine.ingest(self.paths, flush)?;
        leftovers::discard(&self.engine.path().join(SCRATCH));
        Ok(())
    }

    fn index_of(&self, key: &[u8]) -> Option<usize> {
        let index = self.spans.partition_point(|span| *span.start <= *key).checked_sub(1)?;
        self.spans[index].reaches(key).then_some(index)
    }
}
