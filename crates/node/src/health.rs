//! Whether this node can serve, as `/health`, `/readyz` and gRPC's health checks report it.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use torc_etcd_api::Backend;
use torc_protocol::api::{Detail, Operation, Read, Refusal};
use torc_protocol::identity::Peer;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::report::{Report, SeatReport};
use torc_protocol::reserved::escape;

use crate::driver::Handle;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);
const AFTER_SHEDDING: Duration = Duration::from_millis(20);
/// If the usual key takes this long, a few other segments are tried beside it.
const TRY_OTHERS_AFTER: Duration = Duration::from_millis(300);
const OTHER_SEGMENTS: usize = 8;
/// A refused write is the only sign of full replicas elsewhere, and counts for this long.
const NO_SPACE_LASTS: Duration = Duration::from_secs(10);
pub const ANY_KEY: &[u8] = b"health";

/// Healthy means that peers can connect, as far as is known, that the node is not sick, and that a real read has just
/// been served.
pub async fn check_health(node: &Handle) -> Result<(), String> {
    if let Some(reason) = node.transport.call_backs.verdict() {
        return Err(reason);
    }
    if let Some(unfitness) = node.unfitness() {
        return Err(unfitness.to_string());
    }
    let usual = until_admitted(|timeout| try_read(node, ANY_KEY, timeout));
    let (mut usual, mut others) = (pin!(usual), pin!(serves_most_segments(node)));
    let outcome = tokio::select! {
        outcome = &mut usual => if outcome.is_err() && others.await { Ok(()) } else { outcome },
        serves = &mut others => if serves { Ok(()) } else { usual.await },
    };
    outcome.map_err(|refusal| refusal.to_string())
}

/// A full disk of the node's own is not enough for this, since a full minority refuses no write.
pub async fn lacks_space(node: &Handle) -> bool {
    let has_refused = node.meters.refused_for_space.lock().is_some_and(|at| at.elapsed() < NO_SPACE_LASTS);
    has_refused || node.inspect().await.is_some_and(|snapshot| has_full_group(&snapshot.report))
}

fn has_full_group(report: &Report) -> bool {
    let own = report.as_contact();
    let full = Vec::from_iter(report.contacts.iter().chain([&own]).filter(|node| node.is_full));
    let is_full = |(member, _): &&(Peer, _)| full.iter().any(|node| node.peer.id == member.id);
    let is_mostly_full =
        |seat: &SeatReport| 2 * seat.members.iter().filter(is_full).count() > seat.members.len();
    report.seats.iter().any(is_mostly_full)
}

/// One range without a majority must not have a load balancer take every node away.
async fn serves_most_segments(node: &Handle) -> bool {
    sleep(TRY_OTHERS_AFTER).await;
    let borders = fastrand::choose_multiple(node.borders(KeyRange::ALL).await, OTHER_SEGMENTS);
    if borders.len() <= 1 {
        return false;
    }
    let read = |key| read_stored(node, key, HEALTH_TIMEOUT - TRY_OTHERS_AFTER);
    let reads = join_all(borders.into_iter().map(read)).await;
    2 * reads.iter().flatten().count() >= reads.len()
}

/// A node that sheds a share of its reads still serves. If it failed that share of its checks, a load balancer would take
/// nodes away at random, just when the ring needs them all.
async fn until_admitted<F>(mut read: impl FnMut(Duration) -> F) -> Result<(), Refusal>
where
    F: Future<Output = Result<(), Refusal>>,
{
    let began = Instant::now();
    loop {
        match read(HEALTH_TIMEOUT.saturating_sub(began.elapsed())).await {
            Err(Refusal::Overloaded) if began.elapsed() < HEALTH_TIMEOUT * 3 / 4 => {
                sleep(AFTER_SHEDDING).await
            }
            result => return result,
        }
    }
}

/// Takes a client's key.
pub async fn try_read(node: &Handle, key: &[u8], timeout: Duration) -> Result<(), Refusal> {
    read_stored(node, escape(key), timeout).await
}

async fn read_stored(node: &Handle, key: Key, timeout: Duration) -> Result<(), Refusal> {
    let read = Read { detail: Detail::Keys, ..Read::of(KeyRange::single(&key)) };
    node.execute(Operation::Read(read).into(), timeout).await.result.map(drop)
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_serves_a_part_of_its_load_is_healthy_and_one_that_serves_none_is_not() {
        let check = async |refusal, count| {
            let mut refusals = std::iter::repeat_n(refusal, count);
            until_admitted(|_| ready(refusals.next().map_or(Ok(()), Err))).await
        };
        assert_eq!(check(Refusal::Overloaded, 9).await, Ok(()));
        assert_eq!(check(Refusal::Unavailable, 1).await, Err(Refusal::Unavailable));
        let began = Instant::now();
        assert_eq!(check(Refusal::Overloaded, usize::MAX).await, Err(Refusal::Overloaded));
        assert!(began.elapsed() <= HEALTH_TIMEOUT);
    }
}
