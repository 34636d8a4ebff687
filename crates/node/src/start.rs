//! The beginning of one run of a node: its ports, its store, and the tasks that go on beside the driver.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::prctl::{get_thp_disable, set_thp_disable};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, sleep_until};
use torc_protocol::config::Config;
use torc_protocol::location_in_views;
use torc_storage::{CacheLimit, DiskStore, Folder, Scrubber, Sizes, Syncer};

use crate::driver::{Driver, Handle, Storage};
use crate::gate::{ConnectionGate, PlainEntrance, Port, Trust};
use crate::gateway_store::GatewayStore;
use crate::listener::Listener;
use crate::meters::Meters;
use crate::seeds::Seeds;
use crate::threads::PortThreads;
use crate::transport::Transport;
use crate::way_back::{WayBack, find_way_back};
use crate::{
    Error, Role, Settings, Surroundings, client_port, coordinators, drill_file, health_log, memory, restart,
    way_back,
};

const TIDY_EVERY: Duration = Duration::from_secs(5);
const SCRUB_EVERY: Duration = Duration::from_secs(4);
const READ_WALL_CLOCK_EVERY: Duration = Duration::from_secs(1);
const MEASURE_LINK_OVER: Duration = Duration::from_secs(2);

pub struct Started {
    pub driver: Driver,
    pub node: Handle,
    /// A gateway has none.
    pub syncer: Option<Syncer>,
    /// To drop this closes the client port.
    pub open_port: oneshot::Sender<()>,
}

/// Opens both ports and the data folder, and starts every task but the driver's. A gateway brings its rows.
pub async fn start(
    settings: &Settings,
    surroundings: &Arc<Surroundings>,
    gateway: &GatewayStore,
    threads: &PortThreads,
) -> Result<Started, Error> {
    let addresses = &settings.addresses;
    let listen = |address| Listener::bind(address).map_err(|error| Error::Listen(address, error));
    let peers = threads.for_peers(|| listen(addresses.listen))?;
    let clients = threads.for_clients(|| listen(addresses.client))?;
    let advertised = addresses.advertised(peers.address(), clients.address(), surroundings).await?;
    let places = coordinators::reserve(threads.of_coordinators(), [peers.address(), advertised.peer])?;
    let is_new = !settings.has_run_before() && !surroundings.is_restart();
    let mut seeds = Seeds::resolve(addresses, advertised.peer, is_new).await?;
    let open = |file| Trust::open(file, addresses.own_ips(advertised), settings.data(), surroundings);
    let trust = settings.invitation.as_deref().map(open).transpose().map_err(Error::Invitation)?;
    let plain = threads
        .for_clients(|| PlainEntrance::open(&settings.plain_clients, clients.address(), trust.as_ref()))?;
    let plain_certificate = plain.certificate.clone();

    let mut config = Config {
        address: advertised.peer,
        client_address: advertised.client,
        location: settings.location.clone(),
        is_gateway: settings.is_gateway(),
        found_with_replicas: None,
        seeds: seeds.current(),
        tuning: settings.tuning.clone(),
    };
    let mut former_ring = None;
    let mut cache = None;
    let (syncer, is_joining, storage) = match &settings.role {
        Role::Member { data } => {
            let store = open_store(data, Sizes::for_memory(memory::budget(settings.memory)))?;
            let left_behind = store.former_peers().map_err(|error| Error::Data(data.into(), error))?;
            if store.is_blank()
                && let Some(WayBack { ring, peers }) = find_way_back(left_behind, settings, surroundings)?
            {
                seeds.add(peers);
                (config.seeds, former_ring) = (seeds.current(), ring);
            }
            if settings.is_site_assumed {
                recall_site(&mut config, surroundings, &store);
            }
            cache = Some(store.cache_limit());
            tokio::spawn(keep_scrubbing(store.scrubber(), settings.scrub_rate));
            (Some(store.syncer()), store.is_blank(), Storage::of_member(store, data))
        }
        Role::Gateway { .. } => (None, false, Storage::of_gateway(gateway.clone())),
    };
    surroundings.known.lock().site = Some(config.location.site.to_string());
    surroundings.save();
    let peers = ConnectionGate::new(peers, Port::Peers, trust.clone());
    let transport = threads.for_peers(|| Transport::start(peers, advertised.peer, is_joining));
    let mut meters = Meters::new(settings.data().map(Into::into).unwrap_or_default(), trust.clone());
    meters.plain_certificate = plain_certificate.clone();
    let (driver, node) = Driver::start(
        config.clone(),
        former_ring,
        settings,
        surroundings,
        storage,
        transport,
        meters.into(),
    )?;

    tracing::info!(peers = %advertised.peer, clients = %advertised.client, "listening");
    let clients = ConnectionGate::new(clients, Port::Clients, trust.clone())
        .with(plain)
        .spread_over(threads.of_connections());
    let (open_port, closing) = oneshot::channel();
    let serving = client_port::serve(clients, node.clone(), settings.keeps_clients_when_sick, closing);
    threads.for_clients(|| drop(tokio::spawn(serving)));
    tokio::spawn(seeds.follow(node.clone()));
    tokio::spawn(way_back::keep(node.clone(), surroundings.clone()));
    if let Some(file) = settings.drill_file.clone() {
        tokio::spawn(drill_file::follow(file, node.clone(), settings.tuning.copy_bandwidth));
    }
    tokio::spawn(health_log::run(node.clone(), settings.expected_replicas));
    tokio::spawn(keep_tidy(node.clone(), syncer.clone(), settings.release_memory));
    keep_driver_informed(&node, settings, cache);
    if !places.is_empty() {
        tokio::spawn(coordinators::run(node.clone(), places, config, settings.clone()));
    }
    if let Some(trust) = trust {
        tokio::spawn(trust.keep_up());
    }
    if let Some(certificate) = plain_certificate {
        tokio::spawn(certificate.keep_up());
    }
    Ok(Started { driver, node, syncer, open_port })
}

