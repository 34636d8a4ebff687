//! What a plan makes of hand-written inventories. In the first view, node `i` sits on arc `i`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::findings::Obstacle;
use super::plan::EraPlan;
use super::recovery::losses_of_unfinished_plan;
use super::signer::signers;
use crate::types::{
    Coverage, Distrust, Era, Incarnation, KeyRange, LEAP, LeaseId, Location, LossKind, NodeId, Peer,
    ReplicaId, Timestamp,
};
use crate::wire::{
    Ancestor, Ballot, CommitNote, Decision, DiskRuns, Epoch, Hearings, Holding, IntentName, Inventory, Line,
    Member, Milestone, NotedWrites, Origin, Pedigree, PlanSummary, Response, TxnId, TxnPart, View, Vote,
    Votes, Write,
};

const RUN: Incarnation = Incarnation(1);
const NOW: Timestamp = Timestamp(1 << 40);
const SPARES: [u64; 5] = [20, 21, 22, 23, 24];

fn peer(node: u64) -> Peer {
    Peer { id: NodeId(node), address: SocketAddr::from(([10, 0, 0, node as u8], 1)) }
}

fn member(node: u64) -> Member {
    let (location, thin, attendance, vacant_until) = Default::default();
    let (replica_id, origin) = (ReplicaId(100 + node), Origin::Established);
    Member {
        peer: peer(node),
        location,
        incarnation: RUN,
        replica_id,
        origin,
        thin,
        attendance,
        vacant_until,
    }
}

fn view(range: KeyRange, epoch: u64, nodes: [u64; 5]) -> View {
    View { epoch: Epoch(epoch), members: nodes.map(member).into(), ..View::placeholder(range) }
}

fn first_view() -> View {
    view(KeyRange::ALL, 7, [0, 1, 2, 3, 4])
}

/// Node 9 has taken the seat of node 0.
fn relieved(base: Option<u64>) -> View {
    let mut view = view(KeyRange::ALL, 8, [9, 1, 2, 3, 4]);
    view.ancestry.descend(ancestor(&first_view(), false));
    let predecessors = vec![member(0).as_predecessor()];
    view.members[0].origin =
        Origin::Relieves { predecessors, evicted: true, has_gap: false, is_excused: false };
    view.members[0].thin = base.map(|base| member(0).thin_successor(Timestamp(base), NOW));
    view
}

/// The nodes that sign.
struct Disks(BTreeMap<u64, Response>, Arc<PlanSummary>);

impl Disks {
    /// Each of the `nodes` has a full copy, and the spares sign too.
    fn of(view: &View, nodes: &[u64]) -> Self {
        let mut disks = Self(BTreeMap::new(), Arc::default());
        SPARES.into_iter().for_each(|node| _ = disks.inventory(node));
        nodes.iter().for_each(|&node| _ = disks.hold(node, view));
        disks
    }

    fn inventory(&mut self, node: u64) -> &mut Inventory {
        let (summary, witnessed, witnesses, contacts, holdings, records, intents) = Default::default();
        let (cached_views, given_up, put_out_by) = Default::default();
        let inventory = Inventory {
            incarnation: RUN,
            location: Location::default(),
            is_unwilling: false,
            clock: NOW,
            wall_clock: NOW,
            runs: DiskRuns { runs: vec![Milestone { run: RUN, count: 5 }], floor: 0, copied: 0 },
            summary,
            witnessed,
            witnesses,
            contacts,
            holdings,
            records,
            intents,
            lists_in_intents: Vec::new(),
            outcomes: Default::default(),
            hearings: Default::default(),
            cached_views,
            given_up,
            put_out_by,
        };
        let seal = Era { number: 1, nonce: 1 };
        let response = Response {
            incarnation: RUN,
            unreached: None,
            is_gateway: false,
            peer: peer(node),
            client_address: peer(node).address,
            ring: None,
            era: Era::FIRST,
            seals: vec![seal],
            sealed_in: Some(RUN),
            deputy_of: Vec::new(),
            promised: seal,
            serving: Vec::new(),
            inventory: Some(inventory),
        };
        self.0.entry(node).or_insert(response).inventory.as_mut().unwrap()
    }

    fn hold(&mut self, node: u64, view: &View) -> &mut Holding {
        let holdings = &mut self.inventory(node).holdings;
        holdings.push(Holding {
            range: view.range.clone(),
            view: Arc::new(view.clone()),
            has_stake: true,
            coverage: full(50),
            has_been_away: false,
            lacks_history: false,
            replica_id: Some(member(node).replica_id),
            caught_up_in: Some(RUN),
            tombstone_gc_ts: Timestamp(10),
            halted_by: None,
            outranked_by: None,
            is_outlived: false,
            has_accepted_newcomer: false,
            pedigree: None,
            has_whole_pedigree: false,
        });
        holdings.last_mut().unwrap()
    }

