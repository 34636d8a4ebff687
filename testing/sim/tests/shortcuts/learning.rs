//! Shortcuts in letting a reader learn an outcome from the managers' acceptances.

use rayon::prelude::*;
use torc_checker::Request;
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::{MachineId, Topology};

use crate::shortcuts::TELLINGS;
use crate::shortcuts::stage::{Casting, Ends, SECOND, Stage, scan_z};

fn some_manager(stage: &Stage, casting: Casting) -> MachineId {
    Topology::of(stage).group_of("z").machines()[casting.seed as usize % 3]
}

pub fn the_only_manager_that_has_accepted_dies(casting: Casting) -> Stage {
    let (mut stage, Ends { stamping, slow: [reader, other, _], .. }) =
        casting.two_ends(|tuning| tuning.commit_timeout = SECOND * 3 / 4);
    let manager = some_manager(&stage, casting);
    let proposal =
        stage.lose(move |packet| packet.carries(RequestKind::AcceptStamps) && packet.to != manager);
    stage.begin_puts(stamping, ["z1"]);
    // Another manager must answer the reader without waiting, so it has no lock either.
    let bystander = some_manager(&stage, Casting { seed: casting.seed + 1, ..casting });
    stage.lose(move |packet| packet.carries(RequestKind::Prepare) && packet.to == bystander);
    stage.await_catch(&proposal);
    stage.crash(stamping);
    stage.begin(reader, [scan_z()]);
    stage.run_for(SECOND / 4);
    stage.crash(manager);
    stage.run_for(5 * SECOND);
    stage.get(other, "z1");
    stage
}

pub fn one_manager_knows_nothing_of_the_commit(casting: Casting) -> Stage {
    let (mut stage, Ends { stamping, slow: [reader, ..], .. }) = casting.two_ends(|_| {});
    let manager = some_manager(&stage, casting);
    stage.lose(move |packet| {
        packet.carries(RequestKind::Decide) || (packet.from, packet.to) == (stamping, manager)
    });
    let writing = stage.begin_puts(stamping, ["z1"]);
    stage.finish(writing);
    stage.ask(reader, Request::of([scan_z()]));
    stage
}

/// One manager has heard nothing since it accepted the put. The others lock and accept it a second time.
pub fn a_put_comes_again_after_its_key_was_deleted(casting: Casting) -> Stage {
    let (mut stage, Ends { stamping, slow: [reader, deleter, _], .. }) = casting.two_ends(|_| {});
    let laggard = some_manager(&stage, casting);
    [deleter, stamping, deleter].into_iter().for_each(|via| stage.heat_up_z(via));
    stage.lose(move |packet| packet.carries(RequestKind::Decide) && packet.to == laggard);
    stage.lose(move |packet| (packet.from, packet.to) == (deleter, laggard));
    let prepares = stage.echo(move |packet| packet.carries(RequestKind::Prepare) && packet.from == stamping);
    let stamps = stage.echo(|packet| packet.carries(RequestKind::AcceptStamps));
    stage.put(stamping, "z1");
    stage.end(&stamps);
    stage.run_for(SECOND / 100);
    stage.lose(move |packet| packet.carries(MessageKind::TxnFinished) && packet.from == stamping);
    stage.delete(deleter, "z1");
    for doubles in [prepares, stamps] {
        stage.run_for(SECOND / 10);
        stage.lift(doubles);
    }
    // The recent stamps would let the reader pass the second locks, so it has to ask the replicas by itself.
    stage.lose(|packet| packet.carries(MessageKind::RecentStamps));
    stage.run_for(SECOND / 10);
    stage.ask(reader, Request::of([scan_z()]));
    stage
}

#[test]
fn a_reader_shows_a_commit_that_nobody_else_knows_of() {
    (0..TELLINGS).into_par_iter().for_each(|seed| {
        let (mut stage, Ends { stamping, slow: [reader, other, _], .. }) =
            Casting::new(seed, None).two_ends(|_| {});
        let answers = stage.lose(|packet| packet.carries(ReplyKind::AcceptedStamps));
        stage.lose(|packet| packet.carries(MessageKind::SequencerSilent));
        let writing = stage.begin_puts(stamping, ["k1", "z1"]);
        stage.await_catch(&answers);
        stage.run_for(SECOND / 10);
        let before = stage.events().get(Event::RowLearned);
        let reading = stage.begin(reader, [scan_z()]);
        stage.run_for(SECOND / 2);
        assert!(stage.outcome(reading).is_some() && stage.outcome(writing).is_none(), "seed {seed}");
        assert_eq!(stage.events().get(Event::RowLearned), before + 1, "seed {seed}");
        stage.crash(stamping);
        stage.run_for(10 * SECOND);
        assert!(stage.ask(other, Request::of([crate::shortcuts::stage::get("k1")])).is_some(), "seed {seed}");
        stage.judge().unwrap();
    });
}
