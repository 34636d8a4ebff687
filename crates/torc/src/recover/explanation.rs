//! What `torc recover` tells the operator before it asks. A large ring has thousands of segments, so each machine
//! is named once, and neighbouring segments that are in the same state are named as one range.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use torc_protocol::api::LEAP;
use torc_protocol::era::{Distrust, Forecast, Loss, LossKind, TornRevisions};
use torc_protocol::identity::{Location, NodeId, Peer};
use torc_protocol::keys::KeyRange;
use torc_protocol::report::{FormerCopy, Report};
use torc_protocol::time::Timestamp;
use torc_topology::{LostPast, Segment, Topology, abridge};

/// The forecast says what is lost, and the topology adds why. The paragraphs each end in an empty line.
pub fn of(topology: &Topology, forecast: &Forecast) -> String {
    let stuck = Vec::from_iter(topology.segments.iter().filter(|segment| !segment.serves()));
    let mut text = paragraph("These nodes do not answer:", silent_nodes(topology, forecast, &stuck));
    let heading = "This recovery HAS ALREADY GIVEN UP WRITES to these keys, and that cannot be undone:";
    text += &paragraph(heading, what_is_kept(&forecast.earlier_losses, forecast.clock));

    let losing = |kind| forecast.losses.iter().filter(move |loss| loss.kind == kind).map(|loss| &loss.range);
    let segment_of =
        |range: &KeyRange| topology.segment_at(&range.start).map(|index| &topology.segments[index]);
    let losses_in = |range| forecast.losses.iter().filter(move |it| it.range.overlaps(range));
    let mut by_stakes = BTreeMap::<_, Vec<_>>::new();
    for range in topology.segments.iter().map(|segment| &segment.range).chain(&topology.uncovered) {
        let (loss, segment) = (losses_in(range).map(|it| it.kind).max(), segment_of(range));
        let distrust = losses_in(range).filter_map(|it| it.distrust).max();
        let is_at_stake = loss.is_some() || segment.is_none_or(|segment| !segment.serves());
        if is_at_stake && (segment.is_some() || loss != Some(LossKind::Everything)) {
            by_stakes.entry(stakes(loss, distrust, segment)).or_default().push(range);
        }
    }
    for (stakes, ranges) in by_stakes {
        let heading = format!("No majority serves {}. {stakes}", segments(ranges.len()));
        text += &paragraph(&heading, describe(ranges));
    }
    let lost_past = |range| match segment_of(range).and_then(|segment| segment.lost_past) {
        Some(lost_past) => describe_loss(range, lost_past),
        None => abridge::range(range),
    };
    text += &paragraph(
        "The copies that are left are thin or out of date. OLDER DATA IS LOST, and deleted keys may come back:",
        losing(LossKind::OlderData).map(lost_past).collect(),
    );
    let partly_kept = forecast.losses.iter().filter(|loss| loss.kind != LossKind::Everything);
    text += &paragraph("These keys may lose writes:", what_is_kept(partly_kept, forecast.clock));
    let gone = Vec::from_iter(losing(LossKind::Everything));
    let heading =
        "No reachable node holds these ranges. ALL KEYS IN THEM ARE LOST, and transactions left in part:";
    text += &paragraph(heading, describe(gone.iter().copied()));
    let heading = "These former members still have older copies of some of them, which --found-anew deletes:";
    text += &paragraph(heading, former_members(topology, &gone));
    if !forecast.losses.is_empty() {
        text += "Counters among the keys that lose writes may go back, so `next` CAN GIVE OUT A NUMBER AGAIN.\n\
                 A transaction that wrote such keys may be kept only in its other ranges. The revisions of all those \
                 will be printed at the end.\n\n";
    }
    text
}

