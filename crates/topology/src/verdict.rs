//! What is wrong with a ring, whether it can mend that by itself, and what to do if not.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::Serialize;
use torc_protocol::era::Era;
use torc_protocol::identity::{Location, Peer};
use torc_protocol::report::{Ailment, Report, SeatReport, UnreachablePeer};

use crate::concern::{Concern, NODES_NAMED, Severity, name_some};
use crate::segments::PASSING_SILENCE;
use crate::stalls::stalled_repairs;
use crate::{ReplicaStatus, Segment, Topology, abridge, recoveries};
use Severity::{Mending, NeedsPerson, Notice, Well};

/// Somebody has to go to each of these, so more are named.
const MISSING_NAMED: usize = 20;

#[derive(Debug, Serialize)]
pub struct Verdict {
    pub severity: Severity,
    pub headline: &'static str,
    /// The worst first.
    pub concerns: Vec<Concern>,
}

impl Topology {
    pub fn verdict(&self) -> Verdict {
        let mut concerns = concerns(self);
        concerns.sort_by_key(|concern| Reverse(concern.severity));
        let severity = concerns.first().map_or(Well, |worst| worst.severity);
        let headline = match severity {
            Well => "All is well: every key has all its replicas, and nothing needs a person.",
            Notice => "Every key has all its replicas, but some things are worth a look.",
            Mending => "Nothing needs a person: the ring is mending itself.",
            Severity::Failing => "Many requests are failing.",
            NeedsPerson => "The ring needs a person.",
        };
        Verdict { severity, headline, concerns }
    }
}

fn concerns(topology: &Topology) -> Vec<Concern> {
    let only = |text| {
        strangers(topology)
            .chain(unreachable(topology))
            .chain([Concern { severity: NeedsPerson, text }])
            .collect()
    };
    let Some(ring_config) = topology.nodes.first().and_then(|node| node.ring_config) else {
        return only(
            "This node has not reached its ring yet. Its log may say why. Check the addresses that it joins, and the \
             firewall. If the ring is new, one of its nodes has to found it."
                .into(),
        );
    };
    if let Some(text) = recoveries::under_way(topology) {
        return only(text);
    }
    let (nodes, replicas) = (topology.nodes.len(), usize::from(ring_config.replicas));
    if topology.segments.is_empty() && topology.silent.is_empty() && nodes < replicas {
        return only(format!(
            "The ring has {nodes} of the {replicas} nodes that it needs to begin. Start more."
        ));
    }
    let flaws = two_groups(topology).into_iter().chain(partition(topology));
    let flaws = flaws
        .chain(flawed_ranges(topology, replicas))
        .chain(awaited(topology))
        .chain(crate::sites::concerns(topology));
    let flaws = flaws.chain(full_disks(topology)).chain(needed_after_a_power_cut(topology));
    let ailments = [cut_off(topology), restarting(topology), wrong_clocks(topology), foreign_seeds(topology)]
        .into_iter()
        .flatten();
    strangers(topology)
        .chain(recoveries::other_eras(topology))
        .chain(unreachable(topology))
        .chain(ailments)
        .chain(crate::broken_links::concerns(topology))
        .chain(sick(topology))
        .chain(failed_check(topology))
        .chain(topology.damage())
        .chain(topology.long_hold())
        .chain(topology.expiring_invitations())
        .chain(topology.expiring_plain_certificates())
        .chain(spared_leases(topology))
        .chain(stalled_repairs(topology))
        .chain(topology.failures().concern())
        .chain(topology.late_reads())
        .chain(flaws)
        .collect()
}

/// The ring replaces such nodes as it does dead ones, so only somebody who asks at one of them has to act.
fn unreachable(topology: &Topology) -> impl Iterator<Item = Concern> {
    let entrance = topology.report_of_entrance();
    let entrance = entrance.vitals.unreachable.is_some().then_some(entrance.peer.address);
    topology.unreachable().into_iter().map(move |UnreachablePeer { address, location, reason }| Concern {
        severity: if entrance == Some(address) { NeedsPerson } else { Notice },
        text: format!(
            "The node {} (site {}) is unreachable at {address}. {reason}",
            location.host, location.site
        ),
    })
}

/// As with an unreachable node, it is the node's own donor who has to act.
fn cut_off(topology: &Topology) -> Option<Concern> {
    let unexplained = topology.nodes.iter().filter(|node| node.vitals.unreachable.is_none());
    let nodes = Vec::from_iter(unexplained.filter(|node| topology.is_cut_off(node)));
    let severity =
        nodes.iter().map(|node| if node.peer.id == topology.entrance { NeedsPerson } else { Well }).max()?;
    let names = name_some(nodes.iter().map(|node| node.client_address.to_string()).collect(), NODES_NAMED);
    let text = format!(
        "The torc at {names} runs, but hears from no other node. Its peer port is blocked, or its invitation \
         has expired or been revoked."
    );
    Some(Concern { severity, text })
}

