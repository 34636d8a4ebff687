//! What a plan does with the transactions that have an intent or their record in a range which has lost writes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::past::{Past, kept_to};
use super::pieces::{PlannedRange, overlapping};
use super::signer::{Signer, Signers};
use crate::types::{Key, KeyRange, Timestamp};
use crate::wire::{Assignment, CommitNote, IntentName, TxnId, View};

/// Those of one segment.
#[derive(Clone, Debug, Default)]
pub(super) struct Orphans {
    /// If so, the plan needs the signers' details.
    pub exist: bool,
    commits: BTreeMap<TxnId, Arc<CommitNote>>,
    /// Intents in other segments, whose commits its managers must announce again.
    unconfirmed: BTreeSet<IntentName>,
    /// The revisions at which a write that is dropped may have been read.
    pub gap: Option<Range<Timestamp>>,
}

impl Orphans {
    pub fn trace(signers: &Signers, pieces: &[PlannedRange], views: &[View]) -> Vec<Self> {
        let starts = Vec::from_iter(pieces.iter().map(|it| it.range.start.clone()));
        let index_of = |key: &Key| overlapping(&starts, &KeyRange::single(key)).start;
        let known = known_commits(signers, |anchor| &pieces[index_of(anchor)].past);
        let lacking =
            |piece: &PlannedRange| Self { exist: piece.past.may_lack_after.is_some(), ..Self::default() };
        let mut all = Vec::from_iter(pieces.iter().map(lacking));
        // Only the sources can tell whether they have these writes in an aborted attempt.
        for note in known.values() {
            let ranges = note.writes().into_iter().flat_map(|writes| writes.ranges());
            for index in ranges.flat_map(|range| overlapping(&starts, range)) {
                if pieces[index].past.may_lack_after.is_some_and(|after| note.at > after) {
                    all[index].commits.insert(note.id, note.clone());
                }
            }
        }
        for (&node, signer) in signers {
            for intent @ IntentName { id, .. } in &signer.inventory.intents {
                let anchor = index_of(&intent.anchor);
                let end = views[anchor].ancestry.given_up_at;
                // Managers that keep their records know nothing of what a rival has committed.
                let may_lack_record = id.at <= end
                    && (id.at <= views[anchor].txn_gc_ts || id.at <= views[anchor].ancestry.lost_at());
                for index in overlapping(&starts, &intent.scope) {
                    let PlannedRange { range, past, .. } = &pieces[index];
                    let has_lost_writes = id.at <= views[index].ancestry.given_up_at;
                    if !has_lost_writes && !may_lack_record || past.sources.iter().all(|it| it.node() != node)
                    {
                        continue;
                    }
                    all[index].exist = true;
                    // A copy that has resolved the commit's time has it already, or would never pull it.
                    if let Some(note) = known.get(id).filter(|note| note.at > kept_to(&past.sources)) {
                        all[index].commits.insert(note.id, note.clone());
                        continue;
                    }
                    let scope = intent.scope.intersect(range);
                    // Otherwise some members would hear of a closed commit, and others only that it is forgotten.
                    all[anchor].unconfirmed.insert(IntentName { scope, ..intent.clone() });
                    if may_lack_record {
                        // A member may have shown it to a client, and then not signed, or lost power before syncing it.
                        let gap = all[index].gap.get_or_insert(id.at..end);
                        *gap = gap.start.min(id.at)..gap.end.max(end);
                    }
                }
            }
        }
        all
    }

    pub fn assign(self, mut view: View, past: &Past) -> Assignment {
        if let Some(gap) = self.gap {
            // A view has one gap. An earlier one need not be a part of it once every full copy has collected that far.
            let earlier_end = view.ancestry.given_up_at;
            let mut full = past.sources.iter().filter(|it| it.holding.coverage.is_full());
            if past.loss.is_none()
                && earlier_end < gap.start
                && full.all(|it| it.holding.tombstone_gc_ts >= earlier_end)
            {
                view.ancestry.forget_gap();
            }
            view.ancestry.widen_gap(gap);
        }
        view.take_digest();
        Assignment {
            view: Arc::new(view),
            unconfirmed: self.unconfirmed.into_iter().collect(),
            commits: self.commits.into_values().collect(),
        }
    }
}

/// The transactions that a signer has heard to commit, or whose votes a majority of the managers has accepted in one ballot.
fn known_commits<'a>(
    signers: &Signers,
    past_at: impl Fn(&Key) -> &'a Past<'a>,
) -> BTreeMap<TxnId, Arc<CommitNote>> {
    let notes = || signers.values().flat_map(|it| &it.inventory.outcomes.committed);
    let timestamps = BTreeMap::from_iter(notes().map(|note| (note.id, note.at)));
    let whole = notes().filter(|it| it.is_whole()).chain(notes().filter(|it| it.writes().is_some()));
    let mut known = BTreeMap::from_iter(whole.map(|it| (it.id, it.clone())));
    let mut acceptances = BTreeMap::<_, usize>::new();
    for signer in signers.values() {
        for (id, anchor, (ballot, votes)) in &signer.inventory.outcomes.accepted {
            let (Some(view), Some(at)) = (past_at(anchor).view, votes.timestamp()) else { continue };
            let count = acceptances.entry((id, ballot, at)).or_default();
            *count += usize::from(has_caught_up(signer, view, anchor));
            if *count >= view.majority() || timestamps.get(id) == Some(&at) {
                let note = || CommitNote::of(*id, &votes.commit_at(at)).expect("it commits");
                known.entry(*id).or_insert_with(note);
            }
        }
    }
    known
}

/// A learner may have taken over one manager's record, and not yet that of another with a higher ballot.
fn has_caught_up(signer: &Signer, view: &View, key: &Key) -> bool {
    let mut copies = signer.inventory.holdings.iter().filter(|it| it.range.contains(key));
    view.member(signer.peer.id).is_some_and(|seat| {
        copies.any(|it| {
            it.replica_id.is_some_and(|id| id == seat.replica_id || seat.replica_id.is_merged_from(id))
        })
    })
}
