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

/// So often in a row a page is asked for anew. To fail would discard all the pages of all the sources.
const MAX_LOSSES: u32 = 2;

#[derive(Debug)]
pub(crate) struct TxnStateTransfer {
    pub source: Sender,
    cursor: TxnStateCursor,
    /// How often the present page has been lost.
    losses: u32,
    /// The request that is out.
    download: Option<Download>,
}

impl TxnStateTransfer {
    pub fn of(source: Sender) -> Self {
        Self { source, cursor: TxnStateCursor::Intents(IntentKey::default()), losses: 0, download: None }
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
        let Destination { server, key, has_advanced, .. } = destination;
        loop {
            let mut page = ready!(self.next_page(cx, server.replicas.get(key).ok_or(Failed)?, key))?;
            let next = page.next.take();
            *has_advanced |= matches!(next, Some(TxnStateCursor::TxnRecords(_)));
            inheritance.sift(self.source.peer.id, &mut page);
            server.inherit(&mut cx.io, key, page)?;
            match next {
                Some(next) => (self.cursor, self.losses) = (next, 0),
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
        if ready!(download.poll(cx)).is_err() {
            let has_vanished = cx.peers.detector.has_missed_probes(self.source.peer.id);
            // Until it has sent a full page, another source may well do better.
            let is_proven = matches!(self.cursor, TxnStateCursor::TxnRecords(_));
            if has_vanished || !is_proven || download.was_refused() || self.losses == MAX_LOSSES {
                return Poll::Ready(Err(Failed));
            }
            (self.download, self.losses) = (None, self.losses + 1);
            return self.next_page(cx, replica, key);
        }
        Poll::Ready(match self.download.take().ok_or(Failed)?.into_answer()? {
            Reply::TxnStatePage(page) => Ok(*page),
            _ => Err(Failed),
        })
    }
}
