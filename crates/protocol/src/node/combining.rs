//! Hands each forwarded write to this node's combiner for its key or range.

use super::state_machine::Node;
use super::tasks::Task;
use crate::request::Combiner;
use crate::wire::{Caller, CombineRequest, Combined, Message, Reply};

/// For how many keys and ranges a node combines at once.
const MAX_COMBINERS: usize = 64;

impl Node {
    pub(super) fn combine(&mut self, caller: Caller, request: CombineRequest) {
        let Self { cx, tasks, combiners, seen_tickets, .. } = self;
        // A node that only forwards would never hear of a later view, and so choose another combiner than the rest.
        let view = cx.peers.views.view_at(&CombineRequest::home_of(&request.contended));
        if let Some(later) = view.filter(|view| view.epoch > request.epoch) {
            cx.io.send(caller.peer, Message::Views(vec![later.clone()]));
        }
        if !seen_tickets.admit(&mut cx.io, caller, request.ticket) {
            return;
        }
        combiners.retain(|&task| tasks.get_mut(task).is_some());
        for &task in combiners.iter() {
            if let Some(Task::Combiner(combiner)) = tasks.get_mut(task)
                && combiner.contended.overlaps(&request.contended)
            {
                combiner.add(cx, caller, request);
                return tasks.wake(task);
            }
        }
        if combiners.len() == MAX_COMBINERS {
            return cx.io.reply(caller, Reply::Combined(Box::new(Combined::Unsuited)));
        }
        let mut combiner = Box::new(Combiner::new(cx.io.now, request.contended.clone()));
        combiner.add(cx, caller, request);
        combiners.push(tasks.spawn(Task::Combiner(combiner)));
    }
}
