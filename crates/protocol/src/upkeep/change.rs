//! Chooses a segment's next view, by one Paxos instance among the members of the current one.
//!
//! There are two kinds of quorum. A majority of voters is the usual one: they have not restarted, so
//! they have forgotten nothing. Failing that it takes a roll call of every member, which overlaps any
//! earlier quorum in more disks than may have been rolled back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::events::Event;
use crate::identity::{Incarnation, Location, NodeId, Sender, Tenure};
use crate::keys::{Key, KeyRange};
use crate::message::{Message, Reply, Request};
use crate::runtime::{Ballot, Call, Context};
use crate::segment::{Holding, Holdings, Joining, Member, Origin, View};
use crate::time::Instant;

const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ViewPromise {
    voter: bool,
    complete: bool,
    /// A restart may have changed it.
    location: Location,
    accepted: Option<(Ballot, Vec<Arc<View>>)>,
}

/// What the proposer asks for, if nothing has been accepted yet.
#[derive(Debug)]
pub(super) enum Wish {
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
    Mark(Joining),
    /// One view for this segment and the next, which has pledged itself.
    Absorb(Arc<View>),
    /// An operator has given these nodes up, so the roll call does without them.
    Recover {
        lost: BTreeSet<NodeId>,
        stand_ins: Vec<(usize, Member)>,
    },
}

/// The acceptor's side of both phases.
pub(crate) fn on_ballot(
    cx: &mut Context,
    holding: &mut Holding,
    ballot: Ballot,
    next: Option<Vec<Arc<View>>>,
) -> Reply {
    if ballot < holding.promised {
        return Reply::Outbid(holding.promised);
    }
    holding.promised = ballot;
    let (voter, complete) = (holding.is_voter(cx.me), holding.is_complete(cx.me));
    let reply = match next {
        None => Reply::PromisedView(ViewPromise {
            voter,
            complete,
            location: cx.location.clone(),
            accepted: holding.accepted.clone(),
        }),
        Some(next) => {
            #[cfg(feature = "invariants")]
            cx.facts.accepted_views(ballot, &next);
            holding.accepted = Some((ballot, next));
            Reply::AcceptedView { voter }
        }
    };
    holding.save(cx);
    reply
}

#[derive(Debug)]
pub(super) struct Change {
    /// As much of the view's range as is not known to have moved on.
    range: KeyRange,
    wish: Wish,
    ballot: Ballot,
    call: Call,
    /// Set in phase 2.
    proposal: Option<Vec<Arc<View>>>,
    deadline: Instant,
}

impl Change {
    /// Gives nothing while the segment's future is in its neighbour's hands.
    pub fn begin(
        cx: &mut Context,
        holdings: &Holdings,
        key: &Key,
        rival: Ballot,
        wish: Wish,
    ) -> Option<Self> {
        let holding = holdings.get(key)?;
        let (view, key) = (&holding.view, key.clone());
        // A later view to our left is proof that the pledge has lapsed. It cannot descend from a
        // joined view, or a quorum would have sealed this epoch and the ballot below would fail.
        if let Joining::Pledged(epoch) = view.joining
            && holdings.below(&view.range.start).is_none_or(|left| left.view.epoch <= epoch)
        {
            return None;
        }
        let ballot = cx.ballot_above(rival.max(holding.promised));
        let call = Call::everyone(cx, view, &key, Request::PromiseView { ballot });
        Some(Self {
            range: holding.range.clone(),
            wish,
            ballot,
            call,
            proposal: None,
            deadline: cx.now + PATIENCE,
        })
    }

    /// Ends with the ballot that beat ours, if that is why it ended.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Ballot>> {
        if self.call.poll(cx).is_err() || cx.sleep_until(self.deadline).is_ready() {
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
        if let Some(chosen) = self.proposal.take() {
            cx.count(Event::ViewChosen);
            let newcomers = chosen.iter().flat_map(|next| next.peers());
            for peer in view.peers().chain(newcomers).chain([cx.me.peer]).collect::<BTreeSet<_>>() {
                cx.send(peer, Message::Views(chosen.clone()));
            }
            return Poll::Ready(None);
        }
        let accepted = self
            .promises()
            .filter_map(|(_, promise)| promise.accepted.clone())
            .max_by_key(|(ballot, _)| *ballot);
        let next = match accepted {
            Some((_, next)) => {
                cx.count(Event::RivalClaim);
                next
            }
            None => match self.draft(cx, voters >= view.majority()) {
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
        self.proposal = Some(next);
        self.advance(cx)
    }

    fn is_given_up(&self, node: NodeId) -> bool {
        matches!(&self.wish, Wish::Recover { lost, .. } if lost.contains(&node))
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
    fn draft(&self, cx: &mut Context, has_voting_majority: bool) -> Option<Vec<View>> {
        let view = self.call.view();
        let mut next = View { epoch: view.epoch.next(), joining: Joining::No, ..View::clone(view) };
        for (from, _) in self.promises().filter(|(_, promise)| promise.voter) {
            next.members[view.arc_of(from.peer.id)?].origin = Origin::Established;
        }
        match &self.wish {
            // Without our own promise the view would not seat us, and we would only ask for another.
            Wish::Reseat if self.promises().all(|(from, _)| from != cx.me) => return None,
            Wish::Reseat => self.reseat(&mut next)?,
            Wish::Recover { stand_ins, .. } => {
                self.reseat(&mut next)?;
                self.give_up(&mut next, stand_ins);
                next.range = self.range.clone();
                cx.count(Event::RecoveredByOperator);
            }
            Wish::Learn => return None,
            _ if !has_voting_majority => return None,
            &Wish::Replace { ref arc, ref newcomer, evicted } => {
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
                cx.count(if evicted { Event::SeatRepaired } else { Event::SeatMoved });
                next.members[*arc] = Member { origin, ..newcomer.clone() };
            }
            Wish::Split(border) => {
                let upper = View {
                    range: KeyRange { start: border.clone(), end: view.range.end.clone() },
                    ..next.clone()
                };
                next.range = KeyRange::new(view.range.start.clone(), border.clone());
                cx.count(Event::SegmentSplit);
                return Some(vec![next, upper]);
            }
            Wish::Mark(joining) => next.joining = *joining,
            Wish::Absorb(right) => {
                (next.range.end, next.epoch) = (right.range.end.clone(), next.epoch.max(right.epoch.next()));
                for (member, theirs) in next.members.iter_mut().zip(&right.members) {
                    (member.tenure, member.origin) =
                        (Tenure::joined(member.tenure, theirs.tenure), Origin::Established);
                }
                cx.count(Event::SegmentsJoined);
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
