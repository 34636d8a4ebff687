//! Says whom a snapshot of a range has to ask: every segment of the range, or only the first and a cover's root.
//!
//! A root stands for its range only in a view in which the cover is open. The round names that view's epoch, so if the
//! cover has been closed, it finds no majority.

use std::collections::BTreeSet;
use std::task::{Poll, ready};

use crate::flow::UNLIMITED_SEGMENTS;
use crate::peers::Tile;
use crate::quorum::Context;
use crate::read::round::{Slices, timeout};
use crate::read::scan::Scan;
use crate::types::keys::prefix_range;
use crate::types::reserved::CLIENT_KEYS;
use crate::types::{Direction, Event, Instant, KeyRange};
use crate::wire::Cover;

/// A range in no more segments than this is better off without a root that lies outside it.
const FEW_SEGMENTS: usize = 2;

#[derive(Debug, Default)]
pub(super) struct SnapshotTargets {
    /// Since when it has relied on a root outside its ranges.
    has_gone_afar_at: Option<Instant>,
    /// Such a root was too busy or out of reach, although the ranges themselves may not be.
    stays_at_home: bool,
    /// How many scans of the present attempt go by a cover.
    covered_scans: usize,
    has_been_counted: bool,
}

/// What one scan asks.
struct ScanReach {
    tiles: Vec<Tile>,
    /// The cover that it uses, or would use if that were open.
    cover: Option<Cover>,
    is_covered: bool,
}

impl SnapshotTargets {
    /// The slices of an attempt. Its timestamp must be taken afterwards, so that it is above the covers' floors.
    pub fn locate(&mut self, cx: &mut Context, scans: &[Scan]) -> Poll<Slices> {
        let mut found = Vec::new();
        let mut checked = BTreeSet::new();
        let slices = ready!(Slices::locate(cx, scans, |cx, scan| {
            let ScanReach { mut tiles, cover, is_covered } = ready!(self.of_scan(cx, scan));
            let segments = tiles.len();
            // The further tiles are only checked for writers, and one check serves all the scans that overlap there.
            if scans.len() > 1 && segments > scan.width {
                let further = tiles.split_off(scan.width).into_iter();
                tiles.extend(further.filter(|tile| checked.insert(tile.range.clone())));
                tiles.shrink_to_fit();
            }
            found.push((scan, cover, is_covered, segments, tiles.len()));
            Poll::Ready(tiles)
        }));
        self.covered_scans = 0;
        for (scan, cover, is_covered, segments, asked) in found {
            cx.flow.wide_limiter.spend(cx.io.now, asked, cover.is_some());
            if is_covered {
                self.covered_scans += 1;
                cx.io.count(Event::SnapshotCovered);
            }
            if is_covered || segments >= cx.io.tuning.cover_segments {
                self.count_page(cx, scan, cover.as_ref(), is_covered);
            }
        }
        Poll::Ready(slices)
    }

    /// A scan without a limit does not count. It asks every segment in the end, so a cover saves it little.
    fn count_page(&mut self, cx: &mut Context, scan: &Scan, cover: Option<&Cover>, is_covered: bool) {
        if self.has_been_counted || scan.need.limit == usize::MAX {
            return;
        }
        self.has_been_counted = true;
        let direction = scan.need.direction;
        match cover.filter(|cover| is_covered || cover.range == listing_of(&scan.unread)) {
            Some(cover) => cx.peers.wide_pages.note_covered(&cx.io, cover, direction),
            None => cx.peers.wide_pages.note_uncovered(&cx.io, &listing_of(&scan.unread), direction),
        }
    }

    /// Whether the views that have come since the attempt began show a cover that it does not use.
    pub fn has_missed_a_cover(&mut self, cx: &mut Context, scans: &[Scan]) -> bool {
        let mut covered_scans = 0;
        for scan in scans.iter().filter(|scan| !scan.is_done()) {
            if let Poll::Ready(Some(ScanReach { is_covered: true, .. })) = self.by_cover(cx, scan) {
                covered_scans += 1;
            }
        }
        covered_scans > self.covered_scans
    }

    /// Gives up the roots outside the ranges. Returns whether it was relying on any.
    pub fn come_home(&mut self) -> bool {
        self.stays_at_home = true;
        self.has_gone_afar_at.take().is_some()
    }

    /// Does so if they have taken too long.
    pub fn come_home_if_late(&mut self, cx: &mut Context) -> bool {
        let Some(since) = self.has_gone_afar_at else { return false };
        let timeout = timeout(cx);
        cx.io.sleep_until(since + timeout).is_ready() && self.come_home()
    }

