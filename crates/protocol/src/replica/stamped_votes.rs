//! The votes that wait at a manager for their stamps, and the stamps that wait for their votes.
//!
//! Nothing here is logged or promised, so to drop any of it is only to lose a message.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::txn_manager::TxnManager;
use crate::io::Io;
use crate::types::{Event, Instant, Key, Timestamp, encoded_size};
use crate::wire::{Acceptance, Caller, Reply, Stamp, TxnId, ViewRef, Votes, VotesDigest};

/// Votes and stamps take about equally long to come. The answer to a list waits this long for the last votes.
const WAIT_FOR_VOTES: Duration = Duration::from_millis(4);
const MAX_WAITING_LISTS: usize = 1024;
const MAX_VOTE_BYTES: usize = 32 << 20;

#[derive(Debug, Default)]
pub(crate) struct StampedVotes {
    /// The votes that wait for their stamps, with their anchors.
    unstamped: BTreeMap<(TxnId, VotesDigest), (Key, Arc<Votes>)>,
    bytes: usize,
    /// The lists that wait for some votes.
    lists: Vec<List>,
}

#[derive(Debug)]
pub(super) struct List {
    pub sequencer: Caller,
    pub segment: ViewRef,
    pub stamps: Vec<(Stamp, Acceptance)>,
    arrived: Instant,
    /// When the sequencer is told what has been accepted so far.
    answer_due: Instant,
}

impl List {
    pub fn new(now: Instant, sequencer: Caller, segment: &ViewRef, stamps: &[Stamp]) -> Self {
        let stamps = stamps.iter().map(|&stamp| (stamp, Acceptance::VotesMissing)).collect();
        Self { sequencer, segment: segment.clone(), stamps, arrived: now, answer_due: Instant::NEVER }
    }

    fn missing(&self) -> impl Iterator<Item = TxnId> {
        self.stamps.iter().filter(|(_, it)| *it == Acceptance::VotesMissing).map(|(stamp, _)| stamp.id)
    }

    fn answer(&mut self, io: &mut Io) {
        self.answer_due = Instant::NEVER;
        let acceptances = self.stamps.iter().map(|&(_, acceptance)| acceptance).collect();
        io.reply_synced(self.sequencer, Reply::AcceptedStamps(acceptances));
    }
}

impl StampedVotes {
    /// Returns the lists that have been waiting for the transaction.
    pub(super) fn add_votes(&mut self, id: TxnId, anchor: Key, votes: Arc<Votes>) -> Vec<List> {
        if self.bytes >= MAX_VOTE_BYTES {
            return Vec::new();
        }
        self.unstamped.entry((id, votes.digest(&anchor))).or_insert_with(|| {
            let held = (anchor, votes);
            self.bytes += encoded_size(&held);
            held
        });
        self.lists.extract_if(.., |list| list.missing().any(|missing| missing == id)).collect()
    }

    pub(super) fn answer_or_keep(&mut self, io: &mut Io, mut list: List) {
        self.lists.retain(|earlier| earlier.sequencer != list.sequencer);
        if list.missing().next().is_none() || self.lists.len() >= MAX_WAITING_LISTS {
            list.answer(io);
        } else {
            self.lists.push(List { answer_due: list.arrived + WAIT_FOR_VOTES, ..list });
        }
    }

    pub fn next_due(&self) -> Instant {
        self.lists.iter().map(|list| list.answer_due).min().unwrap_or(Instant::NEVER)
    }

    /// One coordinator's late votes must not hold up the other transactions of a list.
    pub fn answer_overdue(&mut self, io: &mut Io) {
        let now = io.now;
        for list in self.lists.iter_mut().filter(|list| list.answer_due <= now) {
            io.count(Event::VotesLate);
            list.answer(io);
        }
    }

    /// Forgets the votes that are too old for ballot 0, and the lists that their sequencer has given up.
    pub fn forget_old(&mut self, io: &mut Io) {
        self.lists.retain(|list| io.now - list.arrived < 2 * io.tuning.commit_timeout);
        if !self.unstamped.is_empty() {
            let floor = io.timestamp() - io.tuning.max_lateness;
            self.unstamped.retain(|(id, _), _| id.at >= floor);
            self.bytes = self.unstamped.values().map(encoded_size).sum();
        }
    }

    /// The anchor, and the value that the stamp proposes.
    pub(super) fn take_value(&mut self, manager: &TxnManager, stamp: Stamp) -> Option<(Key, Arc<Votes>)> {
        if let Some(held) = self.unstamped.remove(&(stamp.id, stamp.digest)) {
            self.bytes -= encoded_size(&held);
            return Some((held.0, Arc::new(Arc::unwrap_or_clone(held.1).stamped(stamp.at))));
        }
        // A list comes again if its answer was lost, or the view has changed.
        let (anchor, votes) = manager.accepted_votes(stamp.id)?;
        let is_the_same = votes.timestamp() == Some(stamp.at)
            && Votes::clone(votes).stamped(Timestamp::ZERO).digest(anchor) == stamp.digest;
        is_the_same.then(|| (anchor.clone(), votes.clone()))
    }
}
