//! Members that are restored to a view which has ended, as in the protocol's `replica/outliving.rs` and
//! `membership/comparison.rs`.
//!
//! The view has three members. One write is tried before it ends, and another by those that wake with their memory. Each of them
//! meets the real line alone, and compares its newest version and the votes that it has accepted. Splits are left out, and so
//! is a group that cannot answer without the member.

use stateright::{Model, Property};

use crate::demand;
use crate::set::Set;

const MEMBERS: u8 = 3;
const MAJORITY: u8 = 2;
/// The two writes, in the order of their timestamps.
const REAL: u8 = 0;
const WOKEN: u8 = 1;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Waking {
    // This switch and those below it are explained in lib.rs.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    /// A forgotten promise is enough to hold out.
    NothingIsCompared,
    RebootedMembersGiveWay,
    MembersThatRememberGiveWay,
    RoundsSuffice,
    VotesAreIgnored,
    OldDisksCountAllVotes,
    CollectedIsPresent,
    CollectedIsAbsent,
    UnresolvedIsAbsent,
    OnePromiserIsNamed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    accepted: Set,
    versions: Set,
    has_promised: bool,
    /// It has promised another ballot with as high a round.
    has_tried: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Run {
    #[default]
    Real,
    Woken,
    Rebooted,
    GaveWay,
    HoldsOut,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    disk: Disk,
    snapshot: Option<Disk>,
    run: Run,
}

/// How much the real line's copies show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum History {
    #[default]
    Unresolved,
    Whole,
    Collected,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Group {
    members: [Member; MEMBERS as usize],
    /// Empty until the view has ended.
    promisers: Set,
    is_committed: bool,
    history: History,
    /// Whether the woken write has a timestamp above the promises. The ring's time stands still in a snapshot.
    seems_late: bool,
    /// What the properties make exceptions for.
    has_woken: bool,
    has_rebooted: bool,
    has_snapshot_in_mid_change: bool,
    has_entered_next_view: bool,
    has_met_undecided: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Accept(u8),
    Apply(u8),
    Promise(u8),
    Snapshot(u8),
    /// The line commits the real write if that was chosen, and may do so if anybody has accepted it.
    End {
        commits: bool,
        seems_late: bool,
    },
    Age,
    Restore {
        member: u8,
        with_memory: bool,
    },
    Reboot(u8),
    /// `is_next` is whether it meets the very next view, and that still counts on its copy.
    Meet {
        member: u8,
        is_next: bool,
    },
}

impl Group {
    fn has_ended(&self) -> bool {
        self.promisers.count() > 0
    }

    fn acceptors(&self, write: u8) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.disk.accepted.has(write))
    }

    fn is_chosen(&self, write: u8) -> bool {
        self.acceptors(write).count() >= MAJORITY.into()
    }

    fn has_lost_write(&self) -> bool {
        self.is_chosen(WOKEN) && self.acceptors(WOKEN).all(|member| member.run == Run::GaveWay)
    }

    fn is_alarmed(&self) -> bool {
        self.members.iter().any(|member| member.run == Run::HoldsOut)
    }
}

impl Waking {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Gives nothing while the member has to wait.
    fn holds_out(&self, group: &Group, index: u8, is_next: bool) -> Option<bool> {
        let Member { disk, run, .. } = group.members[usize::from(index)];
        let has_forgotten = !(disk.has_promised || disk.has_tried && self.has(Flaw::RoundsSuffice));
        let has_old_memory = has_forgotten && run == Run::Woken;
        let is_suspect = match has_forgotten {
            true => run == Run::Woken || !self.has(Flaw::RebootedMembersGiveWay),
            false => !is_next && !self.has(Flaw::MembersThatRememberGiveWay),
        };
        if !group.promisers.has(index) || !is_suspect {
            return Some(false);
        }
        if has_old_memory && self.has(Flaw::NothingIsCompared) {
            return Some(true);
        }
        let counts = |&write: &u8| {
            let is_late = write == WOKEN && group.seems_late || self.has(Flaw::OldDisksCountAllVotes);
            !self.has(Flaw::VotesAreIgnored) && (has_old_memory || has_forgotten && is_late)
        };
        let is_lacking = |write| match group.history {
            History::Unresolved => self.has(Flaw::UnresolvedIsAbsent).then_some(true),
            History::Whole => Some(write == WOKEN || !group.is_committed),
            History::Collected => Some(
                self.has(Flaw::CollectedIsAbsent) || has_old_memory && !self.has(Flaw::CollectedIsPresent),
            ),
        };
        let mut asked = disk.accepted.iter().filter(counts).chain(disk.versions.iter().max());
        asked.try_fold(false, |holds_out, write| Some(holds_out | is_lacking(write)?))
    }
}

impl Model for Waking {
    type State = Group;
    type Action = Step;

    fn init_states(&self) -> Vec<Group> {
        vec![Group::default()]
    }

