//! Keeps uploaded writes in memory, and puts them back into the prepares that name them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::incoming::Incoming;
use crate::quorum::Context;
use crate::types::{Instant, encoded_size};
use crate::wire::{Decision, Payload, Prepare, Reply, Request, UploadId, Write};

const MAX_BYTES: usize = 64 << 20;
/// For bulk files, apart from that. One may be waiting for each seat of a full node.
const MAX_FILE_BYTES: usize = 192 << 20;
/// Each upload and each waiting prepare counts for this much more.
const OVERHEAD_BYTES: usize = 16 << 10;
/// A coordinator keeps querying the uploads that it still needs.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// The largest request takes half as long to reach four members at 10 Mbit/s.
const MAX_WAIT: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct Stored {
    payload: Payload,
    /// The coordinator hears nothing of a bulk file while that waits for its turn, which slows a load down.
    queued_at: Option<Instant>,
    bytes: usize,
    until: Instant,
}

#[derive(Debug)]
struct AwaitingUpload {
    upload: UploadId,
    prepare: Incoming,
    /// A majority may commit without this member. If that decision went first, the writes would be sent once more.
    decision: Option<Incoming>,
    bytes: usize,
    until: Instant,
}

/// A bulk file for which there was no room. Asking for it again before there is would drown a member that is behind.
#[derive(Debug)]
struct TurnedAway {
    bytes: usize,
    /// It has been asked for again, and its room is kept.
    is_expected: bool,
    until: Instant,
}

#[derive(Debug, Default)]
pub(in crate::node) struct UploadStore {
    stored: BTreeMap<UploadId, Stored>,
    turned_away: BTreeMap<UploadId, TurnedAway>,
    waiting: Vec<AwaitingUpload>,
}

impl UploadStore {
    /// Returns the reply, and the requests that have been waiting for these writes.
    pub fn store(
        &mut self,
        cx: &mut Context,
        id: UploadId,
        payload: Payload,
    ) -> (Option<Reply>, Vec<Incoming>) {
        let (now, spare, mut released) = (cx.io.now, cx.io.tuning.spare_memory, Vec::new());
        for waiting in self.waiting.extract_if(.., |waiting| waiting.upload == id) {
            released.push(complete(waiting.prepare, &payload));
            released.extend(waiting.decision);
        }
        // A refused file would come with its prepare, out of turn. One that is missing is uploaded again.
        self.turned_away.remove(&id);
        if let bytes @ 1.. = payload.file_bytes()
            && !self.stored.contains_key(&id)
            && !self.has_room_for_file(cx, bytes)
        {
            self.turned_away.insert(id, TurnedAway { bytes, is_expected: false, until: now + KEPT_FOR });
            return (None, released);
        }
        let bytes = Write::weigh(&payload.writes) + OVERHEAD_BYTES;
        if !self.stored.contains_key(&id) && !self.has_room_for(bytes, spare.budget(MAX_BYTES)) {
            return (Some(Reply::NoRoom), released);
        }
        let queued_at = payload.file.is_some().then_some(now);
        self.stored.insert(id, Stored { payload, queued_at, bytes, until: now + KEPT_FOR });
        (self.query(cx, id), released)
    }

    pub fn query(&mut self, cx: &mut Context, id: UploadId) -> Option<Reply> {
        // No turn is promised ahead, so a file whose client has given up delays no other.
        while let Some(oldest) =
            self.stored.values_mut().filter(|it| it.queued_at.is_some()).min_by_key(|it| it.queued_at)
            && oldest.payload.file.as_ref().is_none_or(|file| cx.flow.take_file(&mut cx.io, file))
        {
            oldest.queued_at = None;
        }
        if let Some(TurnedAway { bytes, .. }) = self.turned_away.remove(&id) {
            let is_expected = self.has_room_for_file(cx, bytes);
            self.turned_away.insert(id, TurnedAway { bytes, is_expected, until: cx.io.now + KEPT_FOR });
            return is_expected.then_some(Reply::WritesMissing);
        }
        let Some(stored) = self.stored.get_mut(&id) else { return Some(Reply::WritesMissing) };
        stored.until = cx.io.now + KEPT_FOR;
        stored.queued_at.is_none().then_some(Reply::Uploaded)
    }

