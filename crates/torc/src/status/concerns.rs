//! What is wrong with a ring, gravest first, in words that say what to do about it.

use std::collections::{HashMap, HashSet};

use torc_protocol::identity::Location;
use torc_protocol::keys::KeyRange;

use super::abridge;
use crate::survey::{Segment, Standing, Survey};

const RANGES_NAMED: usize = 3;

pub fn concerns(survey: &Survey) -> Vec<String> {
    let Some(charter) = survey.nodes[0].charter else {
        return vec!["This node has not reached its ring yet. Check the addresses in its --join.".into()];
    };
    let (nodes, replicas) = (survey.nodes.len(), usize::from(charter.replicas));
    if survey.segments.is_empty() && survey.silent.is_empty() && nodes < replicas {
        return vec![format!(
            "The ring has {nodes} of the {replicas} nodes that it needs to begin. Start more."
        )];
    }

    // No site should hold a majority, unless there are too few sites to avoid it.
    let sites = survey.nodes.iter().map(|node| &node.location.site).collect::<HashSet<_>>().len();
    let site_limit = replicas.div_ceil(sites).max(replicas / 2);
    let ranges = |flawed: &dyn Fn(&Segment) -> bool| -> Vec<_> {
        survey
            .segments
            .iter()
            .filter(|segment| flawed(segment))
            .map(|segment| segment.range.clone())
            .collect()
    };
    [
        (survey.uncovered.clone(), "No reachable node holds", "Bring their nodes back."),
        (
            ranges(&|segment| !segment.serves()),
            "No majority serves",
            "Bring their nodes back, or see what `torc recover` offers.",
        ),
        (
            ranges(&|segment| segment.serves() && segment.count(Standing::Voting) < replicas),
            "Replicas are missing for",
            "The ring repairs this by itself if it has the nodes; add some if it lasts.",
        ),
        (
            ranges(&|segment| most_sharing(segment, |at| &at.host) > 1),
            "Replicas share a host for",
            "Add nodes on other hosts if it lasts.",
        ),
        (
            ranges(&|segment| most_sharing(segment, |at| &at.site) > site_limit),
            "One site holds too many replicas of",
            "Add nodes at the other sites if it lasts.",
        ),
    ]
    .into_iter()
    .filter(|(ranges, ..)| !ranges.is_empty())
    .map(|(ranges, flaw, advice)| format!("{flaw} the keys in {}. {advice}", name_some(&ranges)))
    .collect()
}

fn most_sharing(segment: &Segment, fate: fn(&Location) -> &str) -> usize {
    let mut counts = HashMap::new();
    for member in &segment.members {
        *counts.entry(fate(&member.location)).or_default() += 1;
    }
    counts.into_values().max().unwrap_or_default()
}

fn name_some(ranges: &[KeyRange]) -> String {
    let named = Vec::from_iter(ranges.iter().take(RANGES_NAMED).map(abridge::range)).join(", ");
    match ranges.len().saturating_sub(RANGES_NAMED) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::survey::fixtures::{node, seat, survey};

    /// The one concern, if any, about a single segment of which only some nodes answer.
    fn concern(members: [u16; 3], answering: &[u16]) -> Option<String> {
        let nodes = answering.iter().map(|&number| node(number, [seat("", "", 1, members)]));
        let mut concerns = concerns(&survey(Vec::from_iter(nodes)));
        assert!(concerns.len() <= 1, "{concerns:?}");
        concerns.pop()
    }

    #[test]
    fn tells_a_sound_segment_from_each_kind_of_flawed_one() {
        assert_eq!(concern([1, 2, 3], &[1, 2, 3]), None);
        assert!(concern([1, 2, 3], &[1, 2]).unwrap().starts_with("Replicas are missing"));
        assert!(concern([1, 2, 3], &[1]).unwrap().starts_with("No majority"));
        assert!(concern([1, 2, 4], &[1, 2, 3, 4]).unwrap().starts_with("One site"));
    }
}
