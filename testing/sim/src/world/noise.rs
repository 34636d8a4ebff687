//! Stalls and network jitter, in runs that measure latency over TCP. Gateways have neither, unless all machines are starved.

use std::time::Duration;

use torc_workload::{Interruptions, Noise};

use super::{MachineId, World};

pub(super) struct NoisyFleet {
    noise: Noise,
    is_starved: bool,
    began: Duration,
    /// The stalls and the holds of each machine, by its number.
    machines: Vec<[Interruptions; 2]>,
}

impl World {
    /// This also goes for machines that are added later. Threads on starved ones get their cores late and in slices.
    pub fn add_noise(&mut self, noise: Noise, is_starved: bool) {
        self.noise = Some(NoisyFleet { noise, is_starved, began: self.now, machines: Vec::new() });
    }

    pub(super) fn is_starved(&self) -> bool {
        self.noise.as_ref().is_some_and(|fleet| fleet.is_starved)
    }

    /// When the machine can do what is due at `time`.
    pub(super) fn after_stall(&mut self, id: MachineId, time: Duration) -> Duration {
        if self.is_gateway(id) && !self.is_starved() {
            return time;
        }
        self.postpone(id, time, |[stalls, _], time| stalls.postpone(time))
    }

    /// How long the machine takes over so much `work`, if it begins now.
    pub(super) fn time_for(&mut self, id: MachineId, work: Duration) -> Duration {
        if !self.is_starved() {
            return work;
        }
        self.postpone(id, self.now, |[stalls, _], time| stalls.end_of_work(time, work)) - self.now
    }

    /// When the machine's link passes a packet that reaches it at `time`.
    pub(super) fn after_hold(&mut self, id: MachineId, time: Duration) -> Duration {
        if self.is_gateway(id) {
            time
        } else {
            self.postpone(id, time, |[_, holds], time| holds.postpone(time))
        }
    }

    fn postpone(
        &mut self,
        id: MachineId,
        time: Duration,
        postponed: impl FnOnce(&mut [Interruptions; 2], Duration) -> Duration,
    ) -> Duration {
        let Some(NoisyFleet { noise, is_starved, began, machines }) = &mut self.noise else { return time };
        let stalls = if *is_starved { Noise::starvation } else { Noise::stalls };
        machines.extend((machines.len()..=id.0).map(|number| [stalls(*noise, number), noise.holds(number)]));
        machines[id.0].iter_mut().for_each(|interruptions| interruptions.forget_until(self.now - *began));
        *began + postponed(&mut machines[id.0], time - *began)
    }
}
