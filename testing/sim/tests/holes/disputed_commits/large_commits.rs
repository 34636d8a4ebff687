//! One segment loses its majority while a survivor has stored only some versions of a large commit.

use super::*;

const SURVIVORS: [MachineId; 2] = [MachineId(0), MachineId(1)];

/// The majority is lost once the first survivor has synced some of so many versions. Gives the keys that a recovery keeps.
fn kept_after_a_part(
    seed: u64,
    count: usize,
    is_lost: fn(&Envelope) -> bool,
) -> Option<(Scenario, Vec<String>)> {
    let mut ring = Scenario::calm(seed, Layout::even(5, 5), Tuning::default());
    ring.settle();
    lose(&mut ring, move |it| SURVIVORS.contains(&it.to) && is_lost(it));
    let keys = Vec::from_iter((0..count).map(|number| format!("k{number:05}")));
    ring.submit(MachineId(4), 0, Request::of(keys.iter().map(|key| put(key, ""))), PROMISE);
    let first = Key::from(keys[0].clone());
    let has_begun =
        |ring: &Scenario| ring.node(SURVIVORS[0]).is_some_and(|it| it.newest_version(&first).is_some());
    ring.step_until(3 * PROMISE, |ring| has_begun(ring) && ring.has_on_disk(SURVIVORS[0], &keys[0]))
        .then_some(())?;
    ring.machines().into_iter().for_each(|node| ring.crash(node));
    SURVIVORS.iter().all(|&node| !ring.has_on_disk(node, &keys[count - 1])).then_some(())?;
    ring.machines().into_iter().skip(2).for_each(|node| ring.destroy(node));
    heal(&mut ring);
    SURVIVORS.into_iter().for_each(|node| ring.start(node));
    (0..3).for_each(|_| _ = ring.add_machine());
    ring.run_for(PROMISE);
    ring.recover(LOSING_RECENT_WRITES);
    let kept = read(&mut ring, SURVIVORS[0], Span::new("k", "l"));
    Some((ring, kept))
}

fn half_fetched(seed: u64) -> Option<(Scenario, Vec<String>)> {
    kept_after_a_part(seed, 1000, |it| tells_outcome(it) || it.carries(RequestKind::Prepare))
}

#[test]
fn a_commit_that_was_being_stored_from_its_intent_is_kept_whole() {
    let is_lost = |it: &Envelope| it.carries(RequestKind::AcceptVotes) || it.to == SURVIVORS[1];
    let (_, kept) = torc_sim::scenes::first_scene(|seed| kept_after_a_part(seed, 40_000, is_lost));
    assert_eq!(kept.len(), 40_000);
}

#[test]
fn one_that_was_being_fetched_lies_in_the_logged_window() {
    for (ring, kept) in torc_sim::scenes::scenes(half_fetched).take(3) {
        assert!((1..1000).contains(&kept.len()));
        let survivor = ring.node(SURVIVORS[0]).expect("it runs");
        let revision_of = |key: String| survivor.newest_version(&key.into()).expect("it is kept");
        assert!(kept.into_iter().all(|key| is_in_logged_window(&ring, revision_of(key))));
    }
}

/// A limit: the other values were only on the lost disks, and to drop these could tear a commit that the survivors have whole.
#[test]
#[should_panic(expected = "it is kept in part")]
fn a_commit_that_was_being_fetched_is_kept_whole_or_not_at_all() {
    let (_, kept) = torc_sim::scenes::first_scene(half_fetched);
    assert!([0, 1000].contains(&kept.len()), "it is kept in part");
}
