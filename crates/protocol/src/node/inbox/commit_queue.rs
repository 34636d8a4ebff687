//! The steps of large commits wait here until a turn has room for them, so that a transaction with many rows in each of
//! many segments is not locked or applied in one turn. A commit with many rows in one segment stays at the head of the
//! queue while its versions are stored, a page in each turn.

use std::collections::VecDeque;

use super::incoming::Incoming;
use crate::io::{Io, SyncTicket};
use crate::replica::{Intents, Server};
use crate::types::Key;
use crate::types::reserved::RENEWALS;
use crate::wire::{Caller, Cost, Decision, Request, TxnId, TxnPart};

/// A turn takes no further large step once it has locked or stored so many rows.
const ROWS_PER_TURN: usize = 8192;
/// After large steps have stored so many rows, the next waits for a sync. The store would otherwise get so far ahead of the
/// disk that it held up the whole node.
const ROWS_PER_SYNC: usize = 16_384;
/// A step of no more rows than this is taken however busy the turn is.
const FEW_ROWS: usize = 128;
/// A bulk file counts as a row for each key, or for this much of its weight if that is more.
const FILE_WEIGHT_PER_ROW: usize = 512;
/// Beyond either of these, steps are taken at once. The node then falls behind, which slows their senders down.
const MAX_QUEUED: usize = 4096;
const MAX_WAITING_BYTES: usize = 64 << 20;
/// A node that is short of memory takes no large prepare while its intents have more than this budget.
const MAX_LOCKED_BYTES: usize = 256 << 20;
/// What a row of an intent takes with its lock, besides its key and its value.
const LOCKED_ROW_BYTES: usize = 512;

#[derive(Debug, Default)]
pub(in crate::node) struct CommitQueue {
    waiting: VecDeque<Incoming>,
    bytes: usize,
    /// The versions that the first request commits have been stored up to this key.
    stored_to: Key,
    rows_this_turn: usize,
    rows_since_sync: usize,
    awaited_sync: Option<SyncTicket>,
}

impl CommitQueue {
    /// Keeps a request that has to wait, and gives any other back, unless there is no memory for it. Then it is as if lost.
    pub fn hold(&mut self, io: &Io, intents: &Intents, incoming: Incoming) -> Option<Incoming> {
        if !matches!(incoming.request.traits().cost, Cost::Commit) {
            return Some(incoming);
        }
        let rows = count_rows(intents, &incoming.request);
        if lacks_memory_for(io, intents, &incoming.request) {
            return None;
        }
        let is_long = takes_several_turns(io, &incoming.request, rows);
        // A repeat would find the intent gone, and have the writes sent again.
        if is_long && self.holds(incoming.caller) {
            return None;
        }
        let is_busy = !self.waiting.is_empty() || !self.has_room_for(io, &incoming.request);
        // If a decision overtook its prepare, that would take locks which nobody releases until they are overdue.
        let follows_another = txn_of(&incoming.request)
            .is_some_and(|id| self.waiting.iter().any(|earlier| txn_of(&earlier.request) == Some(id)));
        let has_room = self.waiting.len() < MAX_QUEUED && self.bytes < MAX_WAITING_BYTES;
        if has_room && (is_long || follows_another || is_busy && rows > FEW_ROWS) {
            self.bytes += incoming.request.weight();
            self.waiting.push_back(incoming);
            return None;
        }
        // Steps that pass the waiting ones do not count, or a busy node would never get to those.
        if self.waiting.is_empty() {
            self.count(&incoming.request, rows);
        }
        Some(incoming)
    }

    /// The next request that this turn has room for.
    pub fn next(&mut self, io: &mut Io, server: &mut Server) -> Option<Incoming> {
        let Incoming { segment, request, .. } = self.waiting.front().filter(|_| self.can_go_on(io))?;
        let (rows, from) =
            (count_rows(&server.participant.intents, request), std::mem::take(&mut self.stored_to));
        if takes_several_turns(io, request, rows)
            && let Some(next) = server.store_ahead(io, segment, request, from)
        {
            (self.stored_to, self.rows_this_turn) = (next, ROWS_PER_TURN);
            self.rows_since_sync += io.tuning.page_rows;
            return None;
        }
        let next = self.waiting.pop_front()?;
        self.bytes -= next.request.weight();
        self.count(&next.request, rows);
        Some(next)
    }

