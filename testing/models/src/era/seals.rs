//! Several commands seal three nodes, plan from the reports, and install their plans, all at once.
//!
//! A second operator, a command that is run again and the repeat after a signer's death are all just a later command. A
//! command may stop at any point, and may take any node for silent. The nodes are the seats of one segment.

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const NODES: u8 = 3;
const MAJORITY: u8 = 2;
const MAX_ERAS: usize = 4;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Seals {
    /// Up to 3.
    #[arg(long, default_value_t = 2)]
    pub commands: u8,
    /// One disk may go back to before any seal.
    #[arg(long)]
    pub rollback: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// Whichever seal arrives last replaces the other.
    UnorderedSeals,
    /// A command plans without a node that has refused it for a later seal.
    RefusalIsSilence,
    /// A node that has installed a plan signs nothing that was begun before.
    InstalledNodesRefuse,
    /// A node installs a plan although it has signed a later seal.
    InstallsReplacedSeal,
    /// A node installs a plan that names it, although its disk has lost the seal.
    InstallsWithoutSeal,
    /// A signer's copy is merged although the era that the plan builds on had left it out.
    LeftOutCopyIsMerged,
    /// A signer counts for an era whose plan names it, although its disk has lost that seal.
    LostSealCounts,
    /// A member merges with the report of a signer that has since gone to another era.
    MergeAcrossEras,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Data {
    /// The write that a majority acknowledges.
    has_write: bool,
    /// A write of the first era that has reached only this node.
    has_stray: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// An era has the number of the command that has drawn it, and the first is 0.
    era: u8,
    /// What it has signed since it last took a packet of its era.
    seals: Set,
    latest_seal: u8,
    has_merged: bool,
    data: Data,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Report {
    era: u8,
    seals: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Plan {
    /// This era, and those that it builds on.
    lineage: Set,
    sources: Set,
    /// Whether neither this plan nor an earlier one of its lineage has given up the majority.
    is_lossless: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Era {
    reports: [Option<Report>; NODES as usize],
    plan: Option<Plan>,
    is_installed: bool,
    /// What the first member to merge has found.
    has_stray: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; NODES as usize],
    eras: [Era; MAX_ERAS],
    written_in: Option<u8>,
    has_silence: bool,
    has_rollback: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Sign { node: u8, era: u8 },
    Plan { era: u8 },
    Install { node: u8, era: u8 },
    Merge(u8),
    Write(Set),
    Stray(u8),
    RollBack(u8),
}

const FIRST_NODE: Node = Node {
    era: 0,
    seals: Set::EMPTY,
    latest_seal: 0,
    has_merged: true,
    data: Data { has_write: false, has_stray: false },
};

impl Node {
    fn is_sealed(&self) -> bool {
        self.seals.count() > 0
    }
}

impl State {
    fn node(&self, node: u8) -> Node {
        self.nodes[usize::from(node)]
    }

    fn era(&self, era: u8) -> &Era {
        &self.eras[usize::from(era)]
    }

    fn plan_of(&self, era: u8) -> Plan {
        self.era(era).plan.expect("a node's era has a plan")
    }

    fn installed(&self) -> impl Iterator<Item = (u8, Plan)> + Clone {
        (0..MAX_ERAS as u8).filter(|&era| self.era(era).is_installed).map(|era| (era, self.plan_of(era)))
    }

    fn is_one_line_without_loss(&self) -> bool {
        let are_related = |(a, x): (u8, Plan), (b, y): (u8, Plan)| x.lineage.has(b) || y.lineage.has(a);
        self.installed().all(|it| it.1.is_lossless && self.installed().all(|other| are_related(it, other)))
    }

    /// Whoever has merged in a lossless era has the write, unless that was made later or in a line that has owned to a loss.
    fn keeps_write(&self) -> bool {
        let Some(written_in) = self.written_in else { return true };
        let written = self.plan_of(written_in);
        self.nodes
            .iter()
            .filter(|it| it.has_merged && self.plan_of(it.era).is_lossless)
            .all(|node| node.data.has_write || written.lineage.has(node.era) || !written.is_lossless)
    }

    fn agrees_on_stray(&self) -> bool {
        let mut merged = self.nodes.iter().filter(|it| it.has_merged && it.era > 0);
        merged.all(|node| {
            let mut found = self.plan_of(node.era).lineage.iter().filter_map(|era| self.era(era).has_stray);
            // A later era may lose it with its only copy, but it must never turn up.
            Some(node.data.has_stray) == self.era(node.era).has_stray
                && (!node.data.has_stray || found.all(|it| it))
        })
    }
}

impl Seals {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn refuses(&self, node: Node, era: u8) -> bool {
        node.latest_seal > era && !self.has(Flaw::UnorderedSeals)
            || node.era > 0 && self.has(Flaw::InstalledNodesRefuse)
    }

    fn plan(&self, state: &mut State, era: u8) -> Option<()> {
        let reports = state.era(era).reports;
        demand(state.era(era).plan.is_none())?;
        let base = reports.iter().flatten().map(|it| it.era).max()?;
        let earlier = state.plan_of(base);
        let may_skip = self.has(Flaw::RefusalIsSilence) || self.has(Flaw::InstalledNodesRefuse);
        let mut sources = Set::EMPTY;
        for node in 0..NODES {
            let Some(report) = reports[usize::from(node)] else {
                state.has_silence |= !(may_skip && self.refuses(state.node(node), era));
                continue;
            };
            let has_waited = report.seals.has(base) || self.has(Flaw::LostSealCounts);
            if report.era == base
                || earlier.sources.has(node) && has_waited
                || self.has(Flaw::LeftOutCopyIsMerged)
            {
                sources.add(node);
            }
        }
        let is_lossless = earlier.is_lossless && sources.count() >= MAJORITY;
        let plan = Plan { lineage: earlier.lineage.union(Set::from_iter([era])), sources, is_lossless };
        state.eras[usize::from(era)] = Era { plan: Some(plan), ..Era::default() };
        Some(())
    }

    fn install(&self, state: &mut State, node: u8, era: u8) -> Option<()> {
        let disk = state.node(node);
        demand(state.era(era).plan?.sources.has(node))?;
        demand(match self.flaw {
            Some(Flaw::InstallsReplacedSeal) => disk.seals.has(era),
            Some(Flaw::InstallsWithoutSeal) => disk.latest_seal <= era && disk.era < era,
            _ => disk.is_sealed() && disk.latest_seal == era,
        })?;
        state.nodes[usize::from(node)] = Node { era, seals: Set::EMPTY, has_merged: false, ..disk };
        state.eras[usize::from(era)].is_installed = true;
        Some(())
    }

    fn merge(&self, state: &mut State, node: u8) -> Option<()> {
        let Node { era, has_merged, mut data, .. } = state.node(node);
        demand(!has_merged && !state.node(node).is_sealed())?;
        for source in state.plan_of(era).sources.iter().map(|it| state.node(it)) {
            demand(source.era == era && !source.is_sealed() || self.has(Flaw::MergeAcrossEras))?;
            data.has_write |= source.data.has_write;
            data.has_stray |= source.data.has_stray;
        }
        state.nodes[usize::from(node)] = Node { has_merged: true, data, ..state.node(node) };
        state.eras[usize::from(era)].has_stray.get_or_insert(data.has_stray);
        Some(())
    }
}

impl Model for Seals {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { nodes: [FIRST_NODE; NODES as usize], ..State::default() };
        let plan = Plan { lineage: Set::from_iter([0]), sources: (0..NODES).collect(), is_lossless: true };
        state.eras[0] = Era { plan: Some(plan), is_installed: true, ..Era::default() };
        vec![state]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for era in 1..=self.commands {
            steps.push(Step::Plan { era });
            steps.extend((0..NODES).flat_map(|node| [Step::Sign { node, era }, Step::Install { node, era }]));
        }
        steps.extend((0..NODES).map(Step::Merge));
        steps.extend(Set::all_within(NODES).filter(|it| it.count() == MAJORITY).map(Step::Write));
        // The nodes are alike, so one of them is enough for these.
        steps.push(Step::Stray(0));
        steps.extend(self.rollback.then_some(Step::RollBack(0)));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Sign { node, era } => {
                let (disk, command) = (&mut next.nodes[usize::from(node)], &mut next.eras[usize::from(era)]);
                demand(command.plan.is_none() && !self.refuses(*disk, era))?;
                disk.seals.add(era);
                disk.latest_seal = era;
                command.reports[usize::from(node)] = Some(Report { era: disk.era, seals: disk.seals });
            }
            Step::Plan { era } => self.plan(&mut next, era)?,
            Step::Install { node, era } => self.install(&mut next, node, era)?,
            Step::Merge(node) => self.merge(&mut next, node)?,
            Step::Write(majority) => {
                let era = state.node(majority.iter().next()?).era;
                demand(state.written_in.is_none() && !self.rollback)?;
                for node in majority.iter() {
                    let disk = &mut next.nodes[usize::from(node)];
                    demand(disk.era == era && disk.has_merged && !disk.is_sealed())?;
                    disk.data.has_write = true;
                }
                next.written_in = Some(era);
            }
            Step::Stray(node) => {
                let disk = &mut next.nodes[usize::from(node)];
                demand(disk.era == 0 && !disk.is_sealed())?;
                disk.data.has_stray = true;
            }
            Step::RollBack(node) => {
                demand(!state.has_rollback)?;
                next.has_rollback = true;
                next.nodes[usize::from(node)] = FIRST_NODE;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "commands that reach every node leave one line, and lose nothing",
                |_, state: &State| {
                    state.has_silence || state.has_rollback || state.is_one_line_without_loss()
                },
            ),
            Property::always("an era that has lost nothing has the write", |_, state: &State| {
                state.keeps_write()
            }),
            Property::always("an era's members agree, and find nothing new later", |_, state: &State| {
                state.agrees_on_stray()
            }),
            Property::sometimes(
                "a repeat serves although a signer is silent",
                |model: &Self, state: &State| {
                    let plan = state.era(model.commands).plan;
                    let merged = state.nodes.iter().filter(|it| it.era == model.commands && it.has_merged);
                    merged.count() == usize::from(MAJORITY)
                        && plan.is_some_and(|it| {
                            it.is_lossless && it.lineage.count() > 2 && it.sources.count() < NODES
                        })
                },
            ),
        ]
    }
}
