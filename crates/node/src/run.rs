//! A node's life, from its settings to its exit.

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::Signal;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use torc_etcd_api::{Backend, has_errands};
use torc_protocol::Stop;
use torc_storage::Syncer;

use crate::driver::Handle;
use crate::gateway_store::GatewayStore;
use crate::retirement::NODE_IS_GONE;
use crate::seeds::warn_of;
use crate::signals::Signals;
use crate::start::{Started, start};
use crate::threads::{PortThreads, new_runtime};
use crate::{Error, Role, Settings, Surroundings, reachability, way_back};

/// Lets the last answers to clients and the last packets to peers reach their sockets.
const PARTING_TIME: Duration = Duration::from_millis(100);
/// After SIGINT, for the commits in hand. One that is abandoned keeps its keys locked until others notice.
const WINDING_DOWN_TIME: Duration = Duration::from_millis(500);
/// A node has to stop within a second, so this is all that it gives the withdrawals of cancelled locks.
const ERRANDS_TIME: Duration = Duration::from_millis(200);
/// After SIGINT, for the checkpoint in hand. The next start repeats one that is cut short.
const CLOSING_TIME: Duration = Duration::from_millis(250);
/// A gateway has nothing to hand over, but the requests in hand.
const DRAINING_TIME: Duration = Duration::from_secs(5);
/// A shutdown sends SIGTERM to every process. A launcher has this long to answer its own by stopping its nodes.
const WAIT_FOR_LAUNCHER: Duration = Duration::from_secs(8);
const START_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// SIGINT: the node keeps its place, and is expected back. A gateway ends like this after either signal.
    Interrupted,
    /// SIGTERM or `torc retire`: others now hold everything that it held, and its own copy is wiped.
    HandedOver,
    /// SIGTERM, but nobody could take its segments, or too few have heard it resign as a witness. Its folder is still needed.
    NobodyToTakeOver,
}

/// Who has told the node to leave.
#[derive(Clone, Copy, PartialEq)]
enum Leave {
    Signalled,
    /// By `torc retire`, which can take it back. Nobody is at the machine, so a node that cannot leave goes on running.
    Ordered,
}

/// How one run ended.
enum Outcome {
    Ended(Ending),
    /// It has handed everything over, to a ring that has members at these addresses.
    Left {
        peers: Vec<SocketAddr>,
    },
    /// Its advertised host name points elsewhere now. The ring learns a new address only from a new run.
    Moved,
    /// Its machine has been restored from a snapshot. The next run finds its boot token void, as after a reboot.
    Restored,
    /// A recovery has changed its era or released it, or a leave was cut short. Nothing in its memory may outlive that.
    Restarted,
}

/// Runs a node on the calling thread until a signal ends it. The store may then still be closing, so the process must end without
/// running its exit handlers, which would make RocksDB abort.
pub fn run(settings: Settings) -> Result<Ending, Error> {
    settings.check()?;
    allow_many_sockets()?;
    let mut signals = Signals::catch()?;
    let mut leave = None;
    let surroundings = Surroundings::recall(settings.data());
    let gateway = match &settings.role {
        Role::Gateway { data: Some(data) } => GatewayStore::open(data)?,
        _ => GatewayStore::default(),
    };
    loop {
        let runtime = new_runtime()?;
        let threads = if settings.is_gateway() {
            PortThreads::of_gateway(settings.coordinators.get())?
        } else {
            PortThreads::default()
        };
        let (outcome, syncer) = runtime.block_on(serve(
            &settings,
            &surroundings,
            &gateway,
            &threads,
            &mut signals,
            &mut leave,
        ))?;
        // The sockets close first, so that nobody waits on them while the disk takes its time.
        if matches!(outcome, Outcome::Ended(Ending::Interrupted)) {
            // The scrubber's step may take seconds.
            runtime.shutdown_background();
        } else {
            drop(runtime);
        }
        drop(threads);
        syncer.iter().for_each(Syncer::sync);
        gateway.sync();
        match outcome {
            Outcome::Ended(Ending::Interrupted) => {
                let (sender, closed) = mpsc::channel::<()>();
                thread::Builder::new().name("close".into()).spawn(move || drop((syncer, sender)))?;
                _ = closed.recv_timeout(CLOSING_TIME);
                return Ok(Ending::Interrupted);
            }
            Outcome::Ended(ending) => return Ok(ending),
            Outcome::Left { peers } => {
                let (syncer, data) = syncer.zip(settings.data()).expect("only a member leaves");
                let forgotten = surroundings.forget().map_err(Into::into);
                forgotten
                    .and_then(|()| syncer.wipe(&peers))
                    .map_err(|error| Error::Wipe(data.into(), error))?;
                return Ok(Ending::HandedOver);
            }
            Outcome::Moved | Outcome::Restored | Outcome::Restarted => surroundings.note_restart(),
        }
    }
}

