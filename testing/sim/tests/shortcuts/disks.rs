//! Shortcuts in trusting a disk.

use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::{Image, MachineId};

use crate::shortcuts::stage::{Casting, SECOND, Stage};

fn back_up(stage: &Stage, node: MachineId) -> Image {
    stage.copy_disk(node).expect("the machine has a disk")
}

fn restore(stage: &mut Stage, node: MachineId, backup: Image) {
    stage.roll_back(node, backup);
    stage.start(node);
}

pub fn the_power_fails_before_the_sync(casting: Casting) -> Stage {
    let (mut stage, members, [writer, reader, _]) = casting.trio(|_| {});
    members.into_iter().for_each(|member| stage.hang_disk(member, 60 * SECOND));
    stage.put(writer, "k");
    stage.crash(writer);
    for member in members {
        let synced = back_up(&stage, member);
        restore(&mut stage, member, synced);
    }
    stage.run_for(10 * SECOND);
    stage.get(reader, "k");
    stage
}

pub fn a_backup_forgets_its_vote(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|_| {});
    let backup = back_up(&stage, b);
    stage.without(c, |stage| stage.put(a, "k"));
    restore(&mut stage, b, backup);
    stage.without(a, |stage| stage.get(c, "k"));
    stage
}

/// One after the other, two replicas go back to before a delete of which no trace is left.
pub fn backups_outlive_a_tombstone(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|tuning| tuning.history = 2 * SECOND);
    stage.put(a, "k");
    stage.run_for(10 * SECOND);
    let backups = [b, c].map(|node| (node, back_up(&stage, node)));
    stage.delete(a, "k");
    for (node, backup) in backups {
        stage.run_for(15 * SECOND);
        restore(&mut stage, node, backup);
    }
    stage.run_for(5 * SECOND);
    stage.without(a, |stage| stage.get(b, "k"));
    stage
}

/// A puller names by hashes what it has. These two keys are made so that XXH3 cannot tell their entries apart.
#[test]
fn a_pull_that_was_interrupted_takes_no_key_for_another() {
    let (mut stage, [a, _, c], _) = Casting::new(0, None).trio(|tuning| tuning.chunk_bytes = 16);
    let keys =
        [("paaa0", "9BWR1"), ("paaa1", "9BWR0")].map(|(one, other)| format!("{:24}{one:64}{other:300}", "k"));
    let stored = |stage: &Stage| keys.each_ref().map(|key| stage.has_on_disk(c, key));
    stage.lose(move |packet| {
        packet.to == c && (packet.carries(RequestKind::Decide) || packet.carries(RequestKind::ApplyVersions))
    });
    stage.without(c, |stage| {
        let writing = stage.begin_puts(a, [&keys[0], &keys[1]]);
        stage.finish(writing);
    });
    let first_chunk = stage.hold(move |packet| {
        packet.to == c
            && packet
                .packet
                .sizes()
                .iter()
                .any(|&(kind, bytes)| kind == ReplyKind::Chunk.into() && bytes > 400)
    });
    stage.await_catch(&first_chunk);
    let pulls = stage.lose(move |packet| packet.from == c && packet.carries(RequestKind::Pull));
    stage.lift(first_chunk);
    stage.run_for(SECOND);
    // Its vote takes the chunk to the disk.
    stage.without(a, |stage| stage.put(c, "other"));
    stage.kill(c);
    assert_eq!(stored(&stage), [true, false], "the story has missed its cue");
    stage.start(c);
    stage.lift(pulls);
    stage.run_for(20 * SECOND);
    stage.get(c, &keys[1]);
    stage.judge().unwrap();
    assert_eq!(stored(&stage), [true, true]);
}
