//! The limit of speed that every job takes.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// A job that was held up may make good this much of the time, and no more.
const MOST_SAVED_UP: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    // Spares a link that the ring cannot see, or a monthly allowance. It is off because jobs yield to clients
    // without it, and a slower backup holds history for longer. See journal/decisions/backups-in-folders.md.
    /// Go through no more keys and values than this, counted before compression [default: no limit]
    #[arg(long, value_name = "N", value_parser = rate)]
    mib_per_second: Option<f64>,
}

fn rate(text: &str) -> Result<f64, &'static str> {
    let rate = text.parse().ok().filter(|rate: &f64| rate.is_finite() && *rate >= 0.01);
    rate.ok_or("it must be a number, and at least 0.01")
}

impl Args {
    pub fn is_limited(&self) -> bool {
        self.mib_per_second.is_some()
    }

    pub fn start(&self) -> Pace {
        let bytes_per_second = self.mib_per_second.map(|mib| mib * f64::from(1 << 20));
        Pace { bytes_per_second, paid_until: Mutex::new(Instant::now()) }
    }
}

/// Any number of tasks may share it.
pub struct Pace {
    pub bytes_per_second: Option<f64>,
    paid_until: Mutex<Instant>,
}

impl Pace {
    /// Returns when the limit allows these bytes, and all that were spent before them.
    pub async fn spend(&self, bytes: u64) {
        let Some(rate) = self.bytes_per_second else { return };
        let due = {
            let mut paid_until = self.paid_until.lock().expect("nothing panics with it");
            let unused = paid_until.elapsed().saturating_sub(MOST_SAVED_UP);
            *paid_until += unused + Duration::from_secs_f64(bytes as f64 / rate);
            *paid_until
        };
        sleep_until(due).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tasks_share_the_limit_and_a_stall_earns_them_only_a_short_burst() {
        let pace = Args { mib_per_second: Some(0.5) }.start();
        let seconds_for_ten_mib = async || {
            let began = Instant::now();
            join_all((0..10).map(|_| pace.spend(1 << 20))).await;
            began.elapsed().as_secs()
        };
        assert_eq!(seconds_for_ten_mib().await, 20);
        tokio::time::sleep(Duration::from_secs(600)).await;
        assert_eq!(seconds_for_ten_mib().await, 19);
    }
}
