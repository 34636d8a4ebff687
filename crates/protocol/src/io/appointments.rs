//! The best appointment of a sequencer that this node has heard of.

use std::time::Duration;

use crate::types::{Instant, Sender};
use crate::wire::{Appointment, Residue};

/// By then the transactions that name a former sequencer have been decided, unless something else holds them up.
const HANDOVER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Appointments {
    pub best: Option<Appointment>,
    /// When the present sequencer took the place of another.
    pub changed_at: Instant,
    /// The former sequencer, if it was replaced for its silence and has not been heard since.
    pub deposed: Option<Sender>,
    /// Whether that has happened during the present turn.
    pub has_just_deposed: bool,
    /// When the last packet came from the present sequencer's run.
    pub heard_at: Instant,
    /// When this node last reported it as silent.
    pub doubted_at: Instant,
    /// Until then this node does without the present sequencer, which has left a call of its own unanswered. Any
    /// packet from it ends that, since one node that writes without stamps makes every reader set fences.
    pub avoided_until: Instant,
    /// What the sequencer said of itself with its last cut.
    pub is_sequencer_busy: bool,
    /// A high estimate of how long this node's requests for stamps take, which is mostly up to their managers.
    pub stamp_wait: Duration,
    /// How many residues this node has found taken by other sequencers' writers since the last change.
    clashes: u32,
}

impl Appointments {
    pub fn sequencer(&self) -> Option<Sender> {
        self.best.map(|appointment| appointment.sequencer)
    }

    /// The sequencer, unless this node has lately been unable to reach it.
    pub fn usable_sequencer(&self, now: Instant) -> Option<Sender> {
        self.sequencer().filter(|_| now >= self.avoided_until)
    }

    /// Whether writers of two sequencers are to be expected. That soon passes, unless somebody fences or does without a stamp.
    pub fn is_changing(&self, now: Instant) -> bool {
        now - self.changed_at < HANDOVER
    }

    /// The one that this node's writers give their stamps.
    pub fn residue(&self) -> Option<Residue> {
        self.best.map(|best| Residue::stamped(best.term, self.clashes))
    }

    /// A writer that names `sequencer` has found its residue taken. Those after it need not find that out again.
    pub fn note_clash(&mut self, sequencer: Sender, residue: Residue) {
        let is_present = self.sequencer() == Some(sequencer) && self.residue() == Some(residue);
        self.clashes = self.clashes.wrapping_add(is_present.into());
    }

    pub fn note_stamp_wait(&mut self, wait: Duration) {
        let weight = if wait > self.stamp_wait { 4 } else { 16 };
        self.stamp_wait = (self.stamp_wait * (weight - 1) + wait) / weight;
    }

    pub fn adopt(&mut self, now: Instant, appointment: Appointment) {
        if self.best.is_some_and(|best| !appointment.beats(&best)) {
            return;
        }
        if self.sequencer() != Some(appointment.sequencer) {
            self.changed_at = now;
            self.clashes = 0;
            self.avoided_until = now;
            // Several nodes may take over at once, in one term, and the losers are not silent.
            let is_later = self.best.is_some_and(|best| best.term < appointment.term);
            if is_later {
                self.deposed = self.sequencer().filter(|_| appointment.follows_silence);
                self.has_just_deposed = self.deposed.is_some();
            }
        }
        self.best = Some(appointment);
    }

    pub fn note_packet(&mut self, now: Instant, from: Sender, appointment: Option<Appointment>) {
        if let Some(appointment) = appointment {
            self.adopt(now, appointment);
        }
        self.deposed.take_if(|deposed| *deposed == from);
        if self.sequencer() == Some(from) {
            self.heard_at = now;
            self.avoided_until = now;
        }
    }
}
