//! Collects the ring's topology over the peer protocol, for browsers that can reach only this node.
//!
//! Nothing is asked while nobody watches. All watchers share one result, which is kept for a time that grows with the
//! ring, so no number of them costs more than 100 reports a second.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use torc_topology::Topology;

use super::picture;
use crate::client_port::relay;
use crate::driver::Handle;

const SHORTEST_LIFETIME: Duration = Duration::from_secs(2);
const LIFETIME_PER_REPORT: Duration = Duration::from_millis(10);

pub struct Cached {
    pub topology: Topology,
    /// The topology as JSON for the page.
    pub picture: Bytes,
    lifetime: Duration,
    keyless: OnceLock<Keyless>,
}

/// What a monitor gets.
#[derive(Clone)]
pub struct Keyless {
    pub reports: Bytes,
    pub picture: Bytes,
}

impl Cached {
    fn of(topology: Topology, lifetime: Duration) -> Self {
        let picture = picture::of(&topology, lifetime).to_string().into();
        Self { topology, picture, lifetime, keyless: OnceLock::new() }
    }

    /// The first call takes too long for the node's own thread.
    fn keyless(&self) -> &Keyless {
        self.keyless.get_or_init(|| {
            let reports = self.topology.keyless_reports();
            let topology = Topology::from_keyless_reports(&reports).expect("they have just been written");
            let topology = Topology { leaps: self.topology.leaps.clone(), ..topology };
            Keyless { reports: reports.into(), picture: Self::of(topology, self.lifetime).picture }
        })
    }
}

#[derive(Clone)]
pub struct TopologyCache {
    wanted: Arc<Notify>,
    recent: watch::Receiver<Option<Arc<Cached>>>,
}

impl TopologyCache {
    pub fn start(node: Handle) -> Self {
        let (wanted, (publish, recent)) = (Arc::new(Notify::new()), watch::channel(None));
        // A task of its own, so that a watcher who hangs up cannot make the collection begin anew.
        tokio::spawn(collect_on_demand(node, wanted.clone(), publish));
        Self { wanted, recent }
    }

    /// `None` once the node has stopped.
    pub async fn recent(mut self) -> Option<Arc<Cached>> {
        if self.recent.borrow().is_none() {
            self.wanted.notify_one();
        }
        self.recent.wait_for(Option::is_some).await.ok()?.clone()
    }

    pub async fn keyless(self) -> Option<Keyless> {
        let cached = self.recent().await?;
        spawn_blocking(move || cached.keyless().clone()).await.ok()
    }
}

async fn collect_on_demand(node: Handle, wanted: Arc<Notify>, publish: watch::Sender<Option<Arc<Cached>>>) {
    loop {
        wanted.notified().await;
        let Some(own) = node.inspect().await else { return };
        let topology =
            Topology::take(own.report, |contact| relay::report_of(node.clone(), contact.peer.address)).await;
        let topology = Topology { leaps: node.leaps(), ..topology };
        let lifetime = SHORTEST_LIFETIME.max(LIFETIME_PER_REPORT * topology.reports as u32);
        let Ok(cached) = spawn_blocking(move || Cached::of(topology, lifetime)).await else { return };
        publish.send_replace(Some(Arc::new(cached)));
        sleep(lifetime).await;
        // Those who asked during the collection have had their answer.
        wanted.notified().now_or_never();
        let stale = publish.send_replace(None);
        spawn_blocking(|| drop(stale));
    }
}
