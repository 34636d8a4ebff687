//! What makes nodes lose state: a change of view, garbage collection and restarts.

use super::{Acceptance, DELETE, EVICTED, NEWCOMER, PUT, Quorum, Replica, Sequencer, State};
use crate::demand;

/// The evicted member goes on serving the old view, unless it is one of the sources.
pub(super) fn hand_off(state: &mut State, sources: Quorum, is_thin: bool) -> Option<()> {
    let mut newcomer = Replica { view: Some(1), ..Replica::default() };
    for source in state.members_of(sources)? {
        newcomer.clock = newcomer.clock.max(source.clock);
        newcomer.applied = newcomer.applied.union(source.applied);
        newcomer.floor = newcomer.floor.max(source.floor);
        newcomer.tombstone_gc_ts = newcomer.tombstone_gc_ts.max(source.tombstone_gc_ts);
        newcomer.has_promised |= source.has_promised;
        for (ours, theirs) in newcomer.intents.iter_mut().zip(source.intents) {
            *ours = ours.or(theirs.map(|_| 0));
        }
        let inherited = source.acceptance.map(|it| Acceptance { is_synced: true, own_in: None, ..it });
        newcomer.acceptance = newcomer.acceptance.or(inherited);
    }
    if is_thin {
        // The full members have every write up to a thin one's base.
        newcomer.floor = newcomer.floor.max(state.newest(newcomer.applied, u8::MAX)?.0);
        demand(state.replicas[..2].iter().all(|member| has_all_up_to(state, member, newcomer.floor)))?;
    }
    drop_versions_below_floor(state, &mut newcomer);
    *state.replica(NEWCOMER) = newcomer;
    (0..EVICTED).for_each(|node| state.replica(node).view = Some(1));
    if sources.members.has(EVICTED) {
        *state.replica(EVICTED) = Replica::default();
    }
    Some(())
}

fn has_all_up_to(state: &State, replica: &Replica, at: u8) -> bool {
    [PUT, DELETE].into_iter().all(|writer| {
        let txn = state.writers[usize::from(writer)];
        txn.proposal
            .is_none_or(|it| it.stamp > at || it.stamp <= replica.floor || replica.applied.has(writer))
    })
}

fn drop_versions_below_floor(state: &State, replica: &mut Replica) {
    let is_kept = |&writer: &u8| state.writers[usize::from(writer)].committed_at() > Some(replica.floor);
    replica.applied = replica.applied.iter().filter(is_kept).collect();
}

/// A tombstone goes once every member has it, and no reader is below it.
pub(super) fn collect(state: &mut State, node: u8) -> Option<()> {
    let deleted_at = state.writers[usize::from(DELETE)].committed_at()?;
    let mut members = state.replicas.iter().filter(|replica| replica.view.is_some());
    demand(members.all(|member| has_all_up_to(state, member, deleted_at)))?;
    demand(state.reader.timestamps.iter().flatten().all(|&(at, _)| at >= deleted_at))?;
    let mut replica = *state.replica(node);
    replica.floor = replica.floor.max(deleted_at);
    replica.tombstone_gc_ts = deleted_at;
    drop_versions_below_floor(state, &mut replica);
    *state.replica(node) = replica;
    Some(())
}

fn begin_amnesia(state: &mut State) -> Option<()> {
    demand(!std::mem::replace(&mut state.has_had_amnesia, true))
}

/// Its ceiling stands in for its clock.
pub(super) fn restart(state: &mut State, node: u8) -> Option<()> {
    begin_amnesia(state)?;
    let replica = state.replica(node);
    replica.intents = replica.intents.map(|intent| intent.map(|_| 0));
    replica.root_intent = replica.root_intent.map(|_| 0);
    replica.acceptance =
        replica.acceptance.filter(|it| it.is_synced).map(|it| Acceptance { own_in: None, ..it });
    Some(())
}

pub(super) fn forget_stamps(state: &mut State) -> Option<()> {
    begin_amnesia(state)?;
    state.sequencer.forgotten_until = state.sequencer.clock;
    state.writers.iter_mut().for_each(|txn| txn.is_forgotten = txn.proposal.is_some());
    Some(())
}

pub(super) fn restart_sequencer(state: &mut State, is_behind: bool) -> Option<()> {
    forget_stamps(state)?;
    let Sequencer { lists_sent, clock, .. } = state.sequencer;
    let clock = if is_behind { 0 } else { clock };
    state.sequencer = Sequencer { has_restarted: true, clock, lists_sent, ..Sequencer::default() };
    Some(())
}
