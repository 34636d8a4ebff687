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
use torc_protocol::api::{LeaseId, Refusal};

use crate::call::Call;
use crate::ending::Size;
use crate::host::Host;
use crate::rows::Renewal;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Crowd,
    FirstTry,
    Retry,
    Large,
}

impl Lane {
    const ALL: [Self; 4] = [Self::Crowd, Self::FirstTry, Self::Retry, Self::Large];

    /// How many attempts run at once, for how long, and on which leases.
    fn rules(self) -> (usize, Duration, Size) {
        match self {
            Self::Crowd => (4, Duration::from_secs(2), Size::Small),
            Self::FirstTry => (32, Duration::from_secs(2), Size::Small),
            Self::Retry => (32, Duration::from_secs(10), Size::Small),
            Self::Large => (8, Duration::from_secs(30), Size::Any),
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
    waiting: [BTreeMap<Rank, Vec<Renewal>>; 4],
    arrivals: u64,
}

pub(crate) struct Due {
    state: Mutex<State>,
    /// Each lane is sent one message for each lease or group that waits in it.
    arrivals: [UnboundedSender<()>; 4],
}

pub(crate) struct Arrivals([UnboundedReceiver<()>; 4]);

impl Due {
    pub fn new() -> (Self, Arrivals) {
        let [crowd, first, retry, large] = Lane::ALL.map(|_| mpsc::unbounded());
        let due = Self { state: Mutex::default(), arrivals: [crowd.0, first.0, retry.0, large.0] };
        (due, Arrivals([crowd.1, first.1, retry.1, large.1]))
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
        let (_, timeout, size) = lane.rules();
        let call = Call::new(host, timeout);
        if lane == Lane::Crowd {
            // Those that are left come due again, as closed leases or as ones that have been tried.
            _ = call.expire_together(&renewals).await;
            return renewals.iter().for_each(|renewal| _ = self.state().pending.remove(&renewal.id));
        }
        let renewal = renewals[0];
        let result = match lane {
            // It was closed in the lane from which it came.
            Lane::Large => call.delete_keys(renewal.id, size).await.map(drop),
            _ => call.expire(renewal, size).await,
        };
        match result {
            Err(Refusal::TooLarge) if lane != Lane::Large => {
                self.enqueue(Lane::Large, renewals, earlier_tries)
            }
            _ => _ = self.state().pending.remove(&renewal.id),
        }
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
