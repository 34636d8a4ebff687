//! Keeps apart the revisions of transactions that write in one segment.
//!
//! The clocks of two replicas may well propose the same microsecond. So each attempt has a residue, and commits only at a
//! timestamp that leaves it. A replica locks the residue along with the written keys. Two writers of one segment then have
//! no timestamp in common, or else they conflict, and the later one gets a higher timestamp.
//!
//! The writers of one sequencer may share a residue, since it gives no stamp twice. Stamps are even, and all other commits odd.

use std::time::Duration;

use super::ticks::{EARLIER_MASK, TICK};
use super::txn::{TxnId, Votes};
use crate::types::Timestamp;

/// A remainder and its modulus, which is a power of two, as their sum. It travels in the low bits of a transaction's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Residue(u16);

impl Residue {
    /// The moduli of writers without stamps. A larger one makes clashes rarer, and raises a timestamp further.
    pub const MIN_MODULUS: u16 = 1 << 8;
    pub const MAX_MODULUS: u16 = 1 << 15;
    /// So many sequencers can have writers in one segment. A stamp takes twice as many microseconds of its clock at most.
    pub const STAMPED: u16 = 8;
    pub const BATCH_MODULUS: u16 = TICK.as_micros() as u16;
    /// Every timestamp leaves it.
    pub const ANY: Self = Self(1);

    pub fn unstamped(number: u16, modulus: u16) -> Self {
        assert!(modulus.is_power_of_two() && modulus >= Self::MIN_MODULUS);
        Self(modulus + (number << 1 | 1) % modulus)
    }

    /// A new sequencer's writers do not clash with those of the last few. A coordinator that has had `clashes` all the same tries
    /// each of the other residues in turn, in an order that leaves the next sequencer's until late.
    pub fn stamped(term: u64, clashes: u32) -> Self {
        let number = term.wrapping_add(5 * u64::from(clashes)) % u64::from(Self::STAMPED);
        Self(2 * Self::STAMPED + 2 * number as u16)
    }

    /// The revisions of a batch lie closer together, so it overlaps the writers of every other term.
    pub fn of_batch(term: u64) -> Self {
        Self(Self::BATCH_MODULUS + Self::stamped(term, 0).remainder() % Self::BATCH_MODULUS)
    }

    /// Two writers' residues overlap only if they agree in these.
    pub fn low_bits(self) -> u16 {
        self.remainder() % if self.0.is_multiple_of(2) { Self::BATCH_MODULUS } else { Self::MIN_MODULUS }
    }

    pub fn modulus(self) -> u16 {
        1 << self.0.max(1).ilog2()
    }

    pub fn remainder(self) -> u16 {
        self.0 % self.modulus()
    }

    /// Whether some timestamp leaves both.
    pub fn overlaps(self, other: Self) -> bool {
        (self.0 ^ other.0).is_multiple_of(self.modulus().min(other.modulus()))
    }

    /// Two residues overlap just if their spans do, since the timestamps that leave one agree in their lowest bits.
    pub fn span(self) -> std::ops::Range<u32> {
        let start = u32::from(self.remainder().reverse_bits());
        start..start + (1 << u16::BITS) / u32::from(self.modulus())
    }

    /// The first timestamp from `at` on that leaves this residue.
    pub fn raise(self, at: Timestamp) -> Timestamp {
        Timestamp(at.0 + u64::from(self.remainder()).wrapping_sub(at.0) % u64::from(self.modulus()))
    }

    pub fn max_raise(self) -> Duration {
        Duration::from_micros(u64::from(self.modulus()) - 1)
    }
}

impl TxnId {
    pub fn new(at: Timestamp, random: u64, residue: Residue) -> Self {
        Self { at, nonce: random & !EARLIER_MASK & !u64::from(u16::MAX) | u64::from(residue.0) }
    }

    pub fn residue(self) -> Residue {
        Residue(self.nonce as u16)
    }
}

impl Votes {
    /// A segment consents to any timestamp from its proposal on. This is part of the value, so a recovery finds the same.
    pub fn raised_to(mut self, residue: Residue) -> Self {
        if let Some(highest) = self.timestamp() {
            self.0[0].at = residue.raise(highest);
        }
        self
    }

    /// A timestamp that the ring's time has reached. The raised one may still be to come.
    pub fn passed(&self, id: TxnId) -> Timestamp {
        self.timestamp().unwrap_or_default() - id.residue().max_raise()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn residues_overlap_exactly_if_timestamps_can_be_raised_to_the_same() {
        let unstamped = [0, 1, 128, 129, 256, u16::MAX].into_iter().flat_map(|number| {
            [Residue::MIN_MODULUS, 512, Residue::MAX_MODULUS]
                .map(|modulus| Residue::unstamped(number, modulus))
        });
        let stamped = (0..9).flat_map(|term| [Residue::stamped(term, 0), Residue::of_batch(term)]);
        let all = Vec::from_iter(unstamped.chain(stamped).map(|residue| {
            assert_eq!(TxnId::new(Timestamp::ZERO, u64::MAX, residue).residue(), residue);
            let raised = (1_799_213_761_135_000..).take(1 << 16).map(Timestamp).map(|at| {
                assert!((at..=at + residue.max_raise()).contains(&residue.raise(at)));
                residue.raise(at)
            });
            (residue, BTreeSet::from_iter(raised))
        }));
        for (one, its) in &all {
            for (other, others) in &all {
                assert_eq!(one.overlaps(*other), !its.is_disjoint(others), "{one:?} and {other:?}");
                let (span, theirs) = (one.span(), other.span());
                assert_eq!(one.overlaps(*other), span.start < theirs.end && theirs.start < span.end);
                assert!(one.low_bits() == other.low_bits() || !one.overlaps(*other), "{one:?} and {other:?}");
            }
        }
    }
}
