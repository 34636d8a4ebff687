//! Carries a snapshot's round on when some of its views have changed, and keeps its timestamp.
//!
//! Each segment is checked by itself, so the replies of the others stay good. To start again would cost a far reader
//! another trip to the sequencer, and a wide one might never find a moment in which none of its views changes.

use std::task::{Poll, ready};

use crate::quorum::Context;
use crate::read::round::{Round, Routing, SlicePosition, Slices, ViewQuery};
use crate::types::{Bug, Direction, Event, Timestamp};
use crate::wire::{Query, Reply, Slice, View};

/// Of the pieces into which a slice has been split, this many are still asked for rows.
const PIECES_WITH_ROWS: usize = 2;

/// The round has relied on a cover that has been closed since.
pub(super) struct CoverClosed;

impl Round {
    /// Asks the later views in the place of those that have been superseded, as far as they are known.
    pub(super) fn follow_view_changes(
        &mut self,
        cx: &mut Context,
        routing: Routing,
    ) -> Result<(), CoverClosed> {
        let mut index = 0;
        while let Some((query, call)) = self.calls.get_mut(index) {
            if matches!(call.poll_majority(cx), Poll::Ready(Err(_)))
                && let Poll::Ready(queries) = query.in_later_views(cx, routing)
            {
                cx.io.count(Event::SnapshotMoved);
                self.has_moved = true;
                self.calls.remove(index);
                self.calls.extend(Round::send(cx, routing, queries?).calls);
            } else {
                index += 1;
            }
        }
        Ok(())
    }

    /// A member that has only just caught up cannot say who has written lately. Another is asked in its place, but
    /// only once in each view, since they may all be new.
    pub(super) fn pass_over_newcomers(&mut self, cx: &mut Context) {
        let is_new = |reply: &Reply| matches!(reply, Reply::ConcurrentWrite { is_new: true, .. });
        for (query, call) in &mut self.calls {
            if !query.has_passed_over && call.replies().any(is_new) {
                query.has_passed_over = true;
                call.ask_another(cx, is_new);
            }
        }
    }
}

impl ViewQuery {
    fn in_later_views(
        &self,
        cx: &mut Context,
        routing: Routing,
    ) -> Poll<Result<Vec<ViewQuery>, CoverClosed>> {
        let Query { mode, at, slices } = &*self.query;
        let mut pieces = Vec::new();
        for (slice, position) in slices.iter().zip(&self.positions) {
            let mut tiles = ready!(cx.tile(&slice.range));
            if slice.direction == Direction::Descending {
                tiles.reverse();
            }
            for (index, tile) in tiles.into_iter().enumerate() {
                let mut rooted_here = self.view.covers.open.iter().filter(|it| tile.range.contains(&it.root));
                if rooted_here.any(|cover| !tile.view.covers.open.contains(cover)) {
                    return Poll::Ready(Err(CoverClosed));
                }
                let limit = if index < PIECES_WITH_ROWS { slice.limit } else { 0 };
                let position = SlicePosition { rank: position.rank + index, ..*position };
                pieces.push((tile.view, (Slice { range: tile.range, limit, ..*slice }, position)));
            }
        }
        let mut queries = Slices(pieces).into_queries(cx, routing, mode, *at);
        if !cx.io.planted(Bug::MovedSnapshotTakesFreshClocks) {
            queries.iter_mut().for_each(|query| query.take_clocks_from(self));
        }
        Poll::Ready(Ok(queries))
    }

    /// The members' clocks must have been heard before the snapshot's instant, so only those of the earlier query will
    /// do. A run that it did not name has to report every writer that it knows of, and is asked last.
    fn take_clocks_from(&mut self, earlier: &ViewQuery) {
        for (peer, since) in &mut self.members {
            let run_in = |view: &View| view.member(peer.id).map(|member| member.incarnation);
            let known = earlier.members.iter().find(|(other, _)| other.id == peer.id);
            *since = match known {
                Some(&(_, clock)) if run_in(&earlier.view) == run_in(&self.view) => clock,
                _ => Timestamp::ZERO,
            };
        }
        self.members.sort_by_key(|&(_, since)| since == Timestamp::ZERO);
    }
}
