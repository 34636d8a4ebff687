//! Fetches one source's transaction state for a learner, page by page: its intents, transaction records and
//! retained commits.

use std::sync::Arc;
use std::task::{Poll, ready};

use super::destination::Destination;
use super::download::Download;
use crate::quorum::Context;
use crate::replica::{Failed, Inheritance, Replica};
use crate::types::{Key, Sender};
use crate::wire::{IntentKey, Reply, Request, TxnStateCursor, TxnStatePage, View};

#[derive(Debug)]
pub(crate) struct TxnStateTransfer {
    pub source: Sender,
    cursor: TxnStateCursor,
    /// The request that is out.
    download: Option<Download>,
}

impl TxnStateTransfer {
    pub fn of(source: Sender) -> Self {
        Self { source, cursor: TxnStateCursor::Intents(IntentKey::default()), download: None }
    }

    pub fn carry_over(&mut self, view: &Arc<View>) {
        if let Some(download) = &mut self.download {
            download.carry_over(view);
        }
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
        let download = self.download.get_or_insert_with(|| {
            Download::begin(cx, replica, key, self.source, Request::TxnState(self.cursor.clone()))
        });
        ready!(download.poll(cx))?;
        Poll::Ready(match self.download.take().ok_or(Failed)?.into_answer()? {
            Reply::TxnStatePage(page) => Ok(*page),
            _ => Err(Failed),
        })
    }
}
