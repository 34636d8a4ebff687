//! The survivors have every part of a commit between them, and one of them may know its outcome.

use std::time::Duration;

use torc_protocol::era::Stage;
use torc_protocol::events::Event;

use super::*;

/// Both keys exist, and the survivors are among those that will lock `a`.
fn before_the_commit(
    mut dispute: Dispute,
    note_bytes: usize,
) -> (Dispute, impl Fn(&Envelope) -> bool + Clone + use<>) {
    dispute.ring.retune(|tuning| tuning.commit_note_bytes = note_bytes);
    write_both(&mut dispute.ring, dispute.coordinator);
    dispute.ring.run_for(PROMISE);
    let spared = dispute.lost[1..].to_vec();
    (dispute, move |it: &Envelope| {
        is_always_lost(it) || it.carries(RequestKind::Prepare) && spared.contains(&it.to)
    })
}

impl Dispute {
    /// The rest are restarted, and the operator comes long after the last record has been collected.
    fn lose_and_recover(&mut self) {
        self.lose_majority();
        self.recover();
    }

    fn lose_majority(&mut self) {
        let ring = &mut self.ring;
        self.lost.iter().chain([&self.coordinator]).for_each(|&node| ring.destroy(node));
        ring.run_for(6 * PROMISE);
        for node in ring.running() {
            ring.kill(node);
            ring.start(node);
        }
        lose(ring, is_always_lost);
    }

    /// How often each key has been written.
    fn versions(&mut self) -> [i64; 2] {
        assert!(self.has("a"));
        ["a", "z"].map(|key| {
            let deadline = self.ring.now() + PROMISE;
            let response = self.ring.insist(self.healthy[0], deadline, |_| Request::of([get(key)]));
            response.expect("the read should succeed").answers[0].entries()[0].version
        })
    }
}

/// The survivors of the lossy range have only the intent.
fn applied_in_the_healthy_range(anchor: &str, note_bytes: usize) -> [i64; 2] {
    let (mut dispute, is_lost) = before_the_commit(Dispute::any(), note_bytes);
    let survivors = dispute.survivors.clone();
    let told = Vec::from_iter(dispute.ring.running().into_iter().filter(|it| !survivors.contains(it)));
    dispute.commit_at(anchor, move |it| dropped_if(is_lost(it) || tells_others(it, &told)));
    assert!(survivors.iter().all(|&node| has_lock(&dispute.ring, node)));
    let is_cut = crosses(&survivors);
    lose(&mut dispute.ring, move |it| is_always_lost(it) || is_cut(it));
    dispute.ring.run_for(2 * PROMISE);
    dispute.lose_and_recover();
    dispute.versions()
}

/// The healthy range has only the intent.
fn applied_by_a_survivor(note_bytes: usize) -> [i64; 2] {
    let (mut dispute, is_lost) = before_the_commit(Dispute::any(), note_bytes);
    let told = dispute.survivors[0];
    dispute.commit_at("a", move |it| dropped_if(is_lost(it) || tells_others(it, &[told])));
    assert!(dispute.ring.step_until(SECOND, |ring| !has_lock(ring, told)));
    dispute.lose_and_recover();
    dispute.versions()
}

#[test]
fn a_commit_that_any_signer_has_applied_is_kept_whole() {
    let note_bytes = Tuning::default().commit_note_bytes;
    assert_eq!(applied_in_the_healthy_range("a", note_bytes), [2, 2]);
    assert_eq!(applied_in_the_healthy_range("z", note_bytes), [2, 2]);
    assert_eq!(applied_by_a_survivor(note_bytes), [2, 2]);
}

/// With room for no metadata in the votes, every blind overwrite locks twice. The survivors hear only of the first time.
#[test]
fn an_overwrite_that_has_locked_twice_is_kept_whole_by_its_first_intents() {
    for mut dispute in scenes(24, |seed| Dispute::cast(seed, None)) {
        let Dispute { ring, survivors, coordinator, .. } = &mut dispute;
        write_both(ring, *coordinator);
        ring.run_for(PROMISE);
        ring.retune(|tuning| (tuning.max_direct_writes, tuning.upload_bytes) = (0, 80));
        let (is_cut, prepared) = (crosses(survivors), std::cell::RefCell::new(BTreeSet::new()));
        let from = *coordinator;
        lose(ring, move |it| {
            let is_early = it.from == from && !tells_outcome(it) && !prepared.borrow().contains(&it.to);
            prepared.borrow_mut().extend(it.carries(RequestKind::Prepare).then_some(it.to));
            is_always_lost(it) || is_cut(it) && !is_early
        });
        write(ring, from, |attempt| {
            Request::of(["a", "z"].map(|key| put(key, format!("new {key} {attempt}"))))
        });
        ring.run_for(2 * PROMISE);
        assert!(survivors.iter().all(|&node| has_lock(ring, node)));
        dispute.lose_and_recover();
        assert_eq!(dispute.versions(), [2, 2]);
    }
}

