//! Reads the newest versions for a copy: in order, in large pieces, and past both caches.
//!
//! A piece is what the engine had at one checkpoint. Until the next, the cache has all that has changed since.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use bytes::Bytes;
use torc_protocol::store::Visitor;
use torc_wal::Lsn;

use crate::engine::Engine;
use crate::open_error::OpenError;
use crate::span::{Span, successor};
use crate::values::Stored;

const PIECE_BYTES: usize = 2 << 20;
/// What a row of a piece takes besides its key and its value.
const ROW_BYTES: usize = 96;
/// A chunk seldom spans more than two, and a copy needs only the last of those for its next chunk.
const MAX_PIECES: usize = 24;

type Rows = Vec<(Vec<u8>, Bytes)>;

/// Reads the first rows of `span`, and narrows it to those.
pub fn read(engine: &Engine, span: &mut Span) -> Result<Rows, OpenError> {
    engine.value_files.while_kept(|| {
        let (mut rows, mut pointers, mut bytes) = (Vec::new(), Vec::new(), 0);
        engine.scan_for_export(&span.clone(), |key, stored| {
            let (value, length) = match stored {
                Stored::Inline(value) => (Bytes::copy_from_slice(value), value.len()),
                Stored::Pointer(pointer) => {
                    pointers.push((pointer, rows.len()));
                    (Bytes::new(), pointer.digest.length as usize)
                }
            };
            rows.push((key.to_vec(), value));
            bytes += ROW_BYTES + key.len() + length;
            if bytes < PIECE_BYTES {
                return ControlFlow::Continue(());
            }
            span.end = Some(successor(key));
            ControlFlow::Break(())
        })?;
        engine.value_files.read_many(pointers, |index, value| rows[index].1 = value)?;
        Ok(rows)
    })
}

pub struct Piece {
    pub span: Span,
    pub rows: Rows,
    pub as_of: Lsn,
}

impl Piece {
    pub fn scan(&self, span: &Span, visit: Visitor) {
        let first = self.rows.partition_point(|(key, _)| key[..] < span.start[..]);
        let mut rows = self.rows[first..].iter().take_while(|(key, _)| span.reaches(key));
        _ = rows.try_for_each(|(key, value)| visit(key, value));
    }
}

/// The pieces that were loaded last.
#[derive(Default)]
pub struct Pieces(VecDeque<Piece>);

impl Pieces {
    pub fn add(&mut self, piece: Piece) {
        self.0.retain(|older| older.as_of >= piece.as_of);
        self.0.truncate(MAX_PIECES - 1);
        self.0.push_front(piece);
    }

    pub fn find(&self, key: &[u8], checkpointed: Lsn) -> Option<&Piece> {
        self.0.iter().find(|piece| piece.as_of == checkpointed && piece.span.contains(key))
    }

    pub fn forget(&mut self, span: &Span) {
        self.0.retain(|piece| piece.span.intersect(span).is_empty());
    }

    pub fn drop_older_half(&mut self) {
        self.0.truncate(self.0.len() / 2);
    }
}