fn restarting(topology: &Topology) -> Option<Concern> {
    let nodes = Vec::from_iter(topology.restarting().iter().map(ToString::to_string));
    if nodes.is_empty() {
        return None;
    }
    let text = format!(
        "The torc at {} keeps restarting, so its replicas go to other nodes until it stays up. Its log may say why.",
        name_some(nodes, NODES_NAMED)
    );
    Some(Concern { severity: Notice, text })
}

fn failed_check(topology: &Topology) -> Option<Concern> {
    let text = format!("The node that was asked cannot serve a read: {}", topology.failed_check.as_ref()?);
    Some(Concern { severity: Notice, text })
}

/// One concern for each ailment.
fn sick(topology: &Topology) -> impl Iterator<Item = Concern> {
    [Ailment::LatePackets, Ailment::SlowDisk, Ailment::BrokenLinks].into_iter().filter_map(|ailment| {
        let name = |node: &Report| format!("{} ({})", node.location.host, node.client_address);
        let nodes = Vec::from_iter(topology.nodes.iter().filter(|node| node.sick == Some(ailment)).map(name));
        if nodes.is_empty() {
            return None;
        }
        let text = format!(
            "The torc on {} is sick: {ailment}. Its replicas and its clients go to other nodes until it has recovered.",
            name_some(nodes, NODES_NAMED)
        );
        Some(Concern { severity: Notice, text })
    })
}

/// Every replica counts a lease down, and no node counts them all.
fn spared_leases(topology: &Topology) -> Option<Concern> {
    let most = topology.nodes.iter().map(|node| node.vitals.spared_leases).max().filter(|&most| most > 0)?;
    let text = format!(
        "Some leases, at least {most}, are kept beyond their time, because their renewals are waiting or have failed. \
         The nodes that their clients use are overloaded or badly connected."
    );
    Some(Concern { severity: Notice, text })
}

fn wrong_clocks(topology: &Topology) -> Option<Concern> {
    let describe = |node: &Report| format!("{} ({:+} s)", node.client_address, node.clock_offset_ms / 1000);
    let nodes = Vec::from_iter(topology.nodes.iter().filter(|node| node.has_wrong_clock()).map(describe));
    if nodes.is_empty() {
        return None;
    }
    let text = format!(
        "The clock is off at {}. That does no harm to data, but certificates may seem invalid there.",
        name_some(nodes, NODES_NAMED)
    );
    Some(Concern { severity: Notice, text })
}

fn foreign_seeds(topology: &Topology) -> Option<Concern> {
    let seeds = BTreeSet::from_iter(topology.nodes.iter().flat_map(|node| &node.foreign_seeds));
    if seeds.is_empty() {
        return None;
    }
    let text = format!(
        "The seed at {} belongs to another ring, which new nodes and gateways may take for this one. If that ring was \
         founded by mistake, empty the seed's folder and have it join.",
        name_some(seeds.iter().map(ToString::to_string).collect(), NODES_NAMED)
    );
    Some(Concern { severity: Notice, text })
}

/// One concern for each pair of releases that cannot talk.
fn strangers(topology: &Topology) -> impl Iterator<Item = Concern> {
    let mut rifts: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for node in &topology.nodes {
        for &(peer, theirs) in &node.strangers {
            rifts.entry((node.speaks, theirs)).or_default().insert(peer);
        }
    }
    let warning = match topology.nodes.iter().any(|node| node.era.era != Era::FIRST) {
        true => {
            " If a recovery has gone on without them, they may not have heard of it, and MAY BE SERVING OLD DATA. Stop them."
        }
        false => "",
    };
    rifts.into_iter().filter_map(move |((ours, theirs), peers)| {
        let mismatch = ours.agree_with(theirs).err()?;
        let peers = name_some(Vec::from_iter(peers.iter().map(ToString::to_string)), NODES_NAMED);
        let text = format!(
            "The torc at {peers} speaks {theirs}, which is {mismatch} for nodes that speak {ours}. \
             Upgrade one release at a time.{warning}"
        );
        Some(Concern { severity: NeedsPerson, text })
    })
}

fn two_groups(topology: &Topology) -> Option<Concern> {
    let disputed = topology.segments.iter().filter(|segment| is_disputed(topology, segment));
    let ranges = Vec::from_iter(disputed.map(|segment| segment.range.clone()));
    let text = format!(
        "Two groups hold {}, and each may have writes that the other lacks. `torc recover` lists both. \
         Stop the nodes of the one that is to lose, and run it again.",
        abridge::ranges(&ranges)
    );
    (!ranges.is_empty()).then_some(Concern { severity: NeedsPerson, text })
}

