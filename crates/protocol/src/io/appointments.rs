//! The best appointment of a sequencer that this node has heard of.

use crate::types::{Instant, Sender};
use crate::wire::Appointment;

#[derive(Debug, Default)]
pub(crate) struct Appointments {
    pub best: Option<Appointment>,
    /// When the present sequencer took the place of another.
    pub changed_at: Instant,
    /// When the last packet came from the present sequencer's run.
    pub heard_at: Instant,
    /// When this node last reported it as silent.
    pub doubted_at: Instant,
    /// Until then this node does without the present sequencer, which has left a call of its own unanswered.
    pub avoided_until: Instant,
}

impl Appointments {
    pub fn sequencer(&self) -> Option<Sender> {
        self.best.map(|appointment| appointment.sequencer)
    }

    /// The sequencer, unless this node has lately been unable to reach it.
    pub fn usable_sequencer(&self, now: Instant) -> Option<Sender> {
        self.sequencer().filter(|_| now >= self.avoided_until)
    }

    pub fn adopt(&mut self, now: Instant, appointment: Appointment) {
        if self.best.is_some_and(|best| !appointment.beats(&best)) {
            return;
        }
        if self.sequencer() != Some(appointment.sequencer) {
            self.changed_at = now;
            self.avoided_until = now;
        }
        self.best = Some(appointment);
    }

    pub fn note_packet(&mut self, now: Instant, from: Sender, appointment: Option<Appointment>) {
        if let Some(appointment) = appointment {
            self.adopt(now, appointment);
        }
        if self.sequencer() == Some(from) {
            self.heard_at = now;
        }
    }
}
