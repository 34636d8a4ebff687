//! Chooses the segments of a restore or an import, and has the ring spread those that are still empty.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tonic::Status;
use torc_bench::Progress;
use torc_bulk::{Sizes, presplit, segment_bytes, spread_and_load};
use torc_protocol::keys::KeyRange;
use torc_protocol::presplit::{PlannedSegment, Presplit, Readiness};
use torc_tls::{Connector, Forbidden};
use torc_topology::Topology;

use super::borders::of_segments;
use super::pager::glance;
use super::part::Part;
use super::selection::EVERY_KEY;
use super::store::Store;

/// Less is loaded sooner than it is spread.
const WORTH_SPREADING: u64 = 16 << 20;
const GLANCES_AT_ONCE: usize = 16;
/// For a certificate that may not look at the ring.
const USUAL_REPLICAS: u64 = 5;

pub struct Spreading {
    pub connector: Connector,
    pub topology: Option<Topology>,
}

impl Spreading {
    /// `range` is this machine's `part` of the job. The others are taken to be as large.
    pub fn segments(&self, ring: &Store, range: &KeyRange, sizes: &Sizes, part: Part) -> Vec<PlannedSegment> {
        let job = sizes.bytes_in(range) * part.of as u64;
        if job < WORTH_SPREADING {
            return Vec::new();
        }
        let bytes_per_node = match &self.topology {
            Some(Topology { nodes, segments, .. }) => {
                let replicas =
                    segments.first().map_or(USUAL_REPLICAS, |segment| segment.members.len() as u64);
                (job * replicas + nodes.iter().map(|node| node.bytes).sum::<u64>()) / nodes.len() as u64
            }
            None => job * USUAL_REPLICAS / ring.addresses().len() as u64,
        };
        sizes.segments(range, segment_bytes(bytes_per_node))
    }

    /// Of the ring's segments and the `planned` ones, in order. A range that has just been emptied may still have many.
    pub fn borders(&self, planned: &[PlannedSegment]) -> Vec<Bytes> {
        let present = self.topology.iter().flat_map(|topology| of_segments(topology, &EVERY_KEY));
        let all =
            BTreeSet::from_iter(present.chain(planned.iter().map(|segment| segment.range.start.clone())));
        all.into_iter().map(Bytes::from).collect()
    }

    /// Runs `load` once those of the `segments` that have no keys yet are in place.
    pub async fn before<T>(
        &self,
        ring: &Store,
        segments: Vec<PlannedSegment>,
        load: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let if_empty = async |segment: PlannedSegment| {
            anyhow::Ok((glance(ring, &segment.range).await?.keys == 0).then_some(segment))
        };
        let segments: Vec<_> =
            stream::iter(segments).map(if_empty).buffered(GLANCES_AT_ONCE).try_collect().await?;
        let segments = Vec::from_iter(segments.into_iter().flatten());
        let count = segments.len();
        if count == 0 {
            return load.await;
        }
        let send = async |plan: &Presplit| {
            let ask = async |node: &str| {
                presplit(&self.connector, node, plan).await.map_err(|error| match error.is::<Forbidden>() {
                    true => Status::permission_denied(error.to_string()),
                    false => Status::from_error(error.into()),
                })
            };
            ring.at_any_node(ask).await.map_err(|failure| anyhow!("{}", failure.message()))
        };
        let progress = Progress::new("spread", count as u64);
        let show = move |Readiness { unready, .. }| {
            let ready = count.saturating_sub(unready);
            progress.show(ready as u64, format!("{ready} of {count} segments"));
        };
        spread_and_load(&segments, send, show, async |Readiness { unready, fullest_percent, .. }| {
            if unready > 0 {
                eprintln!(
                    "warning: {unready} segments are not in place, so the load may be slow; see `torc status`"
                );
            }
            if fullest_percent > 100 {
                eprintln!("warning: before compression, a node will need {fullest_percent}% of its room");
            }
            load.await
        })
        .await
    }
}
