//! The trial of promise 3: kills a node that is coordinating commits, and times how long their keys stay stuck.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};
use torc_checker::{Key, Outcome, Read, Request, Span, Step, Time};

use crate::load::Load;
use torc_cluster::{Id, Ring};

pub const PROMISED: Duration = Duration::from_secs(10);
const WRITERS: usize = 6;
const KEYS_PER_COMMIT: usize = 3;
const RUN_UP: Duration = Duration::from_millis(300);

pub struct Trial {
    /// The commits whose outcome the kill left unknown.
    pub in_flight: usize,
    /// From the kill until every key had been read and written through other nodes, if that ever happened.
    pub recovery: Option<Duration>,
}

/// Leaves the victim dead.
pub async fn trial(ring: &mut Ring, victim: Id, load: &Arc<Load>, timeout: Duration) -> Result<Trial> {
    let coordinator = ring.nodes[victim].client;
    let writers = join_all((0..WRITERS).map(|_| write_until_cut_off(load, coordinator)));
    let kill = async {
        sleep(RUN_UP).await;
        let killed = (Instant::now(), load.now());
        ring.kill(&[victim]).await.map(|()| killed)
    };
    let (last_commits, (killed_at, killed_in_history)) = tokio::try_join!(async { Ok(writers.await) }, kill)?;
    let in_flight = last_commits.into_iter().flatten().filter(|began| *began < killed_in_history).count();

    let deadline = killed_at + timeout.max(PROMISED);
    let recovered = try_join_all(load.cells().iter().map(|key| read_and_write(load, key, deadline))).await;
    Ok(Trial { in_flight, recovery: recovered.ok().map(|_| killed_at.elapsed()) })
}

/// Returns when its last commit began, if that one's outcome is unknown.
async fn write_until_cut_off(load: &Arc<Load>, coordinator: SocketAddr) -> Option<Time> {
    let mut client = load.client();
    client.connect_to(coordinator).await;
    loop {
        let request =
            Request::of(load.cells().sample(&mut rand::rng(), KEYS_PER_COMMIT).map(|key| load.put(key)));
        let operation = client.call(request).await?;
        if operation.outcome == Outcome::Unknown {
            return Some(operation.began);
        }
    }
}

async fn read_and_write(load: &Arc<Load>, key: &Key, deadline: Instant) -> Result<()> {
    let mut client = load.client();
    client.insist(deadline, || Request::of([Step::Read(Read::of(Span::key(key)))])).await?;
    client.insist(deadline, || Request::of([load.put(key)])).await.map(drop)
}
