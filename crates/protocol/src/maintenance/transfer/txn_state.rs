//! Fetches one source's transaction state for a learner, page by page: its intents, transaction records and
//! retained commits.

use std::task::{Poll, ready};
use std::time::Duration;

use super::destination::Destination;
use crate::quorum::{Call, Context};
use crate::replica::{Failed, Inheritance, Replica};
use crate::types::{Instant, Key, Sender};
use crate::wire::{IntentKey, Reply, Request, TxnStateCursor, TxnStatePage};

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(in crate::maintenance) struct TxnStateTransfer {
    source: Sender,
    cursor: TxnStateCursor,
    /// The request that is out, and its deadline.
    call: Option<(Call, Instant)>,
}

impl TxnStateTransfer {
    pub fn of(source: Sender) -> Self {
        Self { source, cursor: TxnStateCursor::Intents(IntentKey::default()), call: None }
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        destination: &mut Destination,
        inheritance: &mut Inheritance,
    ) -> Poll<Result<(), Failed>> {
        let Destination { server, key, .. } = destination;
        loop {
            let mut page = ready!(self.next_page(cx, server.replicas.get(key).ok_or(Failed)?, key))?;
            let next = page.next.take();
            inheritance.sift(self.source.peer.id, &mut page);
            server.inherit(&mut cx.io, key, page)?;
            match next {
                Some(next) => self.cursor = next,
                None => return Poll::Ready(Ok(())),
            }
        }
    }

    fn next_page(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        key: &Key,
    ) -> Poll<Result<TxnStatePage, Failed>> {
        let (call, deadline) = self.call.get_or_insert_with(|| {
            let request = Request::TxnState(self.cursor.clone());
            (Call::each(cx, &replica.view, key, [(self.source.peer, request)]), cx.io.now + TIMEOUT)
        });
        if cx.io.sleep_until(*deadline).is_ready() {
            return Poll::Ready(Err(Failed));
        }
        ready!(call.poll_count(cx, 1)).map_err(|_| Failed)?;
        let answered = self.call.take().and_then(|(call, _)| call.into_answers().next()).ok_or(Failed)?;
        Poll::Ready(match answered.reply {
            Reply::TxnStatePage(page) if answered.from.incarnation == self.source.incarnation => Ok(*page),
            _ => Err(Failed),
        })
    }
}
