//! A replica's side of a read: mark the timestamp, wait for the writers already at the door, answer.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::company::Company;
use super::locks::ids;
use super::{Account, Intent, Page, Readout, Replica, Stamper, TxnId};
use crate::keys::{Direction, Key, KeyRange};
use crate::message::Reply;
use crate::refusals::RefusalReason;
use crate::runtime::{Caller, Context};
use crate::segment::{Holding, Holdings, SegmentRef};
use crate::time::{Instant, Timestamp};

const MAX_PARKED: usize = 4096;
/// By then the reader has asked again or given up.
const MAX_PARKED_FOR: Duration = Duration::from_secs(5);
/// In commits.
const FEWEST_BETWEEN_LOOKS: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Query {
    pub moment: Moment,
    /// No write in the slices may commit at or below this from now on.
    pub at: Timestamp,
    pub slices: Vec<Slice>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Moment {
    /// The newest versions, whatever their timestamps.
    Latest,
    /// The versions at `at`.
    Past,
    /// The same, but only if nothing has been written since the read began, other than under this stamp.
    Quiet { but_for: Stamper },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    pub range: KeyRange,
    pub direction: Direction,
    /// Live rows wanted. With none, the slice only takes part in the snapshot.
    pub limit: usize,
    pub values: bool,
    /// Whether to list them. Otherwise a page only says how late they may be.
    pub tombstones: bool,
}

#[derive(Debug)]
pub(super) enum Owed {
    Fetch { key: Key, at: Timestamp, with_value: bool },
    Read { query: Arc<Query>, with_values: bool },
    Disturbed { query: Arc<Query> },
    Settled,
}

/// A reply that waits until some transactions are decided.
#[derive(Debug)]
pub(super) struct Parked {
    caller: Caller,
    pub segment: SegmentRef,
    owed: Owed,
    /// In order.
    awaited: Vec<TxnId>,
    since: Instant,
    /// How many commits have added to its page meanwhile.
    landed: usize,
}

impl Parked {
    /// Half a page of new rows may well have pushed the slowest of the awaited off its end.
    fn is_worth_another_look(&mut self, at: Timestamp, intents: &[Intent]) -> bool {
        let Owed::Read { query, .. } = &self.owed else { return false };
        let [Slice { range, limit: limit @ 1.., .. }] = &query.slices[..] else { return false };
        let adds_to_it = |intent: &Intent| intent.share.writes_in(std::slice::from_ref(range));
        self.landed += usize::from(at <= query.at && intents.iter().any(adds_to_it));
        query.moment != Moment::Latest && self.landed > (limit / 2).max(FEWEST_BETWEEN_LOOKS)
    }
}

impl Replica {
    pub fn on_read(
        &mut self,
        cx: &mut Context,
        holding: &mut Holding,
        caller: Caller,
        query: Arc<Query>,
        since: Timestamp,
        with_values: bool,
    ) {
        self.mark(cx, query.at);
        let (owed, awaited) = match self.company(&query, since) {
            Company::Nobody if query.moment == Moment::Latest => {
                let writers = ids(self.writers_in(&query));
                (Owed::Read { query, with_values }, writers)
            }
            Company::Nobody => (Owed::Read { query, with_values }, Vec::new()),
            Company::StampedBy(stamper) => {
                note_meeting(cx, holding, &query, stamper.key != holding.range.start);
                if stamper == holding.view.name() {
                    self.note_cut(cx, query.at);
                }
                return cx.reply(caller, Reply::Stamping { stamper, frontier: self.frontier });
            }
            Company::Mixed => {
                note_meeting(cx, holding, &query, false);
                let writers = self.in_the_way_of_a_retry(&query);
                (Owed::Disturbed { query }, writers)
            }
        };
        self.answer_when_decided(cx, holding, caller, owed, awaited);
    }

    pub(super) fn answer_when_decided(
        &mut self,
        cx: &mut Context,
        holding: &mut Holding,
        caller: Caller,
        owed: Owed,
        awaited: Vec<TxnId>,
    ) {
        if awaited.is_empty() {
            self.answer(cx, holding, caller, owed);
        } else if self.parked.len() >= MAX_PARKED {
            cx.count_refusal(RefusalReason::ReplicaParkedReads);
        } else if self.parked.iter().all(|parked| parked.caller != caller) {
            let segment = holding.segment();
            self.parked.push(Parked { caller, segment, owed, awaited, since: cx.now, landed: 0 });
        }
    }

    pub fn stop_waiting_for(&mut self, cx: &mut Context, holdings: &mut Holdings, id: TxnId) {
        self.waiters.note_release(id);
        let is_decided =
            |id: &mut TxnId| self.intents.of(*id).next().is_none() && !self.fences.is_deferring(*id);
        let mut some_are_due = false;
        // The youngest is mostly the last to be decided, so the others need no look until then.
        for Parked { awaited, .. } in
            self.parked.iter_mut().filter(|parked| parked.awaited.last() == Some(&id))
        {
            while awaited.pop_if(is_decided).is_some() {}
            some_are_due |= awaited.is_empty();
        }
        if some_are_due {
            self.answer_parked(cx, holdings, |parked, _| parked.awaited.is_empty());
        }
    }

    /// A transaction has committed at `at`, and its `intents` are applied.
    pub(super) fn note_commit(
        &mut self,
        cx: &mut Context,
        holdings: &mut Holdings,
        at: Timestamp,
        intents: &[Intent],
    ) {
        let due = self.parked.extract_if(.., |parked| parked.is_worth_another_look(at, intents)).collect();
        self.answer_each(cx, holdings, due);
    }

    pub(super) fn answer_parked(
        &mut self,
        cx: &mut Context,
        holdings: &mut Holdings,
        due: impl Fn(&Parked, &Holdings) -> bool,
    ) {
        let due = self.parked.extract_if(.., |parked| due(parked, holdings)).collect();
        self.answer_each(cx, holdings, due);
    }

    fn answer_each(&mut self, cx: &mut Context, holdings: &mut Holdings, due: Vec<Parked>) {
        for parked in due {
            match holdings.admit(cx, &parked.segment, true) {
                Ok(holding) => self.answer(cx, holding, parked.caller, parked.owed),
                Err(reply) => cx.reply(parked.caller, reply),
            }
        }
    }

    pub fn is_in_the_way(&self, intent: &Intent) -> bool {
        intent.has_blocked
            || self.parked.iter().any(|parked| parked.awaited.binary_search(&intent.id).is_ok())
    }

    /// For each parked reader, the intent that it is waiting for now.
    pub fn awaited(&self) -> impl Iterator<Item = &Intent> {
        self.parked.iter().filter_map(|parked| self.intents.of(*parked.awaited.last()?).next())
    }

    pub fn forget_stale_readers(&mut self, now: Instant) {
        self.parked.retain(|parked| now - parked.since < MAX_PARKED_FOR);
    }

    fn answer(&mut self, cx: &mut Context, holding: &mut Holding, caller: Caller, owed: Owed) {
        match owed {
            Owed::Fetch { key, at, with_value } => {
                let reply = self.fetch(cx, holding, &key, with_value);
                self.reply_marked(cx, caller, at, reply);
            }
            Owed::Settled => {
                let clock = cx.timestamp();
                cx.reply(caller, Reply::Settled { clock });
            }
            Owed::Disturbed { query } => {
                let busy = self.writers_in(&query).any(|writer| writer.stamper.is_none());
                cx.reply(caller, Reply::Disturbed { busy });
            }
            Owed::Read { query, .. }
                if query.moment != Moment::Latest && query.at < holding.progress.horizon =>
            {
                cx.reply(caller, Reply::Collected);
            }
            Owed::Read { query, with_values } => {
                let readout = self.read_out(cx, holding, &query, with_values);
                match self.in_doubt(&query, &readout) {
                    awaited if awaited.is_empty() => {
                        self.reply_marked(cx, caller, query.at, Reply::Readout(readout))
                    }
                    awaited => self.answer_when_decided(
                        cx,
                        holding,
                        caller,
                        Owed::Read { query, with_values },
                        awaited,
                    ),
                }
            }
        }
    }

    /// The writers who may yet commit at or below the query's timestamp, among the keys that the pages
    /// speak for. A straggler beyond a page's end holds nobody up.
    fn in_doubt(&self, query: &Query, readout: &Readout) -> Vec<TxnId> {
        let slices = query.slices.iter().filter(|slice| slice.limit > 0 && query.moment != Moment::Latest);
        let writers = slices.zip(&readout.pages).flat_map(|(slice, account)| match account {
            Account::Page(Page { cut: Some(cut), .. }) => {
                self.intents.writers_in(&slice.range.split_after(cut, slice.direction).0)
            }
            _ => self.intents.writers_in(&slice.range),
        });
        ids(writers.filter(|writer| writer.earliest <= query.at))
    }
}

fn note_meeting(cx: &Context, holding: &mut Holding, query: &Query, is_stamped_elsewhere: bool) {
    holding.contention.note_meeting(cx.now);
    for slice in query.slices.iter().filter(|slice| slice.limit > 0 && slice.range.only_key().is_none()) {
        holding.traffic.listing.note_meeting(&slice.range, is_stamped_elsewhere);
    }
}
