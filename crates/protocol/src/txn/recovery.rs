//! Decides a transaction by running Paxos among its managers with a higher ballot.
//! Anyone may do so at any time: it can only confirm a commit, or abort what had not committed.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::quorum::{Call, Context};
use crate::types::{Event, Instant, Key};
use crate::wire::{Ballot, Decision, Proposal, Reply, Request, TxnId, Votes};

#[derive(Debug)]
pub(super) enum Recovered {
    Decided(Arc<Votes>),
    /// Another node has already finished the transaction.
    Closed(Decision),
    /// It either never committed, or was applied by a majority of every segment long ago.
    Forgotten,
}

impl Recovered {
    pub fn decision(&self) -> Option<Decision> {
        match self {
            Self::Decided(votes) => Some(votes.decision()),
            Self::Closed(decision) => Some(decision.clone()),
            Self::Forgotten => None,
        }
    }
}

#[derive(Debug)]
enum Phase {
    Idle { until: Instant },
    Promise(Call, Ballot),
    Accept(Call, Arc<Votes>),
}

#[derive(Debug)]
pub(super) struct Recovery {
    id: TxnId,
    anchor: Key,
    highest_seen: Ballot,
    defeats: u32,
    phase: Phase,
}

impl Recovery {
    pub fn new(id: TxnId, anchor: Key) -> Self {
        Self {
            id,
            anchor,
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
                    ready!(cx.io.sleep_until(*until));
                    let view = ready!(cx.view_of(&self.anchor));
                    let ballot = cx.io.ballot_above(self.highest_seen);
                    self.highest_seen = ballot;
                    let request = Request::PromiseVotes { id: self.id, ballot };
                    self.phase = Phase::Promise(Call::everyone(cx, &view, &self.anchor, request), ballot);
                    continue;
                }
            };
            let polled = call.poll_majority(cx);
            let view = call.view().clone();
            let mut found: Option<Proposal> = None;
            let mut rival = None;
            let mut forgetful = 0;
            for reply in call.replies() {
                match reply {
                    Reply::Closed(decision) => return Poll::Ready(Recovered::Closed(decision.clone())),
                    Reply::Forgotten => forgetful += 1,
                    Reply::Outbid(ballot) => rival = rival.max(Some(*ballot)),
                    Reply::Promised(Some(accepted))
                        if found.as_ref().is_none_or(|(highest, _)| accepted.0 >= *highest) =>
                    {
                        found = Some(accepted.clone());
                    }
                    _ => {}
                }
            }
            // It takes a majority to show that the commit has not been retained.
            if forgetful >= view.majority() {
                return Poll::Ready(Recovered::Forgotten);
            }
            if let Some(rival) = rival {
                self.give_way(cx, rival);
                continue;
            }
            let superseded = ready!(polled).is_err();
            if forgetful > 0 {
                // The other managers will soon have collected the record too.
                self.give_way(cx, Ballot::default());
                continue;
            }
            match std::mem::replace(&mut self.phase, Phase::Idle { until: cx.io.now }) {
                Phase::Promise(_, ballot) if !superseded => {
                    let votes = found.map(|(_, votes)| votes).unwrap_or_default();
                    let request = Request::AcceptVotes { id: self.id, ballot, votes: votes.clone() };
                    self.phase = Phase::Accept(Call::everyone(cx, &view, &self.anchor, request), votes);
                }
                Phase::Accept(_, votes) if !superseded => {
                    cx.io.count(Event::CommitRecovered);
                    return Poll::Ready(Recovered::Decided(votes));
                }
                _ => {}
            }
        }
    }

    fn give_way(&mut self, cx: &mut Context, rival: Ballot) {
        self.highest_seen = self.highest_seen.max(rival);
        self.defeats += 1;
        let one_recovery = 2 * cx.peers.detector.slow_round_trip() + Duration::from_millis(20);
        self.phase = Phase::Idle {
            until: cx.io.now + one_recovery + cx.io.jitter(one_recovery * (1 << self.defeats.min(4))),
        };
    }
}