    fn of_scan(&mut self, cx: &mut Context, scan: &Scan) -> Poll<ScanReach> {
        let cover = match ready!(self.by_cover(cx, scan)) {
            Some(reach) if reach.is_covered => return Poll::Ready(reach),
            reach => reach.and_then(|reach| reach.cover),
        };
        if cx.peers.views.views_in(&scan.unread).nth(UNLIMITED_SEGMENTS).is_some() {
            // A page that has to wait shows the need for a cover all the same.
            self.count_page(cx, scan, cover.as_ref(), false);
            ready!(cx.flow.wide_limiter.poll_room(&mut cx.io));
        }
        let mut tiles = ready!(cx.tile(&scan.unread));
        if scan.need.direction == Direction::Descending {
            tiles.reverse();
        }
        Poll::Ready(ScanReach { tiles, cover, is_covered: false })
    }

    /// Gives nothing unless the scan's first segment lists a cover that is of use to it.
    fn by_cover(&mut self, cx: &mut Context, scan: &Scan) -> Poll<Option<ScanReach>> {
        let range = &scan.unread;
        let first = ready!(cx.tile_ahead(range, scan.need.direction, 1)).swap_remove(0);
        let mut covers: Vec<&Cover> =
            first.view.covers.listed.iter().filter(|it| it.range.covers(range)).collect();
        covers.sort_by_key(|&cover| (!range.contains(&cover.root), cover));
        let mut opening = None;
        for cover in covers {
            if !range.contains(&cover.root) {
                if self.stays_at_home || is_narrow(cx, range) {
                    break;
                }
                self.has_gone_afar_at.get_or_insert(cx.io.now);
            }
            let view = ready!(cx.view_of(&cover.root));
            if view.covers.open.contains(cover) {
                cx.io.hear_clock(view.covers.clock_floor);
                let mut tiles = vec![first.clone()];
                if !first.range.contains(&cover.root) {
                    tiles.push(Tile { range: KeyRange::single(&cover.root), view });
                }
                return Poll::Ready(Some(ScanReach { tiles, cover: Some(cover.clone()), is_covered: true }));
            }
            if !view.has_closed(cover) {
                cx.peers.views.look_up(cx.io.now, &cover.root);
                opening.get_or_insert(cover);
            }
        }
        let reach =
            |cover: &Cover| ScanReach { tiles: Vec::new(), cover: Some(cover.clone()), is_covered: false };
        Poll::Ready(opening.map(reach))
    }
}

fn is_narrow(cx: &Context, range: &KeyRange) -> bool {
    let last = cx.peers.views.views_in(range).take(FEW_SEGMENTS).last();
    let knows_the_start = cx.peers.views.view_at(&range.start).is_some();
    knows_the_start && last.is_some_and(|view| view.range.end >= range.end)
}

/// The range for which a page of `range` asks a cover. Readers that page by a cursor each have a range of their own,
/// from the cursor to one end of some prefix, and one cover of that prefix serves them all.
fn listing_of(range: &KeyRange) -> KeyRange {
    let Some(end) = range.end.key() else { return range.clone() };
    if !range.start.is_empty() && end.starts_with(&range.start) {
        return prefix_range(&range.start);
    }
    match range.start.get(..end.len()).map(prefix_range) {
        // The prefix of a zero byte has the store's own rows too, whose writers must not depend on a client's cover.
        Some(prefix) if prefix.end == range.end && CLIENT_KEYS.covers(range) => {
            prefix.intersect(&CLIENT_KEYS)
        }
        Some(prefix) if prefix.end == range.end => prefix,
        _ => range.clone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::reserved::escape_range;

    /// Renewals would otherwise stop with the cover's root, while the leases went on ageing.
    #[test]
    fn a_clients_listing_never_takes_in_the_stores_own_rows() {
        let zeros = escape_range(&prefix_range(b"\0"));
        for range in [zeros.clone(), KeyRange::new("\0\x01cursor", "\x01")] {
            assert_eq!(listing_of(&range), zeros);
        }
    }

    #[test]
    fn the_readers_of_one_prefix_ask_for_one_cover_wherever_their_cursors_are() {
        let log = KeyRange::new("log/", "log0");
        for range in [KeyRange::new("log/", "log/0042"), KeyRange::new("log/0042", "log0"), log.clone()] {
            assert_eq!(listing_of(&range), log);
        }
        for range in [KeyRange::new("log/1", "log/7"), KeyRange::new("", "log"), KeyRange::ALL] {
            assert_eq!(listing_of(&range), range);
        }
    }
}
