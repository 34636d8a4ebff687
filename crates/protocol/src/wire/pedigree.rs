//! All the ancestors of a view. They are too many to travel with it, so its members keep them on disk, and pass them on.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::ancestry::{Ancestor, ViewId};

/// A node that has missed more views than this cannot be shown that there is only one line, and calls for a person.
const ANCESTORS_KEPT: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pedigree(BTreeSet<Ancestor>);

impl Pedigree {
    pub fn add(&mut self, ancestors: impl IntoIterator<Item = Ancestor>) {
        self.0.extend(ancestors);
        while self.0.len() > ANCESTORS_KEPT {
            self.0.pop_first();
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.add(other.0);
    }

    /// Two lines can end one view differently, but one line cannot.
    pub fn find(&self, id: ViewId) -> Option<Ancestor> {
        self.0.iter().rfind(|ancestor| ancestor.id == id).copied()
    }
}
