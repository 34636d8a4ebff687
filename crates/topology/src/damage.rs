//! Says when damage on disks is why replicas do not vote, or why nodes have come back empty.

use torc_protocol::keys::KeyRange;
use torc_protocol::report::Report;

use crate::Topology;
use crate::abridge;
use crate::concern::{Concern, NODES_NAMED, Severity, name_some};
use crate::segments::{Member, ReplicaStatus, Segment};

impl Topology {
    pub fn damage(&self) -> Vec<Concern> {
        self.damaged_replicas().into_iter().chain(self.stores_set_aside()).collect()
    }

    fn damaged_replicas(&self) -> Option<Concern> {
        let is_damaged = |node: &&Report| node.seats.iter().any(|seat| !seat.damaged.is_empty());
        let nodes = names(self.nodes.iter().filter(is_damaged))?;
        let holes = Vec::from_iter(self.segments.iter().flat_map(holes_of).cloned());
        let beyond_repair = Vec::from_iter(self.segments.iter().flat_map(beyond_repair));
        Some(if beyond_repair.is_empty() {
            let text = format!(
                "Damage on the disk of {nodes} has destroyed its copy of {}. Those replicas vote again once they have \
                 fetched that from the others.",
                abridge::ranges(&holes)
            );
            Concern { severity: Severity::Mending, text }
        } else {
            let text = format!(
                "Damage on the disks of {nodes} has destroyed most copies of {}. See what \
                 `torc recover` offers.",
                abridge::ranges(&beyond_repair)
            );
            Concern { severity: Severity::NeedsPerson, text }
        })
    }

    fn stores_set_aside(&self) -> Option<Concern> {
        let nodes = names(self.nodes.iter().filter(|node| node.vitals.has_damaged_store))?;
        let is_cause = self.segments.iter().any(|segment| !segment.serves());
        let advice = match is_cause {
            true => "That may be why some keys have no majority.",
            false => "Have the disk checked, and delete the folders named damaged-N.",
        };
        let text = format!(
            "The torc on {nodes} once found its store damaged beyond repair, and rejoined empty. {advice}"
        );
        Some(Concern { severity: Severity::Well, text })
    }
}

fn names<'a>(nodes: impl Iterator<Item = &'a Report>) -> Option<String> {
    let names = Vec::from_iter(nodes.map(|node| format!("{} ({})", node.location.host, node.client_address)));
    (!names.is_empty()).then(|| name_some(names, NODES_NAMED))
}

fn holes_of(segment: &Segment) -> impl Iterator<Item = &KeyRange> {
    segment.members.iter().flat_map(|member| &member.damaged)
}

/// The holes at whose first key the sound copies that are left are too few.
fn beyond_repair(segment: &Segment) -> impl Iterator<Item = KeyRange> {
    let is_lost = |hole: &&KeyRange| {
        let lacks_it = |member: &&Member| {
            member.damaged.iter().any(|it| it.contains(&hole.start))
                || member.status == ReplicaStatus::Unreachable && member.is_gone
        };
        segment.members.len() - segment.members.iter().filter(lacks_it).count() < segment.majority()
    };
    holes_of(segment).filter(is_lost).cloned()
}

#[cfg(test)]
mod tests {
    use torc_protocol::report::SeatReport;

    use super::*;
    use crate::fixtures::{node, seat, topology};

    #[test]
    fn only_damage_to_most_copies_of_one_key_needs_a_person() {
        let severity = |keys: [&str; 2]| {
            let sound = seat("", "", 1, [0, 1, 2]);
            let damaged = |key: &str| SeatReport {
                damaged: vec![KeyRange::single(key.as_bytes())],
                voting: false,
                complete: false,
                ..sound.clone()
            };
            let nodes = [node(0, [damaged(keys[0])]), node(1, [damaged(keys[1])]), node(2, [sound])];
            let verdict = topology(nodes).verdict();
            assert!(verdict.concerns.iter().any(|concern| concern.text.starts_with("Damage on")));
            verdict.severity
        };
        assert_eq!(severity(["a", "b"]), Severity::Mending);
        assert_eq!(severity(["a", "a"]), Severity::NeedsPerson);
    }
}
