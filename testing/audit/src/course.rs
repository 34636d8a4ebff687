//! One run from start to end: a calm, then one fault after another, and a last reading of every key.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::sleep;
use torc_cluster::{Firewall, Ring, SITES, Settings};

use crate::args::Args;
use crate::faults::{Fault, Stage, hindrance};
use crate::load::{self, Recorder, Torc};
use crate::record::{Episode, Period, Record};

/// Long enough for the promises that speak of a healthy ring.
const CALM: Duration = Duration::from_secs(15);

pub async fn run(args: &Args, seed: u64, folder: &Path, firewall: Firewall) -> Result<Record> {
    let binary = args.torc.as_ref().context("name the binary with --torc")?.canonicalize()?;
    let settings = Settings {
        torc: hindrance::wrap(&binary, folder, args)?,
        replicas: 5,
        suspect_rate: args.suspect_rate,
        clock_spread_ms: 1000,
        options: vec![torc_drill::SMALL_SEGMENTS.to_owned()],
        patience: args.patience,
    };
    let mut ring = Ring::new(settings, seed, folder);
    (0..args.nodes).try_for_each(|number| ring.add(usize::from(number) % SITES))?;
    ring.await_whole().await.context("the new ring does not serve")?;

    let recorder = Arc::new(Recorder::new(ring.endpoints.clone(), seed, args.history_secs));
    recorder.record().drift_percent = args.drift_percent;
    let (torc, rng) = (Torc(binary), SmallRng::seed_from_u64(seed));
    let mut stage = Stage {
        args,
        ring,
        firewall,
        torc: torc.clone(),
        recorder: recorder.clone(),
        rng,
        target: String::new(),
    };
    let (mut followers, mut clients) = (JoinSet::new(), JoinSet::new());
    load::follow(&recorder, &mut followers).await?;
    load::start(&recorder, &mut clients);
    tokio::join!(sleep(CALM), load::try_calm_ring(&recorder));
    recorder.record().calms.push(Period { began: 0, ended: recorder.now() });
    // Backups come later, because the revisions that they hold are exempt from compaction.
    load::start_copying(&recorder, &torc, folder, &mut clients).await?;

    if stage.settle(Ok(())).await {
        strike(&mut stage).await;
    }
    clients.shutdown().await;
    stage.take_census().await;
    followers.shutdown().await;
    stage.ring.shut_down().await?;
    Ok(std::mem::take(&mut recorder.record()))
}

/// It ends early if the ring does not get over a fault.
async fn strike(stage: &mut Stage<'_>) {
    let args = stage.args;
    let mut faults = if args.faults.is_empty() { Fault::usual() } else { args.faults.clone() };
    loop {
        faults.shuffle(&mut stage.rng);
        for fault in &faults {
            let began = stage.recorder.now();
            if u128::from(began) >= args.duration.as_micros() {
                return;
            }
            stage.recorder.note(format_args!("{fault}"));
            let result = fault.strike(stage).await;
            let is_well = stage.settle(result).await;
            let period = Period { began, ended: stage.recorder.now() };
            let episode = Episode { fault: fault.to_string(), promises: fault.promises().to_vec(), period };
            stage.recorder.record().episodes.push(episode);
            if !is_well {
                return;
            }
        }
        if args.once {
            return;
        }
    }
}
