//! A replica as part of a participant: it locks and logs its share, and applies the decision.

use std::ops::ControlFlow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::versions::{newest, parse};
use super::voids::Voids;
use super::waiters::Postponed;
use super::{Intent, Observation, Replica, Row, TxnId, Version, Write};
use crate::commit::{Decision, Prepare, Votes};
use crate::config::Bug;
use crate::events::Event;
use crate::keys::{Direction, Key, KeyRange};
use crate::message::Reply;
use crate::refusals::RefusalReason;
use crate::runtime::{Caller, Context};
use crate::segment::{Heat, Holding, Holdings};
use crate::store::Source;
use crate::time::Timestamp;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Prepared {
    /// The commit timestamp must not be lower.
    pub at: Timestamp,
    /// For a blind share, the newest version here of each of its keys.
    pub found: Vec<Option<Version>>,
    pub swept: Timestamp,
    pub heat: Option<Heat>,
}

impl Replica {
    pub fn on_prepare(
        &mut self,
        cx: &mut Context,
        holding: &mut Holding,
        caller: Caller,
        prepare: Arc<Prepare>,
    ) {
        if self.intents.of(prepare.id).all(|held| !held.share.scope.overlaps(&prepare.share.scope))
            && self.fences.defer(cx, caller, holding, &prepare)
        {
            return cx.count(Event::PrepareDeferred);
        }
        self.lock(cx, holding, caller, prepare);
    }

    /// The answer leaves once the intent is on disk.
    pub fn lock(&mut self, cx: &mut Context, holding: &mut Holding, caller: Caller, prepare: Arc<Prepare>) {
        let stamps_here = prepare.stamps_in(&holding.view);
        let Prepare { id, share, is_blind, .. } = &*prepare;
        if holding.lacks_room && share.writes.iter().any(|write| write.value.is_some()) {
            return cx.reply(caller, Reply::NoRoom);
        }
        let obstacle = self.intents.most_senior_in_the_way(*id, share);
        obstacle.inspect(|&(_, holder)| self.intents.note_blocking(holder));
        if obstacle.is_some_and(|holder| holder < prepare.seniority() || self.fences.covers(share))
            || self.waiters.has_senior_rival(&prepare)
            || !(*is_blind || share.reads.iter().all(|read| still_holds(cx, holding, &mut self.voids, read)))
        {
            return cx.reply(caller, Reply::Conflict);
        }
        if let Some((_, junior)) = obstacle {
            let postponed = Postponed { caller, segment: holding.segment(), prepare };
            if self.waiters.add(cx.now, postponed, junior) {
                return cx.count(Event::PrepareWaited);
            }
            cx.count_refusal(RefusalReason::ReplicaLockWaiters);
            return cx.reply(caller, Reply::Conflict);
        }
        let Prepare { id, first_tried, home, share, is_blind, stamper, had_choice } =
            Arc::unwrap_or_clone(prepare);
        let found = share.blind_keys().filter(|_| is_blind).map(|key| newest(cx, key)).collect();
        cx.clock.hear(cx.now, id.at);
        let at = cx.timestamp();
        share.writes.iter().for_each(|write| holding.traffic.note_write(&write.key));
        share.writes.first().filter(|_| stamps_here).inspect(|write| holding.traffic.note_stamp(&write.key));
        holding.latest = holding.latest.max(at);
        let intent = Intent {
            id,
            home,
            coordinator: Some(caller.peer),
            epoch: holding.view.epoch,
            share,
            stamper,
            earliest: if stamps_here && !cx.planted(Bug::StampBeforeLocks) { Timestamp::MAX } else { at },
            first_tried,
            arrived: cx.now,
            has_blocked: false,
            expired: false,
        };
        self.intents.insert(cx, intent);
        let (swept, heat) =
            (holding.progress.swept, holding.contention.note_writer(cx.now, stamps_here, had_choice));
        cx.reply_synced(caller, Reply::Prepared(Prepared { at, found, swept, heat }));
    }

