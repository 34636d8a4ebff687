//! Fills some of the holes that damage has left in a replica.
//!
//! For a hole's keys the replica is a learner with an empty disk, and so is every other that has lost some of them. The
//! sources are chosen by the same rule as for a catch-up.

use std::task::{Poll, ready};
use std::time::Duration;

use super::catch_up::{ask_for_statuses, statuses_in};
use super::destination::Destination;
use super::download::Download;
use crate::membership::view_name;
use crate::quorum::{Call, Context};
use crate::replica::{Failed, Filling, Hole, Replica, SourceChoice, choose_sources};
use crate::types::transitions::Transition;
use crate::types::{Bug, Event, Instant, Key, KeyRange, Sender, Space, Timestamp};
use crate::wire::{
    IntentKey, Member, PullCursor, PullPosition, Reply, Request, SourceStatus, TxnStateCursor, View,
};

const TIMEOUT: Duration = Duration::from_secs(3);
const HOLES_AT_ONCE: usize = 256;
const CHUNK_SCALE: u8 = 2;

#[derive(Debug)]
pub(crate) enum Mending {
    Asking { call: Box<Call>, asked_at: Instant },
    Copying(Box<Copying>),
}

#[derive(Debug)]
pub(crate) struct Copying {
    filling: Filling,
    /// The most complete one is the last, and is asked first.
    sources: Vec<Sender>,
    most_complete: Option<Sender>,
    step: Step,
    download: Option<Download>,
}

/// Intents come before versions, or a commit could slip between the two.
#[derive(Debug)]
enum Step {
    Intents(IntentKey),
    Versions(PullPosition),
}

impl Mending {
    pub fn begin(cx: &mut Context, replica: &Replica) -> Self {
        Self::Asking { call: Box::new(ask_for_statuses(cx, replica)), asked_at: cx.io.now }
    }

    pub fn advance(&mut self, cx: &mut Context, destination: &mut Destination) -> Poll<Result<(), Failed>> {
        loop {
            let (call, asked_at) = match self {
                Self::Asking { call, asked_at } => (call, *asked_at),
                Self::Copying(copying) => return copying.advance(cx, destination),
            };
            if call.poll(cx).is_err() || cx.io.sleep_until(asked_at + TIMEOUT).is_ready() {
                return Poll::Ready(Err(Failed));
            }
            let is_patient = cx.io.sleep_until(asked_at + TIMEOUT / 2).is_pending();
            let needed = if cx.io.planted(Bug::MendFromOne) { 1 } else { call.view().majority() };
            let (statuses, oldest_kept) = (statuses_in(call), cx.io.oldest_kept());
            let is_past_mending = |hole: &Hole| {
                hole.until <= oldest_kept || is_lost_by_most(&hole.keys, call.view(), &statuses)
            };
            let replicas = &mut destination.server.replicas;
            if replicas.give_up_history(&mut cx.io, destination.key, is_past_mending) {
                cx.io.log(Transition::HistoryLost { view: view_name(call.view()) });
                return Poll::Ready(Ok(()));
            }
            let holes = replicas.get(destination.key).ok_or(Failed)?.holes.iter().map(|hole| &hole.keys);
            // Some hole overlaps those of too many others, until they have filled theirs.
            let sources_for =
                |hole| match choose_sources(call.view(), as_for(hole, &statuses), needed, is_patient) {
                    SourceChoice::Found(sources) if !is_lost_by_most(hole, call.view(), &statuses) => {
                        Some(sources)
                    }
                    _ => None,
                };
            let Some((first, sources)) = holes.clone().find_map(|hole| Some((hole, sources_for(hole)?)))
            else {
                return Poll::Pending;
            };
            let mut copies = Vec::from_iter(sources.iter().filter(|(_, status)| status.whole));
            copies.sort_by_key(|(_, status)| status.watermarks.resolved_ts);
            let is_sound_there = |hole: &KeyRange| !copies.iter().any(|(_, status)| status.has_hole_in(hole));
            // A roll call needs every sound copy, and those differ from hole to hole.
            let shares_sources =
                |hole: &&KeyRange| *hole == first || !sources.is_roll_call() && is_sound_there(hole);
            let holes = holes
                .skip_while(|hole| *hole != first)
                .filter(shares_sources)
                .take(HOLES_AT_ONCE)
                .cloned()
                .collect();
            let highest = |of: fn(&SourceStatus) -> Timestamp| {
                copies.iter().map(|(_, it)| of(it)).max().unwrap_or_default()
            };
            let reach =
                (highest(|it| it.watermarks.resolved_ts), highest(|it| it.watermarks.tombstone_gc_ts));
            let filling = Filling::begin(&mut cx.io, destination.server, destination.key, holes, reach)?;
            let sources = Vec::from_iter(copies.iter().map(|(source, _)| *source));
            let (most_complete, step) = (sources.last().copied(), Step::Intents(IntentKey::default()));
            *self =
                Self::Copying(Box::new(Copying { filling, sources, most_complete, step, download: None }));
        }
    }
}

