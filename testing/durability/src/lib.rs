//! A fleet's segments, seats and links, followed second by second for a month.
//!
//! The message-level simulator shows that answers are right, but cannot run for this long. This model
//! has no messages and no keys. It keeps only the rules of the protocol's maintenance that decide how long
//! a group stays weak, and says how often one loses its majority. A seed determines the whole run.

mod churn;
mod fleet;
mod links;
mod outcome;
mod scenario;
mod segment;
mod steward;
mod thin;

pub use fleet::simulate;
pub use outcome::{Estimate, Outcome};
pub use scenario::{Mix, Scenario};

type Seconds = u32;
type MachineId = usize;
type SegmentId = usize;

const DAY: Seconds = 24 * 3600;
