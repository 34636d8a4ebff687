//! A segment's watermarks are in order, and neither they nor its epoch and promise ever fall.

use super::require::require;
use crate::io::{Fact, Io};
use crate::replica::{Contents, Replica, Server};
use crate::types::{KeyRange, NodeId, Timestamp};
use crate::wire::{Ballot, Epoch, Watermarks};

/// A replica as of the last check.
pub(super) struct SeenReplica {
    range: KeyRange,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
struct State {
    epoch: Epoch,
    promised: Ballot,
    accepted: Option<Ballot>,
    watermarks: Watermarks,
    is_whole: bool,
    /// A copy loses its replica id when it is given up, and only a catch-up gives it one again.
    has_replica_id: bool,
    is_voter: bool,
}

impl State {
    fn of(io: &Io, replica: &Replica) -> Self {
        Self {
            epoch: replica.view.epoch,
            promised: replica.promised(),
            accepted: replica.accepted_ballot(),
            watermarks: replica.watermarks,
            is_whole: replica.contents == Contents::Whole && replica.holes.is_empty(),
            has_replica_id: replica.has_replica_id(),
            is_voter: replica.is_voter(io.me),
        }
    }
}

pub(super) fn check_replicas(
    io: &mut Io,
    server: &Server,
    seen: &mut Vec<SeenReplica>,
) -> Result<(), String> {
    let mut has_changed = false;
    let mut count = 0;
    for replica in server.replicas.iter() {
        let now = State::of(io, replica);
        let is_same = seen.get(count).is_some_and(|seen| seen.state == now && seen.range == replica.range);
        count += 1;
        if is_same {
            continue;
        }
        has_changed = true;
        // There are several after a merge, and none if the segment is new to this node.
        let pieces = seen.iter().filter(|piece| piece.range.overlaps(&replica.range));
        let before: Vec<State> = pieces.map(|piece| piece.state).collect();
        check_order(io.me.peer.id, server, replica, &now)
            .and_then(|()| check_nothing_fell(&before, &now, least_resolved_ts(io, seen, &replica.range)))
            .map_err(|broken| format!("in {:?}, {:?}: {broken}", replica.range, now.epoch))?;
        report(io, replica, seen, &now);
    }
    if has_changed || count != seen.len() {
        let see =
            |replica: &Replica| SeenReplica { range: replica.range.clone(), state: State::of(io, replica) };
        *seen = server.replicas.iter().map(see).collect();
    }
    Ok(())
}

fn check_order(me: NodeId, server: &Server, replica: &Replica, state: &State) -> Result<(), String> {
    let Watermarks { resolved_ts, history_gc_ts, tombstone_gc_ts, txn_gc_ts, .. } = state.watermarks;
    require!(replica.view.range.covers(&replica.range), "the replica is wider than its view");
    require!(state.accepted <= Some(state.promised), "a view was accepted above the promised ballot");
    require!(
        tombstone_gc_ts <= history_gc_ts,
        "it has collected tombstones up to {tombstone_gc_ts:?}, but can be read from {history_gc_ts:?}"
    );
    require!(replica.view.holders().count() <= replica.view.slack(), "most of the seats are thin");
    if state.is_voter {
        require!(
            !replica.is_thin() || replica.view.member(me).is_some_and(|seat| seat.thin.is_some()),
            "it votes with a thin copy in a full seat"
        );
        let floor = server.manager.floor();
        require!(state.is_whole, "it votes without a whole copy");
        require!(
            tombstone_gc_ts <= resolved_ts,
            "it has collected tombstones up to {tombstone_gc_ts:?}, above its resolved timestamp {resolved_ts:?}"
        );
        require!(
            txn_gc_ts <= floor,
            "it has collected transaction records up to {txn_gc_ts:?}, above its floor {floor:?}"
        );
    }
    Ok(())
}

/// A merged segment is only as far as the slower of its halves. So are its parts, if it has been split again since the last
/// check, as when a node wakes from a pause.
fn least_resolved_ts(io: &Io, seen: &[SeenReplica], range: &KeyRange) -> Timestamp {
    let mut sources = range.clone();
    for (adopted, epoch) in io.facts.adopted_views() {
        let mut pieces = seen.iter().filter(|piece| piece.range.overlaps(adopted));
        if adopted.overlaps(&sources) && pieces.all(|piece| piece.state.epoch < epoch) {
            sources = sources.hull(adopted);
        }
    }
    let pieces = seen.iter().filter(|piece| piece.range.overlaps(&sources));
    pieces.map(|piece| piece.state.watermarks.resolved_ts).min().unwrap_or_default()
}

fn check_nothing_fell(before: &[State], now: &State, resolved_ts: Timestamp) -> Result<(), String> {
    for piece in before {
        require!(now.epoch >= piece.epoch, "it went back from {:?}", piece.epoch);
        if now.epoch == piece.epoch {
            require!(now.promised >= piece.promised, "it took back a promise");
            require!(now.accepted >= piece.accepted, "it took back an accepted view");
        }
    }
    let is_same_copy = now.has_replica_id && before.iter().all(|piece| piece.is_whole);
    if !is_same_copy {
        return Ok(());
    }
    for piece in before {
        for (name, before, now) in [
            ("history_gc_ts", piece.watermarks.history_gc_ts, now.watermarks.history_gc_ts),
            ("tombstone_gc_ts", piece.watermarks.tombstone_gc_ts, now.watermarks.tombstone_gc_ts),
            ("txn_gc_ts", piece.watermarks.txn_gc_ts, now.watermarks.txn_gc_ts),
        ] {
            require!(now >= before, "`{name}` fell from {before:?} to {now:?}");
        }
    }
    require!(
        now.watermarks.resolved_ts >= resolved_ts,
        "`resolved_ts` fell from {resolved_ts:?} to {:?}",
        now.watermarks.resolved_ts
    );
    Ok(())
}

fn report(io: &mut Io, replica: &Replica, seen: &[SeenReplica], now: &State) {
    let range = &replica.range;
    let before = seen.iter().find(|piece| piece.range.covers(range)).map(|piece| piece.state);
    if now.is_voter && !before.is_some_and(|before| before.is_voter && before.epoch == now.epoch) {
        let run = (io.me.peer.id, io.me.incarnation);
        io.facts.note(|| Fact::Votes { run, range: range.clone(), epoch: now.epoch.0 });
    }
    let from = before
        .filter(|before| before.is_whole)
        .map_or(Timestamp::ZERO, |before| before.watermarks.resolved_ts);
    if now.is_whole && now.watermarks.resolved_ts > from {
        let Watermarks { resolved_ts, history_gc_ts, .. } = now.watermarks;
        io.facts.note(|| Fact::Resolved { range: range.clone(), from, to: resolved_ts, history_gc_ts });
    }
}
