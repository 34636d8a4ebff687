//! A manager is an acceptor for all the instances of the transactions whose home it replicates.
//!
//! Its state for one transaction is a docket. A docket is closed when a majority of every touched
//! segment has the outcome on disk, and stays on disk until the segment's `txn_gc_ts` passes it.
//! So above that floor, "no docket" really means "nothing accepted".
//!
//! A segment without a majority can confirm nothing, and one open docket would hold the floor back for all the
//! later ones. So a docket is also closed once a majority of the managers has *retained* the commit, in a record
//! that no floor removes. Each keeps that record until it has seen every segment confirm.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use super::state::Replica;
use crate::io::Io;
use crate::replica::mvcc::layout::timeline_key;
use crate::types::{Change, Direction, Instant, Key, KeyRange, Table, Timestamp, decode};
use crate::wire::{
    AcceptorState, Ballot, Decision, Proposal, Reply, Retained, TxnId, TxnRecord, TxnRecordRow, Votes,
};

const FLOOR_KEY: &[u8] = b"floor";
const RETAINED_PREFIX: &[u8] = b"retained/";
const RETAINED_END: &[u8] = b"retained0";

fn retained_place(id: TxnId) -> Vec<u8> {
    [RETAINED_PREFIX, &id.at.0.to_be_bytes(), &id.nonce.to_be_bytes()].concat()
}

#[derive(Debug)]
pub(crate) struct OpenTxnRecord {
    pub anchor: Key,
    pub opened: Instant,
    acceptor: AcceptorState,
}

fn place(id: TxnId, anchor: &Key) -> Vec<u8> {
    let mut place = timeline_key(anchor, id.at);
    place.extend(id.nonce.to_be_bytes());
    place
}

fn save(io: &mut Io, id: TxnId, anchor: &Key, txn_record: TxnRecord) {
    io.disk.write(vec![Change::put(
        Table::TxnRecords,
        place(id, anchor),
        &TxnRecordRow { id, anchor: anchor.clone(), txn_record },
    )]);
}

#[derive(Debug, Default)]
pub(crate) struct TxnManager {
    open: BTreeMap<TxnId, OpenTxnRecord>,
    retained: BTreeMap<TxnId, Retained>,
    /// Those among them that this node has yet to begin announcing.
    unannounced: Vec<Retained>,
    /// The ballots that may bring in votes, 0 and the takeover, are refused for ids at or below this.
    floor: Timestamp,
}

