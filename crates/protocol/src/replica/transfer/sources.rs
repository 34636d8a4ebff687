//! From whom a learner must catch up before it may vote.
//!
//! The sources are a majority of voters, with the learner's predecessor standing for its own seat.
//! Failing that they are everyone, since any two of five disks may be old copies.

use crate::types::{NodeId, Sender};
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

    pub fn is_roll_call(&self) -> bool {
        self.is_roll_call
    }
}

#[derive(Debug)]
pub(crate) enum SourceChoice {
    Found(Sources),
    TooFewAnswers,
    /// Everyone has answered, and most of the disks are from before their seats were theirs.
    Outdated,
}

/// `needed` is a majority of the view, unless a bug is planted.
pub(crate) fn choose_sources(
    view: &View,
    me: NodeId,
    statuses: Vec<(Sender, SourceStatus)>,
    needed: usize,
) -> SourceChoice {
    let status_of = |node: NodeId| statuses.iter().find(|(from, _)| from.peer.id == node);

    let mut sources: Vec<_> = statuses.iter().filter(|(_, status)| status.voter).copied().collect();
    if let Origin::Relieves { predecessors, has_gap: false, .. } =
        &view.member(me).expect("only a member catches up").origin
        && let Some(former) = predecessors.first()
    {
        // Another run of the same disk may be fresh too, but of an earlier time.
        let was_the_holder = |(from, status): &&(Sender, SourceStatus)| {
            from.incarnation == former.incarnation
                && status.caught_up_this_run
                && status.replica_id == Some(former.replica_id)
        };
        sources.extend(status_of(former.peer.id).filter(was_the_holder));
    }
    if sources.len() >= needed {
        sources.truncate(needed);
        return SourceChoice::Found(Sources { statuses: sources, is_roll_call: false });
    }

    // Whether the seat's past is on a disk that has answered, or was given up; nothing if unknown.
    let is_accounted_for = |member: &Member| {
        let itself = (!member.is_lost()).then(|| member.as_predecessor());
        for holder in itself.iter().chain(member.predecessors()) {
            if status_of(holder.peer.id)?.1.replica_id == Some(holder.replica_id) {
                return Some(true);
            }
        }
        Some(!matches!(member.origin, Origin::Established | Origin::Relieves { is_excused: false, .. }))
    };
    let Some(accounted) = view.members.iter().map(is_accounted_for).collect::<Option<Vec<bool>>>() else {
        return SourceChoice::TooFewAnswers;
    };
    if accounted.into_iter().filter(|&is_there| is_there).count() < view.majority() {
        return SourceChoice::Outdated;
    }
    SourceChoice::Found(Sources { statuses, is_roll_call: true })
}
