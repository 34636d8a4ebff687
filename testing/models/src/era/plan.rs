//! Two keys of three seats go through handoffs, thin seats, splits and merges, and one of them is written.
//!
//! A signer does nothing after its seal, which is one of the ways in which a node can be slow. So the model has no seals, and
//! checks in every state the plan of every set of signers. Paxos among a view's voters is taken as right.

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const SEATS: usize = 3;
const MAJORITY: usize = 2;
const MAX_NODES: usize = 6;
const KEYS: usize = 2;
/// The keys are alike, so only this one is written.
const KEY: usize = 0;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Plan {
    #[arg(long, default_value_t = 2)]
    pub changes: u8,
    /// Up to 3.
    #[arg(long, default_value_t = 1)]
    pub spares: u8,
    /// One signer may have a disk from any earlier time.
    #[arg(long)]
    pub old_disk: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// The plan takes the lowest view of a key that a signer has adopted.
    LowestView,
    /// The highest view of one half of a split stands for the other half too.
    HighestViewOfEitherHalf,
    /// A member counts although it has never caught up.
    LearnerCounts,
    /// A predecessor or holder counts although its successor has not signed.
    PredecessorOfSilentMemberCounts,
    /// Only the members' copies are merged.
    PredecessorsAreNotMerged,
    /// The holder of a thin seat is wiped.
    HoldersAreNotMerged,
    /// A disk counts although a witness knows that it has adopted a later view.
    RefutedDiskCounts,
    /// A member that has let go of its copy passes for one that has never voted.
    FormerMemberCounts,
    /// A learner that was seated again after a reboot is believed when its disk says that it has never voted.
    GapIsIgnored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Seat {
    member: u8,
    /// Of a thin seat, this is the holder.
    predecessor: Option<u8>,
    /// Whether the seat is thin, with a base above the write.
    is_thin: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct View {
    keys: [bool; KEYS],
    seats: [Seat; SEATS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// The view that it has adopted for each key, as an index. Later views have higher ones.
    views: [u8; KEYS],
    has_caught_up: [bool; KEYS],
    has_write: bool,
    /// It then reports no view of the written key.
    has_let_go: bool,
}

type Disks = [Disk; MAX_NODES];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    views: Vec<View>,
    disks: Disks,
    changes: u8,
    is_written: bool,
    snapshot: Option<(u8, Disk)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Replace {
        key: usize,
        seat: usize,
        is_thin: bool,
    },
    Split,
    Merge,
    Adopt {
        node: u8,
        view: u8,
    },
    /// From the other two seats, or from one of them and the predecessor.
    CatchUp {
        key: usize,
        seat: usize,
        without: usize,
    },
    Write {
        without: usize,
    },
    /// Anti-entropy brings the write to a voter.
    Pull(usize),
    /// A seat's predecessor wipes its copy.
    LetGo(usize),
    Snapshot(u8),
}

/// What a plan does with the written key.
struct Outcome {
    is_lossless: bool,
    has_write: bool,
}

impl View {
    fn members(&self) -> [u8; SEATS] {
        self.seats.map(|seat| seat.member)
    }
}

impl State {
    fn disk(&self, node: u8) -> Disk {
        self.disks[usize::from(node)]
    }

    fn newest(&self, key: usize) -> u8 {
        self.views.iter().rposition(|view| view.keys[key]).expect("the first view has every key") as u8
    }

    fn view(&self, view: u8) -> View {
        self.views[usize::from(view)]
    }

    fn votes(&self, node: u8, key: usize, view: u8) -> bool {
        self.disk(node).views[key] == view && self.disk(node).has_caught_up[key]
    }

    /// The key's newest view, if it has enough voters to choose the next.
    fn changeable(&self, key: usize, voters: usize) -> Option<View> {
        let newest = self.newest(key);
        let view = self.view(newest);
        let votes = |node: &u8| (0..KEYS).all(|key| !view.keys[key] || self.votes(*node, key, newest));
        (view.members().into_iter().filter(votes).count() >= voters).then_some(view)
    }

    fn replace(&mut self, key: usize, seat: usize, is_thin: bool, spare: u8) -> Option<()> {
        let mut view = self.changeable(key, MAJORITY)?;
        let leaver = view.seats[seat];
        demand(self.disk(leaver.member).has_caught_up[key] && !leaver.is_thin)?;
        let mut others = (0..SEATS).filter(|&it| it != seat).map(|it| view.seats[it]);
        demand(!is_thin || others.all(|it| !it.is_thin && self.disk(it.member).has_write))?;
        view.seats[seat] = Seat { member: spare, predecessor: Some(leaver.member), is_thin };
        self.views.push(view);
        Some(())
    }

    fn catch_up(&mut self, key: usize, seat: usize, without: usize) -> Option<()> {
        let newest = self.newest(key);
        let view = self.view(newest);
        let learner = view.seats[seat];
        demand(
            self.disk(learner.member).views[key] == newest && !self.disk(learner.member).has_caught_up[key],
        )?;
        let mut has_write = false;
        for source in (0..SEATS).filter(|&it| it != without) {
            let source = if source == seat { learner.predecessor? } else { view.seats[source].member };
            demand(self.votes(source, key, newest))?;
            has_write |= self.disk(source).has_write;
        }
        let disk = &mut self.disks[usize::from(learner.member)];
        disk.has_write |= has_write && view.keys[KEY] && !learner.is_thin;
        for key in (0..KEYS).filter(|&key| view.keys[key]) {
            disk.has_caught_up[key] = true;
        }
        Some(())
    }

    fn let_go(&mut self, seat: usize) -> Option<()> {
        let newest = self.newest(KEY);
        let Seat { member, predecessor, is_thin } = self.view(newest).seats[seat];
        demand(!is_thin && self.votes(member, KEY, newest) && self.votes(predecessor?, KEY, newest))?;
        let disk = &mut self.disks[usize::from(predecessor?)];
        (disk.has_caught_up[KEY], disk.has_write, disk.has_let_go) = (false, false, true);
        Some(())
    }

    fn write(&mut self, without: usize) -> Option<()> {
        let some_voter = self.disks.iter().filter(|it| it.has_caught_up[KEY]);
        let is_quorum = |&view: &u8| {
            let members = self.view(view).members();
            (0..SEATS).all(|seat| seat == without || self.votes(members[seat], KEY, view))
        };
        let members = self.view(some_voter.map(|it| it.views[KEY]).find(is_quorum)?).members();
        for seat in (0..SEATS).filter(|&it| it != without) {
            self.disks[usize::from(members[seat])].has_write = true;
        }
        self.is_written = true;
        Some(())
    }
}

impl Plan {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn nodes(&self) -> u8 {
        SEATS as u8 + self.spares
    }

    /// The view that the plan builds on, for the written key.
    fn base(&self, state: &State, disks: &Disks, signers: Set) -> Option<View> {
        let reports = signers.iter().map(|node| disks[usize::from(node)]);
        let reports = reports.filter(|disk| !disk.has_let_go).map(|disk| disk.views);
        let view = match self.flaw {
            Some(Flaw::LowestView) => reports.map(|views| views[KEY]).min(),
            Some(Flaw::HighestViewOfEitherHalf) => reports.flatten().max(),
            _ => reports.map(|views| views[KEY]).max(),
        };
        view.map(|it| state.view(it))
    }

    fn outcome(&self, view: View, disks: &Disks, signers: Set, refuted: Option<u8>) -> Outcome {
        let report = |node: u8| signers.has(node).then_some(disks[usize::from(node)]);
        let trusted =
            |node| report(node).filter(|_| refuted != Some(node) || self.has(Flaw::RefutedDiskCounts));
        let has_past = |seat: &&Seat| {
            let has_stand_in = seat.predecessor.and_then(trusted).is_some_and(|it| it.has_caught_up[KEY]);
            match trusted(seat.member) {
                Some(member) if member.has_let_go => self.has(Flaw::FormerMemberCounts),
                Some(member) => member.has_caught_up[KEY] || has_stand_in || self.has(Flaw::LearnerCounts),
                None => has_stand_in && self.has(Flaw::PredecessorOfSilentMemberCounts),
            }
        };
        let copies = view.seats.iter().flat_map(|seat| {
            let flaw = if seat.is_thin { Flaw::HoldersAreNotMerged } else { Flaw::PredecessorsAreNotMerged };
            [Some(seat.member), seat.predecessor.filter(|_| !self.has(flaw))]
        });
        Outcome {
            is_lossless: view.seats.iter().filter(has_past).count() >= MAJORITY,
            has_write: copies.flatten().filter_map(report).any(|disk| disk.has_write),
        }
    }

    fn all_plans(&self, state: &State, holds: impl Fn(Set, Outcome) -> bool) -> bool {
        Set::all_within(self.nodes()).all(|signers| {
            let base = self.base(state, &state.disks, signers);
            base.is_none_or(|view| holds(signers, self.outcome(view, &state.disks, signers, None)))
        })
    }

    /// An old disk uses up the minority that may fail, unless a witness gives it away.
    fn bears_old_disk(&self, state: &State) -> bool {
        let Some((node, old)) = state.snapshot.filter(|_| state.is_written) else { return true };
        let mut disks = state.disks;
        disks[usize::from(node)] = old;
        // Once such a learner has been seated again no witness objects, but its view notes a gap.
        let has_gap = !old.has_caught_up[KEY] && state.disk(node).has_caught_up[KEY];
        let is_known = old.views != state.disk(node).views || has_gap && !self.has(Flaw::GapIsIgnored);
        let refuted = is_known.then_some(node);
        let mut cases =
            Set::all_within(self.nodes()).filter(|it| is_known || has_gap || it.count() == self.nodes());
        cases.all(|signers| {
            let outcome =
                self.base(state, &disks, signers).map(|view| self.outcome(view, &disks, signers, refuted));
            outcome.is_none_or(|it| it.has_write || !it.is_lossless)
        })
    }
}

impl Model for Plan {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let seats = [0, 1, 2].map(|member| Seat { member, predecessor: None, is_thin: false });
        let mut disks = Disks::default();
        disks[..SEATS].iter_mut().for_each(|disk| disk.has_caught_up = [true; KEYS]);
        vec![State {
            views: vec![View { keys: [true; KEYS], seats }],
            disks,
            changes: 0,
            is_written: false,
            snapshot: None,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let places = (0..KEYS).flat_map(|key| (0..SEATS).map(move |seat| (key, seat)));
        for (key, seat) in places {
            steps.extend((0..SEATS).map(|without| Step::CatchUp { key, seat, without }));
            if state.changes < self.changes {
                steps.extend([false, true].map(|is_thin| Step::Replace { key, seat, is_thin }));
            }
        }
        steps.extend((0..SEATS).map(Step::LetGo));
        if state.changes < self.changes {
            steps.extend([Step::Split, Step::Merge]);
        }
        for node in 0..self.nodes() {
            steps.extend((1..state.views.len() as u8).map(|view| Step::Adopt { node, view }));
            steps.extend((self.old_disk && state.snapshot.is_none()).then_some(Step::Snapshot(node)));
        }
        steps.extend(
            (0..SEATS).map(|it| if state.is_written { Step::Pull(it) } else { Step::Write { without: it } }),
        );
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Replace { key, seat, is_thin } => {
                let is_used =
                    |node: &u8| state.views.iter().any(|it| it.keys[key] && it.members().contains(node));
                next.replace(key, seat, is_thin, (0..self.nodes()).find(|node| !is_used(node))?)?;
            }
            Step::Split => {
                let view = state.changeable(KEY, MAJORITY).filter(|it| it.keys == [true; KEYS])?;
                next.views
                    .extend([[true, false], [false, true]].map(|keys| View { keys, seats: view.seats }));
            }
            Step::Merge => {
                let (left, right) = (state.changeable(0, SEATS)?, state.changeable(1, SEATS)?);
                demand(left.keys != right.keys && left.members() == right.members())?;
                demand(left.seats.iter().chain(&right.seats).all(|it| !it.is_thin))?;
                let seats = left.seats.map(|seat| Seat { predecessor: None, ..seat });
                next.views.push(View { keys: [true; KEYS], seats });
            }
            Step::Adopt { node, view } => {
                let views = &mut next.disks[usize::from(node)].views;
                for key in (0..KEYS).filter(|&key| state.view(view).keys[key]) {
                    views[key] = views[key].max(view);
                }
            }
            Step::CatchUp { key, seat, without } => next.catch_up(key, seat, without)?,
            Step::Write { without } => next.write(without)?,
            Step::Pull(seat) => {
                let seat = state.view(state.newest(KEY)).seats[seat];
                demand(!seat.is_thin && state.votes(seat.member, KEY, state.newest(KEY)))?;
                next.disks[usize::from(seat.member)].has_write = true;
            }
            Step::LetGo(seat) => next.let_go(seat)?,
            Step::Snapshot(node) => next.snapshot = Some((node, state.disk(node))),
        }
        next.changes += u8::from(next.views.len() > state.views.len());
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a lossless plan has the write", |model: &Self, state: &State| {
                !state.is_written || model.all_plans(state, |_, it| it.has_write || !it.is_lossless)
            }),
            Property::always("so it has with an old disk", |model: &Self, state: &State| {
                model.bears_old_disk(state)
            }),
            Property::always("a plan of all the nodes is lossless", |model: &Self, state: &State| {
                model.all_plans(state, |signers, it| it.is_lossless || signers.count() < model.nodes())
            }),
            Property::always("a lossy plan keeps a holder's write", |model: &Self, state: &State| {
                let newest = state.newest(KEY);
                let holders = state
                    .view(newest)
                    .seats
                    .into_iter()
                    .filter(|it| it.is_thin)
                    .filter_map(|it| it.predecessor);
                holders
                    .filter(|&it| state.disk(it).has_write && state.disk(it).views[KEY] == newest)
                    .all(|holder| model.all_plans(state, |signers, it| it.has_write || !signers.has(holder)))
            }),
            Property::sometimes("a lossy plan lacks the write", |model: &Self, state: &State| {
                state.is_written && !model.all_plans(state, |_, it| it.has_write)
            }),
            Property::sometimes("segments merge, given two changes", |model: &Self, state: &State| {
                let is_whole = |view: &View| view.keys == [true; KEYS];
                model.changes < 2
                    || state.views.last().is_some_and(is_whole) && !state.views.iter().all(is_whole)
            }),
        ]
    }
}
