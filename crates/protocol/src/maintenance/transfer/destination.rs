//! What every chore that copies from other nodes works with.

use crate::io::Throttle;
use crate::replica::Server;
use crate::types::Key;

/// Where a copy goes: into the holding at `key`, as fast as the throttle allows.
pub(crate) struct Destination<'a> {
    pub server: &'a mut Server,
    pub key: &'a Key,
    pub throttle: &'a mut Throttle,
}
