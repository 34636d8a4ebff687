//! Certificates that are about to expire. Invitations that were made together expire together, which can stop a whole ring.

use std::collections::HashSet;

use torc_protocol::report::{Report, Vitals};

use crate::concern::{NODES_NAMED, name_some};
use crate::{Concern, Segment, Severity, Topology};

const DAY: u64 = 24 * 3600;
/// From then on a node warns in its own log.
const NOTICE_SECS: u64 = 30 * DAY;
/// The alert has the same limit.
const URGENT_SECS: u64 = 14 * DAY;

impl Topology {
    /// The ring replaces a few such nodes as it does dead ones, but nobody can stand in for a gateway.
    pub(crate) fn expiring_invitations(&self) -> Option<Concern> {
        let expiring = self.expiring(|vitals| vitals.invitation_secs);
        let (soonest, _) = *expiring.first()?;

        let urgent = || expiring.iter().filter(|(secs, _)| *secs < URGENT_SECS).map(|(_, node)| node);
        let lost = HashSet::<_>::from_iter(urgent().map(|node| node.peer.id));
        let left = self.nodes.iter().filter(|node| !lost.contains(&node.peer.id)).count();
        let stops = |it: &Segment| it.serves() && it.needs(|member| lost.contains(&member.peer.id));
        let stays_short = |it: &Segment| left < it.members.len().min(self.nodes.len());
        let (severity, consequence) = if self.segments.iter().any(stops) {
            (Severity::NeedsPerson, " Without those nodes, some keys have no majority.")
        } else if self.segments.iter().any(stays_short) {
            (Severity::NeedsPerson, " Too few nodes are left to replace them.")
        } else if urgent().any(|node| node.is_gateway) {
            (Severity::NeedsPerson, " A gateway then serves its clients no more.")
        } else {
            (Severity::Notice, "")
        };
        let text = format!(
            "The invitations of {} expire soon, the first in {}.{consequence} Renew them with `torc authority renew`.",
            names_of(&expiring),
            in_words(soonest)
        );
        Some(Concern { severity, text })
    }

    pub(crate) fn expiring_plain_certificates(&self) -> Option<Concern> {
        let expiring = self.expiring(|vitals| vitals.plain_certificate_secs);
        let (soonest, _) = *expiring.first()?;
        let when = if soonest == 0 {
            "has expired or been revoked".into()
        } else {
            format!("expires in {}", in_words(soonest))
        };
        let text = format!(
            "Plain clients need a new --plain-cert at {}, since the first {when}. Make one with `torc authority certify`.",
            names_of(&expiring)
        );
        Some(Concern {
            severity: if soonest < URGENT_SECS { Severity::NeedsPerson } else { Severity::Notice },
            text,
        })
    }

    /// With the seconds that are left, the soonest first.
    fn expiring(&self, secs_of: fn(&Vitals) -> Option<u64>) -> Vec<(u64, &Report)> {
        let with_time = self.nodes_and_gateways().filter_map(|node| Some((secs_of(&node.vitals)?, node)));
        let mut expiring = Vec::from_iter(with_time.filter(|(secs, _)| *secs < NOTICE_SECS));
        expiring.sort_by_key(|(secs, _)| *secs);
        expiring
    }
}

fn names_of(expiring: &[(u64, &Report)]) -> String {
    let names = expiring.iter().map(|(_, node)| format!("{} ({})", node.location.host, node.client_address));
    name_some(names.collect(), NODES_NAMED)
}

fn in_words(secs: u64) -> String {
    let units = [(DAY, "days"), (3600, "hours"), (60, "minutes")];
    let (length, unit) = units.into_iter().find(|(length, _)| secs >= 2 * length).unwrap_or((1, "seconds"));
    format!("{} {unit}", secs / length)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{node, seat, topology};

    /// The first three nodes are members, the fourth is a spare, and the fifth is a gateway.
    fn verdict_on(days_left: &[u64]) -> (Severity, String) {
        let nodes = (1..).zip(days_left).map(|(number, days)| {
            let mut node = node(number, Vec::from_iter((number <= 3).then(|| seat("", "", 1, [1, 2, 3]))));
            (node.vitals.invitation_secs, node.is_gateway) = (Some(days * DAY), number == 5);
            node
        });
        let verdict = topology(Vec::from_iter(nodes)).verdict();
        (verdict.severity, verdict.concerns.into_iter().map(|concern| concern.text).collect())
    }

    #[test]
    fn a_person_is_needed_two_weeks_before_invitations_expire_that_the_ring_cannot_do_without() {
        assert_eq!(verdict_on(&[300; 5]), (Severity::Well, String::new()));
        assert_eq!(verdict_on(&[20; 5]).0, Severity::Notice);
        assert_eq!(verdict_on(&[1, 300, 300, 300]).0, Severity::Notice);
        assert_eq!(verdict_on(&[1, 300, 300]).0, Severity::NeedsPerson);
        assert_eq!(verdict_on(&[300, 300, 300, 300, 1]).0, Severity::NeedsPerson);
        let (severity, text) = verdict_on(&[13, 3, 300, 300]);
        assert_eq!(severity, Severity::NeedsPerson);
        assert!(
            text.contains("host-2 (127.0.0.1:2), host-1 (127.0.0.1:1) expire soon, the first in 3 days"),
            "{text}"
        );
    }
}
