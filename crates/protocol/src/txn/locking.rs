//! The first half of a commit: a majority of every touched segment locks and logs its share.
//! Until the coordinator relays their votes, it may still give up by itself.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use crate::io::Io;
use crate::peers::Tile;
use crate::quorum::{Call, Context};
use crate::types::{Bug, Instant, Key, KeyRange, Peer, Timestamp};
use crate::wire::{Decision, Member, Prepare, Prepared, Reply, Request, TxnId, TxnPart, Version, View};

/// Extra patience for large transactions, as if they crawled at this many bytes a second.
const SLOWEST_BYTES_PER_SECOND: u32 = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LockFailure {
    /// What it read has changed, or a more senior transaction holds a lock.
    Conflict,
    NoRoom,
    /// The view that was to stamp it is over.
    Superseded,
    /// A segment has no majority within reach.
    Silence,
}

#[derive(Debug)]
pub(crate) struct Locking {
    pub id: TxnId,
    parts: Vec<(Arc<Prepare>, Call)>,
    /// Shares whose views have moved on, until the new ones are known.
    displaced: Vec<Arc<Prepare>>,
    timeout: Duration,
    gives_up_at: Instant,
    /// The same, once some replica has objected and the rest may never make up for it.
    gives_up_contested_at: Instant,
}

/// One segment's share, locked at a majority.
#[derive(Debug)]
pub(super) struct Held {
    pub prepare: Arc<Prepare>,
    pub view: Arc<View>,
    pub holders: Vec<(Peer, Prepared)>,
}

#[derive(Debug)]
pub(crate) struct Locked {
    pub(super) parts: Vec<Held>,
}

impl Locking {
    /// Sends the prepares, once every view is known. `whole` must write something.
    pub fn begin(
        cx: &mut Context,
        whole: &TxnPart,
        is_blind: bool,
        first_tried: &mut Option<Timestamp>,
    ) -> Poll<Self> {
        let tiles = ready!(touched_tiles(cx, whole));
        let id = TxnId { at: cx.io.timestamp(), nonce: cx.io.rng.u64(..) };
        let first_tried = *first_tried.get_or_insert(id.at);
        let parts: Vec<TxnPart> = tiles.iter().map(|tile| whole.within(&tile.range)).collect();
        // Stamps only work at the home. Failing a hot segment any will do, and taking turns spreads the work.
        let written = parts.iter().enumerate().filter(|(_, part)| !part.writes.is_empty());
        let heats = written
            .filter_map(|(index, part)| Some((cx.peers.views.heat_at(cx.io.now, &part.scope.start)?, index)));
        let hottest = heats.clone().max();
        let had_choice =
            hottest.is_some_and(|(hottest, _)| heats.filter(|(heat, _)| heat.rivals(hottest)).count() > 1);
        let anchor = hottest.map_or_else(|| cx.io.rng.usize(..tiles.len()), |(_, index)| index);
        let timeout = cx.io.tuning.commit_timeout
            + Duration::from_secs(whole.weight() as u64) / SLOWEST_BYTES_PER_SECOND;

        let begin = |(tile, part): (&Tile, TxnPart)| {
            let stamper = hottest
                .map(|_| if cx.io.planted(Bug::StampEverywhere) { tile } else { &tiles[anchor] }.view.name());
            ask(
                cx,
                tile,
                Prepare {
                    id,
                    first_tried,
                    anchor: tiles[anchor].range.start.clone(),
                    part,
                    is_blind,
                    stamper,
                    had_choice,
                },
                timeout,
            )
        };
        let parts = tiles.iter().zip(parts).map(begin).collect();
        let contested_timeout = timeout / 8 + 2 * cx.peers.detector.slow_round_trip();
        Poll::Ready(Self {
            id,
            parts,
            displaced: Vec::new(),
            timeout,
            gives_up_at: cx.io.now + timeout * 4,
            gives_up_contested_at: cx.io.now + contested_timeout,
        })
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Result<Locked, LockFailure>> {
        self.follow_view_changes(cx)?;
        let mut is_locked = self.displaced.is_empty();
        for (_, call) in &self.parts {
            if prepared(call) >= call.view().majority() {
                continue;
            }
            is_locked = false;
            let conflicts = call.answers().count() - prepared(call);
            if conflicts > call.view().slack()
                || call.heard_from().count() > prepared(call)
                    && cx.io.sleep_until(self.gives_up_contested_at).is_ready()
            {
                let lacks_room = call.replies().any(|reply| matches!(reply, Reply::NoRoom));
                return Poll::Ready(Err(if lacks_room {
                    LockFailure::NoRoom
                } else {
                    LockFailure::Conflict
                }));
            }
        }
        if !is_locked {
            ready!(cx.io.sleep_until(self.gives_up_at));
            return Poll::Ready(Err(LockFailure::Silence));
        }
        let hold = |(prepare, call): (Arc<Prepare>, Call)| {
            let view = call.view().clone();
            let holders = call.into_answers().filter_map(|answered| match answered.reply {
                Reply::Prepared(prepared) => Some((answered.from.peer, prepared)),
                _ => None,
            });
            let holders: Vec<_> = holders.collect();
            // Readers ask only some of the replicas, and a newcomer has seen few writers yet.
            let mut heats: Vec<_> = holders.iter().filter_map(|(_, prepared)| prepared.heat).collect();
            heats.sort();
            let heat = heats.get(heats.len() / 2).copied();
            cx.peers.views.note_heat(cx.io.now, &view.range, heat);
            Held { prepare, view, holders }
        };
        Poll::Ready(Ok(Locked { parts: self.parts.drain(..).map(hold).collect() }))
    }

    /// Takes in replies. A share whose view has moved on is prepared again in the new one, so that a wide
    /// transaction does not need all its segments to stand still at once.
    fn follow_view_changes(&mut self, cx: &mut Context) -> Result<(), LockFailure> {
        let is_superseded =
            |(_, call): &mut (_, Call)| prepared(call) < call.view().majority() && call.poll(cx).is_err();
        let mut has_lost_stamper = false;
        for (prepare, call) in self.parts.extract_if(.., is_superseded).collect::<Vec<_>>() {
            has_lost_stamper |= prepare.stamps_in(call.view());
            self.displaced.push(prepare);
        }
        if has_lost_stamper {
            return Err(LockFailure::Superseded);
        }
        self.displaced.retain(|prepare| {
            let Poll::Ready(tiles) = touched_tiles(cx, &prepare.part) else { return true };
            for tile in tiles {
                let anchor = prepare.anchor.clone();
                let stamper = prepare.stamper.clone();
                let piece = Prepare { part: prepare.part.within(&tile.range), anchor, stamper, ..**prepare };
                let (piece, mut call) = ask(cx, &tile, piece, self.timeout);
                _ = call.poll(cx);
                let place =
                    self.parts.partition_point(|(other, _)| other.part.scope.start < piece.part.scope.start);
                self.parts.insert(place, (piece, call));
            }
            false
        });
        Ok(())
    }

    /// Whether the share that includes `key` needs nothing more.
    pub fn has_locked(&self, key: &Key) -> bool {
        let mut parts = self.parts.iter().filter(|(prepare, _)| prepare.part.scope.contains(key));
        parts.any(|(_, call)| prepared(call) >= call.view().majority())
    }

    pub fn abort(&self, cx: &mut Context) {
        for prepare in &self.displaced {
            if let Some(view) = cx.peers.views.view_at(&prepare.part.scope.start).cloned() {
                unlock(&mut cx.io, prepare, &view);
            }
        }
        for (prepare, call) in &self.parts {
            unlock(&mut cx.io, prepare, call.view());
        }
    }
}

impl Held {
    /// The nearest first, but ahead of all those who have just granted their locks, and so are alive.
    pub fn holders_first(&self, cx: &mut Context) -> Vec<&Member> {
        let mut members = cx.nearest_first(&self.view, 0);
        members.sort_by_key(|member| self.holders.iter().all(|(holder, _)| *holder != member.peer));
        members
    }

