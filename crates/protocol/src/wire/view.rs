//! Who replicates a segment, and the arithmetic of its quorums.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ancestry::Ancestry;
use super::cover::{Cover, Covers};
use super::epoch::{Epoch, Line, ViewId};
use crate::types::{Incarnation, Key, KeyRange, Location, NodeId, Peer, ReplicaId, Timestamp};

/// Names a view: the one that held `key` in `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ViewRef {
    pub key: Key,
    pub epoch: Epoch,
    pub line: Line,
}

impl ViewRef {
    pub fn id(&self) -> ViewId {
        ViewId { epoch: self.epoch, line: self.line }
    }
}

/// The members that replicate one segment during one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct View {
    pub range: KeyRange,
    pub epoch: Epoch,
    /// Member `i` holds the replica on arc `i`. No node is there twice.
    pub members: Vec<Member>,
    /// Whether the segment is being merged with a neighbour.
    pub merging: Merging,
    pub covers: Covers,
    pub ancestry: Ancestry,
    /// Whoever adopts the view raises its transaction GC timestamp to this. It rises when a seat is vacated.
    pub txn_gc_ts: Timestamp,
}

/// Two neighbours with the same members are merged in three views: the left one offers, the right one pledges itself,
/// and the left one chooses the merged view. Both serve all along.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Merging {
    No,
    /// This is the left segment, and it has offered to take in its right neighbour.
    Absorbing,
    /// This is the right segment. It chooses no view until it knows what followed its left neighbour's view of this
    /// epoch.
    Pledged(Epoch),
}

/// The holder of one seat in a view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub peer: Peer,
    pub location: Location,
    /// Only this run of the node may vote. A later one needs a new view.
    pub incarnation: Incarnation,
    /// It stays the same while this node keeps the seat, even across restarts. A disk shows by it that it has caught
    /// up.
    pub replica_id: ReplicaId,
    pub origin: Origin,
    /// Set for as long as the member may lack the segment's older writes.
    pub thin: Option<Thin>,
    pub attendance: Attendance,
    /// Set from the vacating of the seat until a holder of it is known to have caught up. Nothing that was chosen up to
    /// this epoch rests on the seat.
    pub vacant_until: Option<Epoch>,
}

/// A member that stays away, and has nobody to take its seat, goes through these in order. Only a further view lets it vote again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Attendance {
    #[default]
    Present,
    /// It does not vote, but still speaks for its seat's past.
    Suspended,
    /// It has a new replica id, under which it has never voted. Garbage is collected without it.
    Vacant,
}

/// What a view says of a thin member, which votes although it has copied only the recent writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Thin {
    /// The member may lack the writes up to this. A majority of the other seats had resolved it.
    pub base: Timestamp,
    /// The last full member in this seat. It keeps its copy, so that it can return without a bulk copy.
    pub holder: Peer,
    pub holder_location: Location,
    /// When the holder lost the seat. This only tells a steward how much longer to wait for it.
    pub evicted_at: Timestamp,
}

/// A former holder of a seat, as the last view that seated it had it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    pub peer: Peer,
    /// So that an operator can be told which machine is missing, when nobody else remembers it.
    pub location: Location,
    pub incarnation: Incarnation,
    pub replica_id: ReplicaId,
    /// Whether the seat may have voted between the next predecessor in the list, or else its vacating, and this one.
    pub has_gap: bool,
    /// Set if it was a founder, and was not known to have voted. It may then never have heard of its seat.
    pub founded_at: Option<Timestamp>,
}