    /// Only a replica that holds the intents at `keys` may stamp them, since its readers must then wait for them.
    pub fn stamp<'a>(
        &mut self,
        cx: &mut Context,
        id: TxnId,
        keys: impl IntoIterator<Item = &'a Key>,
    ) -> Option<Timestamp> {
        let stamp = cx.timestamp();
        keys.into_iter().all(|key| self.intents.note_stamp(id, key, stamp)).then_some(stamp)
    }

    pub fn on_stamp(
        &mut self,
        cx: &mut Context,
        id: TxnId,
        keys: &[Key],
        accepted: Option<Arc<Votes>>,
    ) -> Reply {
        // Votes that are accepted here need no stamp, and their intent may be applied already.
        let stamp = self.stamp(cx, id, keys).or(accepted.as_ref().map(|_| Timestamp::ZERO));
        stamp.map_or(Reply::NotServing, |stamp| Reply::Stamped { stamp, accepted })
    }

    /// Carries out a decision within `scope`, in any epoch and whether or not this node votes.
    /// Returns whether it had all of that scope's writes to hand.
    pub fn resolve(
        &mut self,
        cx: &mut Context,
        holdings: &mut Holdings,
        id: TxnId,
        scope: &KeyRange,
        decision: &Decision,
    ) -> bool {
        #[cfg(feature = "invariants")]
        cx.facts.decided(id, decision);
        if let Decision::Commit { at, .. } = *decision {
            // Whoever overwrites what it read must come later, even after a restart.
            self.mark(cx, at);
        }
        let deferred: Vec<_> =
            self.fences.withdraw(id, scope).chain(self.waiters.withdraw(id, scope)).collect();
        let (intents, deletions) = self.intents.take(id, scope);
        let unlocked: Vec<_> = deferred.iter().map(|waiting| waiting.prepare.share.within(scope)).collect();
        for (write, source) in intents.iter().flat_map(Intent::logged_writes) {
            self.apply_write(cx, holdings, write, source, decision);
        }
        unlocked.iter().for_each(|share| self.apply_writes(cx, holdings, &share.writes, decision));
        for Intent { share, stamper, .. } in intents.iter().filter(|_| *decision != Decision::Abort) {
            let clock = cx.timestamp();
            share
                .writes
                .iter()
                .for_each(|write| self.activity.note_write(cx.now, &write.key, stamper, clock));
        }
        cx.disk.write(deletions);
        if !intents.is_empty() || !deferred.is_empty() {
            self.stop_waiting_for(cx, holdings, id);
        }
        if let Decision::Commit { at, .. } = *decision {
            self.note_commit(cx, holdings, at, &intents);
        }
        intents.iter().map(|intent| &intent.share).chain(&unlocked).any(|share| share.scope.covers(scope))
    }

    pub fn apply_writes(
        &mut self,
        cx: &mut Context,
        holdings: &mut Holdings,
        writes: &[Write],
        decision: &Decision,
    ) {
        writes.iter().for_each(|write| self.apply_write(cx, holdings, write, None, decision));
    }

    fn apply_write(
        &mut self,
        cx: &mut Context,
        holdings: &mut Holdings,
        write: &Write,
        source: Option<Source>,
        decision: &Decision,
    ) {
        if let Some((row, holding)) = decision.row(write).zip(holdings.get_mut(&write.key)) {
            #[cfg(feature = "invariants")]
            cx.facts.committed(&row);
            self.apply(cx, holding, &row, source);
        }
    }
}

/// Whether this replica knows of nothing that would have changed what was read. It may well know less.
fn still_holds(cx: &Context, holding: &Holding, voids: &mut Voids, read: &Observation) -> bool {
    let seen = |key: &[u8]| match cx.planted(Bug::ValidateByHighestTimestamp) {
        false => {
            read.rows.binary_search_by(|row| row.key[..].cmp(key)).ok().map(|index| read.rows[index].version)
        }
        true => read.rows.iter().map(|row| row.version).max_by_key(|version| version.at),
    };
    let (mut is_all_seen, mut still_alive) = (true, 0);
    voids.scan(cx.disk.store(), &read.range, Direction::Ascending, Timestamp::MAX, |key, record| {
        let here = parse(record).0;
        match here.is_live().then(|| seen(key).filter(|seen| seen.at >= here.at)) {
            Some(Some(seen)) => still_alive += usize::from(seen.is_live()),
            Some(None) => is_all_seen = false,
            None => {}
        }
        if is_all_seen { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    let mut seen_alive = read.rows.iter().filter(|row| row.version.is_live());
    // A key that was read alive and is simply not here may have been deleted and swept since.
    let is_not_deleted = |row: &Row| match newest(cx, &row.key) {
        Some(here) => here.at <= row.version.at,
        None => row.version.at > holding.progress.swept,
    };
    is_all_seen && (still_alive == seen_alive.clone().count() || seen_alive.all(is_not_deleted))
}