/// The majority stands still until the first attempt has been aborted, and the survivors hear nothing after its prepare.
#[test]
fn a_put_that_was_tried_again_is_kept_whole_by_its_first_intents() {
    let retried = torc_sim::scenes::scenes(|seed| {
        let mut dispute = Dispute::cast(seed, None)?;
        let Dispute { ring, lost, survivors, coordinator, .. } = &mut dispute;
        write_both(ring, *coordinator);
        ring.run_for(PROMISE);
        let aborts = |ring: &Scenario| ring.events().get(Event::Aborted);
        let earlier = aborts(ring);
        lost.iter().for_each(|&node| ring.pause(node));
        let call = ring.submit(*coordinator, 0, Request::of([put("a", "new a"), put("z", "new z")]), PROMISE);
        ring.step_until(SECOND, |ring| survivors.iter().all(|&node| has_lock(ring, node))).then_some(())?;
        let is_cut = crosses(survivors);
        lose(ring, move |it| is_always_lost(it) || is_cut(it));
        ring.step_until(PROMISE / 2, |ring| aborts(ring) > earlier).then_some(())?;
        lost.iter().for_each(|&node| ring.resume(node));
        ring.run_for(2 * PROMISE);
        matches!(ring.outcome(call), Some(Outcome::Answered(_))).then_some(dispute)
    });
    for mut dispute in retried.take(6) {
        dispute.lose_and_recover();
        assert_eq!(dispute.versions(), [2, 2]);
    }
}

/// The majority gets no prepare until the survivors have locked for so many attempts. They hear at most the abort of the last.
fn retried(
    attempts: usize,
    hear_abort: bool,
    request: Request,
    tune: fn(&mut Tuning),
) -> impl Iterator<Item = Dispute> {
    torc_sim::scenes::scenes(move |seed| {
        let mut dispute = Dispute::cast(seed, None)?;
        let Dispute { ring, lost, survivors, coordinator, .. } = &mut dispute;
        write_both(ring, *coordinator);
        if request.as_load().is_some() {
            write(ring, *coordinator, |_| Request::of([Step::Delete(Span::new("a", "zz"))]));
        }
        ring.run_for(PROMISE);
        ring.retune(|tuning| tuning.max_segment_bytes = 1 << 20);
        ring.retune(tune);
        let rule = |is_stalled: bool, is_cut: bool| {
            let (lost, crosses) = (lost.clone(), crosses(survivors));
            move |it: &Envelope| {
                let locks_majority = it.carries(RequestKind::Prepare) && lost.contains(&it.to);
                is_always_lost(it) || is_stalled && locks_majority || is_cut && crosses(it)
            }
        };
        lose(ring, rule(true, false));
        let call = ring.submit(*coordinator, 0, request.clone(), 2 * PROMISE);
        let lock_at = |ring: &Scenario, node| ring.node(node).expect("it runs").locking_transactions().pop();
        for _ in 0..attempts {
            let last = lock_at(ring, survivors[0]);
            ring.step_until(PROMISE, |ring| survivors.iter().all(|&it| lock_at(ring, it) > last))
                .then_some(())?;
        }
        lose(ring, rule(true, !hear_abort));
        let earlier = ring.events().get(Event::Aborted);
        ring.step_until(PROMISE, |ring| ring.events().get(Event::Aborted) > earlier).then_some(())?;
        if hear_abort {
            let is_stalled = rule(true, false);
            lose(ring, move |it| is_stalled(it) || it.carries(RequestKind::Prepare));
            ring.step_until(SECOND, |ring| survivors.iter().all(|&node| !has_lock(ring, node)))
                .then_some(())?;
        }
        lose(ring, rule(false, true));
        ring.run_for(2 * PROMISE);
        matches!(ring.outcome(call), Some(Outcome::Answered(_))).then_some(dispute)
    })
}

fn assert_kept_whole_after(attempts: usize, hear_abort: bool, request: Request, tune: fn(&mut Tuning)) {
    for mut dispute in retried(attempts, hear_abort, request, tune).take(4) {
        dispute.lose_and_recover();
        assert_eq!(dispute.versions(), [2, 2]);
    }
}

