//! A ring that is too busy to renew leases must not end them.
//!
//! Only the node that has the renewals knows that they are waiting, so it writes a row to say so. Whoever is about to end a
//! lease reads that row first. Its age goes by the ring's time, which can only put an end off.

use std::time::Duration;

use torc_protocol::api::{Operation, Refusal};
use torc_protocol::keys::{Key, Value};
use torc_protocol::reserved::RENEWAL_BACKLOG;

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

/// How long ago renewals were last behind. A row that is out of reach must not keep the leases of healthy segments.
pub(crate) async fn since_backlog(host: &impl Host) -> Duration {
    match Call::new(host, OUTAGE).get(&Key::from_static(RENEWAL_BACKLOG)).await {
        Ok((Some(row), now)) => {
            Duration::from_micros(now.0.saturating_sub(row.modified.0)).saturating_sub(REPORT_STANDS)
        }
        Err(Refusal::Overloaded) => Duration::ZERO,
        Ok((None, _)) | Err(_) => Duration::MAX,
    }
}
