//! Shortcuts in stamping writers, and in cutting them by their stamps.

use rayon::prelude::*;
use torc_checker::Request;
use torc_protocol::RequestKind;

use crate::TELLINGS;
use crate::stage::{Casting, Ends, SECOND, Stage, scan, scan_z};

pub fn the_last_lock_comes_after_the_cut(casting: Casting) -> Stage {
    let (mut stage, Ends { k, fast, stamping, slow: [p, q, _] }) = casting.two_ends(|_| {});
    let last_lock = stage.hold(move |packet| packet.carries(RequestKind::Prepare) && k.contains(&packet.to));
    let writing = stage.begin_puts(stamping, ["k1", "z1"]);
    stage.run_for(SECOND / 5);

    // The reader will show z1 but not z2, although k1 is still absent after z2 has been acknowledged.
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

/// The replicas of k1 have accepted nothing, so their frontier lies below its timestamp.
pub fn only_the_anchor_hears_the_timestamp(casting: Casting) -> Stage {
    let (mut stage, Ends { stamping, slow: [reader, ..], .. }) = casting.two_ends(|_| {});
    let writing = stage.begin_puts(stamping, ["k1", "z1"]);
    stage.finish(writing);
    stage.ask(reader, Request::of([scan()]));
    stage
}

pub fn a_later_reader_cuts_lower(casting: Casting) -> Stage {
    let (mut stage, Ends { fast, stamping, slow: [p, q, _], .. }) = casting.two_ends(|_| {});
    // The coordinator has to gather the stamps itself, so no manager hears of the timestamp yet.
    stage.lose(move |packet| packet.carries(RequestKind::ChainedVotes) && packet.from == stamping);
    let votes = stage.hold(move |packet| packet.carries(RequestKind::AcceptVotes) && packet.from == stamping);
    let writing = stage.begin_puts(stamping, ["z1"]);
    stage.await_catch(&votes);

    // One reader cuts above z1's stamp and waits for it. It will not show k1, which is written meanwhile.
    let first = stage.begin(fast, [scan(), scan_z()]);
    stage.run_for(SECOND / 2);
    stage.put(p, "k1");

    // So z1 comes before k1, and a reader who begins after k1 must show it.
    let second = stage.begin(q, [scan_z()]);
    stage.run_for(SECOND / 3);
    stage.lift(votes);
    [writing, first, second].into_iter().for_each(|call| stage.finish(call));
    stage
}

#[test]
fn a_range_can_be_read_while_the_view_that_stamped_it_is_out_of_reach() {
    (0..TELLINGS).into_par_iter().for_each(|seed| {
        let (mut stage, Ends { stamping, slow: [reader, ..], .. }) =
            Casting::new(seed, None).two_ends(|tuning| tuning.commit_timeout = SECOND / 4);
        let writing = stage.begin_puts(stamping, ["k1", "z1"]);
        stage.finish(writing);
        stage.lose(|packet| packet.carries(RequestKind::RaiseFrontier));
        assert!(stage.ask(reader, Request::of([scan()])).is_some(), "seed {seed}");
        stage.judge().unwrap();
    });
}
