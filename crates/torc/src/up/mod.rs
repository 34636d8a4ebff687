//! `torc up`: a ring of real node processes on this machine, spread over three pretend sites.

mod certificates;
mod layout;
mod process;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::value_parser;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use crate::caller::Caller;
use crate::copy::signals::stop_signal;
use crate::flags;
use layout::Layout;
use process::NodeProcess;

const SEEDS: usize = 5;
const HEALTH_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(
    after_help = "Ctrl-C, SIGTERM or SIGHUP stops every node. The same folder starts the same ring again."
)]
pub struct Args {
    /// How many nodes to run; more than before adds nodes [default: as before, or 9]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// The folder for the nodes' data and logs, and for the lists `endpoints` and `peers`
    #[arg(long, value_name = "DIR", default_value = "torc-data")]
    data: PathBuf,
    /// Clients use the ports P, P+2 ... and peers P+1, P+3 ... [default: as before, or 2379]
    #[arg(long, value_name = "P", value_parser = value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// For a new ring: the copies of each key, 3, 5 or 7
    #[arg(long, value_name = "N", default_value_t = flags::DEFAULT_REPLICAS, value_parser = flags::replicas)]
    replicas: u8,
    // This is the flag of `torc node`, where it is explained.
    /// Have each node declare a live peer dead on this share of probes
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = flags::share)]
    suspect_rate: f64,
    // Gains a local ring that is secured like a real one. It is off because clients then need certificates,
    // and loopback needs none. Turn it on to try clients with TLS. On nine overloaded nodes of a development
    // build, an operation took 321 and 267 µs of CPU with it, and 298 and 260 without. See
    // journal/decisions/certificates.md.
    /// For a new ring: use TLS, with an authority and an admin's certificate in the folder
    #[arg(long)]
    tls: bool,
    /// With --tls: a host name that every node answers to
    #[arg(long, value_name = "HOST", requires = "tls")]
    shared_name: Option<torc_tls::Name>,
    /// Further options for each `torc node`
    #[arg(last = true, value_name = "NODE OPTIONS")]
    node_options: Vec<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let layout = Layout::plan(args.data.clone(), args.nodes, args.base_port)?;
    let replicas = args.replicas;
    ensure!(
        layout.founded || layout.nodes >= replicas.into(),
        "{replicas} replicas need at least {replicas} nodes; raise --nodes or lower --replicas"
    );
    let _claim = layout.claim()?;
    layout.check_ports()?;
    let stop = stop_signal()?;

    let mut nodes = Vec::new();
    let outcome = tokio::select! {
        outcome = supervise(&args, &layout, &mut nodes) => outcome,
        _ = stop => Ok(()),
    };
    process::stop_all(nodes).await;
    outcome.and(layout.withdraw())
}

/// Returns only when there is no ring left to look after.
async fn supervise(args: &Args, layout: &Layout, nodes: &mut Vec<NodeProcess>) -> Result<()> {
    let mut child_ended = signal(SignalKind::child())?;
    let admin = certificates::issue(&args.data, layout, args.tls, args.shared_name.as_ref())?;
    eprintln!("Starting {} nodes in {}", layout.nodes, args.data.display());
    // The ring may have served although an earlier run never got to say so.
    let is_new = !layout.founded && !layout.places().skip(1).any(|place| torc_node::has_data(&place.data));
    for (index, place) in layout.places().enumerate() {
        let flags = node_flags(args, layout, index, is_new);
        if is_new && index == 0 {
            process::found(&place, &flags).await?;
        }
        nodes.push(NodeProcess::spawn(place, &flags)?);
        if !layout.founded && index == 0 {
            wait_until_it_listens(&mut nodes[0]).await?;
        }
    }

    wait_until_healthy(nodes, &Caller::new(&admin)?).await?;
    layout.announce()?;
    let (first, list) = (nodes[0].place.client, layout.endpoints());
    eprintln!("The ring serves at {first}, and at the other addresses in {}", list.display());
    match admin.arguments().join(" ").as_str() {
        "" => eprintln!("See it at http://{first}/ and stop it with Ctrl-C"),
        flags => eprintln!("Clients need {flags}\nStop it with Ctrl-C"),
    }

    while !nodes.is_empty() {
        child_ended.recv().await;
        nodes.retain_mut(|node| node.obituary().inspect(|news| eprintln!("{news}")).is_none());
    }
    bail!("every node has ended")
}

fn node_flags(args: &Args, layout: &Layout, index: usize, is_new: bool) -> Vec<String> {
    let mut flags = vec![format!("--suspect-rate={}", args.suspect_rate)];
    flags.extend_from_slice(&args.node_options);
    if is_new && index == 0 {
        flags.push(format!("--replicas={}", args.replicas));
    } else {
        let others = layout.places().enumerate().filter(|(other, _)| *other != index);
        flags.extend(
            others.take(if is_new { 1 } else { SEEDS }).map(|(_, seed)| format!("--join={}", seed.peer)),
        );
    }
    flags
}

/// A node opens its folder only once it has its ports. Until then, whoever answers there may be of another ring.
async fn wait_until_it_listens(node: &mut NodeProcess) -> Result<()> {
    while !node.has_opened_its_folder() {
        if let Some(news) = node.obituary() {
            bail!(news);
        }
        sleep(HEALTH_INTERVAL / 10).await;
    }
    Ok(())
}

/// A node that ends this early could not start, and the list of endpoints would never be true.
async fn wait_until_healthy(nodes: &mut [NodeProcess], caller: &Caller) -> Result<()> {
    let mut healthy = 0;
    while let Some(next) = nodes.get(healthy) {
        if caller.is_healthy(next.place.client).await {
            healthy += 1;
        } else {
            sleep(HEALTH_INTERVAL).await;
        }
        if let Some(news) = nodes.iter_mut().find_map(NodeProcess::obituary) {
            bail!(news);
        }
    }
    Ok(())
}