/// What is known only once the ring has been recovered.
pub fn of_torn(torn: TornRevisions) -> String {
    let (first, last) = (torn.after.next().0, torn.until.0);
    let lines = vec![
        format!("To list the keys that they left, read with min_mod_revision={first} and max_mod_revision={last}."),
        "That shows no key which has since been rewritten or deleted. The nodes log these revisions as kept_in_part.".into(),
    ];
    format!("\n{}", paragraph(&format!("In any range, {torn}."), lines))
}

/// Names the disputed groups and their nodes. It is empty if there are none.
pub fn two_groups(topology: &Topology) -> String {
    let mut lines = Vec::new();
    for group in topology.disputed() {
        let state = if group.serves() { "serves" } else { "does not serve" };
        lines.push(format!("{}, in epoch {}, {state}:", abridge::range(&group.range), group.epoch));
        let adherents = topology.nodes.iter().filter(|node| group.adherents.contains(&node.peer.id));
        lines.extend(adherents.map(|Report { peer, location, .. }| format!("  {}", name(peer, location))));
    }
    paragraph(
        "Other groups lay claim to the keys of these, and each may have writes that the others lack:",
        lines,
    )
}

fn name(peer: &Peer, Location { host, site }: &Location) -> String {
    format!("{host} (site {site}), {:?} at {}", peer.id, peer.address)
}

/// Neighbours are named together, with the earliest of their revisions.
fn what_is_kept<'a>(losses: impl IntoIterator<Item = &'a Loss>, clock: Timestamp) -> Vec<String> {
    let mut losses = Vec::from_iter(losses);
    losses.sort_by_key(|loss| &loss.range.start);
    let describe = |range: &KeyRange| {
        let keys = abridge::range(range);
        let kept_to = losses.iter().filter(|it| it.range.overlaps(range)).map(|it| it.kept_to).min();
        let Some(Timestamp(revision @ 1..)) = kept_to else {
            return format!("{keys}: any write may be lost");
        };
        let age = Duration::from_secs(clock.0.saturating_sub(revision).div_ceil(1_000_000));
        // The time that has really passed is unknown if the ring's has leapt meanwhile.
        let age = if age < LEAP {
            format!(", which was {} ago", humantime::format_duration(age))
        } else {
            String::new()
        };
        format!("{keys}: every write is kept up to revision {revision}{age}")
    };
    abridge::combine_neighbours(losses.iter().map(|loss| &loss.range)).iter().map(describe).collect()
}

/// Revisions count microseconds of the ring's time.
fn describe_loss(range: &KeyRange, LostPast { kept_to, base }: LostPast) -> String {
    let keys = abridge::range(range);
    if kept_to == Timestamp::ZERO {
        return format!("{keys}: EVERYTHING but what was written after revision {}", base.0);
    }
    let seconds = (base.0 - kept_to.0) as f64 / 1e6;
    format!("{keys}: up to {seconds:.1} s of writes, between the revisions {} and {}", kept_to.0, base.0)
}

fn former_members(topology: &Topology, gone: &[&KeyRange]) -> Vec<String> {
    let is_gone = |copy: &FormerCopy| gone.iter().any(|range| range.overlaps(&copy.range));
    let nodes = topology.nodes.iter().filter(|node| node.former_copies.iter().any(is_gone));
    nodes.map(|node| name(&node.peer, &node.location)).collect()
}

fn silent_nodes(topology: &Topology, forecast: &Forecast, stuck: &[&Segment]) -> Vec<String> {
    let mut needed_by = BTreeMap::<NodeId, usize>::new();
    for segment in stuck {
        let others = segment.missing_holders.iter().chain(&segment.missing_witnesses).copied();
        for peer in BTreeSet::from_iter(segment.missing().chain(others)) {
            *needed_by.entry(peer.id).or_default() += 1;
        }
    }
    let describe = |(peer, location): &(Peer, Location)| {
        let remark = match needed_by.get(&peer.id) {
            Some(&count) => format!(", is needed by {}", segments(count)),
            None if topology.nodes.iter().any(|node| node.peer.id == peer.id) => {
                ", answered when this command began, but its peers do not reach it".to_owned()
            }
            None => String::new(),
        };
        name(peer, location) + &remark
    };
    let mut lines = Vec::from_iter(forecast.silent.iter().map(describe));
    lines.sort();
    lines
}

