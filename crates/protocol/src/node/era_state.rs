//! What a node remembers of its era, and of a recovery that is under way. `eras.rs` acts on it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::era::Recovery;
use crate::io::{Disk, Output, SyncTicket};
use crate::types::{Change, Era, Incarnation, Instant, Key, NodeId, Peer, Sender, Table};
use crate::wire::{Assignment, Consent, GivenUp, Message, PlanSummary, Response};

const KEY: &[u8] = b"era";
const GIVEN_UP_KEY: &[u8] = b"era losses";
/// It is replaced together with that row. Earlier binaries did not write it, and then any transaction may be torn.
const TORN_AFTER_KEY: &[u8] = b"era torn after";
/// Likewise. The leaps that those binaries made are not known.
const LEAPS_KEY: &[u8] = b"era leaps";
/// Disk format 12 has it here, without the short lists.
const OLD_GIVEN_UP_KEY: &[u8] = b"era given up";
pub(super) const RELEASED_KEY: &[u8] = b"era released";
/// The arbiter of the last seal has this row.
pub(super) const CONSENT_KEY: &[u8] = b"era consent";
/// The rest of that consent. It is read only together with the other row, and replaced with it.
const MOVED_RUNS_KEY: &[u8] = b"era moved runs";
/// Marks the orders of a recovery that this node has resumed.
pub(super) const RESUMED: u64 = u64::MAX - 1;
/// This node's share of the plan, for the signers that have missed theirs.
pub(super) const ASSIGNMENTS_KEY: &[u8] = b"era share";
/// Disk format 11 has it here, without commits.
const OLD_ASSIGNMENTS_KEY: &[u8] = b"era assignments";

pub(super) fn load_assignments(disk: &Disk) -> Vec<Assignment> {
    disk.load(Table::Meta, ASSIGNMENTS_KEY).map(Assignment::with_repeated_notes).unwrap_or_else(|| {
        let old: Vec<_> = disk.load(Table::Meta, OLD_ASSIGNMENTS_KEY).unwrap_or_default();
        old.into_iter()
            .map(|(view, unconfirmed)| Assignment { view, unconfirmed, commits: Vec::new() })
            .collect()
    })
}

pub(super) fn save_consent(disk: &mut Disk, Consent { losses, nodes, moved_runs }: &Consent) {
    disk.write(vec![
        Change::put(Table::Meta, MOVED_RUNS_KEY, moved_runs),
        Change::put(Table::Meta, CONSENT_KEY, &(losses, nodes)),
    ]);
}

pub(super) fn load_consent(disk: &Disk) -> Option<Consent> {
    let (losses, nodes) = disk.load(Table::Meta, CONSENT_KEY)?;
    Some(Consent { losses, nodes, moved_runs: disk.load(Table::Meta, MOVED_RUNS_KEY).unwrap_or_default() })
}

pub(super) fn save_given_up(
    disk: &mut Disk,
    GivenUp { losses, eras, short_lists, torn_after, leaps }: &GivenUp,
) {
    disk.write(vec![
        Change::put(Table::Meta, GIVEN_UP_KEY, &(losses, eras, short_lists)),
        Change::put(Table::Meta, TORN_AFTER_KEY, torn_after),
        Change::put(Table::Meta, LEAPS_KEY, leaps),
    ]);
}

fn load_given_up(disk: &Disk) -> GivenUp {
    let (losses, eras, short_lists) = disk.load(Table::Meta, GIVEN_UP_KEY).unwrap_or_else(|| {
        let (losses, eras) = disk.load(Table::Meta, OLD_GIVEN_UP_KEY).unwrap_or_default();
        (losses, eras, Default::default())
    });
    GivenUp {
        losses,
        eras,
        short_lists,
        leaps: disk.load(Table::Meta, LEAPS_KEY).unwrap_or_default(),
        torn_after: disk.load(Table::Meta, TORN_AFTER_KEY).unwrap_or_default(),
    }
}

/// A disk that has no such row is in the first era.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct EraRow {
    pub(super) summary: Arc<PlanSummary>,
    /// Those that it has signed since it last worked, and that have not been released, the highest last.
    pub(super) seals: Vec<Era>,
    /// The run that signed the first of those.
    pub(super) sealed_in: Option<Incarnation>,
    /// It signs only higher seals, and installs only the plan of the last that it has signed.
    pub(super) promised: Era,
    /// Whether one of the seals is that of an era which has left it out. That is never released.
    pub(super) is_out: bool,
}

/// What leaves once the disk has all that was written before.
#[derive(Debug)]
pub(super) enum Pending {
    /// It goes past the outbox and the relays, which belong to one era.
    Message(Option<NodeId>, SocketAddr, Message),
    Output(Output),
    OwnResponse(Box<Response>),
}

