//! How a later run knows the leases that an unfinished import has left in the ring.
//!
//! Such a copy may have no keys, and then looks like any client's lease. So it has a second lease beside it, its *marker*, which
//! is granted first and revoked last. A marker's id follows from the copy's and from the imported range.

use std::time::Duration;

use torc_leases::LONGEST_TTL;
use torc_protocol::keys::KeyRange;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A copy may end late, and may have had one more renewal than its marker.
const MARGIN: Duration = Duration::from_secs(600);

/// Those of one range. Imports of other ranges may be running, and their copies are not this one's to revoke.
pub struct Markers {
    seed: u64,
}

impl Markers {
    pub fn of(range: &KeyRange) -> Self {
        let end = range.end.key().map_or(0, |end| xxh3_64(end));
        Self { seed: xxh3_64_with_seed(&range.start, end) }
    }

    pub fn id(&self, copy: i64) -> i64 {
        (xxh3_64_with_seed(&copy.to_be_bytes(), self.seed) >> 1).max(1).cast_signed()
    }

    pub fn ttl(of_copy: Duration) -> Duration {
        LONGEST_TTL.min(2 * of_copy + MARGIN)
    }
}
