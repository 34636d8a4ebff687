//! The requests of a stream whose renewals have not begun yet.
//!
//! They are read far ahead, so that their leases can be reported as waiting. In a backlog, a request for a lease that is waiting
//! already joins the earlier one, so the wait depends only on how many different leases there are. If those are too many to read,
//! the node reports that any lease of this client may be waiting.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use futures_util::stream::BoxStream;
use futures_util::{FutureExt, StreamExt};
use tokio::task::unconstrained;
use tokio::time::Instant;
use torc_leases::{Renewer, Waiting};
use torc_protocol::api::LeaseId;

use super::rounds::{Entrant, RenewalRounds};
use crate::error::Reply;
use crate::host;
use crate::memory::{Account, Charge};
use crate::pb::LeaseKeepAliveRequest;

/// Between distant sites, that is about 10,000 renewals a second.
pub(crate) const RENEWED_AT_ONCE: usize = 2048;
const MOST_QUEUED: usize = 1 << 17;
/// With so many, others probably lie unread. A queue that is being refilled does not fall below this.
const NEARLY_FULL: usize = MOST_QUEUED / 8 * 7;
const REQUEST_BYTES: usize = 256;
/// Reading gives way to the renewals after so many requests.
const READ_AT_ONCE: usize = 256;

pub(super) struct Request {
    pub lease: LeaseId,
    pub entrant: Entrant,
    pub waiting: Waiting,
    /// By the queue's own clock.
    pub arrived: Instant,
    /// How many later ones have joined it, and get the same answer.
    pub repeats: usize,
    _charge: Charge,
}

pub(super) struct Queue {
    /// Gone once no more are to be read.
    unread: Option<BoxStream<'static, Reply<LeaseKeepAliveRequest>>>,
    requests: VecDeque<Reply<Request>>,
    /// Where each lease's last request is, counting those that have been taken.
    places: HashMap<i64, usize>,
    taken: usize,
    /// Stands for the unread requests while it is nearly full.
    overflow: Option<Waiting>,
    /// By how many the recent renewals of existing leases outnumber those of others.
    credit: isize,
    rounds: RenewalRounds,
    account: Account,
    renewer: Renewer,
    /// Since when it has been too full to read on.
    full_since: Option<Instant>,
    /// For how long its clock has stood still.
    stood: Duration,
    stopped_at: Instant,
}

impl Queue {
    pub fn new(
        unread: BoxStream<'static, Reply<LeaseKeepAliveRequest>>,
        account: Account,
        renewer: Renewer,
    ) -> Self {
        let (requests, places, taken, overflow, credit, rounds, full_since, stood) = Default::default();
        let (unread, stopped_at) = (Some(unread), Instant::now());
        Self {
            unread,
            requests,
            places,
            taken,
            overflow,
            credit,
            rounds,
            account,
            renewer,
            full_since,
            stood,
            stopped_at,
        }
    }

    /// Its clock stands still while an answer waits for the client, since that is no backlog of the ring's.
    pub fn now(&self) -> Instant {
        Instant::now() - self.stood
    }

    pub fn stop_clock(&mut self) {
        self.stopped_at = Instant::now();
    }

    pub fn start_clock(&mut self) {
        self.stood += self.stopped_at.elapsed();
    }

    pub fn pop(&mut self) -> Option<Reply<Request>> {
        let Some(request) = self.requests.pop_front() else {
            self.requests.shrink_to(READ_AT_ONCE);
            self.places.shrink_to(READ_AT_ONCE);
            return None;
        };
        if let Ok(Request { lease, .. }) = &request
            && self.places.get(&lease.0) == Some(&self.taken)
        {
            self.places.remove(&lease.0);
        }
        self.taken += 1;
        Some(request)
    }

    /// `ttl` is zero if the lease does not exist.
    pub fn note_answer(&mut self, ttl: Duration) {
        const MOST: isize = RENEWED_AT_ONCE.cast_signed();
        self.credit = (self.credit + if ttl.is_zero() { -1 } else { 1 }).clamp(-MOST, MOST);
        if !ttl.is_zero() {
            self.renewer.note_renewal(host::now(), ttl);
        }
    }

    /// A flood of invented ids must keep no lease, so there is less haste before the first answers.
    fn watch_overflow(&mut self) {
        let ahead = if self.credit > 0 { 0 } else { MOST_QUEUED };
        let overflows = self.requests.len() >= NEARLY_FULL && self.unread.is_some() && self.credit >= 0;
        let next = overflows.then(|| self.renewer.ask_for_any(host::now(), ahead));
        std::mem::replace(&mut self.overflow, next).into_iter().for_each(Waiting::settle);
    }

    pub fn has_ended(&self) -> bool {
        self.unread.is_none() && self.requests.is_empty()
    }

    pub fn close(&mut self) {
        self.unread = None;
        self.requests.clear();
        self.overflow = None;
    }

    /// Waits for a request and for room, and takes what else has come. It may be cancelled.
    pub async fn read(&mut self) {
        self.watch_overflow();
        let room = (MOST_QUEUED - self.requests.len()).min(READ_AT_ONCE);
        if room == 0 {
            self.full_since = self.full_since.or(Some(self.now()));
        }
        if room == 0 || self.unread.is_none() {
            return std::future::pending().await;
        }
        for count in 0..room {
            let Some(unread) = &mut self.unread else { return };
            let next = match unconstrained(unread.next()).now_or_never() {
                Some(next) => next,
                None => {
                    self.full_since = None;
                    if count > 0 {
                        return;
                    }
                    unread.next().await
                }
            };
            match next {
                Some(request) => {
                    if let Err(failure) = request.and_then(|request| self.enter(LeaseId(request.id))) {
                        self.unread = None;
                        self.requests.push_back(Err(failure));
                    }
                }
                None => self.unread = None,
            }
        }
    }

    fn enter(&mut self, lease: LeaseId) -> Reply<()> {
        let entrant = self.rounds.enter(lease.0);
        let waiting = self.renewer.ask(host::now(), lease, self.requests.len());
        if self.requests.len() >= RENEWED_AT_ONCE
            && let Some(place) = self.places.get(&lease.0)
            && let Ok(earlier) = &mut self.requests[place - self.taken]
        {
            // Its renewal must begin after the last of them has arrived.
            earlier.entrant = entrant;
            std::mem::replace(&mut earlier.waiting, waiting).settle();
            earlier.repeats += 1;
            self.full_since = None;
            return Ok(());
        }
        let mut charge = self.account.charge_nothing();
        charge.add(REQUEST_BYTES)?;
        let arrived = self.full_since.unwrap_or_else(|| self.now());
        self.places.insert(lease.0, self.taken + self.requests.len());
        self.requests.push_back(Ok(Request {
            lease,
            entrant,
            waiting,
            arrived,
            repeats: 0,
            _charge: charge,
        }));
        Ok(())
    }
}