/// How a member came by its seat. That says where the seat's past is to be found until the member has caught up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// It has been there from the first view, in one run, so there is no past to catch up on.
    Founder,
    /// It took over from the first of `predecessors`. That one may never have caught up with the second, and so on.
    /// They all keep their data until this member has caught up.
    Relieves {
        predecessors: Vec<Predecessor>,
        /// Whether the predecessor was replaced because it seemed to have failed.
        evicted: bool,
        /// Whether the seat may have voted since the first predecessor held it. If so, that one cannot speak for the
        /// seat.
        has_gap: bool,
        /// Whether an operator has given up on the seat's past, should none of them have it.
        is_excused: bool,
    },
    /// It has caught up at least once.
    Established,
    /// Its seat's past was empty, or an operator has given it up.
    Excused,
    /// Its seat has no past, since a majority of the other seats had all that it was counted on for.
    Vacated,
    /// This node has not signed for the era, and there were too few signers to fill its seat.
    Lost { predecessors: Vec<Predecessor> },
    /// Like a founder, in a range whose past up to `since` was given up. Only views from disk format 10 have it.
    Refounder { since: Timestamp },
    /// It was seated when the era began, and has to merge all the copies that the view names before it votes.
    Heir(Box<Heir>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heir {
    /// Whether its own copy is among them.
    pub has_copy: bool,
    /// Signers without a seat, which keep their copies until this member has merged.
    pub others: Vec<Predecessor>,
    /// The same for all the members.
    pub quorum: OldQuorum,
}

/// Which copies the past of a new era's segment rests on. By this a further recovery can tell whether it loses anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OldQuorum {
    /// The signers that have the past of a seat.
    pub speakers: Vec<NodeId>,
    /// The signers whose seats have never voted. If those counted without signing, they would count on both sides of a cut.
    pub voteless: Vec<NodeId>,
    /// So many of both kinds have it all between them, if one is a speaker and one of the copies has resolved `base`.
    pub needed: u8,
    pub base: Timestamp,
}

impl Origin {
    /// For a member with no past to catch up on: when the range was empty.
    pub fn founded_at(&self) -> Option<Timestamp> {
        match *self {
            Origin::Founder => Some(Timestamp::ZERO),
            Origin::Refounder { since } => Some(since),
            _ => None,
        }
    }

    /// The origin of a member that replaces a lost one. The lost member's predecessors are still needed, since it may
    /// never have caught up with them.
    pub fn excused(predecessors: Vec<Predecessor>) -> Self {
        if predecessors.is_empty() {
            Origin::Excused
        } else {
            Origin::Relieves { predecessors, evicted: true, has_gap: true, is_excused: true }
        }
    }
}

impl Member {
    /// How a later view would name this member, once it has been replaced.
    pub fn as_predecessor(&self) -> Predecessor {
        Predecessor {
            peer: self.peer,
            location: self.location.clone(),
            incarnation: self.incarnation,
            replica_id: self.replica_id,
            has_gap: matches!(self.origin, Origin::Relieves { has_gap: true, .. } | Origin::Heir(_))
                || self.origin == Origin::Excused && self.vacant_until.is_some(),
            founded_at: self.origin.founded_at(),
        }
    }

    /// This member's stay in the seat, and then the earlier ones that still matter, the most recent first.
    pub fn stays(&self) -> impl Iterator<Item = Predecessor> {
        [self.as_predecessor()].into_iter().chain(self.predecessors().iter().cloned())
    }

    /// What a view would say of a thin member that takes this one's seat.
    pub fn thin_successor(&self, base: Timestamp, now: Timestamp) -> Thin {
        match &self.thin {
            Some(thin) => Thin { base, ..thin.clone() },
            None => Thin { base, holder: self.peer, holder_location: self.location.clone(), evicted_at: now },
        }
    }

    /// Notes that it has caught up, so that where the seat's past lay before no longer matters.
    pub fn establish(&mut self) {
        (self.origin, self.vacant_until) = (Origin::Established, None);
    }

    pub fn heir(&self) -> Option<&Heir> {
        match &self.origin {
            Origin::Heir(heir) => Some(heir),
            _ => None,
        }
    }

    /// Whether an operator has declared this node lost.
    pub fn is_lost(&self) -> bool {
        matches!(self.origin, Origin::Lost { .. })
    }

