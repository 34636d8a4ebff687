//! How a member that may have voted in its view after that had ended finds out whether it has.
//!
//! It asks the later line for its newest versions. Whatever a majority writes after it has been restored is newer than what it
//! had before, so if the line has those, it has everything. Unless it says so, the member asks for each of its keys, since an
//! earlier write may have left a trace where the last ones have not.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;

use crate::quorum::Context;
use crate::replica::{NewestSearch, Replica, Server, Suspicion};
use crate::types::transitions::Transition;
use crate::types::{Key, NodeId, Peer};
use crate::wire::{Finding, Message, Promisers, TICK, TxnId, VersionId, View};

/// So many versions go in one message. A manager may have thousands of open records.
const ASKED_AT_ONCE: usize = 64;

#[derive(Debug)]
pub(crate) struct Comparison {
    /// The view that it has last met of the line which began with `promisers`.
    pub later: Arc<View>,
    pub promisers: Promisers,
    suspicion: Suspicion,
    /// The versions that the line has yet to answer for, each with whether it must be shown to have them.
    open: BTreeMap<VersionId, bool>,
    /// Whether the member's own versions have been put among those. The others are of commits that it has accepted.
    has_own_versions: bool,
    search: NewestSearch,
    /// The newest of those, which vouches for all the others if the line has it.
    newest: Option<VersionId>,
    /// Where the keys begin that have yet to be asked for, if the line has not confirmed `newest`.
    unasked: Option<Key>,
    /// The replica's count when this began.
    pub versions_stored: u64,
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
        // A restored memory waits for the outcomes of the parts that other segments anchor. An old disk does not, and yet must
        // not give up its part of a commit for which it holds out at the anchor.
        let parts = anchored_elsewhere(server, replica)
            .filter(|_| suspicion == Suspicion::OldDisk)
            .filter_map(|(id, key)| {
                let write = server.participant.intents.of(id).find_map(|it| it.part.writes_of(key).last());
                let early = TICK * write.map_or(0, |write| write.ticks_early.into());
                Some(VersionId { key: key.clone(), at: server.manager.accepted_commit(id)?.at - early })
            });
        let accepted = server.manager.accepted_commits(&replica.range).chain(parts).filter(counts);
        let open = accepted.map(|version| (version, suspicion == Suspicion::OldMemory)).collect();
        Self {
            later: later.clone(),
            promisers,
            suspicion,
            open,
            has_own_versions: false,
            search: NewestSearch::default(),
            newest: None,
            unasked: None,
            versions_stored: replica.versions_stored,
            is_outlived: false,
        }
    }

    /// Goes on to the next keys, if all that was asked has been answered. Returns whether it has. If there is an `answerer`, only
    /// that is asked, so that no slower member is flooded at its pace.
    pub fn turn_page(
        &mut self,
        cx: &mut Context,
        server: &Server,
        replica: &Replica,
        answerer: Option<NodeId>,
    ) -> bool {
        let Some(from) = self.unasked.take_if(|_| self.open.is_empty() && !self.is_outlived) else {
            return false;
        };
        let mut page =
            replica.current_versions(&cx.io, &server.participant.range_tombstones, from, ASKED_AT_ONCE + 1);
        self.unasked = page.drain(page.len().min(ASKED_AT_ONCE)..).next().map(|next| next.key);
        self.open.extend(page.into_iter().map(|version| (version, false)));
        self.send(cx, replica, answerer);
        true
    }

    pub fn ask(&mut self, cx: &mut Context, server: &Server, replica: &Replica) {
        let is_strict = self.suspicion == Suspicion::OldMemory;
        let is_settled = || {
            !is_strict
                || anchored_elsewhere(server, replica).all(|(id, _)| server.disputed_commit(id).is_some())
        };
        if !self.has_own_versions
            && is_settled()
            && let Poll::Ready(versions) = replica.newest_versions(&cx.io, &mut self.search)
        {
            self.has_own_versions = true;
            // No outcome will come for these while their anchors compare too, so each is asked for like an accepted commit.
            for (id, key) in anchored_elsewhere(server, replica).filter(|_| is_strict) {
                self.open
                    .extend(server.disputed_commit(id).map(|at| (VersionId { at, key: key.clone() }, true)));
            }
            self.newest = versions.first().cloned();
            if versions.is_empty() && replica.has_taken_writes() {
                self.ask_for_all_keys(cx, replica);
            }
            for (index, version) in versions.into_iter().enumerate() {
                *self.open.entry(version).or_default() |=
                    is_strict && index == 0 && replica.has_stored_in_view;
            }
        }
        if !self.turn_page(cx, server, replica, None) {
            self.send(cx, replica, None);
        }
    }

    fn send(&self, cx: &mut Context, replica: &Replica, preferred: Option<NodeId>) {
        let mut by_peer: BTreeMap<Peer, Vec<VersionId>> = BTreeMap::new();
        for version in self.open.keys().take(ASKED_AT_ONCE) {
            match self.view_for(cx, replica, &version.key) {
                Some(view) => {
                    let only = preferred.filter(|&node| view.arc_of(node).is_some());
                    let peers = view.peers().filter(|peer| only.is_none_or(|node| node == peer.id));
                    peers.for_each(|peer| by_peer.entry(peer).or_default().push(version.clone()))
                }
                None => cx.peers.views.look_up(cx.io.now, &version.key),
            }
        }
        for (peer, versions) in by_peer {
            let question = Message::AskVersionFindings { earlier: replica.segment(), versions };
            cx.io.send(cx.peers.detector.locate(cx.io.now, peer), question);
        }
    }

    /// The line may have split the range.
    fn view_for<'a>(&'a self, cx: &'a Context, replica: &Replica, key: &Key) -> Option<&'a Arc<View>> {
        let known = [Some(&self.later), cx.peers.views.view_at(key)].into_iter().flatten();
        known.filter(|it| it.range.contains(key) && it.epoch > replica.view.epoch).max_by_key(|it| it.epoch)
    }

    pub fn take_in(&mut self, cx: &mut Context, replica: &Replica, version: &VersionId, finding: Finding) {
        let view = self.view_for(cx, replica, &version.key).unwrap_or(&self.later);
        // A group that needs this member for a majority would wait for it in turn. The copy is not deleted then.
        let may_wait = self.suspicion == Suspicion::OldMemory || !view.mentions(cx.io.me.peer.id);
        if finding == Finding::Unresolved || finding == Finding::Stalled && may_wait {
            return;
        }
        if let Some(must_be_shown) = self.open.remove(version) {
            self.is_outlived |= finding == Finding::Absent || must_be_shown && finding != Finding::Present;
            if self.newest.take_if(|newest| newest == version).is_some() && finding != Finding::Present {
                if finding == Finding::Collected && self.suspicion == Suspicion::OldDisk {
                    cx.io.log(Transition::WriteUntraced { key: version.key.clone(), at: version.at });
                }
                self.ask_for_all_keys(cx, replica);
            }
        }
    }

    /// For when no newest version vouches for the others.
    fn ask_for_all_keys(&mut self, cx: &Context, replica: &Replica) {
        // It has stored nothing in the view whose end it has missed, and its group may need it at once. The right half of
        // a merge ends without promises, so none could show that it has forgotten an earlier view's end.
        let is_merely_late = self.suspicion == Suspicion::Behind
            && self.promisers.round > 0
            && !replica.has_stored_in_view
            && self.later.mentions(cx.io.me.peer.id);
        if !is_merely_late {
            self.unasked = Some(replica.range.start.clone());
        }
    }

    pub fn has_ended(&self) -> bool {
        self.is_outlived || self.has_own_versions && self.open.is_empty() && self.unasked.is_none()
    }
}

/// The transactions with locked writes here whose outcome another segment records, each with one of those keys. They become
/// versions if they have committed.
fn anchored_elsewhere<'a>(
    server: &'a Server,
    replica: &'a Replica,
) -> impl Iterator<Item = (TxnId, &'a Key)> {
    let intents = server.participant.intents.iter();
    intents
        .filter(|intent| !intent.expired && !replica.range.contains(&intent.anchor))
        .filter_map(|intent| Some((intent.id, intent.part.changed_key_in(&replica.range)?)))
}
