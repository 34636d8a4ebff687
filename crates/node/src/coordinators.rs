//! A gateway's further coordinators, which take over some of its clients' transactions while its own thread is busy.
//!
//! To the ring each is a gateway of its own, with a peer port and a thread. Each one in use costs the replicas packets, so no
//! more are used than the load needs. See journal/decisions/coordinators-of-a-gateway.md.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::RwLock;
use rustc_hash::FxBuildHasher;
use tokio::runtime;
use tokio::time::sleep;
use torc_etcd_api::Backend;
use torc_protocol::api::Transaction;
use torc_protocol::config::Config;
use torc_protocol::identity::RingId;

use crate::driver::{Driver, Handle, Storage};
use crate::gate::{ConnectionGate, Port};
use crate::gateway_store::GatewayStore;
use crate::listener::Listener;
use crate::meters::Meters;
use crate::start::keep_driver_informed;
use crate::transport::Transport;
use crate::{Addresses, Error, Settings, Surroundings, pace, reachability, way_back};

const LOOKS_EVERY: Duration = Duration::from_millis(100);
const SHARES_CONTACTS_EVERY: Duration = Duration::from_secs(2);
/// More are used once one is busy for this percentage of the time.
const TOO_BUSY: u32 = 75;
/// One fewer is used once the others would have been no busier than this for [`CALM_FOR`].
const CALM: u32 = 45;
const CALM_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Coordinators {
    running: RwLock<Vec<Coordinator>>,
    /// Those that take transactions now, besides the gateway's own.
    in_use: RwLock<Vec<Arc<Handle>>>,
}

struct Coordinator {
    node: Arc<Handle>,
    busy_percent: Arc<AtomicU32>,
}

impl Coordinators {
    /// None stands for the gateway's own. Calls for one key meet at one coordinator, which can share or combine their work.
    pub fn choose(&self, transaction: &Transaction) -> Option<Arc<Handle>> {
        let in_use = self.in_use.read();
        if in_use.is_empty() {
            return None;
        }
        let hash = FxBuildHasher.hash_one(transaction.fronts().next()?) as usize;
        in_use.get(hash % (in_use.len() + 1)).cloned()
    }

    pub fn running(&self) -> Vec<Arc<Handle>> {
        self.running.read().iter().map(|it| it.node.clone()).collect()
    }

    /// With the gateway's own.
    pub fn count_in_use(&self) -> usize {
        self.in_use.read().len() + 1
    }

    pub async fn wind_down(&self) {
        join_all(self.running().iter().map(|node| node.wind_down_alone())).await;
    }
}

/// A further coordinator's thread and peer port.
pub struct Place {
    runtime: runtime::Handle,
    listener: Listener,
    advertised: SocketAddr,
}

/// The coordinators have the ports that follow the gateway's own.
pub fn reserve(runtimes: Vec<runtime::Handle>, own: [SocketAddr; 2]) -> Result<Vec<Place>, Error> {
    let place = |(runtime, step): (runtime::Handle, u16)| {
        let shift = |own: SocketAddr| Some(SocketAddr::new(own.ip(), own.port().checked_add(step)?));
        let (listen, advertised) = shift(own[0]).zip(shift(own[1])).ok_or(Error::TooFewPorts)?;
        let bound = {
            let _entered = runtime.enter();
            Listener::bind(listen)
        };
        Ok(Place { runtime, listener: bound.map_err(|error| Error::Listen(listen, error))?, advertised })
    };
    runtimes.into_iter().zip(1..).map(place).collect()
}

/// Starts them once the gateway has found its ring, and then keeps choosing how many to use. They end with its run.
pub async fn run(gateway: Handle, places: Vec<Place>, mut config: Config, settings: Settings) {
    let ring = loop {
        let Some(snapshot) = gateway.inspect().await else { return };
        config.seeds = way_back::of(&snapshot.report);
        if gateway.identity().ring != 0 && !config.seeds.is_empty() {
            break RingId(gateway.identity().ring);
        }
        sleep(LOOKS_EVERY).await;
    };
    // Between them, they hold about as much as the gateway's own coordinator.
    config.tuning.read_memory_bytes /= places.len();
    config.tuning.largest_read_bytes /= 4 * places.len();
    tokio::spawn(share_contacts(gateway.clone()));
    for Place { runtime, listener, advertised } in places {
        let config = Config { address: advertised, ..config.clone() };
        runtime.spawn(coordinate(gateway.clone(), listener, config, ring, settings.clone()));
    }
    let (own_percent, coordinators) = (measure_this_thread(), &gateway.coordinators);
    let mut demand = Demand { wanted: 1, calm_since: Instant::now() };
    loop {
        sleep(LOOKS_EVERY).await;
        let running = coordinators.running.read();
        let fit = Vec::from_iter(running.iter().filter(|it| may_stand_in(&it.node, &gateway)));
        let percents = [&own_percent].into_iter().chain(fit.iter().map(|it| &it.busy_percent));
        demand.note(Instant::now(), &Vec::from_iter(percents.map(|it| it.load(Relaxed))));
        *coordinators.in_use.write() = fit[..demand.wanted - 1].iter().map(|it| it.node.clone()).collect();
    }
}

