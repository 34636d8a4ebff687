//! The steps of a stamped commit, and of its recovery.

use super::{Acceptance, DELETE, Flaw, Outcome, PUT, Proposal, Quorum, Stamping, State, UNREAD};
use crate::{demand, read};

impl Stamping {
    pub(super) fn lock(&self, state: &mut State, writer: u8, node: u8) -> Option<()> {
        let replica = &mut state.replicas[usize::from(node)];
        let txn = &mut state.writers[usize::from(writer)];
        let grant = &mut txn.grants[usize::from(replica.view?)][usize::from(node)];
        demand(*grant == 0 && replica.intents[usize::from(1 - writer)].is_none())?;
        *grant = read(&mut replica.clock, 0);
        if txn.proposal.is_some() {
            // A late or doubled prepare matters only to the reader.
            demand(writer == PUT && node != UNREAD && state.reader.answer.is_none())?;
            demand(replica.intents[usize::from(PUT)].is_none() && !state.prepared_late.has(node))?;
            demand(self.deletion || !replica.applied.has(PUT))?;
            state.prepared_late.add(node);
        }
        replica.intents[usize::from(writer)].get_or_insert(*grant);
        Some(())
    }

    pub(super) fn stamp(&self, state: &mut State, writer: u8, votes: Quorum) -> Option<()> {
        let txn = &mut state.writers[usize::from(writer)];
        let grants = votes.members.iter().map(|node| txn.grants[usize::from(votes.view)][usize::from(node)]);
        let may_stamp = match txn.proposal {
            None => grants.clone().all(|grant| grant > 0),
            Some(first) => first.votes == votes && txn.is_forgotten && self.has(Flaw::StampAfterForgetting),
        };
        demand(may_stamp && !state.sequencer.has_restarted)?;
        let proposal = Proposal { votes, stamp: read(&mut state.sequencer.clock, grants.max()?) };
        (txn.proposal, txn.is_forgotten) = (Some(proposal), false);
        if writer == DELETE {
            txn.outcome = Some(Outcome::Commit(proposal));
        }
        Some(())
    }

    pub(super) fn accept(&self, state: &mut State, node: u8, votes: Option<Quorum>) -> Option<()> {
        let proposed = state.writers[usize::from(PUT)].proposal?;
        let replica = state.replica(node);
        let view = replica.view?;
        let Some(votes) = votes else {
            demand(self.has(Flaw::AnswerMeansAccepted))?;
            state.sequencer.acceptors[usize::from(view)].add(node);
            return Some(());
        };
        demand(!replica.has_promised && (votes == proposed.votes || self.has(Flaw::AcceptWithoutDigest)))?;
        let is_synced = replica.acceptance.is_some_and(|earlier| earlier.is_synced);
        let proposal = Proposal { votes, ..proposed };
        replica.acceptance = Some(Acceptance { proposal, is_synced, own_in: Some(view) });
        // Only a restart can tell the two steps apart.
        if self.amnesia { Some(()) } else { sync(state, node) }
    }

    pub(super) fn count_acceptances(&self, state: &mut State) -> Option<()> {
        let [old, new] = state.sequencer.acceptors;
        let most = if self.has(Flaw::AcceptancesAcrossViews) {
            old.union(new).count()
        } else {
            old.count().max(new.count())
        };
        demand(most >= 2)?;
        decide(state, Outcome::Commit(state.writers[usize::from(PUT)].proposal?));
        Some(())
    }
}

pub(super) fn lock_root(state: &mut State, node: u8) -> Option<()> {
    let replica = state.replica(node);
    demand(replica.root_intent.is_none() && replica.intents[usize::from(PUT)].is_some())?;
    replica.root_intent = Some(read(&mut replica.clock, 0));
    Some(())
}

/// The manager's answer to the sequencer leaves once its acceptance is on disk.
pub(super) fn sync(state: &mut State, node: u8) -> Option<()> {
    let acceptance = state.replica(node).acceptance.as_mut()?;
    acceptance.is_synced = true;
    let view = acceptance.own_in?;
    state.sequencer.acceptors[usize::from(view)].add(node);
    Some(())
}

pub(super) fn promise(state: &mut State, quorum: Quorum) -> Option<()> {
    demand(state.recovery.is_none())?;
    let accepted = state.members_of(quorum)?.find_map(|manager| manager.acceptance);
    state.recovery = Some(accepted.map_or(Outcome::Abort, |it| Outcome::Commit(it.proposal)));
    for node in quorum.members.iter() {
        let manager = state.replica(node);
        manager.has_promised = true;
        manager.acceptance.iter_mut().for_each(|acceptance| acceptance.is_synced = true);
    }
    Some(())
}

pub(super) fn recover(state: &mut State, quorum: Quorum) -> Option<()> {
    demand(state.members_of(quorum).is_some())?;
    quorum.members.iter().for_each(|node| state.replica(node).has_promised = true);
    decide(state, state.recovery?);
    Some(())
}

fn decide(state: &mut State, outcome: Outcome) {
    let earlier = state.writers[usize::from(PUT)].outcome.replace(outcome);
    state.has_two_outcomes |= earlier.is_some_and(|earlier| earlier != outcome);
}

pub(super) fn apply(state: &mut State, writer: u8, node: u8) -> Option<()> {
    let outcome = state.writers[usize::from(writer)].outcome?;
    let replica = state.replica(node);
    replica.intents[usize::from(writer)] = None;
    if let Outcome::Commit(Proposal { stamp, .. }) = outcome
        && stamp > replica.floor
    {
        replica.clock = replica.clock.max(stamp);
        replica.applied.add(writer);
    }
    Some(())
}
