//! Decides a transaction with a higher ballot, in all its instances at once.
//! Anyone may do so at any time: it can only confirm a commit, or abort what had not committed.

use std::task::{Poll, ready};
use std::time::Duration;

use super::{Decision, Promise, Votes};
use crate::events::Event;
use crate::keys::{Key, KeyRange};
use crate::message::{Reply, Request};
use crate::replica::TxnId;
use crate::runtime::{Ballot, Call, Context};
use crate::time::Instant;

#[derive(Debug)]
pub(super) enum Recovered {
    /// The scopes are known for every commit, but may be missing for an abort.
    Decided(Decision, Vec<KeyRange>),
    /// Someone else has already seen it through.
    Closed(Decision),
    /// It either never committed, or was applied by a majority of every segment long ago.
    Forgotten,
}

#[derive(Debug)]
enum Phase {
    Idle { until: Instant },
    Promise(Call, Ballot),
    Accept(Call, Votes, Vec<KeyRange>),
}

#[derive(Debug)]
pub(super) struct Recovery {
    id: TxnId,
    home: Key,
    highest_seen: Ballot,
    defeats: u32,
    phase: Phase,
}

impl Recovery {
    pub fn new(id: TxnId, home: Key) -> Self {
        Self {
            id,
            home,
            highest_seen: Ballot::default(),
            defeats: 0,
            phase: Phase::Idle { until: Instant(0) },
        }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Recovered> {
        loop {
            let call = match &mut self.phase {
                Phase::Promise(call, _) | Phase::Accept(call, ..) => call,
                Phase::Idle { until } => {
                    if !cx.reached(*until) {
                        return Poll::Pending;
                    }
                    let view = ready!(cx.view_of(&self.home));
                    let ballot = cx.ballot_above(self.highest_seen);
                    self.highest_seen = ballot;
                    let request = Request::PromiseVotes { id: self.id, ballot };
                    self.phase = Phase::Promise(Call::everyone(cx, &view, &self.home, request), ballot);
                    continue;
                }
            };
            let polled = call.poll_majority(cx);
            let view = call.view().clone();
            let (mut found, mut rival) = (Promise::default(), None);
            for reply in call.replies() {
                match reply {
                    Reply::Closed(decision) => return Poll::Ready(Recovered::Closed(*decision)),
                    Reply::Forgotten => return Poll::Ready(Recovered::Forgotten),
                    Reply::Outbid(ballot) => rival = rival.max(Some(*ballot)),
                    Reply::Promised(promise) => found.absorb(promise),
                    _ => {}
                }
            }
            if let Some(rival) = rival {
                self.give_way(cx, rival);
                continue;
            }
            let superseded = ready!(polled).is_err();
            match std::mem::replace(&mut self.phase, Phase::Idle { until: cx.now }) {
                // Some promised before the prepare reached them. By now a majority has logged its scopes.
                Phase::Promise(..)
                    if found.scopes.is_empty()
                        && found.votes.decision(view.majority()) == Decision::Commit => {}
                Phase::Promise(_, ballot) if !superseded => {
                    let request = Request::AcceptVotes { id: self.id, ballot, votes: found.votes.clone() };
                    self.phase = Phase::Accept(
                        Call::everyone(cx, &view, &self.home, request),
                        found.votes,
                        found.scopes,
                    );
                }
                Phase::Accept(_, votes, scopes) if !superseded => {
                    cx.count(Event::CommitRecovered);
                    return Poll::Ready(Recovered::Decided(votes.decision(view.majority()), scopes));
                }
                _ => {}
            }
        }
    }

    fn give_way(&mut self, cx: &mut Context, rival: Ballot) {
        self.highest_seen = self.highest_seen.max(rival);
        self.defeats += 1;
        let one_recovery = 2 * cx.detector.slow_round_trip() + Duration::from_millis(20);
        self.phase = Phase::Idle {
            until: cx.now + one_recovery + cx.jitter(one_recovery * (1 << self.defeats.min(4))),
        };
    }
}