impl TxnManager {
    pub fn load(io: &Io) -> Self {
        let mut manager =
            Self { floor: io.disk.load(Table::Meta, FLOOR_KEY).unwrap_or_default(), ..Self::default() };
        io.disk.store().scan(Table::TxnRecords, &[], None, Direction::Ascending, &mut |_, record| {
            if let TxnRecordRow { id, anchor, txn_record: TxnRecord::Open(acceptor) } = decode(record) {
                manager.open.insert(id, OpenTxnRecord { anchor, opened: io.now, acceptor });
            }
            ControlFlow::Continue(())
        });
        io.disk.store().scan(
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

    pub fn retain(&mut self, io: &mut Io, commit: Retained) {
        if !self.retains(commit.id) {
            io.disk.write(vec![Change::put(Table::Meta, retained_place(commit.id), &commit)]);
            self.unannounced.push(commit.clone());
            self.retained.insert(commit.id, commit);
        }
    }

    /// Deletes the retained commits that `which` picks.
    pub fn release(&mut self, io: &mut Io, which: impl Fn(&Retained) -> bool) {
        let released = self.retained.extract_if(.., |_, commit| which(commit));
        io.disk.write(
            released.map(|(id, _)| Change::Delete { table: Table::Meta, key: retained_place(id) }).collect(),
        );
    }

    /// Oldest first.
    pub fn open_txn_records(&self) -> impl ExactSizeIterator<Item = (TxnId, &OpenTxnRecord)> {
        self.open.iter().map(|(&id, txn_record)| (id, txn_record))
    }

    pub fn has_accepted(&self, id: TxnId) -> bool {
        self.open.get(&id).is_some_and(|txn_record| txn_record.acceptor.accepted.is_some())
    }

    /// What the coordinator proposed, if that is the last word here and has been for `age`.
    pub fn unopposed(&self, id: TxnId, now: Instant, age: Duration) -> Option<&Proposal> {
        let AcceptorState { promised, accepted } =
            &self.open.get(&id).filter(|txn_record| now - txn_record.opened >= age)?.acceptor;
        accepted.as_ref().filter(|(ballot, _)| ballot == promised && *ballot <= Ballot::TAKEOVER)
    }

    pub fn floor(&self) -> Timestamp {
        self.floor
    }

    pub fn raise_floor(&mut self, io: &mut Io, floor: Timestamp) {
        if floor > self.floor {
            self.floor = floor;
            io.disk.write(vec![Change::put(Table::Meta, FLOOR_KEY, &floor)]);
        }
    }

    /// At or below this, no docket in `range` is open, and ballot 0 will open none.
    pub fn txn_resolved_ts(&self, range: &KeyRange) -> Timestamp {
        let oldest = self.open_txn_records().find(|(_, txn_record)| range.contains(&txn_record.anchor));
        oldest.map_or(Timestamp::MAX, |(id, _)| id.at.previous()).min(self.floor)
    }

    /// Phase 1, or with `votes` phase 2.
    pub fn on_ballot(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        (id, anchor): (TxnId, &Key),
        ballot: Ballot,
        votes: Option<Arc<Votes>>,
    ) -> Reply {
        if ballot <= Ballot::TAKEOVER && id.at <= self.floor {
            return Reply::Outbid(ballot);
        }
        let txn_record = match self.txn_record(io, replica, id, anchor) {
            Ok(txn_record) if txn_record.acceptor.promised > ballot => {
                return Reply::Outbid(txn_record.acceptor.promised);
            }
            Ok(txn_record) => txn_record,
            Err(reply) => return reply,
        };
        txn_record.acceptor.promised = ballot;
        let reply = match votes {
            None => Reply::Promised(txn_record.acceptor.accepted.clone()),
            Some(votes) => {
                let at = votes.timestamp().unwrap_or_default();
                #[cfg(feature = "invariants")]
                io.facts.accepted_votes(id, ballot, &votes);
                txn_record.acceptor.accepted = Some((ballot, votes));
                Reply::AcceptedVotes { at }
            }
        };
        save(io, id, anchor, TxnRecord::Open(txn_record.acceptor.clone()));
        reply
    }

    pub fn close(&mut self, io: &mut Io, replica: &mut Replica, id: TxnId, anchor: &Key, decision: Decision) {
        #[cfg(feature = "invariants")]
        io.facts.decided(id, &decision);
        self.open.remove(&id);
        if id.at > replica.watermarks.txn_gc_ts {
            replica.last_activity_ts = replica.last_activity_ts.max(id.at);
            save(io, id, anchor, TxnRecord::Closed(decision));
        }
    }

    /// Takes over another manager's docket: the higher promise, and the later of what each has accepted.
    pub fn inherit(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        TxnRecordRow { id, anchor, txn_record }: TxnRecordRow,
    ) {
        match txn_record {
            TxnRecord::Closed(decision) => self.close(io, replica, id, &anchor, decision),
            TxnRecord::Open(theirs) => {
                if let Ok(OpenTxnRecord { acceptor: ours, .. }) = self.txn_record(io, replica, id, &anchor) {
                    ours.promised = ours.promised.max(theirs.promised);
                    ours.accepted = ours
                        .accepted
                        .take()
                        .into_iter()
                        .chain(theirs.accepted)
                        .max_by_key(|(ballot, _)| *ballot);
                    save(io, id, &anchor, TxnRecord::Open(ours.clone()));
                }
            }
        }
    }

    /// Drops open dockets from memory; their rows on disk are the caller's to delete.
    pub fn discard(&mut self, range: &KeyRange, up_to: Timestamp) {
        self.open.retain(|id, txn_record| id.at > up_to || !range.contains(&txn_record.anchor));
    }

    /// The open docket, which may be new, or the reply that says why there is none.
    fn txn_record(
        &mut self,
        io: &Io,
        replica: &mut Replica,
        id: TxnId,
        anchor: &Key,
    ) -> Result<&mut OpenTxnRecord, Reply> {
        // Whoever is told "closed" closes the other dockets too. Above the floor, a retained commit does not show
        // that this is safe, since only this manager may have it.
        if id.at <= replica.watermarks.txn_gc_ts {
            return Err(match self.retained.get(&id) {
                Some(commit) => Reply::Closed(commit.decision.clone()),
                None => Reply::Forgotten,
            });
        }
        if !self.open.contains_key(&id)
            && let Some(TxnRecordRow { txn_record: TxnRecord::Closed(decision), .. }) =
                io.disk.load(Table::TxnRecords, &place(id, anchor))
        {
            return Err(Reply::Closed(decision));
        }
        replica.last_activity_ts = replica.last_activity_ts.max(id.at);
        let blank =
            || OpenTxnRecord { anchor: anchor.clone(), opened: io.now, acceptor: AcceptorState::default() };
        Ok(self.open.entry(id).or_insert_with(blank))
    }
}
