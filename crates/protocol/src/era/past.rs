//! What the signers have left of some keys: the last view, the copies to merge, and whether those lack any write.
//!
//! Only adopted views count. A newcomer votes only once a majority of the seats has its view on disk, counting vacant ones. So a
//! seat counts for the view before only if its signers have adopted no later one, and a vacant seat only if no signer has
//! accepted a newcomer.

use std::sync::Arc;

use super::findings::{LossKind, Obstacle};
use super::signer::{Held, Signers};
use crate::types::{KeyRange, NodeId, Timestamp, base_to_reach};
use crate::wire::{Attendance, Epoch, Member, OldQuorum, Origin, Predecessor, View};

#[derive(Debug, PartialEq)]
pub(super) struct Past<'a> {
    /// The highest view of any signer that has a stake in these keys.
    pub view: Option<&'a Arc<View>>,
    pub sources: Vec<Held<'a>>,
    pub quorum: OldQuorum,
    pub loss: Option<LossKind>,
}

/// What the signers show of one seat.
#[derive(Clone, Copy, PartialEq)]
enum Seat {
    /// This node has all that the seat has voted for.
    Found(NodeId),
    /// It has not voted.
    Empty,
    /// A disk that may have its past has not signed.
    Silent,
    /// A disk that should have its past is an old copy.
    Refuted,
}

impl<'a> Past<'a> {
    /// `held` are the replicas that cover `range`, and `heard` are the epochs that signers know of there.
    pub fn of(
        range: &KeyRange,
        held: &[Held<'a>],
        heard: &[(NodeId, Epoch)],
        signers: &Signers,
    ) -> Result<Self, Obstacle> {
        let Some(top) = held.iter().max_by_key(|it| (it.holding.has_stake, it.holding.view.epoch)) else {
            return Ok(Self::lossy(None, Vec::new(), LossKind::Everything));
        };
        rule_out_rivals(range, held)?;
        let view = &top.holding.view;
        let sources = sources(held, top);
        let evidence = Evidence { view, held, sources: &sources, heard, signers };
        let seats = Vec::from_iter(view.members.iter().map(|member| evidence.seat(member)));
        let found = Vec::from_iter(seats.iter().filter_map(|seat| match *seat {
            Seat::Found(node) => Some(node),
            _ => None,
        }));
        let empty = view.members.iter().zip(&seats).filter(|&(_, &seat)| seat == Seat::Empty);
        let voteless = Vec::from_iter(empty.map(|(member, _)| member.peer.id));
        let has_majority = found.len() + voteless.len() >= view.majority();
        let kept_to = kept_to(&sources);
        let lacks_older_data =
            kept_to < base_to_reach(view.bases(), |arc| matches!(seats[arc], Seat::Found(_)));
        // Another line, or views that the signers have missed, may have had writes too.
        let knows_of_rival = |Held { holding, .. }: &Held| {
            holding.halted_by.is_some()
                || holding.is_outlived
                || holding.outranked_by.as_ref().is_some_and(|rival| rival.contradicts(view))
        };
        let is_last = heard.iter().all(|&(_, epoch)| epoch <= view.epoch.next())
            && top.holding.has_stake
            && !held.iter().any(knows_of_rival);
        // A view that nobody has merged for has only what the last plan found.
        let unserved = view.old_quorum().filter(|_| has_majority && found.is_empty() && is_last);

        let quorum = match unserved {
            Some(old) => {
                let mut left = old.clone();
                left.speakers.retain(|&node| sources.iter().any(|it| it.node() == node));
                left.voteless.retain(|node| signers.contains_key(node) && !left.speakers.is_empty());
                let seats = left.speakers.len() + left.voteless.len();
                (seats >= usize::from(old.needed) && kept_to >= old.base).then_some(left)
            }
            None if has_majority && is_last && !found.is_empty() && !lacks_older_data => Some(OldQuorum {
                needed: view.majority() as u8,
                speakers: found.clone(),
                voteless,
                base: view.bases().map(|(_, base)| base).max().unwrap_or_default().min(kept_to),
            }),
            None => None,
        };
        if let Some(quorum) = quorum {
            return Ok(Self { view: Some(view), sources, quorum, loss: None });
        }
        let kind = if sources.is_empty() {
            LossKind::Everything
        } else if unserved.map_or(lacks_older_data, |old| kept_to < old.base) {
            LossKind::OlderData
        } else if seats.contains(&Seat::Refuted) {
            LossKind::RefutedDisks
        } else {
            LossKind::RecentWrites
        };
        Ok(Self::lossy(Some(view), sources, kind))
    }

    fn lossy(view: Option<&'a Arc<View>>, sources: Vec<Held<'a>>, kind: LossKind) -> Self {
        let speakers = Vec::from_iter(sources.iter().map(Held::node));
        let quorum =
            OldQuorum { needed: speakers.len() as u8, speakers, voteless: Vec::new(), base: Timestamp::ZERO };
        Self { view, sources, quorum, loss: Some(kind) }
    }
}

/// The best of the copies has every write up to this, and so will every full member once it has merged.
pub(super) fn kept_to(sources: &[Held]) -> Timestamp {
    sources.iter().map(|it| it.holding.resolved_ts).max().unwrap_or_default()
}

/// To merge the copies of two lines, or to wipe those of one, would be to choose unasked.
fn rule_out_rivals(range: &KeyRange, held: &[Held]) -> Result<(), Obstacle> {
    let staked = || held.iter().filter(|it| it.holding.has_stake);
    let is_rival = |one: &Held, other: &Held| {
        let (ours, theirs) = (one.holding, &other.holding.view);
        let is_in_line = |view: &Arc<View>| theirs.id() == view.id() || theirs.follows(view);
        one.signer.era == other.signer.era
            && (ours.view.contradicts(theirs)
                || ours.halted_by.as_ref().is_some_and(is_in_line)
                || ours.is_outlived && theirs.epoch > ours.view.epoch)
    };
    for one in staked() {
        if let Some(other) = staked().find(|other| is_rival(one, other)) {
            let opposing = |side: &Held| {
                let rivals = staked().filter(|it| is_rival(side, it) || is_rival(it, side));
                Vec::from_iter(rivals.map(|it| it.signer.peer))
            };
            return Err(Obstacle::TwoLines {
                range: range.clone().into(),
                sides: [opposing(other), opposing(one)],
            });
        }
    }
    Ok(())
}

/// The whole copies of the nodes that the view names, and any one other that reaches further.
fn sources<'a>(held: &[Held<'a>], top: &Held) -> Vec<Held<'a>> {
    let view = &top.holding.view;
    // A copy that the last plan would have wiped may have heard what its era has since decided otherwise.
    let is_usable = |it: &&Held| {
        it.holding.is_whole
            && !it.holding.view.contradicts(view)
            && (it.signer.era >= top.signer.era || view.merges_copy_of(it.node()))
    };
    let (mut sources, others): (Vec<_>, Vec<_>) =
        held.iter().filter(is_usable).copied().partition(|it| view.mentions(it.node()));
    let best = others.into_iter().max_by_key(|it| it.holding.resolved_ts);
    let reach = sources.iter().map(|it| it.holding.resolved_ts).max();
    // Such a copy comes and goes with every move of a seat, and adds nothing while a majority of the members has signed.
    if sources.iter().filter(|it| view.arc_of(it.node()).is_some() && !it.holding.is_thin).count()
        < view.majority()
    {
        sources.extend(best.filter(|it| Some(it.holding.resolved_ts) > reach));
    }
    // A copy that has missed deletions whose tombstones are gone would bring those keys back.
    let collected = sources.iter().map(|it| it.holding.tombstone_gc_ts.min(it.holding.cursor)).max();
    sources.retain(|it| Some(it.holding.cursor) >= collected);
    sources
}

