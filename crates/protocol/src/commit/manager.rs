//! A manager is an acceptor for all the instances of the transactions whose home it replicates.
//!
//! Its state for one transaction is a docket. A docket is closed when a majority of every touched
//! segment has the outcome on disk, and stays on disk until the segment's `forgotten` passes it.
//! So above that floor, "no docket" really means "nothing accepted".
//!
//! A segment without a majority can confirm nothing, and one open docket would hold the floor back for all the
//! later ones. So a docket is also closed once a majority of the managers has *retained* the commit, in a record
//! that no floor removes. Each keeps that record until it has seen every segment confirm.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Decision, Proposal, Votes};
use crate::keys::{Direction, Key, KeyRange};
use crate::message::Reply;
use crate::replica::TxnId;
use crate::replica::layout::timeline_key;
use crate::runtime::{Ballot, Context};
use crate::segment::Holding;
use crate::store::{Change, Table, decode};
use crate::time::{Instant, Timestamp};

const FLOOR_KEY: &[u8] = b"floor";
const RETAINED_PREFIX: &[u8] = b"retained/";
const RETAINED_END: &[u8] = b"retained0";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Acceptor {
    promised: Ballot,
    accepted: Option<Proposal>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Docket {
    Open(Acceptor),
    Closed(Decision),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DocketRow {
    id: TxnId,
    home: Key,
    docket: Docket,
}

/// A commit that some of its segments have not confirmed in good time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Retained {
    pub id: TxnId,
    pub home: Key,
    pub decision: Decision,
    pub unconfirmed: Vec<KeyRange>,
}

fn retained_place(id: TxnId) -> Vec<u8> {
    [RETAINED_PREFIX, &id.at.0.to_be_bytes(), &id.nonce.to_be_bytes()].concat()
}

#[derive(Debug)]
pub(crate) struct OpenDocket {
    pub home: Key,
    pub opened: Instant,
    acceptor: Acceptor,
}

fn place(id: TxnId, home: &Key) -> Vec<u8> {
    let mut place = timeline_key(home, id.at);
    place.extend(id.nonce.to_be_bytes());
    place
}

fn save(cx: &mut Context, id: TxnId, home: &Key, docket: Docket) {
    cx.disk.write(vec![Change::put(
        Table::Dockets,
        place(id, home),
        &DocketRow { id, home: home.clone(), docket },
    )]);
}

#[derive(Debug, Default)]
pub(crate) struct Manager {
    open: BTreeMap<TxnId, OpenDocket>,
    retained: BTreeMap<TxnId, Retained>,
    /// Those among them that this node has yet to begin announcing.
    unannounced: Vec<Retained>,
    /// The ballots that may bring in votes, 0 and the takeover, are refused for ids at or below this.
    floor: Timestamp,
}

impl Manager {
    pub fn load(cx: &Context) -> Self {
        let mut manager =
            Self { floor: cx.disk.load(Table::Meta, FLOOR_KEY).unwrap_or_default(), ..Self::default() };
        cx.disk.store().scan(Table::Dockets, &[], None, Direction::Ascending, &mut |_, record| {
            if let DocketRow { id, home, docket: Docket::Open(acceptor) } = decode(record) {
                manager.open.insert(id, OpenDocket { home, opened: cx.now, acceptor });
            }
            ControlFlow::Continue(())
        });
        cx.disk.store().scan(
            Table::Meta,
            RETAINED_PREFIX,
            Some(RETAINED_END),
            Direction::Ascending,
            &mut |_, record| {
                let commit: Retained = decode(record);
                manager.unannounced.push(commit.clone());
                manager.retained.insert(commit.id, commit);
                ControlFlow::Continue(())
            },
        );
        manager
    }

    pub fn retained(&self) -> impl ExactSizeIterator<Item = &Retained> {
        self.retained.values()
    }

    pub fn retains(&self, id: TxnId) -> bool {
        self.retained.contains_key(&id)
    }

    pub fn take_unannounced(&mut self) -> Vec<Retained> {
        std::mem::take(&mut self.unannounced)
    }

    pub fn retain(&mut self, cx: &mut Context, commit: Retained) {
        if !self.retains(commit.id) {
            cx.disk.write(vec![Change::put(Table::Meta, retained_place(commit.id), &commit)]);
            self.unannounced.push(commit.clone());
            self.retained.insert(commit.id, commit);
        }
    }

    /// Deletes the retained commits that `which` picks.
    pub fn release(&mut self, cx: &mut Context, which: impl Fn(&Retained) -> bool) {
        let released = self.retained.extract_if(.., |_, commit| which(commit));
        cx.disk.write(
            released.map(|(id, _)| Change::Delete { table: Table::Meta, key: retained_place(id) }).collect(),
        );
    }

    /// Oldest first.
    pub fn open_dockets(&self) -> impl ExactSizeIterator<Item = (TxnId, &OpenDocket)> {
        self.open.iter().map(|(&id, docket)| (id, docket))
    }

    pub fn has_accepted(&self, id: TxnId) -> bool {
        self.open.get(&id).is_some_and(|docket| docket.acceptor.accepted.is_some())
    }

    /// What the coordinator proposed, if that is the last word here and has been for `age`.
    pub fn unopposed(&self, id: TxnId, now: Instant, age: Duration) -> Option<&Proposal> {
        let Acceptor { promised, accepted } =
            &self.open.get(&id).filter(|docket| now - docket.opened >= age)?.acceptor;
        accepted.as_ref().filter(|(ballot, _)| ballot == promised && *ballot <= Ballot::TAKEOVER)
    }

    pub fn floor(&self) -> Timestamp {
        self.floor
    }

    pub fn raise_floor(&mut self, cx: &mut Context, floor: Timestamp) {
        if floor > self.floor {
            self.floor = floor;
            cx.disk.write(vec![Change::put(Table::Meta, FLOOR_KEY, &floor)]);
        }
    }

    /// At or below this, no docket in `range` is open, and ballot 0 will open none.
    pub fn settled(&self, range: &KeyRange) -> Timestamp {
        let oldest = self.open_dockets().find(|(_, docket)| range.contains(&docket.home));
        oldest.map_or(Timestamp::MAX, |(id, _)| id.at.previous()).min(self.floor)
    }

    /// Phase 1, or with `votes` phase 2.
    pub fn on_ballot(
        &mut self,
        cx: &mut Context,
        holding: &mut Holding,
        (id, home): (TxnId, &Key),
        ballot: Ballot,
        votes: Option<Arc<Votes>>,
    ) -> Reply {
        if ballot <= Ballot::TAKEOVER && id.at <= self.floor {
            return Reply::Outbid(ballot);
        }
        let docket = match self.docket(cx, holding, id, home) {
            Ok(docket) if docket.acceptor.promised > ballot => {
                return Reply::Outbid(docket.acceptor.promised);
            }
            Ok(docket) => docket,
            Err(reply) => return reply,
        };
        docket.acceptor.promised = ballot;
        let reply = match votes {
            None => Reply::Promised(docket.acceptor.accepted.clone()),
            Some(votes) => {
                let at = votes.timestamp().unwrap_or_default();
                #[cfg(feature = "invariants")]
                cx.facts.accepted_votes(id, ballot, &votes);
                docket.acceptor.accepted = Some((ballot, votes));
                Reply::AcceptedVotes { at }
            }
        };
        save(cx, id, home, Docket::Open(docket.acceptor.clone()));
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
        #[cfg(feature = "invariants")]
        cx.facts.decided(id, &decision);
        self.open.remove(&id);
        if id.at > holding.progress.forgotten {
            holding.latest = holding.latest.max(id.at);
            save(cx, id, home, Docket::Closed(decision));
        }
    }

    /// Takes over another manager's docket: the higher promise, and the later of what each has accepted.
    pub fn inherit(
        &mut self,
        cx: &mut Context,
        holding: &mut Holding,
        DocketRow { id, home, docket }: DocketRow,
    ) {
        match docket {
            Docket::Closed(decision) => self.close(cx, holding, id, &home, decision),
            Docket::Open(theirs) => {
                if let Ok(OpenDocket { acceptor: ours, .. }) = self.docket(cx, holding, id, &home) {
                    ours.promised = ours.promised.max(theirs.promised);
                    ours.accepted = ours
                        .accepted
                        .take()
                        .into_iter()
                        .chain(theirs.accepted)
                        .max_by_key(|(ballot, _)| *ballot);
                    save(cx, id, &home, Docket::Open(ours.clone()));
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
        // Whoever is told "closed" closes the other dockets too. Above the floor, a retained commit does not show
        // that this is safe, since only this manager may have it.
        if id.at <= holding.progress.forgotten {
            return Err(match self.retained.get(&id) {
                Some(commit) => Reply::Closed(commit.decision.clone()),
                None => Reply::Forgotten,
            });
        }
        if !self.open.contains_key(&id)
            && let Some(DocketRow { docket: Docket::Closed(decision), .. }) =
                cx.disk.load(Table::Dockets, &place(id, home))
        {
            return Err(Reply::Closed(decision));
        }
        holding.latest = holding.latest.max(id.at);
        let blank = || OpenDocket { home: home.clone(), opened: cx.now, acceptor: Acceptor::default() };
        Ok(self.open.entry(id).or_insert_with(blank))
    }
}
