//! The last step of a restore or an import: clients must not go on from a revision that they had before it.

use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::time::timeout;
use tonic::Status;
use torc_node::backup_calls::Restored;
use torc_protocol::keys::KeyRange;
use torc_tls::Forbidden;

use super::pager::glance;
use super::selection::EVERY_KEY;
use super::store::Store;

/// A ring that cannot say so soon has a range without a majority, and is not a new one.
const EMPTY_WITHIN: Duration = Duration::from_secs(20);

/// To be asked before anything is written. The history of an empty ring is that of no client's data.
pub async fn is_empty(ring: &Store) -> bool {
    matches!(timeout(EMPTY_WITHIN, glance(ring, &EVERY_KEY)).await, Ok(Ok(found)) if found.keys == 0)
}

/// Cancels the watches of `range`. If it `compacts`, no read can go on from an earlier revision either.
pub async fn end(ring: &Store, range: &KeyRange, compacts: bool) -> Result<()> {
    let caller = ring.caller().expect("it is a ring");
    let call = Restored { range: range.clone(), compacts };
    let tell = async |node: &str| match caller.end_restore(node, ring.in_era(), &call).await {
        // A node of the last release does not know the call.
        Err(error) if error.is::<Forbidden>() || error.to_string().starts_with("404") => Ok(Err(error)),
        outcome => outcome.map(Ok).map_err(|error| Status::from_error(error.into())),
    };
    let outcome = ring.at_any_node(tell).await.map_err(|failure| {
        anyhow!(
            "the keys are written, but their watchers could not be cancelled, so run it again with --missing-only: {}",
            failure.message()
        )
    })?;
    if let Err(refusal) = outcome {
        eprintln!(
            "warning: restart the clients that watch these keys, since a node has not cancelled their watches: {refusal}"
        );
    }
    Ok(())
}
