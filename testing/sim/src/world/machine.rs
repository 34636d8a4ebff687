//! An address, a disk, and whatever can befall them.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use torc_checker::Revision;
use torc_protocol::BootToken;
use torc_protocol::Node;
use torc_protocol::config::{Bug, Config};
use torc_protocol::era::Era;
use torc_protocol::identity::{Location, NodeId};
use torc_protocol::keys::Key;
use torc_protocol::keys::KeyRange;
use torc_protocol::report::Report;
use torc_protocol::room::Room;
use torc_protocol::store::{LostRows, Table};
use torc_protocol::time::{Instant, Timestamp};

use super::World;
use super::clock::Clock;
use super::disk::{Disk, Image};
use super::disk_speed::DiskSpeed;
use super::jumps::WALL_CLOCK_AT_ZERO;
use super::lease_host::LeaseRuntime;
use super::process::{Input, Process};

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);
const SEEDS: usize = 3;

/// Machine `n7` has the address 10.0.0.7. Numbers are never used twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MachineId(pub usize);

impl MachineId {
    pub fn at(address: SocketAddr) -> Self {
        let SocketAddr::V4(address) = address else { panic!("no machine has the address {address}") };
        Self(address.ip().to_bits().wrapping_sub(FIRST_ADDRESS.to_bits()) as usize)
    }

    fn address(self, port: u16) -> SocketAddr {
        (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + self.0 as u32), port).into()
    }
}

impl fmt::Debug for MachineId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{}", self.0)
    }
}

pub(super) struct Machine {
    site: u8,
    pub host: usize,
    pub is_gateway: bool,
    /// Its own number, unless it was started in a twin's place.
    pub address: MachineId,
    /// The machine that gets the packets for this machine's number.
    pub receiver: MachineId,
    /// Whose disk it had when it last started.
    pub node: Option<NodeId>,
    /// Whether its last run stopped because a twin was running.
    pub has_yielded: bool,
    /// Whether its last run stopped because a later era has begun without it.
    pub is_out: bool,
    /// As of its last turn.
    pub era: Option<Era>,
    pub is_sealed: bool,
    pub before_seal: Option<(Era, Image)>,
    pub wall_offset_secs: i64,
    /// Only the first disk of the first machine may found a ring.
    founder: bool,
    seeds: Vec<MachineId>,
    /// `None` once the machine is gone for good.
    pub disk: Option<Disk>,
    /// No sync that begins from now on ends before this.
    pub disk_busy_until: Duration,
    /// The part of that which is a fault.
    pub disk_hangs_until: Duration,
    /// `None` unless it is capped.
    pub disk_speed: Option<DiskSpeed>,
    pub starts: u32,
    /// In memory that a kill leaves alone, and a power cut does not.
    pub token: Option<BootToken>,
    /// When its files were created. A copy of a whole disk keeps that.
    birth: u64,
    pub process: Option<Process>,
}

impl World {
    /// Those that still have a disk, whether they run or not. Gateways are not among them.
    pub fn machines(&self) -> Vec<MachineId> {
        self.machines_that(|machine| !machine.is_gateway && machine.disk.is_some())
    }

    /// Paused ones too.
    pub fn running(&self) -> Vec<MachineId> {
        self.machines_that(|machine| !machine.is_gateway && machine.process.is_some())
    }

    pub fn site(&self, id: MachineId) -> u8 {
        self.machines[id.0].site
    }

    pub fn location(&self, id: MachineId) -> Location {
        let Machine { site, host, .. } = self.machines[id.0];
        Location { site: format!("s{site}").into(), host: format!("s{site}h{host}").into() }
    }

    /// Takes effect when the node next starts.
    pub fn set_host(&mut self, id: MachineId, host: usize) {
        self.machines[id.0].host = host;
    }

    pub fn report(&self, id: MachineId) -> Option<Report> {
        self.process(id).map(|process| process.node.report())
    }

    /// The node that runs on the machine, if any does.
    pub fn node(&self, id: MachineId) -> Option<&Node> {
        self.process(id).map(|process| &process.node)
    }