#[derive(Debug, Default)]
pub(super) struct Eras {
    pub(super) row: EraRow,
    /// Set once it has only to restart or to stop.
    pub(super) has_ended: bool,
    pub(super) pending: Vec<(SyncTicket, Pending)>,
    /// The nodes of other eras that have been told of this one since the last tick.
    pub(super) told: BTreeSet<NodeId>,
    /// The nodes that it has heard while either of the two was sealed, and so without gossip. Nobody else may know them.
    pub(super) callers: BTreeMap<NodeId, Peer>,
    /// The part of its share that peers have sent, by first key.
    pub(super) collected: BTreeMap<Key, Assignment>,
    /// Its own share, once a peer has asked for a part of that.
    pub(super) assignments: Option<Vec<Assignment>>,
    pub(super) given_up: Arc<GivenUp>,
    /// The seals of which it has been released in this era, for the signers that have missed that.
    pub(super) released: Vec<Era>,
    /// Of the seals that it has been ordered to sign in this run.
    pub(super) arbiters: BTreeMap<Era, Sender>,
    /// Likewise. A deputy forgets itself when it is dismissed.
    pub(super) deputies: BTreeMap<Era, Sender>,
    pub(super) last_order_at: Instant,
    /// The recovery that it runs itself, with the seal that was abandoned, and the responses that this has yet to get.
    pub(super) resumed: Option<(Era, Box<Recovery>)>,
    pub(super) responses: Vec<Response>,
    /// When each peer last answered a ping.
    pub(super) reached_at: BTreeMap<NodeId, Instant>,
}

impl EraRow {
    pub(super) fn of(summary: Arc<PlanSummary>, promised: Era) -> Self {
        Self { summary, promised, ..Self::default() }
    }

    /// How many assignments this disk has in a plan that it has signed for.
    pub(super) fn share_in(&self, plan: &PlanSummary, node: NodeId) -> Option<usize> {
        plan.share_of(node, self.sealed_in).filter(|_| self.seals.contains(&plan.era))
    }

    pub(super) fn save(&self, disk: &mut Disk) {
        disk.write(vec![Change::put(Table::Meta, KEY, self)]);
    }
}

impl Eras {
    pub fn load(disk: &Disk) -> Self {
        Self {
            row: disk.load(Table::Meta, KEY).unwrap_or_default(),
            given_up: load_given_up(disk).into(),
            released: disk.load(Table::Meta, RELEASED_KEY).unwrap_or_default(),
            ..Self::default()
        }
    }

    pub fn present(&self) -> Era {
        self.row.summary.era
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::memory_store::Memory;
    use crate::types::{KeyRange, LeaseId, Loss, LossKind, Timestamp};
    use crate::wire::{IntentName, TxnId, View};

    #[test]
    fn the_losses_of_disk_format_12_are_read_and_put_every_lease_in_doubt() {
        let mut disk = Disk::new(Box::new(Memory::default()), None, Incarnation(1));
        let (no_losses, eras) = (Vec::<u8>::new(), vec![Era { number: 3, nonce: 4 }]);
        disk.write(vec![Change::put(Table::Meta, OLD_GIVEN_UP_KEY, &(no_losses, &eras))]);
        let given_up = load_given_up(&disk);
        assert_eq!(given_up.eras, eras);
        assert_eq!(given_up.short_lists.last_drop_in(&LeaseId(1).receipts()), Timestamp::MAX);
    }

    #[test]
    fn losses_that_were_stored_without_a_window_put_every_transaction_in_it() {
        let mut disk = Disk::new(Box::new(Memory::default()), None, Incarnation(1));
        let loss = Loss {
            range: KeyRange::ALL,
            kind: LossKind::RecentWrites,
            kept_to: Timestamp(7),
            distrust: None,
        };
        let row = (vec![loss.clone()], Vec::<Era>::new(), Timestamp(3), Vec::<Key>::new());
        disk.write(vec![Change::put(Table::Meta, GIVEN_UP_KEY, &row)]);
        let given_up = load_given_up(&disk);
        assert_eq!((&given_up.losses, given_up.torn_after), (&vec![loss], Timestamp::ZERO));
        save_given_up(&mut disk, &GivenUp { torn_after: Timestamp(5), ..given_up });
        assert_eq!(disk.load(Table::Meta, GIVEN_UP_KEY), Some(row));
        assert_eq!(load_given_up(&disk).torn_after, Timestamp(5));
    }

    #[test]
    fn a_share_of_disk_format_11_is_read() {
        let mut disk = Disk::new(Box::new(Memory::default()), None, Incarnation(1));
        let intent = IntentName { id: TxnId::default(), anchor: "a".into(), scope: KeyRange::ALL };
        let old = vec![(Arc::new(View::placeholder(KeyRange::ALL)), vec![intent]); 2];
        disk.write(vec![Change::put(Table::Meta, OLD_ASSIGNMENTS_KEY, &old)]);
        assert_eq!(
            Vec::from_iter(load_assignments(&disk).into_iter().map(|it| (it.view, it.unconfirmed))),
            old
        );
    }
}