    fn copy(&mut self, node: u64) -> &mut Holding {
        &mut self.inventory(node).holdings[0]
    }

    fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn without(self, node: u64) -> Self {
        self.with(|disks| _ = disks.0.remove(&node))
    }

    fn try_plan(&self) -> Result<EraPlan, Obstacle> {
        let era = Era { number: self.1.era.number + 1, nonce: 1 };
        EraPlan::new(era, &self.1, &signers(&Vec::from_iter(self.0.values()), &self.1, |_| false), 5)
    }

    fn plan(&self) -> EraPlan {
        self.try_plan().unwrap()
    }

    /// The worst, if there is any.
    fn loss(&self) -> Option<LossKind> {
        let plan = self.plan();
        assert_eq!(
            plan.summary.began_at > NOW + LEAP / 2,
            plan.assignments.iter().any(|it| it.view.ancestry.given_up_at > NOW)
        );
        plan.losses.iter().map(|loss| loss.kind).max()
    }

    fn distrust(&self) -> Option<Distrust> {
        self.plan().losses.iter().filter_map(|loss| loss.distrust).max()
    }

    /// As they are once the nodes that `installs` picks have installed a plan of one segment.
    fn installed(mut self, installs: impl Fn(u64) -> bool) -> Self {
        let plan = self.plan();
        let view = &plan.assignments[0].view;
        for node in Vec::from_iter(self.0.keys().copied().filter(|&node| installs(node))) {
            let was_empty = self.inventory(node).holdings.is_empty();
            if view.mentions(NodeId(node)) {
                let copy = if was_empty { self.hold(node, view) } else { self.copy(node) };
                (copy.view, copy.replica_id, copy.caught_up_in) = (view.clone(), None, None);
                copy.coverage = if was_empty { Coverage::Nothing } else { copy.coverage };
            }
            let inventory = self.inventory(node);
            (inventory.clock, inventory.summary) = (plan.summary.began_at, plan.summary.clone());
            inventory.witnessed.clear();
            inventory.records.clear();
            self.0.get_mut(&node).unwrap().era = plan.summary.era;
        }
        Self(self.0, plan.summary)
    }

    fn merged(self, node: u64) -> Self {
        self.with(|disks| {
            let copy = disks.copy(node);
            copy.replica_id = copy.view.member(NodeId(node)).map(|seat| seat.replica_id);
        })
    }
}

fn full(resolved_ts: u64) -> Coverage {
    Coverage::Full { resolved_ts: Timestamp(resolved_ts) }
}

fn thin(base: u64, cursor: u64) -> Coverage {
    Coverage::Thin { base: Timestamp(base), cursor: Timestamp(cursor) }
}

fn make_thin(copy: &mut Holding) {
    (copy.coverage, copy.tombstone_gc_ts) = (thin(copy.view.highest_base().0, 70), Timestamp::ZERO);
}

fn ancestor(view: &View, was_given_up: bool) -> Ancestor {
    Ancestor { id: view.id(), was_given_up, promisers: Default::default() }
}

fn objection(disks: &mut Disks) {
    disks.inventory(20).witnessed = vec![(NodeId(0), Milestone { run: RUN, count: 6 })]
}

