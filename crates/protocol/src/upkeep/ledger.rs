//! A segment's ledger is its commit state: the intents and the dockets. A member that merges takes over
//! each source's, page by page.

use std::ops::ControlFlow;
use std::task::{Poll, ready};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::intake::{Failed, Intake};
use crate::commit::{DocketRow, Manager, Retained};
use crate::events::Event;
use crate::identity::Sender;
use crate::keys::Key;
use crate::message::{Reply, Request};
use crate::replica::layout::Timeline;
use crate::replica::{Intent, IntentKey, Replica};
use crate::runtime::{Call, Context};
use crate::segment::Holding;
use crate::store::{Table, decode};
use crate::time::{Instant, Timestamp};

const PATIENCE: Duration = Duration::from_secs(3);
/// A hot home opens thousands of dockets a second, and a distant newcomer must fetch them much faster than that.
const DOCKETS_PER_ROW: usize = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LedgerCursor {
    Intents(IntentKey),
    Dockets(Vec<u8>),
}

/// Part of a source's ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LedgerPage {
    pub intents: Vec<Intent>,
    dockets: Vec<DocketRow>,
    retained: Vec<Retained>,
    forgotten: Timestamp,
    next: Option<LedgerCursor>,
}

/// The source's side.
pub(crate) fn on_ledger(
    cx: &Context,
    holding: &Holding,
    replica: &Replica,
    manager: &Manager,
    cursor: &LedgerCursor,
) -> Reply {
    let forgotten = holding.progress.forgotten;
    let mut page =
        LedgerPage { intents: Vec::new(), dockets: Vec::new(), retained: Vec::new(), forgotten, next: None };
    match cursor {
        _ if !holding.is_source() => return Reply::NotServing,
        LedgerCursor::Intents(first) => {
            // What was prepared in this epoch found its majority without the newcomer.
            let is_owed = |intent: &&Intent| {
                intent.epoch < holding.view.epoch && intent.share.scope.overlaps(&holding.range)
            };
            let mut bytes = 0;
            page.next = Some(LedgerCursor::Dockets(Vec::new()));
            for intent in replica.intents.from(first.clone()).filter(is_owed) {
                // A cursor names a whole transaction, since its pieces may be cut anew in between.
                let is_new = page.intents.last().is_some_and(|last: &Intent| last.id != intent.id);
                if is_new && bytes >= cx.tuning.chunk_bytes {
                    page.next = Some(LedgerCursor::Intents((intent.id, Key::new())));
                    break;
                }
                bytes += intent.share.weight();
                page.intents.push(intent.within(&holding.range));
            }
        }
        LedgerCursor::Dockets(start) => {
            // They are few: only what was in flight when some segment lost its majority.
            if start.is_empty() {
                page.retained.extend(
                    manager.retained().filter(|commit| holding.range.contains(&commit.home)).cloned(),
                );
            }
            let dockets = Timeline {
                table: Table::Dockets,
                range: &holding.range,
                after: forgotten,
                until: Timestamp::MAX,
            };
            let stopped_at = dockets.scan(cx.disk.store(), start, |row| {
                if page.dockets.len() >= DOCKETS_PER_ROW * cx.tuning.chunk_rows {
                    return ControlFlow::Break(());
                }
                page.dockets.push(decode(row.value));
                ControlFlow::Continue(())
            });
            page.next = stopped_at.map(LedgerCursor::Dockets);
        }
    }
    Reply::LedgerPage(Box::new(page))
}

/// The heir's side, for one source.
#[derive(Debug)]
pub(super) struct Inheritance {
    source: Sender,
    cursor: LedgerCursor,
    /// With its deadline.
    call: Option<(Call, Instant)>,
}

impl Inheritance {
    pub fn of(source: Sender) -> Self {
        Self { source, cursor: LedgerCursor::Intents(IntentKey::default()), call: None }
    }

    pub fn advance(&mut self, cx: &mut Context, intake: &mut Intake) -> Poll<Result<(), Failed>> {
        let Intake { local, key, .. } = intake;
        loop {
            let page = ready!(self.next_page(cx, local.holdings.get(key).ok_or(Failed)?, key))?;
            local.raise_forgotten(cx, key, page.forgotten);
            let holding = local.holdings.get_mut(key).ok_or(Failed)?;
            for intent in page.intents {
                cx.count(Event::IntentInherited);
                // Its decision may have passed by already, so hearing from its coordinator is no reason to wait.
                let intent = Intent {
                    coordinator: None,
                    arrived: cx.now,
                    earliest: Timestamp::ZERO,
                    expired: false,
                    ..intent
                };
                local.replica.intents.insert(cx, intent);
            }
            page.dockets.into_iter().for_each(|row| local.manager.inherit(cx, holding, row));
            page.retained.into_iter().for_each(|commit| local.manager.retain(cx, commit));
            match page.next {
                Some(next) => self.cursor = next,
                None => return Poll::Ready(Ok(())),
            }
        }
    }

    fn next_page(
        &mut self,
        cx: &mut Context,
        holding: &Holding,
        key: &Key,
    ) -> Poll<Result<LedgerPage, Failed>> {
        let (call, deadline) = self.call.get_or_insert_with(|| {
            let request = Request::Ledger(self.cursor.clone());
            (Call::each(cx, &holding.view, key, [(self.source.peer, request)]), cx.now + PATIENCE)
        });
        if cx.sleep_until(*deadline).is_ready() {
            return Poll::Ready(Err(Failed));
        }
        ready!(call.poll_count(cx, 1)).map_err(|_| Failed)?;
        let answered = self.call.take().and_then(|(call, _)| call.into_answers().next()).ok_or(Failed)?;
        Poll::Ready(match answered.reply {
            Reply::LedgerPage(page) if answered.from.incarnation == self.source.incarnation => Ok(*page),
            _ => Err(Failed),
        })
    }
}
