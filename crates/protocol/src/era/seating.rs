//! Chooses the members of a segment's first view in a new era. Every signer keeps its seat, so that little has to be copied.

use std::collections::BTreeMap;

use super::past::{Past, best_resolved_ts};
use super::signer::{Signer, Signers};
use crate::membership::Shortfall;
use crate::types::{Incarnation, Location, NodeId, Peer, ReplicaId, Timestamp};
use crate::wire::{Heir, Member, Origin, Predecessor, Thin, View};

pub(super) struct Seating<'a> {
    signers: &'a Signers<'a>,
    /// Nodes that have not signed. A view needs a name for every seat, even if there are fewer signers than seats.
    silent: &'a BTreeMap<NodeId, (Peer, Location)>,
    replicas: usize,
    seat_counts: BTreeMap<NodeId, usize>,
    rng: fastrand::Rng,
}

impl<'a> Seating<'a> {
    pub fn new(
        signers: &'a Signers<'a>,
        silent: &'a BTreeMap<NodeId, (Peer, Location)>,
        replicas: usize,
        seed: u64,
    ) -> Self {
        let seat_counts = signers.iter().map(|(&node, signer)| (node, signer.inventory.holdings.len()));
        Self {
            signers,
            silent,
            replicas,
            seat_counts: seat_counts.collect(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// Returns nothing if too few nodes are known.
    pub fn members(&mut self, past: &Past) -> Option<Vec<Member>> {
        let seated = self.choose(past);
        let is_seated = |node: NodeId| seated.iter().flatten().any(|signer| signer.peer.id == node);
        let is_source = |node: NodeId| past.sources.iter().any(|it| it.node() == node);
        let mut silent = self.silent.values();
        let mut members = Vec::new();
        for signer in &seated {
            let (peer, location, incarnation, origin) = match signer {
                Some(Signer { peer, inventory, .. }) => {
                    let heir = Heir {
                        has_copy: is_source(peer.id),
                        others: Vec::new(),
                        quorum: past.quorum.clone(),
                    };
                    (*peer, inventory.location.clone(), inventory.incarnation, Origin::Heir(Box::new(heir)))
                }
                None => {
                    let (peer, location) = silent.next()?.clone();
                    (peer, location, Incarnation::default(), Origin::Lost { predecessors: Vec::new() })
                }
            };
            let replica_id = ReplicaId(self.rng.u64(..));
            let (thin, attendance, vacant_until) = Default::default();
            members.push(Member {
                peer,
                location,
                incarnation,
                replica_id,
                origin,
                thin,
                attendance,
                vacant_until,
            });
        }
        make_thin(&mut members, past);
        // Any other source keeps its copy until one member has merged it. A thin one would leave the older writes out.
        let full = members.iter_mut().filter(|member| member.thin.is_none());
        let keeper = full.max_by_key(|member| member.heir().map(|heir| heir.has_copy))?;
        for source in past.sources.iter().filter(|it| !is_seated(it.node())) {
            let Origin::Heir(heir) = &mut keeper.origin else {
                unreachable!("a source would have this seat")
            };
            heir.others.push(Predecessor {
                peer: source.signer.peer,
                location: source.signer.inventory.location.clone(),
                incarnation: source.signer.inventory.incarnation,
                replica_id: ReplicaId(self.rng.u64(..)),
                has_gap: true,
                founded_at: None,
            });
        }
        Some(members)
    }

    fn choose(&mut self, past: &Past) -> Vec<Option<Signer<'a>>> {
        let member = |arc: usize| self.signers.get(&past.view?.members[arc].peer.id).copied();
        let mut seated = Vec::from_iter((0..self.replicas).map(member));
        for arc in 0..self.replicas {
            if seated[arc].is_some() {
                continue;
            }
            // A thin member that has lost its holder to another seat would have to fill its copy before it could vote.
            let is_awaited = |node: NodeId| {
                let mut thin_seats = past.view.into_iter().flat_map(|view| view.thin_seats());
                thin_seats.any(|(other, holder)| holder.id == node && seated[usize::from(other)].is_some())
            };
            let is_free = |it: &&Signer| seated.iter().flatten().all(|other| other.peer.id != it.peer.id);
            let best =
                self.signers.values().filter(is_free).min_by_key(|Signer { peer, inventory, .. }| {
                    let locations = seated.iter().flatten().map(|it| &it.inventory.location);
                    (
                        is_awaited(peer.id),
                        !past.sources.iter().any(|it| it.node() == peer.id && it.holding.coverage.is_full()),
                        inventory.is_unwilling,
                        Shortfall::of(locations.chain([&inventory.location]), self.replicas / 2),
                        self.seat_counts[&peer.id],
                    )
                });
            if let Some(signer) = best {
                *self.seat_counts.entry(signer.peer.id).or_default() += 1;
            }
            seated[arc] = best.copied();
        }
        seated
    }
}

/// Thin copies stay thin, and empty members become so, as far as a majority of the seats stays full. The group then serves
/// without waiting for a bulk copy. Every full member has the writes up to the base before it votes.
fn make_thin(members: &mut [Member], past: &Past) {
    let Some(view) = past.view.filter(|_| !past.sources.is_empty()) else { return };
    let copy_of = |member: &Member| past.sources.iter().find(|it| it.node() == member.peer.id);
    let mut arcs = Vec::from_iter(0..members.len());
    arcs.retain(|&arc| {
        !members[arc].is_lost() && copy_of(&members[arc]).is_none_or(|it| it.holding.coverage.is_thin())
    });
    arcs.sort_by_key(|&arc| copy_of(&members[arc]).is_none());
    let mut room = view.slack();
    for arc in arcs {
        let old = &view.members[arc];
        let holder = old.thin.iter().map(|thin| (thin.holder, thin.holder_location.clone()));
        let mut former = holder.chain(old.stays().map(|stay| (stay.peer, stay.location)));
        let is_free = |node: NodeId| {
            let mut named = members
                .iter()
                .flat_map(|it| [it.peer].into_iter().chain(it.thin.as_ref().map(|thin| thin.holder)));
            named.all(|peer| peer.id != node)
        };
        if room > 0
            && let Some((holder, holder_location)) = former.find(|(peer, _)| is_free(peer.id))
        {
            // The holder is not waited for.
            let (base, evicted_at) = (thin_base(past, view), Timestamp::ZERO);
            members[arc].thin = Some(Thin { base, holder, holder_location, evicted_at });
            room -= 1;
        }
    }
}

/// A timestamp that some copy will have resolved when they are merged. One that mends its history may fall back to another's.
fn thin_base(past: &Past, view: &View) -> Timestamp {
    let highest = best_resolved_ts(&past.sources);
    if past.loss.is_some() || !past.sources.iter().any(|it| it.holding.lacks_history) {
        return highest;
    }
    let lowest = past.sources.iter().filter_map(|it| it.holding.coverage.resolved_ts()).min();
    view.highest_base().max(lowest.unwrap_or(highest)).min(highest)
}
