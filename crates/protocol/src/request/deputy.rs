//! A deputy collects the grants of a distant coordinator's transaction, and owns its ballot 0.
//!
//! It acts once: it passes the votes on, or gives the transaction back. Nothing is logged, since a mandate names one run.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::planner::blind_effects;
use crate::io::Io;
use crate::quorum::Context;
use crate::txn::leave_with_managers;
use crate::types::{Bug, LeaseId, NodeId, Timestamp};
use crate::wire::{
    Ballot, Caller, KeyMetas, Mandate, Message, Prepared, Reply, Request, TxnId, Version, Votes, newest_found,
};

/// Beyond this many, new transactions are ignored, as if their messages were lost.
const MAX_REMEMBERED: usize = 1 << 17;

/// By part and replica. Only the prepares of a part's first view name the deputy, so they are all of that view.
type Grants = BTreeMap<(usize, NodeId), Prepared>;

#[derive(Debug)]
enum State {
    Collecting(Option<(Caller, Arc<Mandate>)>, Grants),
    PassedOn,
    GivenBack,
}

#[derive(Debug, Default)]
pub(crate) struct Deputy {
    transactions: BTreeMap<TxnId, State>,
    /// It may have acted for a transaction that began below this and forgotten that, so it says nothing.
    floor: Timestamp,
}

impl Deputy {
    pub fn on_mandate(&mut self, cx: &mut Context, from: Caller, id: TxnId, mandate: Option<Arc<Mandate>>) {
        let Some(state) = self.state_of(&cx.io, id) else { return };
        match (&mut *state, mandate) {
            (State::PassedOn, _) => {}
            (State::Collecting(known, _), Some(mandate)) => *known = Some((from, mandate)),
            _ => state.give_back(&mut cx.io, Some(from)),
        }
        state.act(cx, id, false);
    }

    pub fn on_grant(&mut self, cx: &mut Context, from: (usize, NodeId), id: TxnId, grant: Option<Prepared>) {
        let Some(state) = self.state_of(&cx.io, id) else { return };
        let is_refused = grant.is_none();
        if let (State::Collecting(_, grants), Some(grant)) = (&mut *state, grant) {
            grants.insert(from, grant);
        }
        state.act(cx, id, is_refused);
    }

    fn state_of(&mut self, io: &Io, id: TxnId) -> Option<&mut State> {
        if id.at >= self.floor && self.transactions.len() < MAX_REMEMBERED {
            let state = self.transactions.entry(id).or_insert(State::Collecting(None, Grants::new()));
            if matches!(state, State::GivenBack) && io.planted(Bug::DeputyForgetsGivingBack) {
                *state = State::Collecting(None, Grants::new());
            }
        }
        self.transactions.get_mut(&id)
    }

    /// Forgets the transactions that are so old that their managers would refuse ballot 0.
    pub fn forget_old(&mut self, io: &mut Io) {
        if !self.transactions.is_empty() {
            self.floor = self.floor.max(io.timestamp() - io.tuning.max_lateness);
            self.transactions = self.transactions.split_off(&TxnId { at: self.floor, nonce: 0 });
        }
    }
}

impl State {
    fn give_back(&mut self, io: &mut Io, coordinator: Option<Caller>) {
        *self = State::GivenBack;
        coordinator.into_iter().for_each(|coordinator| io.reply(coordinator, Reply::GivenBack));
    }

    /// One refusal is enough to give it back, so that the coordinator can abort as soon as it has heard them all.
    fn act(&mut self, cx: &mut Context, id: TxnId, is_refused: bool) {
        let State::Collecting(known, grants) = self else { return };
        if is_refused {
            let coordinator = known.take().map(|(coordinator, _)| coordinator);
            return self.give_back(&mut cx.io, coordinator);
        }
        let Some((coordinator, mandate)) = known.clone() else { return };
        if (0..mandate.scopes.len()).all(|part| grants_of(grants, part).count() >= mandate.majority) {
            let Some(votes) = votes_of(&cx.io, &mandate, grants) else {
                return self.give_back(&mut cx.io, Some(coordinator));
            };
            if !cx.io.planted(Bug::DeputyActsTwice) {
                *self = State::PassedOn;
            }
            pass_on(cx, coordinator, id, &mandate, votes);
        }
    }
}

fn grants_of(grants: &Grants, part: usize) -> impl Iterator<Item = &Prepared> + Clone {
    grants.range((part, NodeId(0))..=(part, NodeId(u64::MAX))).map(|(_, grant)| grant)
}

/// Gives nothing if the transaction would not write what it has locked.
fn votes_of(io: &Io, Mandate { scopes, key_metas, .. }: &Mandate, grants: &Grants) -> Option<Votes> {
    let key_metas = match key_metas {
        KeyMetas::Known(key_metas) => key_metas,
        KeyMetas::OfBlind(transaction) => {
            let whole = transaction.blind_part()?;
            let parts = Vec::from_iter(scopes.iter().map(|scope| whole.within(scope)));
            let hides_lease = io.planted(Bug::DeputyKeepsAttachment);
            let seen = move |it| if hides_lease { Version { lease: LeaseId::NONE, ..it } } else { it };
            let found = parts.iter().enumerate().flat_map(|(index, part)| {
                part.blind_keys()
                    .zip((0..).map(move |key| newest_found(grants_of(grants, index), key).map(seen)))
            });
            &blind_effects(transaction, &whole, found)?.key_metas
        }
    };
    let proposals = (0..).map(|part| grants_of(grants, part).map(|grant| grant.at).max().unwrap_or_default());
    Some(Votes::of(scopes.iter().zip(proposals), key_metas))
}

/// Nothing is repeated, and all the answers go to the coordinator.
fn pass_on(cx: &mut Context, caller: Caller, id: TxnId, mandate: &Mandate, votes: Votes) {
    let Mandate { majority, anchor, managers, stamper, .. } = mandate;
    if let Some(sequencer) = *stamper {
        let listeners = (0..).map(|rank| (rank < *majority).then_some((caller, anchor.id())));
        let managers = managers.iter().copied().zip(listeners);
        let request = leave_with_managers(cx, managers, sequencer, id, &anchor.key, &votes);
        return cx.io.send(
            sequencer.peer,
            Message::Stamp { call: caller.call, coordinator: Some(caller.peer), request },
        );
    }
    let votes = Arc::new(votes.raised_to(id.residue()));
    let request = Request::AcceptVotes { id, ballot: Ballot::default(), votes, is_from_deputy: true };
    for &manager in managers {
        cx.io.send(manager, Message::Forwarded { caller, segment: anchor.clone(), request: request.clone() });
    }
}