/// A node that is asked to leave goes on doing so in its next run.
async fn serve(
    settings: &Settings,
    surroundings: &Arc<Surroundings>,
    gateway: &GatewayStore,
    threads: &PortThreads,
    signals: &mut Signals,
    leave: &mut Option<Leave>,
) -> Result<(Outcome, Option<Syncer>), Error> {
    let Started { driver, node, syncer, open_port } = tokio::select! {
        biased;
        started = start_patiently(settings, surroundings, gateway, threads, &mut signals.terminate) => match started? {
            Some(started) => started,
            None => return Ok((Outcome::Ended(Ending::NobodyToTakeOver), None)),
        },
        _ = signals.interrupt.recv() => return Ok((Outcome::Ended(Ending::Interrupted), None)),
    };
    let mut moving = tokio::spawn(reachability::watch(node.clone(), settings.addresses.clone()));
    // A task of its own, because waking the future that the runtime blocks on costs a system call.
    let mut driving = tokio::spawn(driver.run());
    let mut orders = node.transport.retirement.listen();
    let mut may_move = leave.is_none();
    if leave.is_some() {
        node.leave().await;
    }

    let outcome = loop {
        tokio::select! {
            _ = signals.interrupt.recv() => {
                if settings.is_gateway() {
                    break Ok(drain(&node, open_port).await);
                }
                wind_down_after(&node, ERRANDS_TIME, has_errands).await;
                break Ok(Outcome::Ended(Ending::Interrupted));
            }
            _ = signals.terminate.recv() => {
                if settings.is_gateway() {
                    break Ok(drain(&node, open_port).await);
                }
                tracing::info!("handing over; SIGINT stops at once");
                if settings.has_launcher && timeout(WAIT_FOR_LAUNCHER, signals.interrupt.recv()).await.is_ok() {
                    wind_down_after(&node, ERRANDS_TIME, has_errands).await;
                    break Ok(Outcome::Ended(Ending::Interrupted));
                }
                (may_move, *leave) = (false, Some(Leave::Signalled));
                node.leave().await;
            }
            Some((order, reply)) = orders.recv() => {
                if settings.is_gateway() || order.node.0 != node.identity().node {
                    _ = reply.send(Err(NODE_IS_GONE.into()));
                } else if !order.leaves && *leave == Some(Leave::Signalled) {
                    _ = reply.send(Err("it has had SIGTERM, which only a restart on its machine takes back".into()));
                } else {
                    _ = reply.send(Ok(()));
                    if order.leaves && leave.is_none() {
                        tracing::info!("handing over, since the ring's operator has retired this node");
                        (may_move, *leave) = (false, Some(Leave::Ordered));
                        node.leave().await;
                    } else if !order.leaves && leave.take().is_some() {
                        tracing::info!("the operator has cancelled the retirement; starting again");
                        wind_down_after(&node, ERRANDS_TIME, has_errands).await;
                        break Ok(Outcome::Restarted);
                    }
                }
            }
            address = &mut moving, if may_move => {
                may_move = false;
                if let Ok(Some(address)) = address {
                    tracing::info!("the advertised name points to {address} now; starting again at that address");
                    // The next start does not wait as long for the name server.
                    let name = settings.addresses.advertise.as_ref();
                    surroundings.known.lock().names.extend(name.map(|name| (name.to_string(), address)));
                    wind_down_after(&node, ERRANDS_TIME, has_errands).await;
                    break Ok(Outcome::Moved);
                }
            }
            stopped = &mut driving => {
                let Some((stop, report)) = stopped.expect("the protocol broke one of its invariants") else {
                    tracing::warn!("this machine seems to have been restored from a snapshot; starting again");
                    break Ok(Outcome::Restored);
                };
                break match stop {
                    // A seat may have turned up in the very last turn.
                    Stop::HandedOver if report.seats.is_empty() => Ok(Outcome::Left { peers: way_back::of(&report) }),
                    Stop::HandedOver | Stop::NobodyToTakeOver if *leave == Some(Leave::Ordered) => {
                        tracing::warn!("nobody could take over, so this node stays; starting again");
                        *leave = None;
                        Ok(Outcome::Restarted)
                    }
                    Stop::HandedOver | Stop::NobodyToTakeOver => Ok(Outcome::Ended(Ending::NobodyToTakeOver)),
                    Stop::Restart => Ok(Outcome::Restarted),
                    Stop::Out(peer) => Err(Error::Out { peer, data: settings.data().expect("only a member is left out").into() }),
                    Stop::TwoRings(seeds) => Err(Error::TwoRings(seeds)),
                    Stop::AnotherRun(address) => Err(Error::AnotherRun(address)),
                };
            }
        }
    };
    sleep(PARTING_TIME).await;
    Ok((outcome?, syncer))
}

/// A call may take several requests, so the node refuses those only once its calls have been answered.
async fn drain(node: &Handle, open_port: oneshot::Sender<()>) -> Outcome {
    drop(open_port);
    wind_down_after(node, DRAINING_TIME, || node.meters.budget.has_passing_calls() || has_errands()).await;
    Outcome::Ended(Ending::Interrupted)
}

async fn wind_down_after(node: &Handle, patience: Duration, is_busy: impl Fn() -> bool) {
    let draining = async {
        while is_busy() {
            sleep(PARTING_TIME / 10).await;
        }
    };
    _ = timeout(patience, draining).await;
    _ = timeout(WINDING_DOWN_TIME, node.wind_down()).await;
}

/// An error ends the process only if a person has started it and may be there to act. The ring may need a node that restarts
/// by itself, or whose name server is not back yet after a power cut. Gives nothing if SIGTERM comes while it cannot start.
async fn start_patiently(
    settings: &Settings,
    surroundings: &Arc<Surroundings>,
    gateway: &GatewayStore,
    threads: &PortThreads,
    terminate: &mut Signal,
) -> Result<Option<Started>, Error> {
    let waits_out = |error: &Error| {
        surroundings.is_restart() && error.may_pass()
            || settings.has_run_before() && matches!(error, Error::Lookup(..))
    };
    let mut last_warning = String::new();
    loop {
        match start(settings, surroundings, gateway, threads).await {
            Err(error) if waits_out(&error) => {
                if std::mem::replace(&mut last_warning, error.to_string()) != last_warning {
                    warn_of(error);
                }
                if timeout(START_AGAIN_AFTER, terminate.recv()).await.is_ok() {
                    return Ok(None);
                }
            }
            started => return started.map(Some),
        }
    }
}

/// The usual soft limit of 1,024 descriptors is less than a large ring's peers.
pub fn allow_many_sockets() -> io::Result<()> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?)
}
