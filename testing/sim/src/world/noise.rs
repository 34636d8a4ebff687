//! Stalls and network jitter for every machine but the gateways, in runs that measure latency over TCP.

use std::time::Duration;

use torc_workload::{Interruptions, Noise};

use super::{MachineId, World};

pub(super) struct NoisyFleet {
    noise: Noise,
    began: Duration,
    /// The stalls and the holds of each machine, by its number.
    machines: Vec<[Interruptions; 2]>,
}

impl World {
    /// This also goes for machines that are added later.
    pub fn add_noise(&mut self, noise: Noise) {
        self.noise = Some(NoisyFleet { noise, began: self.now, machines: Vec::new() });
    }

    /// When the machine can do what is due at `time`.
    pub(super) fn after_stall(&mut self, id: MachineId, time: Duration) -> Duration {
        self.postpone(id, time, |[stalls, _]| stalls)
    }

    /// When the machine's link passes a packet that reaches it at `time`.
    pub(super) fn after_hold(&mut self, id: MachineId, time: Duration) -> Duration {
        self.postpone(id, time, |[_, holds]| holds)
    }

    fn postpone(
        &mut self,
        id: MachineId,
        time: Duration,
        choose: fn(&mut [Interruptions; 2]) -> &mut Interruptions,
    ) -> Duration {
        let is_donor = !self.is_gateway(id);
        let Some(NoisyFleet { noise, began, machines }) = self.noise.as_mut().filter(|_| is_donor) else {
            return time;
        };
        machines.extend((machines.len()..=id.0).map(|number| [noise.stalls(number), noise.holds(number)]));
        let interruptions = choose(&mut machines[id.0]);
        interruptions.forget_until(self.now - *began);
        *began + interruptions.postpone(time - *began)
    }
}
