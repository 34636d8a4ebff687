//! `torc retire`: tells nodes from afar to leave the ring, as SIGTERM does, and watches their replicas move.
//!
//! The nodes do the work, so it goes on without the command. The checks here only spare a leave that could not end: a
//! node wipes its folder only once the ring has no need of it, and otherwise stays.

mod choice;
mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use indicatif::HumanBytes;
use tokio::time::{Instant, sleep, timeout};
use torc_node::{NODE_IS_GONE, RetirementOrder};
use torc_protocol::identity::{NodeId, Peer};
use torc_protocol::report::Report;
use torc_tls::Forbidden;
use torc_topology::{Segment, Topology};

use crate::caller::{Caller, ring_of};
use crate::confirm::confirm;
use crate::flags::Entrance;
use crate::safe_to_stop::Claims;
use choice::{Choice, name_of};

const ORDER_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than a node takes to start again if it has had to stay.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// How long the ring may give no picture, or a node may take to come back after a cancellation.
const PATIENCE: Duration = Duration::from_secs(60);
/// Enough to keep a way into the ring, whichever nodes come and go meanwhile.
const MOST_ENTRANCES: usize = 8;

type Ids = BTreeSet<NodeId>;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    choice: Choice,
    /// Have these nodes stay after all, or every node that is being retired if none is named
    #[arg(long, conflicts_with = "yes")]
    cancel: bool,
    /// Do not ask before it begins
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    entrance: Entrance,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(args.cancel || !args.choice.is_empty(), "name the nodes to retire, or give --site");
    let caller = Caller::new(&args.entrance.certificates)?;
    let topology = caller.topology(&args.entrance.endpoint).await?;
    let chosen = args.choice.among(&topology)?;
    let ring = Ring::through_others(caller, &topology, &chosen);
    if args.cancel {
        return cancel(&ring.or_through(args.entrance.endpoint), topology, chosen, &args.choice).await;
    }
    plan::check(&topology, &chosen).context("refused, and nothing was changed")?;
    ensure!(
        !ring.entrances.is_empty(),
        "no node that stays can be reached from here; give --endpoint of one"
    );
    let mut untold = untold_of(&args.choice, &topology, &chosen);
    if !untold.is_empty() {
        println!(
            "These do not answer, so they cannot be told, and stay if they come back: {}.",
            list(&untold)
        );
    }
    let mut now = topology;
    if !nodes(&now, &chosen).all(|node| node.leaving) {
        print!("{}", plan::describe(&now, &chosen));
        confirm("retire", args.yes)?;
        // A person may have taken hours to answer.
        if !args.yes {
            now = ring.look().await?;
            plan::check(&now, &chosen).context("refused, and nothing was changed")?;
            untold.extend(untold_of(&args.choice, &now, &chosen));
        }
    }
    let refusals = ring.order(&now, &chosen, true).await?;
    ensure!(
        refusals.is_empty(),
        "not all have taken the order; run the command again, or cancel the others with --cancel:\n  {}",
        refusals.join("\n  ")
    );
    println!("They are leaving, also if this command is stopped. `torc retire --cancel` has them stay.");
    follow(&ring, chosen, &args.choice).await?;
    ensure!(
        untold.is_empty(),
        "the others have left, but these did not answer, so they were not told, and stay if they come back: {}",
        list(&untold)
    );
    println!("They have left: none of them answers, and the ring no longer needs them.");
    Ok(())
}

/// The names of those that are meant, and that neither have the order nor can be given it.
fn untold_of(choice: &Choice, topology: &Topology, chosen: &Ids) -> BTreeMap<NodeId, String> {
    let silent = choice.silent(topology, chosen).into_iter();
    silent.filter(|(_, it)| !it.is_known_to_leave).map(|(id, it)| (id, it.name)).collect()
}

fn list(names: &BTreeMap<NodeId, String>) -> String {
    Vec::from_iter(names.values().cloned()).join(", ")
}

fn nodes<'a>(topology: &'a Topology, ids: &Ids) -> impl Iterator<Item = &'a Report> {
    topology.nodes.iter().filter(|node| ids.contains(&node.peer.id))
}

/// How many of these nodes it still counts on.
fn stakes_in(segment: &Segment, ids: &Ids) -> usize {
    let members = segment.members.iter().map(|member| &member.peer);
    let needed = members.chain(&segment.holders).chain(&segment.missing_predecessors);
    Ids::from_iter(needed.map(|peer| peer.id)).intersection(ids).count()
}

