//! Shortcuts in letting a reader pass a writer that holds its locks.

use rayon::prelude::*;
use torc_checker::{Read, Request, Span, Step};
use torc_protocol::{MessageKind, ReplyKind, RequestKind};

use crate::shortcuts::TELLINGS;
use crate::shortcuts::stage::{Casting, Ends, SECOND, Stage, get, scan};

/// The write of z1 is acknowledged, but its replicas still have only the intent.
fn acknowledged_but_not_applied(stage: &mut Stage, ends: &Ends) {
    stage.lose(|packet| packet.carries(RequestKind::Decide) || packet.carries(RequestKind::RetainCommit));
    let writing = stage.begin_puts(ends.stamping, ["z1"]);
    stage.finish(writing);
}

pub fn the_sequencer_restarts(casting: Casting) -> Stage {
    let (mut stage, ends) = casting.two_ends(|_| {});
    acknowledged_but_not_applied(&mut stage, &ends);
    stage.crash(ends.sequencer);
    stage.start(ends.sequencer);
    stage.run_for(SECOND / 2);
    stage.get(ends.slow[0], "z1");
    stage
}

pub fn the_sequencer_has_forgotten_the_stamp(casting: Casting) -> Stage {
    let (mut stage, ends) = casting.two_ends(|_| {});
    acknowledged_but_not_applied(&mut stage, &ends);
    stage.run_for(7 * SECOND);
    stage.get(ends.slow[0], "z1");
    stage
}

/// The replicas of k1 are not its managers, and have only the intent.
pub fn the_stamp_is_no_longer_recent(casting: Casting) -> Stage {
    let (mut stage, ends) = casting.two_ends(|_| {});
    stage.lose(|packet| packet.carries(RequestKind::Decide));
    let writing = stage.begin_puts(ends.stamping, ["k1", "z1"]);
    stage.finish(writing);
    stage.run_for(SECOND / 2);
    stage.ask(ends.slow[0], Request::of([scan()]));
    stage
}

/// The coordinator recovers the commit, which the sequencer takes to be undecided. The reader's clock is slow.
pub fn the_sequencer_never_hears_the_managers(casting: Casting) -> Stage {
    let (mut stage, ends) = casting.two_ends(|tuning| tuning.commit_timeout = SECOND * 3 / 4);
    let sequencer = ends.sequencer;
    stage.lose(move |packet| packet.carries(ReplyKind::AcceptedStamps) && packet.to == sequencer);
    acknowledged_but_not_applied(&mut stage, &ends);
    stage.get(ends.slow[0], "z1");
    stage
}

pub fn an_old_answer_reaches_a_new_reader(casting: Casting) -> Stage {
    let (mut stage, Ends { stamping, slow: [first, second, _], .. }) = casting.two_ends(|_| {});
    stage.lose(|packet| packet.carries(RequestKind::Decide) || packet.carries(MessageKind::SequencerSilent));
    let handover = stage.hold(|packet| packet.carries(MessageKind::Stamp));
    let writing = stage.begin_puts(stamping, ["z1"]);
    stage.await_catch(&handover);

    // The sequencer says that there is no stamp, but that is long out of date when it arrives.
    let answers = stage.hold(|packet| packet.carries(MessageKind::StampReport));
    stage.begin(first, [get("z1")]);
    stage.run_for(SECOND / 2);
    stage.lose(|packet| packet.carries(MessageKind::StampQuery));
    stage.lift(handover);
    stage.finish(writing);

    let reading = stage.begin(second, [get("z1")]);
    stage.run_for(SECOND / 2);
    stage.lift(answers);
    stage.finish(reading);
    stage
}

/// The same revision is read before and after the writer that was passed has committed.
pub fn a_reader_with_a_fast_clock_passes(casting: Casting) -> Stage {
    let (mut stage, Ends { stamping, fast, .. }) = casting.two_ends(|_| {});
    let handover = stage.hold(|packet| packet.carries(MessageKind::Stamp));
    let writing = stage.begin_puts(stamping, ["z1"]);
    stage.await_catch(&handover);
    stage.force_clock(fast, 4 * SECOND);
    let Some(response) = stage.ask(fast, Request::of([get("z1")])) else { return stage };
    stage.lift(handover);
    stage.finish(writing);
    let again = Read { revision: Some(response.revision), ..Read::of(Span::key("z1")) };
    stage.ask(fast, Request::of([Step::Read(again)]));
    stage
}

#[test]
fn a_reader_does_not_wait_for_a_writer_that_has_no_stamp_yet() {
    (0..TELLINGS).into_par_iter().for_each(|seed| {
        let (mut stage, Ends { stamping, slow: [reader, ..], .. }) =
            Casting::new(seed, None).two_ends(|_| {});
        let handover = stage.hold(|packet| packet.carries(MessageKind::Stamp));
        let writing = stage.begin_puts(stamping, ["k1", "z1"]);
        stage.await_catch(&handover);
        for step in [get("k1"), get("z1"), crate::shortcuts::stage::scan_z()] {
            let reading = stage.begin(reader, [step]);
            stage.run_for(SECOND / 2);
            assert!(stage.outcome(reading).is_some() && stage.outcome(writing).is_none(), "seed {seed}");
        }
        stage.lift(handover);
        stage.finish(writing);
        stage.get(reader, "k1");
        stage.judge().unwrap();
    });
}
