//! One `Watch` call: the watches that its client creates and cancels, and the responses of them all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::{AbortHandle, Abortable, BoxFuture, OptionFuture, abortable};
use futures_util::stream::{self, FuturesOrdered, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt};
use prost::Message;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tonic::Status;
use torc_protocol::api::{Detail, Operation, Read, Refusal};
use torc_protocol::changes::{ChangeBatch, FollowError, FollowFrom, Topic};
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;

use super::cursor::follow;
use super::responses::{RESPONSE_BYTES, first_part, with_events};
use super::restores::{Restored, Restores};
use super::watcher::{NO_WATCH, Watcher};
use crate::backend::Backend;
use crate::error::{COMPACTED, Reply, no_leader};
use crate::memory::Charge;
use crate::pb;
use crate::pb::watch_request::RequestUnion;
use crate::service::Service;
use crate::streaming::Streaming;

const IN_THE_WAY: &str = "torc: the range is unavailable, and later watches wait behind this one; try again";
/// What a watch takes without its keys.
const WATCH_BYTES: usize = 2 << 10;
/// A larger batch is passed on only if the connection has plenty of room for it.
const SMALL_BATCH_BYTES: usize = 16 << 10;
/// A watch that has to wait for room takes this fraction of its batch, or so many bytes. The rest is fetched again.
const PART_DIVISOR: usize = 8;
const LEAST_PART_BYTES: usize = 256 << 10;
/// After going through so many changes for its watches, a call lets the node see to its sockets.
const CHANGES_AT_ONCE: usize = 50_000;
/// A mere yield would end as soon as anything else woke the connection's task.
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
/// For so many requests something is being found out at once.
const MAX_REQUESTS_AT_ONCE: usize = 64;
/// Those that only wait for their turn count too. A cancellation behind them is not read.
const MAX_REQUESTS_WAITING: usize = 4096;
/// A watch that asked for it hears this often how far it has got, if it hears nothing else.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// A request for progress is dropped if some watch has not caught up by then, as etcd drops it.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a new watch holds up the requests behind it to learn of a compaction.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(1);
/// For each further attempt, which holds up only that watch.
const LATER_COMPACTION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a cancellation waits for the requests before it, which may be stuck on a range without a majority.
const CANCEL_PATIENCE: Duration = Duration::from_secs(2);
/// How long a watch that cannot begin holds up one that could, before it has its last try.
const CREATION_PATIENCE: Duration = Duration::from_secs(10);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(500);

pub fn watch<B: Backend>(
    call: Streaming<B, pb::WatchRequest>,
) -> impl Stream<Item = Reply<pb::WatchResponse>> + Send + use<B> {
    let session = Session {
        restored: call.backend.restores().map(Restores::subscribe),
        call,
        has_requests: true,
        preparing: FuturesOrdered::new(),
        turns: Semaphore::new(MAX_REQUESTS_AT_ONCE).into(),
        requests_taken: 0,
        last_ready: Arc::default(),
        preparing_charges: VecDeque::new(),
        cancels: Cancels::default(),
        watches: BTreeMap::new(),
        following: FuturesUnordered::new(),
        next_id: 0,
        last_event: Timestamp::ZERO,
        last_header: Timestamp::ZERO,
        barrier: None,
        unsent: VecDeque::new(),
        unsent_charge: None,
        changes_taken: 0,
    };
    stream::try_unfold(session, async |mut session| {
        Ok(session.next().await?.map(|response| (response, session)))
    })
}

/// A request, with whatever had to be found out for it. Requests take effect in the order in which they came.
enum Prepared {
    /// With a compaction, the watch is cancelled as soon as it has been created. After a refusal, it is not known whether
    /// there is one.
    Create {
        watcher: Box<Watcher>,
        after: Timestamp,
        compaction: Result<Option<Timestamp>, Refusal>,
    },
    Refuse(String),
    Cancel(i64),
    /// With a revision of the present.
    Progress(Timestamp),
    Nothing,
}

