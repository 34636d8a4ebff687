//! Prepares whose reads take several turns to validate, and how far each has got.

use std::collections::VecDeque;

use super::waiters::WaitingPrepare;
use crate::io::{Io, Prefetch};
use crate::types::{Key, KeyRange, Timestamp};
use crate::wire::{Caller, Observation, Reply, TxnId};

const MAX_UNFINISHED: usize = 64;

/// Nothing here contradicts the reads before this one, nor this one below `from`.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Validated {
    pub read: usize,
    pub from: Key,
    /// Of the versions that were read there, and whose keys this replica lacks.
    pub oldest_missing: Option<Timestamp>,
    pub drops: DropCheck,
}

/// How far the search has got for writes to the ranges that are to be dropped.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct DropCheck {
    /// So many ranges had none.
    pub passed: usize,
    /// In the change index of the next.
    pub cursor: Vec<u8>,
    pub is_written: bool,
}

impl Validated {
    /// The ranges that are left, each with the index of its read.
    pub fn rest(self, reads: &[Observation]) -> impl Iterator<Item = (usize, KeyRange)> {
        let onward = KeyRange { start: self.from, ..KeyRange::ALL };
        reads.iter().enumerate().skip(self.read).map(move |(index, Observation { range, .. })| {
            (index, if index == self.read { range.intersect(&onward) } else { range.clone() })
        })
    }
}

#[derive(Debug)]
pub(in crate::replica) struct Unfinished {
    pub request: WaitingPrepare,
    pub validated: Validated,
    pub prefetch: Prefetch,
    pub awaits_rows: bool,
}

/// The prepares whose reads have yet to be walked to their ends. They take turns.
#[derive(Debug, Default)]
pub(crate) struct Validations(pub(in crate::replica) VecDeque<Unfinished>);

impl Validations {
    pub(in crate::replica) fn add(&mut self, io: &mut Io, request: WaitingPrepare, validated: Validated) {
        if self.0.len() == MAX_UNFINISHED {
            return io.reply(request.caller, Reply::NotServing);
        }
        self.0.push_back(Unfinished {
            request,
            validated,
            prefetch: Prefetch::default(),
            awaits_rows: false,
        });
    }

    pub fn holds(&self, caller: Caller) -> bool {
        self.0.iter().any(|unfinished| unfinished.request.caller == caller)
    }

    pub fn can_go_on(&self) -> bool {
        self.0.front().is_some_and(|next| !next.awaits_rows)
    }

    /// For a transaction that has been decided without this replica.
    pub(in crate::replica) fn withdraw(&mut self, id: TxnId, scope: &KeyRange) {
        self.0.retain(|unfinished| !unfinished.request.is_of(id, scope));
    }

    /// Must be told of every range in which anything is about to be stored.
    pub(in crate::replica) fn set_back_for(&mut self, written: impl Iterator<Item = KeyRange> + Clone) {
        for Unfinished { request, validated, .. } in &mut self.0 {
            for range in written.clone() {
                validated.drops.is_written |=
                    request.prepare.part.ranges_over(&range).any(|it| it.file.is_none());
                let mut walked = request.prepare.part.reads.iter().take(validated.read + 1);
                if let Some(read) = walked.position(|read| read.range.overlaps(&range)) {
                    (validated.read, validated.from) =
                        (read, range.start).min((validated.read, validated.from.clone()));
                }
            }
        }
    }
}
