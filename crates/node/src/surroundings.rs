//! What a node last knew of its surroundings, so that a restart does not depend on them.
//!
//! A running node is not disturbed if its names stop resolving, or its invitation's file goes bad. It may have to restart at any
//! time, though, and the ring may then need it. So it keeps the last good values in its folder, outside the store.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, io};

use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::task::spawn_blocking;
use torc_protocol::identity::RingId;
use torc_tls::{Certificate, Invitation};

use crate::{checksummed, restart};

const FILE: &str = "SURROUNDINGS";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Known {
    /// Where the advertised names have pointed.
    pub names: BTreeMap<String, SocketAddr>,
    /// The text of the invitation in use.
    pub invitation: Option<String>,
    /// The revocations in force, which have a file of their own if there is a folder.
    #[serde(skip)]
    pub revocations: Option<String>,
    pub ring: Option<RingId>,
    pub peers: Vec<SocketAddr>,
    #[serde(deserialize_with = "unless_ended")]
    pub site: Option<String>,
    /// When the permit to found was created, if the ring was founded in this folder.
    #[serde(deserialize_with = "unless_ended")]
    pub birth_at_founding: Option<u64>,
}

/// The file of an earlier release may end before this field.
fn unless_ended<'de, D: Deserializer<'de>, T: Deserialize<'de>>(rest: D) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(rest).unwrap_or_default())
}

pub struct Surroundings {
    file: Option<PathBuf>,
    pub(crate) known: Mutex<Known>,
    saved: Mutex<Known>,
    is_restart: AtomicBool,
    /// The last good certificate of a gateway's plain clients, for the next run in this process.
    pub(crate) plain_certificate: Mutex<Option<Certificate>>,
}

impl Surroundings {
    /// Without a folder, they last as long as the process.
    pub fn recall(data: Option<&Path>) -> Arc<Self> {
        let file = data.map(|data| data.join(FILE));
        let known = file.as_ref().and_then(|file| checksummed::decode(&fs::read(file).ok()?));
        let known: Known = known.unwrap_or_default();
        let is_restart = restart::has_restarted().into();
        Arc::new(Self {
            file,
            saved: known.clone().into(),
            known: known.into(),
            is_restart,
            plain_certificate: Mutex::default(),
        })
    }

    pub fn last_site(&self) -> Option<String> {
        self.known.lock().site.clone()
    }

    /// Whether the node has started this run by itself, so that nobody is there to read an error.
    pub(crate) fn is_restart(&self) -> bool {
        self.is_restart.load(Relaxed)
    }

    pub(crate) fn note_restart(&self) {
        self.is_restart.store(true, Relaxed);
    }

    /// Uses the invitation in `file`, or else the last good one. A restart tries the last good one first, since only a
    /// person may move a node to another authority.
    pub fn with_invitation<T>(
        &self,
        file: &Path,
        accept: impl Fn(Invitation) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let last_good = self.known.lock().invitation.clone();
        let of_last_run = || accept(Invitation::parse(last_good.as_ref()?).ok()?).ok();
        if self.is_restart()
            && let Some(accepted) = of_last_run()
        {
            return Ok(accepted);
        }
        let renewed =
            |invitation: Invitation| invitation.with_news_in(last_good.as_deref().unwrap_or_default());
        Invitation::read(file).and_then(renewed).and_then(&accept).or_else(|error| of_last_run().ok_or(error))
    }

    /// The folder must have been claimed. A disk that is full or broken does not stop the node here.
    pub(crate) fn save(&self) {
        let (Some(file), mut saved) = (&self.file, self.saved.lock()) else { return };
        let known = Known { revocations: None, ..self.known.lock().clone() };
        if known != *saved {
            match torc_tls::files::write(file, &checksummed::encode(&known)) {
                Ok(()) => *saved = known,
                Err(error) => tracing::warn!("{error:#}"),
            }
        }
    }

    pub(crate) async fn save_in_background(self: &Arc<Self>) {
        let surroundings = self.clone();
        _ = spawn_blocking(move || surroundings.save()).await;
    }

    /// A node that has left keeps no copy of its key, and may join any ring.
    pub(crate) fn forget(&self) -> io::Result<()> {
        self.file.iter().filter(|file| file.exists()).try_for_each(fs::remove_file)
    }
}