struct Watch {
    watcher: Watcher,
    /// The client has been given every change up to here.
    after: Timestamp,
    /// It is cancelled for a restore that ends after this.
    began_after: Timestamp,
    /// The revision of its last event, or the one after which it began.
    quiet_after: Timestamp,
    /// The revision of the last barrier that it has failed to reach in time.
    missed: Timestamp,
    /// It gets no changes until the node has found out whether its start has been compacted.
    may_be_compacted: bool,
    last_told: Instant,
    following: Option<AbortHandle>,
    /// The size of its next batch, if there was no room for that when it came.
    awaited_bytes: Option<usize>,
    /// After a part of a batch, the next may be only twice as large. A socket's buffer takes the first even if nobody reads.
    most_bytes: usize,
    _charge: Charge,
}

impl Watch {
    /// While this holds no barrier is raised, since it would only hold up the other watches.
    fn is_late(&self) -> bool {
        self.after < self.missed
    }
}

/// One notice of progress speaks for all of a call's watches, and clients resume each of them from its revision. So it
/// must be sent when they have all got exactly that far, and those that get there first wait for the others.
struct Barrier {
    revision: Timestamp,
    gives_up: Instant,
    /// How many watches have yet to reach it.
    behind: usize,
}

/// The cancellations that wait for their turn. Clients tell by the order alone which watch has been created, but a
/// cancellation names its watch, so it may be answered early.
#[derive(Default)]
struct Cancels {
    waiting: VecDeque<i64>,
    overdue_at: Option<Instant>,
    /// These ids stay taken until their turn, so that the requests before it find what they would have found.
    answered: BTreeSet<i64>,
}

impl Cancels {
    fn enqueue(&mut self, id: i64) {
        self.waiting.push_back(id);
        self.overdue_at.get_or_insert_with(|| Instant::now() + CANCEL_PATIENCE);
    }

    fn dequeue(&mut self, id: i64) {
        self.waiting.pop_front();
        self.answered.remove(&id);
        self.overdue_at.take_if(|_| self.waiting.is_empty());
    }
}

/// A watch's id, its next batch, and the room that has been set aside for that.
type Followed = (i64, Reply<Result<Arc<ChangeBatch>, FollowError>>, Option<Charge>);

struct Session<B> {
    call: Streaming<B, pb::WatchRequest>,
    restored: Option<watch::Receiver<Restored>>,
    has_requests: bool,
    preparing: FuturesOrdered<BoxFuture<'static, Reply<Prepared>>>,
    turns: Arc<Semaphore>,
    requests_taken: u64,
    /// The number of the latest request for a watch whose range has answered.
    last_ready: Arc<AtomicU64>,
    /// One for each of those. Behind one that has found no room, no further request is taken.
    preparing_charges: VecDeque<Option<Charge>>,
    cancels: Cancels,
    watches: BTreeMap<i64, Watch>,
    following: FuturesUnordered<Abortable<BoxFuture<'static, Followed>>>,
    next_id: i64,
    /// The highest revision of any change that has been passed on.
    last_event: Timestamp,
    /// The highest revision that the client has been told of, apart from the starts that it has chosen itself.
    last_header: Timestamp,
    barrier: Option<Barrier>,
    unsent: VecDeque<pb::WatchResponse>,
    unsent_charge: Option<Charge>,
    /// Since it last gave way.
    changes_taken: usize,
}

impl<B: Backend> Session<B> {
    async fn next(&mut self) -> Reply<Option<pb::WatchResponse>> {
        while self.unsent.is_empty() {
            self.unsent_charge = None;
            if self.changes_taken >= CHANGES_AT_ONCE {
                self.changes_taken = 0;
                sleep(SHORTEST_PAUSE).await;
            }
            let takes_requests = self.has_requests
                && self.preparing.len() < MAX_REQUESTS_WAITING
                && self.preparing_charges.back().is_none_or(Option::is_some);
            let gives_up = self.barrier.as_ref().map(|barrier| barrier.gives_up);
            let overdue_at = self.cancels.overdue_at;
            let next_request = async {
                let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
                (turn, self.call.requests.next().await)
            };
            let next_restore = OptionFuture::from(self.restored.as_mut().map(watch::Receiver::changed));
            tokio::select! {
                Some(Ok(())) = next_restore, if !self.watches.is_empty() => {
                    Vec::from_iter(self.watches.keys().copied()).into_iter().for_each(|id| self.cancel_if_restored(id));
                }
                (turn, request) = next_request, if takes_requests => match request {
                    Some(request) => self.prepare(request?, turn),
                    None => self.has_requests = false,
                },
                Some(prepared) = self.preparing.next(), if gives_up.is_none() => self.carry_out(prepared?),
                Some(followed) = self.following.next() => {
                    if let Ok((id, result, room)) = followed {
                        self.take_in(id, result?, room);
                    }
                }
                () = sleep_until(gives_up.unwrap_or_else(Instant::now)), if gives_up.is_some() => self.give_up_barrier(),
                () = sleep_until(overdue_at.unwrap_or_else(Instant::now)), if overdue_at.is_some() => self.cancel_early(),
                else => return Ok(None),
            }
        }
        let response = self.unsent.pop_front();
        // Whoever encodes the response is charged for it.
        if let (Some(charge), Some(response)) = (&mut self.unsent_charge, &response) {
            charge.prepay(response.encoded_len());
        }
        self.unsent_charge.take_if(|_| self.unsent.is_empty());
        Ok(response)
    }

