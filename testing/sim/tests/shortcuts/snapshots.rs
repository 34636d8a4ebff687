//! Shortcuts in finding an instant at which to read several keys.

use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Request, Step};
use torc_protocol::RequestKind;
use torc_sim::{CallId, Layout, MachineId};

use crate::shortcuts::stage::{Casting, Ends, Rule, SECOND, Stage, get, scan, scan_z};

pub fn a_write_falls_between_two_segments_replies(casting: Casting) -> Stage {
    let mut stage = casting.ring(Layout::even(9, 3), |tuning| {
        (tuning.sample_bytes, tuning.min_segment_bytes) = (16, 256);
    });
    let [reader, writer, ..] = stage.running()[..] else { unreachable!("there are nine nodes") };
    let filler: Vec<_> = (0..64).map(|n| stage.write(&format!("m{n:02}"))).collect();
    stage.ask(writer, Request::of(filler));
    let far_end = stage.settle().group_of("z").machines();
    stage.ask(reader, Request::of([get("a"), get("z")]));

    // All replicas of `a` say it is absent, and all replicas of `z` that it has been written.
    let slow = stage.hold(move |packet| {
        packet.carries(RequestKind::Read) && packet.from == reader && far_end.contains(&packet.to)
    });
    let reading = stage.begin(reader, [get("a"), get("z")]);
    stage.run_for(SECOND / 5);
    let both = [stage.write("a"), stage.write("z")];
    stage.ask(writer, Request::of(both));
    stage.lift(slow);
    stage.finish(reading);
    stage
}

/// The replicas of z1 have answered before it is written. Those of k1, which is written later, answer in a later view.
pub fn a_view_changes_in_the_middle_of_a_round(casting: Casting) -> Stage {
    let (mut stage, Ends { k, fast, slow: [p, q, _], .. }) = casting.two_ends(|_| {});
    stage.ask(fast, Request::of([scan_z()]));
    let slow = stage.hold(move |packet| {
        packet.carries(RequestKind::Read) && packet.from == fast && k.contains(&packet.to)
    });
    let reading = stage.begin(fast, [scan(), scan_z()]);
    stage.run_for(SECOND / 5);
    stage.put(p, "z1");
    stage.put(q, "k1");

    // The reader hears clocks from after that write.
    stage.run_for(4 * SECOND);
    stage.put(fast, "l");
    stage.crash(k[0]);
    stage.start(k[0]);
    stage.run_for(3 * SECOND);
    stage.lift(slow);
    stage.finish(reading);
    stage
}

/// Begins a read that finds its range busy, and holds it where it asks for a fence.
fn ask_for_fence<const N: usize>(stage: &mut Stage, via: MachineId, steps: [Step; N]) -> (CallId, Rc<Rule>) {
    // Without a pending writer, a retry may get through just before the read would ask for a fence.
    let decision = stage.hold(move |packet| packet.from == via && packet.carries(RequestKind::Decide));
    stage.put(via, "k0");
    let asking = stage.hold(|packet| packet.carries(RequestKind::FencedSnapshot));
    let reading = stage.begin(via, steps);
    stage.await_catch(&asking);
    stage.lift(decision);
    (reading, asking)
}

/// Once the fence's timestamp is chosen, one write commits above it and then another below it.
fn two_writes_overtake_the_mark(casting: Casting, fence_timeout: Duration) -> Stage {
    let (mut stage, Ends { k, fast, slow: [reader, slow, _], .. }) =
        casting.two_ends(|tuning| tuning.fence_timeout = fence_timeout);
    let (reading, asking) = ask_for_fence(&mut stage, reader, [scan(), scan_z()]);
    let marking = stage.hold(move |packet| {
        k.contains(&packet.to)
            && (packet.carries(RequestKind::ReleaseFence) || packet.carries(RequestKind::Read))
    });
    stage.lift(asking);
    stage.await_catch(&marking);
    stage.put(fast, "z1");
    stage.put(slow, "k1");
    stage.lift(marking);
    stage.finish(reading);
    stage
}

pub fn a_later_write_has_a_lower_timestamp(casting: Casting) -> Stage {
    two_writes_overtake_the_mark(casting, SECOND)
}

pub fn the_fence_lapses_unnoticed(casting: Casting) -> Stage {
    two_writes_overtake_the_mark(casting, SECOND / 10)
}

pub fn an_acknowledged_writer_is_still_pending(casting: Casting) -> Stage {
    let (mut stage, Ends { k, stamping, slow: [reader, slow, _], .. }) = casting.two_ends(|_| {});
    let (reading, asking) = ask_for_fence(&mut stage, reader, [scan()]);

    // k1 is acknowledged far above what its replicas have proposed, and they are not told. k2 lies below it.
    let decision = stage.hold(move |packet| {
        packet.carries(RequestKind::Decide) && packet.from == stamping && k.contains(&packet.to)
    });
    let writing = stage.begin_puts(stamping, ["k1", "z1"]);
    stage.finish(writing);
    stage.put(slow, "k2");
    stage.lift(asking);
    stage.run_for(SECOND / 2);
    stage.lift(decision);
    stage.finish(reading);
    stage
}

pub fn a_duplicate_lets_a_writer_through_the_fence(casting: Casting) -> Stage {
    let (mut stage, Ends { k, fast, slow: [reader, slow, _], .. }) =
        casting.two_ends(|tuning| tuning.fence_timeout = SECOND);
    let (reading, asking) = ask_for_fence(&mut stage, reader, [scan(), scan_z()]);

    // The youngest pending writer has a fast clock, so slow ones will seem older for a while yet.
    let decision = stage.hold(move |packet| packet.carries(RequestKind::Decide) && packet.from == fast);
    stage.put(fast, "z1");
    let settling =
        stage.echo(move |packet| packet.carries(RequestKind::SettleFence) && k.contains(&packet.to));
    let marking =
        stage.hold(move |packet| packet.carries(RequestKind::ReleaseFence) && k.contains(&packet.to));
    stage.lift(asking);
    stage.await_catch(&settling);
    stage.lift(decision);
    stage.await_catch(&marking);

    // One end is released and written above the timestamp. The other is still fenced, and written below it.
    stage.put(fast, "z2");
    let writing = stage.begin_puts(slow, ["k1"]);
    stage.run_for(SECOND / 10);
    stage.lift(settling);
    stage.finish(writing);
    stage.lift(marking);
    stage.finish(reading);
    stage
}