/// A roll call would excuse these members if they are founders or heirs, since an empty disk of those may never have voted.
fn is_lost_by_most(hole: &KeyRange, view: &View, statuses: &[(Sender, SourceStatus)]) -> bool {
    // The past of a seat whose member has not caught up is still with a predecessor.
    let has_lost = |member: &&Member| {
        let mut answers = member.stays().map_while(|stay| {
            let (_, status) = statuses.iter().find(|(from, _)| from.peer.id == stay.peer.id)?;
            Some((stay.replica_id, status))
        });
        let past = answers.find(|(replica_id, status)| status.replica_id == Some(*replica_id));
        past.is_some_and(|(_, status)| status.has_hole_in(hole))
    };
    view.members.iter().filter(has_lost).count() > view.slack()
}

/// What the statuses come to for the keys of one hole.
fn as_for(hole: &KeyRange, statuses: &[(Sender, SourceStatus)]) -> Vec<(Sender, SourceStatus)> {
    let narrow = |status: &SourceStatus| match status.has_hole_in(hole) {
        true => SourceStatus { is_trusted: false, replica_id: None, whole: false, ..status.clone() },
        false => status.clone(),
    };
    statuses.iter().map(|(from, status)| (*from, narrow(status))).collect()
}

impl Copying {
    fn advance(&mut self, cx: &mut Context, destination: &mut Destination) -> Poll<Result<(), Failed>> {
        let Destination { server, key, throttle, has_advanced } = destination;
        while let Some(&source) = self.sources.last() {
            let Some(download) = &mut self.download else {
                if cx.io.disk.space() == Space::Exhausted {
                    return Poll::Ready(Err(Failed));
                }
                // A small hole does not wait behind other copies, since its segment may be waiting for it.
                if matches!(&self.step, Step::Versions(PullPosition::Keys(from, _)) if !from.is_empty()) {
                    ready!(cx.io.sleep_until(throttle.next_at));
                }
                let replica = server.replicas.get(key).ok_or(Failed)?;
                self.download = Some(Download::begin(cx, replica, key, source, self.request()));
                continue;
            };
            ready!(download.poll(cx))?;
            match self.download.take().ok_or(Failed)?.into_answer()? {
                Reply::TxnStatePage(mut page) => {
                    self.step = match page.next.take() {
                        Some(TxnStateCursor::Intents(next)) => Step::Intents(next),
                        _ => Step::Versions(PullPosition::Keys(Key::new(), Timestamp::MAX)),
                    };
                    if !cx.io.planted(Bug::MendWithoutIntents) {
                        self.filling.inherit(&mut cx.io, server, key, *page)?;
                    }
                }
                Reply::Chunk(chunk) => {
                    throttle.spend(&cx.io, cx.io.now, chunk.file.size());
                    *has_advanced |= !chunk.file.is_empty();
                    self.filling.absorb(
                        &mut cx.io,
                        server,
                        key,
                        &chunk,
                        Some(source) == self.most_complete,
                    )?;
                    self.step = chunk.next.map_or(Step::Intents(IntentKey::default()), Step::Versions);
                    if matches!(self.step, Step::Intents(_)) {
                        self.sources.pop();
                    }
                }
                _ => return Poll::Ready(Err(Failed)),
            }
        }
        self.filling.finish(&mut cx.io, server, key)?;
        cx.io.events.add(Event::HolesMended, self.filling.holes.len() as u64);
        let view = view_name(&server.replicas.get(key).ok_or(Failed)?.view);
        cx.io.log(Transition::Mended { view, holes: self.filling.holes.len() });
        Poll::Ready(Ok(()))
    }

    fn request(&self) -> Request {
        match &self.step {
            Step::Intents(first) => Request::TxnState(TxnStateCursor::Intents(first.clone())),
            Step::Versions(from) => Request::Pull(PullCursor {
                from: from.clone(),
                only: self.filling.holes.clone(),
                after: if self.sources.last() == self.most_complete.as_ref() {
                    Timestamp::ZERO
                } else {
                    self.filling.resolved_ts
                },
                collected_to: Timestamp::ZERO,
                until: Timestamp::MAX,
                have: Vec::new(),
                listed_to: None,
                scale: CHUNK_SCALE,
                is_background: matches!(from, PullPosition::Keys(key, _) if !key.is_empty()),
            }),
        }
    }
}