    /// The former holders of the seat whose data may still be needed, the most recent first.
    pub fn predecessors(&self) -> &[Predecessor] {
        match &self.origin {
            Origin::Relieves { predecessors, .. } | Origin::Lost { predecessors } => predecessors,
            Origin::Heir(heir) => &heir.others,
            _ => &[],
        }
    }
}

impl View {
    /// Stands in the record of a former era's copy until that has been wiped. Every real view is later.
    pub fn placeholder(range: KeyRange) -> Self {
        let (epoch, members, covers, ancestry, txn_gc_ts) = Default::default();
        Self { range, epoch, members, merging: Merging::No, covers, ancestry, txn_gc_ts }
    }

    /// The last step in drawing a view.
    pub fn take_digest(&mut self) {
        self.ancestry.line = Line(xxh3_64(&postcard::to_stdvec(self).expect("a view can be encoded")));
    }

    /// Set for as long as some member may not have merged.
    pub fn old_quorum(&self) -> Option<&OldQuorum> {
        self.members.iter().find_map(|member| Some(&member.heir()?.quorum))
    }

    /// Whether the copy that `node` had when the era began is still to be merged.
    pub fn merges_copy_of(&self, node: NodeId) -> bool {
        self.members.iter().any(|member| {
            member.heir().is_some_and(|heir| {
                heir.has_copy && member.peer.id == node || heir.others.iter().any(|it| it.peer.id == node)
            })
        })
    }

    /// The members, their predecessors and the holders.
    pub fn mentioned(&self) -> BTreeSet<NodeId> {
        let former = self.relieved().map(|(_, peer)| peer).chain(self.holders());
        self.peers().chain(former).map(|peer| peer.id).collect()
    }

    pub fn id(&self) -> ViewId {
        ViewId { epoch: self.epoch, line: self.ancestry.line }
    }

    pub fn name(&self) -> ViewRef {
        self.name_at(&self.range.start)
    }

    pub fn name_at(&self, key: &Key) -> ViewRef {
        ViewRef { key: key.clone(), epoch: self.epoch, line: self.ancestry.line }
    }

    pub fn majority(&self) -> usize {
        self.members.len() / 2 + 1
    }

    /// How many members the segment can do without.
    pub fn slack(&self) -> usize {
        self.members.len().saturating_sub(self.majority())
    }

    pub fn peers(&self) -> impl Iterator<Item = Peer> + Clone {
        self.members.iter().map(|member| member.peer)
    }

    /// The former members whose data may still be needed, each with the arc on which it sat.
    pub fn relieved(&self) -> impl Iterator<Item = (u8, Peer)> {
        let seats = (0..).zip(&self.members);
        seats.flat_map(|(arc, member)| member.predecessors().iter().map(move |former| (arc, former.peer)))
    }

