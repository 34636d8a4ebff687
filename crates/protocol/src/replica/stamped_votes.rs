//! A manager's side of a stamped commit: it joins the coordinator's votes to the sequencer's stamp, whichever comes first.
//!
//! A sequencer stamps a transaction once, and names the digest of the votes that it has stamped. A manager accepts no others,
//! so ballot 0 has one value. Nothing here is logged or promised: to drop votes or a list is only to lose a message.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::participant::Participant;
use super::server::Server;
use super::state::Replica;
use super::txn_manager::TxnManager;
use crate::io::Io;
use crate::types::{Event, Instant, Key, Timestamp, encoded_size};
use crate::wire::{Acceptance, Ballot, Caller, Reply, Stamp, TxnId, ViewRef, Votes, VotesDigest};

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
struct List {
    sequencer: Caller,
    segment: ViewRef,
    stamps: Vec<(Stamp, Acceptance)>,
    arrived: Instant,
    /// When the sequencer is told what has been accepted so far.
    answer_due: Instant,
}

impl List {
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
    fn take_value(&mut self, manager: &TxnManager, stamp: Stamp) -> Option<(Key, Arc<Votes>)> {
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

impl Server {
    pub fn on_votes(&mut self, io: &mut Io, id: TxnId, anchor: Key, votes: Arc<Votes>) {
        let StampedVotes { unstamped, bytes, lists } = &mut self.stamped_votes;
        if *bytes >= MAX_VOTE_BYTES {
            return;
        }
        unstamped.entry((id, votes.digest(&anchor))).or_insert_with(|| {
            let held = (anchor, votes);
            *bytes += encoded_size(&held);
            held
        });
        for list in Vec::from_iter(lists.extract_if(.., |list| list.missing().any(|missing| missing == id))) {
            self.accept_list(io, list);
        }
    }

    pub(super) fn on_stamps(&mut self, io: &mut Io, sequencer: Caller, segment: &ViewRef, stamps: &[Stamp]) {
        let stamps = stamps.iter().map(|&stamp| (stamp, Acceptance::VotesMissing)).collect();
        self.stamped_votes.lists.retain(|list| list.sequencer != sequencer);
        let list = List { sequencer, segment: segment.clone(), stamps, arrived: io.now, answer_due: io.now };
        self.accept_list(io, list);
    }

    /// The view is checked each time, since it may have changed while the list has waited.
    fn accept_list(&mut self, io: &mut Io, mut list: List) {
        let Self { replicas, participant, manager, stamped_votes, .. } = self;
        let replica = match replicas.admit(io, &list.segment, true) {
            Ok(replica) => replica,
            Err(reply) => return io.reply(list.sequencer, reply),
        };
        for (stamp, acceptance) in &mut list.stamps {
            if *acceptance == Acceptance::VotesMissing
                && let Some((anchor, votes)) = stamped_votes.take_value(manager, *stamp)
            {
                *acceptance = accept(io, replica, participant, manager, stamp.id, &anchor, votes);
            }
        }
        if list.missing().next().is_none() || stamped_votes.lists.len() >= MAX_WAITING_LISTS {
            list.answer(io);
        } else {
            list.answer_due = list.arrived + WAIT_FOR_VOTES;
            stamped_votes.lists.push(list);
        }
        participant.answer_unblocked(io, replicas);
    }
}

fn accept(
    io: &mut Io,
    replica: &mut Replica,
    participant: &mut Participant,
    manager: &mut TxnManager,
    id: TxnId,
    anchor: &Key,
    votes: Arc<Votes>,
) -> Acceptance {
    if !replica.range.contains(anchor) {
        return Acceptance::Refused;
    }
    participant.mark(io, votes.passed(id));
    let reply = manager.on_ballot(io, replica, id, anchor, Ballot::default(), Some(votes.clone()));
    if !matches!(reply, Reply::AcceptedVotes) {
        return Acceptance::Refused;
    }
    participant.note_acceptance(&replica.view, id, votes.decision());
    Acceptance::Accepted
}
