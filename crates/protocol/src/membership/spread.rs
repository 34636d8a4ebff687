//! Measures how well a group is spread over sites and hosts, which symmetric replication does not see to by itself.

use crate::replica::Replica;
use crate::types::Location;
use crate::wire::{NodeDescriptor, View};

/// How far a group is from a good spread. Sites weigh more than hosts. That no node sits twice in a group is a rule
/// of every view, so it is not counted here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Shortfall {
    /// Replicas at a site beyond as many as the group can afford to lose together.
    pub sites: usize,
    /// Replicas on a host that has one already.
    pub hosts: usize,
}

impl Shortfall {
    pub fn of<'a>(locations: impl Iterator<Item = &'a Location> + Clone, slack: usize) -> Self {
        let mut shortfall = Self::default();
        for (index, location) in locations.clone().enumerate() {
            let earlier = locations.clone().take(index);
            shortfall.sites +=
                usize::from(earlier.clone().filter(|other| other.site == location.site).count() >= slack);
            shortfall.hosts += usize::from(earlier.clone().any(|other| other.host == location.host));
        }
        shortfall
    }

    pub fn of_view(view: &View) -> Self {
        Self::of(view.members.iter().map(|member| &member.location), view.slack())
    }

    /// The shortfall that the group would have with a node at `newcomer` on `arc`.
    pub fn with(view: &View, arc: usize, newcomer: &Location) -> Self {
        let locations = view
            .members
            .iter()
            .enumerate()
            .map(|(seat, member)| if seat == arc { newcomer } else { &member.location });
        Self::of(locations, view.slack())
    }
}

/// Whether a node could have a seat without the group being placed any worse.
pub(crate) fn fits(replica: &Replica, arc: usize, descriptor: &NodeDescriptor) -> bool {
    fits_into(&replica.view, arc, descriptor)
}

pub(crate) fn fits_into(view: &View, arc: usize, descriptor: &NodeDescriptor) -> bool {
    view.arc_of(descriptor.peer.id).is_none()
        && Shortfall::with(view, arc, &descriptor.location) <= Shortfall::of_view(view)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_may_hold_only_what_the_group_can_lose() {
        let shortfall = |places: [(&str, &str); 5]| {
            let locations = places.map(|(site, host)| Location { site: site.into(), host: host.into() });
            Shortfall::of(locations.iter(), 2)
        };
        assert_eq!(
            shortfall([("a", "1"), ("a", "2"), ("b", "3"), ("b", "4"), ("c", "5")]),
            Shortfall::default()
        );
        let crowded_host = shortfall([("a", "1"), ("a", "1"), ("b", "3"), ("b", "3"), ("c", "5")]);
        let crowded_site = shortfall([("a", "1"), ("a", "2"), ("a", "3"), ("b", "4"), ("c", "5")]);
        assert!(Shortfall::default() < crowded_host && crowded_host < crowded_site);
    }
}
