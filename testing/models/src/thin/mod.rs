//! One key in a group whose silent members are replaced by thin voters, as `docs/design/membership.md` describes.
//!
//! A thin member copies only the writes above a timestamp, its base, before it votes. The base is one that a
//! majority of the other seats have resolved, so the older writes are on a majority without it. Its own resolved
//! and tombstone GC timestamps stay at zero, so everyone else can treat it as a voter that lags. It may later add the
//! older writes to its copy while it votes, and is then called full.
//!
//! Seals and the choice of a view are left to [`handover`](crate::handover) and [`choice`](crate::choice), so here
//! all nodes share one view. Nodes have no names, and spares never run out. Only the writes are counted: there is
//! no limit to the changes of view, restarts and deaths, as long as at most a minority has failed at one time.

mod catch_up;
mod disk;
mod healing;
mod reads;
mod steps;

use disk::Disk;
use stateright::{Model, Property};

use crate::set::Set;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Thin {
    #[arg(long, default_value_t = 3)]
    pub members: u8,
    /// They create and delete the key in turn.
    #[arg(long, default_value_t = 2)]
    pub writes: u8,
    /// How many disks may be old or dead at one time. The promises allow a minority.
    #[arg(long, default_value_t = 1)]
    pub failures: u8,
    // This switch and those below it are explained in lib.rs.
    /// Whether members may restart on intact disks.
    #[arg(long)]
    pub restarts: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// A thin seat vouches for its own base, so most of the seats can become thin.
    ThinSeatsVouch,
    EvictedMemberVouches,
    LearnersVouch,
    /// The base is the lowest resolved timestamp of the full members that answer, however few they are.
    BaseIgnoresSilentMembers,
    /// The members that stay do not assume that every key was written when a thin member is seated.
    OnlyLockedWritesAreNoted,
    /// In this one and the next two, a thin member gives its base as its resolved timestamp.
    ResolvedInPulls,
    ResolvedInPointReads,
    ResolvedInPages,
    /// A thin member gives its base as its tombstone GC timestamp when it grants a lock.
    CollectedUpToBase,
    ThinIsNoSource,
    PullsFromBaseOnly,
    ClearsAtEveryCatchUp,
    NeverClears,
    TakesLateWritesBelowBase,
    FillClearsFirst,
    /// A thin copy keeps its cursor although it takes rows from a source that has resolved less.
    FillKeepsCursor,
    /// A full copy is added to a thin one that has missed a collected tombstone.
    FillsStaleCopy,
    /// A learner in a full seat catches up on a thin disk without filling it.
    ThinDiskPassesAsFull,
    CollectsWhileThin,
    EvictedHolderLetsGo,
}

/// Write `t` commits at timestamp `t`. The odd ones create the key, and the even ones delete it.
type Timestamp = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Health {
    #[default]
    Intact,
    /// Its disk was replaced by an old copy, and it has not caught up since. No rule may look at this.
    Old,
    Dead,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    disk: Disk,
    /// For a predecessor, whether it may still stand for its seat as a source.
    votes: bool,
    /// Whether it has locked the last write, or has assumed since then that every key was written. If not, it may
    /// tell a reader that it has nothing new without looking, as in `replica/reads/recent_writes.rs`.
    has_noted_write: bool,
    health: Health,
}

/// What the view says of a thin seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct ThinSeat {
    base: Timestamp,
    /// The disk of the last full member, if that was sound when it was evicted.
    holder: Option<Disk>,
    /// Not in the view. It only tells which old copies of the member's disk there can be.
    seated_at: Timestamp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    member: Node,
    thin: Option<ThinSeat>,
    /// Whom the member relieves, until it has caught up.
    predecessor: Option<Node>,
    /// The highest resolved timestamp that the member has reported as a full voter. Stewards remember it.
    reported: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Kept sorted, since it makes no difference who is who. An action names a place in this order.
    seats: Vec<Seat>,
    /// The timestamp of the last write, which has been acknowledged.
    now: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sources {
    /// A majority of the seats. The learner's own stands for its predecessor.
    Voters(Set),
    /// Everyone who is alive. To leave out the dead takes an operator.
    RollCall,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write {
        voters: Set,
    },
    AntiEntropy {
        seat: u8,
        voters: Set,
    },
    CollectTombstones {
        seat: u8,
    },
    SeatThin {
        seat: u8,
        base: Timestamp,
    },
    /// A spare, or the evicted holder, has copied the bulk from `source` and takes the seat.
    SeatFull {
        seat: u8,
        source: u8,
        is_holder: bool,
    },
    /// A catch-up that gets no further than to clear the learner's range.
    Clear {
        seat: u8,
        sources: Sources,
    },
    CatchUp {
        seat: u8,
        sources: Sources,
    },
    /// A thin voter adds the rows of `source` to its copy. It may be interrupted before the copy counts as full.
    Fill {
        seat: u8,
        source: u8,
        ends: bool,
    },
    /// A view no longer calls the seat thin.
    CallFull {
        seat: u8,
    },
    /// The decision of an earlier write reaches a thin member.
    LateWrite {
        seat: u8,
        version: Timestamp,
    },
    Restart {
        seat: u8,
    },
    RollBack {
        seat: u8,
        is_predecessor: bool,
        to: Disk,
    },
    Die {
        seat: u8,
        is_predecessor: bool,
    },
}

