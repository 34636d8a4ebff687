//! The clients. Each kind has a prefix of its own, and all write to one record.

pub mod aim;
mod backups;
mod certificates;
mod checked;
mod client;
mod command;
mod gateway;
pub mod keys;
mod leases;
mod limits;
mod locks;
mod named;
mod nesting;
mod recorder;
mod restores;
mod series;
pub mod watchers;
mod wire;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::{Interval, MissedTickBehavior, interval};

pub use backups::SECOND_RING;
pub use checked::Checked;
pub use client::Client;
pub use command::Torc;
pub use recorder::Recorder;
pub use wire::pad;

use crate::record::{QUEUES, Span};

pub const LARGE: &str = "b/";
/// A few keys that all clients contend for.
pub const CELLS: &str = "c/";
pub const LEASED: &str = "e/";
/// Keys that are appended in order, and written only once.
pub const LISTING: &str = "h/";
/// For the checker's workload.
pub const CHECKED: &str = "k/";
/// What the faults write.
pub const FLOOD: &str = "o/";
/// The prefixes whose whole history is in the record.
pub const RECORDED: [&str; 6] = [LARGE, CELLS, LEASED, LISTING, FLOOD, QUEUES];

/// Starts the watchers that follow each prefix from before its first write.
pub async fn follow(recorder: &Arc<Recorder>, tasks: &mut JoinSet<()>) -> Result<()> {
    for prefix in RECORDED {
        let mut client = recorder.client();
        let revision = watchers::present(&mut client, &Span::prefix(prefix)).await?;
        tasks.spawn(watchers::follow(client, Span::prefix(prefix), revision));
    }
    Ok(())
}

pub fn start(recorder: &Arc<Recorder>, tasks: &mut JoinSet<()>) {
    for _ in 0..16 {
        tasks.spawn(keys::contend(recorder.client()));
    }
    for _ in 0..3 {
        tasks.spawn(keys::list(recorder.client()));
        tasks.spawn(watchers::sample(recorder.client()));
        tasks.spawn(named::repeat(recorder.client()));
    }
    for number in 0..6 {
        tasks.spawn(leases::hold(recorder.client()));
        tasks.spawn(locks::contend(recorder.client(), number % 2));
    }
    tasks.spawn(keys::repeat_edits(recorder.client()));
    tasks.spawn(keys::read_the_past(recorder.client()));
    tasks.spawn(keys::read_the_distant_past(recorder.client()));
    tasks.spawn(keys::write_large_values(recorder.client()));
}

/// What is promised only of a healthy ring, or needs no fault.
pub async fn try_calm_ring(recorder: &Arc<Recorder>) {
    tokio::join!(
        keys::compact(recorder.client()),
        locks::cancel(recorder.client()),
        limits::try_all(recorder.client())
    );
}

/// Starts a second ring, and the commands that copy between the two.
pub async fn start_copying(
    recorder: &Arc<Recorder>,
    torc: &Torc,
    folder: &Path,
    tasks: &mut JoinSet<()>,
) -> Result<()> {
    let vault = Arc::new(backups::Vault::start(recorder, torc, folder).await?);
    tasks.spawn(backups::back_up(vault.clone()));
    tasks.spawn(certificates::try_all(vault.clone()));
    tasks.spawn(series::follow(vault.clone()));
    tasks.spawn(restores::restore_and_delete(vault));
    Ok(())
}

/// Never makes up for the ticks that a slow call has missed.
fn metronome(pace: Duration) -> Interval {
    let mut ticks = interval(pace);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}
