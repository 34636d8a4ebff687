//! Shortcuts in gathering the changes of a range.

use torc_checker::{Request, Span};
use torc_protocol::RequestKind;
use torc_sim::MachineId;

use crate::shortcuts::stage::{Casting, SECOND, Stage};

/// A watcher of the keys from `k`, which begins after a first write to one of them.
fn watcher_after_a_write(stage: &mut Stage, via: MachineId) -> usize {
    let write = stage.write("k0");
    let revision = stage.ask(via, Request::of([write])).expect("the ring is calm").revision;
    stage.add_scripted_watcher(Span::new("k", "l"), Some(revision))
}

/// Restarts a spare with a clock that is ahead of the replicas', as it has yet to mark anything there.
fn run_ahead(stage: &mut Stage, spare: MachineId) {
    stage.crash(spare);
    stage.start_ahead(spare, 2 * SECOND);
    stage.run_for(2 * SECOND);
}

pub fn a_commit_has_yet_to_be_applied(casting: Casting) -> Stage {
    let (mut stage, _, [fast, writer, _]) = casting.trio(|_| {});
    let watcher = watcher_after_a_write(&mut stage, writer);
    run_ahead(&mut stage, fast);
    let undecided = stage.hold(|packet| packet.carries(RequestKind::Decide));
    stage.put(writer, "k1");
    stage.poll_watcher(watcher, fast);
    stage.lift(undecided);
    stage
}

pub fn a_later_write_lands_below_the_batch(casting: Casting) -> Stage {
    let (mut stage, _, [fast, slow, _]) = casting.trio(|_| {});
    let watcher = watcher_after_a_write(&mut stage, slow);
    run_ahead(&mut stage, fast);
    stage.poll_watcher(watcher, fast);
    stage.put(slow, "k1");
    stage
}

pub fn a_later_write_lands_below_the_beginning(casting: Casting) -> Stage {
    let (mut stage, _, [fast, slow, _]) = casting.trio(|_| {});
    run_ahead(&mut stage, fast);
    let watcher = stage.add_scripted_watcher(Span::new("k", "l"), None);
    stage.poll_watcher(watcher, fast);
    stage.run_for(SECOND / 100);
    stage.put(slow, "k1");
    stage
}

pub fn the_nearest_replica_missed_a_write(casting: Casting) -> Stage {
    let (mut stage, [a, _, c], _) = casting.trio(|_| {});
    let watcher = watcher_after_a_write(&mut stage, a);
    stage.lose(|packet| packet.carries(RequestKind::Pull));
    stage.without(c, |stage| stage.put(a, "k1"));
    stage.lose(move |packet| packet.to == c && packet.carries(RequestKind::Decide));
    stage.run_for(4 * SECOND);
    stage.poll_watcher(watcher, c);
    stage
}

pub fn a_transaction_fills_several_pages(casting: Casting) -> Stage {
    let (mut stage, [a, ..], _) = casting.trio(|tuning| tuning.chunk_bytes = 16);
    let watcher = watcher_after_a_write(&mut stage, a);
    let writing = stage.begin_puts(a, ["k1", "k2", "k3", "k4", "k5"]);
    stage.finish(writing);
    stage.run_for(4 * SECOND);
    stage.poll_watcher(watcher, a);
    stage
}

pub fn a_watcher_outstays_history(casting: Casting) -> Stage {
    let (mut stage, [a, ..], _) = casting.trio(|tuning| tuning.history = 2 * SECOND);
    let watcher = watcher_after_a_write(&mut stage, a);
    for _ in 0..20 {
        stage.put(a, "k1");
        stage.run_for(SECOND);
    }
    stage.poll_watcher(watcher, a);
    stage
}
