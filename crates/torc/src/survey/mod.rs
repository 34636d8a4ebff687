//! A picture of a whole ring, pieced together from its nodes, since none of them has one.
//!
//! The nodes answer at slightly different times, so a change in progress can show as a flaw.

mod caller;
#[cfg(test)]
pub mod fixtures;
mod segments;

use std::collections::BTreeSet;
use std::net::SocketAddr;

use anyhow::{Result, anyhow};
use tokio::task::JoinSet;
use torc_protocol::keys::KeyRange;
use torc_protocol::report::Report;

pub use caller::Caller;
pub use segments::{Member, Segment, Standing};

const CALLS_AT_ONCE: usize = 128;

pub struct Survey {
    /// The nodes that answered, in order of client address.
    pub nodes: Vec<Report>,
    /// The client addresses of nodes that others know of, but that did not answer.
    pub silent: Vec<SocketAddr>,
    /// In key order, and without overlaps.
    pub segments: Vec<Segment>,
    /// Key ranges that none of the nodes holds.
    pub uncovered: Vec<KeyRange>,
}

impl Survey {
    /// Follows contacts from `entrance` until no new ones turn up.
    pub async fn take(caller: &Caller, entrance: SocketAddr) -> Result<Self> {
        let first = caller
            .report(entrance)
            .await
            .map_err(|error| anyhow!("no torc node answers at {entrance}: {}", error.root_cause()))?;
        let charter = first.charter;
        let mut known = BTreeSet::from([first.client_address]);
        let mut newcomers = |report: &Report| -> Vec<_> {
            report
                .contacts
                .iter()
                .map(|contact| contact.client_address)
                .filter(|at| known.insert(*at))
                .collect()
        };

        let mut waiting = newcomers(&first);
        let (mut nodes, mut silent) = (vec![first], Vec::new());
        let mut calls = JoinSet::new();
        loop {
            let room = CALLS_AT_ONCE - calls.len();
            for address in waiting.drain(waiting.len().saturating_sub(room)..) {
                let caller = caller.clone();
                calls.spawn(async move { (address, caller.report(address).await) });
            }
            match calls.join_next().await.transpose()? {
                // An old address may have passed to a node of another ring.
                Some((_, Ok(report))) if report.charter == charter => {
                    waiting.extend(newcomers(&report));
                    nodes.push(report);
                }
                Some((address, _)) => silent.push(address),
                None => return Ok(Self::of(nodes, silent)),
            }
        }
    }

    fn of(mut nodes: Vec<Report>, mut silent: Vec<SocketAddr>) -> Self {
        nodes.sort_by_key(|node| node.client_address);
        silent.sort();
        let (segments, uncovered) = segments::piece_together(&nodes);
        Self { nodes, silent, segments, uncovered }
    }
}
