//! Sees a transaction through: decides it if need be, tells the segments, and closes the dockets.
//! The coordinator does so after every commit, and anyone else whom the transaction has kept waiting.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::announcement::{Announcement, Part};
use super::recovery::{Recovered, Recovery};
use super::{Decision, Proposal};
use crate::config::Bug;
use crate::events::Event;
use crate::keys::{Key, KeyRange};
use crate::local::Local;
use crate::message::{Message, Request};
use crate::replica::TxnId;
use crate::runtime::{Call, Context};
use crate::time::Instant;

#[derive(Debug)]
enum Stage {
    Deciding(Box<Recovery>),
    Learning(Box<Recovery>),
    Announcing(Announcement, Retention),
    Closing(Decision),
}

/// If some segment does not confirm a commit in good time, the managers are asked to see to it.
#[derive(Debug)]
enum Retention {
    NotBefore(Instant),
    Asked(Call),
}

#[derive(Debug)]
pub(crate) struct Finisher {
    pub id: TxnId,
    home: Key,
    stage: Stage,
}

impl Finisher {
    pub fn of_undecided(id: TxnId, home: Key) -> Self {
        Self { id, home: home.clone(), stage: Stage::Deciding(Box::new(Recovery::new(id, home))) }
    }

    /// Only for this node's sake: the coordinator is expected back, and will tell the others.
    pub fn of_proposed(id: TxnId, home: Key, proposal: Proposal) -> Self {
        Self {
            id,
            home: home.clone(),
            stage: Stage::Learning(Box::new(Recovery::seconding(id, home, proposal))),
        }
    }

    pub(super) fn of_decided(
        cx: &Context,
        id: TxnId,
        home: Key,
        decision: Decision,
        parts: Vec<Part>,
    ) -> Self {
        Self { id, home, stage: Stage::announcing(cx, id, decision, parts) }
    }

    pub fn advance(&mut self, cx: &mut Context, local: &mut Local) -> Poll<()> {
        let id = self.id;
        loop {
            self.stage = match &mut self.stage {
                Stage::Deciding(recovery) => {
                    let recovered = ready!(recovery.advance(cx));
                    let Some((decision, parts)) = apply(cx, local, id, recovered) else {
                        return Poll::Ready(());
                    };
                    Stage::announcing(cx, id, decision, parts)
                }
                Stage::Learning(recovery) => {
                    let recovered = ready!(recovery.advance(cx));
                    apply(cx, local, id, recovered);
                    return Poll::Ready(());
                }
                Stage::Announcing(announcement, retention) => {
                    if announcement.advance(cx).is_pending() {
                        ready!(retention.advance(cx, &self.home, announcement));
                    }
                    cx.events.add(Event::CommitStraddledHandoff, announcement.straddled.into());
                    Stage::Closing(announcement.decision.clone())
                }
                Stage::Closing(decision) => {
                    for manager in ready!(cx.view_of(&self.home)).peers() {
                        cx.send_unhurried(
                            manager,
                            Message::Finished { id, home: self.home.clone(), decision: decision.clone() },
                        );
                    }
                    return Poll::Ready(());
                }
            };
        }
    }
}

impl Stage {
    fn announcing(cx: &Context, id: TxnId, decision: Decision, parts: Vec<Part>) -> Self {
        Self::Announcing(
            Announcement::new(id, decision, parts),
            Retention::NotBefore(cx.now + cx.tuning.max_lateness),
        )
    }
}

impl Retention {
    /// Ready once a majority of the managers has the commit on disk.
    fn advance(&mut self, cx: &mut Context, home: &Key, announcement: &Announcement) -> Poll<()> {
        loop {
            *self = match self {
                Self::NotBefore(_) if cx.planted(Bug::NeverRetain) => return Poll::Pending,
                Self::NotBefore(due) => {
                    ready!(cx.sleep_until(*due));
                    let managers = ready!(cx.view_of(home));
                    let request = Request::Retain(Arc::new(announcement.to_retain(home)));
                    Self::Asked(Call::everyone(cx, &managers, home, request))
                }
                Self::Asked(call) => match ready!(call.poll_majority(cx)) {
                    Ok(()) => {
                        cx.count(Event::CommitRetained);
                        return Poll::Ready(());
                    }
                    Err(_) => Self::NotBefore(cx.now),
                },
            };
        }
    }
}

/// Carries out at this node what a recovery has found. Gives the decision and those who may not know it yet, if there is one.
fn apply(
    cx: &mut Context,
    local: &mut Local,
    id: TxnId,
    recovered: Recovered,
) -> Option<(Decision, Vec<Part>)> {
    let (decision, votes) = match recovered {
        Recovered::Decided(votes) => (votes.decision(), votes),
        Recovered::Closed(decision) => (decision, Default::default()),
        Recovered::Forgotten if cx.planted(Bug::ForgottenMeansAborted) => {
            (Decision::Abort, Default::default())
        }
        Recovered::Forgotten => {
            cx.count(Event::IntentExpired);
            local.replica.intents.mark_expired(id);
            return None;
        }
    };
    local.replica.resolve(cx, &mut local.holdings, id, &KeyRange::ALL, &decision);
    Some((decision, votes.0.iter().map(|vote| Part::without_writes(&vote.scope)).collect()))
}