    fn actions(&self, _: &Group, actions: &mut Vec<Step>) {
        use Step::*;
        actions.push(Age);
        for commits in [false, true] {
            actions.extend([false, true].map(|seems_late| End { commits, seems_late }));
        }
        for member in 0..MEMBERS {
            actions.extend([
                Accept(member),
                Apply(member),
                Promise(member),
                Snapshot(member),
                Reboot(member),
            ]);
            for choice in [false, true] {
                actions.extend([Restore { member, with_memory: choice }, Meet { member, is_next: choice }]);
            }
        }
    }

    fn next_state(&self, group: &Group, step: Step) -> Option<Group> {
        let mut next = group.clone();
        let (write, serving) = if group.has_ended() { (WOKEN, Run::Woken) } else { (REAL, Run::Real) };
        let in_run = |index: u8, run| {
            demand(group.members[usize::from(index)].run == run).map(|()| usize::from(index))
        };
        match step {
            Step::Accept(member) => next.members[in_run(member, serving)?].disk.accepted.add(write),
            Step::Apply(member) => {
                demand(group.is_chosen(write))?;
                next.members[in_run(member, serving)?].disk.versions.add(write);
            }
            Step::Promise(member) => {
                // Only that flaw looks at other ballots, and only the first members are named.
                demand(member < MAJORITY && (!group.has_ended() || self.has(Flaw::RoundsSuffice)))?;
                let disk = &mut next.members[in_run(member, serving)?].disk;
                *(if group.has_ended() { &mut disk.has_tried } else { &mut disk.has_promised }) = true;
            }
            Step::Snapshot(member) => {
                let member = &mut next.members[usize::from(member)];
                demand(!group.has_ended() && member.snapshot.is_none())?;
                member.snapshot = Some(member.disk);
            }
            Step::End { commits, seems_late } => {
                let named = if self.has(Flaw::OnePromiserIsNamed) { 1 } else { MAJORITY };
                next.promisers = (0..named).collect();
                demand(
                    !group.has_ended()
                        && next.promisers.iter().all(|it| group.members[usize::from(it)].disk.has_promised),
                )?;
                demand(if commits { group.acceptors(REAL).count() > 0 } else { !group.is_chosen(REAL) })?;
                (next.is_committed, next.seems_late) = (commits, seems_late);
                next.members.iter_mut().for_each(|member| member.disk = Disk::default());
            }
            Step::Age => {
                demand(group.has_ended())?;
                next.history =
                    if group.history == History::Unresolved { History::Whole } else { History::Collected };
            }
            Step::Restore { member, with_memory } => {
                demand(group.has_ended())?;
                let member = &mut next.members[in_run(member, Run::Real)?];
                member.disk = member.snapshot.take()?;
                member.run = if with_memory { Run::Woken } else { Run::Rebooted };
                next.has_woken |= with_memory;
                next.has_snapshot_in_mid_change |= member.disk.has_promised;
            }
            Step::Reboot(member) => {
                next.members[in_run(member, Run::Woken)?].run = Run::Rebooted;
                next.has_rebooted = true;
            }
            Step::Meet { member, is_next } => {
                let holds_out = self.holds_out(group, member, is_next)?;
                let member =
                    &mut next.members[in_run(member, Run::Woken).or(in_run(member, Run::Rebooted))?];
                member.run = if holds_out { Run::HoldsOut } else { Run::GaveWay };
                next.has_entered_next_view |= is_next && member.disk.has_promised;
                next.has_met_undecided |= member.disk.accepted.has(WOKEN) && !member.disk.versions.has(WOKEN);
            }
        }
        // Of a copy that has gone, only its part in the woken write still matters.
        for Member { disk, .. } in next.members.iter_mut().filter(|member| member.run == Run::GaveWay) {
            *disk = Disk {
                accepted: disk.accepted.iter().filter(|&it| it == WOKEN).collect(),
                ..Disk::default()
            };
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "members that are not rebooted keep a write, whatever has been collected",
                |_, group: &Group| {
                    !group.has_lost_write() || group.has_rebooted || group.has_snapshot_in_mid_change
                },
            ),
            Property::always(
                "members that have stored a write keep it, while the history would show it",
                |_, group: &Group| {
                    !group.has_lost_write()
                        || group.history == History::Collected
                        || group.has_met_undecided
                        || group.has_snapshot_in_mid_change && group.has_entered_next_view
                },
            ),
            Property::always(
                "so do those that have only accepted it, if it is later than their promises",
                |_, group: &Group| {
                    !group.has_lost_write()
                        || group.history == History::Collected
                        || !group.seems_late
                        || group.has_snapshot_in_mid_change
                },
            ),
            Property::always(
                "disks that are restored without their memory raise no alarm",
                |_, group: &Group| group.has_woken || !group.is_alarmed(),
            ),
            Property::always(
                "nor does a member whose votes and versions are all in the history",
                |_, group: &Group| {
                    let is_in_history =
                        |write| write == REAL && group.is_committed && group.history != History::Collected;
                    let has_cause =
                        |Disk { accepted, versions, .. }| !accepted.union(versions).iter().all(is_in_history);
                    group.members.iter().all(|member| member.run != Run::HoldsOut || has_cause(member.disk))
                },
            ),
            Property::sometimes("a rebooted member holds out", |_, group: &Group| {
                group.has_rebooted && group.is_alarmed()
            }),
        ]
    }
}