#[test]
fn a_range_is_lossy_unless_a_majority_of_its_seats_has_signed_with_its_past() {
    use LossKind::*;
    let of = |nodes: &[u64]| Disks::of(&first_view(), nodes);
    let learner = |disks: &mut Disks| disks.copy(9).replica_id = None;
    let mut founding = first_view();
    founding.members[0].origin = Origin::Founder;
    let founder = || Disks::of(&founding, &[0, 1, 2]);
    let mut rival = first_view();
    rival.ancestry.line = Line(1);
    let table = [
        ("three", of(&[0, 1, 2]), None),
        ("two", of(&[0, 1]), Some(RecentWrites)),
        ("none", of(&[]), Some(Everything)),
        ("three, one refuted", of(&[0, 1, 2]).with(objection), Some(RecentWrites)),
        ("four, one refuted", of(&[0, 1, 2, 3]).with(objection), None),
        ("three, one copied", of(&[0, 1, 2]).with(|it| it.inventory(0).runs.copied = 1), Some(RecentWrites)),
        ("three, one from before its seat", of(&[1, 2]).with(|it| _ = it.inventory(0)), Some(RecentWrites)),
        (
            "a chosen view",
            of(&[0, 1, 2]).with(|it| it.inventory(20).records.push((KeyRange::ALL, Epoch(8)))),
            None,
        ),
        (
            "a view after that",
            of(&[0, 1, 2]).with(|it| it.inventory(20).records.push((KeyRange::ALL, Epoch(9)))),
            Some(RecentWrites),
        ),
        (
            "a rival that it has counted up to",
            of(&[0, 1, 2]).with(|it| it.copy(0).outranked_by = Some(Arc::new(rival))),
            Some(RecentWrites),
        ),
        ("a founder that has never heard of it", founder().with(|it| it.inventory(0).holdings.clear()), None),
        (
            "a founder whose copy is damaged",
            founder().with(|it| it.copy(0).coverage = Coverage::Nothing),
            Some(RecentWrites),
        ),
        ("a predecessor of a learner", Disks::of(&relieved(None), &[0, 9, 1, 2]).with(learner), None),
        ("a predecessor of the absent", Disks::of(&relieved(None), &[0, 1, 2]), Some(RecentWrites)),
        ("a learner alone", Disks::of(&relieved(None), &[9, 1, 2]).with(learner), Some(RecentWrites)),
        ("a thin member", Disks::of(&relieved(Some(40)), &[9, 1, 2]).with(|it| make_thin(it.copy(9))), None),
        ("only thin", Disks::of(&relieved(Some(40)), &[9]).with(|it| make_thin(it.copy(9))), Some(OlderData)),
        (
            "thin and holder",
            Disks::of(&relieved(Some(40)), &[9, 0]).with(|it| make_thin(it.copy(9))),
            Some(RecentWrites),
        ),
        (
            "thin and old holder",
            Disks::of(&relieved(Some(60)), &[9, 0]).with(|it| make_thin(it.copy(9))),
            Some(OlderData),
        ),
    ];
    for (name, disks, expected) in table {
        assert_eq!(disks.loss(), expected, "{name}");
        let distrust = match name {
            "three, one refuted" => Some(Distrust::Objection),
            "three, one copied" => Some(Distrust::Copied),
            "three, one from before its seat" => Some(Distrust::OlderThanSeat),
            _ => None,
        };
        assert_eq!(disks.distrust(), distrust, "{name}");
    }
}

#[test]
fn a_loss_of_older_data_does_not_hide_an_objection() {
    let mut view = relieved(Some(60));
    view.members[1] = member(0);
    view.members[0].establish();
    let disks = Disks::of(&view, &[9, 0]).with(|it| make_thin(it.copy(9))).with(objection);
    assert_eq!((disks.loss(), disks.distrust()), (Some(LossKind::OlderData), Some(Distrust::Objection)));
}

/// The first has been down since it was seated, and its holder reaches only that base.
#[test]
fn a_thin_copy_bridges_the_gap_to_another_only_as_far_as_its_cursor() {
    let mut view = relieved(Some(40));
    view.members[1].thin = Some(member(8).thin_successor(Timestamp(60), NOW));
    let outcome = |cursor| {
        let disks = Disks::of(&view, &[9, 0, 1]).with(|it| make_thin(it.copy(1)));
        let loss = disks.with(|it| it.copy(9).coverage = thin(40, cursor)).plan().losses.remove(0);
        (loss.kind, loss.kept_to.0)
    };
    assert_eq!([outcome(40), outcome(60)], [(LossKind::OlderData, 50), (LossKind::RecentWrites, 70)]);
}

#[test]
fn a_repeat_that_has_lost_the_last_full_copy_says_so() {
    let beside_thin = Disks::of(&relieved(Some(40)), &[9, 1]).with(|it| make_thin(it.copy(9)));
    assert_eq!(beside_thin.loss(), Some(LossKind::RecentWrites));
    assert_eq!(beside_thin.installed(|_| true).without(1).loss(), Some(LossKind::OlderData));

    let alone = Disks::of(&first_view(), &[0]).installed(|_| true);
    let has_begun_afresh = |disks: &mut Disks| make_thin(disks.copy(20));
    assert_eq!(alone.with(has_begun_afresh).without(0).loss(), Some(LossKind::Everything));

    let two = Disks::of(&first_view(), &[0, 1]).with(|it| it.copy(1).coverage = full(45));
    assert_eq!(two.installed(|_| true).without(0).loss(), Some(LossKind::RecentWrites));
}

