//! Chooses residues that are likely to be free, and whose timestamps have come by the time that a commit is decided.
//!
//! A coordinator takes its residues in turn from one of several lanes, so that its own attempts do not clash. It moves to
//! another lane when it meets somebody else's. A few busy coordinators thus end up with a lane each.
//!
//! It passes over the residues of its open attempts, so that its own commits share no revision even in different segments.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::wire::Residue;

const LANES: u16 = 16;

#[derive(Debug, Default)]
pub(crate) struct ResidueChoice {
    next: Option<u16>,
    /// The residues of the open attempts, as their disjoint [spans](Residue::span).
    taken: BTreeMap<u32, u32>,
    /// A low estimate of how long a commit takes.
    pub commit_micros: usize,
}

impl ResidueChoice {
    /// `clashes` counts the request's earlier attempts whose residues were taken.
    pub fn choose(&mut self, random: u64, open_requests: usize, clashes: u32) -> Residue {
        // A raise of under half of a commit's time is over before the commit is.
        let wanted = (self.commit_micros / 4).max(2 * usize::from(LANES) * open_requests);
        let modulus = wanted.max(Residue::MIN_MODULUS.into()).next_power_of_two() << clashes.min(8);
        let modulus = modulus.min(Residue::MAX_MODULUS.into()) as u16;
        let first = self.next.unwrap_or(random as u16);
        let in_lane =
            |lane| (0..modulus / 2 / LANES).map(move |turn| first.wrapping_add(lane + turn * LANES));
        let is_free = |number: &u16| self.is_free(Residue::unstamped(*number, modulus));
        let number = (0..LANES).flat_map(in_lane).find(is_free).unwrap_or(first);
        self.next = Some(number.wrapping_add(LANES));
        Residue::unstamped(number, modulus)
    }

    pub fn is_free(&self, residue: Residue) -> bool {
        let span = residue.span();
        self.taken.range(..span.end).next_back().is_none_or(|(_, &end)| end <= span.start)
    }

    /// Gives it if it was free.
    pub fn take(&mut self, residue: Residue) -> Option<Residue> {
        self.is_free(residue).then(|| {
            self.taken.insert(residue.span().start, residue.span().end);
            residue
        })
    }

    /// Once its attempt has failed, or this node's clock has passed its commit.
    pub fn give_back(&mut self, residue: Residue) {
        let end = self.taken.remove(&residue.span().start);
        assert_eq!(end, Some(residue.span().end), "a residue is given back once");
    }

    pub fn note_clash(&mut self, residue: Residue) {
        self.next.take_if(|next| residue.remainder() % (2 * LANES) == 2 * (*next % LANES) + 1);
    }

    pub fn note_commit(&mut self, took: Duration) {
        self.commit_micros = (took.as_micros() as usize).min(2 * self.commit_micros + 1024);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_residue_overlaps_that_of_an_open_attempt() {
        let (mut choice, mut open, mut rng) =
            (ResidueChoice::default(), Vec::new(), fastrand::Rng::with_seed(0));
        for _ in 0..20_000 {
            let residue = choice.choose(rng.u64(..), open.len(), rng.u32(..3));
            assert!(open.iter().all(|&other| !residue.overlaps(other)), "{residue:?} is taken twice");
            open.extend(choice.take(residue));
            while open.len() > 200 || !open.is_empty() && rng.u8(..100) < 49 {
                choice.give_back(open.swap_remove(rng.usize(..open.len())));
            }
        }
    }
}
