//! Where a request waits between its arrival and its epoch check.
//!
//! Nothing is done for a request while it waits, so to the protocol every wait is only a delay on the network, and a request
//! for which there is no room is only a lost packet. A request passes these stages in order, and most pass them all at once:
//!
//! 1. A prepare waits for the upload that it names.
//! 2. A walk through many rows waits for a turn that has room.
//! 3. So does a step of a large commit.
//! 4. Just after a start, a request that relies on the disk waits for the witnesses.
//! 5. A request whose rows are not in memory waits for them to be loaded.
//!
//! [`Request::traits`](crate::wire::Request::traits) says which stages concern a request, and `serving.rs` moves it on.

mod commit_queue;
mod incoming;
mod load_queue;
mod upload_store;
mod walk_queue;

use commit_queue::CommitQueue;
pub(super) use incoming::Incoming;
pub(super) use load_queue::AwaitingLoad;
use load_queue::LoadQueue;
use upload_store::UploadStore;
use walk_queue::WalkQueue;
pub(super) use walk_queue::may_visit_many_rows;

use crate::io::Io;

const MAX_POSTPONED: usize = 1 << 14;

#[derive(Debug, Default)]
pub(super) struct Inbox {
    pub uploads: UploadStore,
    pub walks: WalkQueue,
    pub commits: CommitQueue,
    pub postponed: Vec<Incoming>,
    pub loads: LoadQueue,
}

impl Inbox {
    pub fn postpone(&mut self, incoming: Incoming) {
        if self.postponed.len() < MAX_POSTPONED {
            self.postponed.push(incoming);
        }
    }

    /// Whether a request waits for nothing but the next turn.
    pub fn can_go_on(&self, io: &Io) -> bool {
        !self.walks.is_empty() || self.commits.can_go_on(io)
    }
}
