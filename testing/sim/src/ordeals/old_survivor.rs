//! A bare majority logs a write. All of it but one member, the witness, then goes away, and the witness comes back on
//! a disk without the write, on a machine whose boot token is still there. The group may refuse, but the checker will
//! notice if it answers without the write.

use std::time::Duration;

use torc_checker::Request;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};

use super::handoffs::{await_whole_ring, begin_afresh, evict, members_for};
use crate::dice::Dice;
use crate::healing::Healing;
use crate::script::{carries_any, get, lose, put};
use crate::world::{Envelope, MachineId, World};

/// Above all the keys of the workload.
const KEY: &str = "zy";
const PATIENCE: Duration = Duration::from_secs(2);

pub fn start_an_old_survivor(
    world: &mut World,
    healing: &mut Healing,
    dice: &mut Dice,
) -> Result<(), String> {
    world.note(format_args!("=== a survivor starts on an old disk"));
    begin_afresh(world, healing, 1)?;
    let members = dice.shuffled(members_for(world, KEY.as_bytes()));
    let Some((&witness, others)) = members.split_first() else { return Ok(()) };
    let Some(old_copy) = world.copy_disk(witness) else { return Ok(()) };
    let (away, ignorant) = others.split_at(others.len() / 2);

    // The old disk is a copy from this run or the one before. Or else it is the original, and a copy does the voting.
    let mut voter = witness;
    if dice.chance(0.7) {
        world.kill(witness);
        if dice.chance(0.7) {
            voter = world.start_copy(witness, old_copy.clone());
        } else {
            world.start(witness);
        }
        world.run_for(2 * PATIENCE);
    }
    keep_ignorant(world, ignorant, false);
    world.call(voter, Request::of([put(KEY, "known to a bare majority")]), PATIENCE);

    // The old disk may come back as a predecessor, of a learner that has not caught up.
    if dice.chance(0.5) {
        keep_ignorant(world, ignorant, true);
        evict(world, voter, KEY.as_bytes());
    }
    for &machine in away.iter().chain([&voter]) {
        world.kill(machine);
    }
    if voter == witness {
        world.roll_back(witness, old_copy);
    } else {
        world.destroy(voter);
    }
    // An objection to the old disk would hide a flaw in the rules for tokens, which must hold without one.
    let hides_objections = dice.chance(0.75);
    lose(world, move |it| hides_objections && it.to == witness && it.carries(MessageKind::WitnessAck));
    for _ in 0..dice.among(1..=2) {
        world.kill(witness);
        world.start(witness);
        world.run_for(3 * PATIENCE);
        world.call(ignorant[0], Request::of([get(KEY)]), PATIENCE);
    }
    lose(world, |_| false);
    await_whole_ring(world, healing)?;
    world.call(ignorant[0], Request::of([get(KEY)]), PATIENCE);
    Ok(())
}

fn keep_ignorant(world: &mut World, ignorant: &[MachineId], stalls_learners: bool) {
    let ignorant = ignorant.to_vec();
    lose(world, move |it: &Envelope| {
        let brings_data =
            carries_any(it, &[RequestKind::Prepare, RequestKind::Decide]) || it.carries(ReplyKind::Chunk);
        brings_data && ignorant.contains(&it.to) || stalls_learners && it.carries(RequestKind::SourceStatus)
    });
}