    fn prepare(&mut self, mut request: pb::WatchRequest, turn: OwnedSemaphorePermit) {
        match &mut request.request_union {
            Some(RequestUnion::CancelRequest(cancel)) => self.cancels.enqueue(cancel.watch_id),
            Some(RequestUnion::CreateRequest(create)) => {
                create.filters = Vec::from_iter(BTreeSet::from_iter(create.filters().map(i32::from)))
            }
            _ => {}
        }
        let request_bytes = request.encoded_len();
        let backend = self.call.backend.clone();
        let requires_leader = self.call.requires_leader;
        let watched = self.watches.values().next().map(|watch| watch.watcher.topic.clone());
        self.requests_taken += 1;
        let (number, last_ready) = (self.requests_taken, self.last_ready.clone());
        let preparing = Box::pin(async move {
            let prepared = match request.request_union {
                Some(RequestUnion::CreateRequest(create)) => match Watcher::of(&create, backend.rights())
                    .map(Box::new)
                {
                    Ok(watcher) => match watcher.after {
                        Some(after) => {
                            let compaction =
                                compaction_above(&backend, &watcher.topic, after.next(), COMPACTION_TIMEOUT)
                                    .await;
                            Prepared::Create { watcher, after, compaction }
                        }
                        None => {
                            let is_in_the_way = || last_ready.load(Relaxed) > number;
                            match present(&backend, &watcher.topic, requires_leader, is_in_the_way).await? {
                                Some(after) => Prepared::Create { watcher, after, compaction: Ok(None) },
                                None => Prepared::Refuse(IN_THE_WAY.to_owned()),
                            }
                        }
                    },
                    Err(reason) => Prepared::Refuse(reason),
                },
                Some(RequestUnion::CancelRequest(cancel)) => Prepared::Cancel(cancel.watch_id),
                Some(RequestUnion::ProgressRequest(_)) => {
                    let probed = match watched {
                        // The answer needs that range anyway, and must not depend on any other.
                        Some(topic) => read_front(&backend, &topic, PROGRESS_TIMEOUT).await,
                        None => Box::pin(Service(&backend).present(PROGRESS_TIMEOUT)).await,
                    };
                    probed.map_or(Prepared::Nothing, Prepared::Progress)
                }
                None => Prepared::Nothing,
            };
            if matches!(prepared, Prepared::Create { compaction: Ok(_), .. }) {
                last_ready.fetch_max(number, Relaxed);
            }
            drop(turn);
            Ok(prepared)
        });
        let mut charge = self.call.account.charge_nothing();
        let has_room = charge.add(request_bytes + size_of_val(&*preparing)).is_ok();
        self.preparing_charges.push_back(has_room.then(|| charge.standing()));
        self.preparing.push_back(preparing);
    }

    fn carry_out(&mut self, prepared: Prepared) {
        self.preparing_charges.pop_front();
        match prepared {
            Prepared::Create { watcher, after, compaction } => {
                match (self.create(*watcher, after, compaction.is_err()), compaction) {
                    (Ok(id), Ok(None) | Err(_)) => self.cancel_if_restored(id),
                    (Ok(id), Ok(Some(revision))) => self.cancel(id, COMPACTED.to_owned(), revision),
                    (Err(reason), _) => self.refuse(reason),
                }
            }
            Prepared::Refuse(reason) => self.refuse(reason),
            Prepared::Cancel(id) => {
                self.cancels.dequeue(id);
                self.cancel(id, String::new(), Timestamp::ZERO);
            }
            Prepared::Progress(_) if self.watches.values().any(Watch::is_late) => {}
            Prepared::Progress(present) => {
                self.raise_barrier(present.max(self.last_event.next()).max(self.last_header))
            }
            Prepared::Nothing => {}
        }
    }