fn describe<'a>(ranges: impl IntoIterator<Item = &'a KeyRange>) -> Vec<String> {
    abridge::combine_neighbours(ranges).iter().map(abridge::range).collect()
}

fn segments(count: usize) -> String {
    if count == 1 { "1 segment".to_owned() } else { format!("{count} segments") }
}

fn paragraph(heading: &str, lines: Vec<String>) -> String {
    if lines.is_empty() { String::new() } else { format!("{heading}\n  {}\n\n", lines.join("\n  ")) }
}

fn stakes(loss: Option<LossKind>, distrust: Option<Distrust>, segment: Option<&Segment>) -> &'static str {
    let is = |test: fn(&Segment) -> bool| segment.is_some_and(test);
    let is_older = distrust == Some(Distrust::OlderThanSeat) && !is(|it| it.is_outdated);
    if is(|it| it.is_refuted) || distrust == Some(Distrust::Objection) || is_older {
        "Witnesses know of later copies of its members' disks. A LATER GROUP MAY BE SERVING THESE KEYS."
    } else if is(|it| it.is_outdated) {
        "Most of the disks are older than their seats, or are copies. ACKNOWLEDGED WRITES MAY BE LOST, and transactions left in part."
    } else if distrust == Some(Distrust::Copied) {
        "Some members run on copied folders. Unless those were only moved, ACKNOWLEDGED WRITES MAY BE LOST."
    } else if loss.is_some() && is(|it| !it.members.iter().any(|member| member.status.has_caught_up())) {
        "No reachable member has ever caught up. ANY OF THESE KEYS MAY BE LOST."
    } else if loss.is_some() {
        "Only a minority has the data. ACKNOWLEDGED WRITES MAY BE LOST, and transactions left in part."
    } else if is(|it| it.missing().next().is_none() && !it.missing_witnesses.is_empty()) {
        "Its members are waiting for witnesses. Nothing is lost, unless they were replaced and have come back on old disks."
    } else {
        "A majority still has the data. Nothing is lost, unless one of those disks is an old copy."
    }
}

#[cfg(test)]
pub mod tests {
    use torc_protocol::report::SeatReport;
    use torc_topology::fixtures::{node, seat, thin_seat, topology};

    use super::*;

    pub fn forecast(signers: &[u16], silent: &[u16], losses: Vec<Loss>) -> Forecast {
        let [signers, silent] = [signers, silent]
            .map(|numbers| numbers.iter().map(|&at| node(at, [])).map(|it| (it.peer, it.location)).collect());
        let (earlier_losses, is_sealed, exceeds_consent) = Default::default();
        let (stuck, clock) = (vec![KeyRange::ALL], Timestamp(3_600_000_007));
        Forecast { signers, silent, losses, earlier_losses, clock, stuck, is_sealed, exceeds_consent }
    }

