//! One run from start to end: a calm, then one fault after another, and a last reading of every key.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::Instant;
use torc_cluster::{Firewall, POLL, Ring, SITES, Sandbox, Settings, retry};

use crate::args::Args;
use crate::calm;
use crate::faults::{Fault, Stage, hindrance};
use crate::load::{self, CHECKED, Checked, Recorder, Torc};
use crate::record::{Episode, Period, Record};

/// A few cells fill a segment, so that transactions span groups, and the growing listing keeps splitting its own.
const SMALL_SEGMENTS: &str = "--segment-kib=16";

pub async fn run(args: &Args, seed: u64, folder: &Path, sandbox: Sandbox) -> Result<Record> {
    let binary = args.find_torc()?;
    let settings = Settings {
        torc: hindrance::wrap(&binary, folder, args)?,
        replicas: args.replicas,
        suspect_rate: args.suspect_rate,
        clock_spread_ms: args.clock_spread_ms,
        options: vec![SMALL_SEGMENTS.to_owned()],
        patience: args.patience,
    };
    let mut ring = Ring::new(settings, seed, folder);
    (0..args.nodes).try_for_each(|number| ring.add(number % SITES))?;
    ring.await_whole().await.context("the new ring does not serve")?;
    for number in 0..usize::from(args.gateways) {
        let gateway = ring.add_gateway(number % SITES)?;
        ring.start_gateway(gateway)?;
        retry(args.patience, POLL, async || ring.browser.ensure_healthy(ring.gateways[gateway].client).await)
            .await?;
    }

    let recorder = Arc::new(Recorder::new(ring.endpoints.clone(), seed, args.history_secs()));
    recorder.record().drift_percent = args.drift_percent;
    let (torc, checked) = (Torc(binary), Checked::new(args, &recorder, CHECKED.to_owned()));
    let mut stage = Stage {
        args,
        ring,
        sandbox,
        firewall: Firewall::new(sandbox)?,
        torc: torc.clone(),
        recorder: recorder.clone(),
        checked: checked.clone(),
        rng: SmallRng::seed_from_u64(seed),
        target: String::new(),
        aimed_writers: None,
    };
    let (mut followers, mut clients) = (JoinSet::new(), JoinSet::new());
    load::follow(&recorder, &mut followers).await?;
    load::start(&recorder, &mut clients);
    tokio::join!(calm::observe(&recorder, folder), load::try_calm_ring(&recorder)).0?;
    // These come later, because backups hold revisions against compaction, and the checker does not expect one.
    load::start_copying(&recorder, &torc, folder, &mut clients).await?;
    let running = checked.start(args);

    let is_interrupted = tokio::select! {
        _ = strike_until_the_end(&mut stage) => false,
        result = interruption() => result.map(|()| true)?,
    };
    stage.aimed_writers = None;
    clients.shutdown().await;
    if is_interrupted {
        recorder.demand(&[], "the audit runs to its end", Err(anyhow!("it was interrupted")));
        checked.finish(running, None).await;
    } else {
        tokio::join!(stage.take_census(), checked.finish(running, Some(args.patience)));
        let nodes = Vec::from_iter(stage.ring.running().into_iter().map(|id| stage.ring.nodes[id].client));
        let verified = torc.run(&["verify"], &nodes).await.map(drop);
        recorder.demand(&[1, 70], "the replicas of every key agree", verified);
        recorder.demand(&[23], "no node ends by itself", stage.ring.ensure_none_crashed());
    }
    followers.shutdown().await;
    let events = stage.ring.shut_down().await?;
    for (event, least) in args.requirements() {
        let count = events.get(event).copied().unwrap_or(0);
        recorder.demand_that(&[], &format!("the nodes count {least} of {event}"), count >= least, count);
    }
    Ok(Record { events, ..std::mem::take(&mut recorder.record()) })
}

/// Returns on Ctrl-C or SIGTERM, so that what has been recorded is still judged.
pub async fn interruption() -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// Deals the faults from a shuffled deck, so that each comes once before any comes twice. It ends early, with nothing,
/// if the ring does not get over one.
async fn strike_until_the_end(stage: &mut Stage<'_>) -> Option<()> {
    let args = stage.args;
    stage.settle(Ok(())).await.then_some(())?;
    if args.once {
        for fault in args.faults() {
            strike(stage, fault).await?;
        }
        return Some(());
    }
    let (began, mut deck, mut replaced) = (Instant::now(), Vec::new(), 0);
    while began.elapsed() < args.duration {
        let per_hour = args.nodes as f64 * f64::from(args.replace_percent) / 100.0;
        let due = (per_hour * began.elapsed().as_secs_f64() / 3600.0) as usize;
        while replaced < due && began.elapsed() < args.duration {
            strike(stage, Fault::Replace).await?;
            replaced += stage.spare();
        }
        if deck.is_empty() {
            deck = args.faults();
            deck.shuffle(&mut stage.rng);
        }
        match deck.pop() {
            Some(fault) => strike(stage, fault).await?,
            None => stage.settle(Ok(())).await.then_some(())?,
        }
    }
    Some(())
}

async fn strike(stage: &mut Stage<'_>, fault: Fault) -> Option<()> {
    let began = stage.recorder.now();
    stage.recorder.note(format_args!("{fault}"));
    stage.aimed_writers = fault.fits_any_ring().then(JoinSet::new);
    let result = fault.strike(stage).await;
    let is_well = stage.settle(result).await;
    stage.aimed_writers = None;
    let period = Period { began, ended: stage.recorder.now() };
    let episode = Episode { fault: fault.to_string(), promises: fault.promises().to_vec(), period };
    stage.recorder.record().episodes.push(episode);
    is_well.then_some(())
}