    fn last_restore_of(&self, watcher: &Watcher) -> Timestamp {
        self.restored.as_ref().map_or(Timestamp::ZERO, |it| it.borrow().latest_in(&watcher.topic.range))
    }

    fn cancel_if_restored(&mut self, id: i64) {
        let Some(watch) = self.watches.get(&id) else { return };
        let restored_at = self.last_restore_of(&watch.watcher);
        if watch.began_after < restored_at {
            self.cancel(id, COMPACTED.to_owned(), restored_at.next());
        }
    }

    fn cancel_early(&mut self) {
        self.cancels.overdue_at = Some(Instant::now() + CANCEL_PATIENCE);
        for id in self.cancels.waiting.clone() {
            if self.watches.contains_key(&id) {
                self.cancels.answered.insert(id);
                self.cancel(id, String::new(), Timestamp::ZERO);
            }
        }
    }

    fn is_taken(&self, id: i64) -> bool {
        self.watches.contains_key(&id) || self.cancels.answered.contains(&id)
    }

    fn create(&mut self, watcher: Watcher, after: Timestamp, may_be_compacted: bool) -> Result<i64, String> {
        while self.is_taken(self.next_id) {
            self.next_id += 1;
        }
        let id = watcher.id.unwrap_or(self.next_id);
        if self.is_taken(id) {
            return Err("mvcc: duplicate watch ID provided on the WatchStream".to_owned());
        }
        let range = &watcher.topic.range;
        let mut charge = self.call.account.charge_nothing();
        let key_bytes = range.start.len() + range.end.key().map_or(0, |end| end.len());
        charge.add(WATCH_BYTES + key_bytes).map_err(|full| Status::from(full).message().to_owned())?;
        if watcher.id.is_none() {
            self.next_id += 1;
        }
        if watcher.after.is_none() {
            self.last_header = self.last_header.max(after);
        }
        let began_after = watcher.after.unwrap_or_else(|| after.max(self.last_restore_of(&watcher)));
        let last_told = Instant::now();
        self.watches.insert(
            id,
            Watch {
                watcher,
                after,
                began_after,
                quiet_after: after,
                missed: Timestamp::ZERO,
                may_be_compacted,
                last_told,
                following: None,
                awaited_bytes: None,
                most_bytes: usize::MAX,
                _charge: charge.standing(),
            },
        );
        self.unsent.push_back(pb::WatchResponse { created: true, ..self.blank(id, after) });
        self.follow(id);
        Ok(id)
    }

    fn refuse(&mut self, cancel_reason: String) {
        let blank = self.blank(NO_WATCH, Timestamp::ZERO);
        self.unsent.push_back(pb::WatchResponse { created: true, canceled: true, cancel_reason, ..blank });
    }

    fn cancel(&mut self, id: i64, cancel_reason: String, compact_revision: Timestamp) {
        let Some(watch) = self.watches.remove(&id) else { return };
        if let Some(following) = watch.following {
            following.abort();
        }
        let compact_revision = compact_revision.0.cast_signed();
        let blank = self.blank(id, watch.after);
        self.unsent.push_back(pb::WatchResponse { canceled: true, cancel_reason, compact_revision, ..blank });
        if self.barrier.as_ref().is_some_and(|barrier| watch.after < barrier.revision) {
            self.note_arrival_at_barrier();
        }
    }