    /// What the node would know if it were started now from what it has synced.
    pub fn report_from_disk(&self, id: MachineId) -> Option<Report> {
        self.node_from_disk(id).map(|node| node.report())
    }

    pub(crate) fn node_from_disk(&self, id: MachineId) -> Option<Node> {
        let store = Disk::holding(self.copy_disk(id)?).mount();
        Some(Node::start(self.config(id), store, None, id.0 as u64, Instant(0), WALL_CLOCK_AT_ZERO))
    }

    /// From the node if it runs, and otherwise from its disk.
    pub(crate) fn last_report(&self, id: MachineId) -> Option<Report> {
        self.report(id).or_else(|| self.report_from_disk(id))
    }

    /// Starts a new machine with an empty disk.
    pub fn add_machine(&mut self) -> MachineId {
        let sites = self.spec.sites;
        self.add_machine_at(sites[self.machines.len() % sites.len()])
    }

    pub fn add_machine_at(&mut self, site: u8) -> MachineId {
        let id = self.install_machine(site, Image::default());
        self.start(id);
        id
    }

    pub(super) fn install_machine(&mut self, site: u8, image: Image) -> MachineId {
        let id = MachineId(self.machines.len());
        self.machines.push(Machine {
            site,
            host: id.0 / self.spec.nodes_per_host,
            is_gateway: false,
            address: id,
            receiver: id,
            node: None,
            has_yielded: false,
            is_out: false,
            era: None,
            is_sealed: false,
            before_seal: None,
            wall_offset_secs: 0,
            founder: id.0 == 0,
            seeds: Vec::new(),
            disk: Some(Disk::holding(image)),
            disk_busy_until: Duration::ZERO,
            disk_hangs_until: Duration::ZERO,
            disk_speed: None,
            starts: 0,
            token: None,
            birth: 0,
            process: None,
        });
        id
    }

    /// Does nothing if the machine runs already, or is gone.
    pub fn start(&mut self, id: MachineId) {
        let skew = self.spec.clock_skew.mul_f64(self.dice.between(0.0, 1.0));
        // The others begin behind the ring's time, as real nodes do.
        let forces_clock = !skew.is_zero() && self.dice.chance(0.7);
        self.start_with(id, skew, forces_clock);
    }

    /// The same, but the node's own clock is forced `skew` ahead of the true time, which no real input does.
    pub fn start_ahead(&mut self, id: MachineId, skew: Duration) {
        self.start_with(id, skew, !skew.is_zero());
    }

    /// The same, with a wall clock that is fast by `skew`.
    pub fn start_with_fast_wall_clock(&mut self, id: MachineId, skew: Duration) {
        self.start_with(id, skew, false);
    }

    fn start_with(&mut self, id: MachineId, skew: Duration, forces_clock: bool) {
        let Machine { disk: Some(disk), process: None, .. } = &self.machines[id.0] else { return };
        if self.spec.has_wal {
            disk.use_wal();
        }
        disk.set_cold_share(self.spec.cold_share);
        let store = disk.mount();
        self.machines[id.0].seeds = self.choose_seeds(id);
        let clock = Clock::draw(&mut self.dice, self.spec.clock_drift);
        let wall = self.wall_clock(id) + skew;

        self.acting = Some(id);
        let mut token = self.machines[id.0].token;
        if self.spec.tuning.planted_bug == Some(Bug::TokenWithoutPosition) {
            token = token.map(|token| BootToken { position: 0, ..token });
        }
        let seed = self.dice.seed();
        let leases = LeaseRuntime::new(
            seed,
            self.lease_settings,
            self.spec.tuning.planted_bug,
            self.uses_leases.clone(),
        );
        let mut node = Node::start(self.config(id), store, token, seed, clock.read(Duration::ZERO), wall);
        node.note_birth(self.machines[id.0].birth);
        if forces_clock {
            node.force_clock(clock.read(Duration::ZERO), WALL_CLOCK_AT_ZERO + self.now + skew);
        }
        self.acting = None;
        let is_blank = node.ring_id().is_none();
        let node_id = node.report().peer.id;
        self.note_node(id, node_id);
        self.runs.note_start(node_id, node.incarnation());

        let machine = &mut self.machines[id.0];
        machine.starts += 1;
        machine.is_out = false;
        machine.process = Some(Process::new(node, leases, clock, self.now));
        self.note(format_args!("{id:?} starts at site {}, its clock {skew:.3?} ahead", self.site(id)));
        self.note_era(id);
        self.check_invariants(id);
        self.plan_turn(id, self.now);
        if let Some(ring_time) = &mut self.ring_time
            && !is_blank
        {
            ring_time.note_restart();
        }
        if let Some(revision) = self.held_revision() {
            self.hold(id, revision);
        }
    }