/// What the seats of a view are judged by.
struct Evidence<'a> {
    view: &'a View,
    held: &'a [Held<'a>],
    sources: &'a [Held<'a>],
    heard: &'a [(NodeId, Epoch)],
    signers: &'a Signers<'a>,
}

impl Evidence<'_> {
    fn seat(&self, member: &Member) -> Seat {
        let &Self { view, held, sources, heard, signers } = self;
        // A ring may be moved as a whole, but one copied disk among originals may be a backup.
        let is_copied = |it: &Member| {
            signers.get(&it.peer.id).is_none_or(|signer| signer.is_copied_since(it.incarnation))
        };
        let is_moved_whole = view.members.iter().all(is_copied);
        // It has not voted. But if it counted without signing, it would count on both sides of a cut.
        if member.is_lost() && !signers.contains_key(&member.peer.id) {
            return Seat::Silent;
        }
        if member.attendance == Attendance::Vacant && held.iter().any(|it| it.holding.has_accepted_newcomer) {
            return Seat::Silent;
        }
        let heir = matches!(member.origin, Origin::Heir(_));
        let stays = member.stays().skip(member.is_lost().into()).take(if heir { 1 } else { usize::MAX });
        for Predecessor { peer, incarnation, replica_id, has_gap, .. } in stays {
            let Some(signer) = signers.get(&peer.id) else { return Seat::Silent };
            let copy = held.iter().find(|it| {
                let is_of_stay = |id| id == replica_id || replica_id.is_merged_from(id);
                it.node() == peer.id && it.holding.replica_id.is_some_and(is_of_stay)
            });
            // The view names only the run that was seated last. An heir may have voted in any since its seal.
            let has_installed = held.iter().all(|it| it.signer.era <= signer.era);
            let signature = signer.inventory.summary.signature_of(peer.id).filter(|_| heir && has_installed);
            let first_run = copy.map_or(signature.map(|it| it.sealed_in), |it| it.holding.caught_up_in);
            let mut runs = [incarnation].into_iter().chain(first_run);
            if runs.any(|run| !signer.speaks_for(run) || signer.is_copied_since(run) && !is_moved_whole) {
                return Seat::Refuted;
            }
            let has_moved_on = heard.iter().any(|&(node, epoch)| node == peer.id && epoch > view.epoch);
            match copy {
                Some(copy) if sources.contains(copy) => return Seat::Found(peer.id),
                Some(copy) if copy.holding.is_whole => return Seat::Refuted,
                // It has voted, or may have let go of a copy with which it had.
                _ if copy.is_some() || has_moved_on => return Seat::Silent,
                // An earlier run may have voted, and a witness's objection ends once the next has been seated.
                _ if has_gap && !heir => return Seat::Silent,
                _ if member.origin == Origin::Excused && !signer.has_every_run() => return Seat::Silent,
                _ => {}
            }
        }
        match member.origin {
            _ if member.vacant_until.is_some() => Seat::Empty,
            Origin::Established => Seat::Refuted,
            Origin::Relieves { is_excused: false, .. } => Seat::Silent,
            _ => Seat::Empty,
        }
    }
}
