//! What a script's operator does.

use torc_protocol::era::RecoveryOutcome;
use torc_protocol::keys::Key;

use crate::scenario::Scenario;
use crate::script::{LOSING_NOTHING, PROMISE, SECOND};
use crate::topology::Topology;
use crate::world::{MachineId, Operator};

impl Scenario {
    /// Runs `torc recover` to its end, which must be a new era. Its entrance is the first node that can be one.
    #[track_caller]
    pub fn recover(&mut self, operator: Operator) {
        self.recover_via(self.entrance(), operator);
    }

    #[track_caller]
    pub fn recover_via(&mut self, entrance: MachineId, operator: Operator) {
        let outcome = self.try_to_recover(entrance, operator);
        assert!(
            matches!(outcome, Some(RecoveryOutcome::Recovered { .. })),
            "the recovery has ended with {outcome:?}"
        );
    }

    /// The command must forecast a greater loss than this operator accepts.
    #[track_caller]
    pub fn assert_declined(&mut self, operator: Operator) {
        let outcome = self.try_to_recover(self.entrance(), operator);
        assert!(
            matches!(outcome, Some(RecoveryOutcome::Declined)),
            "the recovery has ended with {outcome:?}"
        );
    }

    /// Gives `None`, and kills the command, if it takes longer than a promise allows.
    pub fn try_to_recover(&mut self, entrance: MachineId, operator: Operator) -> Option<RecoveryOutcome> {
        let command = self.begin_recovery(entrance, operator);
        self.step_until(PROMISE, |ring| ring.transcript(command).outcome.is_some());
        self.kill_command(command);
        self.transcript(command).outcome.clone()
    }

    /// Wipes the nodes that are out, and starts them again.
    pub fn readmit(&mut self) {
        for id in self.machines().into_iter().filter(|&id| self.is_out(id)).collect::<Vec<_>>() {
            self.wipe(id);
            self.start(id);
        }
    }

    /// Undoes a mistaken recovery: wipes the nodes of the latest era, starts those that are out before them, and recovers those.
    pub fn go_back_to_earlier_era(&mut self) {
        let (losers, others): (Vec<_>, Vec<_>) =
            self.machines().into_iter().partition(|&id| self.era_of(id) == self.latest_era());
        losers.iter().for_each(|&id| self.wipe(id));
        self.run_for(SECOND);
        others.into_iter().chain(losers).for_each(|id| self.start(id));
        self.run_for(PROMISE);
        self.recover(LOSING_NOTHING);
    }

    /// Whether the machine's disk has a synced version of the key.
    pub fn has_on_disk(&self, id: MachineId, key: &str) -> bool {
        let key = Key::copy_from_slice(key.as_bytes());
        self.node_from_disk(id).is_some_and(|node| node.newest_version(&key).is_some())
    }

    /// Waits until the members of each group have the same versions.
    #[track_caller]
    pub fn assert_equal_copies(&mut self) {
        let compared = self.await_that(3 * PROMISE, |world| {
            let topology = Topology::of(world);
            topology.groups.iter().try_for_each(|group| topology.demand_equal_copies(group, world))
        });
        compared.unwrap_or_else(|complaint| panic!("{complaint}"));
    }

    fn entrance(&self) -> MachineId {
        self.any_entrance().expect("some node of the ring runs")
    }
}
