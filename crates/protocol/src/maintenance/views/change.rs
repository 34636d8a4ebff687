//! Chooses a segment's next view, by one Paxos instance among the members of the current one.
//!
//! There are two kinds of quorum. A majority of voters is the usual one: they have not restarted, so
//! they have forgotten nothing. Failing that it takes a roll call of every member, which overlaps any
//! earlier quorum in more disks than may have been rolled back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use crate::io::Io;
use crate::quorum::{Call, Context};
use crate::replica::Replicas;
use crate::types::{Event, Incarnation, Instant, Key, KeyRange, NodeId, ReplicaId, Sender};
use crate::wire::{Ballot, Member, Merging, Message, Origin, Reply, Request, View, ViewPromise};

const TIMEOUT: Duration = Duration::from_secs(3);

/// What the proposer asks for, if nothing has been accepted yet.
#[derive(Debug)]
pub(crate) enum ViewProposal {
    /// Nothing: it only wants to learn what was chosen.
    Learn,
    /// Seats for the current runs of members who have restarted.
    Reseat,
    Replace {
        arc: usize,
        newcomer: Member,
        evicted: bool,
    },
    Split(Key),
    Mark(Merging),
    /// One view for this segment and the next, which has pledged itself.
    Merge(Arc<View>),
    /// An operator has given these nodes up, so the roll call does without them.
    Recover {
        lost: BTreeSet<NodeId>,
        stand_ins: Vec<(usize, Member)>,
    },
}

#[derive(Debug)]
pub(crate) struct ViewChange {
    /// As much of the view's range as is not known to have moved on.
    range: KeyRange,
    proposal: ViewProposal,
    ballot: Ballot,
    call: Call,
    /// Set in phase 2.
    proposed: Option<Vec<Arc<View>>>,
    deadline: Instant,
}

impl ViewChange {
    /// Gives nothing while the segment's future is in its neighbour's hands.
    pub fn begin(
        cx: &mut Context,
        replicas: &Replicas,
        key: &Key,
        rival: Ballot,
        proposal: ViewProposal,
    ) -> Option<Self> {
        let replica = replicas.get(key)?;
        let (view, key) = (&replica.view, key.clone());
        // A later view to our left is proof that the pledge has lapsed. It cannot descend from a
        // joined view, or a quorum would have sealed this epoch and the ballot below would fail.
        if let Merging::Pledged(epoch) = view.merging
            && replicas.below(&view.range.start).is_none_or(|left| left.view.epoch <= epoch)
        {
            return None;
        }
        let ballot = cx.io.ballot_above(rival.max(replica.promised()));
        let call = Call::everyone(cx, view, &key, Request::PromiseView { ballot });
        Some(Self {
            range: replica.range.clone(),
            proposal,
            ballot,
            call,
            proposed: None,
            deadline: cx.io.now + TIMEOUT,
        })
    }

