//! Sends a large transaction's writes to the members ahead of its prepares, which then only name them.
//!
//! On a slow line they travel for longer than any lock may be held, and longer than the managers wait for a commit. An upload
//! holds no lock, so it may take until the client's deadline, and it serves all the attempts in every view. It goes on the
//! connection for bulk packets with queries behind it, and is repeated only if a query finds it missing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::tiles::touched_tiles;
use crate::io::Io;
use crate::quorum::Context;
use crate::types::{Instant, KeyRange, NodeId, Peer};
use crate::wire::{CallId, Message, Prepare, Reply, Request, TxnPart, UploadId, View, Write};

/// A query also keeps the member from dropping what it has.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);

/// Five copies of this keep a donor's link busy for 26 ms, for which the key's readers would wait behind its lock.
const LARGE_VALUE: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    OnItsWay,
    Stored,
    /// The member has no memory to spare, so its prepares bring the writes themselves.
    Refused,
}

#[derive(Debug)]
struct Delivery {
    to: Peer,
    /// It is new for each repeat, since an earlier query says nothing of that.
    call: CallId,
    progress: Progress,
}

/// The writes for one segment.
#[derive(Debug)]
struct Upload {
    id: UploadId,
    scope: KeyRange,
    writes: Arc<[Write]>,
    deliveries: BTreeMap<NodeId, Delivery>,
}

/// Those of one client's request.
#[derive(Debug, Default)]
pub(crate) struct Uploads {
    uploads: Vec<Upload>,
    next_query: Instant,
}

impl Uploads {
    /// Begins whichever uploads `whole` needs, and ends those of an earlier plan. Ready once every view is known.
    pub fn plan(&mut self, cx: &mut Context, whole: &TxnPart) -> Poll<()> {
        let is_large = Write::weigh(&whole.writes) >= cx.io.tuning.upload_bytes
            || whole.writes.iter().flat_map(|write| &write.value).any(|value| value.len() >= LARGE_VALUE);
        let tiles = if is_large { ready!(touched_tiles(cx, whole)) } else { Vec::new() };
        let is_outdated = |upload: &mut Upload| {
            !whole.writes.iter().filter(|write| upload.scope.contains(&write.key)).eq(upload.writes.iter())
        };
        self.uploads.extract_if(.., is_outdated).for_each(|upload| upload.end(&mut cx.io));
        for tile in tiles {
            let writes = whole.within(&tile.range).writes;
            if !writes.is_empty() && self.with_all_of(&writes).is_none() {
                let id = UploadId { run: cx.io.me.incarnation, serial: cx.io.next_serial() };
                let deliveries = BTreeMap::new();
                self.uploads.push(Upload { id, scope: tile.range, writes: writes.into(), deliveries });
                self.next_query = cx.io.now + QUERY_INTERVAL;
            }
        }
        self.advance(cx);
        Poll::Ready(())
    }

    pub fn is_empty(&self) -> bool {
        self.uploads.is_empty()
    }

    /// Has to be called whenever the task runs, since a prepare may be waiting at a member that has lost its upload.
    pub fn advance(&mut self, cx: &mut Context) {
        if self.is_empty() {
            return;
        }
        let is_query_due = cx.io.now >= self.next_query;
        if is_query_due {
            self.next_query = cx.io.now + QUERY_INTERVAL;
        }
        cx.io.wake_at(self.next_query);
        for upload in &mut self.uploads {
            upload.take_replies(&mut cx.io);
            if is_query_due {
                upload.query(cx);
            }
            upload.send_where_missing(cx);
        }
    }

    /// Whether a majority of every segment is ready for its prepare.
    pub fn have_arrived(&self, cx: &Context) -> bool {
        let has_arrived =
            |upload: &Upload| cx.peers.views.views_in(&upload.scope).all(|view| upload.has_arrived_in(view));
        self.uploads.iter().all(has_arrived)
    }

    /// What each member of `view` is to be sent in order to lock `prepare`.
    pub(super) fn requests(&self, view: &View, prepare: &Arc<Prepare>) -> Vec<(Peer, Request)> {
        let whole = Request::Prepare(prepare.clone());
        let Some(upload) = self.with_all_of(&prepare.part.writes) else {
            return view.peers().map(|peer| (peer, whole.clone())).collect();
        };
        let mut bare = Prepare::clone(prepare);
        bare.part.writes.clear();
        let bare = Request::PrepareUploaded { upload: upload.id, prepare: Arc::new(bare) };
        let is_refused = |peer: Peer| upload.progress_at(peer) == Progress::Refused;
        view.peers().map(|peer| (peer, if is_refused(peer) { &whole } else { &bare }.clone())).collect()
    }

    pub fn end(&mut self, io: &mut Io) {
        self.uploads.drain(..).for_each(|upload| upload.end(io));
    }

    /// An upload whose scope includes all of these writes. It then has the very same, since `plan` has compared them.
    fn with_all_of(&self, writes: &[Write]) -> Option<&Upload> {
        let ends = [writes.first()?, writes.last()?];
        self.uploads.iter().find(|upload| ends.iter().all(|write| upload.scope.contains(&write.key)))
    }
}

impl Upload {
    fn progress_at(&self, member: Peer) -> Progress {
        self.deliveries.get(&member.id).map_or(Progress::OnItsWay, |delivery| delivery.progress)
    }

    fn has_arrived_in(&self, view: &View) -> bool {
        view.peers().filter(|&peer| self.progress_at(peer) != Progress::OnItsWay).count() >= view.majority()
    }

    fn take_replies(&mut self, io: &mut Io) {
        self.deliveries.retain(|_, delivery| {
            delivery.progress = match io.take_reply(delivery.call) {
                Some((_, Reply::Uploaded)) => Progress::Stored,
                Some((_, Reply::NoRoom)) => Progress::Refused,
                Some((_, Reply::WritesMissing)) if delivery.progress != Progress::Refused => return false,
                _ => delivery.progress,
            };
            true
        });
    }

    fn query(&mut self, cx: &mut Context) {
        let views = Vec::from_iter(cx.peers.views.views_in(&self.scope).cloned());
        for view in views {
            if !self.has_arrived_in(&view) {
                // The members may be gone, with nobody left among them to say so.
                cx.peers.views.look_up(cx.io.now, &view.range.intersect(&self.scope).start);
            }
            for peer in view.peers() {
                if let Some(Delivery { to, call, progress }) = self.deliveries.get_mut(&peer.id)
                    && *progress != Progress::Refused
                {
                    *to = cx.peers.detector.locate(cx.io.now, peer);
                    let is_behind = *progress == Progress::OnItsWay;
                    cx.io.send(*to, Message::UploadQuery { call: *call, id: self.id, is_behind });
                }
            }
        }
    }

    fn send_where_missing(&mut self, cx: &mut Context) {
        for member in cx.peers.views.views_in(&self.scope).flat_map(View::peers) {
            self.deliveries.entry(member.id).or_insert_with(|| {
                let (to, call) = (cx.peers.detector.locate(cx.io.now, member), cx.io.new_call_id());
                cx.io.send(to, Message::Upload { call, id: self.id, writes: self.writes.clone() });
                Delivery { to, call, progress: Progress::OnItsWay }
            });
        }
    }

    fn end(self, io: &mut Io) {
        self.deliveries.values().for_each(|delivery| io.send(delivery.to, Message::UploadDone(self.id)));
    }
}