#[test]
fn copies_that_their_group_may_have_left_behind_do_not_pass_for_recent() {
    let away = |disks: &mut Disks| disks.copy(0).has_been_away = true;
    let replaced = |disks: &mut Disks| {
        disks.inventory(20).cached_views = vec![view(KeyRange::ALL, 30, [9, 1, 2, 3, 4]).into()]
    };
    for evidence in [away, replaced] {
        let loss = |nodes: &[u64]| Disks::of(&first_view(), nodes).with(evidence).loss();
        assert_eq!([loss(&[0]), loss(&[0, 1])], [Some(LossKind::OlderData), Some(LossKind::RecentWrites)]);
    }
}

#[test]
fn a_copy_is_old_if_a_majority_of_silent_nodes_ran_on_long_after_it_last_heard_its_own() {
    let loss_if_full = |had_room_at, by_the_copy: &[(u64, u64)], by_a_spare: &[(u64, u64)]| {
        let mut disks = Disks::of(&first_view(), &[0]);
        for (node, heard) in [(0, by_the_copy), (SPARES[0], by_a_spare)] {
            let clocks = heard.iter().map(|&(node, at)| (NodeId(node), Timestamp(at))).collect();
            disks.inventory(node).hearings =
                Hearings { clocks, had_room_at, recent: Duration::from_micros(100) };
        }
        disks.loss().unwrap()
    };
    let loss = |by_the_copy: &[_], by_a_spare: &[_]| loss_if_full(NOW, by_the_copy, by_a_spare);
    assert_eq!(loss_if_full(Timestamp(200), &[(1, 900), (2, 900), (3, 900)], &[]), LossKind::OlderData);
    let early = [(1, 200), (2, 200), (3, 200), (4, 200)];
    let later_group = [(7, 900), (8, 900), (9, 900)];
    assert_eq!(loss(&early, &later_group), LossKind::OlderData);
    assert_eq!(loss(&[(1, 900), (2, 200), (3, 200)], &later_group), LossKind::OlderData);
    assert_eq!(loss(&[(1, 850), (2, 850), (3, 200)], &later_group), LossKind::RecentWrites);
    assert_eq!(loss(&early, &[(7, 900), (8, 900), (SPARES[1], 900)]), LossKind::RecentWrites);
}

/// As a recovery of disk format 10 has left it, which gave up the first three members. It names no ancestor of the first view's time.
fn after_giving_up() -> View {
    let mut view = view(KeyRange::ALL, 30, [9, 1, 2, 3, 4]);
    for lost in &mut view.members[1..3] {
        lost.origin = Origin::Lost { predecessors: vec![lost.as_predecessor()] };
    }
    view
}

#[test]
fn a_higher_view_is_not_built_on_unless_it_descends_from_the_others() {
    let stale = |live: &[u64]| Disks::of(&first_view(), live).with(|it| _ = it.hold(3, &after_giving_up()));
    assert!(matches!(stale(&[0, 1, 2]).try_plan(), Err(Obstacle::TwoLines { .. })));
    assert_eq!(stale(&[1, 2]).plan().needs_details, [KeyRange::ALL]);
    let with_pedigree = |ancestors: &[Ancestor]| {
        let mut pedigree = Pedigree::default();
        pedigree.add(NOW, ancestors);
        stale(&[4]).with(|it| (it.copy(3).pedigree, it.copy(3).has_whole_pedigree) = (Some(pedigree), true))
    };
    let refusal = with_pedigree(&[]).try_plan().unwrap_err().to_string();
    assert!(refusal.contains("10.0.0.3:1") && refusal.contains("10.0.0.4:1"), "{refusal}");
    let plan = with_pedigree(&[ancestor(&first_view(), false)]).plan();
    assert!(plan.assignments[0].view.merges_copy_of(NodeId(4)));
}

#[test]
fn copies_that_an_old_recovery_gave_up_are_used_only_if_no_other_is_left() {
    let mut view = after_giving_up();
    view.ancestry.descend(ancestor(&first_view(), true));
    let disks = || Disks::of(&first_view(), &[1, 2]).with(|it| _ = it.hold(3, &view));
    let merged =
        |disks: Disks| [1, 2, 3].map(|it| disks.plan().assignments[0].view.merges_copy_of(NodeId(it)));
    assert_eq!((disks().loss(), merged(disks())), (Some(LossKind::RecentWrites), [false, false, true]));
    let damaged = || disks().with(|it| it.copy(3).coverage = Coverage::Nothing);
    assert_eq!((damaged().loss(), merged(damaged())), (Some(LossKind::OlderData), [false, true, false]));
}

