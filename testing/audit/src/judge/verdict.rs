//! How many cases bore on each promise, and which of them broke it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};

use crate::promises;
use crate::record::{Micros, Promise};

/// One defect often shows thousands of times.
const SHOWN_OF_A_KIND: usize = 2;

#[derive(Default)]
pub struct Verdict {
    cases: BTreeMap<Promise, usize>,
    breaches: BTreeMap<Vec<Promise>, Vec<(Micros, String)>>,
}

impl Verdict {
    /// Counts one case of each of these promises.
    pub(super) fn check(
        &mut self,
        promises: &[Promise],
        at: Micros,
        holds: bool,
        why: impl FnOnce() -> String,
    ) {
        for promise in promises {
            *self.cases.entry(*promise).or_default() += 1;
        }
        if !holds {
            self.breaches.entry(promises.to_vec()).or_default().push((at, why()));
        }
    }

    pub(super) fn first_breach_of(&self, promises: &[Promise]) -> Option<Micros> {
        let kinds = self.breaches.iter().filter(|(kind, _)| kind.iter().any(|it| promises.contains(it)));
        kinds.flat_map(|(_, breaches)| breaches).map(|(at, _)| *at).min()
    }

    pub fn cases(&self, promise: Promise) -> usize {
        self.cases.get(&promise).copied().unwrap_or_default()
    }

    /// Some demands, such as for a number of events, are on the run and belong to no promise.
    pub fn has_passed(&self) -> bool {
        self.breaches.is_empty()
    }

    pub fn broken(&self) -> BTreeSet<Promise> {
        self.breaches.keys().flatten().copied().collect()
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (promise, text) in promises::all() {
            let kinds = self.breaches.iter().filter(|(kind, _)| kind.contains(&promise));
            let state = match (kinds.map(|(_, breaches)| breaches.len()).sum(), self.cases(promise)) {
                (_, 0) => "untested".to_owned(),
                (0, cases) => format!("kept in {cases}"),
                (breaches, cases) => format!("BROKEN in {breaches} of {cases}"),
            };
            writeln!(f, "{promise:3}  {state:26} {text:.80}")?;
        }
        for (promises, breaches) in &self.breaches {
            let mut earliest = Vec::from_iter(breaches);
            earliest.sort();
            for (at, why) in earliest.into_iter().take(SHOWN_OF_A_KIND) {
                writeln!(f, "\nBreach of {promises:?} at {:.3} s: {why}", *at as f64 / 1e6)?;
            }
        }
        Ok(())
    }
}
