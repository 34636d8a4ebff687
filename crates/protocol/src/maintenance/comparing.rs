//! Begins, repeats and ends the comparisons of this node's copies, and answers those of other nodes.

use std::sync::Arc;

use super::state::Maintenance;
use crate::io::Io;
use crate::membership::Comparison;
use crate::quorum::Context;
use crate::replica::{Replicas, Server};
use crate::types::{Key, NodeId, Peer};
use crate::wire::{Finding, Message, VersionId, View, ViewRef};

impl Maintenance {
    /// Begins a comparison for each copy that needs one before it may adopt `view`. It ends at once if there is nothing to ask.
    pub fn compare_with(&mut self, cx: &mut Context, server: &mut Server, view: &Arc<View>) {
        let mut begun = Vec::new();
        for replica in server.replicas.overlapping(&view.range) {
            if let Some((promisers, suspicion)) = replica.suspicion_before(&cx.io, view)
                && let Some(reconciler) = self.reconcilers.get_mut(&replica.range.start)
            {
                match &mut reconciler.comparison {
                    Some(comparison) if comparison.promisers == promisers => comparison.later = view.clone(),
                    other => {
                        let comparison =
                            other.insert(Comparison::begin(server, replica, view, promisers, suspicion));
                        comparison.ask(cx, server, replica);
                        begun.push(replica.range.start.clone());
                    }
                }
            }
        }
        begun.iter().for_each(|key| self.conclude(&mut cx.io, &mut server.replicas, key));
    }

    /// Runs at every tick.
    pub(super) fn ask_again_for_versions(&mut self, cx: &mut Context, server: &mut Server) {
        let mut asked = Vec::new();
        for (key, reconciler) in &mut self.reconcilers {
            if let Some(comparison) = &mut reconciler.comparison
                && let Some(replica) = server.replicas.get(key)
            {
                comparison.ask(cx, server, replica);
                asked.push(key.clone());
            }
        }
        asked.iter().for_each(|key| self.conclude(&mut cx.io, &mut server.replicas, key));
    }

    /// Answers for the keys of which this node is a member in a later view than the asker's.
    pub fn on_ask_versions(
        &self,
        cx: &mut Context,
        Server { replicas, participant, .. }: &mut Server,
        asker: Peer,
        earlier: ViewRef,
        versions: Vec<VersionId>,
    ) {
        let mut findings = Vec::new();
        for version in versions {
            let seat = replicas.seat_at(&cx.io, &version.key).filter(|(it, _)| it.view.epoch > earlier.epoch);
            let Some((replica, _)) = seat else { continue };
            let mut finding = replica.find(&cx.io, &participant.range_tombstones, &version);
            if finding == Finding::Unresolved {
                let reconciler = self.reconcilers.get(&replica.range.start);
                if !reconciler.is_some_and(|it| it.is_standing(cx, &replica.view)) {
                    finding = Finding::Stalled;
                }
                replicas.resolve_past(&version.key, version.at);
            }
            findings.push((version, finding));
        }
        if !findings.is_empty() {
            cx.io.send(asker, Message::VersionFindings { earlier, findings });
        } else if let Some(cached) =
            cx.peers.views.view_at(&earlier.key).filter(|it| it.epoch > earlier.epoch)
        {
            cx.io.send(asker, Message::Views(vec![cached.clone()]));
        }
    }

    pub fn on_findings(
        &mut self,
        cx: &mut Context,
        server: &mut Server,
        from: NodeId,
        earlier: &ViewRef,
        findings: &[(VersionId, Finding)],
    ) {
        if let Some(replica) =
            server.replicas.get(&earlier.key).filter(|replica| replica.segment() == *earlier)
            && let Some(reconciler) = self.reconcilers.get_mut(&earlier.key)
            && let Some(comparison) = &mut reconciler.comparison
        {
            findings.iter().for_each(|(version, finding)| comparison.take_in(cx, replica, version, *finding));
            if comparison.turn_page(cx, server, replica, Some(from)) {
                reconciler.rivals.renew_patience(cx.io.now);
            }
            self.conclude(&mut cx.io, &mut server.replicas, &earlier.key);
        }
    }

    /// If the comparison has ended, notes how, and has this node meet the view again. That begins another if the copy has changed.
    fn conclude(&mut self, io: &mut Io, replicas: &mut Replicas, key: &Key) {
        let Some(reconciler) = self.reconcilers.get_mut(key) else { return };
        let Some(comparison) = reconciler.comparison.take_if(|it| it.has_ended()) else { return };
        if comparison.is_outlived {
            replicas.note_outlived(io, key, comparison.promisers);
        } else if replicas.get(key).is_some_and(|it| it.versions_stored == comparison.versions_stored) {
            replicas.note_accounted_for(key, comparison.promisers);
        }
        io.send(io.me.peer, Message::Views(vec![comparison.later]));
    }
}
