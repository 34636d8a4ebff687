//! When a busy sequencer hands its office to a better host, by the measure of `hosts.rs`.

use super::balancer::Balancer;
use super::hosts::Hosting;
use crate::placement::candidates::Candidates;
use crate::quorum::Context;
use crate::wire::NodeDescriptor;

/// In units of light work: a sequencer that gives so many stamps a second is busy.
const BUSY_STAMPING: u64 = 5;
/// In probe intervals. Each change of the sequencer delays some readers, and the next one may be starved too.
const LEAST_TENURE: u32 = 10;
const STARVED_TENURE: u32 = 60;
/// What a starved sequencer's handicap is multiplied by, so that an equal node relieves it.
const STARVED: f64 = 1.3;

impl Balancer {
    /// The node to which this one should hand the sequencer's office. It is at the same site, which is the most central.
    pub fn next_sequencer<'a>(
        &self,
        cx: &Context,
        candidates: &Candidates<'a>,
    ) -> Option<&'a NodeDescriptor> {
        let (io, me) = (&cx.io, &*candidates.me);
        let tenure = io.now - io.appointments.changed_at;
        if io.appointments.sequencer() != Some(io.me)
            || tenure < io.tuning.probe_interval * LEAST_TENURE
            || self.stamping < (BUSY_STAMPING * io.tuning.light_work) as f64
        {
            return None;
        }
        let is_starved = cx.flow.checkup.is_starved() && tenure > io.tuning.probe_interval * STARVED_TENURE;
        let hosting = Hosting { scale: candidates.scale, needs_whole_node: true };
        let handicap = hosting.handicap_of_host(me, 0) * if is_starved { STARVED } else { 1.0 };
        let neighbours = candidates.steady().map(|node| &**node).filter(|node| {
            node.location.site == me.location.site
                && !node.is_weak()
                && (!is_starved || node.terms.delay_micros < me.terms.delay_micros / 2)
        });
        hosting.relief(cx, handicap, neighbours)
    }
}