#[test]
fn a_repeat_loses_nothing_as_long_as_the_past_is_on_its_signers() {
    for installs in [|_| true, |node| node == 1] {
        let of = |nodes: &[u64]| Disks::of(&first_view(), nodes).installed(installs);
        assert_eq!(of(&[0, 1, 2]).without(20).loss(), None, "a newcomer dies");
        assert_eq!(of(&[0, 1, 2, 3]).without(0).loss(), None, "one of four dies");
        assert_eq!(of(&[0, 1, 2]).without(0).loss(), Some(LossKind::RecentWrites), "one of three dies");
        assert_eq!(of(&[0, 1, 2]).merged(1).without(0).loss(), None, "it had been merged");
    }
}

#[test]
fn a_repeat_remembers_the_objection_of_a_witness_that_has_installed_the_plan() {
    let of = |nodes: &[u64]| {
        Disks::of(&first_view(), nodes)
            .with(|it| it.inventory(24).witnessed = vec![(NodeId(0), Milestone { run: RUN, count: 6 })])
            .installed(|node| node == 24)
    };
    assert_eq!(of(&[0, 1, 2]).distrust(), Some(Distrust::Objection));
    assert_eq!(of(&[0, 1, 2, 3]).without(3).distrust(), Some(Distrust::Objection));
    assert_eq!(of(&[0, 1, 2]).installed(|node| node == 24).distrust(), Some(Distrust::Objection));
    assert_eq!(of(&[0, 1, 2, 3]).loss(), None);
}

#[test]
fn a_repeat_remembers_a_later_view_of_which_only_a_spare_had_heard() {
    let disks = Disks::of(&first_view(), &[0, 1, 2])
        .with(|it| it.inventory(24).records.push((KeyRange::ALL, Epoch(9))))
        .installed(|node| node == 24);
    assert_eq!(disks.loss(), Some(LossKind::RecentWrites));
    assert!(disks.installed(|_| true).plan().summary.later_epochs.is_empty());
}

/// Node 0 has never voted. It signs, misses the plan, and is then cut off together with the two that had been silent.
#[test]
fn an_empty_seat_does_not_count_on_both_sides_of_a_cut() {
    let mut founding = first_view();
    founding.members[0].origin = Origin::Founder;
    let with_empty = |nodes: &[u64]| Disks::of(&founding, nodes).with(|it| _ = it.inventory(0));
    let first_side = || with_empty(&[1, 2]).installed(|node| node != 0);
    assert_eq!([first_side().loss(), with_empty(&[3, 4]).loss()], [None; 2]);
    assert_eq!(first_side().without(0).loss(), Some(LossKind::RecentWrites));
}

/// Each may have voted, and has gone back to a disk from before. A witness has objected, and the new run has been seated.
#[test]
fn an_old_disk_that_was_seated_again_does_not_pass_for_one_that_has_never_voted() {
    let run = Incarnation(2);
    let loss = |disks: Disks, node: u64| {
        let disks = disks.with(|it| {
            it.inventory(node).runs =
                DiskRuns { runs: vec![Milestone { run, count: 8 }], floor: 7, copied: 0 };
            (it.copy(node).replica_id, it.copy(node).caught_up_in) = (None, None);
            for holding in it.0.values_mut().flat_map(|it| &mut it.inventory.as_mut().unwrap().holdings) {
                Arc::make_mut(&mut holding.view).members[0].incarnation = run;
            }
        });
        disks.loss().is_some()
    };
    let mut relief = relieved(None);
    let Origin::Relieves { has_gap, .. } = &mut relief.members[0].origin else { unreachable!() };
    *has_gap = true;
    let mut excused = first_view();
    excused.members[0].origin = Origin::Excused;
    let mut vacated = excused.clone();
    vacated.members[0].vacant_until = Some(Epoch(5));
    let heirs = Disks::of(&first_view(), &[0, 1, 2, 3, 4]).installed(|_| true).merged(1).merged(2);
    let losses = [
        loss(Disks::of(&relief, &[0, 9, 1, 2]), 9),
        loss(Disks::of(&excused, &[0, 1, 2]), 0),
        loss(Disks::of(&vacated, &[0, 1, 2]), 0),
        loss(heirs.without(3).without(4), 0),
    ];
    assert_eq!(losses, [true; 4]);
}

#[test]
fn a_repeat_leaps_again_unless_it_can_tell_that_it_loses_no_more() {
    let lossy = |installs: fn(u64) -> bool| Disks::of(&first_view(), &[0, 1]).installed(installs);
    let has_leapt_twice = |disks: Disks| disks.plan().summary.began_at > NOW + LEAP * 3 / 2;
    assert!(!has_leapt_twice(lossy(|_| true).without(20)));
    // The two may have been rolled back to their seals, after the range had served.
    assert!(has_leapt_twice(lossy(|node| node == 23)));
    assert!(has_leapt_twice(lossy(|_| true).without(0)));
}

