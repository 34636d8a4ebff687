//! Timestamps name versions. No promise rests on how well they match real time.

use serde::{Deserialize, Serialize};

/// Roughly microseconds since 1970. Clients see it as a revision, so it fits a positive `i64`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);
