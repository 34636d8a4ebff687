//! Pages of listings.

use std::ops::Range;

use super::Listing;

/// The first `limit` entries among `positions` of a listing, in the listing's reading order.
#[derive(Clone, Debug)]
pub struct Page {
    pub listing: Listing,
    pub positions: Range<u64>,
    pub limit: usize,
}

impl Page {
    pub const RECENT: Self = Self { listing: Listing::Recent, positions: 0..Listing::END, limit: 50 };

    pub fn is_newest_first(&self) -> bool {
        !self.listing.is_rewritten()
    }

    /// The page that follows this one's entry at `position`.
    pub fn after(&self, position: u64) -> Self {
        let Range { start, end } = self.positions;
        Self { positions: if self.is_newest_first() { start..position } else { position + 1..end }, ..*self }
    }
}
