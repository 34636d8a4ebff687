//! The views of other lines that one replica has met in its present epoch, and who has claimed them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::io::Io;
use crate::replica::Replica;
use crate::types::{DisputeReport, Instant, NodeId, Peer};
use crate::wire::View;

/// In probe intervals: how long a rival is remembered that nobody mentions any more.
const LIFETIME: u32 = 20;
/// The other line may have split the range into any number of segments, and a few are proof enough.
const MOST_RIVALS: usize = 16;

#[derive(Debug)]
struct Rival {
    view: Arc<View>,
    met_at: Instant,
    /// Whether it has been met since the last claim was sent.
    is_owed_claim: bool,
    /// Each with whether it is a member that has caught up.
    claimants: BTreeMap<Peer, bool>,
}

impl Rival {
    /// A lower view that nobody claims does no harm. A higher one draws the requests for these keys away.
    fn needs_person(&self, own: &View) -> bool {
        !self.claimants.is_empty() || self.view.epoch >= own.epoch
    }
}

#[derive(Debug, Default)]
pub(super) struct Rivals {
    met: Vec<Rival>,
    /// The nodes that have said that they hold a later view than this replica's.
    moved_on: BTreeSet<NodeId>,
}

impl Rivals {
    pub fn note_moved_on(&mut self, node: NodeId) {
        self.moved_on.insert(node);
    }

    /// Whether a majority has left `own`. That is then no group any more, whatever line the later views are of. This node
    /// is among them if another copy of its disk has left, which is then `also`.
    pub fn has_ended(&self, own: &View, also: Option<NodeId>) -> bool {
        own.peers().filter(|peer| self.moved_on.contains(&peer.id) || Some(peer.id) == also).count()
            >= own.majority()
    }

    pub fn meet(&mut self, now: Instant, view: &Arc<View>) {
        if let Some(known) = self.met.iter_mut().find(|known| known.view == *view) {
            (known.met_at, known.is_owed_claim) = (now, true);
            return;
        }
        self.met.retain(|known| {
            known.view.epoch >= view.epoch
                || !view.range.covers(&known.view.range)
                || known.view.is_rival_of(view)
        });
        if self.met.len() < MOST_RIVALS {
            self.met.push(Rival {
                view: view.clone(),
                met_at: now,
                is_owed_claim: true,
                claimants: BTreeMap::new(),
            });
        }
    }

    /// Returns how many members of `view` have claimed it with whole copies.
    pub fn note_claim(&mut self, view: &View, from: Peer, is_complete: bool) -> usize {
        let Some(rival) = self.met.iter_mut().find(|known| *known.view == *view) else { return 0 };
        rival.claimants.insert(from, is_complete);
        let has_claimed =
            |member: &Peer| rival.claimants.iter().any(|(from, &whole)| whole && from.id == member.id);
        view.peers().filter(has_claimed).count()
    }

    /// The nodes that are to get a claim now.
    pub fn take_due(&mut self, io: &Io, replica: &Replica) -> BTreeSet<Peer> {
        let lifetime = io.tuning.probe_interval * LIFETIME;
        self.met.retain(|rival| io.now - rival.met_at < lifetime || rival.view.epoch >= replica.view.epoch);
        let mut due = BTreeSet::from_iter(replica.halted_by.iter().flat_map(|rival| rival.peers()));
        for rival in &mut self.met {
            if std::mem::take(&mut rival.is_owed_claim) || rival.needs_person(&replica.view) {
                due.extend(rival.view.peers().chain(rival.claimants.keys().copied()));
            }
        }
        due.retain(|peer| peer.id != io.me.peer.id);
        due
    }

    pub fn report(&self, replica: &Replica) -> Option<DisputeReport> {
        let open = || self.met.iter().filter(|rival| rival.needs_person(&replica.view));
        let views = || open().map(|rival| &rival.view).chain(&replica.halted_by);
        let mut rivals = BTreeSet::from_iter(open().flat_map(|rival| rival.claimants.keys().copied()));
        for view in views() {
            rivals.extend(view.peers().chain(view.relieved().map(|(_, peer)| peer)).chain(view.holders()));
        }
        Some(DisputeReport {
            rival_epoch: views().map(|view| view.epoch.0).max()?,
            rivals: rivals.into_iter().collect(),
            is_halted: replica.halted_by.is_some(),
        })
    }
}