#[test]
fn so_is_one_of_which_the_survivors_have_only_the_second_attempt() {
    assert_kept_whole_after(2, false, Request::of([put("a", "new a"), too_large_for_a_note()]), |_| {});
}

#[test]
fn so_is_a_small_one_of_which_they_have_heard_the_abort() {
    assert_kept_whole_after(1, true, Request::of([put("a", "new a"), put("z", "new z")]), |tuning| {
        tuning.max_direct_writes = 0
    });
}

fn too_large_for_a_note() -> Step {
    put("z", "z".repeat(17 << 10))
}

#[test]
fn so_is_a_transaction_that_reads_before_it_locks() {
    let request = Request::of([range("y", "yy"), put("a", "new a"), too_large_for_a_note()]);
    assert_kept_whole_after(1, false, request, |tuning| tuning.max_direct_writes = 0);
}

fn relay_votes(tuning: &mut Tuning) {
    tuning.max_direct_writes = 0;
}

#[test]
fn so_is_a_bulk_file() {
    let load = Request::load(["a", "z"].map(|key| (key.into(), format!("loaded {key}"))).into()).unwrap();
    for mut dispute in retried(1, false, load, relay_votes).take(2) {
        dispute.lose_and_recover();
        assert_eq!(dispute.versions(), [1, 1]);
    }
}

#[test]
fn so_is_a_drop_of_which_they_have_heard_the_abort() {
    for mut dispute in retried(1, true, drop_of(Span::new("a", "zz")), relay_votes).take(2) {
        dispute.lose_and_recover();
        assert!(!dispute.has("a") && !dispute.has("z"));
    }
}

/// Only the other signers install the first plan, so the second finds a view that has lost nothing more.
#[test]
fn a_repeat_stores_what_the_survivors_have_missed_of_the_first_plan() {
    for hear_abort in [false, true] {
        let other = if hear_abort { put("z", "new z") } else { too_large_for_a_note() };
        for mut dispute in
            retried(1, hear_abort, Request::of([put("a", "new a"), other]), relay_votes).take(2)
        {
            dispute.lose_majority();
            let Dispute { ring, survivors, healthy, .. } = &mut dispute;
            ring.run_for(PROMISE);
            let command = ring.begin_recovery(healthy[0], LOSING_RECENT_WRITES);
            assert!(
                ring.step_until(PROMISE, |it| it.transcript(command).stages.contains(&Stage::Installing))
            );
            let is_cut = crosses(survivors);
            lose(ring, move |it| is_always_lost(it) || is_cut(it));
            assert!(ring.step_until(PROMISE, |it| {
                healthy.iter().all(|&node| it.era_of(node) > it.era_of(survivors[0]))
            }));
            ring.kill_command(command);
            ring.run_for(SECOND);
            lose(ring, |it| is_always_lost(it) || it.carries(MessageKind::EraShare));
            let first = ring.latest_plan().torn.expect("it gives writes up");
            ring.recover_via(healthy[0], LOSING_RECENT_WRITES);
            assert!(
                ring.latest_plan().torn.is_some_and(|it| it.after <= first.after),
                "the window has shrunk"
            );
            assert_eq!(dispute.versions(), [2, 2]);
        }
    }
}

impl Dispute {
    /// Whether a node has logged that the newest write of `z` may be all that is left of its transaction.
    fn has_named_z(&self) -> bool {
        let at = version_of_z(&self.ring, self.healthy[0]).expect("it is written");
        is_in_logged_window(&self.ring, at)
    }
}

#[test]
fn a_large_one_of_which_they_have_heard_the_abort_is_named() {
    let request = Request::of([put("a", "new a"), too_large_for_a_note()]);
    for mut dispute in retried(1, true, request, relay_votes).take(2) {
        dispute.lose_and_recover();
        assert_eq!(dispute.versions(), [1, 2]);
        assert!(dispute.has_named_z());
    }
}

/// The survivors are cut off, and so long afterwards both keys are created in one attempt.
fn missed_by_the_survivors(seed: u64, silence: Duration) -> Option<Dispute> {
    let mut dispute = Dispute::cast(seed, None)?;
    let Dispute { ring, survivors, coordinator, .. } = &mut dispute;
    write(ring, *coordinator, |_| Request::of([put("b", "b"), put("y", "y")]));
    ring.run_for(SECOND);
    let is_cut = crosses(survivors);
    lose(ring, move |it| is_always_lost(it) || is_cut(it));
    ring.retune(relay_votes);
    ring.run_for(silence);
    let earlier = ring.events().get(Event::Aborted);
    write_both(ring, *coordinator);
    (ring.events().get(Event::Aborted) == earlier).then_some(())?;
    ring.run_for(PROMISE);
    Some(dispute)
}

