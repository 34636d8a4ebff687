//! The leases that have come due at this node, and the attempts to end them.
//!
//! An attempt keeps its place until it times out if one of the lease's keys cannot be reached, and for long if there are
//! many keys. Such leases move on to lanes of their own, so that they do not hold up the others. When a crowd comes due
//! at once, groups of it share their transactions, and the leases of a group that fails are tried singly.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures_channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt};
use torc_protocol::api::LeaseId;

use crate::call::Call;
use crate::host::Host;
use crate::rows::Renewal;

const LANES: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Crowd,
    FirstTry,
    Retry,
    Large,
    LargeRetry,
}

impl Lane {
    const ALL: [Self; LANES] = [Self::Crowd, Self::FirstTry, Self::Retry, Self::Large, Self::LargeRetry];

    /// How many attempts run at once, and for how long. One that has claimed a large lease takes longer.
    fn rules(self) -> (usize, Duration) {
        match self {
            Self::Crowd => (4, Duration::from_secs(2)),
            Self::FirstTry => (32, Duration::from_secs(2)),
            Self::Retry => (32, Duration::from_secs(10)),
            Self::Large | Self::LargeRetry => (4, Duration::from_secs(10)),
        }
    }
}

/// The greatest goes first: the lease that has failed least often, and among those the latest to come. So a crowd of
/// leases that are stuck is never ahead of a newcomer.
type Rank = (Reverse<u32>, u64);

#[derive(Default)]
struct State {
    /// Those that wait or are being tried. Each is there only once, which bounds the lanes.
    pending: BTreeSet<LeaseId>,
    waiting: [BTreeMap<Rank, Vec<Renewal>>; LANES],
    arrivals: u64,
}

pub(crate) struct Due {
    state: Mutex<State>,
    /// Each lane is sent one message for each lease or group that waits in it.
    arrivals: Vec<UnboundedSender<()>>,
}

pub(crate) struct Arrivals(Vec<UnboundedReceiver<()>>);

impl Due {
    pub fn new() -> (Self, Arrivals) {
        let (arrivals, receivers) = Lane::ALL.iter().map(|_| mpsc::unbounded()).unzip();
        (Self { state: Mutex::default(), arrivals }, Arrivals(receivers))
    }

    /// Returns false if the lease is pending already.
    pub fn add(&self, renewal: Renewal, earlier_tries: u32) -> bool {
        let is_new = self.state().pending.insert(renewal.id);
        if is_new {
            let lane = if earlier_tries == 0 { Lane::FirstTry } else { Lane::Retry };
            self.enqueue(lane, vec![renewal], earlier_tries);
        }
        is_new
    }

    /// For open leases that have not been tried yet.
    pub fn add_group(&self, mut renewals: Vec<Renewal>) {
        renewals.retain(|renewal| self.state().pending.insert(renewal.id));
        self.enqueue(Lane::Crowd, renewals, 0);
    }

    /// Never returns.
    pub async fn end_leases(&self, host: &impl Host, arrivals: Arrivals) {
        let lanes = Lane::ALL.into_iter().zip(arrivals.0).map(|(lane, arrivals)| {
            let (at_once, ..) = lane.rules();
            arrivals.for_each_concurrent(at_once, move |()| self.try_next(host, lane).boxed()).boxed()
        });
        join_all(Vec::from_iter(lanes)).await;
    }

    /// After a failure the lease comes due again.
    async fn try_next(&self, host: &impl Host, lane: Lane) {
        let next = self.state().waiting[lane as usize].pop_last();
        let ((Reverse(earlier_tries), _), renewals) = next.expect("there is one message for each");
        let (_, timeout) = lane.rules();
        let call = Call::new(host, timeout);
        if lane == Lane::Crowd {
            // Those that are left come due again, as closed leases or as ones that have been tried.
            _ = call.expire_together(&renewals).await;
            return renewals.iter().for_each(|renewal| _ = self.state().pending.remove(&renewal.id));
        }
        let renewal = renewals[0];
        if matches!(lane, Lane::Large | Lane::LargeRetry) {
            _ = call.expire_large(renewal, &|| !self.state().waiting[lane as usize].is_empty()).await;
        } else if call.expire(renewal).await == Ok(true) {
            // If it was closed before it came due, somebody has failed to end it.
            let lane = if renewal.ttl.is_zero() { Lane::LargeRetry } else { Lane::Large };
            return self.enqueue(lane, renewals, earlier_tries);
        }
        self.state().pending.remove(&renewal.id);
    }

    fn enqueue(&self, lane: Lane, renewals: Vec<Renewal>, earlier_tries: u32) {
        let mut state = self.state();
        state.arrivals += 1;
        let rank = (Reverse(earlier_tries), state.arrivals);
        state.waiting[lane as usize].insert(rank, renewals);
        _ = self.arrivals[lane as usize].unbounded_send(());
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under the lock")
    }
}
