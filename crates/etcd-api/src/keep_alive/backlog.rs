//! A node whose clients' renewals fall behind refuses grants.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// Grants are refused once a renewal has waited so long for lack of capacity, and for a while after that.
const REFUSES_GRANTS_AFTER: Duration = Duration::from_millis(500);
const REFUSES_GRANTS_FOR: Duration = Duration::from_secs(2);

/// When a renewal at this node was last behind.
static BEHIND_AT: Mutex<Option<Instant>> = Mutex::new(None);

pub(crate) fn are_renewals_behind() -> bool {
    BEHIND_AT
        .lock()
        .expect("nothing panics under the lock")
        .is_some_and(|at| at.elapsed() < REFUSES_GRANTS_FOR)
}

pub(super) fn note_delay(delay: Duration) {
    if delay < REFUSES_GRANTS_AFTER {
        return;
    }
    if !are_renewals_behind() {
        tracing::warn!("renewals of leases are behind here; grants are refused until they have caught up");
    }
    *BEHIND_AT.lock().expect("nothing panics under the lock") = Some(Instant::now());
}
