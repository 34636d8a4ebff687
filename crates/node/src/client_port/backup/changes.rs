//! `POST /present` says what revision some ranges have reached, and `POST /changes` streams their changes in a span of revisions.

use std::time::Duration;

use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};
use futures_util::future::try_join_all;
use futures_util::stream;
use tokio::time::sleep;
use torc_etcd_api::{Account, Backend};
use torc_protocol::api::LeaseId;
use torc_protocol::changes::{Follow, FollowError, FollowFrom, KeyChange, SweepRequest, Topic};
use torc_protocol::reserved::unescape;

use super::{FOLLOWERS, Refused, admit, compress, respond, timestamp};
use crate::backup_calls::{Changes, Edit, Effect, LONGEST_WAIT, Present, Query};
use crate::client_port::access::Routes;
use crate::driver::Handle;

const WAIT_FOR_WRITER: Duration = Duration::from_millis(100);

pub async fn present(
    State(node): State<Handle>,
    Extension(connection): Extension<Account>,
    Json(query): Json<Query>,
) -> Result<Response, Refused> {
    let find = |range| {
        let (node, topic) = (node.clone(), Topic { range, with_previous: false, with_ranges: true });
        async move {
            let present = node
                .follow(Follow { topic, position: FollowFrom::Now }, query.timeout.min(LONGEST_WAIT))
                .await;
            let present = present.map_err(|error| error.to_string())?;
            let [revision, given_up_at] = [present.until, present.given_up_at].map(|at| at.0.cast_signed());
            Ok::<_, String>(Present { lowest: revision, highest: revision, given_up_at })
        }
    };
    let each = try_join_all(admit(&node, &query)?.into_iter().map(find));
    let all = async { Ok(each.await?.into_iter().fold(Present::OF_NO_KEYS, Present::join)) };
    respond(&node, &FOLLOWERS, connection, stream::once(all))
}

pub async fn changes(
    State(node): State<Handle>,
    Extension(Routes { is_encrypted, .. }): Extension<Routes>,
    Extension(connection): Extension<Account>,
    Json(query): Json<Query>,
) -> Result<Response, Refused> {
    let unread = SweepRequest {
        ranges: admit(&node, &query)?,
        after: timestamp(query.after),
        until: timestamp(query.until),
    };
    let span = Span { node: node.clone(), query, is_encrypted, unread };
    respond(
        &node,
        &FOLLOWERS,
        connection,
        stream::try_unfold(span, async |mut span| Ok(span.next_batch().await?.zip(Some(span)))),
    )
}

struct Span {
    node: Handle,
    query: Query,
    is_encrypted: bool,
    unread: SweepRequest,
}

impl Span {
    async fn next_batch(&mut self) -> Result<Option<Changes>, String> {
        let SweepRequest { after, until, .. } = self.unread;
        if after >= until {
            return Ok(None);
        }
        let swept = self.node.sweep(self.unread.clone(), self.query.timeout.min(LONGEST_WAIT)).await;
        // The sweep has brought the news of any compaction.
        let compaction = self.node.compaction_above(after.next()).await;
        let batch = match (swept, compaction.filter(|_| !self.query.ignores_compactions)) {
            (Err(FollowError::Collected { .. }), _) | (_, Some(_)) => {
                self.unread.after = until;
                return Ok(Some(Changes::Compacted));
            }
            (swept, None) => swept.map_err(|error| error.to_string())?,
        };
        if batch.until == after {
            sleep(WAIT_FOR_WRITER).await;
        }
        self.unread.after = batch.until;
        let mut edits =
            Vec::from_iter(batch.changes.iter().map(|change| edit_of(change, self.query.keeps_leased)));
        // A dropped range keeps what is written at the same revision.
        edits.sort_by_key(|edit| (edit.revision, !matches!(edit.effect, Effect::DeleteUpTo(_))));
        let edits = if edits.is_empty() {
            None
        } else {
            Some(compress(edits, self.query.level, self.is_encrypted).await?)
        };
        Ok(Some(Changes::Batch { until: batch.until.0.cast_signed(), edits }))
    }
}

fn edit_of(change: &KeyChange, keeps_leased: bool) -> Edit {
    let entry = &change.entry;
    let effect = match &change.end {
        Some(end) => Effect::DeleteUpTo(end.key().cloned().map(unescape)),
        // A full backup leaves out a key that has got a lease, so here it must vanish too.
        None if change.is_deletion() || (entry.lease != LeaseId::NONE && !keeps_leased) => Effect::Delete,
        None => Effect::Put(entry.value.clone()),
    };
    Edit { revision: entry.modified.0.cast_signed(), key: unescape(entry.key.clone()), effect }
}