#[test]
fn half_a_split_stands_and_a_merge_that_a_source_has_missed_is_undone() {
    let [lower, upper] = [KeyRange::new("", "m"), KeyRange { start: "m".into(), ..KeyRange::ALL }];
    let half = |range: &KeyRange, epoch| view(range.clone(), epoch, [0, 1, 2, 3, 4]);
    let mut split_off = half(&lower, 8);
    split_off.ancestry.descend(ancestor(&first_view(), false));
    let split = Disks::of(&first_view(), &[0, 1])
        .with(|it| _ = it.hold(2, &split_off))
        .with(|it| it.hold(2, &first_view()).range = upper.clone());
    let (mut merged, mut right) = (first_view(), first_view());
    merged.ancestry.descend(ancestor(&half(&lower, 6), false));
    right.ancestry.descend(ancestor(&half(&upper, 5), false));
    merged.ancestry.merge(&right.ancestry);
    merged.members.iter_mut().for_each(|it| it.replica_id = ReplicaId::merged(it.replica_id, it.replica_id));
    let merge = Disks::of(&merged, &[0, 1])
        .with(|it| _ = it.hold(2, &half(&lower, 6)))
        .with(|it| _ = it.hold(2, &half(&upper, 5)));
    for disks in [split, merge] {
        assert_eq!(disks.loss(), None);
        let plan = disks.plan();
        assert_eq!(Vec::from_iter(plan.assignments.iter().map(|it| &it.view.range)), [&lower, &upper]);
        assert!(plan.assignments.iter().all(|it| (0..3).all(|node| it.view.merges_copy_of(NodeId(node)))));
    }
}

#[test]
fn a_copy_that_has_missed_collected_deletions_is_not_merged() {
    let plan = Disks::of(&first_view(), &[0, 1, 2, 3])
        .with(|it| {
            let copy = it.copy(3);
            (copy.coverage, copy.tombstone_gc_ts) = (full(9), Timestamp::ZERO);
        })
        .plan();
    assert_eq!([2, 3].map(|node| plan.assignments[0].view.merges_copy_of(NodeId(node))), [true, false]);
}

#[test]
fn a_copy_without_a_seat_waits_for_a_full_member() {
    let disks = Disks::of(&relieved(Some(40)), &[9, 0, 1, 2, 3, 4]).with(|it| make_thin(it.copy(9)));
    let view = disks.plan().assignments.remove(0).view;
    let keepers = Vec::from_iter(view.relievers_of(NodeId(0)).map(|arc| view.members[arc].thin.is_some()));
    assert_eq!((view.members[0].thin.is_some(), keepers), (true, vec![false]));
}

#[test]
fn one_survivor_serves_without_a_bulk_copy() {
    let view = Disks::of(&first_view(), &[0]).plan().assignments.remove(0).view;
    assert_eq!(Vec::from_iter(view.bases().map(|(_, base)| base)), [Timestamp(50); 2]);
}

#[test]
fn a_majority_of_signers_is_enough_and_fewer_are_not() {
    let alone =
        |nodes: &[u64]| SPARES.into_iter().fold(Disks::of(&first_view(), nodes), Disks::without).try_plan();
    let view = alone(&[0, 1, 2]).unwrap().assignments.remove(0).view;
    assert_eq!(Vec::from_iter(view.members.iter().map(Member::is_lost)), [false, false, false, true, true]);
    assert_eq!(alone(&[0, 1]).unwrap_err(), Obstacle::TooFewNodes { needed: 1 });
}

#[test]
fn signers_of_two_lines_are_refused() {
    let mut rival = first_view();
    rival.ancestry.line = Line(1);
    let disks = Disks::of(&first_view(), &[0, 1, 2]).with(|it| _ = it.hold(3, &rival));
    let sides = [vec![peer(0), peer(1), peer(2)], vec![peer(3)]];
    assert_eq!(disks.try_plan().unwrap_err(), Obstacle::TwoLines { range: KeyRange::ALL.into(), sides });
}

