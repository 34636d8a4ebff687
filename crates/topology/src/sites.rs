//! Each site's nodes and room, and whether the ring could do without it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Serialize;
use torc_protocol::identity::{Location, Peer, folded_site};
use torc_protocol::report::{Report, SeatReport};

use crate::segments::MISSED_HEARTBEATS;
use crate::{Concern, Member, Segment, Severity, Topology};

/// Once a site has used this share of its space, repairs there begin to run out of places to go.
const FULL_SHARE: f64 = 0.85;

#[derive(Debug, Serialize)]
pub struct Site {
    pub name: Arc<str>,
    /// Those that have answered.
    pub nodes: usize,
    pub bytes: u64,
    /// What those nodes can still take, by their quotas and their disks.
    pub room: u64,
    /// The segments that would have no majority of voters without this site, and any that is spelt nearly like it.
    pub segments_that_need_it: usize,
}

impl Topology {
    /// In the order of their names.
    pub fn sites(&self) -> Vec<Site> {
        let mut sites = BTreeMap::new();
        for node in &self.nodes {
            let name = &node.location.site;
            let site = sites.entry(name).or_insert_with(|| Site {
                name: name.clone(),
                nodes: 0,
                bytes: 0,
                room: 0,
                segments_that_need_it: self.segments.iter().filter(|segment| needs(segment, name)).count(),
            });
            site.nodes += 1;
            site.bytes += node.bytes;
            site.room = site.room.saturating_add(node.room_left());
        }
        sites.into_values().collect()
    }
}

fn needs(segment: &Segment, site: &str) -> bool {
    segment.needs(|member: &Member| folded_site(&member.location.site).eq(folded_site(site)))
}

/// The same judgement from what one member knows. Its report counts the voters without naming them, so one that neither
/// votes nor is silent is taken to be at another site.
pub fn needs_own_site(node: &Report, seat: &SeatReport) -> bool {
    let is_here =
        |(_, (_, its)): &(_, &(_, Location))| folded_site(&its.site).eq(folded_site(&node.location.site));
    let may_vote = |(arc, (peer, _)): &(usize, &(Peer, _))| match peer.id == node.peer.id {
        true => seat.voting,
        false => seat.silent_secs.get(*arc).is_none_or(|&secs| secs < MISSED_HEARTBEATS),
    };
    let voters_here = seat.members.iter().enumerate().filter(is_here).filter(may_vote).count();
    seat.healthy.saturating_sub(voters_here) <= seat.members.len() / 2
}

