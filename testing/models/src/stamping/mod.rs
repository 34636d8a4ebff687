//! A stamped commit from its locks to its readers: the sequencer proposes a digest in place of the votes, replicas pass the
//! writers that its lists leave out, and a reader learns outcomes from the managers' acceptances.
//!
//! Three replicas hold one key, and are the managers of a transaction that puts it. A second one may delete it, and commits
//! with its stamp. Any majority's grants may be collected as votes, so there are rival votes, as if several nodes collected them.
//! The reader must find the key as of its timestamp. That this orders several readers is shown in [`crate::sequencer`].

mod commits;
mod faults;
mod reads;

use stateright::{Model, Property};

use crate::set::Set;

/// The last takes the seat of the one before it.
const NODES: u8 = 4;
/// The first two nodes are alike, so the reader does without one of them.
const UNREAD: u8 = 1;
const EVICTED: u8 = 2;
const NEWCOMER: u8 = 3;
const VIEWS: u8 = 2;
const PUT: u8 = 0;
const DELETE: u8 = 1;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Stamping {
    /// How many lists of its stamps the sequencer sends.
    #[arg(long, default_value_t = 0)]
    pub lists: u8,
    // This switch and those below it are explained in lib.rs.
    /// The reader's request is doubled, and gets two cuts.
    #[arg(long)]
    pub two_cuts: bool,
    #[arg(long)]
    pub recovery: bool,
    /// A seat goes to a newcomer, which may be thin.
    #[arg(long)]
    pub handoff: bool,
    /// A manager or the sequencer restarts, or the sequencer forgets its stamps.
    #[arg(long)]
    pub amnesia: bool,
    /// The key is deleted too, its tombstone is collected, and prepares come again after their decisions.
    #[arg(long)]
    pub deletion: bool,
    /// The replicas also hold a cover's root, in another segment, where their grants come too late to count.
    #[arg(long)]
    pub cover: bool,
    /// The reader may take its timestamp from a fence.
    #[arg(long)]
    pub fence: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    AcceptWithoutDigest,
    StampAfterForgetting,
    /// The sequencer counts a manager that has answered its list, although that one lacked the votes.
    AnswerMeansAccepted,
    AcceptancesAcrossViews,
    ListWithoutFloor,
    ListBeyondMemory,
    ListOfAnotherRun,
    /// A list that lets readers pass one of a node's intents lets them pass all those of the transaction.
    ListPassesEveryPart,
    TrustOneAcceptance,
    DropDoubtfulRow,
    InheritedAcceptanceCounts,
    ShowAcceptanceBeforeSync,
    ShowAcceptanceOverTombstone,
    ShowAcceptanceBelowCollected,
    MixCuts,
    CutAmongOtherWriters,
}

/// A majority of one view. Its grants make one value of the votes, for which it also stands as the digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Quorum {
    view: u8,
    members: Set,
}

