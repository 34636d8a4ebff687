//! Shortcuts in validating and in recovering a commit.

use torc_protocol::{ReplyKind, RequestKind};
use torc_sim::script::carries_any;

use crate::shortcuts::stage::{Casting, Ends, SECOND, Stage, scan};

pub fn a_write_slips_in_below_the_newest(casting: Casting) -> Stage {
    let (mut stage, Ends { k: [a, b, c], stamping, slow: [scanner, slow, _], .. }) = casting.two_ends(|_| {});

    // k2 has a timestamp from the fast end, and only a knows it. So b and c will propose less for k1.
    stage.lose(move |packet| packet.from == stamping && packet.to == b);
    stage.lose(move |packet| packet.from == slow && packet.to == a);
    stage.lose(move |packet| packet.from == scanner && packet.to == c);
    stage
        .lose(move |packet| packet.to == c && packet.carries(RequestKind::Decide) && packet.from == stamping);
    let writing = stage.begin_puts(stamping, ["k2", "z2"]);
    stage.finish(writing);

    // A transaction has scanned the range when k1 appears in it. The highest timestamp is still k2's.
    let prepare = stage.hold(move |packet| packet.carries(RequestKind::Prepare) && packet.from == scanner);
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
    // Half of the tellings have relayed votes, and the others direct ones.
    let (mut stage, _, [coordinator, reader, _]) =
        casting.trio(|tuning| tuning.max_direct_writes = casting.seed as usize % 2);

    // The managers commit a write without its coordinator, and in time forget all about it.
    let report = stage.lose(move |packet| {
        carries_any(packet, &[ReplyKind::AcceptedVotes, ReplyKind::AcceptedBundle])
            && packet.to == coordinator
    });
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

pub fn only_the_coordinator_applies_the_write(casting: Casting) -> Stage {
    let (mut stage, [coordinator, _, _], [reader, _, _]) = casting.trio(|tuning| {
        tuning.max_direct_writes = 0;
        tuning.max_lateness = 2 * SECOND;
        // The other locker waits for longer than the managers keep a closed record.
        tuning.commit_timeout = 3 * SECOND;
    });

    // Neither the other locker nor the bystander hears of the commit, or can ask for it.
    let silence = stage.lose(|packet| {
        carries_any(packet, &[RequestKind::Decide, RequestKind::Pull, RequestKind::PromiseVotes])
    });
    stage.put(coordinator, "k");
    stage.run_for(15 * SECOND);

    // The managers' records are now all that can tell the locker to apply its intent.
    stage.crash(coordinator);
    stage.lift(silence);
    stage.run_for(30 * SECOND);
    stage.get(reader, "k");
    stage
}
