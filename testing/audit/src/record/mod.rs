//! All that the clients of one run sent and got back, and what was done to the ring meanwhile.

mod call;
mod watch;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use call::{Call, Field, Guard, Name, Op, Outcome, Page, Read, Reply, Request, Row, Span, Txn, Way};
pub use watch::{Delivery, Event, Filter, Watch};

/// A time on the recorder's one clock, counted from the start of the run.
pub type Micros = u64;
pub type Revision = i64;
pub type Lease = i64;
/// A number in `docs/promises.md`.
pub type Promise = u8;

pub const SECOND: Micros = 1_000_000;
/// The queues of locks and elections lie under this prefix. Nodes write their keys on the clients' behalf.
pub const QUEUES: &str = "q/";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// What the nodes were started with.
    pub history_secs: u64,
    /// How much the nodes' monotonic clocks may run fast or slow.
    #[serde(default)]
    pub drift_percent: u64,
    pub calls: Vec<Call>,
    pub watches: Vec<Watch>,
    pub restores: Vec<Restore>,
    pub episodes: Vec<Episode>,
    /// While the ring was whole, and nothing was done to it.
    pub calms: Vec<Period>,
    /// While no node was running.
    pub outages: Vec<Period>,
    pub demands: Vec<Demand>,
    #[serde(default)]
    pub checked: CheckedHistory,
    /// The sums of the nodes' counters.
    #[serde(default)]
    pub events: BTreeMap<String, u64>,
}

/// What became of the checker's workload, which has keys of its own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CheckedHistory {
    pub history: Vec<torc_checker::Operation>,
    pub watches: Vec<torc_checker::Watch>,
    pub lease_rounds: Vec<Vec<torc_checker::leases::Call>>,
}

impl Record {
    /// The true time in which the fastest node counts this much.
    pub fn at_the_fastest(&self, counted: Micros) -> Micros {
        counted * 100 / (100 + self.drift_percent)
    }

    pub fn at_the_slowest(&self, counted: Micros) -> Micros {
        counted * 100 / (100 - self.drift_percent)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Period {
    pub began: Micros,
    pub ended: Micros,
}

/// One fault, from its start until the ring was whole again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Episode {
    pub fault: String,
    /// Those that say that answers stay right under this fault.
    pub promises: Vec<Promise>,
    pub period: Period,
}

/// What a second ring held after a backup had been restored into it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restore {
    /// When the backup was asked for. A moment that was chosen from a following backup has no such time.
    pub asked: Option<Micros>,
    /// The time that was given with `--until`.
    pub until: Option<Micros>,
    pub ended: Micros,
    pub span: Span,
    pub revision: Revision,
    pub rows: Vec<Row>,
}

/// Something that had to happen and that is no answer to a call: a repair, an exit, the result of a command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Demand {
    pub promises: Vec<Promise>,
    pub at: Micros,
    pub what: String,
    pub failure: Option<String>,
}
