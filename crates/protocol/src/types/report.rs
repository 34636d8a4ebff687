//! What one node knows of itself and its surroundings, for operators and tests.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::{Display, IntoStaticStr, VariantArray};

use super::disputes::DisputeReport;
use super::formats::Versions;
use super::identity::{Era, Location, NodeId, Peer, RingConfig};
use super::keys::{Key, KeyRange};
use super::room::{Room, Space};
use super::time::Timestamp;
use super::usage::Usage;

/// A larger offset is pointed out, although it does no harm to data.
pub const TOLERABLE_CLOCK_OFFSET_MS: u64 = 5000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub peer: Peer,
    pub client_address: SocketAddr,
    pub location: Location,
    #[serde(default)]
    pub is_gateway: bool,
    pub release: String,
    pub speaks: Versions,
    /// Peers that have lately turned out to be too old or too new. Only the driver knows them.
    pub strangers: Vec<(SocketAddr, Versions)>,
    /// Its seeds that have last answered for another ring.
    #[serde(default)]
    pub foreign_seeds: Vec<SocketAddr>,
    #[serde(default)]
    pub vitals: Vitals,
    /// Unknown until the node has reached its ring for the first time.
    #[serde(rename = "charter")]
    pub ring_config: Option<RingConfig>,
    #[serde(default)]
    pub era: EraReport,
    /// The arc and key from which the node answers lookups. A spare has none.
    pub position: Option<(u8, Key)>,
    /// Whether it is handing its segments over.
    pub leaving: bool,
    /// Whether its last few runs were all short.
    pub keeps_restarting: bool,
    /// Why it is slower than its peers at present, if it is. Others then ask it last.
    #[serde(default)]
    pub slow: Option<Ailment>,
    /// Why it is giving up its seats and its clients, if it has been slow for so long.
    #[serde(default)]
    pub sick: Option<Ailment>,
    /// The ring's time, as it has lately read it.
    pub clock: Timestamp,
    /// How far its wall clock is ahead of the median of its contacts' and its own. Zero while that is unknown.
    pub clock_offset_ms: i64,
    pub bytes: u64,
    /// The most that its owner lets it hold, if there is a limit.
    pub max_bytes: Option<u64>,
    #[serde(default)]
    pub room: Room,
    pub ops_per_second: u64,
    /// The Chord# pointers: the nodes 1, 2, 4, 8 ... places further round the ring.
    pub pointers: Vec<NodeId>,
    pub successors: Vec<NodeId>,
    /// How many lookups it has answered that had come no hops, one hop, two hops ...
    pub lookups_by_hops: Vec<u64>,
    /// Following these from any live node reaches every other.
    pub contacts: Vec<ContactReport>,
    /// The gateways that have probed it in the last seconds.
    #[serde(default)]
    pub gateways: Vec<ContactReport>,
    /// The peers that it reaches only through a third node, and for how many seconds it has gone that way.
    #[serde(default)]
    pub detours: Vec<(NodeId, u64)>,
    /// Unlike its contacts, it still knows of these after a restart.
    pub witnesses: Vec<(Peer, Location)>,
    /// The segments whose newest known view names this node.
    pub seats: Vec<SeatReport>,
    /// The copies that it keeps as a predecessor, or as the holder of a thin seat.
    pub former_copies: Vec<FormerCopy>,
    /// The seats that it is copying the data for, in order to take them over.
    pub copies: Vec<CopyReport>,
    /// Transactions that hold locks here.
    pub intents: usize,
    /// Transactions that this node manages and does not know to be finished.
    #[serde(rename = "open_dockets")]
    pub open_txn_records: usize,
    /// Commits that this node remembers for segments which cannot confirm them.
    pub retained_commits: usize,
    /// The node that this one takes to be the sequencer.
    #[serde(default)]
    pub sequencer: Option<Peer>,
}

/// Where a node stands in a recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EraReport {
    pub era: Era,
    /// Set while it waits for a recovery's plan, and does no work.
    pub seal: Option<Era>,
    /// Whether it has that seal because it has heard of a recovery that left it out.
    pub is_out: bool,
    /// How many of its seats have yet to merge the copies of the era before.
    pub unmerged: usize,
}

/// The way in which a node does much worse than its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ailment {
    #[strum(to_string = "its packets are late, as on a lossy link or a starved or paused machine")]
    LatePackets,
    #[strum(to_string = "its disk is slow")]
    SlowDisk,
    #[strum(to_string = "most of its peers reach it only through other nodes")]
    BrokenLinks,
}

/// Why a node sends its clients away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
pub enum Unfitness {
    #[strum(to_string = "this node has long been slower than its peers: {0}")]
    Sick(Ailment),
    #[strum(to_string = "this node cannot reach the ring")]
    Alone,
}

impl Report {
    /// What the node can still take, by its quota and its disk.
    pub fn room_left(&self) -> u64 {
        self.max_bytes.map_or(u64::MAX, |quota| quota.saturating_sub(self.bytes)).min(self.room.spare)
    }

