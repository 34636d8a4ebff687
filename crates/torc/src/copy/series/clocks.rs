//! Reads the ring's clock beside this machine's. That ties revisions to the time of day, and shows how far a follower lags.

use std::cell::Cell;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Error, Result, anyhow};
use indicatif::HumanDuration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use torc_node::backup_calls::Present;
use torc_protocol::api::HOLD_LASTS;

use super::readings::Readings;
use crate::copy::archive::ClockReading;
use crate::copy::fetch::{Broken, Rounds};
use crate::copy::store::Store;

const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);
const LONGEST_INTERVAL: Duration = Duration::from_secs(1);
/// A reading that takes longer is too far from the time at which it ends.
const LONGEST_READ: Duration = Duration::from_secs(10);
const WORRYING_LAG: Duration = Duration::from_secs(15);
const WARN_EVERY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub struct Sighting {
    pub term: u64,
    pub present: Present,
    pub at: Instant,
}

pub type Sightings = watch::Receiver<Option<Sighting>>;

/// A reading is the lowest revision that any segment has reached, since every later write to the range has a higher one.
/// A read of one key would not do: the time of another segment's nodes may have fallen behind.
pub async fn read(rounds: &Rounds<'_>, term: u64, readings: &Readings) -> Result<Sighting> {
    let began = Instant::now();
    let present = rounds.present(term).await?;
    if began.elapsed() <= LONGEST_READ {
        let unix_micros = UNIX_EPOCH.elapsed()?.as_micros() as i64;
        readings.add(ClockReading { revision: present.lowest, unix_micros }).context("cannot write")?;
    }
    Ok(Sighting { term, present, at: Instant::now() })
}

/// Returns only if the folder cannot be written.
pub async fn keep_reading(
    rounds: &Rounds<'_>,
    ring: &Store,
    readings: &Readings,
    save_every: Duration,
    sightings: &watch::Sender<Option<Sighting>>,
) -> Error {
    loop {
        let next = Instant::now() + save_every.clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL);
        match read(rounds, ring.term(), readings).await {
            Ok(sighting) => _ = sightings.send_replace(Some(sighting)),
            Err(error) if error.is::<Broken>() => {}
            Err(error) => return error,
        }
        sleep_until(next).await;
    }
}

/// Any running node renews a hold, so that alone never shows an outage. This counts its own ticks, since a pause of the
/// command says nothing of the ring.
pub async fn await_long_outage(mut sightings: Sightings) -> Error {
    let mut unseen = Duration::ZERO;
    while unseen < HOLD_LASTS {
        sleep(LONGEST_INTERVAL).await;
        unseen = if sightings.borrow_and_update().has_changed() {
            Duration::ZERO
        } else {
            unseen + LONGEST_INTERVAL
        };
    }
    anyhow!(
        "some of the keys have been out of service for {}; `torc status` says more",
        HumanDuration(unseen)
    )
}

/// Never returns.
pub async fn warn_of_lag<T>(sightings: Sightings, through: &Cell<i64>) -> T {
    let (began, mut warned_at) = (Instant::now(), None::<Instant>);
    loop {
        sleep(LONGEST_INTERVAL).await;
        let (unfetched, unseen) = sightings
            .borrow()
            .map_or((0, began.elapsed()), |it| (it.present.highest - through.get(), it.at.elapsed()));
        let lag = Duration::from_micros(unfetched.try_into().unwrap_or(0)) + unseen;
        if lag >= WORRYING_LAG && warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            let why =
                if unseen > lag / 2 { "some keys cannot be read" } else { "the changes arrive too slowly" };
            eprintln!(
                "warning: the backup is {} behind, because {why}; the nodes keep history for it",
                HumanDuration(lag)
            );
            warned_at = Some(Instant::now());
        } else if lag < WORRYING_LAG / 3 && warned_at.take().is_some() {
            eprintln!("The backup has caught up.");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_follower_gives_up_five_minutes_after_it_has_last_seen_all_its_keys() {
        let (began, (sighted, sightings)) = (Instant::now(), watch::channel(None));
        tokio::join!(await_long_outage(sightings), async {
            sleep(Duration::from_millis(289_500)).await;
            sighted.send_replace(Some(Sighting {
                term: 1,
                present: Present::OF_NO_KEYS,
                at: Instant::now(),
            }));
        });
        assert_eq!(began.elapsed().as_secs(), 590);
    }
}
