//! Hands each message to the part of the node that it is for.

use std::sync::Arc;

use super::Node;
use super::tasks::Task;
use crate::api::Read;
use crate::client::{SharedPage, SharedSnapshots};
use crate::commit::Decision;
use crate::events::Event;
use crate::identity::Sender;
use crate::keys::KeyRange;
use crate::local::Local;
use crate::message::{Message, Reply, Request};
use crate::refusals::RefusalReason;
use crate::runtime::{Ballot, Caller, Context, Haste, Output};
use crate::segment::{Contents, Origin, SegmentRef, View};
use crate::upkeep;

/// How many different pages may be gathering callers at once.
const MAX_GATHERING: usize = 16;

impl Node {
    pub(super) fn dispatch(&mut self, from: Sender, message: Message) {
        let Self { cx, local, ring, .. } = self;
        match message {
            Message::Request { call, segment, request } => {
                self.serve(Caller { peer: from.peer, call }, &segment, request)
            }
            Message::Forwarded { caller, segment, request } => self.serve(caller, &segment, request),
            Message::Reply { call, reply } => {
                if let Reply::Moved(view) = &reply {
                    cx.directory.look_up_beside(cx.now, view);
                    self.learn(view, false);
                }
                self.run(call.task, Some((call, from, reply)));
            }
            Message::Finished { id, home, decision } => {
                if let Some(holding) =
                    local.holdings.get_mut(&home).filter(|holding| holding.contents != Contents::Nothing)
                {
                    local.manager.close(cx, holding, id, &home, decision);
                }
            }

            Message::Overdue => self.on_overdue(from.peer),
            Message::DoneBelow(at) => self.on_done_below(from.peer, at),
            Message::PassReturned(id) => cx.on_pass_returned(id),

            Message::Probe(probe) => ring.on_probe(cx, probe),
            Message::ProbeReply(reply) => ring.on_probe_reply(cx, reply),
            Message::ForeignRing
            | Message::Relayed(_)
            | Message::AreYouRunning { .. }
            | Message::StillRunning { .. } => {}
            Message::Relay { to, packet } => cx.send(to, Message::Relayed(packet)),
            Message::Lookup(lookup) => {
                let is_member =
                    local.holdings.get(&lookup.target.key).is_some_and(|holding| holding.is_serving(cx.me));
                ring.on_lookup(cx, lookup, is_member);
            }
            Message::Announce { view, arc, hops } => {
                ring.announce(cx, view.clone(), arc, hops);
                self.learn(&view, false);
            }
            Message::Views(views) => views.iter().for_each(|view| self.learn(view, false)),

            Message::Standings(standings) => {
                standings.into_iter().for_each(|standing| self.upkeep.on_standing(cx, local, from, standing));
            }
            Message::Invite(invitation) => {
                self.learn(&invitation.view, true);
                self.upkeep.on_invite(&mut self.cx, &mut self.local, &self.ring.card, from, invitation);
                self.tasks.wake(self.upkeep_task);
            }
            Message::StillCopying(key) => self.upkeep.extend_offer(cx, &key, from.peer.id),
            Message::Decline(key, card) => {
                self.upkeep.withdraw_offer(cx, &key, card.peer.id);
                ring.learn(cx, [card]);
            }

            Message::Enquiry => {
                let report = Box::new(self.report());
                self.cx.send(from.peer, Message::Report(report));
            }
            Message::Report(report) => self.notices.push(Output::Report(report)),
        }
    }

