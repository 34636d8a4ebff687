//! What a node measures as it works. A request costs two looks at the clock, a count and two buckets.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use strum::{EnumCount, IntoStaticStr, VariantArray};
use torc_etcd_api::{Budget, Spared};
use torc_protocol::api::{Answer, Operation, Refusal, Transaction};
use torc_protocol::events::Events;
use torc_protocol::report::{ClientTraffic, Trouble};
use torc_protocol::time::Timestamp;

use crate::client_history::ClientHistory;
use crate::gate::{PlainCertificate, Trust};
use crate::holders::Holders;
use crate::recent_trouble::{RecentTrouble, Totals};
use crate::usage::UsageMeter;

pub type Labels<const COUNT: usize> = [(&'static str, &'static str); COUNT];

pub struct Meters {
    pub requests: Family<Labels<2>, Counter>,
    pub request_seconds: Family<Labels<1>, Histogram>,
    pub sync_seconds: Histogram,
    pub turn_seconds: Histogram,
    pub client_history: ClientHistory,
    pub usage: UsageMeter,
    pub holders: Holders,
    pub spared_leases: Spared,
    pub last_backup: Mutex<Option<Timestamp>>,
    /// When a client's write was last refused for want of room.
    pub refused_for_space: Mutex<Option<Instant>>,
    pub trust: Option<Arc<Trust>>,
    pub plain_certificate: Option<Arc<PlainCertificate>>,
    /// The memory that clients hold, which also counts the calls that it refuses.
    pub budget: Budget,
    /// Their number and their time.
    syncs: Mutex<(u64, Duration)>,
    recent_trouble: Mutex<RecentTrouble>,
    /// The members of those families by [`Kind`], which spares each request the search.
    by_kind: [KindMeters; Kind::COUNT],
    data: PathBuf,
}

struct KindMeters {
    outcomes: [Counter; Outcome::COUNT],
    seconds: Histogram,
}

/// From the lightest to the heaviest. A transaction counts as its heaviest operation, in either branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
enum Kind {
    Read,
    Scan,
    Write,
}

#[derive(Clone, Copy, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
enum Outcome {
    Answered,
    /// The request itself was at fault, as with a revision that is no longer kept.
    Invalid,
    Overloaded,
    Unavailable,
    Unknown,
    /// The client gave up first.
    Abandoned,
}

/// A request in progress. It is counted when this is dropped.
pub struct Stopwatch<'a> {
    kind: Kind,
    meters: &'a Meters,
    started: Instant,
    outcome: Outcome,
}

impl Meters {
    pub fn new(data: PathBuf, trust: Option<Arc<Trust>>) -> Self {
        let histogram: fn() -> Histogram = || Histogram::new(ClientTraffic::LATENCY_BOUNDS);
        let requests = Family::<Labels<2>, Counter>::default();
        let request_seconds = Family::new_with_constructor(histogram);
        let by_kind = std::array::from_fn(|kind| {
            let kind = ("kind", Kind::VARIANTS[kind].into());
            let counter =
                |outcome: Outcome| requests.get_or_create_owned(&[kind, ("outcome", outcome.into())]);
            KindMeters {
                outcomes: std::array::from_fn(|outcome| counter(Outcome::VARIANTS[outcome])),
                seconds: request_seconds.get_or_create_owned(&[kind]),
            }
        });
        Self {
            requests,
            request_seconds,
            sync_seconds: histogram(),
            turn_seconds: histogram(),
            client_history: ClientHistory::new(),
            usage: UsageMeter::new(Instant::now()),
            spared_leases: Spared::default(),
            holders: Holders::default(),
            last_backup: Mutex::default(),
            refused_for_space: Mutex::default(),
            trust,
            plain_certificate: None,
            budget: Budget::default(),
            syncs: Mutex::default(),
            recent_trouble: Mutex::default(),
            by_kind,
            data,
        }
    }

