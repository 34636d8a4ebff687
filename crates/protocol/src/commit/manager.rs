//! A manager is an acceptor for all the instances of the transactions whose home it replicates.
//!
//! Its state for one transaction is a docket. A docket is closed when a majority of every touched
//! segment has the outcome on disk, and stays on disk until the segment's `forgotten` passes it.
//! So above that floor, "no docket" really means "nothing accepted".

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use super::{Decision, Prepare, Promise, Vote, Votes};
use crate::keys::{Direction, Key, KeyRange};
use crate::message::Reply;
use crate::replica::TxnId;
use crate::replica::layout::timeline_key;
use crate::runtime::{Ballot, Caller, Context, SyncTicket};
use crate::segment::{Epoch, Holding, Holdings};
use crate::store::{Change, Table, decode};
use crate::time::{Instant, Timestamp};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Docket {
    Open { promised: Ballot, accepted: Promise },
    Closed(Decision),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DocketRow {
    pub id: TxnId,
    pub home: Key,
    pub docket: Docket,
}

#[derive(Debug)]
pub(crate) struct OpenDocket {
    pub home: Key,
    pub opened: Instant,
    /// The coordinator, who learns what is accepted in ballot 0.
    pub learner: Option<Caller>,
    promised: Ballot,
    accepted: Promise,
    /// The write behind the last report to the learner.
    reported: SyncTicket,
}

impl OpenDocket {
    fn save(&self, cx: &mut Context, id: TxnId) -> SyncTicket {
        save(cx, id, &self.home, Docket::Open { promised: self.promised, accepted: self.accepted.clone() })
    }
}

fn place(id: TxnId, home: &Key) -> Vec<u8> {
    let mut place = timeline_key(home, id.at);
    place.extend(id.nonce.to_be_bytes());
    place
}

fn save(cx: &mut Context, id: TxnId, home: &Key, docket: Docket) -> SyncTicket {
    cx.disk.write(vec![Change::put(
        Table::Dockets,
        place(id, home),
        &DocketRow { id, home: home.clone(), docket },
    )])
}

#[derive(Debug, Default)]
pub(crate) struct Manager {
    open: BTreeMap<TxnId, OpenDocket>,
    /// Dockets with votes that their learner has not been told of, and the epoch of those votes.
    unreported: BTreeMap<TxnId, Epoch>,
}

impl Manager {
    pub fn load(cx: &Context) -> Self {
        let mut manager = Self::default();
        cx.disk.store().scan(Table::Dockets, &[], None, Direction::Ascending, &mut |_, record| {
            if let DocketRow { id, home, docket: Docket::Open { promised, accepted } } = decode(record) {
                let reported = SyncTicket::default();
                manager.open.insert(
                    id,
                    OpenDocket { home, opened: cx.now, learner: None, promised, accepted, reported },
                );
            }
            ControlFlow::Continue(())
        });
        manager
    }

    /// Oldest timestamp first.
    pub fn open_dockets(&self) -> impl ExactSizeIterator<Item = (TxnId, &OpenDocket)> {
        self.open.iter().map(|(&id, docket)| (id, docket))
    }

    /// The highest timestamp at or below which no docket in `range` is open.
    pub fn settled(&self, range: &KeyRange) -> Timestamp {
        let oldest = self.open_dockets().find(|(_, docket)| range.contains(&docket.home));
        oldest.map_or(Timestamp::MAX, |(id, _)| id.at.previous())
    }

    /// Logs what the transaction touches, ahead of this node's own vote as a participant.
    pub fn on_prepare(&mut self, cx: &mut Context, holding: &mut Holding, prepare: &Prepare) {
        if let Ok(docket) = self.docket(cx, holding, prepare.id, &prepare.home.key) {
            docket.learner = Some(prepare.learner);
            docket.accepted.scopes.clone_from(&prepare.scopes);
            docket.save(cx, prepare.id);
        }
    }

    pub fn on_vote(&mut self, cx: &mut Context, holding: &mut Holding, vote: &Vote) {
        let majority = holding.view.majority();
        match self.docket(cx, holding, vote.id, &vote.home.key) {
            Ok(docket) if docket.promised == Ballot::default() => {
                docket.learner = Some(vote.learner);
                // Until the votes could add up to a commit, nobody needs to hear of them.
                if docket.accepted.votes.add(vote)
                    && docket.accepted.votes.decision(majority) == Decision::Commit
                {
                    self.unreported.insert(vote.id, vote.home.epoch);
                }
            }
            _ => {}
        }
    }

    /// Logs new votes and reports them. One report a sync is enough for each docket.
    pub fn report_votes(&mut self, cx: &mut Context, holdings: &Holdings) {
        self.unreported.retain(|&id, &mut epoch| {
            let Some(docket) = self.open.get_mut(&id) else { return false };
            if !cx.disk.is_synced(docket.reported) {
                return true;
            }
            // After a seal it is too late: a newcomer may have read the docket without these votes.
            if let Some(learner) = docket.learner.filter(|_| docket.promised == Ballot::default())
                && holdings.epoch_at(&docket.home) == epoch
            {
                docket.reported = docket.save(cx, id);
                cx.reply_synced(learner, Reply::Accepted(docket.accepted.votes.clone()));
            }
            false
        });
    }

    /// Phase 1 of a recovery, or with `votes` phase 2.
    pub fn on_ballot(
        &mut self,
        cx: &mut Context,
        holding: &mut Holding,
        (id, home): (TxnId, &Key),
        ballot: Ballot,
        votes: Option<Votes>,
    ) -> Reply {
        let docket = match self.docket(cx, holding, id, home) {
            Ok(docket) if docket.promised > ballot => return Reply::Outbid(docket.promised),
            Ok(docket) => docket,
            Err(reply) => return reply,
        };
        docket.promised = ballot;
        let reply = match votes {
            None => Reply::Promised(docket.accepted.clone()),
            Some(votes) => {
                (docket.accepted.ballot, docket.accepted.votes) = (ballot, votes);
                Reply::AcceptedVotes
            }
        };
        docket.save(cx, id);
        reply
    }

    pub fn close(
        &mut self,
        cx: &mut Context,
        holding: &mut Holding,
        id: TxnId,
        home: &Key,
        decision: Decision,
    ) {
        self.open.remove(&id);
        if id.at > holding.progress.forgotten {
            holding.latest = holding.latest.max(id.at);
            save(cx, id, home, Docket::Closed(decision));
        }
    }

    /// Takes over another manager's docket: the higher promise, and whatever it has accepted.
    pub fn inherit(&mut self, cx: &mut Context, holding: &mut Holding, row: DocketRow) {
        match row.docket {
            Docket::Closed(decision) => self.close(cx, holding, row.id, &row.home, decision),
            Docket::Open { promised, accepted } => {
                if let Ok(docket) = self.docket(cx, holding, row.id, &row.home) {
                    docket.promised = docket.promised.max(promised);
                    docket.accepted.absorb(&accepted);
                    docket.save(cx, row.id);
                }
            }
        }
    }

    /// Drops open dockets from memory; their rows on disk are the caller's to delete.
    pub fn discard(&mut self, range: &KeyRange, up_to: Timestamp) {
        self.open.retain(|id, docket| id.at > up_to || !range.contains(&docket.home));
    }

    /// The open docket, which may be new, or the reply that says why there is none.
    fn docket(
        &mut self,
        cx: &Context,
        holding: &mut Holding,
        id: TxnId,
        home: &Key,
    ) -> Result<&mut OpenDocket, Reply> {
        if id.at <= holding.progress.forgotten {
            return Err(Reply::Forgotten);
        }
        if !self.open.contains_key(&id)
            && let Some(DocketRow { docket: Docket::Closed(decision), .. }) =
                cx.disk.load(Table::Dockets, &place(id, home))
        {
            return Err(Reply::Closed(decision));
        }
        holding.latest = holding.latest.max(id.at);
        Ok(self.open.entry(id).or_insert_with(|| OpenDocket {
            home: home.clone(),
            opened: cx.now,
            learner: None,
            promised: Ballot::default(),
            accepted: Promise::default(),
            reported: SyncTicket::default(),
        }))
    }
}
