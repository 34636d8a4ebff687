//! The peers through which a node finds its ring again once it has no store, after a leave or after damage.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use torc_protocol::identity::RingId;
use torc_protocol::report::Report;

use crate::driver::Handle;
use crate::{Error, Settings, Surroundings};

const PEERS: usize = 16;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub struct WayBack {
    /// The only ring that the node may join, if it has lost its store without having left.
    pub ring: Option<RingId>,
    pub peers: Vec<SocketAddr>,
}

/// For a node with a blank store. Gives nothing if it is to join as its settings say.
pub fn find_way_back(
    left_behind: Vec<SocketAddr>,
    settings: &Settings,
    surroundings: &Surroundings,
) -> Result<Option<WayBack>, Error> {
    let known = surroundings.known.lock();
    if known.ring.is_some() {
        tracing::info!("joins the ring of this folder's former store; an empty folder can enter another");
        Ok(Some(WayBack { ring: known.ring, peers: known.peers.clone() }))
    } else if !settings.addresses.seeds.is_empty() {
        Ok(None)
    } else if !left_behind.is_empty() {
        tracing::info!("joins the ring that this folder's node once left; an empty folder can enter another");
        Ok(Some(WayBack { ring: None, peers: left_behind }))
    } else {
        Err(Error::NoRing)
    }
}

/// Those most likely to stay come first.
pub fn of(report: &Report) -> Vec<SocketAddr> {
    let mut contacts = Vec::from_iter(&report.contacts);
    contacts.sort_by_key(|contact| (contact.suspected, contact.leaving));
    contacts.iter().take(PEERS).map(|contact| contact.peer.address).collect()
}

/// Notes new peers whenever that would double the live ones, so a calm ring writes nothing.
pub fn note(ring: RingId, report: &Report, surroundings: &Surroundings) {
    let mut known = surroundings.known.lock();
    let live = || report.contacts.iter().filter(|contact| !contact.suspected);
    let still_live = live().filter(|contact| known.peers.contains(&contact.peer.address)).count();
    if known.ring != Some(ring) || 2 * still_live < live().count().min(PEERS) {
        (known.ring, known.peers) = (Some(ring), of(report));
    }
}

/// The driver makes the first note, as soon as the node belongs to a ring. This keeps it up to date.
pub async fn keep(node: Handle, surroundings: Arc<Surroundings>) {
    let mut pause = FIRST_PAUSE;
    while let Some(snapshot) = node.inspect().await {
        if let Some(ring) = snapshot.report.ring_config.and_then(|config| config.ring) {
            note(ring, &snapshot.report, &surroundings);
            pause = LONGEST_PAUSE.min(pause * 2);
        }
        drop(snapshot);
        surroundings.save_in_background().await;
        sleep(pause).await;
    }
}
