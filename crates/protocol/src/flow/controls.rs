//! The state of a node's admission control.

use super::bulk_limiter::BulkLimiter;
use super::checkup::Checkup;
use super::concurrency_limit::ConcurrencyLimit;
use super::load_shedder::LoadShedder;
use super::sickness::Sickness;
use super::stall_breaker::StallBreaker;
use super::wide_limiter::WideLimiter;

#[derive(Default)]
pub(crate) struct Flow {
    pub load_shedder: LoadShedder,
    pub concurrency_limit: ConcurrencyLimit,
    pub stall_breaker: StallBreaker,
    pub bulk_limiter: BulkLimiter,
    pub wide_limiter: WideLimiter,
    pub checkup: Checkup,
    pub sickness: Sickness,
    /// Before a restart, the node takes no new requests and has readers ask other replicas first.
    pub is_stopping: bool,
}