    pub fn has_wrong_clock(&self) -> bool {
        self.clock_offset_ms.unsigned_abs() > TOLERABLE_CLOCK_OFFSET_MS
    }

    /// By its disk or by its quota.
    pub fn is_full(&self) -> bool {
        self.room.space >= Space::Low || self.max_bytes.is_some_and(|quota| self.bytes > quota)
    }

    /// The node as others would list it.
    pub fn as_contact(&self) -> ContactReport {
        ContactReport {
            peer: self.peer,
            client_address: self.client_address,
            suspected: false,
            keeps_restarting: self.keeps_restarting,
            leaving: self.leaving,
            is_full: self.is_full(),
            location: self.location.clone(),
        }
    }

    /// Orders nodes round the ring. Spares come before the first arc.
    pub fn place(&self) -> (Option<&(u8, Key)>, NodeId) {
        (self.position.as_ref(), self.peer.id)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContactReport {
    pub peer: Peer,
    pub client_address: SocketAddr,
    pub suspected: bool,
    pub keeps_restarting: bool,
    /// Whether it was handing its segments over when this node last heard of it.
    #[serde(default)]
    pub leaving: bool,
    #[serde(default)]
    pub is_full: bool,
    #[serde(default)]
    pub location: Location,
}

/// What the driver measures outside the protocol. The node only passes it on in its reports.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vitals {
    pub disk: Option<DiskSpace>,
    /// Whether its folder holds a store that was set aside for damage, with an earlier node's identity.
    #[serde(default)]
    pub has_damaged_store: bool,
    /// Why peers cannot connect to this node, if they cannot.
    pub unreachable: Option<String>,
    /// The nodes that have lately asked this one to connect to them, in vain, and those with a [`CopyFailure`].
    pub unreachable_peers: Vec<UnreachablePeer>,
    /// One for each [`ClientTraffic::INTERVAL`] of the last minutes, the newest last.
    pub client_traffic: Vec<ClientTraffic>,
    pub trouble: Trouble,
    #[serde(default)]
    pub late_reads: LateReads,
    #[serde(default)]
    pub usage: Usage,
    /// Of those that clients have asked for.
    #[serde(default)]
    pub oldest_hold: Option<HoldReport>,
    /// How many leases this node keeps from ending, because their renewals are waiting somewhere.
    #[serde(default)]
    pub spared_leases: usize,
    /// For how many more seconds its invitation is valid, if it has one.
    #[serde(default)]
    pub invitation_secs: Option<u64>,
    /// The same for the certificate that a gateway's plain clients count as.
    #[serde(default)]
    pub plain_certificate_secs: Option<u64>,
    /// The oldest certificate authority that it still depends on.
    #[serde(default)]
    pub authority: Option<String>,
    /// Of the latest renewals of certificates that it has heard of.
    #[serde(default)]
    pub renewals_edition: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldReport {
    pub at: Timestamp,
    /// The name or the address of the client, if it has asked at this node.
    pub holder: Option<String>,
}

/// What may explain the failed requests of the last [`Trouble::SPAN`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trouble {
    /// How many clients' requests were refused, by reason.
    pub refusals: Vec<(String, u64)>,
    /// The mean, if there were any.
    pub sync_ms: Option<u64>,
}

impl Trouble {
    pub const SPAN: Duration = Duration::from_secs(60);
}

/// The reads of one key that a node has answered in some ten seconds, and those of them that were late.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LateReads {
    pub reads: u64,
    pub by_cause: Vec<(String, u64)>,
    /// Not every late read has waited for a peer.
    pub by_peer: Vec<(NodeId, u64)>,
}

impl LateReads {
    pub const AFTER: Duration = Duration::from_millis(100);
}

/// Of the file system that holds the data folder, in bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free: u64,
    pub total: u64,
}