    /// Returns the decisions that were behind prepares whose writes will now never come.
    pub fn remove(&mut self, id: UploadId) -> Vec<Incoming> {
        self.stored.remove(&id);
        self.turned_away.remove(&id);
        self.waiting.extract_if(.., |waiting| waiting.upload == id).filter_map(|it| it.decision).collect()
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.stored.retain(|_, stored| now < stored.until);
        self.turned_away.retain(|_, file| now < file.until);
        self.waiting.retain(|waiting| now < waiting.until);
    }

    /// Gives the request back, with its writes if it names an upload, unless it has to wait.
    pub fn resolve(&mut self, now: Instant, incoming: Incoming) -> Option<Incoming> {
        match &incoming.request {
            &Request::PrepareUploaded { upload, .. } => {
                if let Some(stored) = self.stored.get(&upload) {
                    return Some(complete(incoming, &stored.payload));
                }
                let bytes = encoded_size(&incoming.request) + OVERHEAD_BYTES;
                let is_repeat = self.waiting.iter().any(|it| it.prepare.caller == incoming.caller);
                if !is_repeat && self.has_room_for(bytes, MAX_BYTES) {
                    let until = now + MAX_WAIT;
                    self.waiting.push(AwaitingUpload {
                        upload,
                        prepare: incoming,
                        decision: None,
                        bytes,
                        until,
                    });
                }
                None
            }
            Request::Decide { id, scope, decision, writes: None, .. } => {
                let is_its_prepare = |waiting: &AwaitingUpload| {
                    matches!(&waiting.prepare.request, Request::PrepareUploaded { prepare, .. }
                        if prepare.id == *id && prepare.part.scope.overlaps(scope))
                };
                if **decision == Decision::Abort {
                    self.waiting.retain(|waiting| !is_its_prepare(waiting));
                }
                // A repeat passes, since it shows that this member's confirmation is needed.
                match self.waiting.iter_mut().rfind(|waiting| is_its_prepare(waiting)) {
                    Some(waiting) if waiting.decision.is_none() => {
                        waiting.bytes += encoded_size(&incoming.request);
                        waiting.decision = Some(incoming);
                        None
                    }
                    _ => Some(incoming),
                }
            }
            _ => Some(incoming),
        }
    }

    fn has_room_for_file(&self, cx: &Context, bytes: usize) -> bool {
        let expected = self.turned_away.values().filter(|it| it.is_expected).map(|it| it.bytes);
        let held: usize = self.stored.values().map(|it| it.payload.file_bytes()).chain(expected).sum();
        held + bytes <= cx.io.tuning.spare_memory.budget(MAX_FILE_BYTES)
    }

    fn has_room_for(&self, bytes: usize, most: usize) -> bool {
        let held = self.stored.values().map(|it| it.bytes).chain(self.waiting.iter().map(|it| it.bytes));
        held.sum::<usize>() + bytes <= most
    }
}

fn complete(mut incoming: Incoming, Payload { writes, file }: &Payload) -> Incoming {
    if let Request::PrepareUploaded { prepare, .. } = incoming.request {
        let mut prepare: Prepare = Arc::unwrap_or_clone(prepare);
        let part = &mut prepare.part;
        let stubs = std::mem::take(&mut part.writes);
        part.writes = writes.iter().filter(|write| part.scope.contains(&write.key)).cloned().collect();
        for (write, stub) in part.writes.iter_mut().zip(stubs) {
            write.inherited = stub.inherited;
        }
        part.set_file(file.clone());
        incoming.request = Request::Prepare(Arc::new(prepare));
    }
    incoming
}