    pub fn proposal(&self) -> Timestamp {
        self.holders.iter().map(|(_, prepared)| prepared.at).max().unwrap_or_default()
    }
}

impl Locked {
    /// For a blind transaction: the newest version of each key that it has locked.
    pub fn found(&self) -> impl Iterator<Item = (&Key, Option<Version>)> {
        self.parts.iter().flat_map(|held| {
            held.prepare.part.blind_keys().enumerate().map(|(index, key)| {
                let found = || {
                    held.holders.iter().map(|(_, prepared)| {
                        (prepared.found.get(index).copied().flatten(), prepared.tombstone_gc_ts)
                    })
                };
                let newest = found().filter_map(|(version, _)| version).max_by_key(|version| version.at);
                // A replica that has swept past a version and lacks the key knows that it was deleted.
                (
                    key,
                    newest.filter(|newest| {
                        !found().any(|(version, tombstone_gc_ts)| {
                            version.is_none() && newest.at <= tombstone_gc_ts
                        })
                    }),
                )
            })
        })
    }

    pub fn abort(&self, io: &mut Io) {
        for held in &self.parts {
            unlock(io, &held.prepare, &held.view);
        }
    }
}

fn ask(cx: &mut Context, tile: &Tile, prepare: Prepare, timeout: Duration) -> (Arc<Prepare>, Call) {
    let prepare = Arc::new(prepare);
    let call = Call::everyone(cx, &tile.view, &tile.range.start, Request::Prepare(prepare.clone()));
    (prepare, call.with_timeout(timeout))
}

fn prepared(call: &Call) -> usize {
    call.replies().filter(|reply| matches!(reply, Reply::Prepared(_))).count()
}

/// Sent at once, so that it is ahead of a retry's prepares. Whoever misses it will ask the managers.
fn unlock(io: &mut Io, Prepare { id, part, .. }: &Prepare, view: &Arc<View>) {
    let request = Request::Decide {
        id: *id,
        scope: part.scope.clone(),
        decision: Arc::new(Decision::Abort),
        writes: None,
    };
    Call::broadcast(io, view, &part.scope.start, request);
}

/// One tile for each view that the transaction touches, just wide enough for all that it does there.
fn touched_tiles(cx: &mut Context, whole: &TxnPart) -> Poll<Vec<Tile>> {
    let written = whole.writes.iter().map(|write| KeyRange::single(&write.key));
    let ranges =
        whole.reads.iter().map(|read| read.range.clone()).filter(|range| !range.is_empty()).chain(written);
    let mut pieces = Vec::new();
    for tiling in ranges.map(|range| cx.tile(&range)).collect::<Vec<_>>() {
        pieces.extend(ready!(tiling));
    }
    pieces.sort_by(|a, b| a.range.start.cmp(&b.range.start));
    pieces.dedup_by(|next, tile| {
        let same = Arc::ptr_eq(&tile.view, &next.view);
        if same {
            tile.range = tile.range.hull(&next.range);
        }
        same
    });
    Poll::Ready(pieces)
}
