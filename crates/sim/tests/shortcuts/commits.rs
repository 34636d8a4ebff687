//! Shortcuts in validating and in recovering a commit.

use crate::stage::{Casting, SECOND, Stage, scan};

pub fn a_write_slips_in_below_the_newest(casting: Casting) -> Stage {
    let (mut stage, _, [fast, slow, scanner]) = casting.trio(|_| {});
    stage.set_clock_ahead(fast);
    stage.put(fast, "k2");

    // A transaction has scanned the range when k1 appears in it. The highest timestamp is still k2's.
    let prepare = stage.hold(move |packet| packet.carries("Prepare") && packet.from == scanner);
    let summary = stage.write("summary");
    let summing = stage.begin(scanner, [scan(), summary]);
    stage.await_catch(&prepare);
    stage.put(slow, "k1");
    stage.run_for(SECOND / 5);
    stage.lift(prepare);
    stage.finish(summing);
    stage
}

pub fn the_coordinator_asks_too_late(casting: Casting) -> Stage {
    let (mut stage, _, [coordinator, reader, _]) = casting.trio(|_| {});

    // The managers commit a write without its coordinator, and in time forget all about it.
    let report = stage.lose(|packet| packet.carries("Accepted"));
    let write = stage.write("k");
    let writing = stage.begin(coordinator, [write]);
    stage.await_catch(&report);
    stage.without(coordinator, |stage| stage.run_for(15 * SECOND));
    stage.lift(report);

    // To try again now would write it twice.
    stage.get(reader, "k");
    stage.finish(writing);
    stage.get(reader, "k");
    stage
}
