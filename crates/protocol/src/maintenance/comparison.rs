//! How a member that may have voted in its view after that had ended finds out whether it has.
//!
//! It asks the later line for its newest versions. Whatever a majority writes after it has been restored is newer than what it
//! had before, so if the line has those, it has everything. `docs/protocol/membership.md` has the argument.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::io::Io;
use crate::quorum::Context;
use crate::replica::{Replica, Server, Suspicion};
use crate::types::Peer;
use crate::wire::{Finding, Message, Promisers, VersionId, View};

/// So many versions go in one message. A manager may have thousands of open records.
const ASKED_AT_ONCE: usize = 64;

#[derive(Debug)]
pub(super) struct Comparison {
    /// The view that it has last met of the line which began with `promisers`.
    pub later: Arc<View>,
    pub promisers: Promisers,
    suspicion: Suspicion,
    /// The versions that the line has yet to answer for, each with whether it must be shown to have them.
    open: BTreeMap<VersionId, bool>,
    /// Whether the member's own versions have been put among those. The others are of commits that it has accepted.
    has_own_versions: bool,
    pub is_outlived: bool,
}

impl Comparison {
    pub fn begin(
        server: &Server,
        replica: &Replica,
        later: &Arc<View>,
        promisers: Promisers,
        suspicion: Suspicion,
    ) -> Self {
        // A commit is acknowledged before any member has its versions. But one that was accepted may also have been
        // aborted, so those count only on a disk which cannot be a mere earlier state of the one that promised.
        let counts = |version: &VersionId| match suspicion {
            Suspicion::Behind => false,
            Suspicion::OldDisk => version.at > promisers.made_by,
            Suspicion::OldMemory => true,
        };
        let accepted = server.manager.accepted_commits(&replica.range).filter(counts);
        let open = accepted.map(|version| (version, suspicion == Suspicion::OldMemory)).collect();
        Self { later: later.clone(), promisers, suspicion, open, has_own_versions: false, is_outlived: false }
    }

    pub fn ask(&mut self, cx: &mut Context, server: &Server, replica: &Replica) {
        let is_strict = self.suspicion == Suspicion::OldMemory;
        let is_settled = || !is_strict || !awaits_other_managers(server, replica);
        if !self.has_own_versions && is_settled() {
            self.has_own_versions = true;
            for (index, version) in replica.newest_versions(&cx.io).into_iter().enumerate() {
                *self.open.entry(version).or_default() |=
                    is_strict && index == 0 && replica.has_stored_in_view;
            }
        }
        let mut by_peer: BTreeMap<Peer, Vec<VersionId>> = BTreeMap::new();
        for version in self.open.keys().take(ASKED_AT_ONCE) {
            // The line may have split the range.
            let known = [Some(&self.later), cx.peers.views.view_at(&version.key)].into_iter().flatten();
            let later = known.filter(|it| it.range.contains(&version.key) && it.epoch > replica.view.epoch);
            match later.max_by_key(|view| view.epoch) {
                Some(view) => {
                    view.peers().for_each(|peer| by_peer.entry(peer).or_default().push(version.clone()))
                }
                None => cx.peers.views.look_up(cx.io.now, &version.key),
            }
        }
        for (peer, versions) in by_peer {
            let question = Message::AskVersions { earlier: replica.segment(), versions };
            cx.io.send(cx.peers.detector.locate(cx.io.now, peer), question);
        }
    }

    pub fn take_in(&mut self, io: &Io, version: &VersionId, finding: Finding) {
        // A group that needs this member for a majority would wait for it in turn. The copy is not deleted then.
        let may_wait = self.suspicion == Suspicion::OldMemory || !self.later.mentions(io.me.peer.id);
        if finding == Finding::Unresolved || finding == Finding::Stalled && may_wait {
            return;
        }
        if let Some(must_be_shown) = self.open.remove(version) {
            self.is_outlived |= finding == Finding::Absent || must_be_shown && finding != Finding::Present;
        }
    }

    pub fn has_ended(&self) -> bool {
        self.is_outlived || self.has_own_versions && self.open.is_empty()
    }
}

/// Whether it has locked writes whose outcome another segment records. They become versions if they have committed.
fn awaits_other_managers(server: &Server, replica: &Replica) -> bool {
    server.participant.intents.iter().any(|intent| {
        !intent.expired
            && !replica.range.contains(&intent.anchor)
            && !intent.part.writes_within(&replica.range).is_empty()
    })
}
