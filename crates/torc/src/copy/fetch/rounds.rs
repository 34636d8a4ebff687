//! Asks a near replica of each segment the same question, as a follower does every second. So no node carries more than its own
//! share of the changes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use tokio::time::sleep;
use torc_node::backup_calls::{
    CHANGES, Changes, Compressed, LONGEST_WAIT, MOST_RANGES, PRESENT, Present, Query,
};
use torc_protocol::keys::{Key, KeyRange};

use super::LOOK_AT_RING_EVERY;
use super::connection::Connection;
use super::sources::{Slot, Sources};
use crate::caller::Caller;
use crate::copy::archive::divide;
use crate::copy::borders::of_segments;
use crate::copy::full;
use crate::copy::pager::glance;
use crate::copy::store::Store;

/// A node cuts a long sweep short well within this. It doubles with each failure, since a large transaction may be slow to read.
const FIRST_TIMEOUT: Duration = Duration::from_secs(4);
/// A node is given this much longer, to say that it has run out of time.
const GRACE: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
const LOOK_FOR_ERA_EVERY: Duration = Duration::from_secs(1);

/// Why a round was not finished.
#[derive(Debug, PartialEq)]
pub enum Broken {
    Compacted,
    NewEra,
}

impl fmt::Display for Broken {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::Compacted => "the ring no longer has those changes",
            Self::NewEra => "the ring has been recovered meanwhile",
        })
    }
}

pub struct Rounds<'a> {
    ring: &'a Store,
    caller: &'a Caller,
    args: &'a full::Args,
    range: &'a KeyRange,
    borders: RefCell<Vec<Key>>,
    sources: Sources,
}

impl<'a> Rounds<'a> {
    pub fn new(ring: &'a Store, caller: &'a Caller, args: &'a full::Args, range: &'a KeyRange) -> Self {
        Self { ring, caller, args, range, borders: RefCell::default(), sources: Sources::default() }
    }

    /// The topology only divides the work, so it can be done without.
    pub async fn look(&self) {
        if let Ok(topology) = self.caller.look(&self.ring.addresses(), true).await {
            self.sources.learn(self.caller, Some(&topology), &[]).await;
            self.borders.replace(of_segments(&topology, self.range));
        }
    }

    /// Never returns.
    pub async fn keep_looking<T>(&self) -> T {
        let for_segments = async {
            loop {
                sleep(LOOK_AT_RING_EVERY).await;
                self.look().await;
            }
        };
        // Only an ordinary call passes on to a later era.
        let for_eras = async {
            loop {
                sleep(LOOK_FOR_ERA_EVERY).await;
                _ = glance(self.ring, &KeyRange::single(&self.range.start)).await;
            }
        };
        tokio::select! {
            never = for_segments => never,
            never = for_eras => never,
        }
    }

    pub async fn present(&self, term: u64) -> Result<Present> {
        let all = Cell::new(Present::OF_NO_KEYS);
        let take = |present| {
            all.set(all.get().join(present));
            Ok(i64::MAX)
        };
        self.ask_all(PRESENT, self.query(term, 0, i64::MAX), take).await.map(|()| all.get())
    }

    /// Gives `store` each change in the span once. Those of one key come in order.
    pub async fn changes(
        &self,
        term: u64,
        after: i64,
        until: i64,
        store: impl Fn(Compressed) -> Result<()>,
    ) -> Result<()> {
        let take = |changes| match changes {
            Changes::Batch { until, edits } => edits.map_or(Ok(()), &store).map(|()| until),
            Changes::Compacted => bail!(Broken::Compacted),
        };
        self.ask_all(CHANGES, self.query(term, after, until), take).await
    }

    fn query(&self, term: u64, after: i64, until: i64) -> Query {
        Query {
            ring: self.ring.ring_id(),
            term,
            ranges: divide(self.range, &self.borders.borrow()).collect(),
            after,
            until,
            keeps_leased: self.args.keep_leased,
            ignores_compactions: false,
            level: self.args.compression,
            timeout: FIRST_TIMEOUT,
        }
    }

    /// `take` says up to which revision a frame has brought its ranges. What a source leaves unanswered is divided anew.
    async fn ask_all<T: DeserializeOwned>(
        &self,
        path: &str,
        query: Query,
        take: impl Fn(T) -> Result<i64>,
    ) -> Result<()> {
        let ask = async |(slot, mut query): (Option<Slot>, Query)| {
            let stand_in = slot.is_none().then(|| self.ring.any_node());
            let slot =
                slot.or(stand_in.as_ref().map(|node| Slot::at(&node.address))).expect("it has one of them");
            let Err(failure) = self.ask(path, &slot, &mut query, &take).await? else { return Ok(None) };
            match stand_in {
                Some(node) => self.ring.has_failed(&node),
                None => slot.has_failed(&failure),
            }
            sleep(ASK_AGAIN_AFTER).await;
            ensure!(query.term == self.ring.term(), Broken::NewEra);
            Ok(Some(Query { timeout: LONGEST_WAIT.min(2 * query.timeout), ..query }))
        };
        let mut calls = FuturesUnordered::from_iter(self.divide(query).into_iter().map(&ask));
        while let Some(rest) = calls.try_next().await? {
            calls.extend(rest.into_iter().flat_map(|rest| self.divide(rest)).map(&ask));
        }
        Ok(())
    }

    /// The inner error is the source's.
    async fn ask<T: DeserializeOwned>(
        &self,
        path: &str,
        slot: &Slot,
        query: &mut Query,
        take: impl Fn(T) -> Result<i64>,
    ) -> Result<Result<()>> {
        let mut connection =
            match Connection::ask(&self.caller.0, slot, path, query, query.timeout + GRACE).await {
                Ok(connection) => connection,
                Err(failure) => return Ok(Err(failure)),
            };
        while query.after < query.until {
            match connection.next().await {
                Ok(frame) => query.after = take(frame)?,
                Err(failure) => return Ok(Err(failure)),
            }
        }
        slot.keep_connection(connection);
        Ok(Ok(()))
    }

    /// A query without a slot is for the ranges whose replicas are all unknown or out of reach.
    fn divide(&self, mut query: Query) -> Vec<(Option<Slot>, Query)> {
        let mut by_source = BTreeMap::<Option<String>, Vec<KeyRange>>::new();
        for range in std::mem::take(&mut query.ranges) {
            let ranges = by_source.entry(self.sources.near_replica(&range.start)).or_default();
            match ranges.last_mut() {
                Some(last) if last.end.key() == Some(&range.start) => last.end = range.end,
                _ => ranges.push(range),
            }
        }
        let mut queries = Vec::new();
        for (address, ranges) in by_source {
            for ranges in ranges.chunks(MOST_RANGES) {
                let slot = address.as_ref().map(|address| self.sources.slot_at(address));
                queries.push((slot, Query { ranges: ranges.to_vec(), ..query }));
            }
        }
        queries
    }
}