    /// Every view, however it was come by, passes through here.
    pub(super) fn learn(&mut self, view: &Arc<View>, is_invited: bool) {
        let Self { cx, local, .. } = self;
        if !self.identity.charter.is_some_and(|charter| view.is_well_formed(charter.replicas)) {
            return;
        }
        if cx.directory.learn(view) {
            std::mem::take(&mut cx.directory.waiting).into_iter().for_each(|task| self.tasks.wake(task));
        }
        let me = cx.me.peer.id;
        let mut held = local.holdings.overlapping(&view.range).peekable();
        let concerns_us = is_invited || view.mentions(me) || held.peek().is_some();
        let was_voting = held.any(|holding| holding.is_voter(cx.me));
        drop(held);
        if concerns_us && let Some(touched) = local.holdings.adopt(cx, view) {
            let was_given_away =
                |arc: usize| matches!(view.members[arc].origin, Origin::Relieves { evicted: false, .. });
            if was_voting && view.arc_of(me).is_none() && !view.relievers_of(me).any(was_given_away) {
                cx.count(Event::EvictedAlive);
            }
            local.measure(cx, &touched);
            local.replica.on_view_change(cx, &mut local.holdings);
            self.upkeep.on_view_change(cx, local, &mut self.ring, &touched);
            self.tasks.wake(self.upkeep_task);
        }
    }

    fn serve(&mut self, caller: Caller, segment: &SegmentRef, request: Request) {
        let Self { cx, local: Local { holdings, replica, .. }, .. } = self;
        let mut has_applied = false;
        match &request {
            // A decision is true in every epoch. Only the confirmation must come from this one.
            Request::Decide { id, scope, decision, writes } => {
                has_applied = replica.resolve(cx, holdings, *id, scope, decision) || writes.is_some();
                if **decision == Decision::Abort {
                    return;
                }
                replica.apply_writes(cx, holdings, writes.as_deref().unwrap_or_default(), decision);
            }
            Request::Settle { id, up_to, .. } => {
                replica.open_fence(cx, *id, *up_to);
                lock_for_freed(cx, &mut self.local);
            }
            _ => {}
        }
        let Self { cx, local: Local { holdings, replica, manager }, .. } = self;
        let holding = match holdings.admit(cx, segment, request.needs_voter()) {
            Ok(holding) => holding,
            Err(reply) => return cx.reply(caller, reply),
        };
        let promise = match request {
            Request::Fetch { .. } | Request::Read { .. } | Request::SharePage(_) | Request::Prepare(_)
                if cx.pressure.is_hopeless() =>
            {
                cx.count_refusal(RefusalReason::ReplicaLoadShedding);
                return cx.reply(caller, Reply::NotServing);
            }
            Request::Fetch { at, with_value } => {
                return replica.on_fetch(cx, holding, caller, (segment.key.clone(), at), with_value);
            }
            Request::Refetch { at } => {
                let reply = replica.fetch(cx, holding, &segment.key, true);
                return replica.reply_marked(cx, caller, at, reply);
            }
            Request::Read { query, since, with_values } => {
                return replica.on_read(cx, holding, caller, query, since, with_values);
            }
            Request::Mark { at } => {
                replica.note_cut(cx, at);
                return cx.reply(caller, Reply::Marked { frontier: replica.frontier });
            }
            Request::SharePage(read) => return self.share_page(caller, read),
            Request::Establish { ranges, failures } => return self.enlist(caller, segment, ranges, failures),
            Request::Fence { id, ranges, patience } => {
                let reply = replica.on_fence(cx, holding, id, ranges, patience);
                return cx.reply(caller, reply);
            }
            Request::Settle { ranges, up_to, .. } => {
                return replica.settle(cx, holding, caller, &ranges, up_to);
            }
            Request::Release { id, at } => {
                replica.on_release(cx, caller, id, at);
                return lock_for_freed(cx, &mut self.local);
            }

            Request::Pass { id, cost, stay } => return cx.on_pass_wanted(caller, id, cost, stay),
            Request::Prepare(prepare) => return replica.on_prepare(cx, holding, caller, prepare),
            Request::Baton(baton) => return baton.pass_on(cx, (holding, replica, manager), caller, segment),
            Request::Stamp { id, keys, takes_over: false } => {
                let reply = replica.on_stamp(cx, id, &keys, None);
                return cx.reply(caller, reply);
            }
            Request::Stamp { id, keys, takes_over: true } => {
                match manager.on_ballot(cx, holding, (id, &segment.key), Ballot::TAKEOVER, None) {
                    Reply::Promised(accepted) => {
                        replica.on_stamp(cx, id, &keys, accepted.map(|(_, votes)| votes))
                    }
                    refusal => refusal,
                }
            }
            Request::Decide { decision, .. } => {
                let Decision::Commit { at, .. } = *decision else { return };
                holding.latest = holding.latest.max(at);
                return match has_applied || at <= holding.progress.level {
                    true => cx.send_synced_soon(
                        Haste::Idle,
                        caller.peer,
                        Message::Reply { call: caller.call, reply: Reply::Applied },
                    ),
                    false => cx.reply(caller, Reply::Missing),
                };
            }
            Request::PromiseVotes { id, ballot } => {
                manager.on_ballot(cx, holding, (id, &segment.key), ballot, None)
            }
            Request::AcceptVotes { id, ballot, votes } => {
                replica.raise_frontier(cx, votes.timestamp().unwrap_or_default());
                manager.on_ballot(cx, holding, (id, &segment.key), ballot, Some(votes))
            }

            Request::Retain(commit) => {
                manager.retain(cx, Arc::unwrap_or_clone(commit));
                Reply::Retained
            }
            Request::PromiseView { ballot } => upkeep::on_ballot(cx, holding, ballot, None),
            Request::AcceptView { ballot, next } => upkeep::on_ballot(cx, holding, ballot, Some(next)),
            Request::Survey => upkeep::on_survey(cx, holding, replica, manager),
            Request::Ledger(cursor) => {
                let reply = upkeep::on_ledger(cx, holding, replica, manager, &cursor);
                return cx.reply(caller, reply);
            }
            Request::Pull(cursor) => {
                let reply = self.upkeep.on_pull(cx, holding, caller.peer.id, &cursor);
                return cx.reply(caller, reply);
            }
        };
        cx.reply_synced(caller, promise);
    }

