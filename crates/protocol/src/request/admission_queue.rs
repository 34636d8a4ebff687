//! Admits a client's request once each of its segments has room in its window, or refuses it before anything is spent
//! on it.
//!
//! Each segment has a queue for reads and one for writes, so a request never waits for a window that it does not need.
//! The newest request in a queue goes first. After a burst all get their turn anyway, and under lasting overload those
//! that are served have hardly waited.

use std::collections::{BTreeMap, VecDeque};
use std::f64::consts::GOLDEN_RATIO;
use std::time::Duration;

use super::client_request::ClientRequest;
use super::footprint::footprint;
use super::permit::Permit;
use super::room_check::RoomCheck;
use crate::flow::Segments;
use crate::io::RequestId;
use crate::quorum::{Context, Ended, Queued, Tracer};
use crate::read::{Fetch, popular_page};
use crate::types::reserved::{LEASES, RENEWALS};
use crate::types::trace::Stage;
use crate::types::{Instant, Key, KeyRange, Operation, Read, RefusalReason, Timestamp, Transaction};

/// Smaller requests are bounded by their number.
const UNRESERVED_BYTES: usize = 32 << 10;
const MAX_WAIT: Duration = Duration::from_millis(200);
/// Once a request has waited in vain, the ring is offered more than it will catch up on. For a while, others then wait
/// only long enough to keep the windows full, so that those which are served are on time.
const WAIT_IN_A_FLOOD: Duration = Duration::from_millis(15);
const FLOOD_LASTS: Duration = Duration::from_millis(200);
/// A node's only request is not the cause of any overload. It is never refused, and goes ahead after this long.
const LONE_WAIT: Duration = Duration::from_millis(500);
/// So few requests are no flood, and some other work may have narrowed the window. They wait for up to half their time, but
/// no longer than a shut window takes to open. If that is in vain, the overload lasts, and others do not wait so long.
const FEW_REQUESTS: usize = 16;
const WAIT_OF_A_FEW: Duration = Duration::from_secs(4);
/// Renewals have a window of their own, under this name, so that other clients' load costs nobody a lease. Those that find
/// it full queue like any other request.
const RENEWALS_WINDOW: Key = Key::from_static(RENEWALS);
const RENEWALS_AT_ONCE: usize = 16;

#[derive(Debug)]
struct Arrival {
    request: RequestId,
    transaction: Transaction,
    arrived: Instant,
    deadline: Instant,
    /// What it was last left waiting for.
    waited_for: Stage,
    /// Drawn between 0 and 1. It has room while this and the requests in progress are together below the window, so a
    /// window of a quarter admits one request in four.
    draw: f32,
    purpose: Purpose,
    permit: Option<Box<Permit>>,
}

/// Only a client's request needs room in a window.
#[derive(Debug)]
enum Purpose {
    Client,
    Upkeep,
    /// The transaction is not run. It only names the segment that must not be stalled.
    RoomCheck(Box<RoomCheck>),
}

/// The requests that have ended in this turn.
pub(crate) type Answers = Vec<Ended>;

#[derive(Default)]
pub(crate) struct Admitted {
    #[expect(clippy::vec_box, reason = "each goes on into a task of its own")]
    pub client_requests: Vec<Box<ClientRequest>>,
    pub fetches: Vec<Fetch>,
}

#[derive(Debug, Default)]
pub(crate) struct AdmissionQueue {
    /// Those that have come in this turn, or while the clock was behind.
    arrivals: Vec<Arrival>,
    /// By the first key of the segment that had no room, and by whether they may write.
    queues: BTreeMap<(Key, bool), Queue>,
    patience: Patience,
}

/// The oldest is first.
type Queue = VecDeque<Arrival>;

/// Decides how long requests wait for room.
#[derive(Debug, Default)]
struct Patience {
    /// When a request last waited in vain.
    refused_at: Option<Instant>,
}

