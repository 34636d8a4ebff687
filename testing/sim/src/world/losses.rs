//! Works out from the clients' calls and the signers' disks what a plan really loses. Without a flag, that may only be recent writes.
//!
//! `histories.rs` checks that nothing is lost outside the announced ranges, and `invariants/resolved.rs` that nothing is lost up to the
//! announced revision.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use torc_checker::{Operation, Outcome, Step};
use torc_protocol::era::IssuedPlan;
use torc_protocol::identity::NodeId;
use torc_protocol::keys::Key;
use torc_protocol::time::Timestamp;

use super::{MachineId, World};

/// Nodes note whom they have heard only now and then, and may lose the last note.
const SLACK: Duration = Duration::from_secs(10);

/// When each node last got a packet from each other.
pub(super) type Hearings = FxHashMap<[NodeId; 2], Duration>;

struct Put<'a> {
    key: &'a str,
    at: Timestamp,
    acknowledged: Duration,
}

impl World {
    pub(super) fn note_hearing(&mut self, to: MachineId, from: MachineId) {
        if let (Some(hearer), Some(heard)) = (self.node_on(to), self.node_on(from))
            && self.process(to).is_some()
            && !self.is_paused(to)
            && !self.machines[to.0].is_sealed
            && self.era_of(to) == self.era_of(from)
            && !self.is_gateway(from)
        {
            self.eras.hearings.insert([hearer, heard], self.now);
        }
    }

    /// Whether it has ever heard, or been heard by, a node that runs in the latest era.
    pub(crate) fn has_met_the_latest_era(&self, id: MachineId) -> bool {
        let latest = self.running().into_iter().filter(|&other| self.era_of(other) == self.latest_era());
        let mut pairs = latest.filter_map(|other| self.node_on(id).zip(self.node_on(other)));
        pairs.any(|(it, other)| {
            [[it, other], [other, it]].iter().any(|pair| self.eras.hearings.contains_key(pair))
        })
    }

    pub(super) fn check_unflagged_losses(&self, plan: &IssuedPlan) {
        let is_signer = |id: &MachineId| self.node_on(*id).is_some_and(|node| plan.signers.contains(&node));
        let signers =
            Vec::from_iter(self.machines().into_iter().filter(is_signer).filter_map(|id| self.node(id)));
        // One that has ended since it signed may have had the writes.
        if plan.unflagged.is_empty() || signers.len() < plan.signers.len() {
            return;
        }
        let calls = Vec::from_iter(self.calls_ended_in(plan.base));
        let is_lost = |put: &&Put| {
            let key = Key::copy_from_slice(put.key.as_bytes());
            let newest = signers.iter().filter_map(|node| node.newest_version(&key)).max();
            newest.map_or_else(|| !calls.iter().any(|call| may_delete(call, put)), |at| at < put.at)
        };
        let (recent, known_until) = (2 * self.spec.tuning.history + SLACK, self.majority_heard_until(plan));
        for range in &plan.unflagged {
            let puts =
                calls.iter().flat_map(|call| puts_of(call)).filter(|it| range.contains(it.key.as_bytes()));
            let puts = Vec::from_iter(puts.filter(|it| it.acknowledged <= known_until));
            let Some(last) = puts.last() else { continue };
            let is_old =
                |put: &&Put| put.at + recent < last.at && put.acknowledged + recent < last.acknowledged;
            if let Some(Put { key, acknowledged, .. }) = puts.iter().filter(is_old).find(is_lost) {
                let age = last.acknowledged - *acknowledged;
                panic!(
                    "older data is given up without a flag: {key} was written {age:?} before its range's last write"
                );
            }
        }
    }

    /// What has happened later, beyond a cut, no signer can know of.
    fn majority_heard_until(&self, plan: &IssuedPlan) -> Duration {
        let mut latest = BTreeMap::<NodeId, Duration>::new();
        for ([hearer, heard], &at) in &self.eras.hearings {
            if plan.signers.contains(hearer) && !plan.signers.contains(heard) {
                latest.entry(*heard).and_modify(|known| *known = at.max(*known)).or_insert(at);
            }
        }
        let mut times = Vec::from_iter(latest.into_values());
        times.sort();
        times.into_iter().nth_back(usize::from(self.spec.replicas / 2)).unwrap_or_default()
    }
}

fn puts_of(call: &Operation) -> Vec<Put<'_>> {
    let Some(response) = call.response() else { return Vec::new() };
    let (at, acknowledged) =
        (Timestamp(response.revision.cast_unsigned()), Duration::from_micros(call.ended));
    let steps = call.request.branch(response.succeeded).iter();
    let keys = steps.filter_map(|step| if let Step::Put { key, .. } = step { Some(key) } else { None });
    keys.map(|key| Put { key, at, acknowledged }).collect()
}

fn may_delete(call: &Operation, put: &Put) -> bool {
    let is_later = match &call.outcome {
        Outcome::Answered(response) => response.revision.cast_unsigned() >= put.at.0,
        outcome => *outcome == Outcome::Unknown,
    };
    let mut steps = call.request.success.iter().chain(&call.request.failure);
    is_later
        && steps
            .any(|it| matches!(it, Step::Delete(span) | Step::Drop { span, .. } if span.contains(put.key)))
}
