//! Faults that strike only gateways and spares. Whatever has no vote may harm only its own clients, so the ring has to keep the
//! deadlines of a calm one: silent leases end on time, and the history stays readable.

use std::collections::VecDeque;
use std::time::Duration;

use futures_channel::oneshot;
use torc_checker::leases::{Reply, Request};
use torc_protocol::RequestKind;

use crate::dice::Dice;
use crate::profile::Profile;
use crate::script::{PROMISE, SECOND, lose};
use crate::world::{MachineId, World};

const TTL: Duration = Duration::from_secs(5);
const BETWEEN_FAULTS: Duration = Duration::from_millis(250);

pub struct Bystanders {
    dice: Dice,
    victims: Vec<MachineId>,
    strikes_former_spares: bool,
    /// It has a seat, and takes the calls of these checks.
    member: MachineId,
    first_revision: i64,
    next_fault: Duration,
    /// Leases that nobody renews, each with the time by which it must have ended.
    silent: VecDeque<(i64, Duration)>,
    inspections: Vec<(i64, oneshot::Receiver<Reply>)>,
}

impl Bystanders {
    /// For a ring whose seats have settled. A lease comes due in each second that the faults last.
    pub fn new(world: &mut World, profile: &Profile, dice: Dice) -> Result<Self, String> {
        let &Profile { faults_last: lasting, strikes_former_spares, .. } = profile;
        let (members, victims): (Vec<_>, _) =
            world.endpoints().into_iter().partition(|&id| has_seat(world, id));
        let (member, mut silent, mut revisions) = (members[0], VecDeque::new(), Vec::new());
        for seconds in TTL.as_secs()..lasting.as_secs() {
            let lease = seconds.cast_signed();
            match world.lease_call(member, Request::Grant { lease, seconds }, PROMISE) {
                Reply::Done { revision } => revisions.push(revision),
                other => return Err(format!("a grant on a calm ring gets {other:?}")),
            }
            silent.push_back((lease, world.now() + Duration::from_secs(seconds) + SECOND));
        }
        let (first_revision, next_fault) = (revisions[0], world.now());
        Ok(Self {
            dice,
            victims,
            strikes_former_spares,
            member,
            first_revision,
            next_fault,
            silent,
            inspections: Vec::new(),
        })
    }

    pub fn next_at(&self) -> Duration {
        self.silent.front().map_or(self.next_fault, |&(_, due)| due.min(self.next_fault))
    }

    pub fn act(&mut self, world: &mut World) {
        while let Some((lease, _)) = self.silent.pop_front_if(|(_, due)| *due <= world.now()) {
            self.inspections
                .push((lease, world.submit_lease_call(self.member, Request::Inspect { lease }, PROMISE)));
        }
        if world.now() < self.next_fault {
            return;
        }
        self.next_fault = world.now() + BETWEEN_FAULTS * self.dice.among(1..=4) as u32;
        // Balancing seats spares as the load splits the ring, and two faults of members can be an outage.
        let may_strike = |&id: &MachineId| self.strikes_former_spares || !has_seat(world, id);
        let victims = Vec::from_iter(self.victims.iter().copied().filter(may_strike));
        let victim = self.dice.pick(&victims).expect("there are gateways");
        match self.dice.among(0..=15) {
            0 => world.pause(victim),
            1 => world.crash(victim),
            2 => world.overload(victim, SECOND / 5, 2 * SECOND),
            3 => lose(world, move |it| it.from == victim),
            4 => lose(world, move |it| it.to == victim),
            5 => lose(world, move |it| it.from == victim && it.carries(RequestKind::Decide)),
            6 => lose(world, |_| false),
            7..11 => world.resume(victim),
            _ => world.start(victim),
        }
    }

    /// Ends the loss of packets.
    pub fn judge(self, world: &mut World) -> Result<(), String> {
        lose(world, |_| false);
        world.run_for(PROMISE);
        for (lease, mut reply) in self.inspections {
            match reply.try_recv() {
                Ok(Some(Reply::NoLease)) => {}
                other => return Err(format!("a lease of {lease} s is late: {other:?}")),
            }
        }
        let read = Request::ReadAt { key: "a".into(), revision: self.first_revision };
        match world.lease_call(self.member, read, PROMISE) {
            Reply::Done { .. } => Ok(()),
            other => Err(format!("the history has ended: {other:?}")),
        }
    }
}

fn has_seat(world: &World, id: MachineId) -> bool {
    world.report(id).is_some_and(|report| !report.seats.is_empty())
}
