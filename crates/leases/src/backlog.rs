//! A ring that is too busy to renew leases must not end them.
//!
//! Only the node that has the renewals knows that they are waiting, so it writes a row to say so. Whoever is about to end a
//! lease reads that row first. Its age goes by the ring's time, less any jump of that.

use std::time::Duration;

use torc_protocol::api::{Operation, Refusal};
use torc_protocol::keys::{Key, Value};
use torc_protocol::reserved::RENEWAL_BACKLOG;
use torc_protocol::time::{Instant, Timestamp};

use crate::call::Call;
use crate::countdown::OUTAGE;
use crate::host::Host;

/// How often a backlog is reported while it lasts.
pub const BACKLOG_REPORTED_EVERY: Duration = Duration::from_secs(1);
/// A report stands until the next has had time to commit.
const REPORT_STANDS: Duration = BACKLOG_REPORTED_EVERY.saturating_add(OUTAGE);

impl<H: Host> Call<'_, H> {
    pub async fn report_backlog(&self) -> Result<(), Refusal> {
        let put = Operation::Put { key: Key::from_static(RENEWAL_BACKLOG), value: Value::new() };
        self.execute(put.into()).await.map(drop)
    }
}

/// Tells how long ago renewals were last behind.
#[derive(Default)]
pub(crate) struct Backlogs {
    last_seen: Option<(Timestamp, Instant)>,
    /// For each recent jump of the ring's time: the last time seen before it, and when it was noticed.
    jumps: Vec<(Timestamp, Instant)>,
}

impl Backlogs {
    pub fn note_time(&mut self, host: &impl Host, time: Timestamp) {
        let now = host.now();
        self.jumps.retain(|&(_, noticed)| now - noticed <= host.settings().grace + REPORT_STANDS);
        if let Some((before, then)) = self.last_seen.replace((time, now))
            && time > before + (now - then) + OUTAGE
        {
            self.jumps.push((before, now));
        }
    }

    /// A row that is out of reach must not keep the leases of healthy segments.
    pub async fn since_last(&mut self, host: &impl Host) -> Duration {
        match Call::new(host, OUTAGE).get(&Key::from_static(RENEWAL_BACKLOG)).await {
            Ok((Some(row), time)) => {
                self.note_time(host, time);
                let age_at = |time: Timestamp| Duration::from_micros(time.0.saturating_sub(row.modified.0));
                let ages =
                    self.jumps.iter().map(|&(before, noticed)| age_at(before) + (host.now() - noticed));
                ages.fold(age_at(time), Duration::min).saturating_sub(REPORT_STANDS)
            }
            Err(Refusal::Overloaded) => Duration::ZERO,
            Ok((None, _)) | Err(_) => Duration::MAX,
        }
    }
}
