//! Finds the leaf for a key, touching little memory. A node's caches are cold at every turn, and a search
//! of a tree of whole keys would wait for memory a dozen times.

use super::Key;
use super::sieve::Sieve;

const BRANCH_LEAVES: usize = 128;

/// A branch, and a leaf in it. Adding or removing a leaf makes it void.
pub type Place = (usize, usize);

/// Leaves in the order of their first keys. The very first has the empty key, and stays.
pub struct Index<Leaf>(Vec<Branch<Leaf>>);

struct Branch<Leaf> {
    firsts: Vec<Key>,
    leaves: Vec<Leaf>,
    sieve: Sieve,
    /// What it keeps of each first key.
    heads: Vec<u64>,
    /// The lowest of them, where it is at hand.
    first: Key,
}

impl<Leaf> Index<Leaf> {
    pub fn new(first: Leaf) -> Self {
        Self(vec![Branch::new(vec![Key::new()], vec![first])])
    }

    /// The last leaf that begins at or below `key`.
    pub fn find(&self, key: &[u8]) -> Place {
        let branch = self.0.partition_point(|branch| branch.first[..] <= *key) - 1;
        (branch, self.0[branch].reached_by(key) - 1)
    }

    pub fn last(&self) -> Place {
        self.before((self.0.len(), 0)).expect("the first leaf stays")
    }

    pub fn after(&self, (branch, leaf): Place) -> Option<Place> {
        match leaf + 1 < self.0[branch].leaves.len() {
            true => Some((branch, leaf + 1)),
            false => (branch + 1 < self.0.len()).then_some((branch + 1, 0)),
        }
    }

    pub fn before(&self, (branch, leaf): Place) -> Option<Place> {
        match leaf {
            0 => branch.checked_sub(1).map(|branch| (branch, self.0[branch].leaves.len() - 1)),
            _ => Some((branch, leaf - 1)),
        }
    }

    pub fn insert_after(&mut self, (at, leaf): Place, first: Key, new: Leaf) {
        let branch = &mut self.0[at];
        branch.leaves.insert(leaf + 1, new);
        let head = branch.sieve.head(&first);
        let is_alike = branch.heads[leaf..].iter().take(2).any(|&neighbour| neighbour == head);
        branch.heads.insert(leaf + 1, head);
        branch.firsts.insert(leaf + 1, first);
        if branch.leaves.len() == BRANCH_LEAVES {
            let half = BRANCH_LEAVES / 2;
            let upper = Branch::new(branch.firsts.split_off(half), branch.leaves.split_off(half));
            branch.abridge();
            self.0.insert(at + 1, upper);
        } else if is_alike {
            branch.abridge();
        }
    }

    pub fn remove(&mut self, (at, leaf): Place) -> Leaf {
        let branch = &mut self.0[at];
        branch.firsts.remove(leaf);
        branch.heads.remove(leaf);
        let removed = branch.leaves.remove(leaf);
        match branch.firsts.first() {
            Some(first) => branch.first = first.clone(),
            None => _ = self.0.remove(at),
        }
        removed
    }
}

impl<Leaf> std::ops::Index<Place> for Index<Leaf> {
    type Output = Leaf;

    fn index(&self, (branch, leaf): Place) -> &Leaf {
        &self.0[branch].leaves[leaf]
    }
}

impl<Leaf> std::ops::IndexMut<Place> for Index<Leaf> {
    fn index_mut(&mut self, (branch, leaf): Place) -> &mut Leaf {
        &mut self.0[branch].leaves[leaf]
    }
}

impl<Leaf> Branch<Leaf> {
    fn new(firsts: Vec<Key>, leaves: Vec<Leaf>) -> Self {
        let mut branch =
            Self { first: firsts[0].clone(), firsts, leaves, sieve: Sieve::default(), heads: Vec::new() };
        branch.abridge();
        branch
    }

    fn abridge(&mut self) {
        self.sieve = Sieve::telling_apart(&self.firsts);
        self.heads = self.firsts.iter().map(|first| self.sieve.head(first)).collect();
    }

    /// How many leaves begin at or below `key`, which is not below the first.
    fn reached_by(&self, key: &[u8]) -> usize {
        let wanted = self.sieve.head(key);
        let below = self.heads.partition_point(|&head| head < wanted);
        let alike = self.heads[below..].iter().take_while(|&&head| head == wanted).count();
        below + self.firsts[below..below + alike].partition_point(|first| first[..] <= *key)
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
            // Long runs of one byte make long patterns, and equal heads.
            let runs =
                (0..rng.usize(..5)).map(|_| vec![[0, 1, 255][rng.usize(..3)]; [1, 2, 9][rng.usize(..3)]]);
            let key: Key = runs.flatten().collect();
            let place = index.find(&key);
            assert_eq!(Some(&index[place]), model.range::<Key, _>(..=&key).next_back());
            if step / 10_000 % 2 == 0 && model.insert(key.clone()) {
                index.insert_after(place, key.clone(), key);
            } else if step / 10_000 % 2 == 1 && place != (0, 0) {
                model.remove(&index.remove(place));
            }
            if step % 1000 == 0 {
                let forwards = successors(Some((0, 0)), |&place| index.after(place));
                assert!(forwards.map(|place| &index[place]).eq(&model));
                let backwards = successors(Some(index.last()), |&place| index.before(place));
                assert!(backwards.map(|place| &index[place]).eq(model.iter().rev()));
            }
        }
    }
}
