//! Sends a large transaction's writes to the members ahead of its prepares, which then only name them.
//!
//! On a slow line they travel for longer than any lock may be held, and longer than the managers wait for a commit. An upload
//! holds no lock, so it may take until the client's deadline, and it serves all the attempts in every view. It goes on the
//! connection for bulk packets with queries behind it, and is repeated only if a query finds it missing. A bulk file goes on
//! the connection for copies instead, and within their rate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::tiles::touched_tiles;
use crate::io::{Io, Precedence};
use crate::quorum::Context;
use crate::types::{Instant, Key, KeyRange, NodeId, Peer, Value, encoded_size};
use crate::wire::{CallId, Message, Payload, Prepare, Reply, Request, TxnPart, UploadId, View, Write};

/// A query also keeps the member from dropping what it has.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);

/// Five copies of this keep a donor's link busy for 26 ms, for which the keys' readers would wait behind their locks.
const LARGE_PUTS: usize = 64 << 10;
/// A member that a commit leaves without its bulk file fetches the rows one by one, which costs far more than to wait for it.
const WAIT_FOR_ALL: Duration = Duration::from_secs(40);
/// A member keeps and logs the whole file for each of its segments. This is a third of its room for all files.
const MAX_COPIES_BYTES: usize = 64 << 20;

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
    payload: Payload,
    not_before: Instant,
    /// Until then a majority is not enough.
    waits_for_all_until: Instant,
    deliveries: BTreeMap<NodeId, Delivery>,
}

/// Those of one client's request.
#[derive(Debug, Default)]
pub(crate) struct Uploads {
    uploads: Vec<Upload>,
    next_query: Instant,
}

impl Uploads {
    /// Whether some member of these `views` would get too many copies of the file in `whole`.
    pub fn would_swamp<'a>(whole: &TxnPart, views: impl Iterator<Item = &'a View>) -> bool {
        let Some(file) = whole.file() else { return false };
        let mut bytes = BTreeMap::<NodeId, usize>::new();
        views.flat_map(View::peers).for_each(|peer| *bytes.entry(peer.id).or_default() += file.bytes().len());
        bytes.into_values().any(|bytes| bytes > MAX_COPIES_BYTES)
    }

    /// The size of the values in `whole`, if they have to be uploaded and this request has uploaded none yet.
    pub fn first_bytes(&self, io: &Io, whole: &TxnPart) -> Option<usize> {
        let is_first = self.is_empty() && whole.file().is_none() && is_large(io, whole);
        is_first.then(|| encoded_size(&whole.writes))
    }

    /// Begins whichever uploads `whole` needs, and ends those of an earlier plan. Ready once every view is known.
    pub fn plan(&mut self, cx: &mut Context, whole: &TxnPart, deadline: Instant) -> Poll<()> {
        let tiles = if is_large(&cx.io, whole) { ready!(touched_tiles(cx, whole)) } else { Vec::new() };
        let is_outdated = |upload: &mut Upload| {
            !whole
                .writes
                .iter()
                .filter(|write| upload.scope.contains(&write.key))
                .eq(upload.payload.writes.iter())
                || upload.payload.file.as_ref() != whole.within(&upload.scope).file()
        };
        self.uploads.extract_if(.., is_outdated).for_each(|upload| upload.end(&mut cx.io));
        for tile in tiles {
            let part = whole.within(&tile.range);
            let is_wanted =
                if whole.file().is_some() { part.file().is_some() } else { !part.writes.is_empty() };
            if is_wanted && self.with_all_of(&part).is_none() {
                let id = UploadId { run: cx.io.me.incarnation, serial: cx.io.next_serial() };
                let deliveries = BTreeMap::new();
                let payload = Payload { file: part.file().cloned(), writes: part.writes.into() };
                let (io, [mut not_before, mut waits_for_all_until]) = (&mut cx.io, [Instant(0); 2]);
                if payload.file.is_some() {
                    not_before = io.uplink.next_at(Precedence::Bulk);
                    waits_for_all_until = io.now + WAIT_FOR_ALL.min((deadline - io.now) / 3);
                    if not_before < deadline {
                        io.uplink.spend(
                            Precedence::Bulk,
                            cx.flow.file_rate(io),
                            io.now,
                            (payload.file_bytes() * tile.view.members.len()) as u64,
                        );
                    }
                } else {
                    cx.flow.upload_window.begin(io.now, io.running.task, encoded_size(&payload.writes));
                }
                self.uploads.push(Upload {
                    id,
                    scope: tile.range,
                    payload,
                    not_before,
                    waits_for_all_until,
                    deliveries,
                });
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
            if cx.io.sleep_until(upload.not_before).is_ready() {
                upload.send_where_missing(cx);
            }
        }
        self.report_progress(cx);
    }

    fn report_progress(&self, cx: &mut Context) {
        let task = cx.io.running.task;
        if !cx.flow.upload_window.is_in_flight(task) {
            return;
        }
        let late = self.uploads.iter().filter(|upload| !upload.has_arrived(cx));
        let deliveries = late.flat_map(|upload| upload.deliveries.values());
        let awaited = deliveries.filter(|it| it.progress == Progress::OnItsWay).map(|it| (it.to.id, it.call));
        match Vec::from_iter(awaited) {
            awaited if awaited.is_empty() => cx.flow.upload_window.note_arrival(cx.io.now, task),
            awaited => cx.flow.upload_window.note_awaited(task, awaited),
        }
    }

    /// Whether a majority of every segment is ready for its prepare.
    pub fn have_arrived(&self, cx: &Context) -> bool {
        self.uploads.iter().all(|upload| upload.has_arrived(cx))
    }

    /// What each member of `view` is to be sent in order to lock `prepare`.
    pub(super) fn requests(&self, view: &View, prepare: &Arc<Prepare>) -> Vec<(Peer, Request)> {
        let whole = Request::Prepare(prepare.clone());
        let Some(upload) = self.with_all_of(&prepare.part) else {
            return view.peers().map(|peer| (peer, whole.clone())).collect();
        };
        let mut bare = Prepare::clone(prepare);
        // Attempts share the upload, but may differ in what their writes inherit. So stubs bring that.
        while bare.part.writes.pop_if(|last| last.inherited.is_none()).is_some() {}
        for stub in &mut bare.part.writes {
            (stub.key, stub.value) = (Key::new(), Some(Value::new()));
        }
        bare.part.set_file(None);
        let bare = Request::PrepareUploaded { upload: upload.id, prepare: Arc::new(bare) };
        let is_refused = |peer: Peer| upload.progress_at(peer) == Progress::Refused;
        view.peers().map(|peer| (peer, if is_refused(peer) { &whole } else { &bare }.clone())).collect()
    }

    pub fn end(&mut self, cx: &mut Context) {
        cx.flow.upload_window.give_up(cx.io.now, cx.io.running.task);
        self.uploads.drain(..).for_each(|upload| upload.end(&mut cx.io));
    }

    /// An upload whose scope includes all the writes of `part`. It then has the very same, since `plan` has compared them.
    fn with_all_of(&self, part: &TxnPart) -> Option<&Upload> {
        let ends = part
            .writes
            .first()
            .into_iter()
            .chain(part.writes.last())
            .map(|write| KeyRange::single(&write.key));
        let loaded = part.file().map(|file| file.range().intersect(&part.scope));
        let written = ends.chain(loaded).reduce(|one, other| one.hull(&other))?;
        self.uploads.iter().find(|upload| upload.scope.covers(&written))
    }
}

