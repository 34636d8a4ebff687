//! A replica as a participant: it votes once on each prepare, and applies the decision.

use std::ops::ControlFlow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::versions::{parse, scan_current};
use super::{Intent, Observation, Replica, Row, Share, TxnId};
use crate::commit::{Decision, Prepare};
use crate::config::Bug;
use crate::events::Event;
use crate::keys::{Direction, KeyRange};
use crate::message::{Message, Reply};
use crate::runtime::{Caller, Context};
use crate::segment::{Holding, Holdings};
use crate::time::Timestamp;

/// Why a replica did not prepare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Objection {
    /// A vote to abort: what it read has changed, or is locked.
    Conflict,
    /// A vote to abort: a key that it writes has been read at this timestamp.
    Marked(Timestamp),
    /// Not a vote: below this floor the replica no longer knows whether it has voted before.
    Late(Timestamp),
}

impl Replica {
    /// Returns whether to go on to [`Replica::vote`] now.
    pub fn receive_prepare(
        &mut self,
        cx: &mut Context,
        holding: &mut Holding,
        caller: Caller,
        prepare: &Arc<Prepare>,
    ) -> bool {
        holding.latest = holding.latest.max(prepare.id.at);
        if prepare.id.at > self.floor() && !self.voted.insert((prepare.id, prepare.index)) {
            return false;
        }
        let deferred = self.fences.defer(caller, holding, prepare);
        if deferred {
            cx.count(Event::PrepareDeferred);
        }
        !deferred
    }

    /// A vote to commit goes straight to the managers, once the intent is on disk. A vote to abort
    /// goes to the coordinator alone: abort is what a recovery assumes of a silent participant.
    pub fn vote(&mut self, cx: &mut Context, holding: &mut Holding, caller: Caller, prepare: Arc<Prepare>) {
        if let Some(objection) = self.objection(cx, holding, prepare.id, &prepare.share) {
            return cx.reply(caller, Reply::Objection(objection));
        }
        let Some(arc) = holding.view.arc_of(cx.me.peer.id) else { return };
        let vote = prepare.vote(arc);
        let Prepare { id, home, managers, share, .. } = Arc::unwrap_or_clone(prepare);
        for read in &share.reads {
            // A key that is also written needs no mark: its lock and then its version keep lower writes out.
            let is_written = |key| share.writes.binary_search_by(|row| row.key.cmp(key)).is_ok();
            if !read.range.only_key().is_some_and(is_written) {
                self.mark(cx, &read.range, id.at);
            }
        }
        share.writes.iter().for_each(|row| holding.traffic.note_write(&row.key));
        let (coordinator, epoch) = (caller.peer.id, holding.view.epoch);
        self.intents.insert(
            cx,
            Intent { id, home: home.key, coordinator, epoch, share, arrived: cx.now, expired: false },
        );
        for manager in managers {
            cx.send_synced(manager, Message::Vote(vote.clone()));
        }
    }

    fn objection(&self, cx: &Context, holding: &Holding, id: TxnId, share: &Share) -> Option<Objection> {
        if id.at <= self.floor() {
            return Some(Objection::Late(self.floor()));
        }
        if self.intents.blocks(id, share) || !share.reads.iter().all(|read| still_holds(cx, holding, read)) {
            return Some(Objection::Conflict);
        }
        let mark = share.writes.iter().map(|row| self.marks.at(&row.key)).max();
        mark.filter(|&mark| mark >= id.at).map(Objection::Marked)
    }

    /// Carries out a decision within `scope`, in any epoch and whether or not this node votes.
    /// Returns whether it had all of that scope's writes to hand.
    pub fn resolve(
        &mut self,
        cx: &mut Context,
        holdings: &mut Holdings,
        id: TxnId,
        scope: &KeyRange,
        decision: Decision,
    ) -> bool {
        let deferred = self.fences.withdraw(id, scope);
        let (intents, deletions) = self.intents.take(id, scope);
        let mut shares = intents
            .iter()
            .map(|intent| &intent.share)
            .chain(deferred.iter().map(|waiting| &waiting.prepare.share));
        if decision == Decision::Commit {
            shares.clone().for_each(|share| self.apply_committed(cx, holdings, &share.writes));
        }
        cx.disk.write(deletions);
        if !intents.is_empty() {
            self.stop_waiting_for(cx, holdings, id);
        }
        shares.any(|share| share.scope.covers(scope))
    }

    pub fn apply_committed(&mut self, cx: &mut Context, holdings: &mut Holdings, writes: &[Row]) {
        for row in writes {
            if let Some(holding) = holdings.get_mut(&row.key) {
                self.apply(cx, holding, row);
            }
        }
    }
}

/// Whether this replica knows of nothing newer than what was read. It may well know less.
fn still_holds(cx: &Context, holding: &Holding, read: &Observation) -> bool {
    let seen = |key: &[u8]| match cx.planted(Bug::ValidateByHighestTimestamp) {
        false => {
            read.rows.binary_search_by(|row| row.key[..].cmp(key)).ok().map(|index| read.rows[index].version)
        }
        true => read.rows.iter().map(|row| row.version).max_by_key(|version| version.at),
    };
    // A key that was read alive and is simply not here may have been deleted and swept since.
    let must_be_here = |at: Timestamp, is_live: bool| is_live && at <= holding.progress.swept;
    let mut unaccounted =
        read.rows.iter().filter(|row| must_be_here(row.version.at, row.version.is_live())).count();
    let mut unchanged = true;
    scan_current(cx.disk.store(), &read.range, Direction::Ascending, |key, record| {
        match seen(key).filter(|seen| seen.at >= parse(record).0.at) {
            Some(seen) => {
                unaccounted = unaccounted.saturating_sub(must_be_here(seen.at, seen.is_live()).into())
            }
            None => unchanged = false,
        }
        if unchanged { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    unchanged && unaccounted == 0
}
