//! Disks of limited speed. Either only their syncs are slow, or loads and written bytes take their time too.

use std::time::Duration;

use super::{MachineId, World, WorldEvent};

/// A synced append writes its data, the file system's journal and that journal's commit block.
const OPERATIONS_PER_SYNC: u32 = 3;
/// The driver hands the disk only so many, so a sync waits behind no more.
const LOADS_AT_ONCE: u32 = 16;

#[derive(Default)]
pub(super) struct DiskSpeed {
    operation: Duration,
    /// `None` if only syncs are slow.
    bytes_a_second: Option<u64>,
    loads_end: Duration,
    bytes_synced: u64,
}

impl DiskSpeed {
    pub fn end_of_load(&mut self, now: Duration, misses: usize) -> Option<Duration> {
        self.bytes_a_second?;
        self.loads_end = self.loads_end.max(now) + self.operation * misses as u32;
        Some(self.loads_end)
    }

    /// The syncs before it end at `busy_until`.
    pub fn end_of_sync(&mut self, now: Duration, busy_until: Duration, bytes_written: u64) -> Duration {
        let bytes = bytes_written.saturating_sub(std::mem::replace(&mut self.bytes_synced, bytes_written));
        let mut work = Duration::from_micros(self.bytes_a_second.map_or(0, |rate| 1_000_000 * bytes / rate));
        let mut begins = busy_until.max(now);
        // One that has yet to begin covers this request too, as in the real disk thread.
        if busy_until <= now + self.operation * OPERATIONS_PER_SYNC {
            begins += self.loads_end.saturating_sub(begins).min(self.operation * LOADS_AT_ONCE);
            work += self.operation * OPERATIONS_PER_SYNC;
        }
        if self.loads_end > now {
            self.loads_end += work;
        }
        begins + work
    }
}

impl World {
    /// Slows only its syncs.
    pub fn cap_disk(&mut self, id: MachineId, operations_per_second: f64) {
        self.note(format_args!("{id:?} has its disk capped at {operations_per_second} operations a second"));
        let operation = Duration::from_micros((1e6 / operations_per_second) as u64);
        self.machines[id.0].disk_speed = Some(DiskSpeed { operation, ..DiskSpeed::default() });
    }

    /// Loads and syncs share the operations, and a sync also takes time for its bytes.
    pub fn narrow_disk(&mut self, id: MachineId, operations_per_second: f64, bytes_a_second: u64) {
        self.cap_disk(id, operations_per_second);
        self.note(format_args!("{id:?} writes {bytes_a_second} bytes a second"));
        let machine = &mut self.machines[id.0];
        if let (Some(speed), Some(disk)) = (&mut machine.disk_speed, &machine.disk) {
            (speed.bytes_a_second, speed.bytes_synced) = (Some(bytes_a_second), disk.bytes_written());
        }
    }

    /// The syncs that are queued keep their times, so the disk hangs until they are done. The queued loads end then too.
    pub fn lift_disk_cap(&mut self, id: MachineId) {
        let machine = &mut self.machines[id.0];
        if machine.disk_speed.take().is_some() {
            machine.disk_hangs_until = machine.disk_hangs_until.max(machine.disk_busy_until);
            let queue = machine.disk_hangs_until.saturating_sub(self.now);
            self.note(format_args!("{id:?} has a fast disk again, behind a queue of {queue:.3?}"));
            let is_load =
                |event: &WorldEvent| matches!(event, WorldEvent::LoadDone { machine, .. } if *machine == id);
            self.schedule.hasten(self.now + queue, is_load);
        }
    }
}

#[cfg(test)]
mod tests {
    use torc_checker::Request;
    use torc_protocol::config::Tuning;

    use crate::script::{SECOND, get};
    use crate::{Layout, MachineId, Scenario};

    #[test]
    fn a_narrow_disk_that_is_fast_again_works_off_its_loads() {
        let (mut ring, node) = (Scenario::calm(1, Layout::even(3, 3), Tuning::default()), MachineId(0));
        ring.settle();
        ring.shrink_cache(node, 1.0);
        ring.narrow_disk(node, 5.0, 1 << 20);
        for client in 0..500 {
            ring.submit(node, client, Request::of([get(&format!("k{client}"))]), SECOND);
        }
        ring.run_for(SECOND);
        assert!(ring.schedule.backlog() > 400, "the loads should have queued");
        ring.lift_disk_cap(node);
        ring.run_for(10 * SECOND);
        assert!(ring.schedule.backlog() < 100, "the loads are still queued");
    }
}
