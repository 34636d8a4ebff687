//! Shortcuts in changing a group's members.

use rayon::prelude::*;
use torc_checker::{Compare, Operand, Relation, Request, Span};
use torc_protocol::config::Bug;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::script::carries_any;
use torc_sim::{Layout, MachineId};

use crate::shortcuts::TELLINGS;
use crate::shortcuts::stage::{Casting, SECOND, Stage};

/// Creates `k` unless it exists. Returns whether it did.
fn create(stage: &mut Stage, via: MachineId) -> bool {
    let is_absent = Compare { span: Span::key("k"), relation: Relation::Equal, operand: Operand::Version(0) };
    let request = Request { compares: vec![is_absent], ..Request::of([stage.write("k")]) };
    stage.ask(via, request).is_some_and(|response| response.succeeded)
}

/// Returns how many of two rival writes commit.
fn two_disjoint_majorities(casting: Casting) -> (Stage, usize) {
    let mut stage = casting.ring(Layout::even(6, 5), |tuning| tuning.site_grace = SECOND);
    let ([a, b, _c, d, e], [f]) = stage.cast();

    // d and e look dead, so f takes the seat of one. Six nodes now believe that they are among the five.
    let suspicion = stage.cut_off([d, e]);
    stage.run_for(15 * SECOND);
    stage.lift(suspicion);

    // a, b and f are a majority of the new view. c, d and e are one of the old, and no gossip tells them.
    stage.cut_off([a, b, f]);
    stage.lose(|packet| {
        carries_any(packet, &[MessageKind::Heartbeats, MessageKind::Views, MessageKind::AnnounceView])
    });
    let commits = [f, e].into_iter().filter(|&via| create(&mut stage, via)).count();
    (stage, commits)
}

pub fn five_become_six(casting: Casting) -> Stage {
    two_disjoint_majorities(casting).0
}

#[test]
fn of_two_disjoint_majorities_only_one_commits() {
    let commits = |bug| {
        (0..TELLINGS).into_par_iter().map(move |seed| two_disjoint_majorities(Casting::new(seed, bug)).1)
    };
    assert_eq!(commits(None).max(), Some(1));
    assert_eq!(commits(Some(Bug::CountAcrossEpochs)).max(), Some(2));
}

pub fn both_sides_think_the_other_dead(casting: Casting) -> Stage {
    let (mut stage, [a, b, _], [x, y, _]) = casting.trio(|_| {});
    stage.cut_off([a, x, y]);
    stage.run_for(15 * SECOND);
    create(&mut stage, b);
    create(&mut stage, a);
    stage
}

pub fn the_first_source_missed_the_write(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], [x, ..]) = casting.trio(|_| {});

    // A spare has copied the bulk of a's seat, and is about to claim it, when a and b take a write.
    let claim = stage.hold(|packet| packet.carries(RequestKind::PromiseView));
    stage.leave(a);
    stage.await_catch(&claim);
    stage.without(c, |stage| stage.put(b, "k"));

    // Only c tells the newcomer what it has, and those two are a majority.
    stage.lose(move |packet| packet.carries(ReplyKind::SourceStatus) && packet.from != c);
    stage.lift(claim);
    stage.run_for(SECOND);
    stage.cut_off([a, b]);
    stage.get(x, "k");
    stage
}
