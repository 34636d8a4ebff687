//! One question put to the members of one view.
//!
//! Members serve a request only in the epoch that it names, so the replies to one call can be
//! counted together, and replies to different calls never are. A call hedges, repeats what may have
//! been lost and brings lagging members up to date. Its owner must poll it on every advance.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use super::context::Context;
use crate::io::Io;
use crate::types::{Event, Instant, Key, Peer, Sender};
use crate::wire::{CallId, Message, Reply, Request, SegmentRef, Shed, View};

const FIRST_REPEAT: Duration = Duration::from_millis(250);
const SLOWEST_REPEAT: Duration = Duration::from_secs(1);

/// The view is no longer the newest known; start again with the directory's.
#[derive(Debug)]
pub(crate) struct Superseded;

#[derive(Debug)]
pub(crate) struct Answered {
    pub from: Sender,
    pub reply: Reply,
}

#[derive(Debug)]
enum State {
    InReserve,
    Asked,
    Declined,
    Answered(Answered),
}

#[derive(Debug)]
struct Target {
    peer: Peer,
    request: Request,
    state: State,
}

#[derive(Debug)]
pub(crate) struct Call {
    id: CallId,
    view: Arc<View>,
    key: Key,
    targets: Vec<Target>,
    began: Instant,
    next_nudge: Instant,
    repeat_after: Duration,
    /// How much longer than its distance a member may take, before the reserves are asked.
    leeway: Duration,
    /// Whether reply times still say something about the network.
    timed: bool,
    /// Whether the time to its majority has yet to be reported, as a measure of the queues.
    gauges_queues: bool,
    doubts_view: bool,
    is_superseded: bool,
}

impl Call {
    /// Asks each of `targets` at once. `key` says which of their segments is meant.
    pub fn each(
        cx: &mut Context,
        view: &Arc<View>,
        key: &Key,
        targets: impl IntoIterator<Item = (Peer, Request)>,
    ) -> Self {
        let mut call = Self::unsent(&mut cx.io, view, key, targets);
        while call.ask_reserve(cx) {}
        call
    }

    pub fn everyone(cx: &mut Context, view: &Arc<View>, key: &Key, request: Request) -> Self {
        Self::each(cx, view, key, view.peers().map(|peer| (peer, request.clone())))
    }

    /// Sends `request` to every member once. Nothing is repeated, and the replies are ignored.
    pub fn broadcast(io: &mut Io, view: &Arc<View>, key: &Key, request: Request) {
        let call = io.new_call_id();
        for peer in view.peers() {
            let segment = SegmentRef { key: key.clone(), epoch: view.epoch };
            io.send(peer, Message::Request { call, segment, request: request.clone() });
        }
    }

    /// Asks the first `count` of `targets`, and the others only if those decline or are slow.
    pub fn hedged(
        cx: &mut Context,
        view: &Arc<View>,
        key: &Key,
        targets: impl IntoIterator<Item = (Peer, Request)>,
        count: usize,
    ) -> Self {
        let mut call = Self::unsent(&mut cx.io, view, key, targets);
        call.timed = true;
        call.gauges_queues = true;
        let first = call.targets.iter().take(count).map(|target| target.peer.id);
        call.leeway = first.map(|node| cx.peers.detector.leeway(cx.io.now, node)).max().unwrap_or_default();
        for _ in 0..count {
            call.ask_reserve(cx);
        }
        call.expect_the_nearest(cx);
        call
    }

    /// A silent neighbour is missed long before a distant member's answer is due, and a reserve can still be in time.
    fn expect_the_nearest(&mut self, cx: &Context) {
        self.next_nudge = self.awaited().map(|peer| self.due_from(cx, peer)).min().unwrap_or(self.next_nudge);
    }

    fn due_from(&self, cx: &Context, peer: Peer) -> Instant {
        self.began + cx.peers.detector.distance(peer.id) + self.leeway
    }

    fn awaited(&self) -> impl Iterator<Item = Peer> {
        self.targets.iter().filter(|target| matches!(target.state, State::Asked)).map(|target| target.peer)
    }

