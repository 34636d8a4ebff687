//! What this node's witnesses have answered in this run, and what follows for its seats.
//!
//! A boot token shows that a disk is not an old copy, but only until the machine is rebooted. Witnesses show it afterwards
//! too. They are a few other nodes, which remember the latest milestone in the disk's [`Lineage`].

use std::collections::BTreeMap;
use std::sync::Arc;

use super::lineage::{Lineage, Witness};
use crate::io::{Disk, SyncTicket};
use crate::types::{Incarnation, Instant, NodeId, Peer};
use crate::wire::{Caller, Milestone, Reply, Standing, View};

/// After a reboot, once enough of a few witnesses have confirmed, the others and every contact get this many ticks to object.
const TICKS_FOR_OBJECTIONS: u64 = 4;
/// With so many witnesses outside a view, the word of most of them is enough without that wait.
const WITNESSES_TO_SKIP_WAIT: usize = 8;
/// A node waits at most this many ticks for its witnesses' first answers, since a kill must never need an operator.
const TICKS_FOR_FIRST_ANSWERS: u64 = 2;
/// By this tick of a run, witnesses that started with it and have slow disks have confirmed it.
const TICKS_TO_BE_CONFIRMED: u64 = 4 * TICKS_FOR_OBJECTIONS;

#[derive(Clone, Copy, Debug)]
pub(crate) struct WitnessReply {
    pub at: Instant,
    /// When it first answered in this run.
    first_tick: u64,
    /// Whether it has said since then that it is leaving.
    pub has_resigned: bool,
}

/// The acceptance of a view that replaces a member. Its proposer is told only once the witnesses know of it.
#[derive(Debug)]
pub(crate) struct HeldAcceptance {
    pub caller: Caller,
    pub reply: Reply,
    /// The view that is to end.
    pub view: Arc<View>,
    pub write: SyncTicket,
    /// The count of the first milestone after it.
    pub count: u64,
    pub tick: u64,
}

#[derive(Debug)]
pub(crate) struct WitnessState {
    pub lineage: Lineage,
    /// The last write of the lineage since the start. Witnesses are told nothing until it is synced.
    pub saved: SyncTicket,
    /// The last answer that each node has given directly.
    pub answers: BTreeMap<NodeId, WitnessReply>,
    /// What each node has last said that it holds, by any path. All of these are in the lineage, or have made it disown
    /// its earlier runs.
    held: BTreeMap<NodeId, Milestone>,
    /// The milestone with which this run began, and which a witness most likely has until it has said otherwise.
    at_start: Milestone,
    /// Whether the disk is to pass a milestone at the end of this turn.
    pub is_milestone_due: bool,
    pub held_acceptances: Vec<HeldAcceptance>,
    /// The ticks of this run. Unlike a clock, they stand still while the node is paused.
    pub ticks: u64,
}

impl WitnessState {
    pub fn load(disk: &Disk, run: Incarnation) -> Self {
        let lineage = Lineage::load(disk, run);
        Self {
            at_start: lineage.latest(),
            lineage,
            held: BTreeMap::new(),
            saved: SyncTicket::default(),
            answers: BTreeMap::new(),
            is_milestone_due: false,
            held_acceptances: Vec::new(),
            ticks: 0,
        }
    }

    /// Only an answer that has come directly helps to vouch for a seat, since other questions go along with those.
    pub fn note_answer(&mut self, now: Instant, from: NodeId) {
        let first_tick = self.answers.get(&from).map_or(self.ticks, |last| last.first_tick);
        self.answers.insert(from, WitnessReply { at: now, first_tick, has_resigned: false });
    }

    /// Returns whether what the witness holds shows that this disk is an old copy.
    pub fn hear(&mut self, disk: &mut Disk, from: NodeId, held: Milestone) -> bool {
        self.held.insert(from, held);
        self.lineage.note_told(from, held.count);
        let is_objection = !self.lineage.includes(held);
        if is_objection {
            self.lineage.disown_earlier_runs(held);
            self.saved = self.lineage.save(disk);
        }
        is_objection
    }

    pub fn held_by(&self, witness: NodeId) -> Milestone {
        self.held.get(&witness).copied().unwrap_or(self.at_start)
    }

