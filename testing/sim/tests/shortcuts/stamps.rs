//! Shortcuts in stamping writers, and in cutting them by their stamps.

use rayon::prelude::*;
use torc_checker::Request;
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::Topology;

use crate::shortcuts::TELLINGS;
use crate::shortcuts::stage::{Casting, Ends, SECOND, Stage, scan, scan_z};

pub fn the_last_lock_comes_after_the_cut(casting: Casting) -> Stage {
    let (mut stage, Ends { k, fast, stamping, slow: [p, q, _], .. }) = casting.two_ends(|_| {});
    let last_lock = stage.hold(move |packet| packet.carries(RequestKind::Prepare) && k.contains(&packet.to));
    let writing = stage.begin_puts(stamping, ["k1", "z1"]);
    stage.run_for(SECOND / 5);

    // The reader will show z1 but not z2, although k1 is still absent after z2 has been acknowledged.
    stage.lose(|packet| packet.carries(MessageKind::StampQuery));
    let reading = stage.begin(fast, [scan_z()]);
    stage.run_for(SECOND / 3);
    let repeats = stage.lose(move |packet| packet.carries(RequestKind::Read) && packet.from == fast);
    stage.put(p, "z2");
    stage.get(q, "k1");
    stage.lift(last_lock);
    stage.finish(writing);
    stage.run_for(SECOND / 5);
    stage.lift(repeats);
    stage.finish(reading);
    stage
}

pub fn the_readers_clock_is_behind_the_stamp(casting: Casting) -> Stage {
    let (mut stage, Ends { stamping, slow: [reader, ..], .. }) = casting.two_ends(|_| {});
    let writing = stage.begin_puts(stamping, ["k1", "z1"]);
    stage.finish(writing);
    stage.ask(reader, Request::of([scan()]));
    stage
}

pub fn the_new_sequencers_clock_is_behind(casting: Casting) -> Stage {
    let (mut stage, Ends { stamping, slow: [reader, usurper, _], .. }) = casting.two_ends(|_| {});
    let writing = stage.begin_puts(stamping, ["k1", "z1"]);
    stage.finish(writing);
    stage.usurp_sequencer(usurper);
    stage.run_for(SECOND / 100);
    stage.get(usurper, "k0");
    stage.ask(reader, Request::of([scan()]));
    stage
}

/// The write commits and is read. To try it again would write it twice.
pub fn the_sequencers_answer_is_lost(casting: Casting) -> Stage {
    let (mut stage, Ends { stamping, slow: [reader, ..], .. }) = casting.two_ends(|_| {});
    let answer = stage.lose(|packet| packet.carries(ReplyKind::Committed));
    let writing = stage.begin_puts(stamping, ["z1"]);
    stage.await_catch(&answer);
    stage.lift(answer);
    stage.get(reader, "z1");
    stage.finish(writing);
    stage.get(reader, "z1");
    stage
}

/// The coordinator dies once it has answered its client, so the managers have to find the outcome by themselves.
pub fn the_votes_never_reach_the_managers(casting: Casting) -> Stage {
    let (mut stage, Ends { stamping, sequencer, slow: [reader, ..], .. }) =
        casting.two_ends(|tuning| tuning.commit_timeout = SECOND * 3 / 4);
    let votes = stage.lose(|packet| packet.carries(MessageKind::UnstampedVotes));
    stage.lose(move |packet| packet.carries(RequestKind::Decide) && packet.from == stamping);
    stage.begin_puts(stamping, ["z1"]);
    stage.await_catch(&votes);
    stage.run_for(SECOND / 2);
    [stamping, sequencer].into_iter().for_each(|node| stage.crash(node));
    stage.run_for(5 * SECOND);
    stage.get(reader, "z1");
    stage
}

/// The replicas of k1 answer at the first cut, and those of z1 at the second. The writer of both lies between.
pub fn a_doubled_request_gets_a_later_cut(casting: Casting) -> Stage {
    let (mut stage, Ends { k, stamping, sequencer, slow: [reader, ..], .. }) = casting.two_ends(|_| {});
    stage.lose(|packet| packet.carries(MessageKind::SequencerSilent));
    let handover = stage.hold(|packet| packet.carries(MessageKind::Stamp));
    let writing = stage.begin_puts(stamping, ["k1", "z1"]);
    stage.await_catch(&handover);

    let request = stage.echo(|packet| packet.carries(MessageKind::Cut));
    let cut = stage.hold(|packet| packet.carries(ReplyKind::Cut));
    // If the groups share a majority, both queries may go only to those members, and are then lost together.
    let z = Topology::of(&stage).group_of("z").machines();
    let shares_majority = z.iter().filter(|node| k.contains(node)).count() > 1;
    let queries = stage.lose(move |packet| {
        let is_for_z = !k.contains(&packet.to) || shares_majority && z.contains(&packet.to);
        packet.carries(RequestKind::Read) && packet.from == sequencer && is_for_z
    });
    let reading = stage.begin(reader, [scan(), scan_z()]);
    stage.await_catch(&queries);
    stage.run_for(SECOND / 10);
    stage.lift(queries);
    stage.lift(handover);
    stage.finish(writing);
    stage.lift(request);
    stage.run_for(SECOND / 4);
    stage.lift(cut);
    stage.finish(reading);
    stage
}

#[test]
fn a_stamp_waits_at_the_managers_for_its_votes() {
    (0..TELLINGS).into_par_iter().for_each(|seed| {
        let (mut stage, Ends { stamping, .. }) = Casting::new(seed, None).two_ends(|_| {});
        let before = stage.events();
        let votes = stage.hold(|packet| packet.carries(MessageKind::UnstampedVotes));
        let writing = stage.begin_puts(stamping, ["k1", "z1"]);
        stage.await_catch(&votes);
        stage.run_for(SECOND / 5);
        assert!(stage.outcome(writing).is_none(), "seed {seed}");
        stage.lift(votes);
        stage.run_for(SECOND / 5);
        assert!(stage.outcome(writing).is_some(), "seed {seed}");
        let counted = |event| stage.events().get(event) - before.get(event);
        assert_eq!([Event::VotesLate, Event::CommitStamped, Event::SequencerMissed].map(counted), [3, 1, 0]);
    });
}

#[test]
fn a_range_can_be_read_while_the_sequencer_is_out_of_reach() {
    (0..TELLINGS).into_par_iter().for_each(|seed| {
        let (mut stage, Ends { stamping, slow: [reader, ..], .. }) =
            Casting::new(seed, None).two_ends(|tuning| tuning.commit_timeout = SECOND / 4);
        let writing = stage.begin_puts(stamping, ["k1", "z1"]);
        stage.finish(writing);
        stage.lose(|packet| packet.carries(MessageKind::Cut));
        assert!(stage.ask(reader, Request::of([scan()])).is_some(), "seed {seed}");
        stage.judge().unwrap();
    });
}
