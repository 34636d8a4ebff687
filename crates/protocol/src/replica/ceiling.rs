//! Marks are not logged one by one. A ceiling above them all is, which stands in for the clock after a restart.
//!
//! The higher a ceiling lies above the clock, the more seldom it costs a sync. But if the whole ring restarts, nothing
//! can commit until the ring's time has passed the ceilings.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::io::{Io, SyncTicket};
use crate::types::{Change, Table, Timestamp};

const KEY: &[u8] = b"ceiling";
const FIRST_TIME_KEY: &[u8] = b"first time";
const MIN_HEADROOM: Duration = Duration::from_millis(250);
pub(super) const MAX_HEADROOM: Duration = Duration::from_secs(2);
/// How often the ring's time is logged while it is below the ceiling of an earlier run.
pub(super) const PROGRESS_STEP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LoggedCeiling {
    pub ceiling: Timestamp,
    /// The ring's time when it was logged, where the next run's clock begins. To begin nearer to the ceiling would hurry
    /// the ring's time on with every restart, and no wall clock can be trusted to say how long a restart took.
    pub reached: Timestamp,
}

impl LoggedCeiling {
    pub(super) fn load(io: &Io) -> Self {
        io.disk.load(Table::Meta, KEY).unwrap_or_default()
    }

    /// A run that is still young may well be short, so its ceilings lie lower.
    pub(super) fn headroom(uptime: Duration) -> Duration {
        (uptime / 2).clamp(MIN_HEADROOM, MAX_HEADROOM)
    }

    pub(super) fn log(io: &mut Io, reached: Timestamp, ceiling: Timestamp) -> SyncTicket {
        let logged = Self { ceiling, reached };
        log_time(io, reached, Change::put(Table::Meta, KEY, &logged))
    }
}

/// For a node that adopts a view before it has logged any ceiling. If it restarted without the ring's time on its disk, it
/// could serve from zero, and lose its history when it heard the true time.
pub(super) fn log_first_time(io: &mut Io) {
    let now = io.timestamp();
    log_time(io, now, Change::put(Table::Meta, FIRST_TIME_KEY, &now));
}

fn log_time(io: &mut Io, reached: Timestamp, record: Change) -> SyncTicket {
    let changes = io.change_of_served_ts(reached).into_iter().chain([record]).collect();
    io.disk.write(changes)
}

pub(super) fn resume_from_first_time(io: &mut Io) {
    let first_time = io.disk.load(Table::Meta, FIRST_TIME_KEY).unwrap_or_default();
    io.clock.hear(io.now, first_time);
    io.resume_history(LoggedCeiling::load(io).reached.max(first_time));
}

pub(super) fn deletion_of_times() -> Vec<Change> {
    [KEY, FIRST_TIME_KEY].map(|key| Change::Delete { table: Table::Meta, key: key.to_vec() }).into()
}