/// Starts the tasks that tell the driver of its machine.
pub fn keep_driver_informed(node: &Handle, settings: &Settings, cache: Option<CacheLimit>) {
    let budget = memory::budget(settings.memory);
    tokio::spawn(memory::keep_within(budget, node.clone(), cache, settings.release_memory));
    tokio::spawn(follow_wall_clock(node.clone(), settings.clone()));
    tokio::spawn(follow_link_use(node.clone()));
    tokio::spawn(keep_vitals_fresh(node.clone()));
}

/// The protocol answers a peer's enquiry by itself, with the vitals that it was last given.
async fn keep_vitals_fresh(node: Handle) {
    while node.refresh_vitals().await.is_some() {
        sleep_until(node.meters.client_history.end_of_interval().into()).await;
    }
}

async fn follow_wall_clock(node: Handle, settings: Settings) {
    loop {
        sleep(READ_WALL_CLOCK_EVERY).await;
        node.note_wall_clock(settings.wall_clock()).await;
    }
}

async fn follow_link_use(node: Handle) {
    loop {
        sleep(MEASURE_LINK_OVER).await;
        node.measure_link().await;
    }
}

async fn keep_scrubbing(mut scrubber: Scrubber, bytes_per_second: u64) {
    loop {
        sleep(SCRUB_EVERY).await;
        let step = move || {
            scrubber.step(bytes_per_second.saturating_mul(SCRUB_EVERY.as_secs()));
            scrubber
        };
        let Ok(rested) = spawn_blocking(step).await else { return };
        scrubber = rested;
    }
}

async fn keep_tidy(node: Handle, syncer: Option<Syncer>, release_memory: fn()) {
    let shuns_huge_pages = get_thp_disable().unwrap_or(true);
    loop {
        sleep(TIDY_EVERY).await;
        if let Some(syncer) = syncer.clone() {
            _ = spawn_blocking(move || syncer.measure_room()).await;
        }
        let is_quiet = node.tidy().await;
        // Transparent huge pages would undo the release of memory, since one touch brings a whole page back.
        _ = set_thp_disable(is_quiet || shuns_huge_pages);
        if is_quiet {
            release_memory();
        }
    }
}

/// A renewed invitation need not name the site again. A folder from before disk format 13 has it only in its views.
fn recall_site(config: &mut Config, surroundings: &Surroundings, store: &DiskStore) {
    match surroundings.last_site().map(Into::into).or_else(|| Some(location_in_views(store)?.site)) {
        Some(site) => config.location.site = site,
        None => tracing::warn!(
            "no site was given; if other nodes name theirs, this one makes a new site, {:?}",
            config.location.site
        ),
    }
}

pub(crate) fn open_store(data: &Path, sizes: Sizes) -> Result<DiskStore, Error> {
    Folder::claim(data)
        .and_then(|folder| DiskStore::open_with(folder.restarting_with(restart::in_place), sizes))
        .map_err(|error| Error::Data(data.into(), error))
}
