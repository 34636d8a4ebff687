//! One write on its way through a segment's views: seals, catch-ups, restarts and rolled-back disks.
//!
//! That each view has one successor is left to [`choice`](crate::choice), so here a quorum chooses in
//! one step. A catch-up is one step too, from any set of sources that the rules allow.
//! A slow one copies in one step, and gives the learner its vote in another.

mod progress;
mod rules;

use std::sync::Arc;

use stateright::{Model, Property};

use crate::set::Set;
use crate::{demand, majority, minority};

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Handover {
    #[arg(long, default_value_t = 3)]
    pub members: u8,
    #[arg(long, default_value_t = 1)]
    pub spares: u8,
    /// How many views may follow the first.
    #[arg(long, default_value_t = 2)]
    pub changes: u8,
    /// In all, with and without a rollback.
    #[arg(long, default_value_t = 2)]
    pub restarts: u8,
    // This switch and those below it are explained in lib.rs.
    /// Whether a boot token attests restarts on intact disks.
    #[arg(long)]
    pub tokens: bool,
    /// Whether a catch-up may end in a later view than it began in.
    #[arg(long)]
    pub slow_catch_ups: bool,
    /// Whether a node that has not caught up in its run serves as a source before its adoption of the view is synced.
    #[arg(long)]
    pub unsynced_views: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    CatchUpWithoutSeal,
    CatchUpFromOne,
    TrustOldDisk,
    RestartedPredecessorCounts,
    /// The predecessor stands for a seat that has voted since, in a run that was rolled back.
    PredecessorCountsAcrossGap,
    RollCallExcusesOne,
    OnlyLatestPredecessor,
    /// A disk stays attested after it has learned that a copy of it has held its seat.
    AttestedDespiteAnotherRun,
    /// A token vouches for a disk that had not caught up since it was last in doubt.
    AttestedWithoutCatchUp,
    /// A predecessor with a token stands in, although a copy of its disk was the last to hold the seat.
    AttestedPredecessorWasNotTheHolder,
    /// A restarted learner is believed when it says that it never caught up, with a token or without.
    LearnerNeverLeavesGap,
    /// Another seat's predecessor stands in, whatever has become of its successor.
    AnyPredecessorCounts,
    /// A holder that has replaced its copy is taken never to have had one.
    WipedMeansNeverCaughtUp,
    /// A seat that passes on forgets the gap behind its last holder.
    GapForgottenInChain,
    /// A catch-up goes on across views that the learner has missed, although its node has been out of the seat meanwhile.
    CatchUpOutlastsSeat,
    /// This flaw and the following ones give no wrong answer, but leave a group stuck after mere kills.
    KilledPredecessorIsDoubted,
    OnlyVotersChoose,
    KilledLearnerLeavesGap,
    OnlyFirstPredecessorStandsIn,
    OnlyOwnPredecessorStandsIn,
    /// A node takes one seat while another still depends on its disk.
    OneNodeInTwoSeats,
}

/// A view's place in the order of views.
type Epoch = u8;
/// Names one stay in a seat, by the epoch in which it began.
type ReplicaId = Epoch;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Holder {
    node: u8,
    run: u8,
    replica_id: ReplicaId,
    /// Whether an earlier run of this stay may have voted, and then lost its disk.
    has_gap: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Seat {
    member: Holder,
    /// The latest first. None are left once the member is known to have caught up.
    predecessors: Vec<Holder>,
}

type View = Vec<Seat>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    epoch: Epoch,
    replica_id: Option<ReplicaId>,
    has_write: bool,
    run: u8,
    /// Whether it caught up during this run.
    fresh: bool,
    /// Whether it has copied all that its catch-up needs, and has yet to end that.
    has_copied: bool,
    /// The earlier runs that tokens link to this one without a break.
    attested_runs: Set,
    /// Whether it caught up during this run or one of those, and no copy of its disk has held the seat since.
    has_kept_everything: bool,
    /// Every stay in which it has caught up.
    stays: Set,
    /// The `epoch` and `has_kept_everything` that a crash would bring back.
    on_disk: Option<(Epoch, bool)>,
    rolled_back: bool,
    /// Whether anything worse than a kill has ever happened to it.
    has_failed: bool,
}

