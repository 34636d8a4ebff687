//! Fills some of the holes that damage has left in a replica.

use std::task::{Poll, ready};
use std::time::Duration;

use super::catch_up::{ask_for_statuses, statuses_in};
use super::destination::Destination;
use super::download::Download;
use super::hole_sources::{HoleSources, Supply};
use crate::io::Precedence;
use crate::membership::view_name;
use crate::quorum::{Call, Context};
use crate::replica::{Failed, Filling, Hole, Replica};
use crate::types::transitions::Transition;
use crate::types::{Bug, Event, Instant, Key, Sender, Space, Timestamp};
use crate::wire::{IntentKey, PullCursor, PullPosition, Reply, Request, SourceStatus, TxnStateCursor};

const TIMEOUT: Duration = Duration::from_secs(3);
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

impl Step {
    fn first_intents() -> Self {
        Self::Intents(IntentKey::default())
    }

    fn first_versions() -> Self {
        Self::Versions(PullPosition::Keys(Key::new(), Timestamp::MAX))
    }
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
            let sources = HoleSources::new(call.view(), statuses_in(call), needed, is_patient);
            let replicas = &mut destination.server.replicas;
            let replica = replicas.get(destination.key).ok_or(Failed)?;
            // The damage may be why nothing is served, so here the history expires in an outage too.
            let now = cx.io.timestamp();
            let (supply, oldest) =
                (sources.supply(replica), cx.io.oldest_kept_at(now).max(replica.oldest_readable()));
            let is_given_up =
                |hole: &Hole| hole.until <= oldest || supply.is_none() && sources.is_past_mending(hole);
            if replicas.give_up_history(&mut cx.io, destination.key, is_given_up) {
                cx.io.log(Transition::HistoryLost { view: view_name(call.view()) });
                return Poll::Ready(Ok(()));
            }
            let Some(Supply { holes, mut copies }) = supply else { return Poll::Pending };
            copies.sort_by_key(|(_, status)| status.watermarks.resolved_ts);
            let highest = |of: fn(&SourceStatus) -> Timestamp| {
                copies.iter().map(|(_, it)| of(it)).max().unwrap_or_default()
            };
            let reach =
                (highest(|it| it.watermarks.resolved_ts), highest(|it| it.watermarks.tombstone_gc_ts));
            let filling = Filling::begin(&mut cx.io, destination.server, destination.key, holes, reach)?;
            let sources = Vec::from_iter(copies.iter().map(|(source, _)| *source));
            let most_complete = sources.last().copied();
            let step = if filling.needs_intents { Step::first_intents() } else { Step::first_versions() };
            *self =
                Self::Copying(Box::new(Copying { filling, sources, most_complete, step, download: None }));
        }
    }
}

impl Copying {
    fn advance(&mut self, cx: &mut Context, destination: &mut Destination) -> Poll<Result<(), Failed>> {
        let Destination { server, key, has_advanced, is_needed, .. } = destination;
        let precedence = if *is_needed { Precedence::Awaited } else { Precedence::CatchUp };
        while let Some(&source) = self.sources.last() {
            let Some(download) = &mut self.download else {
                if cx.io.disk.space() == Space::Exhausted {
                    return Poll::Ready(Err(Failed));
                }
                // A small hole does not wait behind other copies, since its segment may be waiting for it.
                if matches!(&self.step, Step::Versions(PullPosition::Keys(from, _)) if !from.is_empty()) {
                    ready!(cx.io.sleep_until(cx.io.downlink.next_at(precedence)));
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
                        _ => Step::first_versions(),
                    };
                    if !cx.io.planted(Bug::MendWithoutIntents) {
                        self.filling.inherit(&mut cx.io, server, key, *page)?;
                    }
                }
                Reply::Chunk(chunk) => {
                    cx.io.downlink.spend(
                        precedence,
                        cx.io.pull_rate(precedence),
                        cx.io.now,
                        chunk.file.size(),
                    );
                    *has_advanced |= !chunk.file.is_empty();
                    self.filling.absorb(
                        &mut cx.io,
                        server,
                        key,
                        &chunk,
                        Some(source) == self.most_complete,
                    )?;
                    self.step = chunk.next.map_or_else(Step::first_intents, Step::Versions);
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
