//! Requests that may take a long walk through a timeline wait here until a turn has room for them.
//!
//! As in the load queue, nothing is done for a request before its wait is over.

use std::collections::VecDeque;

use super::load_queue::Incoming;
use crate::io::WalkBudget;
use crate::replica::is_long_walk;
use crate::wire::{PullPosition, Request, TxnStateCursor};

/// Any more are lost, and will be repeated.
const MOST_WAITING: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct WalkQueue {
    waiting: VecDeque<Incoming>,
    budget: WalkBudget,
}

impl WalkQueue {
    /// Keeps a request that has to wait, and gives any other back.
    pub fn hold(&mut self, incoming: Incoming) -> Option<Incoming> {
        let may_go = match &incoming.request {
            // It must not overtake the request that it follows.
            Request::Ping { .. } => self.waiting.is_empty(),
            request => !walks_far(request) || self.waiting.is_empty() && self.budget.take(),
        };
        if may_go {
            return Some(incoming);
        }
        if self.waiting.len() < MOST_WAITING {
            self.waiting.push_back(incoming);
        }
        None
    }

    /// The next request that this turn has room for.
    pub fn next(&mut self) -> Option<Incoming> {
        self.waiting.pop_front_if(|next| !walks_far(&next.request) || self.budget.take())
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn end_turn(&mut self) {
        self.budget = WalkBudget::default();
    }
}

fn walks_far(request: &Request) -> bool {
    match request {
        Request::Changes(query) => is_long_walk(query.after, query.until),
        Request::Pull(cursor) => {
            matches!(cursor.from, PullPosition::ChangeIndex(_)) && is_long_walk(cursor.after, cursor.until)
        }
        Request::TxnState(cursor) => !matches!(cursor, TxnStateCursor::Intents(_)),
        _ => false,
    }
}
