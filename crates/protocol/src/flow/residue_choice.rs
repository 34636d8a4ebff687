//! Chooses residues that are likely to be free, and whose timestamps have come by the time that a commit is decided.
//!
//! A coordinator takes its residues in turn from one of several lanes, so that its own attempts do not clash. It moves to
//! another lane when it meets somebody else's. A few busy coordinators thus end up with a lane each.

use std::time::Duration;

use crate::wire::Residue;

const LANES: u16 = 16;

#[derive(Debug, Default)]
pub(crate) struct ResidueChoice {
    next: Option<u16>,
    /// A low estimate of how long a commit takes.
    pub commit_micros: usize,
}

impl ResidueChoice {
    /// `clashes` counts the request's earlier attempts whose residues were taken.
    pub fn choose(&mut self, random: u64, open_requests: usize, clashes: u32) -> Residue {
        let number = self.next.unwrap_or(random as u16);
        self.next = Some(number.wrapping_add(LANES));
        // A raise of under half of a commit's time is over before the commit is.
        let wanted = (self.commit_micros / 4).max(2 * usize::from(LANES) * open_requests);
        let modulus = wanted.max(Residue::MIN_MODULUS.into()).next_power_of_two() << clashes.min(8);
        Residue::unstamped(number, modulus.min(Residue::MAX_MODULUS.into()) as u16)
    }

    pub fn note_clash(&mut self, residue: Residue) {
        self.next.take_if(|next| residue.remainder() % (2 * LANES) == 2 * (*next % LANES) + 1);
    }

    pub fn note_commit(&mut self, took: Duration) {
        self.commit_micros = (took.as_micros() as usize).min(2 * self.commit_micros + 1024);
    }
}
