//! What the authority tells a running ring: revocations, renewals, and that it is being replaced.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};
use torc_protocol::report::Report;
use torc_tls::{Authority, Certificate, Renewals, Role};
use torc_topology::Topology;

use crate::caller::{self, Caller};

const TIMEOUT: Duration = Duration::from_secs(10);
/// Several times what it takes in a large ring.
const SPREADS_WITHIN: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const PEM: &str = "application/x-pem-file";

pub async fn tell_revocations(authority: &Authority, nodes: &[String]) -> Result<()> {
    let connector = authority.connector()?;
    let tell = async |node: &str| {
        let theirs = connector.get(node, "/revocations").await?;
        let list = authority.catch_up_with(str::from_utf8(&theirs)?)?;
        connector.post(node, "/revocations", PEM, list.pem().into()).await?;
        eprintln!("{node} has stored the list, and passes it on");
        Ok(())
    };
    call_all(nodes, tell).await.map(drop).context("the ring does not know yet")
}

/// The folder may be an old copy, which must not renew whom the ring has revoked.
pub async fn catch_up(mut authority: Authority, nodes: &[String]) -> Result<Authority> {
    let connector = authority.connector()?;
    let ask = async |node: &str| {
        let get = async |path| anyhow::Ok(String::from_utf8(connector.get(node, path).await?.into())?);
        Ok((get("/renewals").await?, get("/revocations").await?))
    };
    for (renewals, revocations) in call_all(nodes, ask).await.context("nothing was changed")? {
        let spread = match authority.farewell_in(&renewals) {
            Some(edition) => await_farewell(&authority, edition, nodes).await,
            None => Ok(()),
        };
        match spread {
            Ok(()) => authority = authority.follow(&renewals)?,
            Err(error) => eprintln!("warning: {error:#}"),
        }
        authority.catch_up_with(&revocations)?;
    }
    Ok(authority)
}

/// Hands in the folder's renewals, and fails unless every node that answers then lasts for `lifetime`, from `since`.
pub async fn renew(
    authority: &Authority,
    nodes: &[String],
    lifetime: Duration,
    since: Instant,
) -> Result<()> {
    let topology = spread(authority, &latest(authority)?, nodes).await?;
    // Certificates and reports both count whole seconds.
    let least = lifetime.saturating_sub(since.elapsed()).as_secs().saturating_sub(2);
    let missed = names_of(&topology, |node| node.vitals.invitation_secs < Some(least));
    ensure!(
        missed.is_empty(),
        "this folder has no record of a good invitation for {missed}; use the latest copy of the folder, or send new invitations"
    );
    Ok(())
}

pub async fn begin_replacement(authority: Authority, nodes: &[String]) -> Result<()> {
    let authority = catch_up(authority, nodes).await?.name_successor()?;
    authority.renew(Duration::ZERO)?;
    eprintln!("The folder has a new authority beside the old one, so copy the folder again.");
    let topology = spread(&authority, &latest(&authority)?, nodes).await;
    let topology = topology.context("the replacement has begun in the folder; run this again")?;
    eprintln!("The ring trusts both. Certify each client again, and then run this with --finish.");
    obstacles(&authority, &topology)?.iter().for_each(|obstacle| eprintln!("  {obstacle}"));
    Ok(())
}

pub async fn finish_replacement(authority: Authority, nodes: &[String], is_forced: bool) -> Result<()> {
    ensure!(is_being_replaced(&authority), "no replacement is under way; begin one without --finish");
    let mut authority = catch_up(authority, nodes).await?;
    if is_being_replaced(&authority) {
        if !is_forced {
            let obstacles = obstacles(&authority, &Caller(authority.connector()?).topology(nodes).await?)?;
            ensure!(
                obstacles.is_empty(),
                "the old authority still counts, since these may be shut out without it:\n  {}\nGive --force to finish all the same.",
                obstacles.join("\n  ")
            );
        }
        let farewell = authority.farewell()?;
        hand_in(&authority, &farewell, nodes).await?;
        await_farewell(&authority, farewell.edition, nodes).await?;
        authority = authority.follow(&farewell.pem)?;
    }
    eprintln!(
        "Only the new authority, {}, counts now. Copy the folder again.",
        authority.authorities.names()[0]
    );
    Ok(())
}

/// The folder must not forget the old authority before this. It could no longer reach a node that has not heard.
async fn await_farewell(authority: &Authority, edition: u64, nodes: &[String]) -> Result<()> {
    let heard = async {
        let topology = await_edition(authority, edition, nodes).await?;
        ensure!(
            topology.nodes.len() > silent(authority, &topology)?.len(),
            "half of the nodes do not answer; bring them back, or revoke those that are gone for good"
        );
        Ok(())
    };
    heard.await.context("the old authority may still count; run `replace --finish` again, at any node")
}

fn is_being_replaced(authority: &Authority) -> bool {
    authority.authorities.names().len() > 1
}