/// Only the gateway's own coordinator follows the names of its seeds, so it leads the others back to a ring that has moved.
async fn share_contacts(gateway: Handle) {
    while let Some(snapshot) = gateway.inspect().await {
        let contacts = way_back::of(&snapshot.report);
        for node in gateway.coordinators.running().iter().filter(|_| !contacts.is_empty()) {
            node.set_seeds(contacts.clone()).await;
        }
        sleep(SHARES_CONTACTS_EVERY).await;
    }
}

/// Answers name the gateway's ring and era, whichever coordinator has got them.
fn may_stand_in(node: &Handle, gateway: &Handle) -> bool {
    let (its, own) = (node.identity(), gateway.identity());
    (its.ring, its.term) == (own.ring, own.term)
        && node.unfitness().is_none()
        && node.transport.call_backs.verdict().is_none()
}

/// Whatever ends a coordinator, such as a recovery, also makes the gateway start again, and with it all its coordinators.
async fn coordinate(gateway: Handle, listener: Listener, config: Config, ring: RingId, settings: Settings) {
    pace::ignore_port_threads();
    let (address, trust) = (config.address, gateway.meters.trust.clone());
    let addresses = Addresses {
        listen: listener.address(),
        advertise: Some(address.into()),
        ..settings.addresses.clone()
    };
    let transport =
        Transport::start(ConnectionGate::new(listener, Port::Peers, trust.clone()), address, false);
    let (storage, meters) =
        (Storage::of_gateway(GatewayStore::default()), Meters::new(Default::default(), trust));
    let surroundings = Surroundings::recall(None);
    let (driver, node) = match Driver::start(
        config,
        Some(ring),
        &settings,
        &surroundings,
        storage,
        transport,
        meters.into(),
    ) {
        Ok(started) => started,
        Err(error) => return tracing::warn!("cannot start the coordinator at {address}: {error}"),
    };
    keep_driver_informed(&node, &settings, None);
    tokio::spawn(reachability::watch(node.clone(), addresses));
    let (node, running) = (Arc::new(node), &gateway.coordinators.running);
    running.write().push(Coordinator { node: node.clone(), busy_percent: measure_this_thread() });
    let stop = driver.run().await.map(|(stop, _)| stop);
    tracing::info!(?stop, "the coordinator at {address} has stopped");
    running.write().retain(|it| !Arc::ptr_eq(&it.node, &node));
}

/// Gives the percentage of the time for which the thread has lately been busy.
fn measure_this_thread() -> Arc<AtomicU32> {
    let percent = Arc::<AtomicU32>::default();
    let published = percent.clone();
    tokio::spawn(async move {
        loop {
            let (began, before) = (Instant::now(), pace::time_runnable());
            sleep(LOOKS_EVERY).await;
            let share = pace::time_runnable().saturating_sub(before).div_duration_f32(began.elapsed());
            published.store((100.0 * share) as u32, Relaxed);
        }
    });
    percent
}

/// How many coordinators the load needs.
struct Demand {
    wanted: usize,
    calm_since: Instant,
}

impl Demand {
    /// `percents` says how busy each is that may be used, in the order in which they are.
    fn note(&mut self, now: Instant, percents: &[u32]) {
        self.wanted = self.wanted.min(percents.len());
        let used = &percents[..self.wanted];
        if used.iter().any(|&percent| percent >= TOO_BUSY) {
            self.wanted = percents.len().min(self.wanted + 1);
            self.calm_since = now;
        } else if used.iter().sum::<u32>() >= CALM * (self.wanted as u32 - 1) {
            self.calm_since = now;
        } else if now - self.calm_since >= CALM_FOR {
            self.wanted -= 1;
            self.calm_since = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn as_many_are_used_as_the_load_needs() {
        let mut now = Instant::now();
        let mut demand = Demand { wanted: 1, calm_since: now };
        let mut wanted_after = |span: Duration, load: u32, running: usize| {
            for _ in 0..span.div_duration_f32(LOOKS_EVERY) as usize {
                let each = (load / demand.wanted as u32).min(100);
                let percent = |place| if place < demand.wanted { each } else { 1 };
                now += LOOKS_EVERY;
                demand.note(now, &Vec::from_iter((0..running).map(percent)));
            }
            demand.wanted
        };
        let (second, minute) = (Duration::from_secs(1), Duration::from_secs(60));
        assert_eq!(wanted_after(minute, 70, 8), 1);
        assert_eq!(wanted_after(second, 250, 8), 4);
        assert_eq!(wanted_after(second, 0, 8), 4);
        assert_eq!(wanted_after(minute, 150, 8), 4);
        assert_eq!(wanted_after(second, 2000, 8), 8);
        assert_eq!(wanted_after(second, 2000, 3), 3);
        assert_eq!(wanted_after(minute, 0, 8), 1);
    }
}
