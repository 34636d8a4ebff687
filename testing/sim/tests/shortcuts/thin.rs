//! Shortcuts in seating a thin member and in filling its copy.

use std::rc::Rc;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_sim::{Envelope, Layout, MachineId, Topology};

use crate::shortcuts::stage::{Casting, Rule, SECOND, Stage, scan};

/// One group of three with three spares. Its copies are slow enough for a story to play in the middle of one.
fn group(casting: Casting) -> (Stage, [MachineId; 3]) {
    let stage = casting.ring(Layout { sites: &[0], ..Layout::even(6, 3) }, |tuning| {
        *tuning = Tuning { chunk_rows: 1, copy_bandwidth: 1, repair_after: 12 * SECOND, ..tuning.clone() };
    });
    let (members, _) = stage.cast::<3, 3>();
    (stage, members)
}

/// Destroys a member, and returns the thin one that takes its seat, if any does.
fn lose(stage: &mut Stage, member: MachineId) -> Option<MachineId> {
    stage.destroy(member);
    stage.run_for(7 * SECOND);
    Topology::of(stage).group_of("k").thin_machines().pop()
}

/// Keeps a member from learning of writes that it has missed.
fn keep_behind(stage: &mut Stage, member: MachineId) -> Rc<Rule> {
    stage.lose(move |packet| packet.from == member && packet.carries(RequestKind::Pull))
}

/// Of the three, only `a` and `c` have the key, and have resolved it. Then `c` is lost.
pub fn only_one_survivor_has_the_write(casting: Casting) -> Stage {
    let (mut stage, [a, b, c]) = group(casting);
    keep_behind(&mut stage, b);
    stage.without(b, |stage| stage.put(a, "k"));
    stage.run_for(5 * SECOND);
    lose(&mut stage, c);
    stage.without(a, |stage| stage.get(b, "k"));
    stage
}

/// The thin member lacks the key, and is one of only two that can be asked.
pub fn an_old_key_is_read_and_created_again(casting: Casting) -> Stage {
    let (mut stage, [a, b, c]) = group(casting);
    stage.put(a, "k");
    stage.run_for(3 * SECOND);
    stage.put(a, "other");
    stage.run_for(5 * SECOND);
    lose(&mut stage, c);
    stage.put(a, "ka");
    stage.delete(a, "ka");
    stage.without(b, |stage| {
        stage.ask(a, Request::of([scan()]));
        stage.put(a, "k");
        stage.ask(a, Request::of([Step::Read(Read::of(Span::key("k")))]));
    });
    stage
}

/// Only `a` and the thin member get the key, whose write then falls below what the thin member asks for.
fn write_past_b(stage: &mut Stage, [a, b, c]: [MachineId; 3]) -> MachineId {
    let thin = lose(stage, c).expect("a spare takes the seat");
    keep_behind(stage, b);
    stage.without(b, |stage| stage.put(a, "k"));
    thin
}

pub fn a_thin_member_is_killed_after_its_vote(casting: Casting) -> Stage {
    let (mut stage, members @ [a, b, _]) = group(casting);
    let thin = write_past_b(&mut stage, members);
    stage.destroy(a);
    stage.kill(thin);
    stage.start(thin);
    stage.run_for(3 * SECOND);
    stage.get(b, "k");
    stage
}

pub fn a_read_comes_in_the_middle_of_a_fill(casting: Casting) -> Stage {
    let (mut stage, members @ [a, b, _]) = group(casting);
    for number in 0..8 {
        stage.put(a, &format!("a{number}"));
    }
    let thin = write_past_b(&mut stage, members);
    let is_filling =
        |stage: &torc_sim::Scenario| stage.report(thin).is_some_and(|report| !report.copies.is_empty());
    assert!(stage.step_until(30 * SECOND, is_filling), "the story has missed its cue");
    stage.run_for(4 * SECOND);
    stage.without(a, |stage| stage.get(b, "k"));
    stage
}

/// Of five, `b` has the key from anti-entropy, and `c` lacks it. The thin member has taken the place of one that
/// locked it.
pub fn no_member_of_a_majority_has_locked_the_write(casting: Casting) -> Stage {
    let mut stage = casting
        .ring(Layout { sites: &[0], ..Layout::even(6, 5) }, |tuning| tuning.repair_after = 12 * SECOND);
    let ([a, b, c, d, e], _) = stage.cast::<5, 1>();
    keep_behind(&mut stage, c);
    let cut = stage.cut_off([b, c]);
    stage.put(a, "k");
    stage.run_for(SECOND / 4);
    // The repeated decision would bring the write as well.
    stage.lose(move |packet| {
        [b, c].contains(&packet.to)
            && (packet.carries(RequestKind::Decide) || packet.carries(RequestKind::Prepare))
    });
    stage.lift(cut);
    stage.run_for(5 * SECOND);
    lose(&mut stage, e);
    stage.cut_off([a, d]);
    stage.get(c, "k");
    stage
}

/// `c` is evicted while its prepare is on the way, and the write commits with the thin member. The prepare then arrives,
/// so `c` takes its seat back with an intent whose proposal is above the commit timestamp.
pub fn a_holder_returns_with_a_late_intent(casting: Casting) -> Stage {
    let mut stage = casting.ring(Layout { sites: &[0], ..Layout::even(6, 3) }, |tuning| {
        // Nobody finishes a commit that the story is holding up.
        tuning.commit_timeout = 30 * SECOND;
        tuning.repair_after = 12 * SECOND;
        tuning.max_lateness = 60 * SECOND;
    });
    let ([a, b, c], [p, q, _]) = stage.cast::<3, 3>();
    stage.run_for(5 * SECOND);
    stage.lose(|packet| packet.carries(RequestKind::Decide));
    let is_prepare_for_b = move |packet: &Envelope| packet.to == b && packet.carries(RequestKind::Prepare);
    let first_prepares = stage.hold(is_prepare_for_b);
    let late_prepares = stage.hold(move |packet| packet.to == c && packet.carries(RequestKind::Prepare));
    let cut = stage.cut_off([c]);
    // There are two writes, since either coordinator may become the thin member, and then applies its own.
    let writes = [(p, "kp"), (q, "kq")].map(|(via, key)| stage.begin_puts(via, [key]));
    stage.run_for(7 * SECOND);
    // `b` answers these with the new view, and never locks.
    stage.lift(first_prepares);
    stage.lose(is_prepare_for_b);
    let mut revision = 0;
    for write in writes {
        stage.finish(write);
        let Some(Outcome::Answered(response)) = stage.outcome(write) else {
            panic!("the story has missed its cue")
        };
        revision = revision.max(response.revision);
    }

    stage.run_for(SECOND / 4);
    stage.lift(late_prepares);
    stage.run_for(SECOND / 4);
    stage.lift(cut);
    let is_back = |ring: &torc_sim::Scenario| {
        let topology = Topology::of(ring);
        let group = topology.group_of("k");
        group.thin_machines().is_empty() && topology.voters(group).contains(&c)
    };
    assert!(stage.step_until(10 * SECOND, is_back), "the story has missed its cue");
    let read = Read { revision: Some(revision), ..Read::of(Span::new("k", "l")) };
    stage.without(a, |stage| _ = stage.ask(b, Request::of([Step::Read(read)])));
    stage
}
