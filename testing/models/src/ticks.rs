//! A batch takes several revisions with one stamp, which is the last of them, as in `wire/batch.rs` and `replica/stamps.rs`.
//!
//! One clock stands for a segment's majority, which [`crate::stamping`] justifies. A batch of two writes there, and so does another
//! transaction, at the same key or another, with a stamp or without. A reader must find exactly the revisions up to its own.
//! The replica goes by the batch's id and never by its writes, so the segment may as well hold only a cover's root.

use stateright::{Model, Property};

use crate::{demand, read};

const BATCH: usize = 0;
const OTHER: usize = 1;
/// Stamps are even, and all other commits odd.
const TICK: u8 = 2;
const LEAP: u8 = 3;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Ticks {
    // This switch is explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// The earlier revisions may fall on another writer's stamp.
    BatchTakesOneTick,
    ReachBelowCut,
    ReachBelowPassedReader,
    ReachBelowVote,
    /// The revisions follow each other directly, whatever their residues.
    IgnoreResidue,
    /// A reader passes a batch whose stamp is above its own timestamp.
    PassByLastRevision,
    MarkFirstRevision,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    vote: Option<u8>,
    /// While it has its locks, the timestamp below which readers pass it.
    earliest: Option<u8>,
    /// Its first revision and its last.
    revisions: Option<[u8; 2]>,
    is_applied: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    do_conflict: bool,
    is_other_stamped: bool,
    segment_clock: u8,
    sequencer_clock: u8,
    /// The sequencer gives no revision at or below this.
    passed: u8,
    leaps: u8,
    writers: [Writer; 2],
    first_to_lock: Option<usize>,
    read_at: Option<u8>,
    has_asked: bool,
    /// The writers whose versions the reader has looked at.
    found: Option<[bool; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Lock(usize),
    Propose(usize),
    Apply(usize),
    /// The list of stamps that goes with it may be lost.
    Cut {
        has_list: bool,
    },
    Fence,
    /// A client names a revision that lies so far below the sequencer's clock.
    ReadPast(u8),
    /// The replica asks the sequencer about its intents. An acceptance tells it no more than that.
    Ask,
    Read,
    /// The intents are read from a disk, or inherited.
    Restart,
    LeapSegment,
    LeapSequencer,
}

impl Ticks {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn take(&self, state: &mut State, action: Action) -> Option<()> {
        let stamped = [BATCH, OTHER].into_iter().take(1 + usize::from(state.is_other_stamped));
        match action {
            Action::Lock(writer) => {
                let is_free = !state.do_conflict || state.writers[1 - writer].earliest.is_none();
                demand(is_free && state.writers[writer].vote.is_none())?;
                let vote = Some(read(&mut state.segment_clock, 0));
                state.writers[writer] = Writer { vote, earliest: vote, ..Writer::default() };
                state.first_to_lock.get_or_insert(writer);
            }
            Action::Propose(writer) => {
                let Writer { vote, revisions: None, .. } = state.writers[writer] else { return None };
                let has_stamp = writer == BATCH || state.is_other_stamped;
                state.writers[writer].revisions =
                    Some(if has_stamp { self.stamp(state, writer, vote?) } else { [vote? | 1; 2] });
            }
            Action::Apply(writer) => {
                let [first, last] = state.writers[writer].revisions?;
                (state.writers[writer].earliest, state.writers[writer].is_applied) = (None, true);
                let marked = if self.has(Flaw::MarkFirstRevision) { first } else { last };
                state.segment_clock = state.segment_clock.max(marked);
            }
            Action::Cut { has_list } => {
                let at = read(&mut state.sequencer_clock, 0);
                demand(state.read_at.replace(at).is_none())?;
                if !self.has(Flaw::ReachBelowCut) {
                    state.passed = at;
                }
                for writer in stamped.filter(|_| has_list) {
                    if state.writers[writer].revisions.is_none() {
                        state.writers[writer].let_pass_below(at + 1);
                    }
                }
            }
            Action::Fence => {
                demand(state.writers.iter().all(|writer| writer.earliest.is_none()))?;
                demand(state.read_at.replace(state.segment_clock).is_none())?;
            }
            Action::ReadPast(ago) => {
                demand(state.read_at.replace(state.sequencer_clock.checked_sub(ago)?).is_none())?
            }
            Action::Ask => {
                demand(!std::mem::replace(&mut state.has_asked, true))?;
                let asked_at = read(&mut state.segment_clock, state.read_at?);
                state.sequencer_clock = state.sequencer_clock.max(asked_at);
                if !self.has(Flaw::ReachBelowPassedReader) {
                    state.passed = state.passed.max(asked_at);
                }
                let goes_by_last = self.has(Flaw::PassByLastRevision);
                for writer in stamped {
                    let writer = &mut state.writers[writer];
                    writer.let_pass_below(
                        writer.revisions.map_or(asked_at, |it| it[usize::from(goes_by_last)]),
                    );
                }
            }
            Action::Read => {
                let at = state.read_at?;
                demand(
                    state.found.is_none()
                        && state.writers.iter().all(|it| it.earliest.is_none_or(|it| it > at)),
                )?;
                state.segment_clock = state.segment_clock.max(at);
                state.found = Some(state.writers.map(|writer| writer.is_applied));
            }
            Action::Restart => state.writers.iter_mut().for_each(|it| it.earliest = it.earliest.map(|_| 0)),
            Action::LeapSegment | Action::LeapSequencer => {
                demand(state.leaps < 3)?;
                state.leaps += 1;
                *(if action == Action::LeapSegment {
                    &mut state.segment_clock
                } else {
                    &mut state.sequencer_clock
                }) += LEAP;
            }
        }
        Some(())
    }

    fn stamp(&self, state: &mut State, writer: usize, vote: u8) -> [u8; 2] {
        let span = match writer {
            OTHER => 0,
            _ if self.has(Flaw::IgnoreResidue) => 1,
            _ => TICK,
        };
        let above = if self.has(Flaw::ReachBelowVote) { state.passed } else { state.passed.max(vote) };
        let last = read(&mut state.sequencer_clock, vote.max(above + span)).next_multiple_of(TICK);
        state.sequencer_clock = last;
        if !self.has(Flaw::BatchTakesOneTick) {
            state.passed = last;
        }
        [last - span, last]
    }
}

impl Writer {
    fn let_pass_below(&mut self, at: u8) {
        self.earliest = self.earliest.map(|earliest| earliest.max(at));
    }
}

impl State {
    fn revisions(&self) -> Option<[[u8; 2]; 2]> {
        Some([self.writers[BATCH].revisions?, self.writers[OTHER].revisions?])
    }
}

impl Model for Ticks {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let cases = [(false, false), (false, true), (true, false), (true, true)];
        cases
            .map(|(do_conflict, is_other_stamped)| State {
                do_conflict,
                is_other_stamped,
                ..State::default()
            })
            .into()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(
            [BATCH, OTHER].into_iter().flat_map(|writer| [Lock(writer), Propose(writer), Apply(writer)]),
        );
        actions.extend([Cut { has_list: false }, Cut { has_list: true }, Fence, Ask, Read, Restart]);
        actions.extend((0..=TICK).map(ReadPast).chain([LeapSegment, LeapSequencer]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("two transactions share no revision", |_, state: &State| {
                state.revisions().is_none_or(|[batch, [other, _]]| !batch.contains(&other))
            }),
            Property::always("a key's revisions rise", |_, state: &State| {
                let order = state.revisions().zip(state.first_to_lock).filter(|_| state.do_conflict);
                order.is_none_or(|(revisions, first)| revisions[first][1] < revisions[1 - first][0])
            }),
            Property::always("the reader finds every revision up to its own", |_, state: &State| {
                let missed =
                    state.writers.iter().zip(state.found.unwrap_or([true; 2])).filter(|(_, found)| !found);
                missed
                    .filter_map(|(writer, _)| writer.revisions)
                    .all(|[first, _]| Some(first) > state.read_at)
            }),
            Property::sometimes("the reader finds half of the batch", |_, state: &State| {
                state.found.is_some()
                    && state.writers[BATCH].revisions.map(|[first, _]| first) == state.read_at
            }),
        ]
    }
}
