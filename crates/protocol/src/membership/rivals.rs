//! The views that may be of other lines which one replica has met in its present epoch, and who has claimed them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::io::Io;
use crate::replica::Replica;
use crate::types::{DisputeReport, Instant, Peer};
use crate::wire::View;

/// In probe intervals: how long a rival is remembered that nobody mentions any more.
const LIFETIME: u32 = 20;
/// In probe intervals: how long a view's members get to show where it has come from, before a person is told.
const PATIENCE: u32 = 8;
/// The other line may have split the range into any number of segments, and a few are proof enough.
const MAX_RIVALS: usize = 16;

#[derive(Debug)]
struct Rival {
    view: Arc<View>,
    first_met_at: Instant,
    met_at: Instant,
    /// Otherwise it is a later view whose members have yet to say whether it descends from this one.
    is_certain: bool,
    /// Whether it has been met since the last claim was sent.
    is_owed_claim: bool,
    /// Each with whether it is a member that has caught up.
    claimants: BTreeMap<Peer, bool>,
}

impl Rival {
    /// A lower view that nobody claims does no harm. A higher one draws the requests for these keys away.
    fn needs_person(&self, own: &View) -> bool {
        self.is_certain && (!self.claimants.is_empty() || self.view.epoch >= own.epoch)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Rivals {
    met: Vec<Rival>,
    /// Whether some doubt has lasted for too long.
    is_left_in_doubt: bool,
}

impl Rivals {
    /// Returns whether it has noted a view that is new.
    pub fn meet(&mut self, now: Instant, view: &Arc<View>, is_certain: bool) -> bool {
        if let Some(known) = self.met.iter_mut().find(|known| known.view == *view) {
            known.is_certain |= is_certain;
            (known.met_at, known.is_owed_claim) = (now, known.is_certain);
            return false;
        }
        self.met.retain(|known| {
            known.view.epoch >= view.epoch
                || !view.range.covers(&known.view.range)
                || known.view.contradicts(view)
        });
        let has_room = self.met.len() < MAX_RIVALS;
        self.met.extend(has_room.then(|| Rival {
            view: view.clone(),
            first_met_at: now,
            met_at: now,
            is_certain,
            is_owed_claim: is_certain,
            claimants: BTreeMap::new(),
        }));
        has_room
    }

    /// A long comparison needs no person for as long as it advances.
    pub fn renew_patience(&mut self, now: Instant) {
        self.met.iter_mut().for_each(|rival| rival.first_met_at = now);
    }

    pub fn in_doubt(&self) -> impl Iterator<Item = &Arc<View>> {
        self.met.iter().filter(|rival| !rival.is_certain).map(|rival| &rival.view)
    }

    /// Returns how many members of `view` have claimed it with whole copies.
    pub fn note_claim(&mut self, view: &View, from: Peer, is_complete: bool) -> usize {
        let Some(rival) = self.met.iter_mut().find(|known| known.is_certain && *known.view == *view) else {
            return 0;
        };
        rival.claimants.insert(from, is_complete);
        let has_claimed =
            |member: &Peer| rival.claimants.iter().any(|(from, &whole)| whole && from.id == member.id);
        view.peers().filter(has_claimed).count()
    }

    /// The nodes that are to get a claim now.
    pub fn take_due(&mut self, io: &Io, replica: &Replica) -> BTreeSet<Peer> {
        let lifetime = io.tuning.probe_interval * LIFETIME;
        self.met.retain(|rival| io.now - rival.met_at < lifetime || rival.view.epoch >= replica.view.epoch);
        let patience = io.tuning.probe_interval * PATIENCE;
        self.is_left_in_doubt =
            self.met.iter().any(|rival| !rival.is_certain && io.now - rival.first_met_at > patience);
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
        let is_open = self.is_left_in_doubt || replica.halted_by.is_some() || open().next().is_some();
        let doubted = || self.in_doubt().chain(&replica.outranked_by).filter(|_| is_open);
        let views = || open().map(|rival| &rival.view).chain(&replica.halted_by).chain(doubted());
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