    /// Asks for the watch's next batch, in place of any that it was waiting for.
    fn follow(&mut self, id: i64) {
        let Some(watch) = self.watches.get_mut(&id) else { return };
        if let Some(following) = watch.following.take() {
            following.abort();
        }
        let position = match &self.barrier {
            None if watch.is_late() => FollowFrom::PromptlyAfter(watch.after),
            None => FollowFrom::After(watch.after),
            Some(barrier) if watch.after < barrier.revision => FollowFrom::PromptlyAfter(watch.after),
            Some(_) => return,
        };
        let backend = self.call.backend.clone();
        let (topic, note) = (watch.watcher.topic.clone(), watch.watcher.note.clone());
        let requires_leader = self.call.requires_leader;
        let (account, awaited_bytes) = (self.call.account.clone(), watch.awaited_bytes);
        let doubtful_start = watch.may_be_compacted.then(|| watch.after.next());
        let next_batch = async move {
            let result = async {
                if let Some(start) = doubtful_start {
                    Box::pin(check_start(&backend, &topic, start)).await?;
                }
                follow(&backend, &topic, Some(&note), position).await
            }
            .await;
            // A watch of the future gets no batches either, so only a second question tells.
            if requires_leader && matches!(result, Err(FollowError::Unavailable)) {
                present(&backend, &topic, true, || false).await?;
            }
            Ok(result)
        };
        let followed = async move {
            let room = OptionFuture::from(awaited_bytes.map(|bytes| account.await_plenty(bytes))).await;
            (id, next_batch.await, room)
        };
        let (future, handle) = abortable(followed.boxed());
        self.following.push(future);
        watch.following = Some(handle);
    }

    fn take_in(&mut self, id: i64, result: Result<Arc<ChangeBatch>, FollowError>, room: Option<Charge>) {
        self.changes_taken += result.as_ref().map_or(0, |batch| batch.changes.len());
        match result {
            Ok(batch) => {
                if let Some(until) = self.find_room(id, &batch, room) {
                    self.pass_on(id, &batch, until);
                }
            }
            Err(FollowError::Unavailable | FollowError::Overloaded | FollowError::LeapAhead) => {}
            Err(FollowError::Collected { oldest, .. }) => {
                self.cancel(id, COMPACTED.to_owned(), oldest.next())
            }
            Err(error @ FollowError::TooLarge) => {
                self.cancel(id, format!("torc: {error}; watch without prev_kv"), Timestamp::ZERO)
            }
        }
        self.follow(id);
    }

    /// Returns the revision up to which there is room for the batch. If there is none, the watch waits for room and then asks
    /// for the batch again. It holds nothing meanwhile, and waits only for a first part, since its client may have vanished.
    fn find_room(&mut self, id: i64, batch: &ChangeBatch, set_aside: Option<Charge>) -> Option<Timestamp> {
        let watch = self.watches.get_mut(&id)?;
        let part_within = |most| first_part(batch, &watch.watcher, most);
        let (mut bytes, mut until) = part_within(watch.most_bytes);
        if bytes > RESPONSE_BYTES && set_aside.is_none() && !self.call.account.has_room_for_backlog(bytes) {
            (bytes, until) = part_within(RESPONSE_BYTES);
        }
        watch.awaited_bytes = None;
        if bytes > SMALL_BATCH_BYTES {
            if let Some(room) = set_aside
                && let part = part_within(room.bytes())
                && part.0 <= room.bytes()
            {
                ((bytes, until), self.unsent_charge) = (part, Some(room));
            } else {
                self.unsent_charge = self.call.account.take_if_plenty(bytes);
            }
            if self.unsent_charge.is_none() {
                watch.awaited_bytes = Some(part_within(LEAST_PART_BYTES.max(bytes / PART_DIVISOR)).0);
                return None;
            }
        }
        watch.most_bytes = if until < batch.until { 2 * bytes.max(LEAST_PART_BYTES) } else { usize::MAX };
        Some(until)
    }

    fn pass_on(&mut self, id: i64, batch: &ChangeBatch, until: Timestamp) {
        let barrier = self.barrier.as_ref().map(|barrier| barrier.revision);
        let until = barrier.map_or(until, |barrier| barrier.min(until));
        let blank = self.blank(id, until);
        let Some(watch) = self.watches.get_mut(&id) else { return };
        let changes = &batch.changes[..batch.changes.len() - batch.above(until).len()];
        if let Some(last) = changes.last() {
            self.last_event = self.last_event.max(last.entry.modified);
        }
        if let Some(last) = changes.iter().rfind(|change| watch.watcher.wants(change)) {
            watch.quiet_after = last.entry.modified;
        } else if let Some(ranges) =
            self.call.backend.quiet_ranges().filter(|_| !watch.watcher.wants_progress)
        {
            ranges.saw(&watch.watcher, watch.quiet_after, until);
        }
        watch.after = until;
        watch.may_be_compacted = false;
        let mut responses = with_events(&blank, &watch.watcher, changes, until);
        if responses.is_empty()
            && watch.watcher.wants_progress
            && watch.last_told.elapsed() >= PROGRESS_INTERVAL
        {
            responses.push(blank);
        }
        if !responses.is_empty() {
            watch.last_told = Instant::now();
            self.last_header = self.last_header.max(until);
        }
        self.unsent.extend(responses);
        if barrier == Some(until) {
            self.note_arrival_at_barrier();
        }
    }