impl DiskSpace {
    pub fn is_nearly_full(self) -> bool {
        self.free < self.total / 20
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnreachablePeer {
    /// The peer address that it gives out.
    pub address: SocketAddr,
    pub location: Location,
    pub reason: String,
}

impl UnreachablePeer {
    pub fn for_copies(address: SocketAddr, location: Location, failure: CopyFailure) -> Self {
        Self { address, location, reason: <&str>::from(failure).into() }
    }

    pub fn copy_failure(&self) -> Option<CopyFailure> {
        CopyFailure::VARIANTS.iter().copied().find(|&failure| self.reason == <&str>::from(failure))
    }
}

/// How a peer that answers has lately failed this node. It travels as the reason of an [`UnreachablePeer`], which the last
/// release passes over for a peer that answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr, VariantArray)]
pub enum CopyFailure {
    #[strum(to_string = "got no copy from it")]
    SendsNothing,
    #[strum(to_string = "offered it a seat in vain")]
    Stalls,
}

/// The client requests that ended at one node in one interval.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientTraffic {
    /// Those that the ring failed to answer. A request that was itself at fault is not among them.
    pub errors: u64,
    /// All requests, by the first of [`ClientTraffic::LATENCY_BOUNDS`] that they were within. The count after
    /// the last bound is of slower ones. Zeros at the end are left out.
    pub by_latency: Vec<u64>,
}

impl ClientTraffic {
    pub const INTERVAL: Duration = Duration::from_secs(5);
    /// In seconds.
    pub const LATENCY_BOUNDS: [f64; 13] =
        [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.35, 0.5, 1.0, 2.5, 10.0];
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SeatReport {
    pub range: KeyRange,
    pub epoch: u64,
    /// Tells the view from a rival with the same epoch, which may even have the same members.
    pub digest: u64,
    /// One for each arc.
    pub members: Vec<(Peer, Location)>,
    /// The nodes that members have taken over from, by arc, whose disks may still be needed.
    pub relieved: Vec<(u8, Peer)>,
    /// The arcs whose members are thin, each with the last full member of that seat, which may still have its copy.
    pub thin_seats: Vec<(u8, Peer)>,
    /// Where those, and the nodes that were `relieved`, last were.
    pub former_locations: Vec<(NodeId, Location)>,
    /// The arcs whose members are thin, each with the timestamp up to which that member may lack the writes.
    pub bases: Vec<(u8, Timestamp)>,
    /// Whether this node's copy lacks the segment's older writes.
    pub thin: bool,
    /// Set if it is thin and undamaged. It then has every write between its base and this.
    #[serde(default)]
    pub thin_cursor: Option<Timestamp>,
    /// Whether its files have been copied since its node was seated.
    #[serde(default)]
    pub copied: bool,
    /// This node's copy has every write up to this.
    pub resolved_ts: Timestamp,
    /// When an operator last gave up writes to these keys, or zero.
    #[serde(default)]
    pub given_up_at: Timestamp,
    /// Whether this node has caught up since it last started and knows of no higher rival view, and so votes and answers.
    pub voting: bool,
    /// Whether its disk has ever caught up with this group; it may be an old copy all the same.
    pub complete: bool,
    /// The first few ranges of keys that it has lost to damage on its disk. Until it has fetched them again, it is neither
    /// complete nor trusted, and has resolved nothing.
    #[serde(default)]
    pub damaged: Vec<KeyRange>,
    /// Whether its seat has been vacated, so that the other disks have all that this one was counted on for.
    pub vacated: bool,
    /// Whether it votes, or can show that its disk has kept everything since it did, or that its seat has no past.
    pub trusted: bool,
    /// How many members have told this node lately that they vote, itself included.
    pub healthy: usize,
    /// For how many seconds the group has been short of a full voter, while none of this node's groups that fell short
    /// before it or with it has become whole.
    #[serde(default)]
    pub stalled_secs: u64,
    /// For how many seconds each member has sent no heartbeat, in this epoch and this run of the node.
    #[serde(default)]
    pub silent_secs: Vec<u64>,
    /// Whether all the members have answered a learner, and most of their disks are from before they held their
    /// seats, or have been copied file by file.
    #[serde(default)]
    pub outdated: bool,
    /// Set if all the members have answered this node's roll call, and their witnesses keep it from choosing a view.
    #[serde(default)]
    pub witnesses: Option<WitnessVerdict>,
    /// The witnesses that would have to answer before this node's disk is believed.
    #[serde(default)]
    pub awaited_witnesses: Vec<(Peer, Location)>,
    /// Set if another group lays claim to these keys.
    pub dispute: Option<DisputeReport>,
    /// The covers that have their roots here.
    #[serde(default)]
    pub covers: Vec<CoverReport>,
    pub bytes: u64,
    pub ops_per_second: u64,
}

/// Why the members of a segment, which have restarted, cannot tell that they are still its members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WitnessVerdict {
    /// Too few of their witnesses have answered. This passes when those come back.
    Awaited,
    /// Witnesses know of later copies of their disks, so a later group may be serving the segment.
    Objection,
}

/// A range whose first pages ask one segment in place of all, and whose writers all depend on that segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoverReport {
    pub range: KeyRange,
    /// The epoch in which it began, which tells it from other covers of the same range.
    pub since: u64,
    /// If not, it is still being opened.
    pub is_open: bool,
}

impl SeatReport {
    /// Whether some member does not vote, or has only the recent writes.
    pub fn is_short(&self) -> bool {
        self.healthy < self.members.len() || !self.thin_seats.is_empty()
    }

    pub fn lacks_majority(&self) -> bool {
        self.healthy <= self.members.len() / 2
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormerCopy {
    pub range: KeyRange,
    /// It has every write up to this.
    pub resolved_ts: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyReport {
    /// The segment's first key.
    pub start: Key,
    pub arc: u8,
    pub purpose: Purpose,
}

/// Why a replica moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr, VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Purpose {
    Repair,
    Leave,
    Placement,
    Balance,
}
