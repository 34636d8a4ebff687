//! The check of one node, and what it remembers from one check to the next.
//!
//! [`Node::check_invariants`](crate::Node::check_invariants) checks whatever one node can tell by itself. The other
//! invariants span nodes and restarts, so the node only reports [`Fact`]s, and the simulator compares them.

use super::locks::check_locks;
use super::replicas::{SeenReplica, check_replicas};
use super::require::require;
use crate::io::{Fact, Io, SyncTicket};
use crate::replica::Server;
use crate::types::Timestamp;

/// What the last check saw, so that the next can tell whether anything has moved backwards.
#[derive(Default)]
pub struct LastCheck {
    replicas: Vec<SeenReplica>,
    ceiling: Timestamp,
    floor: Timestamp,
    last_write: Option<SyncTicket>,
    has_checked_runs: bool,
}

pub(crate) fn check(io: &mut Io, server: &Server, memory: &mut LastCheck) -> Result<Vec<Fact>, String> {
    io.facts.switch_on();
    check_watermarks(server, memory)?;
    check_replicas(io, server, &mut memory.replicas)?;
    if !std::mem::replace(&mut memory.has_checked_runs, true) {
        let hidden = server
            .participant
            .tombstone_runs
            .hidden_key(io.disk.store(), &server.participant.range_tombstones);
        require!(hidden.is_none(), "a saved run of tombstones hides {hidden:?}");
    }
    // Every change to an intent is logged, so a turn without a write has left the locks alone.
    let last_write = io.disk.unsynced();
    if last_write.is_some() && memory.last_write != last_write {
        memory.last_write = last_write;
        check_locks(&server.participant.intents)?;
    }
    Ok(io.facts.take())
}

/// The watermarks that all of a node's segments share.
fn check_watermarks(server: &Server, memory: &mut LastCheck) -> Result<(), String> {
    let ceiling = server.participant.ceiling;
    for (name, before, now) in [
        ("ceiling", &mut memory.ceiling, ceiling),
        ("manager's floor", &mut memory.floor, server.manager.floor()),
    ] {
        require!(now >= *before, "the {name} fell from {before:?} to {now:?}");
        *before = now;
    }
    Ok(())
}