pub(crate) fn concerns(topology: &Topology) -> Vec<Concern> {
    let sites = topology.sites();
    let mut spellings = BTreeMap::<String, Vec<&Site>>::new();
    sites.iter().for_each(|site| spellings.entry(folded_site(&site.name).collect()).or_default().push(site));
    let members = topology.segments.iter().flat_map(|segment| &segment.members);
    let seated = members.map(|member| String::from_iter(folded_site(&member.location.site)));
    let known = BTreeSet::from_iter(seated.chain(spellings.keys().cloned()));
    // A ring at one site makes no claim to survive it.
    let has_several = known.len() > 1;

    let mut concerns = Vec::new();
    let mut say = |severity, text| concerns.push(Concern { severity, text });
    for alike in spellings.values() {
        if alike.len() > 1 {
            let names = Vec::from_iter(alike.iter().map(|site| format!("{:?}", site.name))).join(" and ");
            say(
                Severity::Notice,
                format!(
                    "The sites {names} count as different ones. If they are one place, give their nodes the same --site."
                ),
            );
        }
        let name = &alike[0].name;
        // Those that have no majority even now are a worse concern.
        let needed_by = topology.segments.iter().filter(|it| it.serves() && needs(it, name)).count();
        if has_several && needed_by > 0 {
            let advice =
                if known.len() < 3 { " It takes three sites to survive the loss of any one." } else { "" };
            say(
                Severity::Notice,
                format!(
                    "The ring could not lose the site {name:?}, without which {needed_by} of the {} segments would have no majority.{advice}",
                    topology.segments.len()
                ),
            );
        }
    }
    let percent_if_full = |sites: &[Site]| {
        let used = sites.iter().map(|site| site.bytes as f64).sum::<f64>();
        let share = used / (used + sites.iter().map(|site| site.room as f64).sum::<f64>());
        (share > FULL_SHARE).then_some(share * 100.0)
    };
    let advice = "Add nodes or room, or raise --max-data-gib.";
    if let Some(percent) = percent_if_full(&sites) {
        say(Severity::NeedsPerson, format!("{percent:.0}% of the donated space is used. {advice}"));
        return concerns;
    }
    for site in &sites {
        if let Some(percent) = percent_if_full(std::slice::from_ref(site)) {
            say(
                Severity::Notice,
                format!("The site {:?} has used {percent:.0}% of its space. {advice}", site.name),
            );
        }
    }
    concerns
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{node, seat, topology};

    fn ring_at(sites: [&str; 3]) -> [Report; 3] {
        let mut seat = seat("", "", 1, [1, 2, 3]);
        seat.members.iter_mut().zip(sites).for_each(|((_, location), site)| location.site = site.into());
        [1, 2, 3].map(|number| Report {
            location: seat.members[number - 1].1.clone(),
            ..node(number as u16, [seat.clone()])
        })
    }

    fn said_of(nodes: [Report; 3]) -> String {
        concerns(&topology(nodes)).into_iter().map(|concern| concern.text).collect()
    }

    #[test]
    fn a_site_with_a_majority_is_named_however_it_is_spelt() {
        assert_eq!(said_of(ring_at(["north", "east", "west"])), "");
        assert_eq!(said_of(ring_at(["north"; 3])), "");
        assert!(said_of(ring_at(["north", "north", "west"])).contains(r#"could not lose the site "north""#));
        let said = said_of(ring_at(["north", "No rth", "west"]));
        assert!(
            said.contains(r#""No rth" and "north" count as different"#) && said.contains("could not lose"),
            "{said}"
        );
        assert_ne!(topology(ring_at(["north", "north", "west"])).verdict().severity, Severity::Well);
    }

    #[test]
    fn a_member_that_is_down_or_catching_up_does_not_stand_in_for_a_site() {
        let needed_by = |nodes: &[Report]| {
            Vec::from_iter(topology(nodes).sites().iter().map(|site| site.segments_that_need_it))
        };
        let mut nodes = ring_at(["a", "b", "c"]);
        assert_eq!(needed_by(&nodes), [0, 0, 0]);
        assert_eq!(needed_by(&nodes[..2]), [1, 1]);
        nodes[2].seats[0].voting = false;
        assert_eq!(needed_by(&nodes), [1, 1, 0]);
        assert!(said_of(nodes).starts_with(r#"The ring could not lose the site "a", without which 1 of"#));
    }

    #[test]
    fn one_member_can_tell_that_its_site_is_needed() {
        let is_needed = |sites, healthy, silent_secs: [u64; 3]| {
            let [node, ..] = ring_at(sites);
            needs_own_site(
                &node,
                &SeatReport { healthy, silent_secs: silent_secs.into(), ..node.seats[0].clone() },
            )
        };
        assert!(!is_needed(["a", "b", "c"], 3, [0, 0, 0]));
        assert!(is_needed(["a", "A", "c"], 3, [0, 0, 0]));
        assert!(is_needed(["a", "b", "c"], 2, [0, 0, 20]));
        assert!(is_needed(["a", "b", "c"], 2, [0, 0, 0]));
    }

    #[test]
    fn one_small_site_is_full_although_the_ring_is_nearly_empty() {
        let mut nodes = ring_at(["north", "east", "west"]);
        nodes.iter_mut().for_each(|node| node.bytes = 90);
        nodes[2].max_bytes = Some(100);
        assert_eq!(topology(nodes.clone()).sites()[2].room, 10);
        assert!(said_of(nodes).starts_with(r#"The site "west" has used 90% of its space."#));
    }
}