    fn share_page(&mut self, caller: Caller, read: Read) {
        let Self { cx, tasks, gathering, .. } = self;
        let mut is_admitted = false;
        gathering.retain(|&task| {
            let Some(Task::SharedPage(page)) = tasks.get_mut(task) else { return false };
            is_admitted = is_admitted || page.admit(cx.now, &read, caller);
            page.is_gathering(cx.now)
        });
        if is_admitted {
            return;
        }
        if gathering.len() == MAX_GATHERING {
            cx.count_refusal(RefusalReason::ReplicaSharedPages);
            return cx.reply(caller, Reply::NotServing);
        }
        gathering.push(tasks.spawn(Task::SharedPage(Box::new(SharedPage::new(cx, read, caller)))));
    }

    fn enlist(&mut self, caller: Caller, segment: &SegmentRef, ranges: Vec<KeyRange>, failures: u32) {
        let start_of =
            |key| self.cx.directory.view_at(key).map(|view| view.range.start.clone()).unwrap_or_default();
        let first = ranges.iter().map(|range| &range.start).min().unwrap_or(&segment.key);
        let span = (start_of(first), start_of(&segment.key));
        let spawn = || self.tasks.spawn(Task::Snapshots(span.clone(), SharedSnapshots::default()));
        let task = *self.snapshots.entry(span.clone()).or_insert_with(spawn);
        if let Some(Task::Snapshots(_, snapshots)) = self.tasks.get_mut(task) {
            snapshots.enlist(&mut self.cx, caller, ranges, failures);
        }
    }
}

/// Serves the prepares that no fence, or no lock, holds back any more.
pub(super) fn lock_for_freed(cx: &mut Context, Local { holdings, replica, .. }: &mut Local) {
    let freed = replica.take_freed();
    let ids: Vec<_> = freed.iter().map(|deferred| deferred.prepare.id).collect();
    for deferred in freed {
        match holdings.admit(cx, &deferred.segment, true) {
            Ok(holding) => replica.lock(cx, holding, deferred.caller, deferred.prepare),
            Err(reply) => cx.reply(deferred.caller, reply),
        }
    }
    ids.into_iter().for_each(|id| replica.stop_waiting_for(cx, holdings, id));
    for waiter in replica.waiters.take_freed() {
        match holdings.admit(cx, &waiter.segment, true) {
            Ok(holding) => replica.on_prepare(cx, holding, waiter.caller, waiter.prepare),
            Err(reply) => cx.reply(waiter.caller, reply),
        }
    }
}
