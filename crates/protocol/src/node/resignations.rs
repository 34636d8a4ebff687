//! The nodes that have said that they are leaving, for the sake of those that were down when they said it.

use std::collections::BTreeMap;

use crate::io::{Disk, Io};
use crate::types::{Change, Incarnation, NodeId, Sender, Table, Timestamp};

const KEY: &[u8] = b"resignations";
/// To forget one is safe. At worst, a node that has missed it waits for that witness after a power cut.
const MOST: usize = 512;

/// Each has the run that resigned, and the time at which that was heard.
#[derive(Debug)]
pub(super) struct Resignations(BTreeMap<NodeId, (Incarnation, Timestamp)>);

impl Resignations {
    pub(super) fn load(disk: &Disk) -> Self {
        Self(disk.load::<Vec<_>>(Table::Meta, KEY).into_iter().flatten().collect())
    }

    pub(super) fn includes(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    pub(super) fn add(&mut self, io: &mut Io, from: Sender) {
        if self.includes(from.peer.id) {
            return;
        }
        if self.0.len() >= MOST
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, (_, at))| *at)
        {
            self.0.remove(&oldest);
        }
        self.0.insert(from.peer.id, (from.incarnation, io.timestamp()));
        self.save(io);
    }

    /// A leave can be cut short, so a node that is heard in another run no longer counts as gone.
    pub(super) fn note_packet(&mut self, io: &mut Io, from: Sender) {
        if self.0.get(&from.peer.id).is_some_and(|&(run, _)| run != from.incarnation) {
            self.0.remove(&from.peer.id);
            self.save(io);
        }
    }

    fn save(&self, io: &mut Io) {
        io.disk.write(vec![Change::put(Table::Meta, KEY, &Vec::from_iter(&self.0))]);
        io.disk.sync_soon(io.now);
    }
}
