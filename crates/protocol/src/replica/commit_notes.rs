//! The commits that this node has heard of, and of which some member of another segment may still have only the intent.
//!
//! The managers forget a commit once a majority of each segment has it. If such a majority is lost, or the managers are, these notes
//! let the plan of the next era finish it. Nearly all are dropped within moments, when the last member that locked has confirmed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use crate::io::Io;
use crate::types::{Change, Direction, Table, decode, encoded_size};
use crate::wire::{CommitNote, TxnId};

const PREFIX: &[u8] = b"committed/";
const END: &[u8] = b"committed0";
/// Among notes whose sizes differ by less, the oldest makes room first.
const SIZE_STEP: usize = 4096;

fn row_of(id: TxnId) -> Vec<u8> {
    [PREFIX, &id.at.0.to_be_bytes(), &id.nonce.to_be_bytes()].concat()
}

#[derive(Debug, Default)]
pub(crate) struct CommitNotes {
    /// Each with its size.
    notes: BTreeMap<TxnId, (Arc<CommitNote>, usize)>,
    /// The large ones come first, or one of them would push out thousands.
    evictions: BTreeSet<(Reverse<usize>, TxnId)>,
    bytes: usize,
}

impl CommitNotes {
    pub(super) fn load(io: &Io) -> Self {
        let mut notes = Self::default();
        io.disk.store().scan(Table::Meta, PREFIX, Some(END), Direction::Ascending, &mut |_, record| {
            notes.index(decode(record));
            ControlFlow::Continue(())
        });
        notes
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<CommitNote>> {
        self.notes.values().map(|(note, _)| note)
    }

    pub(super) fn add(&mut self, io: &mut Io, note: Arc<CommitNote>) {
        if self.notes.get(&note.id).is_some_and(|(old, _)| old.rank() >= note.rank()) {
            return;
        }
        self.unindex(note.id);
        io.disk.write(vec![Change::put(Table::Meta, row_of(note.id), &note)]);
        self.index(note);
        while let Some(&(_, id)) = self.evictions.first().filter(|_| self.bytes > io.tuning.commit_note_bytes)
        {
            self.remove(io, id);
        }
    }

    pub fn remove(&mut self, io: &mut Io, id: TxnId) {
        if self.unindex(id) {
            io.disk.write(vec![Change::Delete { table: Table::Meta, key: row_of(id) }]);
        }
    }

    pub fn clear(&mut self, io: &mut Io) {
        while let Some(&(_, id)) = self.evictions.first() {
            self.remove(io, id);
        }
    }

    fn index(&mut self, note: Arc<CommitNote>) {
        let size = encoded_size(&note);
        self.bytes += size;
        self.evictions.insert((Reverse(size / SIZE_STEP), note.id));
        self.notes.insert(note.id, (note, size));
    }

    fn unindex(&mut self, id: TxnId) -> bool {
        let Some((_, size)) = self.notes.remove(&id) else { return false };
        self.bytes -= size;
        self.evictions.remove(&(Reverse(size / SIZE_STEP), id))
    }
}