    /// Cuts the power, or in some seeds only kills the process. Does nothing if the machine is not running.
    pub fn crash(&mut self, id: MachineId) {
        let share = self.spec.share_of_kills;
        if self.machines[id.0].process.is_some() && !(share > 0.0 && self.dice.chance(share)) {
            self.machines[id.0].token = None;
        }
        self.kill(id);
    }

    /// Ends the process without a reboot. What it had not synced may be lost all the same.
    pub fn kill(&mut self, id: MachineId) {
        let machine = &mut self.machines[id.0];
        let (Some(process), Some(disk)) = (machine.process.take(), &machine.disk) else { return };
        let lost = disk.lose_power(&mut self.dice);
        machine.disk_busy_until = Duration::ZERO;
        machine.disk_hangs_until = Duration::ZERO;
        self.note(format_args!("{id:?} goes down, and loses {lost} unsynced batches"));
        self.bury(process);
    }

    /// Cuts the power in the midst of a write, whose blocks the drive garbles.
    pub(crate) fn crash_and_garble(&mut self, id: MachineId) {
        let Machine { disk: Some(disk), process: Some(_), .. } = &self.machines[id.0] else { return };
        let batches = disk.garble_last_write(self.dice.fork());
        self.note(format_args!("{id:?} has its last write garbled, which held {batches} batches"));
        self.crash(id);
    }

    /// Asks the node to hand over. If it does, the machine is destroyed; if it cannot, it only stops.
    pub fn leave(&mut self, id: MachineId) {
        self.note(format_args!("{id:?} is asked to leave"));
        self.feed(id, Input::Leave);
    }

    pub fn usurp_sequencer(&mut self, id: MachineId) {
        self.note(format_args!("{id:?} appoints itself as the sequencer"));
        self.feed(id, Input::UsurpSequencer);
    }

    pub fn miscount_readers_memory(&mut self, id: MachineId) {
        self.machines[id.0].process.iter_mut().for_each(|process| process.node.miscount_readers_memory());
    }

    /// Forces a running node's own clock `skew` ahead of the true time.
    pub fn force_clock(&mut self, id: MachineId, skew: Duration) {
        self.feed(id, Input::ForceClock(WALL_CLOCK_AT_ZERO + self.now + skew));
    }

    pub fn is_parting(&self, id: MachineId) -> bool {
        self.process(id).is_some_and(|process| process.node.is_parting())
    }

    pub fn destroy(&mut self, id: MachineId) {
        self.swap_disk(id, None);
        self.note(format_args!("{id:?} is gone for good"));
    }

    /// Leaves the machine down, with an empty disk.
    pub fn wipe(&mut self, id: MachineId) {
        self.swap_disk(id, Some(Disk::default()));
        self.note(format_args!("{id:?} has its disk wiped"));
    }

    /// How many newest versions have been scanned, on all the disks that still exist.
    pub fn keys_scanned(&self) -> usize {
        self.machines.iter().filter_map(|machine| machine.disk.as_ref()).map(Disk::keys_scanned).sum()
    }

    /// How many bytes of keys' values have been read, on the same disks.
    pub fn value_bytes_read(&self) -> usize {
        self.machines.iter().filter_map(|machine| machine.disk.as_ref()).map(Disk::value_bytes_read).sum()
    }

    pub fn bytes_written(&self, id: MachineId) -> u64 {
        self.machines[id.0].disk.as_ref().map_or(0, |disk| disk.bytes_written())
    }

    pub fn copy_disk(&self, id: MachineId) -> Option<Image> {
        self.machines[id.0].disk.as_ref().map(Disk::image)
    }

