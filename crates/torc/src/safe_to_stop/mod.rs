//! `torc safe-to-stop`: whether every segment that counts on a node has all of its replicas, so that the
//! node's absence leaves none of them more than one short.
//!
//! A member that is cut off still answers the operator, and says that it votes. So each member must also have heard from all
//! the others since the question was asked.
//!
//! Several nodes may be stopped together if no segment counts on two of them.
//!
//! It does not ask for the whole ring to be well, since a large one is always mending somewhere.

mod claims;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep_until};
use torc_node::STOP_CLAIM_LASTS;
use torc_protocol::formats::WIRE;
use torc_protocol::identity::NodeId;
use torc_protocol::report::Report;
use torc_topology::{ReplicaStatus, Topology, abridge};

use crate::caller::Caller;
use crate::flags::{self, Entrance};
pub use claims::Claims;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Each look asks every node, and all the donors of a ring may be waiting at once.
const LONGEST_POLL_INTERVAL: Duration = Duration::from_secs(30);
/// A quiescent segment sends a heartbeat only every two seconds.
const HEARTBEAT_WAIT_SECS: u64 = 5;

#[derive(clap::Args)]
#[command(mut_arg("endpoint", |it| it.help("The client addresses of the nodes that are to be stopped together")))]
pub struct Args {
    #[command(flatten)]
    entrance: Entrance,
    /// Ask through these other nodes, for one whose client port cannot be reached. --endpoint then has the addresses
    /// that `torc status` shows
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = flags::endpoint)]
    via: Vec<String>,
    // Lets a script wait for its turn. It is off so that a person gets a prompt answer. Set it in a rolling
    // restart. The gain was not measured. No journal entry is about this flag; journal/decisions/rolling-restarts.md is
    // about the command.
    /// How long to wait for it to become safe
    #[arg(long, value_name = "N", default_value_t = 0)]
    wait_secs: u32,
    /// Only ask. Otherwise a yes makes the node's neighbours wait until it has restarted, for a minute at most
    #[arg(long)]
    dry_run: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let caller = Caller::new(&args.entrance.certificates)?;
    let began = Instant::now();
    let deadline = began + Duration::from_secs(args.wait_secs.into());
    while let Err(obstacle) = check(&caller, &args).await {
        if Instant::now() >= deadline {
            return Err(obstacle.context("it is not safe"));
        }
        // Two who have given way to each other must not meet again.
        let pause = (began.elapsed() / 10).clamp(POLL_INTERVAL, LONGEST_POLL_INTERVAL);
        sleep_until(deadline.min(Instant::now() + pause.mul_f64(0.5 + fastrand::f64()))).await;
    }
    match &args.entrance.endpoint[..] {
        [node] => println!("{node} may be stopped: its segments have all their replicas."),
        nodes => {
            println!("{} may be stopped: no segment would be more than one replica short.", nodes.join(", "))
        }
    }
    if !args.dry_run {
        eprintln!("Do so within {} seconds, or ask again.", STOP_CLAIM_LASTS.as_secs());
    }
    Ok(())
}

async fn check(caller: &Caller, args: &Args) -> Result<()> {
    let (endpoints, via) = (&args.entrance.endpoint, &args.via);
    let asked = Instant::now();
    let (stopping, entrances) = if via.is_empty() {
        let reports = try_join_all(endpoints.iter().map(|endpoint| caller.report_at(endpoint))).await;
        let reports =
            reports.context("cannot ask the node; if only its peers can reach it, name one with --via")?;
        // Whoever names no endpoint means this machine's node, and a gateway beside it may have the usual port.
        ensure!(
            !(endpoints == &[flags::USUAL_ENDPOINT] && reports[0].is_gateway),
            "{} is a gateway, for which the ring never waits; give the node's client address with --endpoint",
            endpoints[0]
        );
        (Vec::from_iter(reports.iter().map(|report| report.peer.id)), endpoints)
    } else {
        let topology = caller.topology(via).await?;
        (endpoints.iter().map(|endpoint| node_at(&topology, endpoint)).collect::<Result<_>>()?, via)
    };
    let look = async || judge(&caller.topology(entrances).await?, &stopping);
    let topology = caller.topology(entrances).await?;
    judge(&topology, &stopping)?;
    let claims = Claims::new(caller, &topology, &stopping);
    // Those who wait make no claim, or they would keep each other waiting.
    claims.ensure_no_rival().await?;
    if args.dry_run {
        return await_heartbeats(asked, look).await;
    }
    let question = fastrand::u64(..);
    let take_turn = async {
        let claimed = Instant::now();
        claims.make(question).await?;
        // Until the claim was made, the node could still get new neighbours.
        let topology = caller.topology(entrances).await?;
        judge(&topology, &stopping)?;
        Claims::new(caller, &topology, &stopping).ensure_no_rival().await?;
        // A neighbour's claim also ends when it restarts, so the ring is judged afterwards.
        await_heartbeats(asked, look).await?;
        // The time to stop counts from the answer.
        claims.make(question).await?;
        ensure!(
            claimed.elapsed() < STOP_CLAIM_LASTS,
            "the question has taken so long that its turn has lapsed"
        );
        Ok(())
    };
    let outcome = take_turn.await;
    if outcome.is_err() {
        claims.withdraw(question).await;
    }
    outcome
}

