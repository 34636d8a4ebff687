//! From whom a learner must catch up before it may vote.
//!
//! The sources are a majority of voters, and the learner's predecessor may stand in for the learner's own seat.
//! Failing that, the learner takes a *roll call*: it needs an answer for every seat, since any minority of the disks
//! may be old copies.

use std::time::Duration;

use crate::replica::participant::CEILING_STEP;
use crate::types::{NodeId, Sender, Timestamp};
use crate::wire::{Member, Origin, SourceStatus, View};

/// Enough replicas to know, between them, all that any majority has ever logged. Only [`choose_sources`] makes one.
#[derive(Debug)]
pub(crate) struct Sources {
    statuses: Vec<(Sender, SourceStatus)>,
    is_roll_call: bool,
}

impl Sources {
    pub fn iter(&self) -> impl Iterator<Item = &(Sender, SourceStatus)> {
        self.statuses.iter()
    }

    /// How long it takes until `now` has passed the ceilings of the sources that have restarted. Any lead beyond a
    /// ceiling's step only shows that this node's clock is behind.
    pub fn until_ceilings(&self, now: Timestamp) -> Duration {
        let restarted = self.iter().filter(|(_, status)| !status.caught_up_this_run);
        let ceiling = restarted.map(|(_, status)| status.clock).max().unwrap_or_default();
        Duration::from_micros(ceiling.0.saturating_sub(now.0)).min(CEILING_STEP)
    }

    pub fn is_roll_call(&self) -> bool {
        self.is_roll_call
    }
}

#[derive(Debug)]
pub(crate) enum SourceChoice {
    Found(Sources),
    TooFewAnswers,
    /// Everyone has answered, and most of the disks are from before they held their seats.
    Outdated,
}

/// `needed` is a majority of the view, unless a bug is planted.
pub(crate) fn choose_sources(
    view: &View,
    me: NodeId,
    statuses: Vec<(Sender, SourceStatus)>,
    needed: usize,
) -> SourceChoice {
    let mut sources: Vec<_> = statuses.iter().filter(|(_, status)| status.voter).copied().collect();
    // The others are dearer, since the learner has to wait for their ceilings.
    sources.sort_by_key(|(_, status)| !status.caught_up_this_run);
    let learner = view.member(me).expect("only a member catches up");
    if let Some(predecessor) = stand_in(learner, &statuses) {
        sources.push(predecessor);
    }
    if sources.len() >= needed {
        sources.truncate(needed);
        return SourceChoice::Found(Sources { statuses: sources, is_roll_call: false });
    }

    let mut accounted_for = 0;
    for member in &view.members {
        match find_past(member, &statuses) {
            SeatPast::AccountedFor => accounted_for += 1,
            SeatPast::Missing => {}
            SeatPast::Unknown => return SourceChoice::TooFewAnswers,
        }
    }
    if accounted_for < view.majority() {
        return SourceChoice::Outdated;
    }
    SourceChoice::Found(Sources { statuses, is_roll_call: true })
}

fn status_of(node: NodeId, statuses: &[(Sender, SourceStatus)]) -> Option<(Sender, SourceStatus)> {
    statuses.iter().find(|(from, _)| from.peer.id == node).copied()
}

/// The learner's predecessor, if it is sure to remember all that the seat has ever voted for.
fn stand_in(learner: &Member, statuses: &[(Sender, SourceStatus)]) -> Option<(Sender, SourceStatus)> {
    let Origin::Relieves { predecessors, has_gap: false, .. } = &learner.origin else { return None };
    let former = predecessors.first()?;
    let (from, status) = status_of(former.peer.id, statuses)?;
    // Another run of the same disk may have caught up too, but at an earlier time.
    let was_the_holder = from.incarnation == former.incarnation
        && status.caught_up_this_run
        && status.replica_id == Some(former.replica_id);
    was_the_holder.then_some((from, status))
}

/// What a roll call shows about the past of one seat.
enum SeatPast {
    /// It is on a disk that has answered, or it was empty, or an operator has given it up.
    AccountedFor,
    /// Every disk that could have it has answered, and none does.
    Missing,
    /// A disk that may have it has not answered.
    Unknown,
}

fn find_past(member: &Member, statuses: &[(Sender, SourceStatus)]) -> SeatPast {
    let itself = if member.is_lost() { None } else { Some(member.as_predecessor()) };
    for holder in itself.iter().chain(member.predecessors()) {
        let Some((_, status)) = status_of(holder.peer.id, statuses) else { return SeatPast::Unknown };
        if status.replica_id == Some(holder.replica_id) {
            return SeatPast::AccountedFor;
        }
    }
    match member.origin {
        Origin::Established | Origin::Relieves { is_excused: false, .. } => SeatPast::Missing,
        _ => SeatPast::AccountedFor,
    }
}
