//! Up to a minute of faults, which cost at most a minority of one group's disks.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use torc_protocol::identity::NodeId;
use torc_protocol::{Kind, MessageKind, ReplyKind, RequestKind};

use crate::clients::Clients;
use crate::dice::Dice;
use crate::topology::Topology;
use crate::world::{Fate, Image, MachineId, Partition, World};

/// With segments that may be larger than this, no run has enough keys for a split.
const SMALL_SEGMENT_BYTES: u64 = 1000;

pub struct Backup {
    machine: MachineId,
    node: NodeId,
    image: Image,
}

#[derive(Clone, Copy, Debug)]
enum Action {
    Start(MachineId),
    Resume(MachineId),
    Add,
    Absence,
    /// A disk is destroyed, rolled back or given a twin.
    Casualty,
    BackUp,
    Partition,
    Mend,
    /// One kind of packet is lost on some links, so that seats stay thin.
    Block,
    Unblock,
    /// Forces splits or merges.
    Resize,
    ReleaseEchoes,
    PowerCut,
    KillAll,
    HangDisk,
}

pub struct Round<'a> {
    dice: Dice,
    /// Either disks are destroyed and nobody else is rebooted, or all disks stay and anybody may be.
    destroys: bool,
    /// The share of packets of which a duplicate is held back.
    echoes: f64,
    min_segment_bytes: u64,
    backups: &'a mut Vec<Backup>,
    casualties: BTreeSet<NodeId>,
    plan: Vec<(Duration, Action)>,
}

impl<'a> Round<'a> {
    pub fn new(
        dice: Dice,
        destroys: bool,
        echoes: f64,
        min_segment_bytes: u64,
        backups: &'a mut Vec<Backup>,
    ) -> Self {
        Self {
            dice,
            destroys,
            echoes,
            min_segment_bytes,
            backups,
            casualties: BTreeSet::new(),
            plan: Vec::new(),
        }
    }

    pub fn play(mut self, world: &mut World, clients: &mut Clients) {
        self.block(world, None);
        let length = self.dice.millis(10e3, 60e3);
        let most = [
            (Action::Casualty, 2 * slack(world)),
            (Action::BackUp, 4),
            (Action::Partition, 1),
            (Action::Block, 3),
            (Action::Resize, 2),
            (Action::ReleaseEchoes, 3),
            (Action::Absence, 8),
            (Action::KillAll, 1),
            (Action::HangDisk, 2),
            (Action::PowerCut, usize::from(!self.destroys)),
        ];
        for (action, most) in most {
            for _ in 0..self.dice.among(0..=most) {
                self.plan.push((world.now() + length.mul_f64(self.dice.between(0.0, 1.0)), action));
            }
        }
        let end = world.now() + length;
        while world.now() < end {
            self.plan.sort_by_key(|&(at, _)| Reverse(at));
            let next = self.plan.last().map_or(end, |&(at, _)| at);
            world.step(end.min(next).min(clients.next_at()));
            clients.act(world);
            if let Some((_, action)) = self.plan.pop_if(|(at, _)| *at <= world.now()) {
                self.act(world, action);
            }
        }
    }

    fn act(&mut self, world: &mut World, action: Action) {
        let victim = self.pick_victim(world);
        match action {
            Action::Start(id) if world.has_yielded(id) => {}
            Action::Start(id) => world.start(id),
            Action::Resume(id) => world.resume(id),
            Action::Add => _ = world.add_machine(),
            Action::HangDisk => world.hang_disk(victim, self.dice.millis(300.0, 15e3)),
            Action::Absence if self.dice.chance(0.33) => {
                world.pause(victim);
                self.later(world, Action::Resume(victim));
            }
            Action::Absence => {
                if !self.destroys && self.dice.chance(0.5) {
                    world.crash(victim)
                } else {
                    world.kill(victim)
                }
                self.later(world, Action::Start(victim));
            }
            Action::PowerCut | Action::KillAll => {
                for id in world.running() {
                    if matches!(action, Action::PowerCut) {
                        world.crash(id)
                    } else {
                        world.kill(id)
                    }
                    self.plan.push((world.now() + self.dice.millis(10.0, 3e3), Action::Start(id)));
                }
            }
            Action::BackUp => self.back_up(world),
            Action::Casualty => self.strike_disk(world, victim),
            Action::Partition => {
                let machines = self.dice.shuffled(world.machines());
                let side = machines[..self.dice.among(1..=machines.len() / 2)].iter().copied().collect();
                world.partition(Some(match self.dice.among(1..=4) {
                    1 => Partition::Mute(side),
                    2 => Partition::Deaf(side),
                    _ => Partition::Apart(side),
                }));
                self.later(world, Action::Mend);
            }
            Action::Mend => world.partition(None),
            Action::Block => {
                let kind = self.dice.one_of::<Kind, _>([
                    RequestKind::SourceStatus.into(),
                    RequestKind::Pull.into(),
                    RequestKind::Pull.into(),
                    ReplyKind::Chunk.into(),
                    RequestKind::Decide.into(),
                    RequestKind::Prepare.into(),
                    RequestKind::TxnState.into(),
                    RequestKind::AcceptView.into(),
                    MessageKind::Views.into(),
                    MessageKind::Heartbeats.into(),
                ]);
                self.block(world, Some(kind));
                self.plan.push((world.now() + self.dice.millis(2e3, 40e3), Action::Unblock));
            }
            Action::Unblock => self.block(world, None),
            Action::Resize if self.min_segment_bytes >= SMALL_SEGMENT_BYTES => {}
            Action::Resize => {
                let bytes = self.min_segment_bytes * self.dice.one_of([1, 1, 64]);
                world.note(format_args!("segments are to have at least {bytes} bytes"));
                world.retune(move |tuning| {
                    tuning.min_segment_bytes = bytes;
                    tuning.max_segment_bytes = 8 * bytes;
                    tuning.light_work = bytes / 16;
                });
            }
            Action::ReleaseEchoes => {
                let share = self.dice.one_of([0.05, 0.3]);
                world.note(format_args!("old packets arrive"));
                world.release(|_| self.dice.chance(share));
            }
        }
    }

