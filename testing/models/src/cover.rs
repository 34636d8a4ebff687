//! One cover from its beginning to its end, with one writer and one reader.
//!
//! The root's segment and a far segment have three replicas each, which adopt a chosen view whenever they like. The writer
//! writes in the far segment. The reader asks only the root's, and takes its timestamp in the quiet way. Whatever it
//! reads afterwards is read at that timestamp, so only the order of the two timestamps matters.

use stateright::{Model, Property};

use crate::demand;

const REPLICAS: u8 = 3;
const MAJORITY: usize = 2;
/// A clock that runs ahead. The reader's may, and so may those of other segments that the writer touches.
const FAST: u8 = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Cover {
    // This switch and those below it are explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    PrepareWithoutRoot,
    ReadWhileOpening,
    OpenOnChosenView,
    OpenWithoutDraining,
    OpenWithoutFloor,
    UnlistOnChosenView,
    UnlistWithoutFloor,
    /// The other segment gives the cover up by itself, as it would have to while the root is silent.
    UnlistWithoutRoot,
    /// It does the same, and from then on refuses the pages of all timestamps that its clocks have not reached.
    UnlistAndRefuseLaterPages,
}

/// A segment's views, in their order. Only the root's has one in which the cover is open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum View {
    #[default]
    Before,
    Listed,
    Open,
    After,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    Root,
    Far,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    view: View,
    clock: u8,
    has_intent: bool,
    /// Whether it has applied the write since the reader began.
    is_disturbed: bool,
    /// Whether it has granted the writer's lock in the view whose grants are being counted.
    has_granted: bool,
    /// Whether it has reported its clock: for the opening in the far segment, and for the unlisting in the root's.
    has_reported: bool,
    has_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Segment {
    chosen: View,
    clock_floor: u8,
    replicas: [Replica; REPLICAS as usize],
    grants_are_of: View,
    highest_report: u8,
}

impl Segment {
    fn has_majority(&self, counts: impl Fn(&Replica) -> bool) -> bool {
        self.replicas.iter().filter(|replica| counts(replica)).count() >= MAJORITY
    }

    fn is_locked(&self) -> bool {
        self.has_majority(|replica| replica.has_granted)
    }

    fn has_reported(&self) -> bool {
        self.has_majority(|replica| replica.has_reported)
    }

    /// States that differ only in what no longer matters should count as one.
    fn forget_reports(&mut self) {
        self.highest_report = 0;
        self.replicas.iter_mut().for_each(|replica| replica.has_reported = false);
    }

    fn forget_grants(&mut self) {
        self.grants_are_of = View::Before;
        self.replicas.iter_mut().for_each(|replica| replica.has_granted = false);
    }

