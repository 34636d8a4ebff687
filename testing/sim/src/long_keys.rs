//! Gives the leases of a random run keys that count against a tiny budget, and checks that no lease exceeds it.
//!
//! A lease within the real budget fits into one commit, and the checker sees to it that the keys of a lease go together.

use std::collections::BTreeMap;

use torc_checker::leases::{Call, Reply, Request};
use torc_protocol::api::{LEASE_FREE_BYTES, LeaseBudget};

use crate::dice::Dice;

/// By how much each key is longer than is free. The first half are too short to make a lease begin counting.
const EXCESSES: [usize; 8] = [4, 10, 10, 10, 11, 30, 55, 75];
pub const BUDGET: LeaseBudget = LeaseBudget { keys: EXCESSES.len(), excess_bytes: 80 };

pub struct LongKeys {
    dice: Dice,
    prefix: &'static str,
    puts: u64,
}

impl LongKeys {
    pub fn new(seed: u64, prefix: &'static str) -> Self {
        Self { dice: Dice::new(seed), prefix, puts: 0 }
    }

    /// Puts that are to be sent at the same moment as `request`, so that they race for its lease's budget.
    pub fn puts_beside(&mut self, request: &Request) -> Vec<Request> {
        let &Request::Put { lease, .. } = request else { return Vec::new() };
        let count = self.dice.among(0..=if lease == 0 { 1 } else { 3 });
        let put = |_| {
            let number = self.dice.among(0..=EXCESSES.len() - 1);
            let (name, length) =
                (format!("{}long{number}", self.prefix), LEASE_FREE_BYTES + EXCESSES[number]);
            self.puts += 1;
            Request::Put { key: format!("{name:.<length$}"), value: format!("long{}", self.puts), lease }
        };
        (0..count).map(put).collect()
    }
}

pub fn check_budgets(history: &[Call]) -> Result<(), String> {
    for call in history {
        let Reply::Entries { entries, .. } = &call.reply else { continue };
        let mut sums = BTreeMap::<_, usize>::new();
        for entry in entries.iter().filter(|entry| entry.lease != 0) {
            *sums.entry(entry.lease).or_default() += entry.key.len().saturating_sub(LEASE_FREE_BYTES);
        }
        if let Some((lease, sum)) = sums.iter().find(|(_, sum)| **sum > BUDGET.excess_bytes) {
            return Err(format!(
                "lease {lease} has outgrown one commit, with an excess of {sum}\n  {call:?}"
            ));
        }
    }
    Ok(())
}