    pub fn time_request(&self, transaction: &Transaction) -> Stopwatch<'_> {
        let kind = Kind::of(transaction);
        Stopwatch { kind, meters: self, started: Instant::now(), outcome: Outcome::Abandoned }
    }

    pub fn time_sync(&self, sync: impl FnOnce()) {
        let started = Instant::now();
        sync();
        self.sync_seconds.observe(started.elapsed().as_secs_f64());
        let (count, time) = &mut *self.syncs.lock();
        (*count, *time) = (*count + 1, *time + started.elapsed());
    }

    /// `events` are the protocol's, which counts most refusals.
    /// Rises with clients' requests, and with the writes that other nodes coordinate. A backup adds nothing.
    pub fn requests_and_syncs(&self) -> u64 {
        self.by_kind.iter().flat_map(|kind| &kind.outcomes).map(Counter::get).sum::<u64>()
            + self.syncs.lock().0
    }

    pub fn trouble(&self, events: &Events) -> Trouble {
        let (syncs, sync_time) = *self.syncs.lock();
        let refusals = events.refusals().chain(self.budget.refusals()).collect();
        self.recent_trouble.lock().update(Instant::now(), Totals { refusals, syncs, sync_time })
    }

    /// Looks at every file, so it belongs on another thread.
    pub fn folder_bytes(&self) -> u64 {
        bytes_under(&self.data)
    }
}

/// Files come and go meanwhile, so those that cannot be read count as nothing.
fn bytes_under(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { bytes_under(&entry.path()) } else { metadata.len() })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(size).sum()
}

impl Kind {
    fn of(transaction: &Transaction) -> Self {
        let kinds = transaction.then.iter().chain(&transaction.otherwise).map(|operation| match operation {
            Operation::Read(read) if read.range.only_key().is_some() => Kind::Read,
            Operation::Read(_) | Operation::ReadAndPinFirst(..) => Kind::Scan,
            Operation::UnchangedSince(_) => Kind::Read,
            Operation::Nested(inner) => Kind::of(inner),
            Operation::Put { .. }
            | Operation::Update { .. }
            | Operation::Atomic { .. }
            | Operation::Delete { .. }
            | Operation::DropRange { .. }
            | Operation::Load(_)
            | Operation::Record { .. } => Kind::Write,
        });
        kinds.max().unwrap_or(Kind::Read)
    }
}

impl Stopwatch<'_> {
    pub fn kind(&self) -> &'static str {
        self.kind.into()
    }

    pub fn stop(mut self, result: &Result<Answer, Refusal>) {
        if self.kind == Kind::Write && matches!(result, Err(Refusal::NoRoom)) {
            *self.meters.refused_for_space.lock() = Some(Instant::now());
        }
        self.outcome = match result {
            Ok(_) => Outcome::Answered,
            Err(Refusal::Overloaded) => Outcome::Overloaded,
            Err(Refusal::Unavailable | Refusal::NoRoom) => Outcome::Unavailable,
            Err(Refusal::OutcomeUnknown) => Outcome::Unknown,
            Err(_) => Outcome::Invalid,
        };
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let of_kind = &self.meters.by_kind[self.kind as usize];
        of_kind.outcomes[self.outcome as usize].inc();
        let now = Instant::now();
        let seconds = (now - self.started).as_secs_f64();
        of_kind.seconds.observe(seconds);
        self.meters.client_history.record(
            now,
            seconds,
            !matches!(self.outcome, Outcome::Answered | Outcome::Invalid),
        );
    }
}

#[cfg(test)]
mod tests {
    use torc_protocol::api::Read;
    use torc_protocol::keys::KeyRange;

    use super::*;

    #[test]
    fn counts_each_request_once_by_its_heaviest_operation() {
        let meters = Meters::new(PathBuf::new(), None);
        let read = |range| Operation::Read(Read::of(range));
        let delete = Operation::Nested(Operation::Delete { range: KeyRange::ALL }.into());
        let edit = Transaction { otherwise: vec![delete], ..read(KeyRange::ALL).into() };
        meters.time_request(&read(KeyRange::single(b"k")).into()).stop(&Err(Refusal::Collected));
        meters.time_request(&edit).stop(&Err(Refusal::OutcomeUnknown));
        drop(meters.time_request(&read(KeyRange::ALL).into()));

        for (kind, outcome) in [("read", "invalid"), ("write", "unknown"), ("scan", "abandoned")] {
            assert_eq!(meters.requests.get_or_create(&[("kind", kind), ("outcome", outcome)]).get(), 1);
        }
        assert_eq!(meters.by_kind.iter().flat_map(|kind| &kind.outcomes).map(Counter::get).sum::<u64>(), 3);
    }
}
