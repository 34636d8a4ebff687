//! When the machines' stalls and their links' holds begin and end. `host` carries out the stalls, and `delay` the holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::RwLock;
use torc_workload::{Interruptions, Noise};

/// It is off at first, and can be turned on once.
#[derive(Clone)]
pub struct NoiseSwitch {
    noise: Option<Noise>,
    on_since: Arc<RwLock<Option<Instant>>>,
}

impl NoiseSwitch {
    pub(super) fn new(noise: Option<Noise>) -> Self {
        Self { noise, on_since: Arc::default() }
    }

    pub fn turn_on(&self) {
        *self.on_since.write() = Some(Instant::now());
    }

    pub fn turn_off(&self) {
        *self.on_since.write() = None;
    }

    /// While it is on, the noise and when it began.
    pub(super) fn current(&self) -> Option<(Noise, Instant)> {
        self.noise.zip(*self.on_since.read())
    }
}

/// The holds of every donor's link. Each thread has its own copy, and all draw the same.
pub(super) struct Holds {
    switch: NoiseSwitch,
    by_donor: BTreeMap<u16, Interruptions>,
}

impl Holds {
    pub fn new(switch: NoiseSwitch) -> Self {
        Self { switch, by_donor: BTreeMap::new() }
    }

    /// When a link passes a packet that reaches it at `time`. Only a donor's link holds any.
    pub fn postpone(&mut self, donor: Option<u16>, time: Instant, now: Instant) -> Instant {
        let Some((donor, (noise, began))) = donor.zip(self.switch.current()) else { return time };
        let holds = self.by_donor.entry(donor).or_insert_with(|| noise.holds(donor.into()));
        holds.forget_until(now - began);
        began + holds.postpone(time - began)
    }
}