    /// Leaves the machine down, with an earlier copy of its own disk.
    pub fn roll_back(&mut self, id: MachineId, copy: Image) {
        self.forget_runs_on(id);
        self.crash(id);
        self.machines[id.0].disk = Some(Disk::holding(copy));
        let standing = self.node_from_disk(id).and_then(|node| node.era());
        let machine = &mut self.machines[id.0];
        (machine.era, machine.is_sealed) = (standing.map(|(era, _)| era), standing.is_some_and(|it| it.1));
        (machine.is_out, machine.before_seal) = (false, None);
        self.note(format_args!("{id:?} has its disk rolled back"));
    }

    /// Leaves the machine down, as a node is that has found these keys' newest versions destroyed.
    pub fn damage(&mut self, id: MachineId, hole: &KeyRange) {
        let (start, end) = (hole.start.to_vec(), hole.end.key().map(|end| end.to_vec()));
        self.lose_rows(id, |_| LostRows { table: Table::Current, start, end });
    }

    /// The same for the rows between two shares of a table.
    pub fn damage_table(&mut self, id: MachineId, table: Table, shares: std::ops::Range<f64>) {
        self.lose_rows(id, |image| image.stretch(table, shares));
    }

    /// For damage that may have left most of a key's replicas without some of its history so far.
    pub fn excuse_lost_history(&mut self) {
        if let Some(ring_time) = &mut self.ring_time {
            ring_time.note_lost_history(self.now);
        }
    }

    /// Leaves the machine down, with rows such as an earlier release may have written.
    pub fn edit_disk(&mut self, id: MachineId, changes: Vec<torc_protocol::store::Change>) {
        self.kill(id);
        let disk = Disk::holding(self.copy_disk(id).expect("it has a disk"));
        disk.mount().write(changes);
        disk.persist(disk.batches_written());
        self.machines[id.0].disk = Some(disk);
    }

    fn lose_rows(&mut self, id: MachineId, choose: impl FnOnce(&Image) -> LostRows) {
        self.kill(id);
        let Some(mut image) = self.copy_disk(id) else { return };
        let lost = choose(&image);
        self.note(format_args!("{id:?} loses {lost:?} to damage"));
        image.damage(lost);
        self.machines[id.0].disk = Some(Disk::holding(image));
    }

    /// Leaves the machine down, with what its disk has now in new files, as if it had been restored or moved with `cp`.
    pub fn copy_files(&mut self, id: MachineId) {
        self.crash(id);
        self.machines[id.0].token = None;
        self.machines[id.0].birth += 1;
        self.note(format_args!("{id:?} has its files copied"));
    }

    /// Takes a snapshot of a machine together with its memory, which holds the boot token.
    pub fn snapshot(&self, id: MachineId) -> Option<(Image, Option<BootToken>)> {
        Some((self.copy_disk(id)?, self.machines[id.0].token))
    }

    /// Leaves the machine down, with the disk and the boot token of such a snapshot.
    pub fn restore_snapshot(&mut self, id: MachineId, (copy, token): (Image, Option<BootToken>)) {
        self.roll_back(id, copy);
        self.machines[id.0].token = token;
    }

    pub fn hang_disk(&mut self, id: MachineId, span: Duration) {
        self.note(format_args!("{id:?} has its disk hang for {span:.3?}"));
        let machine = &mut self.machines[id.0];
        machine.disk_hangs_until = (self.now + span).max(machine.disk_hangs_until);
        machine.disk_busy_until = machine.disk_hangs_until.max(machine.disk_busy_until);
    }

    /// As if large writes had piled up behind the sync that hangs.
    pub fn choke_disk(&mut self, id: MachineId, span: Duration) {
        self.hang_disk(id, span);
        self.note(format_args!("{id:?} has its store far ahead of that disk"));
        self.machines[id.0].disk.iter().for_each(Disk::get_far_ahead);
    }

    pub(crate) fn has_hung_disk(&self, id: MachineId) -> bool {
        self.now < self.machines[id.0].disk_hangs_until
    }

    /// Until it restarts, the node has none of its rows in memory but the last few that it has loaded.
    pub fn empty_cache(&mut self, id: MachineId) {
        self.shrink_cache(id, 1.0);
    }