    fn raise_barrier(&mut self, revision: Timestamp) {
        let behind = self.watches.values().filter(|watch| watch.after < revision).count();
        if behind == 0 {
            return self.notify_of_progress(revision);
        }
        self.barrier = Some(Barrier { revision, gives_up: Instant::now() + PROGRESS_TIMEOUT, behind });
        self.follow_all();
    }

    fn note_arrival_at_barrier(&mut self) {
        let Some(barrier) = &mut self.barrier else { return };
        barrier.behind -= 1;
        if barrier.behind == 0 {
            let revision = barrier.revision;
            self.notify_of_progress(revision);
            self.lift_barrier();
        }
    }

    fn notify_of_progress(&mut self, revision: Timestamp) {
        self.last_header = revision;
        self.unsent.push_back(self.blank(NO_WATCH, revision));
    }

    fn give_up_barrier(&mut self) {
        let Some(barrier) = &self.barrier else { return };
        self.watches.values_mut().for_each(|watch| watch.missed = barrier.revision);
        self.lift_barrier();
    }

    fn lift_barrier(&mut self) {
        self.barrier = None;
        self.follow_all();
    }

    fn follow_all(&mut self) {
        for id in Vec::from_iter(self.watches.keys().copied()) {
            self.follow(id);
        }
    }

    fn blank(&self, watch_id: i64, revision: Timestamp) -> pb::WatchResponse {
        let header = Some(Service(&self.call.backend).header(revision));
        pb::WatchResponse { header, watch_id, ..Default::default() }
    }
}

/// The revision after which a watch from now begins. It gives up only if it has long been in the way of a later watch.
async fn present(
    backend: &impl Backend,
    topic: &Topic,
    requires_leader: bool,
    is_in_the_way: impl Fn() -> bool,
) -> Reply<Option<Timestamp>> {
    let mut in_the_way_since = None;
    loop {
        let is_last_try = is_in_the_way()
            && in_the_way_since.get_or_insert_with(Instant::now).elapsed() >= CREATION_PATIENCE;
        match follow(backend, topic, None, FollowFrom::Now).await {
            Ok(batch) => return Ok(Some(batch.until)),
            Err(FollowError::Unavailable) if requires_leader => return Err(no_leader()),
            Err(FollowError::Unavailable) if is_last_try => return Ok(None),
            Err(_) => {}
        }
    }
}

/// Gives a revision of the present.
async fn read_front(backend: &impl Backend, topic: &Topic, timeout: Duration) -> Result<Timestamp, Refusal> {
    let read = Read { detail: Detail::Keys, ..Read::of(KeyRange::single(&topic.range.start)) };
    Ok(backend.execute(Operation::Read(read).into(), timeout).await.result?.timestamp)
}

/// A compaction stops only new watches, since it deletes nothing. Any read that succeeds brings the news of one.
async fn compaction_above(
    backend: &impl Backend,
    topic: &Topic,
    first: Timestamp,
    timeout: Duration,
) -> Result<Option<Timestamp>, Refusal> {
    let read = read_front(backend, topic, timeout).await;
    match backend.compaction_above(first).await {
        None => read.map(|_| None),
        compaction => Ok(compaction),
    }
}

