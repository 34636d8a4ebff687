//! When a node last came back from being stopped, paused or cut off for long, while the ring went on.
//!
//! A member that was replaced meanwhile may never hear of that, if its whole group is then lost. Its copy must not pass for a
//! recent one. The resolved timestamp cannot tell, since it stands still in an idle segment, and in one without a majority.

use std::time::Duration;

use super::last_heard::LastHeard;
use super::replicas::Replicas;
use crate::io::Io;
use crate::types::{Change, Instant, NodeId, Table, Timestamp};

const KEY: &[u8] = b"returned at";
/// A node that has any company hears some of it within so many probe intervals.
const PROBES_TO_HEAR: u32 = 8;

#[derive(Debug)]
pub(crate) struct Absence {
    /// The ring's time at the last look, or as the disk had it at the start.
    present_at: Timestamp,
    looked_at: Instant,
    /// The peers that it knew when it last heard one of them, and when that was. Newcomers do not show that the ring went on.
    company: (Vec<NodeId>, Instant),
    /// Zero if it has never been away.
    pub(super) returned_at: Timestamp,
    pub last_heard: LastHeard,
}

impl Absence {
    pub(super) fn load(io: &mut Io) -> Self {
        let last_heard = LastHeard::load(io);
        Self {
            // An idle node logs no ceiling.
            present_at: io.clock.present(io.now).max(last_heard.latest()),
            last_heard,
            looked_at: io.now,
            company: (Vec::new(), io.now),
            returned_at: io.disk.load(Table::Meta, KEY).unwrap_or_default(),
        }
    }

    /// Runs at every tick.
    pub fn look(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        peers: impl Iterator<Item = NodeId>,
        heard: impl Iterator<Item = (NodeId, Timestamp)>,
        was_heard_within: impl Fn(NodeId, Duration) -> bool,
    ) {
        self.last_heard.note(io, heard);
        let now = io.clock.present(io.now);
        let long = io.tuning.history + 2 * io.tuning.probe_interval;
        let was_paused = io.now - std::mem::replace(&mut self.looked_at, io.now) > long;
        // The ring's time may also jump for a voter, which has missed nothing.
        let was_stopped = now > self.present_at + long && !replicas.iter().any(|it| it.is_voter(io.me));
        self.present_at = now.max(self.present_at);
        let (known, heard_at) = &self.company;
        let has_company =
            known.iter().any(|&it| was_heard_within(it, PROBES_TO_HEAR * io.tuning.probe_interval));
        let was_alone = has_company && io.now - *heard_at > long;
        if has_company || known.is_empty() {
            self.company = (peers.collect(), io.now);
        }
        if !was_paused && !was_stopped && !was_alone {
            return;
        }
        let held =
            Vec::from_iter(replicas.iter().filter(|it| it.is_holding(io)).map(|it| it.range.start.clone()));
        if !held.is_empty() {
            self.returned_at = now;
            io.disk.write(vec![Change::put(Table::Meta, KEY, &now)]);
            io.disk.sync_by(io.now);
            held.iter().for_each(|key| replicas.resolve_past(key, now));
        }
    }
}