    fn later(&mut self, world: &World, action: Action) {
        self.plan.push((world.now() + self.dice.millis(20.0, 50e3), action));
    }

    fn pick_victim(&mut self, world: &World) -> MachineId {
        let (groups, machines) = (Topology::of(world).groups, world.machines());
        let group = &groups[self.dice.among(0..=groups.len() - 1)];
        let mut pool = match self.dice.among(1..=6) {
            1 => machines.clone(),
            2 => group.thin_machines(),
            3 => group.holding_machines(),
            _ => group.machines(),
        };
        pool.retain(|id| machines.contains(id));
        self.dice.pick(&pool).or(self.dice.pick(&machines)).expect("only a minority is destroyed")
    }

    fn back_up(&mut self, world: &World) {
        for machine in world.machines().into_iter().filter(|_| self.dice.chance(0.5)) {
            let report = world.report_from_disk(machine);
            let member = report.filter(|it| it.ring_config.is_some_and(|config| config.ring.is_some()));
            let backup = member.zip(world.copy_disk(machine));
            self.backups.extend(backup.map(|(report, image)| Backup {
                machine,
                node: report.peer.id,
                image,
            }));
        }
    }

    fn strike_disk(&mut self, world: &mut World, victim: MachineId) {
        let is_affordable =
            |node: &NodeId| self.casualties.len() < slack(world) || self.casualties.contains(node);
        let node = world.node_on(victim).filter(|_| world.twin_of(victim).is_none());
        let Some(node) = node.filter(is_affordable) else { return };
        self.casualties.insert(node);
        if self.destroys && self.dice.chance(0.6) {
            return self.lose_disk(world, victim);
        }
        let backups =
            Vec::from_iter(self.backups.iter().filter(|it| it.machine == victim && it.node == node));
        let Some(image) = self.dice.pick(&backups).map(|backup| backup.image.clone()) else { return };
        if !self.destroys && self.dice.chance(0.3) {
            world.start_copy(victim, image);
        } else {
            world.roll_back(victim, image);
            self.later(world, Action::Start(victim));
        }
    }

    fn lose_disk(&mut self, world: &mut World, victim: MachineId) {
        match self.dice.among(1..=3) {
            1 => {
                world.wipe(victim);
                return self.later(world, Action::Start(victim));
            }
            2 if world.running().contains(&victim) => world.leave(victim),
            _ => world.destroy(victim),
        }
        self.later(world, Action::Add);
    }

    /// Loses the packets of that kind on some links, or to some nodes. Echoes go on in any case.
    fn block(&mut self, world: &mut World, kind: Option<Kind>) {
        let (share, by_link) = (self.dice.one_of([0.2, 0.4, 1.0]), self.dice.chance(0.5));
        world.note(format_args!("blocked on a share of {share}: {kind:?}"));
        let (salt, mut dice, echoes) = (self.dice.seed(), self.dice.fork(), self.echoes);
        world.intercept(move |packet| {
            let link = packet.to.0 + if by_link { packet.from.0 << 16 } else { 0 };
            let is_probe = packet.carries(MessageKind::Probe) || packet.carries(MessageKind::ProbeReply);
            if kind.is_some_and(|kind| packet.carries(kind)) && Dice::new(salt ^ link as u64).chance(share) {
                Fate::Drop
            } else if dice.chance(echoes) && !is_probe {
                Fate::Echo
            } else {
                Fate::Deliver
            }
        });
    }
}

fn slack(world: &World) -> usize {
    usize::from(world.spec.replicas / 2)
}
