//! A view that has given this node up may make it search its change index for later writes. Messages with such a view wait
//! here, and a turn takes only one. To the protocol that is a delay on the network.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::io::Io;
use crate::replica::Replicas;
use crate::types::Sender;
use crate::wire::{Message, Reply, View};

/// Any more are lost, and will be repeated.
const MOST_WAITING: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct SearchQueue(VecDeque<(Sender, Message)>);

impl SearchQueue {
    /// Keeps what has to wait, and gives the rest back.
    pub fn hold(
        &mut self,
        io: &Io,
        replicas: &Replicas,
        from: Sender,
        mut message: Message,
    ) -> Option<Message> {
        let must_wait =
            |view: &Arc<View>| replicas.overlapping(&view.range).any(|it| it.must_search_to_meet(io, view));
        match &mut message {
            Message::Views(views) => {
                for view in views.extract_if(.., |view| must_wait(view)) {
                    self.push(from, Message::Views(vec![view]));
                }
                return Some(message);
            }
            Message::Reply { reply: Reply::Moved(view), .. }
            | Message::Announce { view, .. }
            | Message::Claim { view, .. }
            | Message::Descent { later: view, .. }
                if must_wait(view) => {}
            Message::Invite(invitation) if must_wait(&invitation.view) => {}
            _ => return Some(message),
        }
        self.push(from, message);
        None
    }

    pub fn next(&mut self) -> Option<(Sender, Message)> {
        self.0.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn push(&mut self, from: Sender, message: Message) {
        if self.0.len() < MOST_WAITING {
            self.0.push_back((from, message));
        }
    }
}
