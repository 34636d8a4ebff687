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
/// newcomer that they are not the first, so they found a ring. Gives the nodes of each founding.
fn found_twice() -> (Scenario, [MachineId; 2], [MachineId; 3]) {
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
    (ring, first, second)
}

#[test]
fn a_second_founding_makes_another_ring() {
    let (mut ring, first, second) = found_twice();
    first.into_iter().for_each(|via| assert_eq!(keys_seen_by(&mut ring, via), ["first"]));
    second.into_iter().for_each(|via| assert_eq!(keys_seen_by(&mut ring, via), ["second"]));
}

/// A limit: the driver can tell a snapshot of the founder's volume only if the machine has rebooted.
#[test]
#[should_panic(expected = "a second ring answers")]
fn a_founder_whose_volume_is_rolled_back_founds_nothing() {
    let (mut ring, _, [founder, ..]) = found_twice();
    assert!(keys_seen_by(&mut ring, founder).contains(&"first".to_owned()), "a second ring answers");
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

/// `torc recover` finds the survivors through the contacts of the node at which it begins.
#[test]
fn no_new_spare_is_left_alone_if_the_members_die_at_once() {
    for seed in 0..40 {
        let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(5, 5) }, Tuning::default());
        let members = ring.running();
        let spares = [(); 5].map(|()| {
            ring.run_for(SECOND / 100 * (seed % 2) as u32);
            ring.add_machine()
        });
        spares.into_iter().for_each(|spare| ring.await_join(spare));
        ring.run_for(SECOND / 20);
        members.into_iter().for_each(|member| ring.destroy(member));
        for spare in spares {
            let contacts = ring.report(spare).expect("it runs").contacts;
            let known = contacts.iter().filter(|it| spares.contains(&MachineId::at(it.peer.address))).count();
            assert!(known > 0, "seed {seed}: {spare:?} is alone");
        }
    }
}

/// The nodes that join before the founding take the ring's id later, and a spare gets no view that would be synced with it.
#[test]
fn a_spare_has_the_ring_on_its_disk_as_soon_as_it_has_heard_of_it() {
    for seed in 0..20 {
        let mut ring = Scenario::deserted(seed, Layout::even(6, 3), Tuning::default());
        let nodes = [(); 6].map(|()| ring.add_machine());
        let last = nodes[5];
        let knows_ring = |ring: &Scenario| ring.node(last).is_some_and(|node| node.ring_id().is_some());
        assert!(ring.step_until(PROMISE, knows_ring));
        ring.run_for(SECOND / 100);
        nodes.into_iter().for_each(|node| ring.crash(node));
        ring.start(last);
        assert!(knows_ring(&ring), "seed {seed}: it has forgotten the ring");
    }
}