fn is_disputed(topology: &Topology, segment: &Segment) -> bool {
    !segment.disputes.is_empty() || topology.rivals.iter().any(|rival| rival.range.overlaps(&segment.range))
}

/// Silence alone is no concern, as long as every key is served on this side.
fn partition(topology: &Topology) -> Option<Concern> {
    let is_stranded =
        |segment: &Segment| !segment.serves() && !segment.may_soon_serve() || awaits_witnesses(segment);
    let lacks_keys = !topology.uncovered.is_empty() || topology.segments.iter().any(is_stranded);
    let silence = topology.likely_partition().filter(|_| lacks_keys)?;
    let text = format!("{silence} Look at the network, and ask one of them, before you give anything up.");
    Some(Concern { severity: NeedsPerson, text })
}

fn flawed_ranges(topology: &Topology, replicas: usize) -> impl Iterator<Item = Concern> {
    let locations = || topology.nodes.iter().map(|node| &node.location);
    let (hosts, sites) = (tally(locations(), host), tally(locations(), site));
    // No site should hold a majority, unless there are too few sites to avoid it.
    let site_limit = replicas.div_ceil(sites.len()).max(replicas / 2);
    let seats_within_limit: usize = sites.iter().map(|&nodes| nodes.min(site_limit)).sum();

    let ranges = |flawed: &dyn Fn(&Segment) -> bool| {
        Vec::from_iter(
            topology
                .segments
                .iter()
                .filter(|it| flawed(it) && !is_disputed(topology, it))
                .map(|it| it.range.clone()),
        )
    };
    let mended_given = |places: usize, otherwise| match places >= replicas {
        true => (Mending, "The ring sees to this by itself."),
        false => (NeedsPerson, otherwise),
    };
    // A replica moves only to a node that has room for it.
    let can_move = |domain: Domain, limit: usize| {
        let is_crowded = |it: &&Segment| it.holders.is_empty() && most_sharing(it, domain) > limit;
        topology.segments.iter().filter(is_crowded).any(|segment| {
            topology.nodes.iter().any(|node| {
                let sharers =
                    segment.members.iter().filter(|it| domain(&it.location) == domain(&node.location));
                sharers.count() < limit
                    && node.max_bytes.is_none_or(|most| node.bytes + segment.bytes <= most)
                    && !node.is_full()
                    && segment.bytes <= node.room.spare
            })
        })
    };
    let unless_full = |can_move: bool, prospect| match prospect {
        (Mending, _) if !can_move => {
            (NeedsPerson, "The nodes that could take them are full: add some, or raise --max-data-gib.")
        }
        prospect => prospect,
    };
    let is_place = |node: &&Report| {
        !node.seats.is_empty() || !node.is_full() && node.sick.is_none() && node.vitals.unreachable.is_none()
    };
    let lacks_disks = |segment: &Segment| segment.missing().next().is_some();
    let is_short = |segment: &Segment| segment.serves() && segment.voters() < replicas;
    let is_whole_but_stuck = |segment: &Segment| {
        !segment.serves() && !lacks_disks(segment) && !segment.is_refuted && !awaits_witnesses(segment)
    };
    let has_lost_one = |segment: &Segment| segment.members.iter().any(|member| member.is_gone);
    let stays_divided = |segment: &Segment| {
        segment.silent_secs >= PASSING_SILENCE
            && !(segment.hears_a_majority() && topology.nodes.len() > replicas)
    };
    let may_be_cut_off = topology.likely_partition().is_some();
    let unless_cut_off = |advice| match may_be_cut_off {
        true => (NeedsPerson, "Mend the network, or bring their nodes back."),
        false => (NeedsPerson, advice),
    };
    let too_soon_to_tell =
        (Mending, "Their nodes fell silent only seconds ago, and may be back by themselves.");
    [
        (
            "No reachable node holds",
            topology.uncovered.clone(),
            unless_cut_off("Bring their nodes back, or see `torc recover --help`."),
        ),
        (
            "No majority serves",
            ranges(&|segment| !segment.serves() && !segment.may_soon_serve()),
            unless_cut_off("Bring their nodes back, or see what `torc recover` offers."),
        ),
        (
            "No majority serves",
            ranges(&|segment| !segment.serves() && lacks_disks(segment) && segment.may_soon_serve()),
            too_soon_to_tell,
        ),
        (
            "Witnesses object to the disks that hold",
            ranges(&|segment| !segment.serves() && segment.is_refuted),
            (
                NeedsPerson,
                "Those are old copies, and a later group may be serving these keys. Look for it, and start those nodes \
                 on their latest disks or empty.",
            ),
        ),
        (
            "Restarted members are waiting for witnesses before they serve",
            ranges(&awaits_witnesses),
            unless_cut_off("They go on by themselves when those are back. If they are gone for good, run `torc recover`."),
        ),
        (
            "Restarted members do not hear the running witnesses of",
            ranges(&|segment| is_whole_but_stuck(segment) && segment.has_unheard_witnesses),
            (NeedsPerson, "Look at the network between them."),
        ),
        (
            "Most disks are too old, or are copies, for",
            ranges(&|segment| is_whole_but_stuck(segment) && segment.is_outdated),
            (NeedsPerson, "Start their nodes on their latest disks, or see what `torc recover` offers."),
        ),
        (
            "Only thin members answer, which lack the older data of",
            ranges(&needs_full_copy),
            unless_cut_off("Bring a node with a full copy back, or see what `torc recover` offers."),
        ),
        (
            "No majority has caught up yet with",
            ranges(&|segment| {
                is_whole_but_stuck(segment) && !segment.is_outdated && !needs_full_copy(segment)
            }),
            (Mending, "All their nodes are running."),
        ),
        (
            "Replicas are missing for",
            ranges(&is_short),
            match mended_given(topology.nodes.iter().filter(is_place).count(), "Too few nodes are left to make new ones: add some.") {
                (NeedsPerson, _) if !topology.segments.iter().any(has_lost_one) => too_soon_to_tell,
                prospect => prospect,
            },
        ),
        (
            "Members that are running do not hear each other for",
            ranges(&Segment::is_divided),
            match topology.segments.iter().any(stays_divided) {
                true => (NeedsPerson, "Look at the network between them, and at whether their disks hang."),
                false => (Mending, "If that lasts, the ring replaces those that a majority does not hear."),
            },
        ),
        (
            "Thin members vote in place of absent nodes for",
            ranges(&|segment| segment.serves() && segment.count(ReplicaStatus::Thin) > 0),
            (Mending, "Unless those come back, the ring makes new full copies."),
        ),
        (
            "Replicas share a host for",
            ranges(&|segment| segment.holders.is_empty() && most_sharing(segment, host) > 1),
            unless_full(can_move(host, 1), mended_given(
                hosts.len(),
                "Add nodes on other hosts; if their names are alike, give each its own --host.",
            )),
        ),
        (
            "One site holds too many replicas of",
            ranges(&|segment| segment.holders.is_empty() && most_sharing(segment, site) > site_limit),
            unless_full(can_move(site, site_limit), mended_given(seats_within_limit, "Add nodes at the other sites.")),
        ),
    ]
    .into_iter()
    .filter(|(_, ranges, _)| !ranges.is_empty())
    .map(|(flaw, ranges, (severity, advice))| Concern {
        severity,
        text: format!("{flaw} {}. {advice}", abridge::ranges(&ranges)),
    })
}

