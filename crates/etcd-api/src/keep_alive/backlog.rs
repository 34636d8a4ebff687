//! What a node does when its clients' renewals fall behind: it refuses grants, and then has the ring put off all expiry.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use torc_leases::{BACKLOG_REPORTED_EVERY, Call};
use torc_protocol::api::Refusal;

use crate::backend::Backend;
use crate::host::OnRuntime;

/// Grants are refused once a renewal has waited so long for lack of capacity, and for a while after that.
const REFUSES_GRANTS_AFTER: Duration = Duration::from_millis(500);
const REFUSES_GRANTS_FOR: Duration = Duration::from_secs(2);
const REPORTS_AFTER: Duration = Duration::from_secs(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
const AFTER_SHEDDING: Duration = Duration::from_millis(10);

/// When a renewal at this node was last behind.
static BEHIND_AT: Mutex<Option<Instant>> = Mutex::new(None);
/// When the last report began. It is locked during a report.
static REPORTED_AT: tokio::sync::Mutex<Option<Instant>> = tokio::sync::Mutex::const_new(None);

pub(crate) fn are_renewals_behind() -> bool {
    BEHIND_AT
        .lock()
        .expect("nothing panics under the lock")
        .is_some_and(|at| at.elapsed() < REFUSES_GRANTS_FOR)
}

pub(super) fn note_delay(backend: &impl Backend, delay: Duration) {
    if delay >= REFUSES_GRANTS_AFTER {
        *BEHIND_AT.lock().expect("nothing panics under the lock") = Some(Instant::now());
    }
    if delay >= REPORTS_AFTER {
        report(backend);
    }
}

/// Does nothing if another stream has just done it. The report goes on if its stream ends, as it may for that very backlog.
pub(super) fn report(backend: &impl Backend) {
    let Ok(mut reported_at) = REPORTED_AT.try_lock() else { return };
    if reported_at.is_some_and(|at| at.elapsed() < BACKLOG_REPORTED_EVERY) {
        return;
    }
    if reported_at.is_none_or(|at| at.elapsed() > REFUSES_GRANTS_FOR + REPORT_TIMEOUT) {
        tracing::warn!(
            "renewals of leases are behind here; no lease ends in the ring until they have caught up"
        );
    }
    *reported_at = Some(Instant::now());
    let backend = backend.clone();
    tokio::spawn(async move {
        let host = OnRuntime(&backend);
        let call = Call::new(&host, REPORT_TIMEOUT);
        let began = Instant::now();
        while matches!(call.report_backlog().await, Err(Refusal::Overloaded | Refusal::NoRoom))
            && began.elapsed() < REPORT_TIMEOUT
        {
            sleep(AFTER_SHEDDING).await;
        }
        drop(reported_at);
    });
}

/// Renewals that were shed wait for a report that is under way, or they would crowd it out.
pub(super) async fn give_way() {
    _ = tokio::time::timeout(BACKLOG_REPORTED_EVERY, REPORTED_AT.lock()).await;
}

/// Tests that share a process have clocks of their own, so they must take turns and begin afresh.
#[cfg(test)]
pub(crate) async fn fresh_backlog() -> tokio::sync::MutexGuard<'static, ()> {
    static TURNS: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let turn = TURNS.lock().await;
    *REPORTED_AT.lock().await = None;
    turn
}
