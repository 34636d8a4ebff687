//! How much of the past may be read: the history window, the holds that prolong it, and the compactions that cut it short.

use std::time::Duration;

use super::runtime::{COMPACTED_KEY, HOLDS_KEY, Io};
use crate::types::{Change, FURTHEST_AHEAD, HOLD_LASTS, Instant, Refusal, Table, Timestamp};
use crate::wire::{Hold, Holds, Packet};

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
        let now = self.timestamp();
        // The ring's time follows the fastest clock, and that must not cut the stated history short.
        let history = self.tuning.history + self.tuning.history / 16;
        (now - history).min(self.holds_in_force(now).oldest())
    }

    /// Whether a compaction forbids clients to read at `at`. The versions themselves go only with age.
    pub fn is_compacted(&mut self, at: Timestamp) -> bool {
        if at >= self.compacted_ts {
            return false;
        }
        let now = self.timestamp();
        at < self.holds_in_force(now).oldest_requested()
    }

    pub fn holds_in_force(&mut self, now: Timestamp) -> &Holds {
        self.holds.in_force(now)
    }

    pub fn add_hold(&mut self, hold: Hold) {
        self.holds.add(hold);
        self.store_holds();
    }

    /// A client's hold outranks only the compactions that come after it. So unless it renews one that does, it outranks
    /// none if this node may have missed one. It then only keeps old versions, and the client is told to ask again.
    ///
    /// A jump of the ring's time may end a hold early. Only a node that has granted it knows that, and takes it anew.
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
        let is_renewal = self.holds_in_force(now).oldest_requested() <= at
            || self.granted_holds.in_force(uptime).oldest() <= at;
        if !is_renewal && at < self.compacted_ts {
            return Err(Refusal::Collected);
        }
        if !is_renewal && at < (now - self.tuning.history).min(self.holds_in_force(now).oldest()) {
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
        let Packet { clock, borrowed_micros, compacted_ts, .. } = *packet;
        if compacted_ts > self.compacted_ts {
            // The ring has been serving without this node, so the holds that have run out meanwhile must not be prolonged.
            self.holds.in_force(clock);
        }
        self.hear_clock(clock - Duration::from_micros(borrowed_micros.into()));
        self.clock.pass(clock);
        self.holds.hear(std::mem::take(&mut packet.holds), clock);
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

    /// After an outage, a node that comes back late may have witnessed more time than the rest. The ring's time then
    /// jumps, and neither history nor holds may run out for that.
    pub fn hear_clock(&mut self, theirs: Timestamp) {
        if self.clock.may_be_behind(self.now) {
            self.clock.hear(self.now, theirs);
        } else {
            self.jump_with_history(theirs);
        }
    }

    /// Moves the clock to `theirs`, and takes none of the time between to have passed.
    pub fn jump_with_history(&mut self, theirs: Timestamp) {
        if let Some(jump) = self.clock.jump_to(self.now, theirs) {
            let before = self.timestamp();
            self.holds.add(Hold {
                at: before - self.tuning.history,
                until: before + self.tuning.history,
                is_requested: false,
            });
            self.holds.prolong(jump, theirs + self.tuning.history.max(HOLD_LASTS));
            // The next ceiling brings the jump to the disk, and must not get there first.
            self.store_holds();
        }
        self.clock.hear(self.now, theirs);
    }

    /// The next run will know of no hold and no compaction.
    pub fn forget_history(&mut self) {
        let deletion = |key: &[u8]| Change::Delete { table: Table::Meta, key: key.to_vec() };
        self.disk.write([HOLDS_KEY, COMPACTED_KEY].map(deletion).into());
    }

    fn store_holds(&mut self) {
        if self.holds != self.stored_holds {
            self.stored_holds = self.holds.clone();
            self.disk.write(vec![Change::put(Table::Meta, HOLDS_KEY, &self.holds)]);
            self.disk.sync_soon(self.now);
        }
    }
}
