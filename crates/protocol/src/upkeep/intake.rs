//! What every chore that copies from other nodes works with.

use std::time::Duration;

use crate::keys::Key;
use crate::local::Local;
use crate::runtime::Context;
use crate::time::Instant;

/// Where a copy goes: into the holding at `key`, as fast as the throttle allows.
pub(super) struct Intake<'a> {
    pub local: &'a mut Local,
    pub key: &'a Key,
    pub throttle: &'a mut Throttle,
}

/// Keeps all that a node fetches, or all that it sends, within the bandwidth that its donor allows.
#[derive(Debug, Default)]
pub(super) struct Throttle {
    pub next_at: Instant,
}

impl Throttle {
    pub fn spend(&mut self, cx: &Context, from: Instant, bytes: u64) {
        self.next_at = self.next_at.max(from)
            + Duration::from_micros(bytes * 1_000_000 / cx.tuning.copy_bandwidth.max(1));
    }
}

/// The chore is begun afresh after a rest, if it is still needed.
#[derive(Debug)]
pub(super) struct Failed;
