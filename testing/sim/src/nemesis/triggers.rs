//! Watches the traffic, so that faults can be aimed at the moments that matter.
//!
//! It knows nothing of the protocol. Every kind of message that it has seen is as likely a target as
//! any other, which favours the rare ones: those of handoffs, catch-ups, fences and recoveries.

use std::collections::BTreeSet;

use torc_protocol::Kind;

use crate::dice::Dice;
use crate::fault::Fault;
use crate::world::{Envelope, MachineId};

#[derive(Default)]
pub struct Triggers {
    kinds: BTreeSet<Kind>,
    armed: Vec<(Kind, Fault)>,
}

impl Triggers {
    pub fn any_kind(&self, dice: &mut Dice) -> Option<Kind> {
        dice.pick(&Vec::from_iter(self.kinds.iter().copied()))
    }

    /// Keeps `fault` for the next message of some kind.
    pub fn arm(&mut self, fault: Fault, dice: &mut Dice) {
        self.armed.extend(self.any_kind(dice).map(|kind| (kind, fault)));
    }

    /// The fault that was waiting for this packet, and its victim.
    pub fn see(&mut self, envelope: &Envelope, dice: &mut Dice) -> Option<(Fault, MachineId)> {
        self.kinds.extend(envelope.kinds());
        let fired = self.armed.iter().position(|(kind, _)| envelope.carries(*kind))?;
        Some((self.armed.remove(fired).1, dice.one_of([envelope.from, envelope.to])))
    }
}
