//! The protocol's most delicate rules, restated so briefly that every schedule can be tried.
//!
//! - [`choice`]: one view never gets two successors, though members restart and disks roll back;
//! - [`witness`]: nor does it long after its end, when any number of its members come back on old disks;
//! - [`descent`]: if it gets two all the same, neither line gives up its writes;
//! - [`waking`]: nor does a majority that is restored with its memory, and writes in a view that has ended;
//! - [`handover`]: given one line, an acknowledged write is seen in every later view, and kills leave no group stuck;
//! - [`commit`]: a transaction has one outcome, through recovery, a manager's handoff and forgetting;
//! - [`roll_call`]: it keeps that outcome when old disks and former managers take part in catch-ups;
//! - [`vacancy`]: so it does, and no deleted key comes back, when garbage is collected without a member that stays away;
//! - [`mending`]: a replica that has lost a key to damage must fetch it, and its intents, from a majority of sound ones;
//! - [`read_locks`]: a transaction may release its read locks before its outcome is known, but not before it has all its locks;
//! - [`era`]: a recovery keeps what it says it keeps, and gives no transaction a second outcome;
//! - [`expiry`]: the first majority to answer is enough to release an expired intent, and to resolve a timestamp;
//! - [`residues`]: two transactions that write in one segment get different timestamps;
//! - [`bulk_load`]: a file in an intent is loaded whole or not at all, and only into an empty range;
//! - [`drops`]: a range tombstone hides a key that only other replicas have, and no key returns once it is collected;
//! - [`guard`]: a transaction that is guarded by "unchanged since" commits after no later write, even one that is collected;
//! - [`count`]: one replica may count the keys that no member of a majority has lately locked or written;
//! - [`cover`]: a page that asks only a root divides the writes to the whole range as one instant would;
//! - [`sequencer`]: readers that pass a writer on the sequencer's word stay strictly serializable;
//! - [`shared_reads`]: so do callers that share a read, and nodes that keep hot values;
//! - [`stamping`]: ballot 0 has one value though the sequencer sees only a digest, and a reader may learn outcomes by itself;
//! - [`ticks`]: a batch's revisions tie with no other writer's, and no reader passes one that it should show;
//! - [`tickets`]: a write that is handed to a combiner runs at most once, and its sender learns the result;
//! - [`thin`]: reads stay right when some voters have only the recent writes, which is a design and not built yet.
//!
//! Each model can be given a flaw, one rule weakened, which the checker must then refute.
//! A request and its reply are one step: a lost or late reply tells its asker no more than one that
//! it ignores, and a request may arrive at any time, any number of times.

// Each model's switches are off by default. `--flaw` shows that the checker can notice a mistake. It is off
// because it makes the rules wrong, and is turned on to test a model. Each of the others adds or selects one
// case, such as a handoff or a restart. They are off because cases multiply the states: `commit` had 26,399
// with a handoff, 11,615 with forgetting, and 2,610,567 with both. Turn one on after a change to the rule
// that it is about. The gain was not measured. See journal/bugs/holes-found-by-attack.md and
// journal/decisions/thin-voters.md.

pub mod bulk_load;
pub mod choice;
pub mod commit;
pub mod count;
pub mod cover;
pub mod descent;
pub mod drops;
pub mod era;
pub mod expiry;
pub mod guard;
pub mod handover;
pub mod mending;
pub mod read_locks;
pub mod residues;
pub mod roll_call;
pub mod sequencer;
pub mod shared_reads;
pub mod stamping;
pub mod thin;
pub mod tickets;
pub mod ticks;
pub mod vacancy;
pub mod waking;
pub mod witness;

mod exhaust;
mod set;
mod walk;

pub use exhaust::{Refutation, exhaust};
pub use walk::walk;

/// With `?`, ends an action that is not possible.
fn demand(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// A reading of a logical clock that has just heard of `heard`.
fn read(clock: &mut u8, heard: u8) -> u8 {
    *clock = heard.max(*clock) + 1;
    *clock
}

fn majority(members: u8) -> u8 {
    members / 2 + 1
}

/// How many disks of a group may fail within the promise.
fn minority(members: u8) -> u8 {
    members / 2
}
