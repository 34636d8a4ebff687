//! The last step of a restore or an import: clients must not go on from a revision that they had before it.

use anyhow::{Result, anyhow};
use tonic::Status;
use torc_node::backup_calls::Restored;
use torc_protocol::keys::KeyRange;
use torc_tls::Forbidden;

use super::pager::glance;
use super::selection::EVERY_KEY;
use super::store::Store;

/// Cancels the watches of `range`. If the ring has no other keys, and these are not from its own backup, its history so far was
/// that of no client's data. Then it is compacted too.
pub async fn end(ring: &Store, range: &KeyRange, origin: Option<u64>) -> Result<()> {
    let caller = ring.caller().expect("it is a ring");
    let mut call = Restored { range: range.clone(), compacts: origin != Some(ring.ring_id()) };
    for others in EVERY_KEY.without(range) {
        call.compacts = call.compacts && glance(ring, &others).await.is_ok_and(|it| it.keys == 0);
    }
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
