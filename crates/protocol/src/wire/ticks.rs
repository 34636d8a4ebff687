//! How many revisions one transaction can have, and how far apart they are.

use std::time::Duration;

/// The modulus of a batch's residue, so that all its revisions leave the same.
pub(crate) const TICK: Duration = Duration::from_micros(4);
pub(crate) const MAX_BATCH: usize = 512;
/// Where an id has the number of its transaction's revisions, less one.
pub(super) const EARLIER_SHIFT: u32 = u16::BITS;
pub(super) const EARLIER_MASK: u64 = (MAX_BATCH as u64 - 1) << EARLIER_SHIFT;
