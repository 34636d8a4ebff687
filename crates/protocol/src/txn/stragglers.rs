//! Waits for the members that may have locked a commit but were not among the first to confirm it, and then has its notes dropped.

use std::collections::BTreeSet;
use std::task::Poll;

use smallvec::SmallVec;

use crate::quorum::{Call, Context};
use crate::types::{NodeId, Peer};
use crate::wire::{Message, TxnId};

/// The members of one segment that may have the intent.
pub(super) type Lockers = SmallVec<[NodeId; 5]>;

#[derive(Debug, Default)]
pub(super) struct Stragglers {
    calls: Vec<(Call, Lockers)>,
    /// All that have been sent a note.
    members: BTreeSet<Peer>,
    /// Whether a view has ended before all its lockers had answered. The notes then stay.
    has_lost_track: bool,
}

impl Stragglers {
    /// Takes over an announcement that a majority has confirmed.
    pub fn add(&mut self, call: Call, lockers: Lockers) {
        self.members.extend(call.view().peers());
        self.calls.push((call, lockers));
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let is_awaited = |call: &Call, lockers: &Lockers| {
            lockers.iter().any(|&node| call.answers().all(|answer| answer.from.peer.id != node))
        };
        self.calls.retain_mut(|(call, lockers)| {
            self.has_lost_track |= is_awaited(call, lockers) && call.poll(cx).is_err();
            is_awaited(call, lockers)
        });
    }

    /// To be called once every segment has been added.
    pub fn drop_notes(&mut self, cx: &mut Context, id: TxnId) -> Poll<()> {
        self.poll(cx);
        if self.calls.is_empty() {
            self.members.iter().for_each(|&peer| cx.io.send_idle(peer, Message::DropCommitNote(id)));
        }
        if self.calls.is_empty() || self.has_lost_track { Poll::Ready(()) } else { Poll::Pending }
    }
}
