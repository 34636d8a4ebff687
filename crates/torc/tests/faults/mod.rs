//! What happens to real processes, disks and sockets, and to the writes that they have acknowledged.

mod copies;
mod covers;
mod crash;
mod damage;
mod disk;
mod full_disks;
mod interrupted_recovery;
mod lost_range;
mod peer_port;
mod recover;
mod restarts;
mod sick;
mod signals;
mod slow_requests;
mod surroundings;
mod thin;
mod transitions;
mod witnesses;

use crate::support::receipts;
