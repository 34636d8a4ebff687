//! Which era has come from which, and what each plan has given up. The simulator learns that from the commands.

use std::collections::{BTreeMap, BTreeSet};

use torc_protocol::era::{Era, IssuedPlan, TornRevisions};
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::transitions::Transition;

use super::losses::Hearings;
use super::process::Input;
use super::{Image, MachineId, World};

#[derive(Default)]
pub struct Eras {
    /// The first era has no plan.
    plans: BTreeMap<Era, IssuedPlan>,
    /// The keys of the intents that nodes have said they dropped, by the line in which they did.
    dropped: BTreeMap<Era, BTreeSet<Key>>,
    pub(super) hearings: Hearings,
    warnings: Vec<Transition>,
    /// What the node that is installing a plan has just logged.
    logged_window: Option<TornRevisions>,
}

impl Eras {
    /// Returns whether it is news.
    pub fn add(&mut self, plan: &IssuedPlan) -> bool {
        self.plans.insert(plan.era, plan.clone()).is_none()
    }

    /// An era, and those that it builds on.
    pub fn lineage(&self, era: Era) -> impl Iterator<Item = Era> {
        std::iter::successors(Some(era), |era| self.plans.get(era).map(|plan| plan.base))
    }

    /// A line is an era that has given something up, or the first, with all that follow it without a loss. To clients it is one
    /// store. It is named by its first era.
    pub fn line_of(&self, era: Era) -> Era {
        let mut lineage = self.lineage(era);
        lineage
            .find(|era| self.plans.get(era).is_none_or(|plan| plan.leap.is_some()))
            .expect("a lineage ends")
    }

    pub fn plan_of(&self, era: Era) -> Option<&IssuedPlan> {
        self.plans.get(&era)
    }

    /// The invariants go by the plan's window, so that must be what the operator is told.
    pub fn check_window(&self, era: Era, told: Option<TornRevisions>) {
        if let Some(plan) = self.plan_of(era) {
            assert_eq!(told, plan.torn, "the operator is told another window than that of the plan");
        }
    }

    pub fn newest(&self) -> Option<Era> {
        self.plans.keys().next_back().copied()
    }

    pub fn has_loss(&self) -> bool {
        self.plans.values().any(|plan| plan.leap.is_some())
    }

    pub fn note_dropped(&mut self, era: Era, keys: impl IntoIterator<Item = Key>) {
        self.dropped.entry(self.line_of(era)).or_default().extend(keys);
    }

    /// What the plans of a line have given up. A repeat may add to that without another leap.
    fn lossy_ranges(&self, line: Era) -> impl Iterator<Item = &KeyRange> {
        self.plans
            .values()
            .filter(move |plan| self.line_of(plan.era) == line)
            .flat_map(|plan| &plan.lossy)
            .map(|(range, _)| range)
    }

    /// Whether the line has owned that it may lack writes to this key which the line before it had.
    pub fn may_have_lost(&self, line: Era, key: &str) -> bool {
        self.dropped.get(&line).is_some_and(|keys| keys.contains(key.as_bytes()))
            || self.lossy_ranges(line).any(|range| range.contains(key.as_bytes()))
    }
}

impl World {
    /// What nodes have logged of writes that may be lost.
    pub fn warnings(&self) -> &[Transition] {
        &self.eras.warnings
    }

    pub(super) fn note_transition(&mut self, id: MachineId, transition: Transition) {
        match (&transition, self.era_of(id)) {
            (Transition::OrphanDropped { keys, .. }, Some(era)) => self.eras.note_dropped(era, keys.clone()),
            (&Transition::KeptInPart(window), _) => self.eras.logged_window = Some(window),
            (Transition::WriteUntraced { .. }, _) => {}
            (&Transition::EraBegun { era }, _) => {
                let plan = self.node(id).and_then(|node| node.issued_plan());
                plan.filter(|plan| self.eras.add(plan)).iter().for_each(|plan| self.expect_era(plan));
                let logged = self.eras.logged_window.take();
                if !self.is_gateway(id) {
                    self.eras.check_window(era, logged);
                }
                return;
            }
            _ => return,
        }
        self.eras.warnings.push(transition);
    }