#[test]
fn transactions_are_followed_into_and_out_of_a_lossy_range() {
    let lossy = view(KeyRange::new("", "m"), 7, [0, 1, 2, 3, 4]);
    let healthy = view(KeyRange { start: "m".into(), ..KeyRange::ALL }, 7, [10, 11, 12, 13, 14]);
    let intent = |anchor: &'static str, view: &View| IntentName {
        id: TxnId { at: NOW, nonce: 0 },
        anchor: anchor.into(),
        scope: view.range.clone(),
    };
    let plan = |members: u64, intents: &[(u64, IntentName)]| {
        let mut disks = Disks::of(&lossy, &[0]);
        (10..10 + members).for_each(|node| _ = disks.hold(node, &healthy));
        intents.iter().for_each(|(node, intent)| disks.inventory(*node).intents.push(intent.clone()));
        disks.plan().assignments.remove(1)
    };
    let keeps_history =
        |members, intents: &[_]| plan(members, intents).view.ancestry.given_up_at == Timestamp::ZERO;
    let orphan = [(10, intent("a", &healthy))];
    assert_eq!(
        [keeps_history(4, &[]), keeps_history(4, &orphan), keeps_history(5, &orphan)],
        [true, false, false]
    );
    assert_eq!(plan(4, &[(0, intent("z", &lossy))]).unconfirmed, [intent("z", &lossy)]);
}

/// Node 10 has an intent in a healthy range, whose record lies with the `managers` that are left of the nodes 0 to 4.
fn with_orphan(managers: &[u64]) -> (Disks, TxnId) {
    let healthy = view(KeyRange { start: "m".into(), ..KeyRange::ALL }, 7, [10, 11, 12, 13, 14]);
    let mut disks = Disks::of(&view(KeyRange::new("", "m"), 7, [0, 1, 2, 3, 4]), managers);
    (10..15).for_each(|node| _ = disks.hold(node, &healthy));
    let id = TxnId { at: NOW, nonce: 0 };
    disks.inventory(10).intents.push(IntentName { id, anchor: "a".into(), scope: healthy.range });
    (disks, id)
}

#[test]
fn an_orphan_is_committed_only_if_that_is_known_to_be_its_outcome() {
    let at = NOW.next();
    let votes = Arc::new(Votes(vec![Vote { scope: KeyRange::ALL, at, key_metas: Vec::new() }]));
    let is_committed = |rounds: &[u32], note: Option<Arc<CommitNote>>| {
        let (mut disks, id) = with_orphan(&[0, 1, 2]);
        disks.copy(2).coverage = Coverage::Nothing;
        for (node, &round) in (0..).zip(rounds) {
            let proposal = (Ballot { round, ..Ballot::default() }, votes.clone());
            disks.inventory(node).outcomes.accepted.push((id, "a".into(), proposal));
        }
        disks.inventory(SPARES[0]).outcomes.committed.extend(note);
        let healthy = disks.plan().assignments.remove(1);
        assert_eq!(healthy.view.ancestry.gap().contains(&at), healthy.commits.is_empty());
        assert!(!healthy.view.ancestry.gap().contains(&NOW.previous()));
        assert_eq!(healthy.view.ancestry.lost_at(), Timestamp::ZERO);
        !healthy.commits.is_empty()
    };
    assert!(
        is_committed(&[0, 0, 0], None) && !is_committed(&[0, 0], None) && !is_committed(&[0, 0, 1], None)
    );
    let (_, id) = with_orphan(&[]);
    assert!(is_committed(&[], CommitNote::of(id, &votes.decision())));
    assert!(is_committed(&[0], Some(CommitNote::bare(id, at))));
}

fn note_of_two_parts() -> Option<Arc<CommitNote>> {
    let id = TxnId { at: Timestamp(70), nonce: 0 };
    let decision = Decision::Commit { at: Timestamp(80), key_metas: Vec::new() };
    let parts =
        ["a", "z"].map(|key| TxnPart::whole(Vec::new(), vec![Write::new(key.into(), LeaseId::NONE, None)]));
    CommitNote::with(NotedWrites::of(parts.iter(), &decision, false), id, &decision)
}

/// Node 0 still has an intent that may be an attempt of a commit from before a finished recovery.
#[test]
fn a_retried_commit_that_an_earlier_recovery_has_given_up_stays_so() {
    let is_stored = |members: &[u64], given_up_at| {
        let mut view = first_view();
        view.ancestry.note_loss(Timestamp::ZERO..Timestamp(given_up_at));
        let mut disks = Disks::of(&view, members);
        let (aborted, note) = (TxnId { at: Timestamp(60), nonce: 0 }, note_of_two_parts());
        disks.inventory(0).intents.push(IntentName { id: aborted, anchor: "a".into(), scope: KeyRange::ALL });
        disks.inventory(SPARES[0]).outcomes.committed.extend(note);
        !disks.plan().assignments[0].commits.is_empty()
    };
    assert!(is_stored(&[0, 1], 55));
    assert_eq!([is_stored(&[0, 1], 90), is_stored(&[0, 1, 2], 90)], [false; 2]);
}