#[test]
fn so_is_a_first_attempt_whose_prepare_they_have_missed() {
    let has_note = |it: &Dispute| it.ring.node(it.healthy[0]).expect("it runs").count_commit_notes() > 0;
    for mut dispute in scenes(2, |seed| missed_by_the_survivors(seed, Duration::ZERO).filter(has_note)) {
        dispute.lose_and_recover();
        assert!(!dispute.has("a") && dispute.has("z") && dispute.has_named_z());
    }
}

/// The survivors' disks are just as if `z` had been written alone.
#[test]
fn a_transaction_that_no_survivor_was_asked_to_lock_is_named() {
    let mut dispute = torc_sim::scenes::first_scene(|seed| missed_by_the_survivors(seed, PROMISE));
    dispute.lose_and_recover();
    assert!(dispute.has("a") || dispute.has_named_z(), "it is torn without a word");
}

/// A limit: the value of `a` was only on the lost disks.
#[test]
#[should_panic(expected = "it is kept in part")]
fn a_transaction_that_no_survivor_was_asked_to_lock_is_kept_whole_or_not_at_all() {
    let mut dispute = torc_sim::scenes::first_scene(|seed| missed_by_the_survivors(seed, PROMISE));
    dispute.lose_and_recover();
    assert!(dispute.has("a") == dispute.has("z"), "it is kept in part");
}

/// Only the healthy range loses a write, at a revision up to which the lossy range keeps everything.
#[test]
fn the_window_reaches_back_to_an_orphan_of_a_healthy_range() {
    let (mut dispute, is_lost) = before_the_commit(Dispute::any(), 0);
    let (told, survivors) =
        ([dispute.lost.clone(), dispute.survivors.clone()].concat(), dispute.survivors.clone());
    let is_withheld = move |it: &Envelope| {
        carries_any(it, &[RequestKind::AcceptVotes, RequestKind::RetainCommit]) && survivors.contains(&it.to)
            || tells_others(it, &told)
    };
    dispute.commit_at("a", move |it| dropped_if(is_lost(it) || is_withheld(it)));
    dispute.ring.run_for(2 * PROMISE);
    let at = dispute
        .ring
        .node(dispute.survivors[0])
        .and_then(|it| it.newest_version(&"a".into()))
        .expect("it is written");
    assert!(has_lock(&dispute.ring, dispute.healthy[0]));
    dispute.lose_and_recover();
    assert_eq!(dispute.versions(), [2, 1]);
    let plan = dispute.ring.latest_plan();
    assert!(plan.lossy.iter().all(|&(_, kept_to)| kept_to > at), "the scene is not set");
    assert!(is_in_logged_window(&dispute.ring, at));
}

#[test]
fn without_notes_it_would_be_torn() {
    assert_eq!(applied_in_the_healthy_range("a", 0), [1, 2]);
    assert_eq!(applied_in_the_healthy_range("z", 0), [1, 2]);
    assert_eq!(applied_by_a_survivor(0), [2, 1]);
}

#[test]
fn a_commit_that_all_have_confirmed_leaves_no_note() {
    let Dispute { mut ring, coordinator, .. } = Dispute::any();
    // A confirmation may share its packet with an invitation, and must not be lost with that.
    await_repairs(&mut ring);
    ring.settle();
    let has_notes = |ring: &Scenario| {
        ring.running().into_iter().any(|node| ring.node(node).expect("it runs").count_commit_notes() > 0)
    };
    for max_direct_writes in [0, 16] {
        ring.retune(|tuning| tuning.max_direct_writes = max_direct_writes);
        write_both(&mut ring, coordinator);
        assert!(ring.step_until(SECOND, has_notes));
        assert!(ring.step_until(2 * SECOND, |ring| !has_notes(ring)));
    }
}