    /// Ends with the ballot that beat ours, if that is why it ended.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Ballot>> {
        if self.call.poll(cx).is_err() || cx.io.sleep_until(self.deadline).is_ready() {
            return Poll::Ready(None);
        }
        let mut voters = 0;
        for reply in self.call.replies() {
            match reply {
                Reply::Outbid(rival) => return Poll::Ready(Some(*rival)),
                Reply::PromisedView(ViewPromise { voter, .. }) | Reply::AcceptedView { voter } => {
                    voters += usize::from(*voter)
                }
                _ => return Poll::Ready(None),
            }
        }
        let view = self.call.view().clone();
        if voters < view.majority() && !self.roll_call_is_complete() {
            return Poll::Pending;
        }
        if let Some(chosen) = self.proposed.take() {
            cx.io.count(Event::ViewChosen);
            let newcomers = chosen.iter().flat_map(|next| next.peers());
            for peer in view.peers().chain(newcomers).chain([cx.io.me.peer]).collect::<BTreeSet<_>>() {
                cx.io.send(peer, Message::Views(chosen.clone()));
            }
            return Poll::Ready(None);
        }
        let accepted = self
            .promises()
            .filter_map(|(_, promise)| promise.accepted.clone())
            .max_by_key(|(ballot, _)| *ballot);
        let next = match accepted {
            Some((_, next)) => {
                cx.io.count(Event::RivalClaim);
                next
            }
            None => match self.draft(&mut cx.io, voters >= view.majority()) {
                Some(next) => next.into_iter().map(Arc::new).collect(),
                None if self.call.answers().count() < view.members.len() => return Poll::Pending,
                None => return Poll::Ready(None),
            },
        };
        self.call = Call::everyone(
            cx,
            &view,
            &self.range.start,
            Request::AcceptView { ballot: self.ballot, next: next.clone() },
        );
        self.proposed = Some(next);
        self.advance(cx)
    }

    fn is_given_up(&self, node: NodeId) -> bool {
        matches!(&self.proposal, ViewProposal::Recover { lost, .. } if lost.contains(&node))
    }

    fn roll_call_is_complete(&self) -> bool {
        self.call.view().members.iter().all(|member| {
            let has_answered = self.call.answers().any(|answered| answered.from.peer.id == member.peer.id);
            has_answered || member.is_lost() || self.is_given_up(member.peer.id)
        })
    }

    fn promises(&self) -> impl Iterator<Item = (Sender, &ViewPromise)> {
        self.call.answers().filter_map(|answered| match &answered.reply {
            Reply::PromisedView(promise) => Some((answered.from, promise)),
            _ => None,
        })
    }

    /// The next view or views, if the promises so far allow the wish. Without a majority of voters,
    /// the members stay: a change of nodes could leave the only copies behind.
    fn draft(&self, io: &mut Io, has_voting_majority: bool) -> Option<Vec<View>> {
        let view = self.call.view();
        let mut next = View { epoch: view.epoch.next(), merging: Merging::No, ..View::clone(view) };
        for (from, _) in self.promises().filter(|(_, promise)| promise.voter) {
            next.members[view.arc_of(from.peer.id)?].origin = Origin::Established;
        }
        match &self.proposal {
            // Without our own promise the view would not seat us, and we would only ask for another.
            ViewProposal::Reseat if self.promises().all(|(from, _)| from != io.me) => return None,
            ViewProposal::Reseat => self.reseat(&mut next)?,
            ViewProposal::Recover { stand_ins, .. } => {
                self.reseat(&mut next)?;
                self.give_up(&mut next, stand_ins);
                next.range = self.range.clone();
                io.count(Event::RecoveredByOperator);
            }
            ViewProposal::Learn => return None,
            _ if !has_voting_majority => return None,
            &ViewProposal::Replace { ref arc, ref newcomer, evicted } => {
                let incumbent = &next.members[*arc];
                let staying = self
                    .promises()
                    .filter(|(from, promise)| promise.voter && from.peer.id != incumbent.peer.id);
                if staying.count() < view.majority() {
                    return None;
                }
                let origin = match incumbent.origin {
                    Origin::Lost { .. } => Origin::excused(incumbent.predecessors().to_vec()),
                    _ => Origin::Relieves {
                        predecessors: [&[incumbent.as_predecessor()], incumbent.predecessors()].concat(),
                        evicted,
                        has_gap: false,
                        is_excused: matches!(incumbent.origin, Origin::Relieves { is_excused: true, .. }),
                    },
                };
                io.count(if evicted { Event::SeatRepaired } else { Event::SeatMoved });
                next.members[*arc] = Member { origin, ..newcomer.clone() };
            }
            ViewProposal::Split(border) => {
                let upper = View {
                    range: KeyRange { start: border.clone(), end: view.range.end.clone() },
                    ..next.clone()
                };
                next.range = KeyRange::new(view.range.start.clone(), border.clone());
                io.count(Event::SegmentSplit);
                return Some(vec![next, upper]);
            }
            ViewProposal::Mark(merging) => next.merging = *merging,
            ViewProposal::Merge(right) => {
                (next.range.end, next.epoch) = (right.range.end.clone(), next.epoch.max(right.epoch.next()));
                for (member, theirs) in next.members.iter_mut().zip(&right.members) {
                    (member.replica_id, member.origin) =
                        (ReplicaId::merged(member.replica_id, theirs.replica_id), Origin::Established);
                }
                io.count(Event::SegmentsMerged);
            }
        }
        Some(vec![next])
    }

    fn reseat(&self, next: &mut View) -> Option<()> {
        for (from, promise) in self.promises() {
            let arc = next.arc_of(from.peer.id)?;
            let member = &mut next.members[arc];
            if member.incarnation != from.incarnation {
                (member.peer, member.incarnation) = (from.peer, from.incarnation);
                member.location = promise.location.clone();
                match &mut member.origin {
                    origin if promise.complete => *origin = Origin::Established,
                    Origin::Relieves { has_gap, .. } => *has_gap = true,
                    Origin::Established => {}
                    Origin::Founder | Origin::Refounder { .. } | Origin::Excused | Origin::Lost { .. } => {
                        member.origin = Origin::excused(member.predecessors().to_vec())
                    }
                }
            }
        }
        Some(())
    }

    fn give_up(&self, next: &mut View, stand_ins: &[(usize, Member)]) {
        for (arc, member) in next.members.iter_mut().enumerate() {
            let promise = self.promises().find(|(from, _)| from.peer.id == member.peer.id);
            let mut predecessors = member.predecessors().to_vec();
            predecessors.retain(|former| !self.is_given_up(former.peer.id));
            match (promise, stand_ins.iter().find(|(seat, _)| *seat == arc)) {
                (None, Some((_, stand_in))) => {
                    *member = Member { origin: Origin::excused(predecessors), ..stand_in.clone() }
                }
                (None, None) if member.is_lost() || self.is_given_up(member.peer.id) => {
                    (member.origin, member.incarnation) =
                        (Origin::Lost { predecessors }, Incarnation::default())
                }
                // A majority of voters has answered, and this member is merely slower.
                (None, None) => {}
                (Some((_, promise)), _) if promise.complete => member.origin = Origin::Established,
                (Some(_), _) => member.origin = Origin::excused(predecessors),
            }
        }
    }
}
