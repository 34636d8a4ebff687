use torc_checker::{Request, Span};
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Image, Layout, MachineId, Scenario};

/// A founder of a ring of three, one node that has joined it, and the founder's disk at that point.
fn gathering() -> (Scenario, [MachineId; 2], Image) {
    let mut ring = Scenario::deserted(1, Layout::even(3, 3), Tuning::default());
    let nodes = [ring.add_machine(), ring.add_machine()];
    ring.run_for(3 * SECOND);
    let copy = ring.copy_disk(nodes[0]).expect("it has a disk");
    (ring, nodes, copy)
}

fn keys_seen_by(ring: &mut Scenario, via: MachineId) -> Vec<String> {
    read(ring, via, Span::new("a", "z"))
}

/// The early joiner has missed the first view, and the founder has forgotten it. Nothing can tell them and a
/// newcomer that they are not the first, so they found a ring. It must be another one.
#[test]
fn a_second_founding_makes_another_ring() {
    let (mut ring, [founder, early], copy) = gathering();
    lose(&mut ring, move |envelope| [envelope.from, envelope.to].contains(&early));
    ring.run_for(3 * SECOND);
    let first = [ring.add_machine(), ring.add_machine()];
    write(&mut ring, first[0], |attempt| Request::of([put("first", attempt.to_string())]));

    ring.roll_back(founder, copy);
    lose(&mut ring, move |envelope| first.contains(&envelope.from) != first.contains(&envelope.to));
    ring.run_for(SECOND);
    ring.start(founder);
    let second = [founder, early, ring.add_machine()];
    write(&mut ring, early, |attempt| Request::of([put("second", attempt.to_string())]));

    heal(&mut ring);
    ring.run_for(3 * PROMISE);
    first.into_iter().for_each(|via| assert_eq!(keys_seen_by(&mut ring, via), ["first"]));
    second.into_iter().for_each(|via| assert_eq!(keys_seen_by(&mut ring, via), ["second"]));
}

#[test]
fn a_founder_that_has_forgotten_the_first_view_rejoins_if_it_hears_of_it() {
    let (mut ring, [founder, early], copy) = gathering();
    ring.add_machine();
    write(&mut ring, early, |attempt| Request::of([put("first", attempt.to_string())]));
    ring.roll_back(founder, copy);
    ring.start(founder);
    assert!(ring.settle().group_of("first").machines().contains(&founder));
    assert_eq!(keys_seen_by(&mut ring, founder), ["first"]);
}

/// The founder restarts while it waits for a third node, or with a first view that its disk has not synced.
#[test]
fn a_founding_that_was_cut_short_leaves_nobody_behind() {
    for has_drawn_view in [false, true] {
        let (mut ring, [founder, early], copy) = gathering();
        if has_drawn_view {
            ring.hang_disk(founder, PROMISE);
            ring.add_machine();
            ring.run_for(5 * SECOND);
        }
        ring.roll_back(founder, copy);
        ring.start(founder);
        (ring.machines().len()..3).for_each(|_| _ = ring.add_machine());
        assert!(ring.settle().group_of("k").machines().contains(&early));
    }
}