/// Nodes behind different routers may have the same private client address, but never the same peer address.
fn node_at(topology: &Topology, address: &str) -> Result<NodeId> {
    let has_it = |node: &&Report| {
        [node.client_address, node.peer.address].iter().any(|its| its.to_string() == address)
    };
    match Vec::from_iter(topology.nodes_and_gateways().filter(has_it))[..] {
        [node] => Ok(node.peer.id),
        [] => bail!("no node that answers has the address {address}; `torc status` lists them"),
        _ => bail!("several nodes have the address {address}; give the peer address in its place"),
    }
}

/// Takes a `look` every second, until the silence that it finds is shorter than the time since the question was `asked`.
async fn await_heartbeats(asked: Instant, mut look: impl AsyncFnMut() -> Result<u64>) -> Result<()> {
    for secs in 0..=HEARTBEAT_WAIT_SECS {
        sleep_until(asked + Duration::from_secs(secs)).await;
        if look().await? < secs {
            return Ok(());
        }
    }
    bail!("some members of its segments have not heard from each other for {HEARTBEAT_WAIT_SECS} seconds")
}

/// Returns the longest silence between two members of the segments concerned, in whole seconds.
fn judge(topology: &Topology, stopping: &[NodeId]) -> Result<u64> {
    ensure!(!topology.segments.is_empty(), "the node has not reached its ring");
    let has_answered = |id: &NodeId| topology.nodes_and_gateways().any(|node| node.peer.id == *id);
    ensure!(stopping.iter().all(has_answered), "these nodes are not all in touch with one ring");
    // Whoever has just installed this release is about to restart the node with it.
    ensure!(
        topology.nodes.iter().all(|node| WIRE.agree_with(node.speaks).is_ok()),
        "the ring runs a release that cannot talk with this one, so a node that restarts with this one would be cut off. \
         All nodes must be stopped together, and then started, as the changelog says"
    );
    for node in topology.nodes.iter().filter(|node| stopping.contains(&node.peer.id)) {
        ensure!(
            node.copies.is_empty(),
            "{} is copying replicas in order to take them over",
            node.location.host
        );
    }
    let mut silent_secs = 0;
    for segment in &topology.segments {
        let peers = segment
            .members
            .iter()
            .map(|member| &member.peer)
            .chain(&segment.relieved)
            .chain(&segment.holders);
        let affected: BTreeSet<_> = peers.map(|peer| peer.id).filter(|id| stopping.contains(id)).collect();
        // A node that holds none of it may still be the way between its replicas.
        let is_bridged = segment.voters() >= segment.majority() + affected.len()
            && segment.needs(|member| affected.contains(&member.peer.id));
        ensure!(
            !is_bridged,
            "the other replicas of {} reach each other only through third nodes; `torc status` names the broken links",
            abridge::range(&segment.range)
        );
        if affected.is_empty() {
            continue;
        }
        let voting = segment.voters();
        let full = segment.count(ReplicaStatus::Voting);
        let members = segment.members.len();
        let keys = abridge::range(&segment.range);
        ensure!(
            affected.len() == 1,
            "{} of these nodes hold {keys}; stop them one at a time",
            affected.len()
        );
        ensure!(voting == members, "only {voting} of {members} replicas vote for {keys}");
        ensure!(full == members, "only {full} of {members} voters have a full copy of {keys}");
        // It counts as a voter now, but exits in the end even if nobody takes its seat.
        let is_leaving = |id| topology.nodes.iter().any(|node| node.peer.id == id && node.leaving);
        let mut others =
            segment.members.iter().map(|member| member.peer.id).filter(|id| !affected.contains(id));
        ensure!(!others.any(is_leaving), "another node that holds {keys} is leaving");
        // A full member still votes, but takes no put. It may itself be stopped, since that may be how it gets room.
        let is_full = |id| topology.nodes.iter().any(|node| node.peer.id == id && node.is_full());
        let with_room = segment.members.iter().filter(|member| !is_full(member.peer.id)).count();
        ensure!(
            with_room > segment.majority() || affected.iter().copied().all(is_full),
            "only {with_room} of {members} replicas have room for writes to {keys}"
        );
        let heard = segment.members.iter().map(|member| member.hears).min().unwrap_or(0);
        ensure!(heard == members, "a member hears only {heard} of the {members} replicas of {keys}");
        silent_secs = silent_secs.max(segment.silent_secs);
    }
    Ok(silent_secs)
}

