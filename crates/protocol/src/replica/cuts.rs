//! A sequencer's part in a read: it gives the cut, and forwards the reader's queries at that timestamp.
//!
//! The sequencer's site is in most majorities, so that is hardly a detour. Each replica is also told of the recent stamps, and
//! can pass the other writers without asking.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::io::Io;
use crate::types::{Bug, Event, Incarnation, Instant, NodeId, Timestamp};
use crate::wire::{
    Caller, CutRequest, EnclosedRead, Message, Query, ReadMode, RecentStamps, Reply, Request, ShortTxnId,
    TxnId,
};

/// Longer than the most distant coordinator takes from a lock to its stamp.
const RECENT: Duration = Duration::from_millis(150);
/// A sequencer is busy if it has given so many stamps and cuts within `RECENT`. Forwarding that many reads takes about 10 Mbit/s.
const REQUESTS_WHEN_BUSY: usize = 150;

#[derive(Debug, Default)]
pub(crate) struct Cuts {
    /// The highest stamp or cut, or timestamp of a reader that has passed a writer. No later revision is at or below it.
    pub(super) passed: Timestamp,
    /// Every stamp above `forgotten_until`, oldest first.
    recent: VecDeque<(Timestamp, ShortTxnId)>,
    forgotten_until: Timestamp,
    /// Up to where each replica has been sent them. One that has missed some only has to ask.
    told_until: BTreeMap<NodeId, Timestamp>,
    /// When the last few stamps and cuts were given.
    requests: VecDeque<Instant>,
}

impl Cuts {
    pub(super) fn note_stamp(&mut self, io: &Io, id: TxnId, at: Timestamp) {
        self.note_request(io, at);
        self.recent.push_back((at, id.into()));
    }

    /// Gives a reader its cut, which lies between the stamps given so far and all later ones.
    pub fn on_request(&mut self, io: &mut Io, reader: Caller, request: CutRequest) {
        let CutRequest { sequencer, above, reads } = request;
        if !is_this_run(io, sequencer) {
            return io.reply(reader, Reply::NotServing);
        }
        io.clock.hear(io.now, above);
        let at = if io.planted(Bug::CutByReadersClock) { above } else { io.timestamp() };
        self.note_request(io, at);
        let is_busy = self.requests.len() == REQUESTS_WHEN_BUSY && io.now - self.requests[0] < RECENT;
        io.reply(reader, Reply::Cut { at, is_busy });
        reads.into_iter().for_each(|read| self.forward(io, reader, read, at));
    }

    fn forward(&mut self, io: &mut Io, reader: Caller, read: EnclosedRead, at: Timestamp) {
        let EnclosedRead { call, segment, slices, members } = read;
        io.count(Event::ReadForwarded);
        let wants_rows = slices.iter().any(|slice| slice.limit > 0);
        let query = Arc::new(Query { mode: ReadMode::Quiet { but_for: Some(io.me) }, at, slices });
        for (rank, (member, since)) in members.into_iter().enumerate() {
            if wants_rows {
                io.send(member, Message::RecentStamps(self.news_for(member.id, at)));
            }
            let request = Request::Read { query: query.clone(), since, with_values: rank == 0 };
            io.send(
                member,
                Message::Forwarded { caller: Caller { call, ..reader }, segment: segment.clone(), request },
            );
        }
    }

    fn news_for(&mut self, replica: NodeId, until: Timestamp) -> RecentStamps {
        let after = self.told_until.insert(replica, until).unwrap_or_default().max(self.forgotten_until);
        let news = self.recent.iter().rev().take_while(|(at, _)| *at > after);
        let mut stamped = Vec::from_iter(news.map(|&(_, id)| id));
        stamped.sort_unstable();
        RecentStamps { after, until, stamped }
    }

    fn note_request(&mut self, io: &Io, at: Timestamp) {
        self.passed = self.passed.max(at);
        if self.requests.len() == REQUESTS_WHEN_BUSY {
            self.requests.pop_front();
        }
        self.requests.push_back(io.now);
        while let Some((stamp, _)) = self.recent.pop_front_if(|(stamp, _)| *stamp < at - RECENT) {
            self.forgotten_until = stamp;
        }
    }

    pub(super) fn forget_idle_replicas(&mut self) {
        self.told_until.retain(|_, until| *until > self.forgotten_until);
    }
}

pub(super) fn is_this_run(io: &Io, run: Incarnation) -> bool {
    run == io.me.incarnation || io.planted(Bug::SequencerOutlivesItsRun)
}