/// The members would store the commit, and then begin empty (`journal/bugs/commit-in-a-range-without-copies.md`).
#[test]
fn a_repeat_names_no_commit_for_a_range_without_any_copy() {
    let is_named = |members: &[u64]| {
        let disks = Disks::of(&first_view(), members);
        let plan = disks.plan();
        let given_up = plan.shares(&plan.losses, plan.torn_after, NodeId(SPARES[0]))[&NodeId(SPARES[0])]
            .given_up
            .clone();
        let mut disks = disks.installed(|_| true);
        Vec::from_iter(disks.0.keys().copied())
            .into_iter()
            .for_each(|node| disks.inventory(node).given_up = given_up.clone());
        disks.inventory(SPARES[0]).outcomes.committed.extend(note_of_two_parts());
        let repeat = disks.plan();
        assert_eq!(repeat.losses, [], "the repeat is to lose nothing more");
        !repeat.assignments[0].commits.is_empty()
    };
    assert_eq!([is_named(&[0, 1]), is_named(&[])], [true, false]);
}

#[test]
fn managers_forget_only_if_no_majority_of_them_has_signed() {
    let forgets = |managers: &[u64], is_outlived| {
        let (mut disks, _) = with_orphan(managers);
        disks.copy(0).halted_by = Some(Arc::new(view(KeyRange::new("", "m"), 6, [5, 6, 7, 8, 9])));
        disks.copy(0).is_outlived = is_outlived;
        assert_eq!(disks.loss(), Some(LossKind::RecentWrites));
        disks.plan().assignments[0].view.txn_gc_ts > NOW
    };
    assert!(!forgets(&[0, 1, 2], false) && forgets(&[0, 1], false) && forgets(&[0, 1, 2], true));
}

#[test]
fn the_window_begins_where_the_copies_end_unless_another_line_may_have_written() {
    let survivors = || Disks::of(&first_view(), &[0, 1]);
    let rival = Arc::new(view(KeyRange::new("", "m"), 6, [5, 6, 7, 8, 9]));
    let disputed = survivors().with(|disks| disks.copy(0).halted_by = Some(rival));
    let windows = [survivors(), disputed, survivors().with(objection)].map(|it| it.plan().torn_after);
    assert_eq!(windows, [Timestamp(50), Timestamp::ZERO, Timestamp::ZERO]);
}

#[test]
fn two_recoveries_at_one_time_leap_to_different_times() {
    let disks = Disks::of(&first_view(), &[0, 1]);
    let responses = Vec::from_iter(disks.0.values());
    let (signers, mut rng) = (signers(&responses, &disks.1, |_| false), fastrand::Rng::with_seed(1));
    let plan = |_| EraPlan::new(Era { number: 1, nonce: rng.u64(..) }, &disks.1, &signers, 5).unwrap();
    let mut times = Vec::from_iter((0..20).map(plan).map(|it| it.summary.began_at));
    times.sort();
    assert!(times[0] > NOW + LEAP && times[19] < NOW + LEAP * 2);
    assert!(times.is_sorted_by(|&one, &next| one + Duration::from_hours(1) < next), "{times:?}");
}

#[test]
fn spares_that_have_forgotten_the_time_still_leap_past_it() {
    for (began, passed) in [(NOW + LEAP * 5, 0), (NOW + LEAP * 2, 3)] {
        let mut disks = Disks::of(&first_view(), &[]);
        disks.1 =
            Arc::new(PlanSummary { began_at: began, former: vec![Era::FIRST; 2], ..Default::default() });
        SPARES.into_iter().for_each(|node| disks.inventory(node).wall_clock = NOW + LEAP * passed);
        assert!(disks.plan().summary.began_at > began + LEAP * passed + LEAP / 2);
    }
}

#[test]
fn an_unfinished_plan_that_has_stored_no_losses_still_shows_them() {
    let lossy_ranges = |members: &[u64]| {
        let disks = Disks::of(&first_view(), members).installed(|_| true);
        let losses =
            losses_of_unfinished_plan(&Vec::from_iter(disks.0.values()), disks.1.era, &[KeyRange::ALL]);
        Vec::from_iter(losses.into_iter().map(|it| it.range))
    };
    assert_eq!([lossy_ranges(&[0, 1]), lossy_ranges(&[0, 1, 2])], [vec![KeyRange::ALL], vec![]]);
}