impl AdmissionQueue {
    pub fn next_due(&self, cx: &Context) -> Instant {
        let oldest = self.queues.values().map(|queue| self.patience.next_due(cx, queue).0);
        oldest.chain(self.arrivals.iter().map(|arrival| arrival.deadline)).min().unwrap_or(Instant::NEVER)
    }

    pub fn submit(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        transaction: Transaction,
        timeout: Duration,
        answers: &mut Answers,
    ) {
        let arrival = Arrival::begin(cx, request, transaction, timeout);
        if cx.flow.open_requests.len() > cx.io.tuning.max_requests {
            // Those that wait for a full window must not crowd out the requests for other segments.
            let longest = self.queues.values_mut().max_by_key(|queue| queue.len());
            let Some(oldest) = longest.and_then(VecDeque::pop_front) else {
                return arrival.refuse(cx, RefusalReason::MaxRequests, answers);
            };
            oldest.refuse(cx, RefusalReason::WindowFull, answers);
        }
        self.arrivals.push(arrival);
    }

    pub fn submit_upkeep(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        transaction: Transaction,
        timeout: Duration,
    ) {
        self.arrivals
            .push(Arrival { purpose: Purpose::Upkeep, ..Arrival::begin(cx, request, transaction, timeout) });
    }

    pub fn submit_room_check(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        range: KeyRange,
        since: Timestamp,
        timeout: Duration,
    ) {
        let first_key = Operation::Read(Read::of(KeyRange::single(&range.start))).into();
        let purpose = Purpose::RoomCheck(Box::new(RoomCheck::new(range, since)));
        self.arrivals.push(Arrival { purpose, ..Arrival::begin(cx, request, first_key, timeout) });
    }

    /// Admits the requests for which there is room, and refuses those that cannot wait for it.
    pub fn admit(&mut self, cx: &mut Context, is_stopping: bool, answers: &mut Answers) -> Admitted {
        let mut admitted = Admitted::default();
        let now = cx.io.now;
        // These need no clock, and no place in a window that is full of requests for a missing majority.
        for arrival in self.arrivals.extract_if(.., |it| it.transaction.is_stale_read() && !is_stopping) {
            admitted.add(cx, arrival, Segments::new());
        }
        if cx.flow.is_cut_off {
            self.arrivals.drain(..).for_each(|arrival| arrival.refuse(cx, RefusalReason::CutOff, answers));
        }
        // With a clock that is behind, a read would get an old revision, and the managers would refuse a commit as
        // too late.
        if cx.io.clock.may_be_behind(now) {
            self.arrivals.extend(std::mem::take(&mut self.queues).into_values().flatten());
            self.arrivals.iter_mut().for_each(|arrival| arrival.waited_for = Stage::Clock);
            for expired in self.arrivals.extract_if(.., |arrival| arrival.deadline <= now) {
                expired.refuse(cx, RefusalReason::Deadline, answers);
            }
            return admitted;
        }
        for mut arrival in self.arrivals.drain(..) {
            if is_stopping {
                arrival.refuse(cx, RefusalReason::Stopping, answers);
            } else if cx.needs_stalled_segment(&arrival.transaction) {
                arrival.refuse(cx, RefusalReason::StalledSegment, answers);
            } else if !matches!(arrival.purpose, Purpose::Client) {
                admitted.add(cx, arrival, Segments::new());
            } else if arrival.is_for_renewals()
                && cx.flow.open_requests.in_segment(&RENEWALS_WINDOW) < RENEWALS_AT_ONCE
            {
                admitted.add(cx, arrival, [RENEWALS_WINDOW].into());
            } else if !arrival.reserve_memory(cx) {
                arrival.refuse(cx, RefusalReason::BulkMemory, answers);
            } else if arrival.waits_for_permit(cx)
                || arrival.transaction.bulk_file().is_some() && !cx.flow.has_clients(now)
            {
                admitted.add_bulk(cx, arrival);
            } else {
                match arrival.find_room(cx) {
                    Ok(segments) => admitted.add(cx, arrival, segments),
                    // A long queue looks only at its oldest request's deadline.
                    Err(_) if arrival.deadline < now + MAX_WAIT => {
                        arrival.refuse(cx, RefusalReason::WindowFull, answers)
                    }
                    Err(full) => {
                        arrival.waited_for = Stage::AdmissionQueue;
                        let queue = (full, arrival.transaction.may_write());
                        self.queues.entry(queue).or_default().push_back(arrival);
                    }
                }
            }
        }
        self.queues.retain(|_, queue| {
            self.patience.serve(cx, queue, &mut admitted, answers);
            !queue.is_empty()
        });
        Fetch::coalesce(&mut cx.io, &mut admitted.fetches);
        admitted
    }
}