    fn has_confirmed(&self) -> bool {
        self.has_majority(|replica| replica.has_confirmed)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    locks_root: bool,
    timestamp: u8,
    has_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reader {
    view: View,
    timestamp: u8,
    /// The writer was acknowledged before the first page began.
    must_show: bool,
    /// The writer lacked some lock when the first page ended.
    must_hide: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    segments: [Segment; 2],
    writer: Option<Writer>,
    reader: Option<Reader>,
    refuses_pages_above: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    List(Place),
    Open,
    Close,
    Unlist,
    Adopt(Place, u8),
    Report(Place, u8),
    BeginWrite { locks_root: bool },
    Lock(Place, u8),
    Commit { other_proposal: u8 },
    Apply(Place, u8),
    BeginRead { clock: u8 },
    Confirm(u8),
}

impl State {
    fn has_all_locks(&self) -> bool {
        let is_locked = |place: Place| self.segments[place as usize].is_locked();
        self.writer.is_some_and(|writer| {
            writer.has_committed || is_locked(Place::Far) && (!writer.locks_root || is_locked(Place::Root))
        })
    }

    /// The reader and the writer, once both have their timestamps for good.
    fn outcome(&self) -> Option<(Reader, Writer)> {
        let reader = self.reader.filter(|_| self.segments[Place::Root as usize].has_confirmed())?;
        demand(self.refuses_pages_above.is_none_or(|highest| reader.timestamp <= highest))?;
        Some((reader, self.writer.filter(|writer| writer.has_committed)?))
    }
}

impl Cover {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn change_view(&self, state: &mut State, action: Action) -> Option<()> {
        let [root, far] = &mut state.segments;
        match action {
            Action::List(Place::Root) if root.chosen == View::Before => root.chosen = View::Listed,
            Action::List(Place::Far) if far.chosen == View::Before && root.chosen > View::Before => {
                far.chosen = View::Listed
            }
            Action::Open if root.chosen == View::Listed && far.has_reported() => {
                root.chosen = View::Open;
                root.clock_floor = if self.has(Flaw::OpenWithoutFloor) { 0 } else { far.highest_report };
                far.forget_reports();
            }
            // A cover may be closed before it has opened, but no reader can tell that from one that never began.
            Action::Close if root.chosen == View::Open => root.chosen = View::After,
            Action::Unlist if far.chosen == View::Listed && root.has_reported() => {
                far.chosen = View::After;
                far.clock_floor = if self.has(Flaw::UnlistWithoutFloor) { 0 } else { root.highest_report };
                root.forget_reports();
            }
            Action::Unlist
                if far.chosen == View::Listed
                    && root.chosen == View::Open
                    && (self.has(Flaw::UnlistWithoutRoot) || self.has(Flaw::UnlistAndRefuseLaterPages)) =>
            {
                far.chosen = View::After;
                if self.has(Flaw::UnlistAndRefuseLaterPages) {
                    state.refuses_pages_above = far.replicas.iter().map(|replica| replica.clock).min();
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn report(&self, state: &mut State, place: Place, index: u8) -> Option<()> {
        // The reports are for the other segment's next view.
        let [root, far] = &mut state.segments;
        let (segment, other) = if place == Place::Root { (root, far) } else { (far, root) };
        demand(other.chosen == View::Listed)?;
        let replica = segment.replicas[usize::from(index)];
        let (needed, shortcut) = match place {
            Place::Far => (View::Listed, Flaw::OpenOnChosenView),
            Place::Root => (View::After, Flaw::UnlistOnChosenView),
        };
        demand(!segment.has_reported())?;
        demand(needed == if self.has(shortcut) { segment.chosen } else { replica.view })?;
        demand(place == Place::Root || !replica.has_intent || self.has(Flaw::OpenWithoutDraining))?;
        segment.replicas[usize::from(index)].has_reported = true;
        segment.highest_report = segment.highest_report.max(replica.clock);
        Some(())
    }

    /// A grant in a later view begins the count again, as when the coordinator follows a change of view.
    fn lock(&self, state: &mut State, place: Place, index: u8) -> Option<()> {
        let writer = state.writer.as_mut().filter(|writer| !writer.has_committed)?;
        let segment = &mut state.segments[place as usize];
        let replica = segment.replicas[usize::from(index)];
        let may_lock = match place {
            Place::Root => writer.locks_root,
            Place::Far => {
                writer.locks_root || replica.view != View::Listed || self.has(Flaw::PrepareWithoutRoot)
            }
        };
        demand(may_lock && !segment.is_locked() && replica.view >= segment.grants_are_of)?;
        if replica.view > segment.grants_are_of {
            segment.forget_grants();
            segment.grants_are_of = replica.view;
        }
        segment.replicas[usize::from(index)] = Replica { has_intent: true, has_granted: true, ..replica };
        writer.timestamp = writer.timestamp.max(replica.clock + 1);
        Some(())
    }

    fn begin_read(&self, state: &mut State, clock: u8) -> Option<()> {
        let root = &state.segments[Place::Root as usize];
        let view = if self.has(Flaw::ReadWhileOpening) { View::Listed } else { View::Open };
        demand(state.reader.is_none() && root.chosen >= view)?;
        // The reader has heard each replica's clock. One that it has not would only report more writers.
        let heard = root.replicas.iter().map(|replica| replica.clock);
        state.reader = Some(Reader {
            view,
            timestamp: heard.fold(clock.max(root.clock_floor), u8::max),
            must_show: state.writer.is_some_and(|writer| writer.has_committed),
            must_hide: false,
        });
        Some(())
    }

    fn confirm(&self, state: &mut State, index: u8) -> Option<()> {
        let has_all_locks = state.has_all_locks();
        demand(!state.segments[Place::Root as usize].has_confirmed())?;
        let reader = state.reader.as_mut()?;
        let replica = &mut state.segments[Place::Root as usize].replicas[usize::from(index)];
        demand(replica.view == reader.view && !replica.has_intent && !replica.is_disturbed)?;
        replica.clock = replica.clock.max(reader.timestamp);
        replica.has_confirmed = true;
        reader.must_hide = !has_all_locks;
        Some(())
    }
}

impl Model for Cover {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            Open,
            Close,
            Unlist,
            BeginWrite { locks_root: false },
            BeginWrite { locks_root: true },
        ]);
        for clock in [0, FAST] {
            actions.extend([Commit { other_proposal: clock }, BeginRead { clock }]);
        }
        for place in [Place::Root, Place::Far] {
            actions.push(List(place));
            for index in 0..REPLICAS {
                actions.extend([
                    Adopt(place, index),
                    Report(place, index),
                    Lock(place, index),
                    Apply(place, index),
                ]);
            }
        }
        actions.extend((0..REPLICAS).map(Confirm));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::List(_) | Action::Open | Action::Close | Action::Unlist => {
                self.change_view(&mut next, action)?
            }
            Action::Adopt(place, index) => {
                let segment = &mut next.segments[place as usize];
                let replica = &mut segment.replicas[usize::from(index)];
                replica.view = segment.chosen;
                replica.clock = replica.clock.max(segment.clock_floor);
            }
            Action::Report(place, index) => self.report(&mut next, place, index)?,
            Action::BeginWrite { locks_root } => {
                demand(state.writer.is_none())?;
                next.writer = Some(Writer { locks_root, ..Writer::default() });
            }
            Action::Lock(place, index) => self.lock(&mut next, place, index)?,
            Action::Commit { other_proposal } => {
                let writer =
                    next.writer.as_mut().filter(|writer| !writer.has_committed && state.has_all_locks())?;
                writer.timestamp = writer.timestamp.max(other_proposal);
                writer.has_committed = true;
                next.segments.iter_mut().for_each(Segment::forget_grants);
            }
            Action::Apply(place, index) => {
                let writer = state.writer.filter(|writer| writer.has_committed)?;
                let replica = &mut next.segments[place as usize].replicas[usize::from(index)];
                demand(replica.has_intent)?;
                replica.has_intent = false;
                replica.clock = replica.clock.max(writer.timestamp);
                replica.is_disturbed = place == Place::Root && state.reader.is_some();
            }
            Action::BeginRead { clock } => self.begin_read(&mut next, clock)?,
            Action::Confirm(index) => self.confirm(&mut next, index)?,
        }
        // The replicas of a segment are interchangeable, and sorting them leaves far fewer states.
        next.segments.iter_mut().for_each(|segment| segment.replicas.sort());
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a page shows a write that was acknowledged before it", |_, state: &State| {
                state
                    .outcome()
                    .is_none_or(|(reader, writer)| !reader.must_show || writer.timestamp <= reader.timestamp)
            }),
            Property::always("later pages hide a write that came after the first", |_, state: &State| {
                state
                    .outcome()
                    .is_none_or(|(reader, writer)| !reader.must_hide || writer.timestamp > reader.timestamp)
            }),
            Property::sometimes("a page shows a write from before the cover", |_, state: &State| {
                state.outcome().is_some_and(|(reader, writer)| reader.must_show && !writer.locks_root)
            }),
            Property::sometimes("a write follows a page without the root", |_, state: &State| {
                state.outcome().is_some_and(|(reader, writer)| reader.must_hide && !writer.locks_root)
            }),
        ]
    }
}
