//! Gives each of a growing list of demands an operation of its own, if that can be done at all.

use std::collections::{HashMap, VecDeque};

use super::Op;

/// A maximum bipartite matching, kept by augmenting paths.
#[derive(Default)]
pub struct Matching {
    candidates: Vec<Vec<Op>>,
    demand_served_by: HashMap<Op, usize>,
}

impl Matching {
    /// Adds a demand that any of `candidates` can serve. Returns false if not all demands can be served now.
    pub fn add(&mut self, candidates: Vec<Op>) -> bool {
        // For each operation reached: the demand that wants it, and the operation which that demand would give up.
        let mut wanted_by = HashMap::new();
        let mut displaced = VecDeque::from([(self.candidates.len(), None)]);
        self.candidates.push(candidates);
        while let Some((demand, held)) = displaced.pop_front() {
            let candidates = &self.candidates[demand];
            if let Some(&free) = candidates.iter().rfind(|op| !self.demand_served_by.contains_key(op)) {
                let mut handover = Some((free, (demand, held)));
                while let Some((op, (demand, released))) = handover {
                    self.demand_served_by.insert(op, demand);
                    handover = released.map(|op| (op, wanted_by[&op]));
                }
                return true;
            }
            for &op in candidates {
                wanted_by.entry(op).or_insert_with(|| {
                    displaced.push_back((self.demand_served_by[&op], Some(op)));
                    (demand, held)
                });
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_demands_make_way_while_they_can() {
        let mut matching = Matching::default();
        assert!(matching.add(vec![1, 2]));
        assert!(matching.add(vec![2, 3]));
        assert!(matching.add(vec![3]));
        assert!(!matching.add(vec![1, 3]));
    }
}
