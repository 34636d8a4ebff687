//! How much of the past may be read: the history window, the holds that prolong it, and the compactions that cut it short.
//!
//! Neither history nor holds run out in an outage. The ring's time does not ensure that, since one node that runs keeps it
//! going. So they expire by the *served timestamp*, the latest time at which some group is known to have had a majority.

use std::time::Duration;

use super::runtime::{COMPACTED_KEY, HOLDS_KEY, Io, MAX_GAP};
use crate::types::{Change, FURTHEST_AHEAD, HOLD_LASTS, Instant, Refusal, Table, Timestamp};
use crate::wire::{Hold, Holds, Packet};

const SERVED_KEY: &[u8] = b"served";
/// The served timestamp is stored while the clock is so far ahead of it. Otherwise the time on the disk stands in for it.
const STORED_AFTER: Duration = Duration::from_secs(10);

impl Io {
    /// Puts off garbage collection for a snapshot. One that takes longer to read than history is kept would otherwise start
    /// again for ever.
    pub fn hold_if_slow(&mut self, at: Timestamp, began: Instant) {
        if self.now - began > self.tuning.history / 4 {
            let until = self.timestamp() + self.tuning.history;
            self.add_hold(Hold { at, until, is_requested: false });
        }
    }

    /// How far back the past is to be kept readable.
    pub fn oldest_kept(&mut self) -> Timestamp {
        let now = self.served_ts();
        self.oldest_kept_at(now)
    }

    /// How far back that will be once the ring has served up to `now`.
    pub fn oldest_kept_at(&self, now: Timestamp) -> Timestamp {
        // The ring's time follows the fastest clock, and that must not cut the stated history short.
        let history = self.tuning.history + self.tuning.history / 16;
        (now - history).min(self.holds.oldest_at(now))
    }

    /// Whether a compaction forbids clients to read at `at`. The versions themselves go only with age.
    pub fn is_compacted(&mut self, at: Timestamp) -> bool {
        at < self.compacted_ts && at < self.holds_in_force().oldest_requested()
    }

    /// Whether `at` lies in a leap, and so comes from another side of a partition. No range may answer for it, healthy or not.
    pub fn was_skipped(&self, at: Timestamp) -> bool {
        self.leaps.have_skipped(at, self.tuning.history)
    }

    /// `at`, or the end of the leap that has skipped it. Nobody could go on from a position inside a leap.
    pub fn past_leaps(&self, at: Timestamp) -> Timestamp {
        self.leaps.end_of_leap_over(at, self.tuning.history).unwrap_or(at)
    }

    /// Whether `at` seems to come from a side that has leapt further.
    pub fn is_beyond_leaps(&mut self, at: Timestamp) -> bool {
        let now = self.timestamp();
        self.leaps.fall_short_of(at, now)
    }

    pub fn holds_in_force(&mut self) -> &Holds {
        let now = self.served_ts();
        self.holds.in_force(now)
    }

    fn served_ts(&mut self) -> Timestamp {
        self.last_served.unwrap_or_else(|| self.clock.present(self.now))
    }

    /// For a packet. It is rounded up, so that passing the served timestamp on never raises it.
    pub fn unserved_millis(&self, clock: Timestamp) -> Option<u64> {
        self.last_served.map(|served| clock.0.saturating_sub(served.0).div_ceil(1000))
    }

    pub fn add_hold(&mut self, hold: Hold) {
        self.holds.add(hold);
        self.store_holds();
    }

    /// A client's hold outranks only the compactions that come after it. So unless it renews one that does, it outranks
    /// none if this node may have missed one. It then only keeps old versions, and the client is told to ask again.
    ///
    /// A jump to the time of another part of the ring may end a hold early. Only a node that has granted it knows that, and
    /// takes it anew.
    ///
    /// A revision that has left the history window may be gone from any segment, so it cannot be held. The window's margin
    /// is left for a new hold to spread in.
    pub fn hold_for_client(&mut self, at: Timestamp, knows_compactions: bool) -> Result<(), Refusal> {
        let now = self.timestamp();
        // Crowded holds pass their ends on to older ones, so none may end far in the future.
        if at > now + FURTHEST_AHEAD {
            return Err(Refusal::Future);
        }
        let uptime = Timestamp::ZERO + (self.now - Instant::default());
        let is_renewal = self.holds_in_force().oldest_requested() <= at
            || self.granted_holds.in_force(uptime).oldest() <= at;
        if !is_renewal && at < self.compacted_ts {
            return Err(Refusal::Collected);
        }
        if !is_renewal && at < (self.served_ts() - self.tuning.history).min(self.holds_in_force().oldest()) {
            // A node that cannot read the ring may have missed an older hold as well.
            return Err(if knows_compactions { Refusal::Collected } else { Refusal::Unavailable });
        }
        let is_requested = knows_compactions || is_renewal;
        self.add_hold(Hold { at, until: now.max(at) + HOLD_LASTS, is_requested });
        if !is_requested {
            return Err(Refusal::Unavailable);
        }
        self.granted_holds.add(Hold { at, until: uptime + HOLD_LASTS, is_requested });
        Ok(())
    }