    /// Until it restarts, this share of the node's reads have to load their rows.
    pub fn shrink_cache(&mut self, id: MachineId, cold_share: f64) {
        self.note(format_args!("{id:?} lacks {cold_share} of its rows in memory"));
        if let Some(disk) = &self.machines[id.0].disk {
            disk.set_cold_share(cold_share);
        }
    }

    pub fn set_room(&mut self, id: MachineId, room: Room) {
        self.note(format_args!("{id:?} has {room:?}"));
        if let Some(disk) = &self.machines[id.0].disk {
            disk.set_room(room);
        }
    }

    pub fn set_purging(&mut self, id: MachineId, is_purging: bool) {
        self.machines[id.0].disk.as_ref().expect("it has a disk").set_purging(is_purging);
    }

    /// The disks that no longer exist, and since when.
    pub(crate) fn destroyed(&self) -> &BTreeMap<NodeId, Duration> {
        &self.destroyed
    }

    /// Asks the ring, through one node, to keep a revision readable.
    pub fn hold(&mut self, via: MachineId, revision: Revision) {
        self.feed(via, Input::Hold(Timestamp(revision.cast_unsigned())));
    }

    /// Whether none of the seeds that the node was started with could let it in.
    pub(crate) fn has_only_dead_seeds(&self, id: MachineId) -> bool {
        let seeds = &self.machines[id.0].seeds;
        !seeds.is_empty() && !seeds.iter().any(|&seed| self.is_in_ring(seed))
    }

    pub(crate) fn is_in_ring(&self, id: MachineId) -> bool {
        self.report(id).is_some_and(|report| report.ring_config.is_some())
    }

    /// The machine that gets the packets for an address now, unless it is gone.
    pub(crate) fn machine_at(&self, address: MachineId) -> Option<MachineId> {
        let receiver = self.machines[address.0].receiver;
        self.machines[receiver.0].disk.is_some().then_some(receiver)
    }

    pub(crate) fn node_on(&self, id: MachineId) -> Option<NodeId> {
        self.machines[id.0].node
    }

    pub(crate) fn anchors_of_open_txn_records(&self, id: MachineId) -> Vec<Key> {
        self.process(id).map_or(Vec::new(), |process| process.node.anchors_of_open_txn_records())
    }

    fn swap_disk(&mut self, id: MachineId, disk: Option<Disk>) {
        self.forget_runs_on(id);
        if !self.part_from_twin(id) && !self.is_gateway(id) {
            self.destroyed.extend(self.last_report(id).map(|report| (report.peer.id, self.now)));
        }
        self.crash(id);
        let machine = &mut self.machines[id.0];
        (machine.disk, machine.founder) = (disk, false);
        (machine.era, machine.is_sealed, machine.is_out, machine.before_seal) = Default::default();
    }

    /// A few members of the ring, or the oldest machines if no member runs.
    fn choose_seeds(&mut self, id: MachineId) -> Vec<MachineId> {
        let others: Vec<_> = self.machines().into_iter().filter(|&other| other != id).collect();
        let members = self.dice.shuffled(others.clone()).into_iter().filter(|&other| self.is_in_ring(other));
        let members: Vec<_> = members.take(SEEDS).collect();
        if members.is_empty() { others.into_iter().take(SEEDS).collect() } else { members }
    }

    fn config(&self, id: MachineId) -> Config {
        let Machine { founder, seeds, address, is_gateway, .. } = &self.machines[id.0];
        Config {
            address: address.address(1),
            client_address: address.address(2),
            location: self.location(id),
            is_gateway: *is_gateway,
            found_with_replicas: founder.then_some(self.spec.replicas),
            seeds: seeds.iter().map(|seed| self.machines[seed.0].address.address(1)).collect(),
            tuning: self.spec.tuning.clone(),
        }
    }

    pub(super) fn machines_that(&self, qualify: impl Fn(&Machine) -> bool) -> Vec<MachineId> {
        (0..self.machines.len()).filter(|&index| qualify(&self.machines[index])).map(MachineId).collect()
    }
}