impl Model for Thin {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let member = Node {
            disk: Disk { is_complete: true, ..Disk::EMPTY },
            votes: true,
            has_noted_write: true,
            health: Health::Intact,
        };
        let seat = Seat { member, reported: Some(0), ..Seat::default() };
        vec![State { seats: vec![seat; self.members.into()], now: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.now < self.writes {
            actions.extend(state.majorities().map(|voters| Action::Write { voters }));
        }
        for seat in state.places() {
            // Equal seats have the same futures.
            if seat == 0 || state.seat(seat) != state.seat(seat - 1) {
                self.list_maintenance(state, seat, actions);
                self.list_faults(state, seat, actions);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, action)?;
        self.hear_heartbeats(&mut next);
        next.seats.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every point read is right", Self::point_reads_are_right),
            Property::always("every page is right", Self::pages_are_right),
            Property::always("a create-if-absent finds the key if it exists", Self::locks_are_right),
            Property::always("no voter has a key whose tombstone is gone", |_: &Self, state: &State| {
                state.voters().iter().all(|seat| !state.disk(seat).has_key_below(state.collected()))
            }),
            Property::always(
                "no thin copy has passed the deletion of a key that it holds",
                |_: &Self, state: &State| {
                    state.nodes().all(|node| !node.disk.has_key_below(node.disk.copied.unwrap_or(0)))
                },
            ),
            Property::always(
                "an evicted holder can return without a bulk copy",
                |_: &Self, state: &State| {
                    let mut holders = state.seats.iter().filter_map(|seat| seat.thin?.holder);
                    holders.all(|disk| disk.is_whole && disk.resolved >= state.collected())
                },
            ),
            Property::always("the group can become full again, with the last write", Self::can_heal),
            Property::sometimes(
                "the most thin members vote without the key",
                |model: &Self, state: &State| {
                    let lacks_key = |seat: &&Seat| {
                        seat.thin.is_some() && seat.member.votes && seat.member.disk.row.is_none()
                    };
                    state.now == 1
                        && state.seats.iter().filter(lacks_key).count()
                            == usize::from(crate::minority(model.members))
                },
            ),
        ]
    }
}

impl Thin {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl State {
    fn places(&self) -> std::ops::Range<u8> {
        0..self.seats.len() as u8
    }

    fn seat(&self, seat: u8) -> &Seat {
        &self.seats[usize::from(seat)]
    }

    fn seat_mut(&mut self, seat: u8) -> &mut Seat {
        &mut self.seats[usize::from(seat)]
    }

    fn disk(&self, seat: u8) -> Disk {
        self.seat(seat).member.disk
    }

    fn majority(&self) -> u8 {
        crate::majority(self.places().end)
    }

    fn voters(&self) -> Set {
        self.places().filter(|&seat| self.seat(seat).member.votes).collect()
    }

    fn majorities_within(&self, seats: Set) -> impl Iterator<Item = Set> + use<> {
        let majority = self.majority();
        Set::all_within(self.places().end)
            .filter(move |set| set.count() == majority && set.union(seats) == seats)
    }

    fn majorities(&self) -> impl Iterator<Item = Set> + use<> {
        self.majorities_within(self.voters())
    }

    /// The members and their predecessors.
    fn nodes(&self) -> impl Iterator<Item = Node> {
        self.seats.iter().flat_map(|seat| [Some(seat.member), seat.predecessor]).flatten()
    }

    /// The highest tombstone GC timestamp of any member.
    fn collected(&self) -> Timestamp {
        self.seats.iter().map(|seat| seat.member.disk.collected).max().unwrap_or(0)
    }
}
