//! Backs the ring up while faults strike, restores each backup into a second ring, and records what that then holds.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::sync::Mutex;
use torc_cluster::Node;

use super::{CELLS, Client, LISTING, Recorder, Torc};
use crate::record::{Micros, Restore, Revision, Row, Span};

pub const PATIENCE: Duration = Duration::from_secs(60);
/// The second ring's nodes have the numbers from here on.
pub const SECOND_RING: u16 = 60_000;

/// A small ring that no fault touches.
pub struct Vault {
    pub recorder: Arc<Recorder>,
    pub torc: Torc,
    pub folder: PathBuf,
    /// Held from the start of a restore until its result has been read.
    pub turn: Mutex<()>,
    nodes: Vec<Node>,
}

impl Vault {
    pub async fn start(recorder: &Arc<Recorder>, torc: &Torc, folder: &Path) -> Result<Self> {
        let mut nodes = Vec::from_iter((0..3).map(|site| Node::new(SECOND_RING + site, site.into(), folder)));
        let founder = nodes[0].peer;
        let options = ["--replicas=3".into()];
        nodes[0].found(&torc.0, &options)?;
        nodes[0].start(&torc.0, &options)?;
        nodes[1..].iter_mut().try_for_each(|node| node.start(&torc.0, &[format!("--join={founder}")]))?;
        let vault = Self {
            recorder: recorder.clone(),
            torc: torc.clone(),
            folder: folder.to_owned(),
            turn: Mutex::new(()),
            nodes,
        };
        vault.scan(Span::prefix(CELLS)).await.context("the second ring does not serve")?;
        Ok(vault)
    }

    pub fn endpoints(&self) -> Vec<SocketAddr> {
        self.nodes.iter().map(|node| node.client).collect()
    }

    /// Those of the ring under test.
    pub fn ring_endpoints(&self) -> Vec<SocketAddr> {
        self.recorder.endpoints.lock().sample(&mut rand::rng(), 3).copied().collect()
    }

    /// A client whose calls stay out of the record.
    pub fn private_client(&self) -> Client {
        self.recorder.private().client()
    }

    async fn scan(&self, span: Span) -> Result<Vec<Row>> {
        Ok(self.private_client().only_at(self.endpoints()).scan(PATIENCE, span, 0).await?.1)
    }

    pub async fn restore(&self, source: &str, options: &[&str]) -> Result<String> {
        self.torc
            .run(&[&["restore", source, "--overwrite", "--yes"], options].concat(), &self.endpoints())
            .await
    }

    pub async fn record(
        &self,
        asked: Option<Micros>,
        until: Option<Micros>,
        revision: Revision,
    ) -> Result<()> {
        let rows = self.scan(backed_up()).await?;
        let restore = Restore { asked, until, ended: self.recorder.now(), span: backed_up(), revision, rows };
        self.recorder.record().restores.push(restore);
        Ok(())
    }

    /// A backup may fail under a fault. One that has succeeded must be restorable.
    async fn take_full_backup(&self, client: &mut Client) -> Result<()> {
        let (path, Span { start, end }) = (self.folder.join("full.backup"), backed_up());
        let (file, asked) = (path.to_str().context("the folder's name is not text")?, self.recorder.now());
        _ = fs::remove_file(file);
        let words = ["backup", file, "--start", &start, "--end", &end];
        let Ok(said) = self.torc.run(&words, &self.ring_endpoints()).await else { return Ok(()) };
        let revision = last_revision_in(&said);

        let (whole, before) = (fs::read(file)?, self.scan(backed_up()).await?);
        let (mut damaged, place) = (whole.clone(), client.rng.random_range(0..whole.len()));
        if client.rng.random() {
            damaged.truncate(place)
        } else {
            damaged[place] ^= 1 << (place % 8)
        }
        fs::write(file, damaged)?;
        let (result, after) = (self.restore(file, &[]).await, self.scan(backed_up()).await?);
        let what = format!("a backup that is damaged at byte {place} is refused before anything is written");
        self.recorder.demand_that(&[56], &what, result.is_err() && after == before, result);

        fs::write(file, whole)?;
        self.restore(file, &[]).await?;
        self.record(Some(asked), None, revision.with_context(|| format!("it names no revision: {said}"))?)
            .await
    }
}

/// The last one that a command has printed.
pub fn last_revision_in(said: &str) -> Option<Revision> {
    let number = |text: &str| text.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok();
    said.split("revision ").skip(1).filter_map(number).last()
}

pub fn backed_up() -> Span {
    Span::new(CELLS, Span::prefix(LISTING).end)
}

pub async fn back_up(vault: Arc<Vault>) {
    let mut client = vault.private_client();
    loop {
        client.rest(5000..15_000).await;
        let _turn = vault.turn.lock().await;
        vault.recorder.demand(&[53], "a backup can be restored", vault.take_full_backup(&mut client).await);
    }
}