async fn follow(ring: &Ring, mut chosen: Ids, choice: &Choice) -> Result<()> {
    let (mut last_line, mut has_seemed_done) = (String::new(), false);
    loop {
        let now = ring.look().await?;
        chosen.extend(choice.covered(&now));
        let (leaving, stayed): (Vec<_>, Vec<_>) = nodes(&now, &chosen).partition(|node| node.leaving);
        let stayed_ids = Ids::from_iter(stayed.iter().map(|node| node.peer.id));
        let (replicas, bytes) = plan::load_of(&now, &(&chosen - &stayed_ids));
        let seems_done = leaving.is_empty() && replicas == 0 && now.uncovered.is_empty();
        if seems_done && has_seemed_done {
            ensure!(
                stayed.is_empty(),
                "these are still in the ring, because they were silent, were restarted, were told to stay, or found nobody to take \
                 over: {}. See `torc status`, and run the command again",
                Vec::from_iter(stayed.into_iter().map(name_of)).join(", ")
            );
            return Ok(());
        }
        has_seemed_done = seems_done;
        let line = format!(
            "Nodes still leaving: {} of {}. Replicas still to move: {replicas} ({}).",
            leaving.len(),
            chosen.len(),
            HumanBytes(bytes)
        );
        if line != last_line {
            println!("{line}");
            last_line = line;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// A node ends its leave by starting again, so they are told in rounds that leave each segment a majority.
async fn cancel(ring: &Ring, mut now: Topology, chosen: Ids, choice: &Choice) -> Result<()> {
    let is_meant = |node: &&Report| node.leaving && (chosen.is_empty() || chosen.contains(&node.peer.id));
    let mut waiting = Ids::from_iter(now.nodes.iter().filter(is_meant).map(|node| node.peer.id));
    // One that has left, or has crashed, is no longer leaving. One that is paused or cut off may be.
    let silent = choice.silent(&now, &chosen);
    let outcomes = join_all(silent.values().map(|it| ring.tell(&now, it.peer, false))).await;
    let is_settled =
        |outcome: &Result<()>| outcome.as_ref().err().is_none_or(|it| it.to_string().contains(NODE_IS_GONE));
    let unsettled = silent.values().zip(outcomes).filter(|(_, outcome)| !is_settled(outcome));
    let mut failures = Vec::from_iter(unsettled.map(|(it, _)| {
        let risk =
            if it.is_known_to_leave { "may go on leaving" } else { "if it has been retired, it leaves" };
        format!("{}: it does not answer, and {risk} when it is back", it.name)
    }));
    if waiting.is_empty() && failures.is_empty() {
        println!("No node is leaving now.");
    }
    while !waiting.is_empty() {
        let about_to_stop = Claims::new(&ring.caller, &now, &Vec::from_iter(waiting.clone())).rivals().await;
        let round = plan::may_restart_together(&now, &waiting, &about_to_stop);
        waiting = &waiting - &round;
        let names = Vec::from_iter(nodes(&now, &round).map(|node| (node.peer.id, name_of(node))));
        let refusals = ring.order(&now, &round, false).await?;
        let has_stayed = |now: &Topology, id| now.nodes.iter().any(|it| it.peer.id == id && !it.leaving);
        let told_at = Instant::now();
        loop {
            sleep(POLL_INTERVAL).await;
            now = ring.look().await?;
            let back = round.iter().filter(|&&id| has_stayed(&now, id)).count();
            if back + refusals.len() >= round.len() || told_at.elapsed() > PATIENCE {
                break;
            }
        }
        failures.extend(refusals);
        for (id, name) in names {
            if has_stayed(&now, id) {
                println!("{name} stays.");
            } else if !failures.iter().any(|failure| failure.starts_with(&name)) {
                failures.push(format!("{name}: it has not come back, and may have left already"));
            }
        }
        for gone in &waiting - &nodes(&now, &waiting).map(|node| node.peer.id).collect() {
            waiting.remove(&gone);
            failures.push(format!("{gone:?}: it no longer answers, and may have left already"));
        }
    }
    ensure!(failures.is_empty(), "not every leave was cancelled:\n  {}", failures.join("\n  "));
    Ok(())
}

struct Ring {
    caller: Caller,
    id: Option<u64>,
    entrances: Vec<String>,
}

impl Ring {
    fn through_others(caller: Caller, topology: &Topology, chosen: &Ids) -> Self {
        let first = topology.report_of_entrance();
        let others = std::iter::once(first).chain(&topology.nodes);
        let others = others.filter(|node| !node.leaving && !chosen.contains(&node.peer.id));
        let entrances = others.filter_map(|node| topology.client_port_of(node.peer.id));
        Self { caller, id: ring_of(first), entrances: entrances.take(MOST_ENTRANCES).collect() }
    }

    fn or_through(mut self, endpoints: Vec<String>) -> Self {
        self.entrances.extend(endpoints);
        self
    }

    async fn look(&self) -> Result<Topology> {
        let began = Instant::now();
        loop {
            match self.caller.topology(&self.entrances).await {
                Ok(now) if ring_of(now.report_of_entrance()) == self.id && !now.segments.is_empty() => {
                    return Ok(now);
                }
                _ if began.elapsed() < PATIENCE => sleep(POLL_INTERVAL).await,
                Ok(_) => bail!("the ring is out of reach; nodes that were told to leave go on doing so"),
                Err(error) => return Err(error.context("nodes that were told to leave go on doing so")),
            }
        }
    }

    async fn tell(&self, topology: &Topology, node: Peer, leaves: bool) -> Result<()> {
        let port =
            topology.client_port_of(node.id).or(topology.endpoint.clone()).expect("it has an entrance");
        let path = format!("/retire/{}", node.address);
        let order = serde_json::to_vec(&RetirementOrder { node: node.id, leaves })?;
        timeout(ORDER_TIMEOUT, self.caller.0.post(port, &path, "application/json", order)).await?.map(drop)
    }

    /// Gives a line for each node that has not taken the order.
    async fn order(&self, topology: &Topology, ids: &Ids, leaves: bool) -> Result<Vec<String>> {
        let outcomes =
            join_all(nodes(topology, ids).map(|node| self.tell(topology, node.peer, leaves))).await;
        let mut refusals = Vec::new();
        for (node, outcome) in nodes(topology, ids).zip(outcomes) {
            match outcome {
                Ok(()) => {}
                Err(error) if error.is::<Forbidden>() => return Err(error),
                Err(error) => refusals.push(format!("{}: {error:#}", name_of(node))),
            }
        }
        Ok(refusals)
    }
}
