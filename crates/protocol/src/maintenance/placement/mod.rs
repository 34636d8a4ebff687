//! Keeps each group at full strength, and spread over sites and hosts.

pub(super) mod candidates;
pub(super) mod group;
pub(super) mod seat_offer;
pub(super) mod spread;
pub(super) mod steward;
pub(super) mod thin_seats;
