//! A batch is one transaction that a combiner has made of several clients' writes, each with a revision of its own.
//!
//! It takes a stamp for each of them, a tick apart. Its commit timestamp is the last, so whoever marks that has marked them all.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::epoch::Epoch;
use super::residue::Residue;
use super::ticks::{EARLIER_MASK, EARLIER_SHIFT, MAX_BATCH, TICK};
use super::txn::{TxnId, Write};
use crate::types::reserved::TICKETS;
use crate::types::{Incarnation, Key, KeyRange, LeaseId, Outcome, Refusal, Timestamp, Transaction};

impl TxnId {
    pub fn with_revisions(self, count: usize) -> Self {
        assert!((1..=MAX_BATCH).contains(&count) && self.residue().modulus() == Residue::BATCH_MODULUS);
        Self { nonce: self.nonce & !EARLIER_MASK | (count as u64 - 1) << EARLIER_SHIFT, ..self }
    }

    /// The lowest revision that the transaction writes if it commits `at`.
    pub fn first_revision(self, at: Timestamp) -> Timestamp {
        at - TICK * (self.revisions() - 1)
    }

    pub fn revisions(self) -> u32 {
        ((self.nonce & EARLIER_MASK) >> EARLIER_SHIFT) as u32 + 1
    }
}

/// Names one forwarding of a write. It stands for a row in which only one tombstone is ever written: by the batch, at
/// the write's own revision, or by the sender, to keep the write out of every batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ticket {
    /// The tombstone is later than this.
    pub at: Timestamp,
    pub nonce: u64,
    /// The only run that may take the write.
    pub combiner: Incarnation,
}

impl Ticket {
    /// One combiner's tickets lie together, so that they add only one segment to a batch.
    pub fn key(self) -> Key {
        let combiner = &self.combiner.0.to_le_bytes()[..2];
        [TICKETS, combiner, &self.at.0.to_be_bytes(), &self.nonce.to_be_bytes()].concat().into()
    }

    pub fn tombstone(self) -> Write {
        Write::new(self.key(), LeaseId::NONE, None)
    }
}

/// A coordinator hands a client's write to a combiner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CombineRequest {
    pub ticket: Ticket,
    /// The key at which it collides with others, or the range in which wide writers do.
    pub contended: KeyRange,
    /// That of the view at the home of that range, by which the combiner was chosen.
    pub epoch: Epoch,
    pub first_tried: Timestamp,
    /// For how long it may wait for a batch.
    pub stay: Duration,
    pub transaction: Transaction,
}

impl CombineRequest {
    /// The key by which a range's combiner is chosen, which is the prefix of all its keys. Writers know the ends only roughly, and
    /// would not agree on the segment of either.
    pub fn home_of(KeyRange { start, end }: &KeyRange) -> Key {
        let end = end.key().map_or(&[][..], |end| end);
        Key::copy_from_slice(&start[..start.iter().zip(end).take_while(|(one, other)| one == other).count()])
    }
}

/// What a combiner has done with a write. After all but the first, it has not run and never will.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Combined {
    Committed {
        at: Timestamp,
        result: Result<Outcome, Refusal>,
        /// If the write has met another: at which key, or in which range.
        contended: Vec<KeyRange>,
    },
    /// Something that it needs was locked or out of reach for too long.
    GivenBack,
    /// It is too large for a batch, or needs a residue of its own.
    Unsuited,
    NoRoom,
    Overloaded,
}