#[cfg(test)]
mod tests {
    use torc_protocol::formats::Versions;
    use torc_protocol::keys::Key;
    use torc_protocol::report::{CopyReport, Purpose, SeatReport};
    use torc_topology::fixtures::{node, seat, thin_seat, topology};

    use super::*;

    #[test]
    fn minds_only_the_segments_that_the_node_holds_or_is_handing_over() {
        let is_safe = |stopping: &[u64]| {
            let whole = || seat("", "m", 1, [1, 2, 6]);
            let short = SeatReport { relieved: vec![(0, node(2, []).peer)], ..seat("m", "", 1, [3, 4, 5]) };
            let nodes =
                [node(1, [whole()]), node(2, [whole()]), node(6, [whole()]), node(3, [short]), node(7, [])];
            judge(&topology(nodes), &Vec::from_iter(stopping.iter().copied().map(NodeId))).is_ok()
        };
        assert_eq!([1, 2, 3].map(|number| is_safe(&[number])), [true, false, false]);
        assert!(is_safe(&[1, 7]) && !is_safe(&[1, 6]) && !is_safe(&[1, 9]));
    }

    #[test]
    fn a_member_that_answers_but_is_cut_off_from_the_others_is_no_replica() {
        let member = |number, healthy| node(number, [SeatReport { healthy, ..seat("", "", 1, [1, 2, 3]) }]);
        let topology = topology([member(1, 2), member(2, 2), member(3, 1)]);
        assert!(judge(&topology, &[NodeId(1)]).unwrap_err().to_string().contains("hears only 1 of the 3"));
    }

    #[test]
    fn no_node_may_restart_alone_into_a_release_that_the_ring_cannot_talk_with() {
        let speaks = Versions { oldest: WIRE.oldest - 1, newest: WIRE.oldest - 1 };
        let member = |number| Report { speaks, ..node(number, [seat("", "", 1, [1, 2, 3])]) };
        let refusal = judge(&topology([1, 2, 3].map(member)), &[NodeId(1)]).unwrap_err();
        assert!(refusal.to_string().contains("stopped together"));
    }

    #[test]
    fn a_member_that_is_leaving_is_no_replica() {
        let member = |number| Report { leaving: number == 3, ..node(number, [seat("", "", 1, [1, 2, 3])]) };
        let topology = topology([1, 2, 3].map(member));
        assert_eq!([1, 3].map(|id| judge(&topology, &[NodeId(id)]).is_ok()), [false, true]);
    }

    #[test]
    fn a_spare_that_is_copying_a_replica_is_about_to_be_a_member() {
        let member = |number| node(number, [seat("", "", 1, [1, 2, 3])]);
        let copies = vec![CopyReport { start: Key::new(), arc: 0, purpose: Purpose::Balance }];
        let topology =
            topology([member(1), member(2), member(3), Report { copies, ..node(4, []) }, node(5, [])]);
        assert_eq!([4, 5].map(|id| judge(&topology, &[NodeId(id)]).is_ok()), [false, true]);
    }

    #[test]
    fn the_last_majority_with_room_is_needed() {
        let member = |number| {
            let max_bytes = (number == 3).then_some(1);
            Report { bytes: 2, max_bytes, ..node(number, [seat("", "", 1, [1, 2, 3])]) }
        };
        let topology = topology([1, 2, 3].map(member));
        assert_eq!([1, 3].map(|id| judge(&topology, &[NodeId(id)]).is_ok()), [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn heartbeats_from_before_the_question_do_not_count() {
        for (is_cut, interval) in [(true, u64::MAX), (false, 1), (false, 2)] {
            let asked = Instant::now();
            let look = async || {
                let silent_secs = vec![0, 0, asked.elapsed().as_secs() % interval];
                let member = |number| {
                    node(
                        number,
                        [SeatReport { silent_secs: silent_secs.clone(), ..seat("", "", 1, [1, 2, 3]) }],
                    )
                };
                judge(&topology([1, 2, 3].map(member)), &[NodeId(1)])
            };
            assert_eq!(await_heartbeats(asked, look).await.is_err(), is_cut);
        }
    }

    #[test]
    fn a_thin_voter_is_no_replica_and_its_holder_is_still_needed() {
        let member = |number| node(number, [thin_seat([1, 2, 3], 2, 6)]);
        let topology = topology([member(1), member(2), member(3), node(6, []), node(7, [])]);
        assert_eq!(
            [1, 3, 6, 7].map(|id| judge(&topology, &[NodeId(id)]).is_ok()),
            [false, false, false, true]
        );
    }
}
