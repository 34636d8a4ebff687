//! Finds the leaf for a key, touching little memory. A node's caches are cold at every turn, and a search
//! of a tree of whole keys would wait for memory a dozen times.

use super::abbreviation::Abbreviator;
use crate::span::Key;

const BRANCH_LEAVES: usize = 128;
/// So many abbreviations fill a line of the processor's cache. A binary search would wait for one line after another.
const STRIDE: usize = 8;
/// Abbreviating a branch again costs far more than a search, and does not help if its keys differ in many places.
const MOST_NEWLY_ALIKE: usize = 16;

/// A branch, and a leaf in it. Adding or removing a leaf makes it invalid.
pub type LeafId = (usize, usize);

/// Leaves in the order of their first keys. The very first has the empty key, and stays.
pub struct Index<Leaf>(Vec<Branch<Leaf>>);

struct Branch<Leaf> {
    first_keys: Vec<Key>,
    leaves: Vec<Leaf>,
    abbreviator: Abbreviator,
    /// Of the first keys.
    abbreviations: Vec<u64>,
    /// How many leaves have come since those were chosen, with the same one as a neighbour.
    newly_alike: usize,
    /// The lowest first key once more, so that a search among branches follows no pointer.
    first: Key,
}

impl<Leaf> Index<Leaf> {
    pub fn new(first: Leaf) -> Self {
        Self(vec![Branch::new(vec![Key::new()], vec![first])])
    }

    /// The last leaf that begins at or below `key`.
    pub fn find(&self, key: &[u8]) -> LeafId {
        let branch = self.0.partition_point(|branch| branch.first[..] <= *key) - 1;
        (branch, self.0[branch].reached_by(key) - 1)
    }

    pub fn last(&self) -> LeafId {
        self.before((self.0.len(), 0)).expect("the first leaf stays")
    }

    pub fn after(&self, (branch, leaf): LeafId) -> Option<LeafId> {
        if leaf + 1 < self.0[branch].leaves.len() {
            Some((branch, leaf + 1))
        } else if branch + 1 < self.0.len() {
            Some((branch + 1, 0))
        } else {
            None
        }
    }

    pub fn before(&self, (branch, leaf): LeafId) -> Option<LeafId> {
        if leaf > 0 {
            Some((branch, leaf - 1))
        } else if branch > 0 {
            Some((branch - 1, self.0[branch - 1].leaves.len() - 1))
        } else {
            None
        }
    }

    pub fn insert_after(&mut self, (at, leaf): LeafId, first: Key, new: Leaf) {
        let branch = &mut self.0[at];
        branch.leaves.insert(leaf + 1, new);
        let abbreviation = branch.abbreviator.abbreviate(&first);
        let is_alike =
            branch.abbreviations[leaf..].iter().take(2).any(|&neighbour| neighbour == abbreviation);
        branch.abbreviations.insert(leaf + 1, abbreviation);
        branch.first_keys.insert(leaf + 1, first);
        if branch.leaves.len() == BRANCH_LEAVES {
            let half = BRANCH_LEAVES / 2;
            let upper = Branch::new(branch.first_keys.split_off(half), branch.leaves.split_off(half));
            branch.abbreviate_again();
            self.0.insert(at + 1, upper);
        } else if is_alike {
            branch.newly_alike += 1;
            if branch.newly_alike == MOST_NEWLY_ALIKE {
                branch.abbreviate_again();
            }
        }
    }

    pub fn remove(&mut self, (at, leaf): LeafId) -> Leaf {
        let branch = &mut self.0[at];
        branch.first_keys.remove(leaf);
        branch.abbreviations.remove(leaf);
        let removed = branch.leaves.remove(leaf);
        match branch.first_keys.first() {
            Some(first) => branch.first = first.clone(),
            None => _ = self.0.remove(at),
        }
        removed
    }
}

impl<Leaf> std::ops::Index<LeafId> for Index<Leaf> {
    type Output = Leaf;

    fn index(&self, (branch, leaf): LeafId) -> &Leaf {
        &self.0[branch].leaves[leaf]
    }
}

impl<Leaf> std::ops::IndexMut<LeafId> for Index<Leaf> {
    fn index_mut(&mut self, (branch, leaf): LeafId) -> &mut Leaf {
        &mut self.0[branch].leaves[leaf]
    }
}

impl<Leaf> Branch<Leaf> {
    fn new(first_keys: Vec<Key>, leaves: Vec<Leaf>) -> Self {
        let mut branch = Self {
            first: first_keys[0].clone(),
            first_keys,
            leaves,
            abbreviator: Abbreviator::default(),
            abbreviations: Vec::new(),
            newly_alike: 0,
        };
        branch.abbreviate_again();
        branch
    }

    fn abbreviate_again(&mut self) {
        self.newly_alike = 0;
        self.abbreviator = Abbreviator::telling_apart(&self.first_keys);
        self.abbreviations = self.first_keys.iter().map(|first| self.abbreviator.abbreviate(first)).collect();
    }

    /// How many leaves begin at or below `key`, which is not below the first.
    fn reached_by(&self, key: &[u8]) -> usize {
        let wanted = self.abbreviator.abbreviate(key);
        let is_below = |abbreviation: &&u64| **abbreviation < wanted;
        let near = STRIDE * self.abbreviations.iter().step_by(STRIDE).skip(1).filter(is_below).count();
        let below = near + self.abbreviations[near..].iter().take(STRIDE).filter(is_below).count();
        let alike =
            self.abbreviations[below..].iter().take_while(|&&abbreviation| abbreviation == wanted).count();
        below + self.first_keys[below..below + alike].partition_point(|first| first[..] <= *key)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::iter::successors;

    use super::*;

    #[test]
    fn agrees_with_an_ordered_set_as_it_grows_and_shrinks() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut index, mut model) = (Index::new(Key::new()), BTreeSet::from([Key::new()]));
        for step in 0..60_000 {
            // Long runs of one byte make long patterns, and equal abbreviations.
            let runs =
                (0..rng.usize(..5)).map(|_| vec![[0, 1, 255][rng.usize(..3)]; [1, 2, 9][rng.usize(..3)]]);
            let key: Key = runs.flatten().collect();
            let id = index.find(&key);
            assert_eq!(Some(&index[id]), model.range::<Key, _>(..=&key).next_back());
            if step / 10_000 % 2 == 0 && model.insert(key.clone()) {
                index.insert_after(id, key.clone(), key);
            } else if step / 10_000 % 2 == 1 && id != (0, 0) {
                model.remove(&index.remove(id));
            }
            if step % 1000 == 0 {
                let forwards = successors(Some((0, 0)), |&id| index.after(id));
                assert!(forwards.map(|id| &index[id]).eq(&model));
                let backwards = successors(Some(index.last()), |&id| index.before(id));
                assert!(backwards.map(|id| &index[id]).eq(model.iter().rev()));
            }
        }
    }

    #[test]
    fn every_leaf_is_found_among_any_number_of_branches() {
        let mut index = Index::new(0);
        for newest in 1..10_000u32 {
            index.insert_after(index.last(), Key::from_slice(&(2 * newest).to_be_bytes()), newest);
            let all_below = if newest % 640 == 0 { 2 * newest + 4 } else { 0 };
            for key in (0..all_below).chain([newest, 2 * newest]) {
                assert_eq!(index[index.find(&key.to_be_bytes())], newest.min(key / 2));
            }
        }
    }
}
