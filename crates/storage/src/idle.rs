//! Tells when a store has had so little to do that its memory is better given back.
//!
//! Time is counted in rounds, each of which lasts from one call of `Store::tidy` to the next.

use std::cell::Cell;

use torc_wal::Lsn;

/// A round with fewer reads than this, and fewer bytes written than the next, is quiet.
const FEW_READS: u64 = 2000;
const FEW_BYTES: u64 = 256 << 10;
const HARDLY_ANY_BYTES: u64 = 16 << 10;
/// A store is idle after this many quiet rounds. A shorter pause should not leave the caches cold.
const QUIET_ROUNDS: u32 = 4;
/// Large caches are dear to fill again, just when the traffic is back.
const QUIET_ROUNDS_WHEN_LARGE: u32 = 120;
const LARGE_BYTES: usize = 96 << 20;
/// A checkpoint takes a few dozen syncs. Nodes that fall quiet together may share a disk, so each waits at random.
const CHECKPOINTS_ONE_ROUND_IN: u32 = 3;

#[derive(Default)]
pub struct IdleDetector {
    reads: Cell<u64>,
    /// The WAL's end when the round began.
    round_began_at: Lsn,
    written_last_round: u64,
    has_written_much: bool,
    has_deleted_range: bool,
    quiet_rounds: u32,
    idle_rounds: u32,
}

impl IdleDetector {
    pub fn new(written: Lsn) -> Self {
        Self { round_began_at: written, ..Self::default() }
    }

    pub fn note_read(&self) {
        self.reads.update(|reads| reads + 1);
    }

    /// A few bytes of the WAL may then free whole files.
    pub fn note_range_deletion(&mut self) {
        self.has_deleted_range = true;
    }

    pub fn end_round(&mut self, written: Lsn, cached_bytes: usize) {
        self.written_last_round = written - self.round_began_at;
        self.round_began_at = written;
        self.has_written_much |= self.written_last_round >= FEW_BYTES;
        let was_quiet = self.reads.take() < FEW_READS && self.written_last_round < FEW_BYTES;
        self.quiet_rounds = if was_quiet { self.quiet_rounds.saturating_add(1) } else { 0 };
        let needed = if cached_bytes > LARGE_BYTES { QUIET_ROUNDS_WHEN_LARGE } else { QUIET_ROUNDS };
        self.idle_rounds = if self.quiet_rounds >= needed { self.idle_rounds.saturating_add(1) } else { 0 };
    }

    pub fn is_idle(&self) -> bool {
        self.idle_rounds > 0
    }

    pub fn has_just_become_idle(&self) -> bool {
        self.idle_rounds == 1
    }

    /// Says yes once after each spell of much writing. A trickle is checkpointed when its file is full.
    pub fn take_due_checkpoint(&mut self, has_much_to_free: bool) -> bool {
        let is_due = (self.has_written_much || self.has_deleted_range && has_much_to_free)
            && self.written_last_round < HARDLY_ANY_BYTES
            && fastrand::u32(..CHECKPOINTS_ONE_ROUND_IN) == 0;
        if is_due {
            (self.has_written_much, self.has_deleted_range) = (false, false);
        }
        is_due
    }
}
