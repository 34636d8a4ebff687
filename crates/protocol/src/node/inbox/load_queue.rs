//! Requests wait here while their rows are loaded from the disk, and everything else goes on meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use super::incoming::Incoming;
use crate::io::{Io, Prefetch};
use crate::types::store::LoadTicket;
use crate::wire::{Caller, Request};

/// A disk that is this far behind will not be in time, and further requests are left to the other members.
const MAX_BACKLOG: Duration = Duration::from_millis(500);
/// So many may always wait, or a disk that is merely slow would serve nobody.
const MIN_WAITING: usize = 32;
const MAX_QUEUED: usize = 2048;
const MAX_WAITING_BYTES: usize = 64 << 20;
const MAX_DECISIONS: usize = 8;

#[derive(Debug)]
pub(in crate::node) struct AwaitingLoad {
    pub incoming: Incoming,
    pub prefetch: Prefetch,
    /// The other members may decide a transaction while its prepare waits here. If the decision went first, the prepare
    /// would then take locks that nobody releases until they are overdue.
    pub decisions: Vec<Incoming>,
}

#[derive(Debug, Default)]
pub(in crate::node) struct LoadQueue {
    waiting: BTreeMap<LoadTicket, AwaitingLoad>,
    bytes: usize,
}

impl LoadQueue {
    pub fn is_full(&self, io: &Io) -> bool {
        let is_behind = io.disk.load_backlog(io.now) > MAX_BACKLOG;
        self.waiting.len() >= if is_behind { MIN_WAITING } else { MAX_QUEUED }
            || self.bytes >= MAX_WAITING_BYTES
    }

    pub fn holds(&self, caller: Caller) -> bool {
        self.waiting.values().any(|waiting| waiting.incoming.caller == caller)
    }

    pub fn insert(&mut self, ticket: LoadTicket, waiting: AwaitingLoad) {
        self.bytes += waiting.incoming.request.weight();
        self.waiting.insert(ticket, waiting);
    }

    pub fn remove(&mut self, ticket: LoadTicket) -> Option<AwaitingLoad> {
        let waiting = self.waiting.remove(&ticket)?;
        self.bytes -= waiting.incoming.request.weight();
        Some(waiting)
    }

    /// Keeps a decision whose prepare is waiting, and gives any other request back.
    pub fn hold_behind_prepare(&mut self, incoming: Incoming) -> Option<Incoming> {
        let Request::Decide { id, scope, writes: None, .. } = &incoming.request else {
            return Some(incoming);
        };
        let is_its_prepare = |waiting: &&mut AwaitingLoad| match &waiting.incoming.request {
            Request::Prepare(prepare) => prepare.id == *id && prepare.part.scope.overlaps(scope),
            _ => false,
        };
        let Some(waiting) = self.waiting.values_mut().find(is_its_prepare) else { return Some(incoming) };
        // Any beyond these are repeats.
        if waiting.decisions.len() < MAX_DECISIONS {
            waiting.decisions.push(incoming);
        }
        None
    }
}
