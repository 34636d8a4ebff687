//! Bounds the memory that a node's readers hold between them: its clients' requests, and the feeds of its watches.
//!
//! Nobody knows the size of a reply before it has come, so the bound is kept in two steps. Once half of the budget is
//! taken, large readers wait before they ask for more. If the replies that were under way fill the rest, the largest
//! reader has to let go of all that it holds. The oldest large reader stands outside the budget, so that it can always
//! finish. It is bounded by the limit on one answer, and by the memory that the process has to spare.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use crate::io::Io;
use crate::types::Instant;
use crate::types::transitions::Transition;
use crate::wire::TaskId;

/// A reader that holds no more than this share of the budget is bounded by the number of readers instead.
const UNCOUNTED_SHARE: usize = 1 << 15;
/// A reader is large if it holds more than this share of the budget.
const LARGE_SHARE: usize = 128;
/// A reader that has got nothing for this long may be waiting for a segment without a majority, so another goes first.
const STALLED_AFTER: Duration = Duration::from_secs(5);
const ASKS_AGAIN_AFTER: Duration = Duration::from_millis(20);

#[derive(Debug)]
struct HeldBytes {
    bytes: usize,
    since: Instant,
    /// When it last got something, or asked for room.
    active_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct ReadMemory {
    holdings: BTreeMap<TaskId, HeldBytes>,
    total: usize,
    /// How many bytes values have grown by in this turn.
    unpacked: usize,
    /// The account is only a hint, so only the simulator takes this for a failure.
    pub has_slipped: bool,
}

impl ReadMemory {
    pub fn begin_turn(&mut self) {
        self.unpacked = 0;
    }

    /// Notes that `task` now holds so many bytes.
    pub fn note(&mut self, io: &Io, task: TaskId, bytes: usize) {
        if bytes <= io.tuning.read_memory_bytes / UNCOUNTED_SHARE {
            self.total -= self.holdings.remove(&task).map_or(0, |holding| holding.bytes);
            return;
        }
        let holding =
            self.holdings.entry(task).or_insert(HeldBytes { bytes: 0, since: io.now, active_at: io.now });
        if holding.bytes != bytes {
            self.total = self.total - holding.bytes + bytes;
            holding.bytes = bytes;
            holding.active_at = io.now;
        }
    }

    /// Whether large readers have to wait.
    pub fn is_crowded(&self, io: &Io) -> bool {
        self.exceeds(io, budget(io) / 2)
    }

    /// Ready once the running task may ask for more rows.
    pub fn poll_room(&mut self, io: &mut Io) -> Poll<()> {
        let task = io.running.task;
        let Some(holding) = self.holdings.get_mut(&task).filter(|holding| is_large(io, holding)) else {
            return Poll::Ready(());
        };
        holding.active_at = io.now;
        if !self.is_crowded(io) || self.oldest(io) == Some(task) {
            return Poll::Ready(());
        }
        io.sleep_until(io.now + ASKS_AGAIN_AFTER)
    }

    /// Ready once a value may grow by so many bytes. A turn's answers are all held until it ends, and a few small packets
    /// can bring thousands of the largest values.
    pub fn poll_unpacking(&mut self, io: &mut Io, growth: usize) -> Poll<()> {
        if self.unpacked > budget(io) / 4 && growth > io.tuning.read_memory_bytes / UNCOUNTED_SHARE {
            return io.sleep_until(io.now + ASKS_AGAIN_AFTER);
        }
        self.unpacked += growth;
        Poll::Ready(())
    }

    /// The reader that has to let go, if the budget is exceeded.
    pub fn next_to_evict(&self, io: &Io) -> Option<TaskId> {
        if !self.exceeds(io, budget(io)) {
            let has_run_out = io.tuning.spare_memory.0 == 0 && self.total > 2 * budget(io);
            return if has_run_out { self.oldest(io) } else { None };
        }
        let oldest = self.oldest(io);
        let others = self.holdings.iter().filter(|&(&task, _)| Some(task) != oldest);
        others.max_by_key(|(_, holding)| holding.bytes).map(|(&task, _)| task)
    }

    /// A task that still seems to hold something is struck off, or it would be evicted for ever.
    pub fn note_eviction(&mut self, io: &mut Io, task: TaskId) {
        let Some(&HeldBytes { bytes, .. }) = self.holdings.get(&task) else { return };
        self.note(io, task, 0);
        if !std::mem::replace(&mut self.has_slipped, true) {
            io.log(Transition::ReadMemoryMiscounted { bytes });
        }
    }

    fn exceeds(&self, io: &Io, limit: usize) -> bool {
        self.total > limit
            && self.total - self.oldest(io).map_or(0, |task| self.holdings[&task].bytes) > limit
    }

    fn oldest(&self, io: &Io) -> Option<TaskId> {
        let large = self.holdings.iter().filter(|(_, holding)| is_large(io, holding));
        let rank = |holding: &HeldBytes| (io.now - holding.active_at >= STALLED_AFTER, holding.since);
        large.min_by_key(|(_, holding)| rank(holding)).map(|(&task, _)| task)
    }
}

fn budget(io: &Io) -> usize {
    io.tuning.spare_memory.budget(io.tuning.read_memory_bytes)
}

fn is_large(io: &Io, holding: &HeldBytes) -> bool {
    holding.bytes > io.tuning.read_memory_bytes / LARGE_SHARE
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::io::Disk;
    use crate::types::memory_store::Memory;
    use crate::types::{Incarnation, MAX_VALUE_BYTES, NodeId, Peer, Sender, Timestamp, Tuning};

    #[test]
    fn a_turn_unpacks_only_a_few_of_the_largest_values_but_every_small_one() {
        let me = Sender {
            peer: Peer { id: NodeId(0), address: ([127, 0, 0, 1], 0).into() },
            incarnation: Incarnation(1),
        };
        let (disk, rng) =
            (Disk::new(Box::new(Memory::default()), None, me.incarnation), fastrand::Rng::with_seed(0));
        let io = &mut Io::new(me, Tuning::default(), rng, disk, TaskId(0), Instant(0), Timestamp::ZERO);
        let mut memory = ReadMemory::default();
        for _ in 0..2 {
            memory.begin_turn();
            assert_eq!(
                (0..1000).filter(|_| memory.poll_unpacking(io, MAX_VALUE_BYTES).is_ready()).count(),
                9
            );
            assert!(memory.poll_unpacking(io, 1000).is_ready());
        }
    }
}