/// Asks once more, for a watch that was created while the ring could not be read.
async fn check_start(backend: &impl Backend, topic: &Topic, first: Timestamp) -> Result<(), FollowError> {
    match compaction_above(backend, topic, first, LATER_COMPACTION_TIMEOUT).await {
        Ok(None) => Ok(()),
        Ok(Some(revision)) => {
            Err(FollowError::Collected { oldest: revision.previous(), given_up_at: Timestamp::ZERO })
        }
        Err(refusal) => {
            sleep(PAUSE_AFTER_REFUSAL).await;
            Err(if refusal == Refusal::Overloaded {
                FollowError::Overloaded
            } else {
                FollowError::Unavailable
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::pin::pin;

    use torc_protocol::api::{Answer, Entry, Outcome, Transaction};
    use torc_protocol::changes::{Follow, KeyChange};

    use super::*;
    use crate::backend::{Executed, Identity, Overview};
    use crate::memory::Budget;
    use crate::rights::Rights;

    /// It has one batch, and gives the rest of that at once to whoever asks.
    #[derive(Clone)]
    struct OneBatch(Arc<ChangeBatch>, Arc<Rights>);

    impl Backend for OneBatch {
        async fn execute(&self, _: Transaction, _: Duration) -> Executed {
            let outcome = Outcome { conditions_held: true, effects: Vec::new() };
            Executed::untraced(Ok(Answer { timestamp: self.0.until, outcome }))
        }

        async fn follow(&self, follow: Follow, _: Duration) -> Result<Arc<ChangeBatch>, FollowError> {
            match follow.position {
                FollowFrom::After(after) if after < self.0.until => {
                    Ok(ChangeBatch::new(after, self.0.until, self.0.above(after).into()).into())
                }
                _ => pending().await,
            }
        }

        async fn compact(&self, _: Timestamp, _: Duration) -> Executed {
            unreachable!("a watch does not compact")
        }

        async fn compaction_above(&self, _: Timestamp) -> Option<Timestamp> {
            None
        }

        fn rights(&self) -> &Rights {
            &self.1
        }

        fn identity(&self) -> Identity {
            Identity { ring: 1, node: 1, term: 1 }
        }

        async fn overview(&self) -> Overview {
            Overview::default()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_without_room_is_sent_in_parts_of_whole_revisions() {
        let change = |number: u64| {
            let (at, value, lease) = (Timestamp(number / 2), vec![0; 50 << 10].into(), Default::default());
            let entry = Entry { key: "k".into(), value, created: at, modified: at, generation: 0, lease };
            KeyChange { entry, previous: None, end: None }
        };
        let batch = ChangeBatch::new(Timestamp::ZERO, Timestamp(20), (2..42).map(change).collect());
        let create = pb::WatchCreateRequest { key: "k".into(), start_revision: 1, ..Default::default() };
        let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        let responses = watch(Streaming {
            backend: OneBatch(Arc::new(batch), Arc::new(Rights::everything())),
            account: Budget::of(1 << 20).open_account(),
            requires_leader: false,
            requests: stream::iter([Ok(request)]).boxed(),
        });
        let mut revisions = Vec::new();
        for response in responses.take_until(sleep(Duration::from_secs(5))).collect::<Vec<_>>().await {
            let response = response.unwrap();
            revisions.extend(response.events.into_iter().map(|event| event.kv.unwrap().mod_revision));
            assert_eq!(revisions.len() as i64, 2 * response.header.unwrap().revision);
        }
        assert_eq!(revisions, Vec::from_iter((2..42).map(|number| number / 2)));
    }

    /// The paused clock moves on only when the runtime has looked at its sockets and timers.
    #[tokio::test(start_paused = true)]
    async fn a_call_gives_way_after_each_large_batch() {
        let (at, value, lease) = (Timestamp(1), Default::default(), Default::default());
        let entry = Entry { key: "k".into(), value, created: at, modified: at, generation: 0, lease };
        let changes = vec![KeyChange { entry, previous: None, end: None }; CHANGES_AT_ONCE];
        let batch = ChangeBatch::new(Timestamp::ZERO, at, changes);
        let create = pb::WatchCreateRequest { key: "k".into(), start_revision: 1, ..Default::default() };
        let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        let mut responses = pin!(watch(Streaming {
            backend: OneBatch(Arc::new(batch), Arc::new(Rights::everything())),
            account: Budget::default().open_account(),
            requires_leader: false,
            requests: stream::repeat(request).map(Ok).take(4).boxed(),
        }));
        let mut times = Vec::new();
        while times.len() < 4 {
            if !responses.next().await.unwrap().unwrap().events.is_empty() {
                times.push(Instant::now());
            }
        }
        assert!(times.is_sorted_by(|earlier, later| earlier < later), "it went on without a pause");
    }
}
