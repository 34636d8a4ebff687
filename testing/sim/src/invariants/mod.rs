//! The invariants that span nodes and restarts. After every turn a node checks its own state and reports
//! what it has done, and this compares those facts with all that any node has reported before.

mod covers;
mod resolved;
mod revisions;
mod torn;
mod views;

use std::collections::BTreeMap;
use std::fmt::Debug;

use torc_protocol::Node;
use torc_protocol::era::{Era, IssuedPlan};
use torc_protocol::identity::RingId;
use torc_protocol::invariants::{Fact, Fingerprint, LastCheck, OpaqueBallot, OpaqueTxnId};
use torc_protocol::time::Timestamp;

use covers::{NewestViews, ViewCovers};
use resolved::ResolvedTimestamps;
use revisions::Revisions;
use torn::KeptWhole;
use views::{Views, Vouched};

/// What is remembered of one run of one node.
#[derive(Default)]
pub struct RunRecord {
    memory: LastCheck,
    vouched: Vouched,
}

/// A founder that is rolled back may found a second ring, which owes nothing to the first.
#[derive(Default)]
pub struct Invariants(BTreeMap<Option<RingId>, RingRecord>);

impl Invariants {
    /// `line` is the latest era, up to the node's own, that has begun with a loss.
    pub fn check(&mut self, node: &mut Node, run: &mut RunRecord, era: Era, line: Era) -> Result<(), String> {
        for fact in node.check_invariants(&mut run.memory)? {
            self.0.entry(node.ring_id()).or_default().check(node, run, fact, [era, line])?;
        }
        Ok(())
    }

    pub fn note_plan(&mut self, plan: &IssuedPlan, earlier_line: Era) {
        assert!(plan.lossy.is_empty() || plan.torn.is_some(), "a lossy plan names no window");
        let Some(window) = plan.torn else { return };
        for ring in self.0.values_mut() {
            let kept = ring.kept_whole.entry(earlier_line).or_default();
            if plan.leap.is_none() {
                kept.excuse(window);
                continue;
            }
            let resolved = ring.resolved.entry(earlier_line).or_default();
            let writes = ring.revisions.entry(earlier_line).or_default().committed_writes();
            let kept = kept.clone().with(writes.chain(resolved.applied_writes()), window);
            let resolved = resolved.after_a_loss(&plan.lossy);
            ring.kept_whole.insert(plan.era, kept);
            ring.resolved.insert(plan.era, resolved);
        }
    }
}

#[derive(Default)]
struct RingRecord {
    eras: BTreeMap<Era, EraRecord>,
    /// By line, since a recovery that loses nothing must keep every write.
    resolved: BTreeMap<Era, ResolvedTimestamps>,
    revisions: BTreeMap<Era, Revisions>,
    kept_whole: BTreeMap<Era, KeptWhole>,
    /// No era may decide otherwise than another has, whatever has been lost.
    decisions: BTreeMap<OpaqueTxnId, Option<Timestamp>>,
}

#[derive(Default)]
struct EraRecord {
    views: Views,
    newest_views: NewestViews,
    proposed_views: BTreeMap<OpaqueBallot, Fingerprint>,
    proposed_votes: BTreeMap<(OpaqueTxnId, OpaqueBallot), Fingerprint>,
}

impl RingRecord {
    fn check(
        &mut self,
        node: &Node,
        run: &mut RunRecord,
        fact: Fact,
        [era, line]: [Era; 2],
    ) -> Result<(), String> {
        // A node applies a plan's commits while it is still in the old era, and the new line inherits them.
        if let Fact::Committed { key, at, is_deletion: true } = &fact
            && node.era().is_some_and(|(_, is_sealed)| is_sealed)
        {
            self.resolved.range_mut(line..).for_each(|(_, later)| later.note_deletion(key.clone(), *at));
        }
        let (era, resolved) = (self.eras.entry(era).or_default(), self.resolved.entry(line).or_default());
        let revisions = self.revisions.entry(line).or_default();
        match fact {
            Fact::AdoptedView { range, epoch, members, view, listed_covers: listed, open_covers: open } => {
                era.views.add(range.clone(), epoch, members, view)?;
                era.newest_views.add(ViewCovers { range, epoch, listed, open })
            }
            Fact::MetRival { range, epochs } => {
                Err(format!("{range:?} seems to have two lines of views, in the epochs {epochs:?}"))
            }
            Fact::AcceptedViews { ballot, views } => {
                agree(&mut era.proposed_views, ballot, views, "a ballot has two views")
            }
            Fact::AcceptedVotes { transaction, ballot, votes } => {
                agree(&mut era.proposed_votes, (transaction, ballot), votes, "a ballot has two sets of votes")
            }
            Fact::Locked { transaction, segment, keys } => {
                revisions.note_locks(transaction, segment, keys);
                Ok(())
            }
            Fact::Decided { transaction, at } => {
                let mut taken = at.into_iter().flat_map(|at| transaction.revisions(at));
                taken.try_for_each(|at| revisions.check_commit(transaction, at))?;
                agree(&mut self.decisions, transaction, at, "a transaction has two outcomes")
            }
            Fact::Committed { key, at, is_deletion } => resolved.check_write(key, at, is_deletion),
            Fact::Dropped { range, at } => resolved.check_drop(range, at),
            Fact::Resolved { range, from, to, history_gc_ts } => {
                let lacks = |key: &_, at| resolved.is_missing(node, key, at, history_gc_ts);
                self.kept_whole.get(&line).map_or(Ok(()), |kept| kept.check(&range, (from, to), lacks))?;
                resolved.check_advance(node, range, from, to, history_gc_ts)
            }
            Fact::CaughtUp { range, epoch } => {
                run.vouched.set(range, epoch);
                Ok(())
            }
            Fact::Votes { run: voter, range, epoch } => {
                era.views.check_voter(voter, &run.vouched, &range, epoch)?;
                run.vouched.set(range, epoch);
                Ok(())
            }
        }
    }
}

/// Remembers the first value that each key is given, and refuses any other.
fn agree<K: Ord + Copy + Debug, V: PartialEq + Copy + Debug>(
    known: &mut BTreeMap<K, V>,
    key: K,
    value: V,
    complaint: &str,
) -> Result<(), String> {
    let first = *known.entry(key).or_insert(value);
    if first != value {
        return Err(format!("{complaint}: {key:?} had {first:?}, and now has {value:?}"));
    }
    Ok(())
}
