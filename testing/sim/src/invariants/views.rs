//! One epoch of a key has one view, and a voter has caught up since its seat was last another run's.

use std::collections::BTreeMap;

use torc_protocol::invariants::{Fingerprint, Run};
use torc_protocol::keys::KeyRange;

struct View {
    range: KeyRange,
    members: Vec<Run>,
    digest: Fingerprint,
}

/// Every view that any node has adopted, by epoch.
#[derive(Default)]
pub struct Views(BTreeMap<u64, Vec<View>>);

impl Views {
    pub fn add(
        &mut self,
        range: KeyRange,
        epoch: u64,
        members: Vec<Run>,
        digest: Fingerprint,
    ) -> Result<(), String> {
        let views = self.0.entry(epoch).or_default();
        match views.iter().find(|view| view.range.overlaps(&range)) {
            None => views.push(View { range, members, digest }),
            Some(known) if known.digest == digest => {}
            Some(known) => {
                return Err(format!(
                    "epoch {epoch} has two views: {:?} with {:?}, and {range:?} with {members:?}",
                    known.range, known.members
                ));
            }
        }
        Ok(())
    }

    /// The voter must have sat in every view since it last caught up, even in those that it never heard of.
    pub fn check_voter(
        &self,
        voter: Run,
        vouched: &Vouched,
        range: &KeyRange,
        epoch: u64,
    ) -> Result<(), String> {
        let mut unvouched = vec![range.clone()];
        for (piece, since) in vouched.0.iter().filter(|(piece, _)| piece.overlaps(range)) {
            unvouched = unvouched.iter().flat_map(|rest| rest.without(piece)).collect();
            let keys = piece.intersect(range);
            for (between, views) in self.0.range(*since..).take_while(|(between, _)| **between <= epoch) {
                if views.iter().any(|view| view.range.overlaps(&keys) && !view.members.contains(&voter)) {
                    return Err(format!(
                        "{voter:?} votes for {keys:?} in epoch {epoch}, and has not caught up since its seat was \
                         another's in epoch {between}"
                    ));
                }
            }
        }
        match unvouched.first() {
            Some(keys) => Err(format!("{voter:?} votes for {keys:?}, and has not caught up in this run")),
            None => Ok(()),
        }
    }
}

/// For each range, the last epoch in which one run had caught up or was rightly voting.
#[derive(Default)]
pub struct Vouched(Vec<(KeyRange, u64)>);

impl Vouched {
    pub fn set(&mut self, range: KeyRange, epoch: u64) {
        let overlapped: Vec<_> = self.0.extract_if(.., |(piece, _)| piece.overlaps(&range)).collect();
        for (piece, since) in overlapped {
            self.0.extend(piece.without(&range).map(|rest| (rest, since)));
        }
        self.0.push((range, epoch));
    }
}
