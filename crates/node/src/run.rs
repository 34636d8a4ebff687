//! A node's life, from its settings to its exit.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::prctl::{get_thp_disable, set_thp_disable};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use torc_protocol::Stop;
use torc_storage::{DiskStore, Folder, OpenError, Syncer};

use crate::door::{Door, Port, Trust};
use crate::driver::{Driver, Handle};
use crate::listener::Listener;
use crate::meters::Meters;
use crate::{Settings, client_port, drill_file, lookout, pace};

/// Lets the last answers and farewells reach their sockets.
const PARTING_TIME: Duration = Duration::from_millis(100);
/// After SIGINT, for the commits in hand. One that is abandoned keeps its keys locked until others notice.
const WINDING_DOWN_TIME: Duration = Duration::from_millis(500);
const TIDY_EVERY: Duration = Duration::from_secs(5);
const READ_WALL_CLOCK_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("peers cannot dial {0}; give --listen one of this machine's own addresses")]
    Undialable(SocketAddr),
    #[error("{0} cannot be reached from the --listen address: one is IPv4 and the other IPv6")]
    OtherFamily(SocketAddr),
    #[error(
        "{0} is not a loopback address, and traffic would be plain text; give --invitation, or --insecure"
    )]
    Exposed(SocketAddr),
    #[error(transparent)]
    Invitation(anyhow::Error),
    #[error("this node has no data yet: give --found to start a new ring, or --join to enter one")]
    NoRing,
    #[error(
        "this node's data was damaged and set aside; give --join, since --found would start a second ring"
    )]
    FoundAfterDamage,
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
    #[error("cannot use the data folder {0}")]
    Data(PathBuf, #[source] OpenError),
    #[error("{0} belongs to another ring than this node's data; correct --join, or use an empty folder")]
    ForeignRing(SocketAddr),
    #[error(
        "a copy of this data folder is already running at {0}, so this node has stopped; nothing was lost. \
         To move the node here, stop the other one first. To run both, give this one an empty folder"
    )]
    AnotherRun(SocketAddr),
    #[error("cannot set up the process")]
    Process(#[from] io::Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// SIGINT: the node keeps its place, and is expected back.
    Interrupted,
    /// SIGTERM: others now hold everything that it held.
    HandedOver,
    /// SIGTERM, but nobody could take its segments, so its data is still needed.
    NobodyToTakeOver,
}

/// Runs a node on the calling thread until a signal ends it.
pub fn run(settings: Settings) -> Result<Ending, Error> {
    settings.check()?;
    allow_many_sockets()?;
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    // Looking at the sockets is a system call, and is better left until the work in hand is done.
    let runtime = pace::install(runtime.event_interval(1024).enable_all()).build()?;
    let (ending, syncer) = runtime.block_on(serve(settings))?;
    // The sockets close first, so that nobody waits on them while the disk takes its time.
    drop(runtime);
    syncer.sync();
    Ok(ending)
}

async fn serve(mut settings: Settings) -> Result<(Ending, Syncer), Error> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    // Once this is caught, a limit on the size of files is an error like any other full disk.
    let _file_too_large = signal(SignalKind::from_raw(Signal::SIGXFSZ as i32))?;

    let open = |file| Trust::open(file, settings.own_addresses(), &settings.data);
    let trust = settings.invitation.as_deref().map(open).transpose().map_err(Error::Invitation)?;
    let config = &mut settings.config;
    let listen = |address, port| match Listener::bind(address) {
        Ok(listener) => Ok(Door::new(listener, port, trust.clone())),
        Err(error) => Err(Error::Listen(address, error)),
    };
    let (peers, clients) =
        (listen(config.address, Port::Peers)?, listen(config.client_address, Port::Clients)?);
    (config.address, config.client_address) = (peers.address(), clients.address());
    if config.client_address.ip().is_unspecified() {
        config.client_address.set_ip(config.address.ip());
    }

    let store = open_store(&settings)?;
    let syncer = store.syncer();
    let meters = Arc::new(Meters::new(settings.data.clone(), trust.clone()));
    let (driver, node) = Driver::start(settings.config.clone(), settings.wall_clock(), store, peers, meters)?;
    tracing::info!(peers = %settings.config.address, clients = %settings.config.client_address, "listening");
    tokio::spawn(client_port::serve(clients, node.clone()));
    if let Some(file) = settings.drill_file.clone() {
        tokio::spawn(drill_file::follow(file, node.clone(), settings.config.tuning.copy_bandwidth));
    }
    tokio::spawn(lookout::keep_watch(node.clone()));
    tokio::spawn(keep_tidy(node.clone(), settings.release_memory));
    tokio::spawn(follow_wall_clock(node.clone(), settings.clone()));
    if let Some(trust) = trust {
        tokio::spawn(trust.keep_up());
    }
    // A task of its own, because waking the future that the runtime blocks on costs a system call.
    let mut driving = tokio::spawn(driver.run());

    let ending = loop {
        tokio::select! {
                    _ = interrupt.recv() => {
                        _ = timeout(WINDING_DOWN_TIME, node.wind_down()).await;
                        sleep(PARTING_TIME).await;
                        break Ok(Ending::Interrupted);
                    }
                    _ = terminate.recv() => {
                        tracing::info!("handing over; SIGINT stops at once");
                        node.leave().await;
                    }
                    stop = &mut driving => {
                        sleep(PARTING_TIME).await;
                        break match stop.expect("the protocol broke one of its invariants") {
                            Stop::HandedOver => Ok(Ending::HandedOver),
                            Stop::NobodyToTakeOver => Ok(Ending::NobodyToTakeOver),
                            Stop::ForeignRing(seed) => Err(Error::ForeignRing(seed)),
        Stop::AnotherRun(address) => Err(Error::AnotherRun(address)),
                        };
                    }
                }
    };
    Ok((ending?, syncer))
}

async fn follow_wall_clock(node: Handle, settings: Settings) {
    loop {
        sleep(READ_WALL_CLOCK_EVERY).await;
        node.note_wall_clock(settings.wall_clock()).await;
    }
}

async fn keep_tidy(node: Handle, release_memory: fn()) {
    let shuns_huge_pages = get_thp_disable().unwrap_or(true);
    loop {
        sleep(TIDY_EVERY).await;
        let is_quiet = node.tidy().await;
        // One touch of a huge page would bring all of it back.
        _ = set_thp_disable(is_quiet || shuns_huge_pages);
        if is_quiet {
            release_memory();
        }
    }
}

fn open_store(settings: &Settings) -> Result<DiskStore, Error> {
    let store = Folder::claim(&settings.data).and_then(DiskStore::open);
    let store = store.map_err(|error| Error::Data(settings.data.clone(), error))?;
    if store.is_blank() {
        if store.replaces_damaged() && settings.config.seeds.is_empty() {
            return Err(Error::FoundAfterDamage);
        }
        if !settings.names_a_ring() {
            return Err(Error::NoRing);
        }
    }
    Ok(store)
}

/// The usual soft limit of 1,024 descriptors is less than a large ring's peers.
fn allow_many_sockets() -> io::Result<()> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?)
}
