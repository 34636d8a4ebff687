//! What must be true of a node between any two turns. Only tests compile this, and it changes nothing that the node does.
//!
//! [`Node::check_invariants`](crate::Node::check_invariants) checks whatever one node can tell by itself. The other invariants span nodes and
//! restarts, so the node only reports [`Fact`]s, and the simulator compares them.

mod facts;
mod holdings;
mod locks;

pub(crate) use facts::Facts;
pub use facts::{Ballot, Digest, Fact, Run, Transaction};

use crate::local::Local;
use crate::runtime::{Context, SyncTicket};
use crate::time::Timestamp;

/// What the last check saw, so that the next can tell whether anything has moved backwards.
#[derive(Default)]
pub struct Memory {
    holdings: Vec<holdings::Seen>,
    frontier: Timestamp,
    ceiling: Timestamp,
    floor: Timestamp,
    last_write: Option<SyncTicket>,
}

/// Returns the broken invariant from the enclosing function, unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($message)+));
        }
    };
}
use require;

pub(crate) fn check(cx: &mut Context, local: &Local, memory: &mut Memory) -> Result<Vec<Fact>, String> {
    cx.facts.switch_on();
    check_watermarks(local, memory)?;
    holdings::check(cx, local, &mut memory.holdings)?;
    // Every change to an intent is logged, so a turn without a write has left the locks alone.
    let last_write = cx.disk.unsynced();
    if last_write.is_some() && memory.last_write != last_write {
        memory.last_write = last_write;
        locks::check(&local.replica.intents)?;
    }
    Ok(cx.facts.take())
}

/// The watermarks that all of a node's segments share.
fn check_watermarks(local: &Local, memory: &mut Memory) -> Result<(), String> {
    let frontier = local.replica.frontier;
    let ceiling = local.replica.ceiling;
    require!(frontier <= ceiling, "the frontier {frontier:?} is above the ceiling {ceiling:?}");
    for (name, before, now) in [
        ("frontier", &mut memory.frontier, frontier),
        ("ceiling", &mut memory.ceiling, ceiling),
        ("manager's floor", &mut memory.floor, local.manager.floor()),
    ] {
        require!(now >= *before, "the {name} fell from {before:?} to {now:?}");
        *before = now;
    }
    Ok(())
}
