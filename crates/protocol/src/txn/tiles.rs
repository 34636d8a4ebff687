//! Divides a transaction among the views that it touches.

use std::sync::Arc;
use std::task::{Poll, ready};

use crate::peers::Tile;
use crate::quorum::Context;
use crate::types::KeyRange;
use crate::wire::TxnPart;

/// One tile for each view that the transaction touches, just wide enough for all that it does there.
pub(super) fn touched_tiles(cx: &mut Context, whole: &TxnPart) -> Poll<Vec<Tile>> {
    let written = whole.written_keys().map(|key| KeyRange::single(key));
    let written = written.chain(whole.ranges.iter().map(|write| write.range.clone()));
    let ranges =
        whole.reads.iter().map(|read| read.range.clone()).filter(|range| !range.is_empty()).chain(written);
    let mut pieces = Vec::new();
    for tiling in ranges.map(|range| cx.tile(&range)).collect::<Vec<_>>() {
        pieces.extend(ready!(tiling));
    }
    pieces.sort_by(|a, b| a.range.start.cmp(&b.range.start));
    pieces.dedup_by(|next, tile| {
        let same = Arc::ptr_eq(&tile.view, &next.view);
        if same {
            tile.range = tile.range.hull(&next.range);
        }
        same
    });
    Poll::Ready(pieces)
}
