//! Moves a request through the inbox to the replica, and answers those that the replica passes on.

use super::inbox::{AwaitingLoad, Incoming, may_visit_many_rows};
use super::state_machine::Node;
use crate::flow::BulkWrite;
use crate::io::Prefetch;
use crate::replica::PassedOn;
use crate::types::{Event, RefusalReason};
use crate::wire::{Answerer, Caller, Reply, Request, ViewRef};

impl Node {
    pub(super) fn on_request(&mut self, incoming: Incoming) {
        if let Some(incoming) = self.inbox.uploads.resolve(self.cx.io.now, incoming)
            && let Some(incoming) = self.inbox.walks.hold(incoming)
        {
            self.take_request(incoming);
        }
    }

    /// Goes on with as much as this turn has room for.
    pub(super) fn serve_waiting_requests(&mut self) {
        while let Some(incoming) = self.inbox.walks.next() {
            self.take_request(incoming);
        }
        while let Some(incoming) = self.inbox.commits.next(&mut self.cx.io, &mut self.server) {
            self.take_in_this_turn(incoming);
        }
        self.server.participant.go_on_validating(&mut self.cx.io, &mut self.server.replicas);
        if !self.inbox.postponed.is_empty() && self.has_heard_witnesses() {
            std::mem::take(&mut self.inbox.postponed)
                .into_iter()
                .for_each(|incoming| self.take_request(incoming));
        }
    }

    pub(super) fn take_request(&mut self, incoming: Incoming) {
        if let Some(incoming) =
            self.inbox.commits.hold(&self.cx.io, &self.server.participant.intents, incoming)
        {
            self.take_in_this_turn(incoming);
        }
    }

    fn take_in_this_turn(&mut self, incoming: Incoming) {
        if incoming.request.traits().answerer == Answerer::Witnessed && !self.has_heard_witnesses() {
            self.inbox.postpone(incoming);
        } else if let Some(incoming) = self.inbox.loads.hold_behind_prepare(incoming) {
            self.serve_once_loaded(AwaitingLoad {
                incoming,
                prefetch: Prefetch::default(),
                decisions: Vec::new(),
            });
        }
    }

    fn has_heard_witnesses(&mut self) -> bool {
        self.witnesses.has_first_answers(&self.cx, &self.server.replicas)
    }

    pub(super) fn serve_once_loaded(&mut self, mut waiting: AwaitingLoad) {
        let io = &mut self.cx.io;
        let Incoming { caller, segment, request } = &waiting.incoming;
        let visits_before_walk = may_visit_many_rows(request).then(|| io.disk.store().visits());
        let mut decisions = std::mem::take(&mut waiting.decisions);
        match self.server.prefetch(io, &mut waiting.prefetch, segment, request) {
            Some(ticket) if self.inbox.loads.is_full(io) => {
                io.disk.cancel_load(ticket);
                io.count_refusal(RefusalReason::ReplicaColdRows);
                io.reply(*caller, Reply::NotServing);
            }
            Some(ticket) => {
                io.count(Event::WaitedForRows);
                self.inbox
                    .loads
                    .insert(ticket, AwaitingLoad { decisions: std::mem::take(&mut decisions), ..waiting });
            }
            None => self.serve(waiting.incoming.caller, &waiting.incoming.segment, waiting.incoming.request),
        }
        if let Some(before) = visits_before_walk {
            self.inbox.walks.note_visits(self.cx.io.disk.store().visits() - before);
        }
        for decision in decisions {
            self.take_request(decision);
        }
    }

    fn serve(&mut self, caller: Caller, segment: &ViewRef, request: Request) {
        let Self { cx, server, .. } = self;
        if request.is_new_work() {
            cx.flow.windows.mix.note_request(matches!(request, Request::Prepare(_)), request.weight());
        }
        let is_overloaded = cx.flow.windows.is_far_behind() && cx.flow.lag_meter.is_busy();
        match server.serve(&mut cx.io, &mut cx.witness_state, caller, segment, request, is_overloaded) {
            None => {}
            Some(PassedOn::SharePage(read)) => self.share_page(caller, segment, read),
            Some(PassedOn::Establish { ranges, failures }) => {
                self.add_fenced_reader(caller, segment, ranges, failures)
            }
            Some(PassedOn::Permit { id, cost, stay }) => {
                let is_deferred =
                    self.maintenance.defers_bulk_write(cx, &server.replicas, &segment.key, stay);
                let write = BulkWrite { id, key: &segment.key, bytes: cost };
                cx.flow.bulk_limiter.on_permit_wanted(&mut cx.io, caller, write, stay, is_deferred)
            }
            Some(PassedOn::Pull(cursor)) => {
                let Some(replica) = server.replicas.get(&segment.key) else { return };
                let reply = self.maintenance.on_pull(cx, server, replica, caller.peer.id, &cursor);
                let has_rows = matches!(&reply, Reply::Chunk(chunk) if !chunk.file.is_empty());
                cx.io.reply_to_pull(caller, reply, cursor.is_background && has_rows);
            }
            Some(PassedOn::Expect(expected)) => {
                let Some(seat) = server.replicas.get(&segment.key) else { return };
                let reply = self.maintenance.on_expect(cx, &self.ring.descriptor, seat, &expected);
                cx.io.reply(caller, reply);
            }
            // The marker must not overtake an answer that is waiting for the disk, or for its turn.
            Some(PassedOn::Ping { awaited, .. })
                if self.inbox.loads.holds(Caller { call: awaited, ..caller })
                    || self.inbox.commits.holds(Caller { call: awaited, ..caller }) => {}
            Some(PassedOn::Ping { awaited, marker, is_background }) => {
                let is_queued =
                    marker.is_some() && self.inbox.walks.holds(Caller { call: awaited, ..caller });
                cx.io.reply(caller, if is_queued { Reply::Synced } else { Reply::Pong });
                if let Some(call) = marker {
                    self.maintenance.on_ping(&cx.io, &segment.key, caller.peer.id);
                    if !is_queued {
                        cx.io.reply_to_pull(Caller { call, ..caller }, Reply::Marker, is_background);
                    }
                }
            }
        }
    }
}
