//! What all of a node's feeds have in common: their limits, and the answers that wait for the driver.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::io::{Io, Output, RequestId};
use crate::types::Instant;
use crate::types::changes::{ChangeBatch, FollowError};
use crate::wire::TaskId;

/// Reading the past is bulk work, so only so many feeds do it at once.
const MAX_CATCHING_UP: usize = 8;
/// A feed whose segment does not answer must not keep the others waiting.
const LONGEST_TURN: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct SharedByFeeds {
    pub answers: Vec<Output>,
    /// The size of all the backlogs.
    pub(super) backlog_bytes: usize,
    /// How many new followers are finding out where to begin.
    pub beginning: usize,
    catching_up: BTreeMap<TaskId, Instant>,
}

impl SharedByFeeds {
    pub fn answer(&mut self, request: RequestId, result: Result<Arc<ChangeBatch>, FollowError>) {
        self.answers.push(Output::Changes { request, result });
    }

    /// Whether the running feed may read a batch of the past now.
    pub(super) fn begin_catching_up(&mut self, io: &Io) -> bool {
        self.catching_up.retain(|_, &mut since| io.now - since < LONGEST_TURN);
        let has_room = self.catching_up.len() < MAX_CATCHING_UP;
        if has_room {
            self.catching_up.insert(io.running.task, io.now);
        }
        has_room
    }

    pub(super) fn end_catching_up(&mut self, io: &Io) {
        self.catching_up.remove(&io.running.task);
    }
}
