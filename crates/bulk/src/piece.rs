//! The pieces of a load, and how a stream is cut into them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use torc_etcd_api::pb;
use torc_protocol::bulk_file::{BadFile, BulkFile, BulkWriter};
use torc_protocol::config::Tuning;
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::unescape;

/// For the call that sends a piece. It gets only what clients leave of each link, which may be 64 KB a second.
pub const DEADLINE: Duration = Duration::from_secs(120);

/// Some megabytes of neighbouring keys, compressed.
#[derive(Clone, Debug)]
pub struct Piece(BulkFile);

impl Piece {
    /// It succeeds if it has written the piece, and not if a key exists in the piece's range.
    pub fn transaction(&self) -> pb::TxnRequest {
        let load = pb::request_op::Request::RequestLoad(self.0.bytes().clone());
        pb::TxnRequest { success: vec![pb::RequestOp { request: Some(load) }], ..Default::default() }
    }

    /// From its first key to its last.
    pub fn range(&self) -> KeyRange {
        let KeyRange { start, end } = self.0.range();
        KeyRange::new(unescape(start), unescape(end.key().expect("it has a last key").clone()))
    }

    pub fn keys(&self) -> usize {
        self.0.keys()
    }

    /// The length of its keys and values, uncompressed.
    pub fn plain_bytes(&self) -> usize {
        self.0.plain_bytes()
    }

    /// What it takes on a link.
    pub fn file_bytes(&self) -> usize {
        self.0.bytes().len()
    }

    pub fn entries(&self) -> Vec<(Bytes, Bytes)> {
        self.0.entries()
    }

    /// For one that the ring refuses because it lies in too many segments.
    pub fn halves(&self) -> Vec<Piece> {
        let entries = self.entries();
        Self::cut_anew(vec![entries[entries.len() / 2].0.clone()], entries.into_iter())
    }

    /// The pieces that fill the gaps between these keys.
    pub fn without(&self, present: BTreeSet<Bytes>) -> Vec<Piece> {
        let missing = self.entries().into_iter().filter(|(key, _)| !present.contains(key));
        Self::cut_anew(present.iter().cloned().collect(), missing)
    }

    fn cut_anew(borders: Vec<Bytes>, entries: impl Iterator<Item = (Bytes, Bytes)>) -> Vec<Piece> {
        Cutter::new(borders).cut(entries).collect::<Result<_, _>>().expect("the entries are those of a piece")
    }
}

/// The same stream and borders always give the same pieces.
pub struct Cutter {
    writer: BulkWriter,
    borders: VecDeque<Bytes>,
}

impl Cutter {
    /// No piece will have keys on both sides of a border. One that lies in two segments is sent whole to both.
    pub fn new(mut borders: Vec<Bytes>) -> Self {
        borders.sort();
        Self { writer: BulkWriter::new(Tuning::default().packing), borders: borders.into() }
    }

    /// The keys must ascend strictly. Returns the piece before this key, if that has ended.
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<Option<Piece>, BadFile> {
        let passed = std::iter::from_fn(|| self.borders.pop_front_if(|border| **border <= *key)).count();
        let ended = if passed > 0 { self.writer.cut() } else { None };
        Ok(self.writer.push(key, value)?.or(ended).map(Piece))
    }

    pub fn finish(mut self) -> Option<Piece> {
        self.writer.cut().map(Piece)
    }

    /// Makes each piece of a whole stream when it is asked for.
    pub fn cut<T: AsRef<[u8]>>(
        mut self,
        entries: impl Iterator<Item = (T, T)>,
    ) -> impl Iterator<Item = Result<Piece, BadFile>> {
        let mut entries = entries.fuse();
        std::iter::from_fn(move || {
            let full = entries.find_map(|(key, value)| self.push(key.as_ref(), value.as_ref()).transpose());
            full.or_else(|| self.writer.cut().map(Piece).map(Ok))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_piece_crosses_a_border() {
        let mut cutter = Cutter::new(["c", "\0", "ca", "b"].map(Bytes::from).into());
        let pieces = ["\0", "a", "b", "d", "e"].map(|key| cutter.push(key.as_bytes(), b"").unwrap());
        let ranges = Vec::from_iter(pieces.into_iter().flatten().chain(cutter.finish()).map(|it| it.range()));
        assert_eq!(
            ranges,
            [("\0", "a\0"), ("b", "b\0"), ("d", "e\0")].map(|(start, end)| KeyRange::new(start, end))
        );
    }
}
