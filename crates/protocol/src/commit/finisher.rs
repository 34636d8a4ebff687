//! Sees a transaction through: decides it if need be, tells the segments, and closes the dockets.
//! The coordinator does so after every commit, and anyone else whom the transaction has kept waiting.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::locking::Held;
use super::recovery::{Recovered, Recovery};
use super::{Decision, Prepare, Proposal};
use crate::config::Bug;
use crate::events::Event;
use crate::keys::{Key, KeyRange};
use crate::local::Local;
use crate::message::{Message, Reply, Request};
use crate::replica::TxnId;
use crate::runtime::{Call, Context};
use crate::segment::View;

/// A range that has yet to confirm a commit.
#[derive(Debug)]
pub(crate) struct Part {
    scope: KeyRange,
    /// Only the coordinator has the writes, for replicas that did not prepare, and the view that did.
    prepare: Option<(Arc<Prepare>, Arc<View>)>,
    call: Option<Call>,
}

impl Part {
    pub(super) fn of(held: &Held) -> Self {
        Self {
            scope: held.prepare.share.scope.clone(),
            prepare: Some((held.prepare.clone(), held.view.clone())),
            call: None,
        }
    }

    /// Whether a seat has passed to another node since it was locked. A split, a join or a restart is no handoff.
    fn was_handed_off(&self) -> bool {
        let (Some((_, locked)), Some(call)) = (&self.prepare, &self.call) else { return false };
        locked.epoch < call.view().epoch && call.view().peers().any(|peer| locked.arc_of(peer.id).is_none())
    }
}

#[derive(Debug)]
enum Stage {
    Deciding(Box<Recovery>),
    Learning(Box<Recovery>),
    Announcing(Decision, Vec<Part>),
}

#[derive(Debug)]
pub(crate) struct Finisher {
    pub id: TxnId,
    home: Key,
    stage: Stage,
    straddled: bool,
}

impl Finisher {
    pub fn of_undecided(id: TxnId, home: Key) -> Self {
        Self { id, stage: Stage::Deciding(Box::new(Recovery::new(id, home.clone()))), home, straddled: false }
    }

    /// Only for this node's sake: the coordinator is expected back, and will tell the others.
    pub fn of_proposed(id: TxnId, home: Key, proposal: Proposal) -> Self {
        Self {
            id,
            stage: Stage::Learning(Box::new(Recovery::seconding(id, home.clone(), proposal))),
            home,
            straddled: false,
        }
    }

    pub(super) fn of_decided(id: TxnId, home: Key, decision: Decision, parts: Vec<Part>) -> Self {
        Self { id, home, stage: Stage::Announcing(decision, parts), straddled: false }
    }

    pub fn advance(&mut self, cx: &mut Context, local: &mut Local) -> Poll<()> {
        let id = self.id;
        let (decision, parts) = match &mut self.stage {
            Stage::Announcing(decision, parts) => (decision, parts),
            Stage::Deciding(recovery) | Stage::Learning(recovery) => {
                let (decision, votes) = match ready!(recovery.advance(cx)) {
                    Recovered::Decided(votes) => (votes.decision(), votes),
                    Recovered::Closed(decision) => (decision, Default::default()),
                    Recovered::Forgotten if cx.planted(Bug::ForgottenMeansAborted) => {
                        (Decision::Abort, Default::default())
                    }
                    Recovered::Forgotten => {
                        cx.count(Event::IntentExpired);
                        local.replica.intents.mark_expired(id);
                        return Poll::Ready(());
                    }
                };
                local.replica.resolve(cx, &mut local.holdings, id, &KeyRange::ALL, &decision);
                if matches!(self.stage, Stage::Learning(_)) {
                    return Poll::Ready(());
                }
                let parts =
                    votes.0.iter().map(|vote| Part { scope: vote.scope.clone(), prepare: None, call: None });
                self.stage = Stage::Announcing(decision, parts.collect());
                return self.advance(cx, local);
            }
        };
        ready!(announce(cx, id, decision, parts, &mut self.straddled));
        let managers = ready!(cx.view_of(&self.home));
        cx.events.add(Event::CommitStraddledHandoff, self.straddled.into());
        for manager in managers.peers() {
            cx.send_unhurried(
                manager,
                Message::Finished { id, home: self.home.clone(), decision: decision.clone() },
            );
        }
        Poll::Ready(())
    }
}

/// Ready once a majority of every segment has a commit on disk. Nothing is owed for an abort:
/// whoever misses it will ask.
fn announce(
    cx: &mut Context,
    id: TxnId,
    decision: &Decision,
    parts: &mut Vec<Part>,
    straddled: &mut bool,
) -> Poll<()> {
    let decide = |scope: &KeyRange, writes| Request::Decide {
        id,
        scope: scope.clone(),
        decision: Arc::new(decision.within(scope)),
        writes,
    };
    let mut index = 0;
    while let Some(part) = parts.get_mut(index) {
        let Some(call) = &mut part.call else {
            let Poll::Ready(tiles) = cx.tile(&part.scope) else {
                index += 1;
                continue;
            };
            let prepare = parts.swap_remove(index).prepare;
            for tile in tiles {
                let call = Call::everyone(cx, &tile.view, &tile.range.start, decide(&tile.range, None));
                let call = Some(call.patient(2 * cx.tuning.commit_patience));
                parts.extend((*decision != Decision::Abort).then(|| Part {
                    scope: tile.range,
                    prepare: prepare.clone(),
                    call,
                }));
            }
            continue;
        };
        if call.poll(cx).is_err() {
            part.call = None;
            continue;
        }
        let is_missing = |reply: &Reply| matches!(reply, Reply::Missing);
        match &part.prepare {
            Some((prepare, _)) => call.ask_again(cx, is_missing, || {
                decide(&part.scope, Some(prepare.share.within(&part.scope).writes))
            }),
            None => call.ask_later(is_missing),
        }
        if call.answers().count() >= call.view().majority() {
            *straddled |= parts.swap_remove(index).was_handed_off();
        } else {
            index += 1;
        }
    }
    if parts.is_empty() { Poll::Ready(()) } else { Poll::Pending }
}