/// Who may still need the old authority.
fn obstacles(authority: &Authority, topology: &Topology) -> Result<Vec<String>> {
    let (names, revocations) = (authority.authorities.names(), authority.revocations()?);
    let (old, new) = (&names[0], &names[1]);
    let mut clients = authority.issued()?;
    clients.retain(|it| it.role != Role::Node && !it.time_left().is_zero() && !revocations.contains(it));
    let certified_by = |by: &String| {
        let name = |it: &Certificate| (it.authority == *by).then(|| it.name.to_string());
        BTreeSet::from_iter(clients.iter().filter_map(name))
    };
    let behind = Vec::from_iter(certified_by(old).difference(&certified_by(new)).cloned()).join(", ");
    let kinds = [
        ("Clients to certify again, or to revoke", behind),
        (
            "Nodes and gateways whose invitation, or --plain-cert, is of the old authority",
            names_of(topology, |node| node.vitals.authority.as_ref() != Some(new)),
        ),
        (
            "Nodes that do not answer, and may not have heard of the new authority",
            silent(authority, topology)?.join(", "),
        ),
    ];
    let kinds = kinds.into_iter().filter(|(_, names)| !names.is_empty());
    Ok(kinds.map(|(kind, names)| format!("{kind}: {names}")).collect())
}

fn latest(authority: &Authority) -> Result<Renewals> {
    authority.renewals()?.context("the renewals have vanished from the folder")
}

async fn spread(authority: &Authority, renewals: &Renewals, nodes: &[String]) -> Result<Topology> {
    hand_in(authority, renewals, nodes).await?;
    await_edition(authority, renewals.edition, nodes).await
}

async fn hand_in(authority: &Authority, renewals: &Renewals, nodes: &[String]) -> Result<()> {
    let (connector, revocations) = (authority.connector()?, authority.revocations()?);
    let tell = async |node: &str| {
        // The list may be signed by an authority that only the renewals tell of.
        connector.post(node, "/renewals", PEM, renewals.pem.clone().into()).await?;
        connector.post(node, "/revocations", PEM, revocations.pem().into()).await
    };
    call_all(nodes, tell).await.map(drop).context("the ring may not know yet")
}

/// Returns once every node and gateway that answers has these renewals, or later ones.
async fn await_edition(authority: &Authority, edition: u64, nodes: &[String]) -> Result<Topology> {
    let (caller, started) = (Caller(authority.connector()?), Instant::now());
    loop {
        let topology = caller.topology(nodes).await?;
        let behind = names_of(&topology, |node| node.vitals.renewals_edition < edition);
        if behind.is_empty() {
            eprintln!(
                "All {} nodes and gateways that answer have heard.",
                topology.nodes_and_gateways().count()
            );
            let silent = silent(authority, &topology)?.join(", ");
            if !silent.is_empty() {
                eprintln!("These do not answer, and hear when they are back: {silent}");
            }
            return Ok(topology);
        }
        ensure!(
            started.elapsed() < SPREADS_WITHIN,
            "the ring goes on spreading it, but {behind} have not heard yet"
        );
        sleep(LOOK_EVERY).await;
    }
}

fn names_of(topology: &Topology, is_meant: impl Fn(&Report) -> bool) -> String {
    let meant = topology.nodes_and_gateways().filter(|node| is_meant(node));
    Vec::from_iter(meant.map(|node| format!("{} ({})", node.location.host, node.client_address))).join(", ")
}

/// Without those whose host is named like an invitation that has been revoked, since they will not be back.
fn silent(authority: &Authority, topology: &Topology) -> Result<Vec<String>> {
    let (issued, revocations) = (authority.issued()?, authority.revocations()?);
    let is_revoked = |host: &str| {
        let mut its =
            issued.iter().filter(|it| it.role == Role::Node && it.name.to_string() == host).peekable();
        its.peek().is_some() && its.all(|it| revocations.contains(it))
    };
    let awaited = topology.silent.iter().filter(|node| !is_revoked(&node.location.host));
    let names = awaited.map(|node| format!("{} ({})", node.location.host, node.client_address));
    Ok(names.collect())
}

/// One is enough, but any of them may be cut off from the ring.
async fn call_all<T>(nodes: &[String], call: impl AsyncFn(&str) -> Result<T>) -> Result<Vec<T>> {
    let (mut answers, mut failures) = (Vec::new(), Vec::new());
    for node in nodes {
        match timeout(TIMEOUT, call(node)).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(answer) => answers.push(answer),
            Err(failure) => {
                let why = torc_tls::explain_refusal(&failure).map(|why| format!(", since {why}"));
                failures
                    .push(failure.context(format!("the call to {node} failed{}", why.unwrap_or_default())));
            }
        }
    }
    if answers.is_empty() {
        return Err(caller::all_of(failures));
    }
    failures.iter().for_each(|failure| eprintln!("warning: {failure:#}"));
    Ok(answers)
}
