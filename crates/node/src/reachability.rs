//! Finds out whether peers can connect to this node, by asking some of them to try.
//!
//! A node cannot tell by itself. Behind a router or a firewall its own connections work and even carry replies,
//! while every peer that it has not dialled is shut out.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::sleep;
use torc_protocol::report::Report;
use torc_tls::Address;

use crate::addresses::Addresses;
use crate::driver::Handle;
use crate::transport::CallBack;

/// Lets the node meet some peers first.
const FIRST_CHECK_AFTER: Duration = Duration::from_secs(1);
const PAUSE_WHILE_WELL: Duration = Duration::from_secs(10);
const PAUSE_IN_TROUBLE: Duration = Duration::from_secs(2);
/// One peer may be at fault itself, so a verdict takes several.
const WITNESSES: usize = 3;

enum Finding {
    Reached,
    NotReached(String),
    /// None of the peers that were asked gave an answer, for these reasons.
    NoAnswer(Vec<String>),
}

/// Keeps checking. It returns only when the advertised host name has come to point elsewhere, with the new address.
pub async fn watch(node: Handle, addresses: Addresses) -> Option<SocketAddr> {
    sleep(FIRST_CHECK_AFTER).await;
    let mut was_reached = false;
    let mut has_said_it_is_alone = false;
    loop {
        let report = node.inspect().await?.report;
        let own = report.peer.address;
        let is_alone = report.contacts.iter().all(|contact| contact.suspected);
        match check(&node, report, if was_reached { 1 } else { WITNESSES }).await {
            Finding::Reached => {
                if node.transport.call_backs.set_verdict(None).is_some() {
                    tracing::info!("peers can connect to this node now");
                }
                was_reached = true;
                has_said_it_is_alone = false;
                sleep(PAUSE_WHILE_WELL.mul_f64(0.75 + fastrand::f64() / 2.0)).await;
                continue;
            }
            _ if was_reached => {
                was_reached = false;
                continue;
            }
            Finding::NotReached(reason) => {
                if node.transport.call_backs.set_verdict(Some(reason.clone())).is_none() {
                    tracing::warn!("{reason}");
                    // The peers that are asked from now on take note, and `torc status` learns it from them.
                    continue;
                }
            }
            Finding::NoAnswer(reasons) => {
                if is_alone && !reasons.is_empty() && !has_said_it_is_alone {
                    tracing::warn!("cannot reach any other node, and keeps trying: {}", reasons.join("; "));
                    has_said_it_is_alone = true;
                }
            }
        }
        if let Some(address) = new_address(&addresses, own).await {
            return Some(address);
        }
        sleep(PAUSE_IN_TROUBLE).await;
    }
}

async fn check(node: &Handle, report: Report, witnesses: usize) -> Finding {
    let witnesses = choose_witnesses(&report, node.transport.recently_dialled(), witnesses);
    let own = report.peer.address;
    let location = report.location.clone();
    drop(report);
    let asking = witnesses.iter().map(|&witness| node.transport.ask_for_call_back(witness, &location));
    let answers = join_all(asking).await;
    judge(own, witnesses.into_iter().zip(answers).collect())
}

/// Live peers at other sites and hosts come first: those next door may get through where nobody else does.
/// A node that has no live contacts asks those that it has `dialled`, which are its seeds.
fn choose_witnesses(report: &Report, dialled: Vec<SocketAddr>, count: usize) -> Vec<SocketAddr> {
    let mut contacts = Vec::from_iter(&report.contacts);
    fastrand::shuffle(&mut contacts);
    contacts.sort_by_key(|contact| {
        (contact.location.site == report.location.site, contact.location.host == report.location.host)
    });
    let (suspected, live): (Vec<_>, Vec<_>) = contacts.into_iter().partition(|contact| contact.suspected);
    let mut others = dialled;
    others.extend(suspected.iter().map(|contact| contact.peer.address));
    fastrand::shuffle(&mut others);

    let mut witnesses = Vec::new();
    for address in live.iter().map(|contact| contact.peer.address).chain(others) {
        if witnesses.len() < count && address != report.peer.address && !witnesses.contains(&address) {
            witnesses.push(address);
        }
    }
    witnesses
}

fn judge(own: SocketAddr, answers: Vec<(SocketAddr, io::Result<CallBack>)>) -> Finding {
    let mut verdict = None;
    let mut reasons = Vec::new();
    for (witness, answer) in answers {
        match answer {
            Ok(CallBack { failure: None, .. }) => return Finding::Reached,
            Ok(CallBack { failure: Some(failure), seen_from }) => {
                let advice = if seen_from == own.ip() {
                    format!("Open port {} in the firewall, and forward it to this machine", own.port())
                } else {
                    format!(
                        "It sees this node's connections come from {seen_from}. Check --advertise, the forwarding \
                         of the port and the firewall"
                    )
                };
                verdict = Some(format!(
                    "Peers cannot connect to this node at {own}. The node at {witness} tried, and {failure}. {advice}."
                ));
            }
            Err(error) => reasons.push(format!("{witness}: {error}")),
        }
    }
    verdict.map_or(Finding::NoAnswer(reasons), Finding::NotReached)
}

/// Where the advertised host name points, if that is no longer to `own`.
async fn new_address(addresses: &Addresses, own: SocketAddr) -> Option<SocketAddr> {
    let Some(name @ Address::Name { .. }) = &addresses.advertise else { return None };
    let found = addresses.resolve_peer(name).await.ok()?;
    if found.contains(&own) { None } else { Some(found[0]) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_witness_that_gets_through_is_enough_and_a_dead_one_proves_nothing() {
        let own = SocketAddr::from(([192, 168, 1, 5], 2380));
        let seen_from = [203, 0, 113, 5].into();
        let reached = || (own, Ok(CallBack { failure: None, seen_from }));
        let refused = || (own, Ok(CallBack { failure: Some("was refused".into()), seen_from }));
        let dead = || (own, Err(io::ErrorKind::TimedOut.into()));

        assert!(matches!(judge(own, vec![refused(), dead(), reached()]), Finding::Reached));
        assert!(matches!(judge(own, vec![dead(), dead()]), Finding::NoAnswer(_)));
        let Finding::NotReached(reason) = judge(own, vec![refused(), dead()]) else { panic!("no verdict") };
        assert!(reason.contains("come from 203.0.113.5"), "{reason}");
    }
}
