//! One attempt to commit, as the node that the client talks to sees it.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::recovery::{Recovered, Recovery};
use super::{Decision, Finisher, Part, Prepare, Votes};
use crate::config::Bug;
use crate::events::Event;
use crate::identity::NodeId;
use crate::keys::Key;
use crate::message::{Reply, Request};
use crate::replica::{Objection, Observation, Row, Share, TxnId};
use crate::runtime::{Call, CallId, Caller, Context};
use crate::segment::{SegmentRef, Tile};
use crate::time::{Instant, Timestamp};

/// Extra patience for large transactions, as if they crawled at this many bytes a second.
const SLOWEST_BYTES_PER_SECOND: u32 = 4 << 20;

#[derive(Debug)]
pub(crate) enum Failure {
    /// Nothing was changed. A retry needs a timestamp above this one, if any is given.
    Aborted {
        mark: Option<Timestamp>,
    },
    Forgotten,
}

#[derive(Debug)]
pub(crate) struct Commit {
    id: TxnId,
    home: Key,
    majority: usize,
    shares: Vec<(Arc<Prepare>, Call)>,
    reports_to: CallId,
    reports: Vec<(NodeId, Votes)>,
    began: Instant,
    patience: Duration,
    recovery: Option<Recovery>,
}

impl Commit {
    /// Sends the prepares, once every view is known. `writes` are in key order, and not empty.
    pub fn begin(cx: &mut Context, at: Timestamp, reads: &[Observation], writes: &[Row]) -> Poll<Self> {
        let tiles = ready!(touched_tiles(cx, reads));
        let whole =
            Share { scope: crate::keys::KeyRange::ALL, reads: reads.to_vec(), writes: writes.to_vec() };
        let id = TxnId { at, nonce: cx.rng.u64(..) };
        // Any segment will do as the home, and taking turns keeps a hot one from getting hotter.
        let home_index = cx.rng.usize(..tiles.len());
        let home_view = tiles[home_index].view.clone();
        let home = SegmentRef { key: tiles[home_index].range.start.clone(), epoch: home_view.epoch };
        let reports_to = cx.new_call_id();
        let patience =
            cx.tuning.commit_patience + Duration::from_secs(whole.weight() as u64) / SLOWEST_BYTES_PER_SECOND;

        let mut shares = Vec::with_capacity(tiles.len());
        for (index, tile) in tiles.iter().enumerate() {
            let prepare = Arc::new(Prepare {
                id,
                share: whole.within(&tile.range),
                index: index as u16,
                shares: tiles.len() as u16,
                home: home.clone(),
                managers: home_view.peers().collect(),
                learner: Caller { peer: cx.me.peer, call: reports_to },
                scopes: tiles.iter().filter(|_| index == home_index).map(|tile| tile.range.clone()).collect(),
            });
            let call = Call::everyone(cx, &tile.view, &tile.range.start, Request::Prepare(prepare.clone()));
            shares.push((prepare, call.patient(patience)));
        }
        let (majority, began) = (home_view.majority(), cx.now);
        let (reports, recovery) = (Vec::new(), None);
        Poll::Ready(Self {
            id,
            home: home.key,
            majority,
            shares,
            reports_to,
            reports,
            began,
            patience,
            recovery,
        })
    }

    /// Returns the outcome, and whatever is left to do about it.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<(Result<(), Failure>, Option<Finisher>)> {
        let decision = match self.learn(cx) {
            Some(decision) => decision,
            None => {
                match ready!(self.recovery.as_mut().map_or(Poll::Pending, |recovery| recovery.advance(cx))) {
                    Recovered::Decided(decision, _) | Recovered::Closed(decision) => decision,
                    Recovered::Forgotten if cx.planted(Bug::ForgottenMeansAborted) => Decision::Abort,
                    Recovered::Forgotten => return Poll::Ready((Err(Failure::Forgotten), None)),
                }
            }
        };
        let part = |(prepare, call): &(Arc<Prepare>, Call)| {
            Part::prepared(prepare.share.scope.clone(), prepare.share.writes.clone(), call.view().epoch)
        };
        let finisher = Finisher::of_decided(
            self.id,
            self.home.clone(),
            decision,
            self.shares.iter().map(part).collect(),
        );
        let outcome = if decision == Decision::Commit {
            Ok(())
        } else {
            Err(Failure::Aborted { mark: self.highest_mark() })
        };
        cx.count(if outcome.is_ok() { Event::Committed } else { Event::Aborted });
        Poll::Ready((outcome, Some(finisher)))
    }

    /// For a coordinator whose client has stopped waiting.
    pub fn abandon(self) -> Finisher {
        Finisher::of_undecided(self.id, self.home)
    }

    /// Follows ballot 0, and starts a recovery if that cannot be expected to settle the matter.
    fn learn(&mut self, cx: &mut Context) -> Option<Decision> {
        let mut stuck = false;
        match cx.take_reply(self.reports_to) {
            Some((manager, Reply::Accepted(votes))) => {
                match self.reports.iter_mut().find(|(node, _)| *node == manager.peer.id) {
                    Some((_, earlier)) => earlier.join(&votes),
                    None => self.reports.push((manager.peer.id, votes)),
                }
                let chosen = Votes::chosen(self.reports.iter().map(|(_, votes)| votes), self.majority);
                if chosen.decision(self.majority) == Decision::Commit {
                    return Some(Decision::Commit);
                }
            }
            Some((_, Reply::Moved(_))) => stuck = true,
            _ => {}
        }
        if self.recovery.is_some() {
            return None;
        }
        let mut objected = false;
        for (_, call) in &mut self.shares {
            stuck |= call.poll(cx).is_err();
            let is_vote = |reply: &&Reply| {
                matches!(reply, Reply::Objection(Objection::Conflict | Objection::Marked(_)))
            };
            if call.replies().filter(is_vote).count() > call.view().slack() {
                // These instances can only ever choose Aborted, so no acceptor need be asked.
                return Some(Decision::Abort);
            }
            if call.heard_from().next().is_some() {
                objected = true;
                let is_out =
                    |peer: &_| call.heard_from().any(|heard| heard == *peer) || cx.detector.suspects(peer.id);
                stuck |= call.view().peers().filter(is_out).count() > call.view().slack();
            }
        }
        if stuck || cx.reached(self.began + self.patience * if objected { 1 } else { 3 }) {
            self.recovery = Some(Recovery::new(self.id, self.home.clone()));
        }
        None
    }

    fn highest_mark(&self) -> Option<Timestamp> {
        let mark = |reply: &Reply| match reply {
            Reply::Objection(Objection::Marked(mark) | Objection::Late(mark)) => Some(*mark),
            _ => None,
        };
        self.shares.iter().flat_map(|(_, call)| call.replies()).filter_map(mark).max()
    }
}

/// One tile for each view that the reads touch, just wide enough for all of them there.
fn touched_tiles(cx: &mut Context, reads: &[Observation]) -> Poll<Vec<Tile>> {
    let ranges = reads.iter().map(|read| &read.range).filter(|range| !range.is_empty());
    let tilings: Vec<Poll<Vec<Tile>>> = ranges.map(|range| cx.tile(range)).collect();
    let mut pieces = Vec::new();
    for tiling in tilings {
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
