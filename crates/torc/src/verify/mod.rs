//! `torc verify`: compares the replicas of every key. The nodes make digests of their own rows, so only those travel.

mod comparison;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::HumanBytes;
use serde_json::{Value, json};
use torc_protocol::digests::KeyDigest;
use torc_protocol::identity::Peer;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::reserved::unescape;
use torc_topology::{Topology, abridge};

use crate::caller::Caller;
use crate::flags::Entrance;
use comparison::{Comparison, Difference, Findings};

const REPLICAS_DIFFER: u8 = 3;

#[derive(clap::Args)]
#[command(
    after_help = "It exits with 0 if the replicas agree, with 3 if some differ, and with 1 if it could not compare a \
                        majority of the replicas of every key, or if a repair has left one out."
)]
pub struct Args {
    #[command(flatten)]
    entrance: Entrance,
    /// How many segments to compare at once. Each keeps its nodes' disks busy
    #[arg(long, value_name = "N", default_value = "16")]
    parallel: NonZeroUsize,
    /// How long to wait for a segment that cannot be compared, before it is left out
    #[arg(long, value_name = "N", default_value_t = 30)]
    wait_secs: u32,
    /// Give each replica the newest version of a key that any other has. A key that only some have counts as present
    #[arg(long)]
    repair: bool,
    /// Print the result as JSON, with keys in base64
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let caller = Caller::new(&args.entrance.certificates)?;
    let topology = caller.topology(&args.entrance.endpoint).await?;
    let ranges = topology.segments.iter().map(|segment| &segment.range).chain(&topology.uncovered);
    let mut ranges = Vec::from_iter(ranges.cloned());
    // Neighbouring segments lie on the same nodes.
    fastrand::shuffle(&mut ranges);
    let comparison = Comparison {
        caller: &caller,
        endpoints: topology.endpoint.iter().chain(&args.entrance.endpoint).collect(),
        endpoint: Cell::new(0),
        at: Cell::new(None),
        needs_holds: Cell::new(false),
        held: Cell::new(None),
        patience: Duration::from_secs(args.wait_secs.into()),
        repairs: args.repair,
        round: Cell::new(None),
        findings: Default::default(),
    };
    let compared = stream::iter(&ranges).map(|range| comparison.compare(range.clone()));
    let mut compared = compared.buffer_unordered(args.parallel.get());
    let every = Duration::from_secs(if io::stderr().is_terminal() { 2 } else { 10 });
    let (mut done, mut next_news) = (0, Instant::now() + every);
    loop {
        match tokio::time::timeout_at(next_news.into(), compared.try_next()).await {
            Ok(ended) if ended.as_ref().is_ok_and(Option::is_none) => break,
            Ok(ended) => done += ended?.iter().count(),
            Err(_) => {
                let Findings { bytes, differing, .. } = *comparison.findings.borrow();
                eprintln!(
                    "{done} of {} segments and {} compared; {differing} keys differ",
                    ranges.len(),
                    HumanBytes(bytes)
                );
                next_news = Instant::now() + every;
            }
        }
    }
    let mut findings = comparison.findings.take();
    for listed in [&mut findings.differences, &mut findings.repairs] {
        listed.sort_by(|one, other| one.key.cmp(&other.key));
    }
    findings.unverified.sort_by(|one, other| one.start.cmp(&other.start));
    let clients = clients_of(&topology);
    if args.json {
        println!("{:#}", as_json(&findings, &clients));
    } else {
        print!("{}", as_text(&findings, &clients));
    }
    Ok(match findings {
        Findings { differing: 1.., .. } => ExitCode::from(REPLICAS_DIFFER),
        Findings { unverified, .. } if !unverified.is_empty() => ExitCode::FAILURE,
        Findings { left_out, .. } if args.repair && !left_out.is_empty() => ExitCode::FAILURE,
        _ => ExitCode::SUCCESS,
    })
}

/// Names a node by its client address, as `torc status` does, if that is known.
fn clients_of(topology: &Topology) -> impl Fn(&Peer) -> SocketAddr {
    let clients = BTreeMap::from_iter(topology.nodes.iter().map(|node| (node.peer.id, node.client_address)));
    move |peer| clients.get(&peer.id).copied().unwrap_or(peer.address)
}

fn as_json(findings: &Findings, name: &impl Fn(&Peer) -> SocketAddr) -> Value {
    let text = |key: &Key| BASE64_STANDARD.encode(unescape(key.clone()));
    let copy = |(peer, found): &(Peer, Option<KeyDigest>)| {
        let (revision, hash) =
            found.as_ref().map(|it| (it.modified.0.to_string(), format!("{:016x}", it.hash))).unzip();
        json!({ "node": name(peer), "mod_revision": revision, "hash": hash })
    };
    let difference = |Difference { key, at, copies }: &Difference| json!({ "key": text(key), "revision": at.0.to_string(), "replicas": Vec::from_iter(copies.iter().map(copy)) });
    let range = |range: &KeyRange| json!({ "start": text(&range.start), "end": range.end.key().map(text) });
    json!({
        "agree": findings.differing == 0 && findings.unverified.is_empty(),
        "keys": findings.keys,
        "bytes": findings.bytes,
        "differing_keys": findings.differing,
        "differences": Vec::from_iter(findings.differences.iter().map(difference)),
        "repaired_keys": findings.repaired,
        "repairs": Vec::from_iter(findings.repairs.iter().map(difference)),
        "unverified": Vec::from_iter(abridge::combine_neighbours(&findings.unverified).iter().map(range)),
        "nodes_left_out": Vec::from_iter(findings.left_out.iter().map(name)),
    })
}

fn as_text(findings: &Findings, name: &impl Fn(&Peer) -> SocketAddr) -> String {
    let mut lines = Vec::new();
    let repairs = findings.repairs.iter().map(|it| (it, "is repaired, and differed"));
    for (Difference { key, at, copies }, state) in
        repairs.chain(findings.differences.iter().map(|it| (it, "differs")))
    {
        lines.push(format!("{} {state} at revision {}:", unescape(key.clone()).escape_ascii(), at.0));
        lines.extend(copies.iter().map(|(peer, found)| match found {
            Some(it) => {
                format!("  {} has revision {}, with the hash {:016x}", name(peer), it.modified.0, it.hash)
            }
            None => format!("  {} does not have it", name(peer)),
        }));
    }
    if !findings.left_out.is_empty() {
        let nodes = Vec::from_iter(findings.left_out.iter().map(|peer| name(peer).to_string()));
        lines.push(format!(
            "Some replicas were away, thin or behind, and were left out: on {}.",
            nodes.join(", ")
        ));
    }
    if !findings.unverified.is_empty() {
        lines.push(format!(
            "No majority could be compared for {}. See `torc status`.",
            abridge::ranges(&findings.unverified)
        ));
    }
    if findings.repaired > 0 {
        lines.push(format!(
            "{} keys were repaired, of which {} are listed.",
            findings.repaired,
            findings.repairs.len()
        ));
    }
    let compared = format!("{} keys ({})", findings.keys, HumanBytes(findings.bytes));
    lines.push(match findings.differing {
        0 => format!("The replicas agree on the {compared} that were compared."),
        differing if differing as usize > findings.differences.len() => {
            format!(
                "The replicas differ in {differing} of {compared}, of which {} are listed.",
                findings.differences.len()
            )
        }
        differing => format!("The replicas differ in {differing} of {compared}."),
    });
    lines.join("\n") + "\n"
}
