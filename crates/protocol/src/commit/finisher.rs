//! Sees a transaction through: decides it if need be, tells the segments, and closes the dockets.
//! The coordinator does so after every commit, and anyone else whom the transaction has kept waiting.

use std::task::{Poll, ready};

use super::Decision;
use super::recovery::{Recovered, Recovery};
use crate::config::Bug;
use crate::events::Event;
use crate::keys::{Key, KeyRange};
use crate::local::Local;
use crate::message::{Message, Reply, Request};
use crate::replica::{Row, TxnId};
use crate::runtime::{Call, Context};
use crate::segment::Epoch;

/// A range that has yet to confirm a commit.
#[derive(Debug)]
pub(crate) struct Part {
    scope: KeyRange,
    /// Only the coordinator has them, for replicas that did not prepare.
    writes: Option<Vec<Row>>,
    /// Only the coordinator knows it.
    prepared_in: Option<Epoch>,
    call: Option<Call>,
}

impl Part {
    pub fn prepared(scope: KeyRange, writes: Vec<Row>, epoch: Epoch) -> Self {
        Self { scope, writes: Some(writes), prepared_in: Some(epoch), call: None }
    }

    fn recovered(scope: KeyRange) -> Self {
        Self { scope, writes: None, prepared_in: None, call: None }
    }
}

#[derive(Debug)]
enum Stage {
    Deciding(Box<Recovery>),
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

    pub fn of_decided(id: TxnId, home: Key, decision: Decision, parts: Vec<Part>) -> Self {
        Self { id, home, stage: Stage::Announcing(decision, parts), straddled: false }
    }

    pub fn advance(&mut self, cx: &mut Context, local: &mut Local) -> Poll<()> {
        let id = self.id;
        if let Stage::Deciding(recovery) = &mut self.stage {
            let (decision, scopes) = match ready!(recovery.advance(cx)) {
                Recovered::Decided(decision, scopes) => (decision, scopes),
                Recovered::Closed(decision) => (decision, Vec::new()),
                Recovered::Forgotten if cx.planted(Bug::ForgottenMeansAborted) => {
                    (Decision::Abort, Vec::new())
                }
                Recovered::Forgotten => {
                    cx.count(Event::IntentExpired);
                    local.replica.intents.mark_expired(id);
                    return Poll::Ready(());
                }
            };
            local.replica.resolve(cx, &mut local.holdings, id, &KeyRange::ALL, decision);
            self.stage = Stage::Announcing(decision, scopes.into_iter().map(Part::recovered).collect());
        }
        let Stage::Announcing(decision, parts) = &mut self.stage else { return Poll::Pending };
        let decision = *decision;

        let mut unvisited = std::mem::take(parts);
        while let Some(mut part) = unvisited.pop() {
            let decide =
                |scope: &KeyRange, writes| Request::Decide { id, scope: scope.clone(), decision, writes };
            let Some(call) = &mut part.call else {
                let Poll::Ready(tiles) = cx.tile(&part.scope) else {
                    parts.push(part);
                    continue;
                };
                for tile in tiles {
                    let call = Call::everyone(cx, &tile.view, &tile.range.start, decide(&tile.range, None))
                        .patient(2 * cx.tuning.commit_patience);
                    // Nothing is owed for an abort: whoever misses it will ask.
                    if decision == Decision::Commit {
                        self.straddled |= part.prepared_in.is_some_and(|epoch| epoch < tile.view.epoch);
                        let in_tile = |rows: &Vec<Row>| {
                            rows.iter().filter(|row| tile.range.contains(&row.key)).cloned().collect()
                        };
                        let writes = part.writes.as_ref().map(in_tile);
                        unvisited.push(Part { scope: tile.range, writes, call: Some(call), ..part });
                    }
                }
                continue;
            };
            if call.poll(cx).is_err() {
                unvisited.push(Part { call: None, ..part });
                continue;
            }
            let is_missing = |reply: &Reply| matches!(reply, Reply::Missing);
            match &part.writes {
                Some(writes) => call.ask_again(cx, is_missing, || decide(&part.scope, Some(writes.clone()))),
                None => call.ask_later(is_missing),
            }
            if call.answers().count() < call.view().majority() {
                parts.push(part);
            }
        }
        if !parts.is_empty() {
            return Poll::Pending;
        }
        let managers = ready!(cx.view_of(&self.home));
        if self.straddled {
            cx.count(Event::CommitStraddledHandoff);
        }
        for manager in managers.peers().chain(managers.arc_of(cx.me.peer.id).is_none().then_some(cx.me.peer))
        {
            cx.send(manager, Message::Finished { id, home: self.home.clone(), decision });
        }
        Poll::Ready(())
    }
}