/// It reaches nobody after a majority, since more copies could only help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Write {
    Unsent,
    Sent { epoch: Epoch, confirmed: Set },
    Acknowledged,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    views: Arc<Vec<View>>,
    nodes: Vec<Node>,
    /// A node whose first machine is stopped, with its disk and its token, while a copy runs elsewhere.
    original: Option<(u8, Node)>,
    write: Write,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write {
        node: u8,
    },
    Reseat {
        quorum: Set,
    },
    Replace {
        quorum: Set,
        arc: usize,
        newcomer: u8,
    },
    Adopt {
        node: u8,
        epoch: Epoch,
    },
    CatchUp {
        node: u8,
        sources: Set,
    },
    Copy {
        node: u8,
        sources: Set,
    },
    EndCatchUp {
        node: u8,
    },
    LetGo {
        node: u8,
    },
    /// A former member is offered a seat, and its copy begins by clearing the range. That counts as an old disk.
    Wipe {
        node: u8,
    },
    Restart {
        node: u8,
    },
    RestartAttested {
        node: u8,
    },
    /// A crash before the sync of a view. That makes no old disk.
    LoseView {
        node: u8,
        is_attested: bool,
    },
    /// A copy of its disk is started on another machine, which counts as an old disk.
    MoveToCopy {
        node: u8,
    },
    ReturnToOriginal,
    /// The worst of old disks: it lacks the write, though it may claim to have caught up.
    RollBack {
        node: u8,
        keeps_replica_id: bool,
    },
}

impl Handover {
    fn write(&self, state: &mut State, node: u8) -> Option<()> {
        let (epoch, mut confirmed) = match state.write {
            Write::Unsent => (state.node(node).epoch, Set::default()),
            Write::Sent { epoch, confirmed } => (epoch, confirmed),
            Write::Acknowledged => return None,
        };
        (self.is_voter(state, node) && state.node(node).epoch == epoch).then_some(())?;
        state.node_mut(node).has_write = true;
        confirmed.add(node);
        let is_done = confirmed.count() >= majority(self.members);
        state.write = if is_done { Write::Acknowledged } else { Write::Sent { epoch, confirmed } };
        Some(())
    }

    /// Whether a majority of one view's voters would answer a read without the write.
    fn can_miss_write(&self, state: &State) -> bool {
        (0..state.views.len() as Epoch).any(|epoch| {
            let is_ignorant = |&node: &u8| state.node(node).epoch == epoch && !state.node(node).has_write;
            let ignorant = state.ids().filter(is_ignorant).filter(|&node| self.is_voter(state, node));
            ignorant.count() >= majority(self.members).into()
        })
    }

    /// Arcs and newcomers. Nodes are alike until one is moved, so the first move may as well be this one.
    fn replacements(&self, state: &State) -> impl Iterator<Item = (usize, u8)> {
        let has_moved = state.views.iter().flatten().any(|seat| seat.member.replica_id > 0);
        let (arcs, newcomers) = if has_moved {
            (self.members, state.ids())
        } else {
            (1, self.members..self.members + self.spares.min(1))
        };
        newcomers.flat_map(move |newcomer| (0..arcs.into()).map(move |arc| (arc, newcomer)))
    }

    fn restart_attested(&self, state: &mut State, node: u8, mut before: Node) -> Option<()> {
        before.attested_runs.add(before.run);
        before.has_kept_everything |= self.has(Flaw::AttestedWithoutCatchUp);
        self.restart(state, node)?;
        let node = state.node_mut(node);
        *node = Node { run: node.run, fresh: false, has_copied: false, on_disk: None, ..before };
        Some(())
    }

    fn adopt(&self, state: &mut State, node: u8, epoch: Epoch) {
        let stay = |state: &State| state.seat_of(node).map(|seat| (seat.member.run, seat.member.replica_id));
        let (is_next, before) = (epoch <= state.node(node).epoch + 1, stay(state));
        state.node_mut(node).epoch = epoch;
        let goes_on = is_next && stay(state) == before || self.has(Flaw::CatchUpOutlastsSeat);
        state.node_mut(node).has_copied &= goes_on;
        let seats_another_run = state.seat_of(node).is_some_and(|seat| !state.is_continuous(&seat.member));
        if seats_another_run && !self.has(Flaw::AttestedDespiteAnotherRun) {
            state.node_mut(node).has_kept_everything = false;
        }
    }

    fn restart(&self, state: &mut State, node: u8) -> Option<()> {
        let runs: u8 = state.nodes.iter().map(|node| node.run).sum();
        let node = state.node_mut(node);
        node.run += 1;
        node.on_disk = None;
        node.fresh = false;
        node.has_copied = false;
        node.attested_runs = Set::default();
        node.has_kept_everything = false;
        node.has_failed = true;
        demand(runs < self.restarts && self.is_within_promise(state))
    }

    fn is_within_promise(&self, state: &State) -> bool {
        state.nodes.iter().filter(|node| node.rolled_back).count() <= minority(self.members).into()
    }
}

impl Node {
    fn clear(&mut self) {
        self.replica_id = None;
        self.on_disk = None;
        self.fresh = false;
        self.has_copied = false;
        self.has_kept_everything = false;
        self.has_write = false;
    }
}

