//! Spreads a hot value through a tree of its readers, so that no link carries more than a few copies of it.
//!
//! A node that lacks it asks the nearest replica. Whoever is asked sends it to the first few askers, and refers the others to
//! those. Each value gets a tree of its own, and none crosses to another site more than once.

use std::task::{Poll, ready};
use std::time::Duration;

use super::round::timeout;
use crate::quorum::{Context, SilenceCheck};
use crate::types::{Event, Instant, Key, Peer, Table, Value};
use crate::wire::{CallId, Caller, Message, Reply, ValueDigest, ValueQuery, Version, View};

const MIN_CHILDREN: usize = 2;
/// A node takes more children as long as it sends them less than this part of `Tuning::hot_value_bytes`.
const SHARE_FOR_CHILDREN: usize = 4;
const MAX_STEPS: u32 = 40;
const MAX_FAILURES: u32 = 4;
/// The slowest line that a download waits for.
const TIME_PER_BYTE: Duration = Duration::from_micros(4);

/// A replica has named a hot value that it has locked. The nearest one will mostly have it by now.
pub(crate) fn on_value_ahead(cx: &mut Context, from: Peer, key: &Key, digest: ValueDigest) {
    let view = cx.peers.views.view_at(key).cloned();
    let nearest = view.and_then(|view| nearest_replica(cx, &view));
    cx.io.hot_values.want(digest, key, nearest.into_iter().chain([from]).collect());
}

pub(super) fn nearest_replica(cx: &mut Context, view: &View) -> Option<Peer> {
    let rotation = cx.io.rng.usize(..1 << 16);
    let mut members = cx.nearest_first(view, rotation).into_iter().map(|member| member.peer);
    members.find(|peer| peer.id != cx.io.me.peer.id)
}

pub(crate) fn on_value_query(cx: &mut Context, caller: Caller, query: ValueQuery) {
    let ValueQuery { digest, key, site, failed } = query;
    let can_be_asked = !cx.is_gateway(caller.peer.id);
    let io = &mut cx.io;
    // This replica may have got the write since it answered the reader.
    if io.hot_values.get(io.now, digest).is_none_or(|hot| hot.bytes.is_none())
        && let Ok(Some(record)) = io.disk.store().try_get(Table::Current, &key)
        && let value = Version::strip(record)
        && io.hot_values.digest_of(&value) == digest
    {
        io.settle_hot_value(digest, Some(value));
    }
    if io.declines_for_unsent_replies(caller) {
        return;
    }
    let Some(hot) = io.hot_values.get(io.now, digest) else { return io.reply(caller, Reply::NotServing) };
    hot.children.retain(|(child, _)| child.id != caller.peer.id && Some(child.id) != failed);
    let affordable = io.tuning.hot_value_bytes / SHARE_FOR_CHILDREN / digest.length.max(1) as usize;
    let room = if site == io.location.site { affordable.max(MIN_CHILDREN) } else { 1 };
    let at_site =
        Vec::from_iter(hot.children.iter().filter(|(_, its)| *its == site).map(|&(child, _)| child));
    if at_site.len() >= room {
        hot.turns += 1;
        let child = at_site[hot.turns % at_site.len()];
        return io.reply(caller, Reply::FollowInstead(child));
    }
    if can_be_asked {
        hot.children.push((caller.peer, site));
    }
    match hot.bytes.clone() {
        Some(value) => io.send_hot_value(caller, &value),
        None => {
            hot.waiters.push(caller);
            for (offset, piece) in hot.pieces.clone() {
                io.reply(caller, Reply::HotValue { offset, length: digest.length, piece });
            }
        }
    }
}

/// Gets one hot value, for all of this node's readers and children.
#[derive(Debug)]
pub(crate) struct ValueDownload {
    query: ValueQuery,
    /// The roots of the trees that are left to try. The present one is first.
    replicas: Vec<Peer>,
    asked: Option<Asked>,
    steps: u32,
    failures: u32,
}

#[derive(Debug)]
struct Asked {
    peer: Peer,
    call: CallId,
    check: SilenceCheck,
    until: Instant,
}

impl ValueDownload {
    pub fn new(cx: &Context, digest: ValueDigest, key: Key, mut replicas: Vec<Peer>) -> Self {
        replicas.retain(|replica| replica.id != cx.io.me.peer.id);
        let query = ValueQuery { digest, key, site: cx.io.location.site.clone(), failed: None };
        Self { query, replicas, asked: None, steps: 0, failures: 0 }
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<()> {
        let value = ready!(self.poll(cx));
        cx.io.settle_hot_value(self.query.digest, value);
        Poll::Ready(())
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<Option<Value>> {
        while self.steps < MAX_STEPS
            && self.failures < MAX_FAILURES
            && let Some(&root) = self.replicas.first()
        {
            let Some(Asked { peer, call, check, until }) = &mut self.asked else {
                self.ask(cx, root);
                continue;
            };
            match cx.io.take_reply(*call) {
                Some((_, Reply::HotValue { offset, length, piece })) => {
                    if let Some(value) = pass_on(cx, self.query.digest, offset, length, piece) {
                        cx.io.events.add(Event::ValuePassedOn, u64::from(*peer != root));
                        return Poll::Ready(Some(value));
                    }
                    continue;
                }
                Some((_, Reply::FollowInstead(child))) => {
                    self.ask(cx, child);
                    continue;
                }
                None if check.poll(cx, peer.id).is_pending() => ready!(cx.io.sleep_until(*until)),
                _ => {}
            }
            self.failures += 1;
            self.query.failed = Some(peer.id);
            self.replicas.retain(|replica| replica.id != peer.id);
            self.asked = None;
        }
        Poll::Ready(None)
    }

    fn ask(&mut self, cx: &mut Context, peer: Peer) {
        let call = cx.io.new_call_id();
        cx.io.send(peer, Message::AskHotValue { call, query: self.query.clone() });
        let check = SilenceCheck::after(cx, cx.peers.detector.distance(peer.id));
        let until = cx.io.now + timeout(cx) + TIME_PER_BYTE * self.query.digest.length;
        self.asked = Some(Asked { peer, call, check, until });
        self.steps += 1;
    }
}

/// Keeps a piece, and sends it to the children. Returns the value once that is whole.
fn pass_on(cx: &mut Context, digest: ValueDigest, offset: u32, length: u32, piece: Value) -> Option<Value> {
    cx.flow.note_bytes_read(piece.len());
    let io = &mut cx.io;
    let hot = io.hot_values.get(io.now, digest)?;
    hot.pieces.insert(offset, piece.clone());
    let whole = hot.assemble(length as usize);
    let (readers, children): (Vec<_>, Vec<_>) =
        hot.waiters.iter().partition(|waiter| waiter.peer.id == io.me.peer.id);
    if whole.is_some() {
        hot.waiters = readers;
    }
    for child in children {
        io.reply(child, Reply::HotValue { offset, length, piece: piece.clone() });
    }
    whole
}