    /// Takes in what every packet says of the ring's time and its past.
    pub fn hear_of_history(&mut self, packet: &mut Packet) {
        let Packet { clock, borrowed_micros, unserved_millis, compacted_ts, .. } = *packet;
        let served = unserved_millis.map(|millis| clock - Duration::from_millis(millis));
        if compacted_ts > self.compacted_ts {
            // The ring has been serving without this node, so the holds that have run out meanwhile must not be prolonged.
            self.holds.in_force(served.unwrap_or_default());
        }
        let theirs = clock - Duration::from_micros(borrowed_micros.into());
        // Its side of a partition may have been serving too, by a time that an outage had put behind the other's.
        let has_jumped =
            !self.clock.may_be_behind(self.now) && self.clock.jump_to(self.now, theirs).is_some();
        let unserved =
            Duration::from_micros(self.clock.present(self.now).0.saturating_sub(self.served_ts().0));
        self.clock.hear(self.now, theirs);
        self.clock.pass(clock);
        if let Some(served) = served.filter(|_| has_jumped) {
            let never_refused_from = self.compacted_ts.max(compacted_ts);
            self.skip_to(served, if self.is_outage(unserved) { Timestamp::MAX } else { never_refused_from });
        }
        self.last_served = self.last_served.max(served);
        let now = self.served_ts();
        self.holds.hear(std::mem::take(&mut packet.holds), now);
        // No compaction may reach the disk before a hold that outranks it. This also drops those that have run out.
        self.store_holds();
        self.hear_of_compaction(compacted_ts);
    }

    pub fn hear_of_compaction(&mut self, at: Timestamp) {
        if at > self.compacted_ts {
            self.compacted_ts = at;
            self.disk.write(vec![Change::put(Table::Meta, COMPACTED_KEY, &at)]);
        }
    }

    pub fn hear_clock(&mut self, theirs: Timestamp) {
        self.clock.hear(self.now, theirs);
    }

    /// A majority of one of this node's groups votes, and has lately been heard, at `heard_at`. So none of them knows of any
    /// service from the served timestamp up to then. A gap after that is only this node's own stall.
    pub fn note_service(&mut self, heard_at: Timestamp) {
        let now = self.clock.present(self.now);
        if self.last_served < Some(now) && !self.clock.has_jumped_since(heard_at) {
            let unserved = Duration::from_micros(heard_at.0.saturating_sub(self.served_ts().0));
            if self.is_outage(unserved) {
                self.skip_to(now, Timestamp::ZERO);
            }
            self.last_served = Some(now);
            // The next ceiling brings the end of the gap to the disk, and must not get there first.
            self.store_holds();
        }
    }

    /// Whether service would have been noted again within `gap`, if there had been any.
    pub fn is_outage(&self, gap: Duration) -> bool {
        gap > self.tuning.probe_interval * MAX_GAP
    }

    /// Takes none of the time from the served timestamp up to `to` to have passed, if that is more than a few ticks.
    fn skip_to(&mut self, to: Timestamp, requested_from: Timestamp) {
        let (before, history) = (self.served_ts(), self.tuning.history);
        let gap = Duration::from_micros(to.0.saturating_sub(before.0));
        if self.is_outage(gap) && self.last_served.is_some() {
            self.holds.add(Hold { at: before - history, until: before + history, is_requested: false });
            self.holds.prolong(before..to, history, requested_from);
        }
    }

    /// At a start. `logged` is the latest time on the disk.
    pub fn resume_history(&mut self, logged: Timestamp) {
        self.stored_served = self.disk.load(Table::Meta, SERVED_KEY);
        self.last_served = self.stored_served.or(Some(logged).filter(|&at| at > Timestamp::ZERO));
    }

    /// The next run will know of no hold and no compaction.
    pub fn forget_history(&mut self) {
        self.disk.write([HOLDS_KEY, COMPACTED_KEY, SERVED_KEY].map(deletion).into());
    }

    fn store_holds(&mut self) {
        if self.holds != self.stored_holds {
            self.stored_holds = self.holds.clone();
            self.disk.write(vec![Change::put(Table::Meta, HOLDS_KEY, &self.holds)]);
            self.disk.sync_soon(self.now);
        }
    }

    /// Must be written together with `reached`, wherever that is logged as the ring's time.
    pub fn change_of_served_ts(&mut self, reached: Timestamp) -> Option<Change> {
        let served = self.last_served.filter(|&served| served + STORED_AFTER < reached);
        (std::mem::replace(&mut self.stored_served, served) != served)
            .then(|| served.map_or(deletion(SERVED_KEY), |at| Change::put(Table::Meta, SERVED_KEY, &at)))
    }
}

fn deletion(key: &[u8]) -> Change {
    Change::Delete { table: Table::Meta, key: key.to_vec() }
}
