//! Checks that the pages of a backup cover its range once. A restore deletes what a page lacks, so it must be sure.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use torc_protocol::keys::{End, Key, KeyRange};

/// The ranges that no page has covered yet, by their start.
pub struct Gaps(BTreeMap<Key, End>);

impl Gaps {
    pub fn new(whole: &KeyRange) -> Self {
        Self(BTreeMap::from([(whole.start.clone(), whole.end.clone())]))
    }

    pub fn cover(&mut self, range: &KeyRange) -> Result<()> {
        let nearest = self.0.range(..=range.start.clone()).next_back();
        let nearest = nearest.map(|(start, end)| KeyRange { start: start.clone(), end: end.clone() });
        let Some(gap) = nearest.filter(|gap| !range.is_empty() && gap.covers(range)) else {
            bail!("the page of the keys {range:?} overlaps another, or lies outside the backup's range");
        };
        self.0.remove(&gap.start);
        for rest in gap.without(range) {
            self.0.insert(rest.start, rest.end);
        }
        Ok(())
    }

    pub fn take_first(&mut self) -> Option<KeyRange> {
        self.0.pop_first().map(|(start, end)| KeyRange { start, end })
    }

    pub fn expect_none(&mut self) -> Result<()> {
        match self.take_first() {
            Some(gap) => bail!("no page covers the keys {gap:?}"),
            None => Ok(()),
        }
    }
}
