//! When this node last heard each of its peers, by the ring's time. It outlasts restarts, on spares too.
//!
//! If all of a group are lost, no view is left to show that a returning member had been replaced. But the signers still know
//! between them for how long the lost nodes ran on after that member last heard its group.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::io::Io;
use crate::types::{Change, NodeId, Space, Table, Timestamp};
use crate::wire::Hearings;

const KEY: &[u8] = b"last heard";
const MAX_PEERS: usize = 512;
const SAVES_PER_HISTORY: u32 = 4;
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct LastHeard {
    clocks: BTreeMap<NodeId, Timestamp>,
    /// The latest of the clocks on the disk.
    saved: Timestamp,
    had_room_at: Timestamp,
}

impl LastHeard {
    pub(super) fn load(io: &Io) -> Self {
        let clocks: BTreeMap<_, _> = io.disk.load(Table::Meta, KEY).unwrap_or_default();
        let saved = clocks.values().copied().max().unwrap_or_default();
        Self { clocks, saved, had_room_at: saved }
    }

    pub(super) fn latest(&self) -> Timestamp {
        self.clocks.values().copied().max().unwrap_or_default()
    }

    pub(super) fn note(&mut self, io: &mut Io, heard: impl Iterator<Item = (NodeId, Timestamp)>) {
        for (node, clock) in heard {
            let known = self.clocks.entry(node).or_default();
            *known = clock.max(*known);
        }
        let (latest, has_room) = (self.latest(), io.disk.space() < Space::Scarce);
        if has_room {
            self.had_room_at = latest;
        }
        if latest < self.saved + save_interval(io) {
            return;
        }
        let mut recent = Vec::from_iter(std::mem::take(&mut self.clocks));
        recent.sort_by_key(|&(_, clock)| Reverse(clock));
        (self.clocks, self.saved) = (recent.into_iter().take(MAX_PEERS).collect(), latest);
        if has_room && !io.is_gateway {
            io.disk.write(vec![Change::put(Table::Meta, KEY, &self.clocks)]);
            io.disk.sync_soon(io.now);
        }
    }

    pub fn hearings(&self, io: &Io) -> Hearings {
        Hearings {
            clocks: self.clocks.iter().map(|(&node, &clock)| (node, clock)).collect(),
            had_room_at: self.had_room_at,
            recent: io.tuning.history + 2 * save_interval(io),
        }
    }
}

fn save_interval(io: &Io) -> Duration {
    (io.tuning.history / SAVES_PER_HISTORY).max(MIN_SAVE_INTERVAL)
}
