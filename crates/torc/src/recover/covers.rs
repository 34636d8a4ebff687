//! Closes the covers over keys that are about to be recovered.
//!
//! A recovered segment may have forgotten that it lies under a cover. Its writers would then pass the root by, and
//! pages that ask only the root could miss them.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use torc_node::Loss;
use torc_protocol::keys::KeyRange;
use torc_protocol::report::CoverReport;
use torc_topology::{Segment, Topology};

use super::{Args, POLL_INTERVAL, reachable_members};
use crate::caller::Caller;

/// A cover that begins after this has been called does no harm, since it cannot open until the ranges serve again.
pub(super) async fn close_over(caller: &Caller, args: &Args, ranges: Vec<&KeyRange>) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(args.wait_secs.into());
    let mut topology = caller.topology(&args.entrance.endpoint).await?;
    let is_in_the_way = |cover: &&CoverReport| ranges.iter().any(|range| range.overlaps(&cover.range));
    let mut covers: Vec<_> = all_covers(&topology).filter(is_in_the_way).cloned().collect();
    while !covers.is_empty() {
        ensure!(
            Instant::now() < deadline,
            "a cover over these keys could not be closed; no data has been given up there"
        );
        for cover in &covers {
            for member in reachable_members(&topology, roots_of(&topology, cover)) {
                if let Err(error) = caller.declare(&member, &Loss::Covered(cover.range.clone())).await {
                    eprintln!("could not tell {member}: {error}");
                }
            }
        }
        sleep(POLL_INTERVAL).await;
        topology = caller.topology(&args.entrance.endpoint).await?;
        covers.retain(|cover| roots_of(&topology, cover).next().is_some());
    }
    Ok(())
}

/// A root whose segment does not serve is left out. The view that recovers that segment closes its covers.
fn all_covers(topology: &Topology) -> impl Iterator<Item = &CoverReport> {
    topology.segments.iter().filter(|segment| segment.serves()).flat_map(|segment| &segment.covers)
}

fn roots_of<'a>(topology: &'a Topology, cover: &'a CoverReport) -> impl Iterator<Item = &'a Segment> {
    let is_same = |other: &CoverReport| other.range == cover.range && other.since == cover.since;
    topology.segments.iter().filter(move |segment| segment.covers.iter().any(is_same))
}
