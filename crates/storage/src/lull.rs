//! Tells when a store has had so little to do that its memory is better given back.

use std::cell::Cell;

use crate::log::Position;

/// In one round, which is the time from one tidying to the next.
const FEW_READS: u64 = 2000;
const FEW_BYTES: u64 = 256 << 10;
const HARDLY_ANY_BYTES: u64 = 16 << 10;
/// A shorter pause should not leave the caches cold.
const QUIET_ROUNDS: u32 = 4;
/// Large caches are dear to fill again, just when the traffic is back.
const QUIET_ROUNDS_WHEN_LARGE: u32 = 120;
const LARGE_BYTES: usize = 96 << 20;
/// A fold takes a few dozen syncs. Nodes that fall quiet together may share a disk, so each draws lots.
const FOLDS_ONE_ROUND_IN: u32 = 3;

#[derive(Default)]
pub struct Lull {
    reads: Cell<u64>,
    /// The log's end when the round began.
    began_at: Position,
    written_lately: u64,
    has_written_much: bool,
    quiet_rounds: u32,
    /// Of the lull, which begins after some quiet ones.
    rounds: u32,
}

impl Lull {
    pub fn new(written: Position) -> Self {
        Self { began_at: written, ..Self::default() }
    }

    pub fn note_read(&self) {
        self.reads.update(|reads| reads + 1);
    }

    /// Returns whether there is a lull.
    pub fn end_round(&mut self, written: Position, cached_bytes: usize) -> bool {
        self.written_lately = written - std::mem::replace(&mut self.began_at, written);
        self.has_written_much |= self.written_lately >= FEW_BYTES;
        let was_quiet = self.reads.take() < FEW_READS && self.written_lately < FEW_BYTES;
        self.quiet_rounds = if was_quiet { self.quiet_rounds.saturating_add(1) } else { 0 };
        let needed = if cached_bytes > LARGE_BYTES { QUIET_ROUNDS_WHEN_LARGE } else { QUIET_ROUNDS };
        self.rounds = if self.quiet_rounds >= needed { self.rounds.saturating_add(1) } else { 0 };
        self.rounds > 0
    }

    pub fn has_just_begun(&self) -> bool {
        self.rounds == 1
    }

    /// Says yes once after each spell of much writing. A trickle is folded at the log's own pace.
    pub fn calls_for_a_fold(&mut self) -> bool {
        let is_due = self.has_written_much
            && self.written_lately < HARDLY_ANY_BYTES
            && fastrand::u32(..FOLDS_ONE_ROUND_IN) == 0;
        self.has_written_much &= !is_due;
        is_due
    }
}