fn awaits_witnesses(segment: &Segment) -> bool {
    let is_whole = segment.missing().next().is_none();
    !segment.serves() && is_whole && !segment.is_refuted && !segment.missing_witnesses.is_empty()
}

fn needs_full_copy(segment: &Segment) -> bool {
    segment.lost_past.is_some() && (segment.missing().next().is_none() || !segment.may_soon_serve())
}

/// The machines without which some keys cannot be served.
fn awaited(topology: &Topology) -> Option<Concern> {
    let stranded = topology.segments.iter().filter(|segment| !segment.serves() && !segment.may_soon_serve());
    let mut missing: BTreeSet<Peer> = stranded.flat_map(Segment::missing).collect();
    for segment in topology.segments.iter().filter(|segment| needs_full_copy(segment)) {
        missing.extend(&segment.missing_holders);
    }
    for segment in topology.segments.iter().filter(|segment| awaits_witnesses(segment)) {
        missing.extend(&segment.missing_witnesses);
    }
    if missing.is_empty() {
        return None;
    }
    let describe = |peer: &Peer| match topology.location_of(peer.id) {
        Some(location) => format!("{} ({})", location.host, peer.address),
        None => peer.address.to_string(),
    };
    let names = missing.iter().map(describe).collect();
    let text = if topology.can_recover_without_loss() && topology.rests_on_copied_folders() {
        format!(
            "The ring is waiting for {}. Start them, and it goes on by itself. Some members run on copied folders. If those \
             were only moved, and their originals never start again, no write is lost by going on: {} --folders-were-moved",
            name_some(names, usize::MAX),
            topology.recover_command()
        )
    } else if topology.can_recover_without_loss() {
        format!(
            "The ring is waiting for {}, as after a power cut from which they have stayed dark. Start them, and it \
             goes on by itself. Or go on without them, which loses nothing, since a majority of each key's disks is \
             back: {}",
            name_some(names, usize::MAX),
            topology.recover_command()
        )
    } else {
        format!("The ring is waiting for {}.", name_some(names, MISSING_NAMED))
    };
    Some(Concern { severity: NeedsPerson, text })
}

