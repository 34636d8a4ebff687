//! A view of three that has ended, and whose members come back on old disks, as in the protocol's `witness/lineage.rs`,
//! `witness/state.rs` and `membership/vouching.rs`.
//!
//! Members have their own witnesses, so it is enough to follow the one in which the two quorums overlap. Its disk may be
//! rolled back at any time and to any time, again and again. The next view replaces a member, so the acceptance counts
//! only once half of the witnesses have said that they know of it, directly or through a helper, or nobody reaches the others.
//! A helper may deliver a milestone at any later time. The one assumption is that witnesses whom nobody reaches are given
//! theirs before they answer again. Run 0 is the one that the view seats.

use stateright::{Model, Property};

use crate::set::Set;
use crate::{demand, majority};

const MEMBERS: u8 = 3;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Witness {
    /// How many each member has outside the view. There is one more node, which a later run may choose in their place.
    #[arg(long, default_value_t = 2)]
    pub witnesses: u8,
    /// How many starts there are in all, each after a reboot.
    #[arg(long, default_value_t = 3)]
    pub starts: u8,
    /// How many milestones are passed in all for the sake of other segments.
    #[arg(long, default_value_t = 2)]
    pub other_milestones: u8,
    // This switch and those below it are explained in lib.rs.
    /// Whether a helper may be asked to pass a milestone on, or the witnesses be given up.
    #[arg(long)]
    pub helper: bool,
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Flaw {
    AcceptanceWithoutMilestone,
    /// A disk takes any milestone for its own whose count it has reached.
    OldCopyGrows,
    /// A witness takes any higher milestone, although the disk has not seen the one that it replaces.
    WitnessForgetsUnasked,
    /// An objecting witness is given a milestone from before the objection, which a copy from that time has too.
    ObjectionIsOverwritten,
    ObjectionIsNotLogged,
    NewWitnessesConfirm,
    MembersAreWitnesses,
    HalfConfirms,
    OneVouchedMemberSuffices,
    /// The proposer hears of an acceptance at once, so the disk may be lost before its witnesses have heard from it.
    LostBeforeTelling,
    /// A disk drops all its witnesses outside the view while they are away.
    SilentWitnessesAreDropped,
    /// The proposer hears of an acceptance once a helper has been asked to pass the milestone on.
    HelperIsNotAwaited,
    /// A witness that was given up comes back, and nobody has kept the milestone for it.
    NoErrand,
    /// A milestone that is passed on replaces only those of its own run.
    ErrandWithoutTrail,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Milestone {
    run: u8,
    count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    has_accepted: bool,
    /// The runs for which it speaks, each with the count that it reached.
    runs: Vec<Milestone>,
    latest: Milestone,
    floor: u8,
    /// Whether a later run has chosen the other node as its witness.
    has_new_witness: bool,
    has_dropped_witnesses: bool,
}

/// The witnesses are all alike, so a helper is asked only once, and only about the first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Helper {
    Unasked,
    /// It has the trail of this disk.
    PassingOn(Disk),
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    disk: Disk,
    backup: Disk,
    run: u8,
    /// Whether a witness has objected in this run.
    is_refuted: bool,
    /// For each witness, what it holds, and what this run takes it to hold.
    held: Vec<Milestone>,
    seen: Vec<Milestone>,
    /// The witnesses that have answered this run directly.
    answered: Set,
    helper: Helper,
    /// The witnesses that neither this member nor any helper could reach.
    given_up: Set,
    /// The disk as it was then.
    errand: Option<Disk>,
    /// The count that the witnesses must reach before this run tells the proposer of its acceptance.
    held_until: Option<u8>,
    /// Whether the proposer has been told, and so the view has ended.
    has_replied: bool,
    other_milestones: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Accept,
    Reply,
    /// The helpers, too, have failed to reach the witnesses that have not confirmed the acceptance.
    GiveUp,
    /// A witness that was given up is back.
    Return {
        witness: u8,
    },
    AskHelper,
    PassOn {
        is_answered: bool,
    },
    DropWitnesses,
    PassMilestone,
    Tell {
        witness: u8,
        is_answered: bool,
    },
    /// The witness answers before it has synced the milestone, and may yet lose it.
    AnswerEarly {
        witness: u8,
    },
    ChooseNewWitness,
    BackUp,
    Reboot,
    RollBack,
}

impl Member {
    fn pass_milestone(&mut self) {
        let disk = &mut self.disk;
        disk.latest = Milestone { run: self.run, count: disk.latest.count.max(disk.floor) + 1 };
        *disk.runs.last_mut().expect("the present run is listed") = disk.latest;
    }

    fn start(&mut self) {
        self.run += 1;
        self.disk.runs.push(Milestone { run: self.run, count: self.disk.latest.count });
        self.seen.fill(self.disk.latest);
        self.answered = Set::default();
        self.is_refuted = false;
        self.held_until = None;
    }
}

impl Witness {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_replace(&self, disk: &Disk) -> bool {
        disk.latest.count > disk.floor || self.has(Flaw::ObjectionIsOverwritten)
    }

    fn pass_on(&self, member: &mut Member, witness: u8, disk: &Disk) -> Milestone {
        let held = member.held[usize::from(witness)];
        let is_passed = held.count <= disk.floor
            || disk.runs.iter().any(|it| it.run == held.run && it.count >= held.count);
        let is_seen = is_passed && self.may_replace(disk) && !self.has(Flaw::ErrandWithoutTrail);
        self.tell(member, witness, disk.latest, is_seen.then_some(held))
    }

    /// Gives what the witness holds afterwards.
    fn tell(
        &self,
        member: &mut Member,
        witness: u8,
        latest: Milestone,
        seen: Option<Milestone>,
    ) -> Milestone {
        let held = &mut member.held[usize::from(witness)];
        let is_seen = seen == Some(*held) || self.has(Flaw::WitnessForgetsUnasked);
        if latest.count > held.count && (latest.run == held.run || is_seen) {
            *held = latest;
        }
        *held
    }

    /// The witnesses that are not known to have a milestone with this count.
    fn unaware(&self, member: &Member, count: u8) -> Vec<u8> {
        (0..self.witnesses).filter(|&witness| member.seen[usize::from(witness)].count < count).collect()
    }

    fn hear(&self, member: &mut Member, witness: u8, held: Milestone) {
        member.seen[usize::from(witness)] = held;
        let disk = &mut member.disk;
        let is_same_run = |it: &Milestone| it.run == held.run || self.has(Flaw::OldCopyGrows);
        if held.count > disk.floor && !disk.runs.iter().any(|it| is_same_run(it) && it.count >= held.count) {
            member.is_refuted = true;
            disk.floor = held.count;
            if !self.has(Flaw::ObjectionIsNotLogged) {
                disk.floor = disk.floor.max(disk.latest.count);
                disk.runs.drain(..disk.runs.len() - 1);
            }
        }
    }

    fn is_vouched(&self, member: &Member) -> bool {
        let mut asked = self.witnesses;
        let mut confirmed = member.answered.iter().filter(|&witness| witness < self.witnesses).count() as u8;
        if self.has(Flaw::NewWitnessesConfirm) && member.disk.has_new_witness {
            (asked, confirmed) = (1, member.answered.has(self.witnesses).into());
        }
        if self.has(Flaw::MembersAreWitnesses) {
            // Their disks are as old as this one.
            (asked, confirmed) = (asked + MEMBERS - 1, confirmed + MEMBERS - 1);
        }
        let is_confirmed = 2 * confirmed + u8::from(self.has(Flaw::HalfConfirms)) > asked
            || member.disk.has_dropped_witnesses;
        member.run == 0 || member.disk.runs[0].run == 0 && !member.is_refuted && is_confirmed
    }

    /// Whether a roll call would choose a view of its own. One of the other two members was away, and is rightly vouched for.
    /// The other accepted the next view too, and is back on an old disk that has been refuted.
    fn roll_call_chooses(&self, member: &Member) -> bool {
        let needed = if self.has(Flaw::OneVouchedMemberSuffices) { 1 } else { majority(MEMBERS) };
        1 + u8::from(self.is_vouched(member)) >= needed && !member.disk.has_accepted
    }
}

impl Model for Witness {
    type State = Member;
    type Action = Step;

    fn init_states(&self) -> Vec<Member> {
        let disk = Disk { runs: vec![Milestone::default()], ..Disk::default() };
        let blank = vec![Milestone::default(); usize::from(self.witnesses) + 1];
        vec![Member {
            backup: disk.clone(),
            disk,
            run: 0,
            is_refuted: false,
            held: blank.clone(),
            seen: blank,
            answered: Set::default(),
            helper: Helper::Unasked,
            given_up: Set::default(),
            errand: None,
            held_until: None,
            has_replied: false,
            other_milestones: 0,
        }]
    }

    fn actions(&self, _: &Member, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([
            Accept,
            Reply,
            GiveUp,
            AskHelper,
            PassMilestone,
            DropWitnesses,
            ChooseNewWitness,
            BackUp,
            Reboot,
            RollBack,
        ]);
        actions.extend([false, true].map(|is_answered| PassOn { is_answered }));
        for witness in 0..=self.witnesses {
            actions.extend([false, true].map(|is_answered| Tell { witness, is_answered }));
            actions.extend([AnswerEarly { witness }, Return { witness }]);
        }
    }

    fn next_state(&self, state: &Member, step: Step) -> Option<Member> {
        if let Step::Tell { witness, .. } | Step::AnswerEarly { witness } = step {
            demand(!state.given_up.has(witness))?;
        }
        let mut next = state.clone();
        let member = &mut next;
        match step {
            Step::Accept => {
                demand(self.is_vouched(member) && !member.has_replied && member.held_until.is_none())?;
                member.disk.has_accepted = true;
                if !self.has(Flaw::AcceptanceWithoutMilestone) {
                    member.pass_milestone();
                }
                member.held_until = Some(member.disk.latest.count);
            }
            Step::Reply => {
                let count = member.held_until.take()?;
                let is_witnessed = 2 * self.unaware(member, count).len() <= usize::from(self.witnesses);
                let is_passed_on = member.helper != Helper::Unasked;
                let is_hasty =
                    self.has(Flaw::LostBeforeTelling) || self.has(Flaw::HelperIsNotAwaited) && is_passed_on;
                demand(is_witnessed || is_hasty)?;
                member.has_replied = true;
            }
            Step::GiveUp => {
                let count = member.held_until.take()?;
                let unaware = self.unaware(member, count);
                demand(self.helper && 2 * unaware.len() > usize::from(self.witnesses))?;
                unaware.into_iter().for_each(|witness| member.given_up.add(witness));
                member.errand = Some(member.disk.clone());
                member.has_replied = true;
            }
            Step::Return { witness } => {
                demand(member.given_up.has(witness))?;
                member.given_up = state.given_up.iter().filter(|&it| it != witness).collect();
                if !self.has(Flaw::NoErrand) {
                    self.pass_on(member, witness, state.errand.as_ref()?);
                }
            }
            Step::AskHelper => {
                demand(self.helper && member.held_until.is_some() && member.helper == Helper::Unasked)?;
                member.helper = Helper::PassingOn(member.disk.clone());
            }
            Step::PassOn { is_answered } => {
                let Helper::PassingOn(disk) = &state.helper else { return None };
                member.helper = Helper::Done;
                let held = self.pass_on(member, 0, disk);
                if is_answered {
                    demand(disk.latest.run == member.run)?;
                    self.hear(member, 0, held);
                }
            }
            Step::DropWitnesses => {
                demand(self.has(Flaw::SilentWitnessesAreDropped))?;
                member.disk.has_dropped_witnesses = true;
            }
            Step::PassMilestone => {
                demand(member.other_milestones < self.other_milestones)?;
                member.other_milestones += 1;
                member.pass_milestone();
            }
            Step::Tell { witness, is_answered } => {
                demand(witness < self.witnesses || member.disk.has_new_witness)?;
                // Nothing else depends on the answers to a run that is continuous.
                demand(member.run > 0 || member.held_until.is_some() || !is_answered)?;
                let seen = self.may_replace(&state.disk).then_some(state.seen[usize::from(witness)]);
                let held = self.tell(member, witness, state.disk.latest, seen);
                if is_answered {
                    member.answered.add(witness);
                    self.hear(member, witness, held);
                }
            }
            Step::AnswerEarly { witness } => {
                let (latest, held) = (member.disk.latest, member.held[usize::from(witness)]);
                demand(witness < self.witnesses || member.disk.has_new_witness)?;
                demand(latest.run != member.run && latest.run == held.run && latest.count > held.count)?;
                member.answered.add(witness);
                self.hear(member, witness, held);
            }
            Step::ChooseNewWitness => {
                demand(member.run > 0 && !member.disk.has_new_witness)?;
                member.disk.has_new_witness = true;
            }
            // A copy that knows of the end does no harm.
            Step::BackUp => member.backup = Some(&member.disk).filter(|disk| !disk.has_accepted)?.clone(),
            Step::Reboot | Step::RollBack => {
                demand(member.run < self.starts)?;
                if step == Step::RollBack {
                    member.disk = member.backup.clone();
                }
                member.start();
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "a view that has ended gets no second successor",
                |model: &Self, member: &Member| !(member.has_replied && model.roll_call_chooses(member)),
            ),
            Property::sometimes(
                "a member is vouched for after two reboots",
                |model: &Self, member: &Member| member.run > 1 && model.is_vouched(member),
            ),
        ]
    }
}