    #[test]
    fn says_up_to_which_moment_writes_are_kept_and_of_which_keys() {
        let range = KeyRange::new("c", "d");
        let loss = Loss { range, kind: LossKind::RecentWrites, kept_to: Timestamp(7), distrust: None };
        let text =
            of(&topology([node(1, [seat("", "", 1, [1, 2, 3])])]), &forecast(&[1], &[2, 3], vec![loss]));
        assert!(
            text.contains(r#""c" up to "d": every write is kept up to revision 7, which was 1h ago"#),
            "{text}"
        );
    }

    #[test]
    fn names_each_missing_machine_once_and_neighbouring_segments_as_one_range() {
        let seats = [seat("", "g", 1, [1, 2, 3]), seat("g", "m", 1, [1, 2, 3]), seat("m", "t", 1, [1, 2, 4])];
        let mut losses = Vec::from(seats.clone().map(|it| Loss {
            range: it.range,
            kind: LossKind::RecentWrites,
            kept_to: Default::default(),
            distrust: None,
        }));
        losses.push(Loss {
            range: seat("t", "", 1, [2, 3, 4]).range,
            kind: LossKind::Everything,
            kept_to: Default::default(),
            distrust: None,
        });
        let text = of(&topology([node(1, seats)]), &forecast(&[1], &[2, 3, 4], losses));
        assert_eq!(
            ["host-2", "host-3", "host-4"].map(|host| text.matches(host).count()),
            [1, 1, 1],
            "{text}"
        );
        assert!(text.contains("127.0.0.2:2, is needed by 3 segments"), "{text}");
        assert!(text.contains("in part.\n  the keys before \"t\"\n"), "{text}");
        assert!(text.contains("in part:\n  the keys from \"t\" on\n\nCounters"), "{text}");
    }

    #[test]
    fn promises_no_loss_only_if_the_plan_has_none() {
        let restarted = |number| node(number, [SeatReport { voting: false, ..seat("", "", 1, [1, 2, 3]) }]);
        let text = |losses| of(&topology([1, 2].map(restarted)), &forecast(&[1, 2], &[3], losses));
        assert!(text(Vec::new()).contains("Nothing is lost") && !text(Vec::new()).contains("`next`"));
        let text = text(vec![Loss {
            range: KeyRange::ALL,
            kind: LossKind::RecentWrites,
            kept_to: Default::default(),
            distrust: None,
        }]);
        assert!(text.contains("MAY BE LOST") && !text.contains("Nothing is lost"), "{text}");
        assert!(text.contains("`next` CAN GIVE OUT A NUMBER AGAIN"), "{text}");
    }

    #[test]
    fn says_how_much_is_lost_if_no_holder_reaches_the_base() {
        let text = |kept_to: Option<u64>| {
            let mut nodes = vec![node(3, [thin_seat([1, 2, 3], 2, 6)])];
            if let Some(kept_to) = kept_to {
                let copy = FormerCopy { range: KeyRange::ALL, resolved_ts: Timestamp(kept_to) };
                nodes.push(Report { former_copies: vec![copy], ..node(6, []) });
            }
            let losses = vec![Loss {
                range: KeyRange::ALL,
                kind: LossKind::OlderData,
                kept_to: Default::default(),
                distrust: None,
            }];
            of(&topology(nodes), &forecast(&[3], &[1, 2], losses))
        };
        assert!(text(None).contains("EVERYTHING but"));
        assert!(text(Some(99)).contains("between the revisions 99 and 100"));
    }

    #[test]
    fn misses_a_replaced_node_only_until_its_successor_has_caught_up() {
        let replaced = node(9, []).peer;
        let missing = |successor_is_complete| {
            let restarted = |number| {
                let (relieved, complete) = (vec![(2, replaced)], number != 3 || successor_is_complete);
                node(number, [SeatReport { voting: false, complete, relieved, ..seat("", "", 1, [1, 2, 3]) }])
            };
            Vec::from_iter(topology([1, 2, 3].map(restarted)).segments[0].missing())
        };
        assert_eq!(missing(false), [replaced]);
        assert_eq!(missing(true), []);
    }

    #[test]
    fn misses_the_predecessor_of_an_unreachable_member_and_no_other() {
        let [successor, replaced, unrelated] = [3, 9, 8].map(|number| node(number, []).peer);
        let restarted = |number| {
            let relieved = vec![(0, unrelated), (2, replaced)];
            node(number, [SeatReport { voting: false, relieved, ..seat("", "", 1, [1, 2, 3]) }])
        };
        assert_eq!(
            Vec::from_iter(topology([1, 2].map(restarted)).segments[0].missing()),
            [successor, replaced]
        );
    }
}