/// Silent witnesses do no harm while the ring runs, and this may be the only sign that it still counts on them.
fn needed_after_a_power_cut(topology: &Topology) -> Option<Concern> {
    let answering: BTreeSet<_> = topology.nodes.iter().map(|node| node.peer.id).collect();
    let mut needed = BTreeSet::new();
    for node in &topology.nodes {
        for seat in node.seats.iter().filter(|seat| seat.voting) {
            let is_member = |peer: &Peer| seat.members.iter().any(|(member, _)| member.id == peer.id);
            let outside = node.witnesses.iter().filter(|(peer, _)| !is_member(peer));
            let (heard, silent): (Vec<_>, Vec<_>) =
                outside.partition(|(peer, _)| answering.contains(&peer.id));
            if silent.len() >= heard.len() {
                needed.extend(
                    silent.iter().map(|(peer, location)| format!("{} ({})", location.host, peer.address)),
                );
            }
        }
    }
    if needed.is_empty() {
        return None;
    }
    let text = format!(
        "After a power cut, the ring may wait for {}, as witnesses. Start them, or add nodes in their place.",
        name_some(needed.into_iter().collect(), NODES_NAMED)
    );
    Some(Concern { severity: Well, text })
}

/// A full node gives its seats away by itself, if any other has room for them.
fn full_disks(topology: &Topology) -> Option<Concern> {
    let full = Vec::from_iter(topology.nodes.iter().filter(|node| node.is_full()));
    let is_full = |peer: &Peer| full.iter().any(|node| node.peer.id == peer.id);
    let seats = || full.iter().flat_map(|node| &node.seats);
    let refuses = seats()
        .any(|seat| 2 * seat.members.iter().filter(|(it, _)| is_full(it)).count() > seat.members.len());
    let has_nobody_to_take_it = |seat: &SeatReport| {
        let mut others =
            topology.nodes.iter().filter(|node| seat.members.iter().all(|(it, _)| it.id != node.peer.id));
        !others.any(|node| {
            node.room.spare.min(node.max_bytes.unwrap_or(u64::MAX).saturating_sub(node.bytes)) > seat.bytes
        })
    };
    let (severity, consequence) = if refuses {
        (
            NeedsPerson,
            "Some keys refuse all writes but deletes. Delete keys, make room on those disks, or add nodes.",
        )
    } else if seats().any(has_nobody_to_take_it) {
        (
            NeedsPerson,
            "Writes go on with fewer copies, and no other node has room. Make room there, or add nodes.",
        )
    } else {
        (Notice, "It takes no more data, and other nodes take over from it.")
    };
    let names =
        Vec::from_iter(full.iter().map(|node| format!("{} ({})", node.location.host, node.client_address)));
    let text = |names| {
        format!(
            "The disk is full on {}, or its --max-data-gib is reached. {consequence}",
            name_some(names, NODES_NAMED)
        )
    };
    (!names.is_empty()).then(|| Concern { severity, text: text(names) })
}

type Domain = fn(&Location) -> &str;

fn host(location: &Location) -> &str {
    &location.host
}

fn site(location: &Location) -> &str {
    &location.site
}

/// Counts the locations in each failure domain.
fn tally<'a>(locations: impl Iterator<Item = &'a Location>, domain: Domain) -> Vec<usize> {
    let mut counts = HashMap::new();
    locations.for_each(|location| *counts.entry(domain(location)).or_default() += 1);
    counts.into_values().collect()
}