/// Gives a held revision of `z` from before an orphan that the recovery has dropped.
fn held_through_a_recovery(dispute: Dispute) -> (Dispute, i64) {
    let (mut dispute, is_lost) = before_the_commit(dispute, Tuning::default().commit_note_bytes);
    let via = dispute.healthy[0];
    write(&mut dispute.ring, via, |_| Request::of([put("z", "held")]));
    dispute.ring.run_for(PROMISE);
    let held = version_of_z(&dispute.ring, via).expect("it is written").0.cast_signed();
    dispute.ring.hold(via, held);
    // The other range is idle, and is not to resolve that revision now.
    let survivors = dispute.survivors.clone();
    let resolves = move |it: &Envelope| it.carries(MessageKind::Heartbeats) && survivors.contains(&it.to);
    dispute.commit_at("a", move |it| dropped_if(is_lost(it) || resolves(it) || tells_others(it, &[])));
    dispute.lose_and_recover();
    dispute.ring.run_for(PROMISE);
    assert_eq!(value_of_z(&mut dispute.ring, via).as_deref(), Some("held"));
    (dispute, held)
}

impl Dispute {
    fn serves(&mut self, revision: i64, span: Span, count_only: bool) -> bool {
        let past = Read { revision: Some(revision), count_only, ..Read::of(span) };
        let outcome = self.ring.call(self.healthy[0], Request::of([Step::Read(past)]), PROMISE);
        matches!(outcome, Outcome::Answered(_))
    }

    fn assert_z_is_served_at(&mut self, held: i64) {
        for (span, count_only) in
            [(Span::key("z"), false), (Span::new("y", "zz"), false), (Span::new("y", "zz"), true)]
        {
            assert!(self.serves(held, span, count_only), "the held revision is gone");
        }
        self.ring.judge().unwrap();
    }
}

#[test]
fn a_healthy_range_keeps_a_held_revision_from_before_its_orphan() {
    let (mut dispute, held) = held_through_a_recovery(Dispute::any());
    dispute.assert_z_is_served_at(held);
}

#[test]
fn no_merge_with_the_lossy_range_takes_that_revision_away() {
    let ended_next_door = |seed| {
        let (mut dispute, held) = held_through_a_recovery(Dispute::cast(seed, None)?);
        (!dispute.serves(held, Span::key("a"), false)).then_some((dispute, held))
    };
    let (mut dispute, held) = torc_sim::scenes::first_scene(ended_next_door);
    let ring = &mut dispute.ring;
    heal(ring);
    ring.retune(|tuning| (tuning.min_segment_bytes, tuning.max_segment_bytes) = (1 << 20, 1 << 20));
    // Seats need spares to move through, until the two have the same members.
    (0..6).for_each(|_| _ = ring.add_machine());
    ring.run_for(18 * PROMISE);
    dispute.assert_z_is_served_at(held);
    dispute.ring.run_for(2 * Tuning::default().history);
    assert_eq!(dispute.ring.settle().groups.len(), 1, "they do not merge even once that history has passed");
}

/// The survivors have only the intents, and the plan tells them the outcomes. A deletion looks around for a run of tombstones.
#[test]
fn a_key_that_a_plan_creates_among_deleted_ones_is_listed() {
    for dispute in scenes(4, |seed| Dispute::cast(seed, None)) {
        let (mut dispute, is_lost) = before_the_commit(dispute, Tuning::default().commit_note_bytes);
        let Dispute { ring, survivors, coordinator, .. } = &mut dispute;
        let key = |number: usize| format!("a{number}");
        let delete = |number| torc_checker::Step::Delete(Span::key(&key(number)));
        // Even two tombstones are then a run, once the nodes have restarted.
        ring.retune(|tuning| {
            (tuning.page_rows, tuning.max_direct_writes, tuning.history) = (8, 0, 3600 * SECOND)
        });
        let from = *coordinator;
        write(ring, from, |attempt| Request::of([0, 1, 3].map(|n| put(&key(n), format!("{n}/{attempt}")))));
        write(ring, from, |_| Request::of([1, 3].map(delete)));
        ring.run_for(PROMISE);
        let told = Vec::from_iter(ring.running().into_iter().filter(|it| !survivors.contains(it)));
        lose(ring, move |it| is_lost(it) || tells_others(it, &told));
        write(ring, from, |attempt| {
            Request::of([put("a2", format!("2/{attempt}")), put("z", format!("z/{attempt}"))])
        });
        write(ring, from, |attempt| Request::of([delete(0), put("zz", format!("zz/{attempt}"))]));
        let is_cut = crosses(survivors);
        lose(ring, move |it| is_always_lost(it) || is_cut(it));
        ring.run_for(2 * PROMISE);
        assert!(survivors.iter().all(|&node| has_lock(ring, node)));
        dispute.lose_and_recover();
        assert!(dispute.has("a2"));
        assert_eq!(read(&mut dispute.ring, dispute.healthy[0], Span::new("a0", "a9")), ["a2"]);
    }
}
