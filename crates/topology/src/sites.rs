//! Each site's nodes and room, and whether the ring could do without it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Serialize;
use torc_protocol::identity::folded_site;

use crate::{Concern, Segment, Severity, Topology};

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
    /// The segments that would have no majority without this site, and any that is spelt nearly like it.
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
    let is_elsewhere = |name: &str| !folded_site(name).eq(folded_site(site));
    segment.members.iter().filter(|member| is_elsewhere(&member.location.site)).count() < segment.majority()
}

pub(crate) fn concerns(topology: &Topology) -> Vec<Concern> {
    let sites = topology.sites();
    let mut spellings = BTreeMap::<String, Vec<&Site>>::new();
    sites.iter().for_each(|site| spellings.entry(folded_site(&site.name).collect()).or_default().push(site));
    let members = topology.segments.iter().flat_map(|segment| &segment.members);
    // A ring at one site makes no claim to survive it.
    let has_several = spellings.len() > 1
        || BTreeSet::from_iter(members.map(|member| String::from_iter(folded_site(&member.location.site))))
            .len()
            > 1;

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
        let Site { name, segments_that_need_it: needed_by, .. } = alike[0];
        if has_several && *needed_by > 0 {
            let advice = if spellings.len() < 3 {
                " It takes three sites to survive the loss of any one."
            } else {
                ""
            };
            say(
                Severity::Notice,
                format!(
                    "The ring could not lose the site {name:?}, which has most replicas of {needed_by} of the {} segments.{advice}",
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
    use torc_protocol::report::Report;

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
    fn one_small_site_is_full_although_the_ring_is_nearly_empty() {
        let mut nodes = ring_at(["north", "east", "west"]);
        nodes.iter_mut().for_each(|node| node.bytes = 90);
        nodes[2].max_bytes = Some(100);
        assert_eq!(topology(nodes.clone()).sites()[2].room, 10);
        assert!(said_of(nodes).starts_with(r#"The site "west" has used 90% of its space."#));
    }
}
