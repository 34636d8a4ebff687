//! Shortcuts in finding an instant at which to read several keys.

use torc_checker::Request;
use torc_sim::Layout;

use crate::stage::{Casting, SECOND, Stage, read, scan};

pub fn a_write_falls_between_two_segments_replies(casting: Casting) -> Stage {
    let mut stage = casting.ring(Layout::even(9, 3), |tuning| {
        (tuning.sample_bytes, tuning.min_segment_bytes) = (16, 256);
    });
    let [reader, writer, ..] = stage.running()[..] else { unreachable!("there are nine nodes") };
    let filler: Vec<_> = (0..64).map(|n| stage.write(&format!("m{n:02}"))).collect();
    stage.ask(writer, Request::of(filler));
    let far_end = stage.settle().group_of("z").machines();
    stage.ask(reader, Request::of([read("a"), read("z")]));

    // All replicas of `a` say it is absent, and all replicas of `z` that it has been written.
    let slow = stage
        .hold(move |packet| packet.carries("Read") && packet.from == reader && far_end.contains(&packet.to));
    let reading = stage.begin(reader, [read("a"), read("z")]);
    stage.run_for(SECOND / 5);
    let both = [stage.write("a"), stage.write("z")];
    stage.ask(writer, Request::of(both));
    stage.lift(slow);
    stage.finish(reading);
    stage
}

pub fn a_later_write_has_a_lower_timestamp(casting: Casting) -> Stage {
    let (mut stage, [_, b, c], [fast, slow, reader]) =
        casting.trio(|tuning| tuning.fence_patience = 2 * SECOND);
    stage.set_clock_ahead(fast);

    // The range is busy, so the reader asks for a fence. The first replica sets it, and b is yet to.
    stage.put(slow, "k0");
    stage.lose(move |packet| packet.carries("Fence") && packet.to == c);
    let late = stage.hold(|packet| packet.carries("Fence"));
    let reading = stage.begin(reader, [scan()]);
    stage.await_catch(&late);

    // The highest timestamp that b then reports is that of k2, which lies below that of k1.
    stage.lose(move |packet| packet.from == fast && packet.to == b);
    stage.put(fast, "k1");
    stage.put(slow, "k2");
    stage.run_for(SECOND / 10);
    stage.lift(late);
    stage.finish(reading);
    stage
}

/// Two writes are acknowledged, far ahead of the reader's clock, and no replica has been told so.
pub fn acknowledged_writers_are_still_pending(casting: Casting) -> Stage {
    let (mut stage, _, [fast, _, reader]) = casting.trio(|_| {});
    stage.set_clock_ahead(fast);
    stage.hold(move |packet| packet.carries("Decide") && packet.from == fast);
    for key in ["k1", "k2"] {
        let write = stage.write(key);
        let writing = stage.begin(fast, [write]);
        stage.finish(writing);
    }
    let reading = stage.begin(reader, [scan()]);
    stage.finish(reading);
    stage
}

pub fn the_fence_lapses_unnoticed(casting: Casting) -> Stage {
    let (mut stage, _, [fast, slow, reader]) = casting.trio(|_| {});
    stage.set_clock_ahead(fast);

    // The range is busy, and a write from the fast clock puts the fence's timestamp in the future.
    stage.put(slow, "k0");
    let asking = stage.hold(|packet| packet.carries("Establish"));
    let reading = stage.begin(reader, [scan()]);
    stage.await_catch(&asking);
    stage.put(fast, "k1");
    let settling = stage.hold(|packet| packet.carries("Settle"));
    stage.lift(asking);
    stage.await_catch(&settling);

    // The fence lapses, and lets one write in above that timestamp and then one below it.
    stage.put(fast, "k2");
    stage.put(slow, "k3");
    stage.lift(settling);
    stage.finish(reading);
    stage
}