impl Arrival {
    fn begin(cx: &mut Context, request: RequestId, transaction: Transaction, timeout: Duration) -> Self {
        let now = cx.io.now;
        cx.flow.open_requests.begin(now, request);
        Self {
            request,
            transaction,
            arrived: now,
            deadline: now + timeout,
            waited_for: Stage::NodeBusy,
            // Multiples of the golden ratio are spread more evenly than random numbers.
            draw: (request.0 as f64 * GOLDEN_RATIO).fract() as f32,
            purpose: Purpose::Client,
            permit: None,
        }
    }

    /// A large write that is spread too thinly for that keeps its `Permit` all the same, since that also paces its uploads.
    fn waits_for_permit(&mut self, cx: &mut Context) -> bool {
        self.permit = Permit::for_bulk(&mut cx.io, &self.transaction, self.deadline).map(Box::new);
        self.permit.as_ref().is_some_and(|permit| !permit.is_needless(cx, &self.transaction))
    }

    /// Whether it only looks up leases, or only renews them.
    fn is_for_renewals(&self) -> bool {
        let is_step = |operation: &Operation| {
            matches!(operation, Operation::Read(read) if read.range.start.starts_with(LEASES) && read.range.only_key().is_some())
                || matches!(operation, Operation::Put { key, .. } if key.starts_with(RENEWALS))
        };
        !self.transaction.then.is_empty() && self.transaction.then.iter().all(is_step)
    }

    /// Returns whether it has what it needs. Other clients' load must cost nobody a lease.
    fn reserve_memory(&self, cx: &mut Context) -> bool {
        let bytes = footprint(&self.transaction);
        if bytes <= UNRESERVED_BYTES {
            return true;
        }
        let avoids_outage =
            cx.flow.open_requests.is_any_stalled() && !cx.asks_stalled_segment(&self.transaction);
        cx.flow.open_requests.reserve(self.request, bytes, cx.io.tuning.spare_memory, avoids_outage)
            || self.is_for_renewals()
    }

    /// Returns its segments if all of them have room, and otherwise one that has none.
    fn find_room(&self, cx: &Context) -> Result<Segments, Key> {
        let (mut segments, is_write) = (Segments::new(), self.transaction.may_write());
        if let Some(read) = popular_page(cx, &self.transaction) {
            let waiting = cx.flow.open_requests.shared_pages as f32;
            let has_room = waiting + self.draw < cx.flow.windows.for_own_clients(false);
            return if has_room { Ok(segments) } else { Err(read.range.front(read.direction)) };
        }
        for view in cx.views_asked_first(&self.transaction) {
            let segment = &view.range.start;
            let in_progress = cx.flow.open_requests.of_kind_in(segment, is_write);
            if in_progress as f32 + self.draw >= cx.window_of(view, is_write) {
                return Err(segment.clone());
            }
            if !segments.contains(segment) {
                segments.push(segment.clone());
            }
        }
        Ok(segments)
    }

    fn queued(&self, now: Instant) -> Queued {
        Queued { stage: self.waited_for, time: now - self.arrived }
    }

