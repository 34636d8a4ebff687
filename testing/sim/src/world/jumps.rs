//! Clocks that jump, and the means to check that the ring takes no notice.

use std::time::Duration;

use torc_checker::Revision;
use torc_protocol::time::Timestamp;

use super::process::{Input, Stall};
use super::ring_time::RingTime;
use super::{MachineId, World};

pub(super) const WALL_CLOCK_AT_ZERO: Timestamp = Timestamp(1_800_000_000_000_000);

impl World {
    /// Sets a machine's wall clock this many seconds ahead of the true time, or behind it. That outlasts restarts.
    pub fn set_wall_clock(&mut self, id: MachineId, offset_secs: i64) {
        self.note(format_args!("{id:?} has its wall clock set to {offset_secs:+} s"));
        self.machines[id.0].wall_offset_secs = offset_secs;
        self.feed(id, Input::WallClock);
    }

    /// Moves a running node's monotonic clock ahead, as some hypervisors do.
    pub fn jump_monotonic_clock(&mut self, id: MachineId, by: Duration) {
        let Some(process) = &mut self.machines[id.0].process else { return };
        process.clock.jump(by);
        self.note(format_args!("{id:?} has its monotonic clock jump by {by:.0?}"));
        // The node counts its wall clock on from the monotonic one, and a real driver corrects that every so often.
        self.feed(id, Input::WallClock);
    }

    /// The same, once the node has taken in its next input, and before it has acted on that.
    pub fn jump_monotonic_clock_in_mid_turn(&mut self, id: MachineId, by: Duration) {
        let Some(process) = &mut self.machines[id.0].process else { return };
        process.stall = Some(Stall::ClockJump(by));
        self.note(format_args!("{id:?} will have its monotonic clock jump by {by:.0?} in mid-turn"));
    }

    /// From now on the ring's time must follow virtual time. It cannot if clocks drift, or are forced ahead.
    pub fn watch_ring_time(&mut self) {
        self.ring_time = Some(RingTime::default());
    }

    /// Holds a revision through every node, and through each that starts later, so that no crash can lose the hold.
    pub(crate) fn hold_everywhere(&mut self, revision: Revision) {
        let Some(ring_time) = &mut self.ring_time else { return };
        ring_time.held = Some(revision);
        self.note(format_args!("revision {revision} is held"));
        for id in self.running() {
            self.hold(id, revision);
        }
    }

    /// The revision that was held everywhere, until that hold may have run out.
    pub(crate) fn held_revision(&self) -> Option<Revision> {
        self.ring_time.as_ref().filter(|ring_time| ring_time.hold_is_in_force(self.now))?.held
    }

    pub(super) fn wall_clock(&self, id: MachineId) -> Timestamp {
        let offset = self.machines[id.0].wall_offset_secs * 1_000_000;
        Timestamp(WALL_CLOCK_AT_ZERO.0.saturating_add_signed(offset)) + self.now
    }
}
