//! Shortcuts in a commit whose votes go straight to the managers.

use torc_protocol::{ReplyKind, RequestKind};

use crate::shortcuts::stage::{Casting, SECOND, Stage};

/// One manager bundles the first votes, and the other two the second. The client is told the second timestamp, and a
/// recovery may find the first.
pub fn a_duplicate_gets_a_second_timestamp(casting: Casting) -> Stage {
    let (mut stage, members, [coordinator, reader, _]) = casting.trio(|_| {});
    let first = members[casting.seed as usize % members.len()];
    let second = members[(casting.seed as usize + 1) % members.len()];
    stage.lose(move |packet| {
        let concludes = packet.carries(RequestKind::Decide) || packet.carries(RequestKind::PromiseVotes);
        concludes && packet.from == coordinator
    });
    let early_votes = stage.lose(move |packet| packet.carries(RequestKind::DirectVote) && packet.to != first);
    let early_acceptances = stage.lose(|packet| packet.carries(ReplyKind::AcceptedBundle));
    let prepares = stage.echo(|packet| packet.carries(RequestKind::Prepare));
    let writing = stage.begin_puts(coordinator, ["k"]);
    stage.run_for(SECOND / 5);

    stage.lift(early_votes);
    stage.lift(early_acceptances);
    let late_votes = stage.lose(move |packet| packet.carries(RequestKind::DirectVote) && packet.to == first);
    stage.lift(prepares);
    stage.step_until(SECOND / 5, |stage| stage.outcome(writing).is_some());
    stage.lift(late_votes);
    stage.crash(coordinator);
    stage.without(second, |stage| stage.get(reader, "k"));
    stage
}

/// The coordinator has taken the vote against as its right to abort, and has written the value in a second attempt.
pub fn a_refused_prepare_comes_again(casting: Casting) -> Stage {
    let (mut stage, _, [coordinator, reader, rival]) = casting.trio(|_| {});
    let unlocking = stage.hold(|packet| packet.carries(RequestKind::Decide));
    stage.put(rival, "k");
    let prepares =
        stage.echo(move |packet| packet.carries(RequestKind::Prepare) && packet.from == coordinator);
    let writing = stage.begin_puts(coordinator, ["k"]);
    stage.run_for(SECOND / 20);
    stage.lift(unlocking);
    stage.finish(writing);
    stage.put(rival, "k");
    stage.run_for(SECOND / 5);
    stage.crash(coordinator);
    stage.lift(prepares);
    stage.run_for(SECOND / 5);
    stage.get(reader, "k");
    stage
}

/// The write commits and is read. To try it again would write it twice.
pub fn the_managers_commit_behind_the_coordinators_back(casting: Casting) -> Stage {
    let (mut stage, _, [coordinator, reader, _]) = casting.trio(|_| {});
    let acceptances = stage.lose(|packet| packet.carries(ReplyKind::AcceptedBundle));
    let writing = stage.begin_puts(coordinator, ["k"]);
    stage.await_catch(&acceptances);
    let silence = stage.lose(move |packet| packet.from == coordinator);
    stage.get(reader, "k");
    stage.lift(silence);
    stage.finish(writing);
    stage.get(reader, "k");
    stage
}