fn most_sharing(segment: &Segment, domain: Domain) -> usize {
    tally(segment.members.iter().map(|member| &member.location), domain).into_iter().max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use torc_protocol::report::{ContactReport, Report, SeatReport, WitnessVerdict};

    use super::*;
    use crate::fixtures::{node, seat, thin_seat, topology};

    #[test]
    fn all_is_not_well_if_the_node_that_was_asked_cannot_serve() {
        let mut ring = topology([1, 2, 3].map(|number| node(number, [seat("", "", 1, [1, 2, 3])])));
        assert_eq!(ring.verdict().severity, Well);
        ring.failed_check = Some("overloaded".into());
        assert!(ring.verdict().severity > Well && ring.verdict().concerns[0].text.contains("overloaded"));
    }

    #[test]
    fn members_that_answer_but_do_not_hear_each_other_are_not_well() {
        let severity = |secs, spares: &[u16]| {
            let member = |number, healthy, silent_secs: [u64; 3]| {
                let silent_secs = silent_secs.into();
                node(number, [SeatReport { healthy, silent_secs, ..seat("", "", 1, [1, 2, 3]) }])
            };
            let members =
                [member(1, 2, [0, 0, secs]), member(2, 2, [0, 0, secs]), member(3, 1, [secs, secs, 0])];
            let spares = spares.iter().map(|&number| node(number, []));
            topology(Vec::from_iter(members.into_iter().chain(spares))).verdict().severity
        };
        assert_eq!([2, 6, 60].map(|secs| severity(secs, &[])), [Well, Mending, NeedsPerson]);
        assert_eq!(severity(60, &[4]), Mending);
    }

    #[test]
    fn a_partition_after_a_power_cut_needs_a_person_although_both_sides_answer() {
        let restarted = SeatReport { voting: false, healthy: 0, ..seat("", "", 1, [1, 2, 3]) };
        let between_members = |secs| {
            let member = |number, silent_secs: [u64; 3]| {
                node(number, [SeatReport { silent_secs: silent_secs.into(), ..restarted.clone() }])
            };
            let nodes =
                [member(1, [0, 0, secs]), member(2, [0, 0, secs]), member(3, [secs, secs, 0]), node(4, [])];
            topology(nodes).verdict().severity
        };
        assert_eq!([0, 6, 10].map(between_members), [Mending, Mending, NeedsPerson]);

        let before_a_witness = |stalled_secs| {
            let witness = node(4, []);
            let seat = SeatReport {
                witnesses: Some(WitnessVerdict::Awaited),
                awaited_witnesses: vec![(witness.peer, witness.location.clone())],
                stalled_secs,
                ..restarted.clone()
            };
            let members = [1, 2, 3].map(|number| node(number, [seat.clone()]));
            topology(Vec::from_iter(members.into_iter().chain([witness]))).verdict().severity
        };
        assert_eq!([2, 10].map(before_a_witness), [Mending, NeedsPerson]);
    }

    /// Judges a ring of a single segment, of which only some nodes answer.
    #[track_caller]
    fn check(members: [u16; 3], answering: &[u16], severity: Severity, beginnings: &[&str]) {
        let nodes = answering.iter().map(|&number| node(number, [seat("", "", 1, members)]));
        let verdict = topology(Vec::from_iter(nodes)).verdict();
        assert_eq!((verdict.severity, verdict.concerns.len()), (severity, beginnings.len()), "{verdict:?}");
        let mut pairs = verdict.concerns.iter().zip(beginnings);
        assert!(pairs.all(|(concern, beginning)| concern.text.starts_with(beginning)), "{verdict:?}");
    }

    #[test]
    fn calls_for_a_person_only_if_the_ring_cannot_help_itself() {
        check([1, 2, 3], &[1, 2, 3], Well, &[]);
        let is_short = [
            "Replicas are missing",
            "The ring could not lose the site \"site-1\"",
            "The ring could not lose the site \"site-2\"",
        ];
        check([1, 2, 3], &[1, 2, 6], Mending, &is_short);
        check([1, 2, 3], &[1, 2], NeedsPerson, &is_short);
        check([1, 2, 3], &[1, 5, 6], NeedsPerson, &["No majority serves", "The ring is waiting for host-2"]);
        check(
            [1, 2, 4],
            &[1, 2, 3, 4],
            Mending,
            &["One site", "The ring could not lose the site \"site-1\""],
        );
        check(
            [1, 4, 7],
            &[1, 2, 4, 7],
            Mending,
            &["One site", "The ring could not lose the site \"site-1\""],
        );
    }

    #[test]
    fn one_node_beyond_its_quota_needs_a_person() {
        let severity = |bytes| {
            let seat = seat("", "", 1, [1, 2, 3]);
            let mut nodes = Vec::from([1, 2].map(|at| node(at, [seat.clone()])));
            nodes.push(Report { bytes, max_bytes: Some(100), ..node(3, [seat]) });
            topology(nodes).verdict().severity
        };
        assert_eq!([severity(100), severity(101)], [Notice, NeedsPerson]);
    }

    #[test]
    fn a_bad_spread_needs_a_person_if_the_only_node_that_could_mend_it_is_full() {
        let severity = |max_bytes| {
            let seat = SeatReport { bytes: 10, ..seat("", "", 1, [1, 2, 4]) };
            let mut nodes = Vec::from([1, 2, 4].map(|at| node(at, [seat.clone()])));
            nodes.push(Report { bytes: 95, max_bytes: Some(max_bytes), ..node(3, []) });
            topology(nodes).verdict().severity
        };
        assert_eq!([severity(105), severity(100)], [Mending, NeedsPerson]);
    }

    #[test]
    fn two_groups_for_one_range_need_a_person_wherever_status_is_asked() {
        for (epoch, entrance) in [(7, 0), (7, 3), (8, 0), (8, 3)] {
            let mut nodes = Vec::from([1, 2, 3].map(|at| node(at, [seat("", "", 7, [1, 2, 3])])));
            nodes.extend([4, 5, 6].map(|at| node(at, [seat("m", "", epoch, [4, 5, 6])])));
            nodes.swap(0, entrance);
            let verdict = topology(nodes).verdict();
            assert_eq!(verdict.severity, NeedsPerson, "{verdict:?}");
            assert!(verdict.concerns[0].text.starts_with("Two groups hold"), "{verdict:?}");
        }
    }

    #[test]
    fn a_member_that_has_not_heard_of_its_eviction_is_no_second_group() {
        let mut nodes = Vec::from([1, 2, 6].map(|at| node(at, [seat("", "", 8, [1, 2, 6])])));
        nodes.push(node(3, [seat("", "", 7, [1, 2, 3])]));
        assert_eq!(topology(nodes).verdict().severity, Well);
    }

    #[test]
    fn gives_the_silent_time_to_come_back() {
        let severity = |answering: &[u16], silent_secs: [u64; 3]| {
            let seat = SeatReport { silent_secs: silent_secs.into(), ..seat("", "", 1, [1, 2, 3]) };
            topology(Vec::from_iter(answering.iter().map(|&at| node(at, [seat.clone()])))).verdict().severity
        };
        assert_eq!([severity(&[1, 2], [0, 0, 2]), severity(&[1, 2], [0, 0, 10])], [Mending, NeedsPerson]);
        assert_eq!([severity(&[1], [0, 2, 60]), severity(&[1], [0, 10, 60])], [Mending, NeedsPerson]);
    }

    #[test]
    fn calls_for_a_person_if_all_members_run_but_cannot_catch_up() {
        let severity = |outdated| {
            let seat = SeatReport { voting: false, outdated, ..seat("", "", 1, [1, 2, 3]) };
            topology([1, 2, 3].map(|at| node(at, [seat.clone()]))).verdict().severity
        };
        assert_eq!([severity(false), severity(true)], [Mending, NeedsPerson]);
    }

    #[test]
    fn does_not_promise_a_lossless_recovery_that_rests_on_a_copied_folder() {
        let member = |number, copied| {
            node(number, [SeatReport { voting: false, copied, ..seat("", "", 1, [1, 2, 3]) }])
        };
        let concerns = topology([member(1, false), member(2, true)]).verdict().concerns;
        let said = String::from_iter(concerns.into_iter().map(|it| it.text));
        assert!(!said.contains("loses nothing") && said.contains("--folders-were-moved"), "{said}");
    }

    #[test]
    fn a_full_spare_is_no_place_for_a_missing_replica() {
        let asks_for_nodes = |max_bytes| {
            let member = |number| node(number, [seat("", "", 1, [1, 2, 3])]);
            let nodes = [member(1), member(2), Report { max_bytes, bytes: 1, ..node(4, []) }];
            topology(nodes).verdict().concerns.iter().any(|it| it.text.contains("Too few nodes"))
        };
        assert_eq!([asks_for_nodes(None), asks_for_nodes(Some(0))], [false, true]);
    }

    #[test]
    fn warns_that_nodes_of_another_release_may_have_missed_a_recovery() {
        let warns = |number| {
            let old = torc_protocol::formats::Versions { oldest: 1, newest: 1 };
            let mut report = Report { strangers: vec![(node(2, []).peer.address, old)], ..node(1, []) };
            report.era.era.number = number;
            topology([report]).verdict().concerns.iter().any(|it| it.text.contains("MAY BE SERVING"))
        };
        assert_eq!([warns(0), warns(1)], [false, true]);
    }

    #[test]
    fn gives_the_command_that_loses_nothing_only_if_a_majority_of_the_disks_is_back() {
        let text = |second: SeatReport| {
            let rebooted = SeatReport { voting: false, ..seat("", "", 1, [1, 2, 3]) };
            let nodes = [node(1, [rebooted]), node(2, [SeatReport { voting: false, ..second }])];
            topology(nodes).verdict().concerns.into_iter().map(|it| it.text).collect::<String>()
        };
        let whole = seat("", "", 1, [1, 2, 3]);
        let said = text(whole.clone());
        assert!(said.contains("host-3 (127.0.0.2:3)"), "{said}");
        assert!(
            said.contains("loses nothing") && said.contains("torc recover --endpoint 127.0.0.1:1"),
            "{said}"
        );
        assert!(
            text(SeatReport { complete: false, vacated: true, ..whole.clone() }).contains("loses nothing")
        );
        assert!(!text(SeatReport { complete: false, ..whole.clone() }).contains("loses nothing"));
        assert!(!text(SeatReport { outdated: true, ..whole }).contains("loses nothing"));
    }

    #[test]
    fn tells_waiting_for_witnesses_from_their_objection() {
        let verdict = |witnesses, answering: &[u16]| {
            let spare = node(6, []);
            let awaited_witnesses = vec![(spare.peer, spare.location)];
            let seat = SeatReport {
                voting: false,
                witnesses: Some(witnesses),
                awaited_witnesses,
                ..seat("", "", 1, [1, 2, 3])
            };
            let nodes =
                answering.iter().map(|&at| if at == 6 { node(at, []) } else { node(at, [seat.clone()]) });
            let Verdict { severity, concerns, .. } = topology(Vec::from_iter(nodes)).verdict();
            (severity, concerns.into_iter().map(|concern| concern.text).collect::<String>())
        };
        let (severity, text) = verdict(WitnessVerdict::Awaited, &[1, 2, 3]);
        assert_eq!(severity, NeedsPerson);
        assert!(text.contains("waiting for witnesses") && text.contains("host-6"), "{text}");
        assert_eq!(verdict(WitnessVerdict::Awaited, &[1, 2, 3, 6]).0, Mending);
        let (severity, text) = verdict(WitnessVerdict::Objection, &[1, 2, 3]);
        assert_eq!(severity, NeedsPerson);
        assert!(text.contains("Witnesses object") && !text.contains("torc recover"), "{text}");
    }

    #[test]
    fn names_a_dead_witness_before_a_power_cut_makes_the_ring_wait_for_it() {
        let concerns = |spares: &[u16], answering: &[u16]| {
            let witnesses =
                Vec::from_iter(spares.iter().map(|&at| node(at, [])).map(|it| (it.peer, it.location)));
            let member =
                |at| Report { witnesses: witnesses.clone(), ..node(at, [seat("", "", 1, [1, 2, 3])]) };
            let nodes = [1, 2, 3].map(member).into_iter().chain(answering.iter().map(|&at| node(at, [])));
            let concerns = topology(Vec::from_iter(nodes)).verdict().concerns;
            concerns.into_iter().map(|concern| concern.text).collect::<String>()
        };
        assert!(concerns(&[6], &[]).contains("After a power cut, the ring may wait for host-6"));
        assert_eq!([concerns(&[], &[]), concerns(&[6], &[6]), concerns(&[6, 7, 8], &[7, 8])], ["", "", ""]);
    }

    #[test]
    fn a_thin_member_counts_as_a_voter_but_not_as_a_replica() {
        let thin = || [thin_seat([1, 2, 3], 2, 6)];
        let verdict = topology([1, 2, 3].map(|number| node(number, thin()))).verdict();
        assert_eq!((verdict.severity, verdict.concerns.len()), (Mending, 1), "{verdict:?}");
        assert!(verdict.concerns[0].text.starts_with("Thin members vote"));
        assert!(topology([node(1, thin()), node(3, thin())]).segments[0].serves());
    }

    #[test]
    fn names_the_holder_if_only_a_thin_member_is_left() {
        let verdict = topology([node(3, [thin_seat([1, 2, 3], 2, 6)])]).verdict();
        let says = |words| verdict.concerns.iter().any(|concern| concern.text.contains(words));
        assert!(says("Only thin members answer") && says("host-6 (127.0.0.2:6)"), "{verdict:?}");
    }

    #[test]
    fn calls_nobody_while_a_survivor_with_a_boot_token_is_being_seated() {
        let severity = |trusted| {
            let restarted = SeatReport { voting: false, trusted, ..seat("", "", 1, [1, 2, 3]) };
            topology([node(1, [seat("", "", 1, [1, 2, 3])]), node(2, [restarted])]).verdict().severity
        };
        assert_eq!([severity(true), severity(false)], [Mending, NeedsPerson]);
    }

    #[test]
    fn names_a_node_that_hears_nobody_and_calls_for_a_person_only_there() {
        let verdict = |entrance: usize, suspect: u16| {
            let contacts = vec![ContactReport { suspected: true, ..node(suspect, []).as_contact() }];
            let mut nodes = Vec::from_iter((1..=3).map(|at| node(at, [seat("", "", 1, [1, 2, 3])])));
            nodes.push(Report { contacts, ..node(4, []) });
            nodes.swap(0, entrance - 1);
            let Verdict { severity, concerns, .. } = topology(nodes).verdict();
            (severity, concerns.len())
        };
        assert_eq!([verdict(1, 2), verdict(4, 2), verdict(4, 9)], [(Well, 1), (NeedsPerson, 1), (Well, 0)]);
    }

    #[test]
    fn is_full_only_when_all_capacities_together_are() {
        let severity = |capacities: [Option<u64>; 3]| {
            let seated = |number| node(number, [seat("", "", 1, [1, 2, 3])]);
            let nodes =
                (1..).zip(capacities).map(|(at, max_bytes)| Report { bytes: 90, max_bytes, ..seated(at) });
            topology(Vec::from_iter(nodes)).verdict().severity
        };
        assert_eq!(severity([Some(100), Some(100), Some(100)]), NeedsPerson);
        assert_eq!(severity([Some(100), Some(100), Some(200)]), Notice);
        assert_eq!(severity([Some(100), Some(100), None]), Notice);
    }
}