impl Quorum {
    fn all_of(view: u8) -> impl Iterator<Item = Self> {
        let last = if view == 0 { EVICTED } else { NEWCOMER };
        [[0, 1], [0, last], [1, last]]
            .into_iter()
            .map(move |pair| Self { view, members: Set::from_iter(pair) })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Proposal {
    votes: Quorum,
    stamp: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Outcome {
    Commit(Proposal),
    Abort,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    /// What each node has proposed in each view, or zero.
    grants: [[u8; NODES as usize]; VIEWS as usize],
    proposal: Option<Proposal>,
    is_forgotten: bool,
    outcome: Option<Outcome>,
}

impl Writer {
    fn committed_at(&self) -> Option<u8> {
        match self.outcome? {
            Outcome::Commit(proposal) => Some(proposal.stamp),
            Outcome::Abort => None,
        }
    }
}

/// What a manager has accepted for the put at ballot 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Acceptance {
    proposal: Proposal,
    is_synced: bool,
    /// The view in which this run has accepted it, if it has.
    own_in: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    /// The view that it serves, if any.
    view: Option<u8>,
    clock: u8,
    /// For each writer's intent, the timestamp below which readers pass it.
    intents: [Option<u8>; 2],
    /// The same for the put's intention lock on the root.
    root_intent: Option<u8>,
    applied: Set,
    /// It keeps no version up to this timestamp, since it is thin or has collected them.
    floor: u8,
    tombstone_gc_ts: u8,
    has_promised: bool,
    acceptance: Option<Acceptance>,
}

/// All that one run of the sequencer has stamped above `after` and up to `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct List {
    is_of_later_run: bool,
    after: u8,
    until: u8,
    stamped: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Sequencer {
    /// The writers name its first run.
    has_restarted: bool,
    clock: u8,
    forgotten_until: u8,
    lists_sent: u8,
    /// The latest. A replica that has not taken it by the time of the next has lost it.
    list: Option<List>,
    /// The managers that have reported their acceptance, in each view.
    acceptors: [Set; VIEWS as usize],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Source {
    Cut,
    CutOfLaterRun,
    Fence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Page {
    view: u8,
    /// Which of the reader's timestamps it is of.
    attempt: u8,
    /// The timestamp and the writer of the newest version.
    newest: Option<(u8, u8)>,
    tombstone_gc_ts: u8,
    shows_accepted_put: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Reader {
    /// The highest timestamp that had committed when it began.
    must_reach: u8,
    timestamps: [Option<(u8, Source)>; 2],
    pages: [Option<Page>; NODES as usize],
    /// Its revision, and whether it has found the key.
    answer: Option<(u8, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; NODES as usize],
    writers: [Writer; 2],
    sequencer: Sequencer,
    reader: Reader,
    /// What the recovery proposes at its higher ballot.
    recovery: Option<Outcome>,
    has_had_amnesia: bool,
    /// The replicas at which the put's prepare has come after its stamp.
    prepared_late: Set,
    has_two_outcomes: bool,
}

impl State {
    fn replica(&mut self, node: u8) -> &mut Replica {
        &mut self.replicas[usize::from(node)]
    }

    /// Gives nothing unless they all serve the quorum's view.
    fn members_of(&self, quorum: Quorum) -> Option<impl Iterator<Item = Replica> + Clone + use<>> {
        let replicas = self.replicas;
        let members = quorum.members.iter().map(move |node| replicas[usize::from(node)]);
        members.clone().all(|member| member.view == Some(quorum.view)).then_some(members)
    }

    /// The timestamp and the writer of the last commit among `writers` up to `at`.
    fn newest(&self, writers: Set, at: u8) -> Option<(u8, u8)> {
        let commit_of = |writer| Some((self.writers[usize::from(writer)].committed_at()?, writer));
        writers.iter().filter_map(commit_of).filter(|&(stamp, _)| stamp <= at).max()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Lock {
        writer: u8,
        node: u8,
    },
    LockRoot {
        node: u8,
    },
    Stamp {
        writer: u8,
        votes: Quorum,
    },
    /// The stamp reaches a manager that holds these votes, or none.
    Accept {
        node: u8,
        votes: Option<Quorum>,
    },
    Sync {
        node: u8,
    },
    CountAcceptances,
    Promise {
        quorum: Quorum,
    },
    Recover {
        quorum: Quorum,
    },
    Apply {
        writer: u8,
        node: u8,
    },
    SendList,
    TakeList {
        node: u8,
    },
    Cut,
    Fence {
        quorum: Quorum,
    },
    Read {
        node: u8,
        attempt: u8,
    },
    Combine {
        quorum: Quorum,
        attempt: u8,
    },
    HandOff {
        sources: Quorum,
        is_thin: bool,
    },
    Collect {
        node: u8,
    },
    Restart {
        node: u8,
    },
    RestartSequencer {
        is_behind: bool,
    },
    ForgetStamps,
}

impl Stamping {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Keeps the states few, by clearing what no later step can read.
    fn drop_what_cannot_matter(&self, state: &mut State) {
        for txn in state.writers.iter_mut().filter(|txn| txn.proposal.is_some()) {
            txn.grants = Default::default();
        }
        if state.writers[..=usize::from(self.deletion)].iter().any(|txn| txn.proposal.is_none()) {
            return;
        }
        let may_be_copied = self.handoff && state.replicas[0].view == Some(0);
        let may_be_fenced = self.fence && state.reader.timestamps[0].is_none();
        for (node, replica) in (0..).zip(&mut state.replicas) {
            let Replica { view, has_promised, acceptance, applied, floor, .. } = *replica;
            let manager = Replica { view, has_promised, acceptance, ..Replica::default() };
            let is_done = node == UNREAD || state.reader.pages[usize::from(node)].is_some();
            if state.reader.answer.is_some() {
                *replica = manager;
            } else if is_done && !may_be_copied && !may_be_fenced {
                *replica = if self.deletion { Replica { applied, floor, ..manager } } else { manager };
            } else {
                continue;
            }
            state.prepared_late.add(node);
        }
    }
}

impl Model for Stamping {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        (0..NEWCOMER).for_each(|node| state.replica(node).view = Some(0));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let writers = PUT..=u8::from(self.deletion);
        let attempts = 0..state.reader.timestamps.iter().flatten().count() as u8;
        let quorums = || (0..=state.replicas[0].view.unwrap_or_default()).flat_map(Quorum::all_of);
        let is_reading = state.reader.answer.is_none();
        actions.push(CountAcceptances);
        actions.extend([SendList, Cut].into_iter().filter(|_| is_reading));
        if self.amnesia {
            actions.push(ForgetStamps);
            actions.extend([false, true].map(|is_behind| RestartSequencer { is_behind }));
        }
        for node in (0..NODES).filter(|&node| state.replicas[usize::from(node)].view.is_some()) {
            actions
                .extend(writers.clone().flat_map(|writer| [Lock { writer, node }, Apply { writer, node }]));
            actions.extend(quorums().map(Some).chain([None]).map(|votes| Accept { node, votes }));
            actions.push(Sync { node });
            if is_reading && node != UNREAD {
                actions.push(TakeList { node });
                actions.extend(attempts.clone().map(|attempt| Read { node, attempt }));
                actions.extend((self.cover && node == 0).then_some(LockRoot { node }));
            }
            actions.extend(self.deletion.then_some(Collect { node }));
            actions.extend(self.amnesia.then_some(Restart { node }));
        }
        for quorum in quorums() {
            actions.extend(writers.clone().map(|writer| Stamp { writer, votes: quorum }));
            actions.extend(attempts.clone().map(|attempt| Combine { quorum, attempt }));
            actions.extend([Promise { quorum }, Recover { quorum }].into_iter().filter(|_| self.recovery));
            actions.extend(self.fence.then_some(Fence { quorum }));
            if self.handoff && quorum.view == 0 {
                actions.extend([false, true].map(|is_thin| HandOff { sources: quorum, is_thin }));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut next = before.clone();
        let state = &mut next;
        match action {
            Action::Lock { writer, node } => self.lock(state, writer, node),
            Action::LockRoot { node } => commits::lock_root(state, node),
            Action::Stamp { writer, votes } => self.stamp(state, writer, votes),
            Action::Accept { node, votes } => self.accept(state, node, votes),
            Action::Sync { node } => commits::sync(state, node),
            Action::CountAcceptances => self.count_acceptances(state),
            Action::Promise { quorum } => commits::promise(state, quorum),
            Action::Recover { quorum } => commits::recover(state, quorum),
            Action::Apply { writer, node } => commits::apply(state, writer, node),
            Action::SendList => self.send_list(state),
            Action::TakeList { node } => self.take_list(state, node),
            Action::Cut => self.cut(state),
            Action::Fence { quorum } => reads::fence(state, quorum),
            Action::Read { node, attempt } => self.read_page(state, node, attempt),
            Action::Combine { quorum, attempt } => self.combine(state, quorum, attempt),
            Action::HandOff { sources, is_thin } => faults::hand_off(state, sources, is_thin),
            Action::Collect { node } => faults::collect(state, node),
            Action::Restart { node } => faults::restart(state, node),
            Action::RestartSequencer { is_behind } => faults::restart_sequencer(state, is_behind),
            Action::ForgetStamps => faults::forget_stamps(state),
        }?;
        self.drop_what_cannot_matter(&mut next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("ballot 0 has one value", |_, state: &State| {
                let mut accepted = state.replicas.iter().filter_map(|replica| replica.acceptance);
                accepted.all(|it| Some(it.proposal) == state.writers[usize::from(PUT)].proposal)
            }),
            Property::always("a transaction has one outcome", |_, state: &State| !state.has_two_outcomes),
            Property::always("the reader finds the key as of its revision", |_, state: &State| {
                let Some((at, has_found)) = state.reader.answer else { return true };
                let is_there = matches!(state.newest(Set::from_iter([PUT, DELETE]), at), Some((_, PUT)));
                has_found == is_there || state.writers[usize::from(PUT)].outcome.is_none()
            }),
            Property::always("the reader misses no commit from before it began", |_, state: &State| {
                state.reader.answer.is_none_or(|(at, _)| at >= state.reader.must_reach)
            }),
            Property::sometimes("the reader is the first to learn of the commit", |_, state: &State| {
                matches!(state.reader.answer, Some((_, true)))
                    && state.writers[usize::from(PUT)].outcome.is_none()
            }),
        ]
    }
}
