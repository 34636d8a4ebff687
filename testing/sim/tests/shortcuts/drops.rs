//! Shortcuts with ranges that are deleted as a whole.

use torc_checker::{Read, Request, Span, Step};
use torc_protocol::RequestKind;
use torc_sim::POSSIBLY_STALE;
use torc_sim::script::drop_of;

use crate::shortcuts::stage::{Casting, SECOND, Stage, scan};

pub fn one_replica_has_only_the_keys_and_one_only_the_drop(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|tuning| tuning.count_rows = 256);
    ["k4", "k5", "k6"].into_iter().for_each(|key| stage.put(a, key));
    let write = stage.write("k0");
    let revision = stage.ask(a, Request::of([write])).expect("the ring is calm").revision;
    let watcher = stage.add_scripted_watcher(Span::new("k", "l"), Some(revision));
    stage.run_for(5 * SECOND);
    stage.lose(|packet| packet.carries(RequestKind::Pull));
    stage.without(c, |stage| ["k1", "k2", "k3"].into_iter().for_each(|key| stage.put(a, key)));
    stage.without(a, |stage| _ = stage.ask(c, drop_of(Span::new("k2", "l"))));
    stage.without(b, |stage| {
        stage.ask(a, Request::of([Step::Read(Read { count_only: true, ..Read::of(Span::new("k", "l")) })]));
        stage.ask(a, Request::of([scan()]));
        stage.get(a, "k2");
        stage.put(a, "k3");
        stage.get(a, "k3");
        (0..3).for_each(|_| stage.poll_watcher(watcher, a));
    });
    stage
}

pub fn a_replica_that_missed_the_drop_outlasts_its_tombstone(casting: Casting) -> Stage {
    let (mut stage, [a, _, c], _) = casting.trio(|tuning| tuning.history = 4 * SECOND);
    stage.put(a, "k");
    stage.run_for(3 * SECOND);
    stage.without(c, |stage| _ = stage.ask(a, drop_of(Span::new("k", "l"))));
    for _ in 0..20 {
        stage.run_for(SECOND);
        stage.get(c, "k");
        stage.ask(
            c,
            Request::of([Step::Read(Read { revision: Some(POSSIBLY_STALE), ..Read::of(Span::key("k")) })]),
        );
    }
    stage
}

pub fn the_rows_go_while_a_replica_still_lacks_the_drop(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|tuning| tuning.history = 4 * SECOND);
    stage.lose(move |packet| packet.from == c && packet.carries(RequestKind::Pull));
    stage.put(c, "k");
    stage.run_for(3 * SECOND);
    stage.without(c, |stage| _ = stage.ask(a, drop_of(Span::new("k", "l"))));
    let is_gone = stage.step_until(20 * SECOND, |ring| {
        ring.node(a).is_some_and(|node| node.newest_version(&"k".into()).is_none())
    });
    assert!(is_gone, "the room has not come back");
    // This ends the known run of tombstones, which would otherwise speak for the drop.
    stage.put(a, "k1");
    stage.run_for(SECOND);
    stage.without(b, |stage| _ = stage.ask(c, Request::of([scan()])));
    stage
}