fn is_large(io: &Io, whole: &TxnPart) -> bool {
    let puts = whole.writes.iter().filter_map(|write| Some(write.key.len() + write.value.as_ref()?.len()));
    whole.file().is_some()
        || Write::weigh(&whole.writes) >= io.tuning.upload_bytes
        || puts.sum::<usize>() >= LARGE_PUTS
}

impl Upload {
    fn progress_at(&self, member: Peer) -> Progress {
        self.deliveries.get(&member.id).map_or(Progress::OnItsWay, |delivery| delivery.progress)
    }

    fn has_arrived(&self, cx: &Context) -> bool {
        cx.peers.views.views_in(&self.scope).all(|view| self.has_arrived_in(cx, view))
    }

    fn has_arrived_in(&self, cx: &Context, view: &View) -> bool {
        let is_ready = |peer: &Peer| self.progress_at(*peer) != Progress::OnItsWay;
        let is_away = |node| cx.peers.detector.is_away(cx.io.now, node);
        view.peers().filter(is_ready).count() >= view.majority()
            && (cx.io.now >= self.waits_for_all_until
                || view.peers().all(|peer| is_ready(&peer) || is_away(peer.id)))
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
            if !self.has_arrived_in(cx, &view) {
                // The members may be gone, with nobody left among them to say so.
                cx.peers.views.look_up(cx.io.now, &view.range.intersect(&self.scope).start);
            }
            for peer in view.peers() {
                if let Some(Delivery { to, call, progress }) = self.deliveries.get_mut(&peer.id)
                    && *progress != Progress::Refused
                {
                    *to = cx.peers.detector.locate(cx.io.now, peer);
                    let is_behind = *progress == Progress::OnItsWay;
                    let query = Message::UploadQuery { call: *call, id: self.id, is_behind };
                    cx.io.send_long(*to, query, is_behind && self.payload.file.is_some());
                }
            }
        }
    }

    fn send_where_missing(&mut self, cx: &mut Context) {
        for member in cx.peers.views.views_in(&self.scope).flat_map(View::peers) {
            self.deliveries.entry(member.id).or_insert_with(|| {
                let (to, call) = (cx.peers.detector.locate(cx.io.now, member), cx.io.new_call_id());
                let upload = Message::Upload { call, id: self.id, payload: self.payload.clone() };
                cx.io.send_long(to, upload, self.payload.file.is_some());
                Delivery { to, call, progress: Progress::OnItsWay }
            });
        }
    }

    fn end(self, io: &mut Io) {
        for delivery in self.deliveries.values() {
            io.send_long(delivery.to, Message::UploadDone(self.id), self.payload.file.is_some());
        }
    }
}