impl Model for Handover {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founder = |node| Holder { node, run: 0, replica_id: 0, has_gap: false };
        let seat = |node| Seat { member: founder(node), predecessors: Vec::new() };
        let voter = Node { replica_id: Some(0), fresh: true, has_kept_everything: true, ..Node::default() };
        let mut nodes = vec![voter; self.members.into()];
        nodes.extend(vec![Node::default(); self.spares.into()]);
        vec![State {
            views: Arc::new(vec![(0..self.members).map(seat).collect()]),
            nodes,
            original: None,
            write: Write::Unsent,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (latest, sets) = (state.views.len() as Epoch - 1, || Set::all_within(self.members + self.spares));
        for node in state.ids() {
            actions.extend([Action::Write { node }, Action::LetGo { node }, Action::Restart { node }]);
            actions.extend([false, true].map(|keeps_replica_id| Action::RollBack { node, keeps_replica_id }));
            actions.extend((state.node(node).epoch + 1..=latest).map(|epoch| Action::Adopt { node, epoch }));
            actions.push(Action::LoseView { node, is_attested: false });
            if self.tokens {
                actions.push(Action::LoseView { node, is_attested: true });
                actions.extend([Action::RestartAttested { node }, Action::MoveToCopy { node }]);
                actions.push(Action::Wipe { node });
            }
            let catch_ups = sets().filter(|&sources| self.may_catch_up(state, node, sources));
            if self.slow_catch_ups {
                actions.extend(catch_ups.map(|sources| Action::Copy { node, sources }));
                actions.push(Action::EndCatchUp { node });
            } else {
                actions.extend(catch_ups.map(|sources| Action::CatchUp { node, sources }));
            }
        }
        if state.original.is_some() {
            actions.push(Action::ReturnToOriginal);
        }
        for quorum in sets().filter(|&quorum| latest < self.changes && self.is_quorum(state, quorum)) {
            actions.push(Action::Reseat { quorum });
            let replace = |(arc, newcomer)| Action::Replace { quorum, arc, newcomer };
            actions.extend(self.replacements(state).map(replace));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Write { node } => self.write(&mut next, node)?,
            Action::Reseat { quorum } => next.choose(self.reseated(state, quorum)?),
            Action::Replace { quorum, arc, newcomer } => {
                next.choose(self.replaced(state, quorum, arc, newcomer)?)
            }
            Action::Adopt { node, epoch } => {
                let disk = next.node_mut(node);
                if self.unsynced_views && !disk.fresh {
                    disk.on_disk.get_or_insert((disk.epoch, disk.has_kept_everything));
                }
                self.adopt(&mut next, node, epoch)
            }
            Action::LoseView { node, is_attested } => {
                let disk = next.node_mut(node);
                (disk.epoch, disk.has_kept_everything) = disk.on_disk?;
                let before = *disk;
                if is_attested {
                    self.restart_attested(&mut next, node, before)?
                } else {
                    self.restart(&mut next, node)?
                }
            }
            Action::CatchUp { node, sources } => next.catch_up(node, sources)?,
            Action::Copy { node, sources } => {
                let learner = next.node_mut(node);
                learner.has_write |= sources.iter().any(|source| state.node(source).has_write);
                learner.has_copied = true;
            }
            Action::EndCatchUp { node } => {
                demand(std::mem::take(&mut next.node_mut(node).has_copied) && self.is_learner(state, node))?;
                next.catch_up(node, Set::default())?
            }
            Action::LetGo { node } => {
                demand(state.is_unneeded(node))?;
                next.node_mut(node).clear();
            }
            Action::Wipe { node } => {
                demand(state.seat_of(node).is_none() && state.node(node).replica_id.is_some())?;
                let disk = next.node_mut(node);
                disk.clear();
                disk.rolled_back = true;
                disk.has_failed = true;
                demand(self.is_within_promise(&next))?;
            }
            Action::Restart { node } => self.restart(&mut next, node)?,
            Action::RestartAttested { node } => self.restart_attested(&mut next, node, *state.node(node))?,
            Action::MoveToCopy { node } => {
                demand(state.original.is_none())?;
                next.node_mut(node).rolled_back = true;
                next.original = Some((node, *next.node(node)));
                self.restart(&mut next, node)?
            }
            Action::ReturnToOriginal => {
                let (node, original) = next.original.take()?;
                self.restart_attested(&mut next, node, Node { has_failed: true, ..original })?
            }
            Action::RollBack { node, keeps_replica_id } => {
                let disk = next.node_mut(node);
                let replica_id = disk.replica_id.filter(|_| keeps_replica_id);
                let stays = replica_id.into_iter().collect();
                *disk = Node { epoch: 0, replica_id, stays, has_write: false, rolled_back: true, ..*disk };
                self.restart(&mut next, node)?
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a minority of failures needs no operator", |model: &Self, state: &State| {
                !model.tokens || model.survives_any_minority(state)
            }),
            Property::always("every read sees an acknowledged write", |model: &Self, state: &State| {
                state.write != Write::Acknowledged || !model.can_miss_write(state)
            }),
            Property::sometimes("a rolled-back node gets the write back", |_: &Self, state: &State| {
                state.write == Write::Acknowledged
                    && state.nodes.iter().any(|node| node.rolled_back && node.has_write)
            }),
        ]
    }
}
