//! A replica's side of a read: mark the timestamp, wait for the writers already at the door, answer.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::versions::{newest_in_history, parse, scan_current, size_of_row};
use super::{Replica, Row, TxnId};
use crate::config::Bug;
use crate::keys::{Direction, Key, KeyRange, Value};
use crate::message::Reply;
use crate::runtime::{Caller, Context};
use crate::segment::{Holding, Holdings, SegmentRef};
use crate::time::{Instant, Timestamp};

const MAX_PARKED: usize = 8192;
/// By then the reader has asked again or given up.
const MAX_PARKED_FOR: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Query {
    pub moment: Moment,
    /// No write in the slices may commit at or below this from now on.
    pub at: Timestamp,
    pub slices: Vec<Slice>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Moment {
    /// The newest versions, whatever their timestamps.
    Latest,
    /// The versions at `at`, but only if nothing has been written since the read began.
    Quiet,
    /// The versions at `at`.
    Past,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    pub range: KeyRange,
    pub direction: Direction,
    /// Live rows wanted. With none, the slice only takes part in the snapshot.
    pub limit: usize,
    pub values: bool,
}

/// One page for each slice with a limit, as far as the reply had room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Readout {
    pub pages: Vec<Page>,
    pub with_values: bool,
    /// A key that is missing here, and was written at or below this, has been deleted.
    pub swept: Timestamp,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Page {
    /// Tombstones too: another replica may still hold what they delete.
    pub rows: Vec<Row>,
    /// The page says nothing of keys beyond this one.
    pub cut: Option<Key>,
}

#[derive(Debug)]
pub(super) enum Owed {
    Read { query: Arc<Query>, with_values: bool },
    Disturbed { query: Arc<Query> },
    Settled { at: Timestamp },
}

/// A reply that waits until some transactions are decided.
#[derive(Debug)]
pub(super) struct Parked {
    pub caller: Caller,
    pub segment: SegmentRef,
    pub owed: Owed,
    pub awaited: Vec<TxnId>,
    pub since: Instant,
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
        let mut awaited = Vec::new();
        for Slice { range, .. } in &query.slices {
            self.mark(cx, range, query.at);
            let writers = self.intents.writers_in(range);
            awaited.extend(writers.filter(|writer| query.moment != Moment::Past || writer.at <= query.at));
        }
        awaited.sort();
        awaited.dedup();

        let disturbed = query.moment == Moment::Quiet
            && (!awaited.is_empty() || self.last_written(&query) > since.min(query.at));
        if disturbed && awaited.len() > 1 {
            // Waiting would be in vain: by then others will be pending.
            return cx.reply(caller, Reply::Disturbed { highest: self.last_written(&query), busy: true });
        }
        let owed = if disturbed { Owed::Disturbed { query } } else { Owed::Read { query, with_values } };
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
        } else if self.parked.len() < MAX_PARKED && self.parked.iter().all(|parked| parked.caller != caller) {
            self.parked.push(Parked { caller, segment: holding.segment(), owed, awaited, since: cx.now });
        }
    }

    pub(super) fn stop_waiting_for(&mut self, cx: &mut Context, holdings: &mut Holdings, id: TxnId) {
        if self.intents.of(id).next().is_none() {
            self.parked.iter_mut().for_each(|parked| parked.awaited.retain(|&awaited| awaited != id));
            self.answer_parked(cx, holdings, |parked, _| parked.awaited.is_empty());
        }
    }

    pub(super) fn answer_parked(
        &mut self,
        cx: &mut Context,
        holdings: &mut Holdings,
        due: impl Fn(&Parked, &Holdings) -> bool,
    ) {
        for parked in self.parked.extract_if(.., |parked| due(parked, holdings)).collect::<Vec<_>>() {
            match holdings.admit(cx, &parked.segment, true) {
                Ok(holding) => self.answer(cx, holding, parked.caller, parked.owed),
                Err(reply) => cx.reply(parked.caller, reply),
            }
        }
    }

    pub fn forget_stale_readers(&mut self, now: Instant) {
        self.parked.retain(|parked| now - parked.since < MAX_PARKED_FOR);
    }

    fn answer(&mut self, cx: &mut Context, holding: &mut Holding, caller: Caller, owed: Owed) {
        let (marked, reply) = match owed {
            Owed::Settled { at } => (at, Reply::Settled),
            Owed::Disturbed { query } => {
                let busy =
                    query.slices.iter().any(|slice| self.intents.writers_in(&slice.range).next().is_some());
                (Timestamp::ZERO, Reply::Disturbed { highest: self.last_written(&query), busy })
            }
            Owed::Read { query, .. }
                if query.moment != Moment::Latest && query.at < holding.progress.horizon =>
            {
                (Timestamp::ZERO, Reply::Collected)
            }
            Owed::Read { query, with_values } => {
                (query.at, Reply::Readout(read_out(cx, holding, &query, with_values)))
            }
        };
        if marked <= self.durable_ceiling(cx) {
            cx.reply(caller, reply)
        } else {
            cx.reply_synced(caller, reply)
        }
    }

    fn last_written(&self, query: &Query) -> Timestamp {
        query.slices.iter().map(|slice| self.written.highest(&slice.range)).max().unwrap_or_default()
    }
}

fn read_out(cx: &Context, holding: &mut Holding, query: &Query, with_values: bool) -> Readout {
    let store = cx.disk.store();
    let at = if query.moment == Moment::Latest { Timestamp::MAX } else { query.at };
    let (mut visited, mut bytes) = (0, 0);
    let is_full = |visited, bytes| visited >= cx.tuning.chunk_rows || bytes >= cx.tuning.chunk_bytes;
    let mut pages = Vec::with_capacity(query.slices.len());
    for slice in query.slices.iter().filter(|slice| slice.limit > 0) {
        if is_full(visited, bytes) {
            break;
        }
        let (mut page, mut live) = (Page::default(), 0);
        scan_current(store, &slice.range, slice.direction, |key, newest| {
            let is_visible = parse(newest).0.at <= at;
            let older = if is_visible { None } else { newest_in_history(store, key, at) };
            if let Some((version, value)) = is_visible.then_some(newest).or(older.as_deref()).map(parse)
                && (version.is_live() || !cx.planted(Bug::PageWithoutTombstones))
            {
                // Values count even where another replica sends them, so that all cut at the same key.
                let value = if slice.values { value } else { &[] };
                bytes += size_of_row(key, value);
                live += usize::from(version.is_live());
                let value = if with_values { Value::copy_from_slice(value) } else { Value::new() };
                page.rows.push(Row { key: Key::copy_from_slice(key), version, value });
            }
            visited += 1;
            if (live < slice.limit && !is_full(visited, bytes)) || slice.range.only_key().is_some() {
                return ControlFlow::Continue(());
            }
            page.cut = Some(Key::copy_from_slice(key));
            ControlFlow::Break(())
        });
        holding
            .traffic
            .note_read(page.rows.first().map_or(&slice.range.start, |row| &row.key), page.rows.len());
        pages.push(page);
    }
    Readout { pages, with_values, swept: holding.progress.swept }
}