    pub fn holds(&self, caller: Caller) -> bool {
        self.waiting.iter().any(|incoming| incoming.caller == caller)
    }

    pub fn can_go_on(&self, io: &Io) -> bool {
        self.waiting.front().is_some_and(|next| self.has_room_for(io, &next.request))
    }

    /// Must come before the turn's sync is asked for.
    pub fn end_turn(&mut self, io: &mut Io) {
        self.rows_this_turn = 0;
        if self.rows_since_sync >= ROWS_PER_SYNC {
            self.rows_since_sync = 0;
            self.awaited_sync = io.disk.unsynced();
            io.disk.sync_by(io.now);
        }
    }

    fn has_room_for(&self, io: &Io, request: &Request) -> bool {
        let is_disk_behind = self.awaited_sync.is_some_and(|ticket| !io.disk.is_synced(ticket));
        self.rows_this_turn < ROWS_PER_TURN && !(is_disk_behind && stores_rows(request))
    }

    fn count(&mut self, request: &Request, rows: usize) {
        self.rows_this_turn += rows;
        if rows > FEW_ROWS && stores_rows(request) {
            self.rows_since_sync += rows;
        }
    }
}

/// Each coordinator bounds its own large transactions, but any number of them may pick one replica.
fn lacks_memory_for(io: &Io, intents: &Intents, request: &Request) -> bool {
    let Request::Prepare(prepare) = request else { return false };
    let weigh = |part: &TxnPart| part.weight() + count_locked(part) * LOCKED_ROW_BYTES;
    let budget = io.tuning.spare_memory.budget(MAX_LOCKED_BYTES);
    budget < MAX_LOCKED_BYTES
        && weigh(&prepare.part) > FEW_ROWS * LOCKED_ROW_BYTES
        && !prepare.part.writes.first().is_some_and(|write| write.key.starts_with(RENEWALS))
        && intents.of(prepare.id).next().is_none()
        && intents.iter().map(|intent| weigh(&intent.part)).sum::<usize>() > budget
}

fn count_locked(part: &TxnPart) -> usize {
    part.writes.len() + part.reads.iter().map(|read| read.rows.len().max(1)).sum::<usize>()
}

fn takes_several_turns(io: &Io, request: &Request, rows: usize) -> bool {
    rows > io.tuning.page_rows
        && matches!(request, Request::Decide { decision, .. } if **decision != Decision::Abort)
}

fn stores_rows(request: &Request) -> bool {
    matches!(request, Request::Decide { .. } | Request::ApplyVersions(..))
}

fn txn_of(request: &Request) -> Option<TxnId> {
    match request {
        Request::Prepare(prepare) => Some(prepare.id),
        Request::Decide { id, .. } => Some(*id),
        _ => None,
    }
}

fn count_rows(intents: &Intents, request: &Request) -> usize {
    match request {
        Request::Prepare(prepare) => count_locked(&prepare.part),
        Request::Decide { id, scope, writes, .. } => {
            let rows_of = |part: &TxnPart| {
                let loaded =
                    part.file().map_or(0, |file| file.keys().max(file.weight() / FILE_WEIGHT_PER_ROW));
                part.writes_within(scope).len() + loaded
            };
            let parts = intents.of(*id).map(|intent| &intent.part);
            let locked: usize = parts.filter(|part| part.scope.overlaps(scope)).map(rows_of).sum();
            locked + writes.as_ref().map_or(0, Vec::len)
        }
        Request::ApplyVersions(rows, _) => rows.len(),
        _ => unreachable!("a request whose cost is `Commit` must have its rows counted here"),
    }
}