    fn refuse(self, cx: &mut Context, reason: RefusalReason, answers: &mut Answers) {
        let queued = self.queued(cx.io.now);
        cx.flow.open_requests.end(self.request);
        answers.push(Tracer::refuse_queued(&mut cx.io, self.request, queued, reason));
    }
}

impl Patience {
    fn has_refused_within(&self, now: Instant, span: Duration) -> bool {
        self.refused_at.is_some_and(|at| now < at + span)
    }

    /// When a request will next have waited long enough, and its place.
    fn next_due(&self, cx: &Context, queue: &Queue) -> (Instant, usize) {
        let wait = if is_alone(cx) {
            LONE_WAIT
        } else if self.has_refused_within(cx.io.now, FLOOD_LASTS) {
            WAIT_IN_A_FLOOD
        } else if cx.flow.open_requests.len() > FEW_REQUESTS
            || self.has_refused_within(cx.io.now, WAIT_OF_A_FEW)
        {
            MAX_WAIT
        } else {
            let due =
                |it: &Arrival| it.arrived + ((it.deadline - it.arrived) / 2).clamp(MAX_WAIT, WAIT_OF_A_FEW);
            return queue.iter().map(due).zip(0..).min().unwrap_or((Instant::NEVER, 0));
        };
        (queue.front().map_or(Instant::NEVER, |oldest| oldest.deadline.min(oldest.arrived + wait)), 0)
    }

    fn serve(&mut self, cx: &mut Context, queue: &mut Queue, admitted: &mut Admitted, answers: &mut Answers) {
        while let Some(Ok(segments)) = queue.back().map(|newest| newest.find_room(cx))
            && let Some(newest) = queue.pop_back()
        {
            admitted.add(cx, newest, segments);
        }
        while let (due, place) = self.next_due(cx, queue)
            && due <= cx.io.now
            && let Some(overdue) = queue.remove(place)
        {
            if is_alone(cx) && cx.io.now >= overdue.arrived + LONE_WAIT {
                admitted.add(cx, overdue, Segments::new());
            } else {
                self.refused_at = Some(cx.io.now);
                overdue.refuse(cx, RefusalReason::WindowFull, answers);
            }
        }
    }
}

impl Admitted {
    fn add(&mut self, cx: &mut Context, arrival: Arrival, segments: Segments) {
        let is_write = arrival.transaction.may_write();
        segments.iter().for_each(|_| cx.flow.windows.mix.note_request(is_write, 0));
        cx.flow.open_requests.enter(arrival.request, segments, is_write);
        if popular_page(cx, &arrival.transaction).is_some() {
            cx.flow.open_requests.enter_as_shared_page(arrival.request);
        }
        let (now, queued) = (cx.io.now, arrival.queued(cx.io.now));
        if let Purpose::RoomCheck(check) = arrival.purpose {
            let admitted =
                ClientRequest::for_room_check(now, arrival.request, *check, arrival.deadline, queued);
            return self.client_requests.push(Box::new(admitted));
        }
        match Fetch::of(now, arrival.request, &arrival.transaction, arrival.deadline, queued) {
            Some(fetch) => self.fetches.push(fetch),
            None => self.add_client_request(now, arrival),
        }
    }

    /// A bulk write takes no place in a window. It waits for its permit instead, or for the members to take its file.
    fn add_bulk(&mut self, cx: &mut Context, arrival: Arrival) {
        cx.flow.open_requests.enter_as_bulk(arrival.request);
        self.add_client_request(cx.io.now, arrival);
    }

    fn add_client_request(&mut self, now: Instant, arrival: Arrival) {
        let queued = arrival.queued(now);
        let Arrival { request, transaction, deadline, permit, .. } = arrival;
        let permit = permit.map(|permit| *permit);
        let admitted = ClientRequest::for_client(now, request, transaction, deadline, queued, permit);
        self.client_requests.push(Box::new(admitted));
    }
}

fn is_alone(cx: &Context) -> bool {
    cx.flow.open_requests.len() == 1
}