    /// For a seat in `view` that names an earlier `run`, which no boot token links to this one.
    pub fn standing(&self, run: Incarnation, view: &View) -> Standing {
        let is_confirmed = |wait| {
            let mut lists = self.lineage.witnesses_since(run)?;
            Some(lists.all(|witnesses| self.is_confirmed_by(witnesses, view, wait)))
        };
        match (is_confirmed(TICKS_FOR_OBJECTIONS), self.lineage.is_copied_since(run)) {
            (None, _) => Standing::Refuted,
            (Some(true), true) => Standing::Copied,
            (Some(true), false) => Standing::Vouched,
            (Some(false), false) if is_confirmed(0) == Some(true) => Standing::Provisional,
            (Some(false), _) => Standing::Unconfirmed,
        }
    }

    /// The witnesses for want of whom such a seat is unconfirmed.
    pub fn awaited(&self, run: Incarnation, view: &View) -> Vec<Witness> {
        let lists = self.lineage.witnesses_since(run).into_iter().flatten();
        let short = lists.filter(|witnesses| !self.is_confirmed_by(witnesses, view, TICKS_FOR_OBJECTIONS));
        let silent = short.flat_map(|all| outside(all, view)).filter(|it| !self.has_answered(it));
        let by_id: BTreeMap<_, _> = silent.map(|witness| (witness.peer.id, witness.clone())).collect();
        by_id.into_values().collect()
    }

    /// Whether this run is so young that a seat may be unconfirmed although nothing is wrong.
    pub fn has_just_begun(&self) -> bool {
        self.ticks < TICKS_TO_BE_CONFIRMED
    }

    /// Whether the witnesses have had their chance since the start. Some are allowed to be down.
    pub fn has_first_answers<'a>(&self, has_token: bool, mut views: impl Iterator<Item = &'a View>) -> bool {
        let witnesses = self.lineage.witnesses();
        let answered = witnesses.iter().filter(|witness| self.has_answered(witness)).count();
        // Nothing else checks a token, and a view's members may all have been restored with theirs.
        let is_heard_outside = |view| {
            let silent = outside(witnesses, view).filter(|witness| !self.has_answered(witness)).count();
            2 * silent < outside(witnesses, view).count().max(1)
        };
        self.ticks > TICKS_FOR_FIRST_ANSWERS
            || if has_token {
                2 * answered >= witnesses.len() && views.all(is_heard_outside)
            } else {
                4 * answered >= 3 * witnesses.len()
            }
    }

    /// The witnesses outside the view that have not heard of the acceptance, unless half of them have.
    pub fn awaited_for(&self, acceptance: &HeldAcceptance) -> Vec<Peer> {
        let all = || outside(self.lineage.witnesses(), &acceptance.view);
        let unaware = all().filter(|witness| !self.has_heard(witness, acceptance.count));
        let unaware = Vec::from_iter(unaware.map(|witness| witness.peer));
        if 2 * unaware.len() > all().count() { unaware } else { Vec::new() }
    }

    /// The members do not count, since they may all be old copies together.
    fn is_confirmed_by(&self, witnesses: &[Witness], view: &View, wait: u64) -> bool {
        let needed = || outside(witnesses, view);
        if needed().next().is_some() {
            let is_plenty = needed().count() >= WITNESSES_TO_SKIP_WAIT;
            let wait = if is_plenty { 0 } else { wait };
            let answers = needed().filter_map(|witness| self.answers.get(&witness.peer.id));
            let ripe = answers.filter(|answer| self.ticks >= answer.first_tick + wait);
            return 2 * ripe.count() > needed().count();
        }
        // Nobody can confirm it. A whole group must start all the same, but a few survivors need their operator again.
        let lost = || view.members.iter().filter(|member| member.is_lost());
        let is_allowed = lost().count() <= view.slack();
        is_allowed && self.ticks > wait
    }

    /// Whether the witness has a milestone with at least this count.
    pub fn has_heard(&self, witness: &Witness, count: u64) -> bool {
        self.held.get(&witness.peer.id).is_some_and(|held| held.count >= count)
    }

    fn has_answered(&self, witness: &Witness) -> bool {
        self.answers.contains_key(&witness.peer.id)
    }
}

fn outside<'a>(witnesses: &'a [Witness], view: &'a View) -> impl Iterator<Item = &'a Witness> {
    witnesses.iter().filter(|witness| view.arc_of(witness.peer.id).is_none())
}