    /// For requests that are slow or large by nature: waits this long before hedging or repeating.
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.next_nudge = self.began + timeout;
        self.repeat_after = self.repeat_after.max(timeout);
        self.timed = false;
        self.gauges_queues = false;
        self
    }

    pub fn with_double_timeout(self, cx: &Context) -> Self {
        let last_due = self.awaited().map(|peer| self.due_from(cx, peer)).max().unwrap_or(self.next_nudge);
        let timeout = 2 * (last_due - self.began);
        self.with_timeout(timeout)
    }

    fn unsent(
        io: &mut Io,
        view: &Arc<View>,
        key: &Key,
        targets: impl IntoIterator<Item = (Peer, Request)>,
    ) -> Self {
        let target = |(peer, request)| Target { peer, request, state: State::InReserve };
        Self {
            id: io.new_call_id(),
            view: view.clone(),
            key: key.clone(),
            targets: targets.into_iter().map(target).collect(),
            began: io.now,
            next_nudge: io.now + FIRST_REPEAT,
            repeat_after: FIRST_REPEAT,
            leeway: Duration::ZERO,
            timed: false,
            gauges_queues: false,
            doubts_view: false,
            is_superseded: false,
        }
    }

    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn answers(&self) -> impl Iterator<Item = &Answered> + Clone {
        self.targets.iter().filter_map(|target| match &target.state {
            State::Answered(answered) => Some(answered),
            _ => None,
        })
    }

    pub fn replies(&self) -> impl Iterator<Item = &Reply> + Clone {
        self.answers().map(|answered| &answered.reply)
    }

    pub fn into_answers(self) -> impl Iterator<Item = Answered> {
        self.targets.into_iter().filter_map(|target| match target.state {
            State::Answered(answered) => Some(answered),
            _ => None,
        })
    }

    /// Those who have answered or declined.
    pub fn heard_from(&self) -> impl Iterator<Item = Peer> + Clone {
        let heard = |target: &&Target| matches!(target.state, State::Declined | State::Answered(_));
        self.targets.iter().filter(heard).map(|target| target.peer)
    }

    /// Discards the answers that `unfit` picks, and asks those members for `request` instead.
    pub fn ask_again(
        &mut self,
        cx: &mut Context,
        unfit: impl Fn(&Reply) -> bool,
        request: impl Fn() -> Request,
    ) {
        for index in 0..self.targets.len() {
            if matches!(&self.targets[index].state, State::Answered(answered) if unfit(&answered.reply)) {
                self.targets[index].request = request();
                self.ask(cx, index);
            }
        }
    }

    /// Counts the answers that `unfit` picks as declined, so that they are asked again in a while.
    pub fn ask_later(&mut self, unfit: impl Fn(&Reply) -> bool) {
        for target in &mut self.targets {
            if matches!(&target.state, State::Answered(answered) if unfit(&answered.reply)) {
                target.state = State::Declined;
            }
        }
    }

    pub fn poll_majority(&mut self, cx: &mut Context) -> Poll<Result<(), Superseded>> {
        self.poll_count(cx, self.view.majority())
    }

    pub fn poll_count(&mut self, cx: &mut Context, count: usize) -> Poll<Result<(), Superseded>> {
        if self.answers().count() < count {
            self.poll(cx)?;
        }
        if self.answers().count() < count {
            return Poll::Pending;
        }
        if count >= self.view.majority() {
            cx.flow.stall_breaker.note_majority(&self.view);
        }
        if std::mem::take(&mut self.gauges_queues) {
            let distances = self.answers().map(|answered| cx.peers.detector.distance(answered.from.peer.id));
            let distance = distances.max().unwrap_or_default();
            let is_strained = cx.knows_of_strain();
            cx.flow.concurrency_limit.note_round(self.began, distance, cx.io.now, is_strained);
        }
        Poll::Ready(Ok(()))
    }

    /// Takes in a reply if one has come, and nudges the silent if it is time.
    pub fn poll(&mut self, cx: &mut Context) -> Result<(), Superseded> {
        self.is_superseded = self.is_superseded || self.listen(cx).is_err();
        if self.is_superseded { Err(Superseded) } else { Ok(()) }
    }

    fn listen(&mut self, cx: &mut Context) -> Result<(), Superseded> {
        if let Some((from, reply)) = cx.io.take_reply(self.id) {
            self.absorb(cx, from, reply)?;
        }
        cx.io.wake_at(self.next_nudge);
        let is_due = cx.io.now >= self.next_nudge;
        if (is_due || self.doubts_view) && cx.peers.views.epoch_at(&self.key) > self.view.epoch {
            return Err(Superseded);
        }
        if is_due {
            self.nudge(cx);
        }
        if self.doubts_view {
            cx.peers.views.waiting.insert(cx.io.running.task);
        }
        Ok(())
    }

    fn absorb(&mut self, cx: &mut Context, from: Sender, reply: Reply) -> Result<(), Superseded> {
        let unanswered = |target: &Target| matches!(target.state, State::Asked | State::Declined);
        let Some(index) =
            self.targets.iter().position(|target| target.peer.id == from.peer.id && unanswered(target))
        else {
            return Ok(());
        };
        match reply {
            Reply::Moved(_) => {
                self.targets[index].state = State::Declined;
                return Err(Superseded);
            }
            Reply::Behind if matches!(self.targets[index].state, State::Asked) => {
                cx.io.send(from.peer, Message::Views(vec![self.view.clone()]));
                self.ask(cx, index);
                self.targets[index].state = State::Declined;
                self.ask_reserve(cx);
            }
            Reply::Behind | Reply::NotServing => {
                self.targets[index].state = State::Declined;
                self.ask_reserve(cx);
            }
            reply => {
                self.targets[index].state = State::Answered(Answered { from, reply });
                if self.timed {
                    cx.peers.detector.note_round_trip(cx.io.now, from.peer.id, self.began);
                    self.expect_the_nearest(cx);
                }
            }
        }
        Ok(())
    }

    fn nudge(&mut self, cx: &mut Context) {
        self.timed = false;
        for peer in self.awaited() {
            // This node's own reply waits for a writer, and the node is no less near for that.
            if peer != cx.io.me.peer && self.due_from(cx, peer) <= cx.io.now {
                cx.peers.detector.note_waiting(cx.io.now, peer.id, self.began);
            }
        }
        let is_missing = |target: &&Target| match target.state {
            State::Asked => cx.peers.detector.is_doubtful(cx.io.now, target.peer.id),
            State::Declined => true,
            State::InReserve | State::Answered(_) => false,
        };
        if self.targets.iter().filter(is_missing).count() > self.view.slack() {
            cx.flow.stall_breaker.note_stall(cx.io.now, &self.view);
        }
        let is_deserted = self.targets.iter().all(|target| {
            cx.peers.detector.is_doubtful(cx.io.now, target.peer.id)
                || matches!(target.state, State::InReserve)
        });
        let is_hedge = self.ask_reserve(cx);
        if is_deserted || !is_hedge {
            // The members may be gone, with nobody left among them to say so.
            cx.peers.views.look_up(cx.io.now, &self.key);
            self.doubts_view = true;
        }
        if is_hedge {
            cx.io.count(Event::Hedged);
            while self.ask_reserve(cx) {}
        } else {
            for index in 0..self.targets.len() {
                let Target { peer, state, .. } = &self.targets[index];
                // One that says it is behind has most likely just not got to it, and a repeat would add to that.
                let is_due = match state {
                    State::Answered(_) => false,
                    State::Asked if cx.health_of(peer.id).shed > Shed(0) => cx.io.rng.u8(..4) == 0,
                    _ => true,
                };
                if is_due {
                    self.ask(cx, index);
                }
            }
            self.repeat_after = (2 * self.repeat_after).min(SLOWEST_REPEAT).max(self.repeat_after);
        }
        self.next_nudge = cx.io.now + self.repeat_after;
        cx.io.wake_at(self.next_nudge);
    }

    fn ask_reserve(&mut self, cx: &mut Context) -> bool {
        let next = self.targets.iter().position(|target| matches!(target.state, State::InReserve));
        if let Some(index) = next {
            self.ask(cx, index);
        }
        next.is_some()
    }

    fn ask(&mut self, cx: &mut Context, index: usize) {
        let target = &mut self.targets[index];
        target.state = State::Asked;
        let segment = SegmentRef { key: self.key.clone(), epoch: self.view.epoch };
        let peer = cx.peers.detector.locate(cx.io.now, target.peer);
        cx.io.send(peer, Message::Request { call: self.id, segment, request: target.request.clone() });
    }
}