    pub fn arc_of(&self, node: NodeId) -> Option<usize> {
        self.members.iter().position(|member| member.peer.id == node)
    }

    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.peer.id == node)
    }

    pub fn replaces_a_member_of(&self, earlier: &View) -> bool {
        earlier.peers().any(|peer| self.arc_of(peer.id).is_none())
    }

    /// Each stay of `node` that this view names, as a member or as a predecessor.
    pub fn stays_of(&self, node: NodeId) -> impl Iterator<Item = Predecessor> {
        self.members.iter().flat_map(Member::stays).filter(move |stay| stay.peer.id == node)
    }

    /// The arcs on which a member has taken over from `node`, and may still need its data.
    pub fn relievers_of(&self, node: NodeId) -> impl Iterator<Item = usize> {
        let relieves =
            move |member: &Member| member.predecessors().iter().any(|former| former.peer.id == node);
        (0..self.members.len()).filter(move |&arc| relieves(&self.members[arc]))
    }

    pub fn has_thin_seat(&self) -> bool {
        self.members.iter().any(|member| member.thin.is_some())
    }

    pub fn has_suspended_seat(&self) -> bool {
        self.members.iter().any(|member| member.attendance == Attendance::Suspended)
    }

    /// The arcs of the thin seats, each with the seat's last full member.
    pub fn thin_seats(&self) -> impl Iterator<Item = (u8, Peer)> {
        (0..).zip(&self.members).filter_map(|(arc, member)| Some((arc, member.thin.as_ref()?.holder)))
    }

    /// The arcs of the thin seats, each with its base.
    pub fn bases(&self) -> impl Iterator<Item = (u8, Timestamp)> + Clone {
        (0..).zip(&self.members).filter_map(|(arc, member)| Some((arc, member.thin.as_ref()?.base)))
    }

    /// How far the thin seats show the group to have written.
    pub fn highest_base(&self) -> Timestamp {
        self.bases().map(|(_, base)| base).max().unwrap_or_default()
    }

    /// Where the predecessors and the holders were when they last had their seats.
    pub fn former_locations(&self) -> Vec<(NodeId, Location)> {
        let mut locations = Vec::new();
        for member in &self.members {
            locations.extend(member.predecessors().iter().map(|it| (it.peer.id, it.location.clone())));
            if let Some(thin) = &member.thin {
                locations.push((thin.holder.id, thin.holder_location.clone()));
            }
        }
        locations
    }

    pub fn holders(&self) -> impl Iterator<Item = Peer> {
        self.thin_seats().map(|(_, holder)| holder)
    }

    pub fn is_holder(&self, node: NodeId) -> bool {
        self.holders().any(|holder| holder.id == node)
    }

    /// Whether `node` is a member, a predecessor of one, or the holder of a thin seat.
    pub fn mentions(&self, node: NodeId) -> bool {
        self.arc_of(node).is_some() || self.relievers_of(node).next().is_some() || self.is_holder(node)
    }

    /// Whether this view, which must hold the cover's root, shows that it has been closed.
    pub fn has_closed(&self, cover: &Cover) -> bool {
        self.epoch >= cover.since && !self.covers.listed.contains(cover)
    }

    /// Gathers the items that belong to the same view, keeping their order.
    pub fn group<T>(mut items: Vec<(Arc<View>, T)>) -> impl Iterator<Item = (Arc<View>, Vec<T>)> {
        items.sort_by(|(a, _), (b, _)| (&a.range.start, a.id()).cmp(&(&b.range.start, b.id())));
        let mut items = items.into_iter().peekable();
        std::iter::from_fn(move || {
            let (view, first) = items.next()?;
            let rest = std::iter::from_fn(|| {
                items.next_if(|(other, _)| other.id() == view.id() && other.range.start == view.range.start)
            });
            let group = [first].into_iter().chain(rest.map(|(_, item)| item)).collect();
            Some((view, group))
        })
    }

    pub fn is_well_formed(&self, replicas: u8) -> bool {
        let distinct = self.peers().enumerate().all(|(arc, peer)| self.arc_of(peer.id) == Some(arc));
        distinct && self.members.len() == usize::from(replicas) && !self.range.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A cache keeps the wider view for the keys that the narrower lacks.
    #[test]
    fn rivals_of_one_epoch_that_begin_at_one_key_are_not_grouped() {
        let view = |end: &'static str, line| {
            let mut view = View {
                range: KeyRange::new("a", end),
                epoch: Epoch(2),
                members: Vec::new(),
                merging: Merging::No,
                covers: Covers::default(),
                ancestry: Ancestry::default(),
                txn_gc_ts: Timestamp::ZERO,
            };
            view.ancestry.line = Line(line);
            Arc::new(view)
        };
        let groups = View::group(vec![(view("m", 1), "b"), (view("z", 2), "n"), (view("m", 1), "c")]);
        assert_eq!(Vec::from_iter(groups.map(|(_, keys)| keys)), [vec!["b", "c"], vec!["n"]]);
    }
}