    /// Has `to` hear only the hello of `from`, as if their releases had no wire version in common.
    pub fn say_hello(&mut self, from: MachineId, to: MachineId) {
        if let Some((address, chain)) =
            self.node(from).and_then(|it| Some((it.report().peer.address, it.era_chain()?)))
        {
            self.feed(to, Input::Hello(address, chain));
        }
    }

    /// The era in which the machine last ran, unless it has never been in a ring or its disk has gone.
    pub fn era_of(&self, id: MachineId) -> Option<Era> {
        self.machines[id.0].era
    }

    /// The latest era that some machine is in. Where there are several, it is the one that the operator keeps.
    pub fn latest_era(&self) -> Option<Era> {
        self.machines().into_iter().filter_map(|id| self.era_of(id)).max()
    }

    /// That of the latest era, which must not be the first.
    pub fn latest_plan(&self) -> &IssuedPlan {
        self.latest_era().and_then(|era| self.eras.plan_of(era)).expect("there has been a recovery")
    }

    /// Whether the node has stopped because a later era has begun without it.
    pub fn is_out(&self, id: MachineId) -> bool {
        self.machines[id.0].is_out
    }

    /// Whether the machine's era is neither the latest nor one that the latest builds on.
    pub(crate) fn has_gone_astray(&self, id: MachineId) -> bool {
        let (era, latest) = (self.era_of(id), self.latest_era());
        era.zip(latest).is_some_and(|(era, latest)| self.eras.lineage(latest).all(|it| it != era))
    }

    /// What the machine's disk had just before its last seal, unless it has worked on in that era.
    pub fn disk_before_seal(&self, id: MachineId) -> Option<Image> {
        self.machines[id.0].before_seal.as_ref().map(|(_, image)| image.clone())
    }

    /// Notes the era of a node that has just started, or taken in its inputs.
    pub(super) fn note_era(&mut self, id: MachineId) {
        let machine = &mut self.machines[id.0];
        let (Some(process), Some(disk)) = (&machine.process, &machine.disk) else { return };
        let standing = process.node.era();
        machine.era = standing.map(|(era, _)| era);
        let Some((era, is_sealed)) = standing else { return };
        if is_sealed && !machine.is_sealed {
            machine.before_seal = Some((era, disk.image()));
        }
        machine.before_seal.take_if(|(sealed_in, _)| !is_sealed && *sealed_in == era);
        machine.is_sealed = is_sealed;
    }

    /// Tells the checks of a plan, before any node has it.
    pub(super) fn expect_era(&mut self, plan: &IssuedPlan) {
        self.check_unflagged_losses(plan);
        let wall_clocks = self.machines().into_iter().map(|id| self.wall_clock(id));
        let latest_wall = wall_clocks.max().unwrap_or_default();
        if let Some(ring_time) = &mut self.ring_time {
            let earlier_leaps =
                self.eras.lineage(plan.base).filter(|&it| it != Era::FIRST).map(Era::leap).sum();
            ring_time.note_plan(self.now, plan, latest_wall, earlier_leaps);
        }
        if let Some(invariants) = &mut self.invariants {
            invariants.note_plan(plan, self.eras.line_of(plan.base));
        }
    }

    /// From now on the operator may have to give up writes.
    pub(crate) fn exceed_budget(&mut self) {
        self.is_beyond_budget = true;
    }

    /// Whether a recovery has begun, and may not have reached every machine yet.
    pub(crate) fn is_between_eras(&self) -> bool {
        let latest = self.latest_era();
        let is_behind = |id: MachineId| {
            let machine = &self.machines[id.0];
            !machine.is_out && (machine.is_sealed || machine.era.is_some() && machine.era != latest)
        };
        !self.running_commands().is_empty() || self.machines().into_iter().any(is_behind)
    }

    /// Whether any plan has been made that gives something up.
    pub fn has_lossy_era(&self) -> bool {
        self.eras.has_loss()
    }
}
