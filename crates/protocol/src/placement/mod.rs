//! Decides who should hold which seat: keeps each group at full strength, spread over sites and hosts, and balanced.

pub(crate) mod absences;
mod balance;
mod candidates;
mod group;
mod offer_pace;
mod steward;
mod thin_seats;

pub(crate) use balance::alignment::alignment;
pub(crate) use balance::backlog::plan_for_backlog;
pub(crate) use balance::balancer::Balancer;
pub(crate) use balance::scale::Scale;
pub(crate) use candidates::Candidates;
pub(crate) use group::Group;
pub(crate) use offer_pace::OfferPace;
pub(crate) use steward::is_steward;
