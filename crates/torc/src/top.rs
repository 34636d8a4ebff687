//! `torc top`: which clients, and which keys, have caused the ring's load in the last few seconds.

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use indicatif::HumanBytes;
use serde_json::{Value, json};
use torc_protocol::reserved::unescape;
use torc_protocol::usage::{ClientUsage, KeyUsage, Usage};
use torc_topology::abridge;

use crate::caller::Caller;
use crate::flags::Entrance;
use crate::status::{print, table};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    entrance: Entrance,
    /// How many clients, and how many keys, to show
    #[arg(long, value_name = "N", default_value_t = 15)]
    rows: usize,
    // Gains output that a program can read. It is off because people read the text more easily. Turn it on in scripts.
    // See journal/decisions/who-causes-load.md.
    /// Print JSON, with keys in base64
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let topology = Caller::new(&args.entrance.certificates)?.look(&args.entrance.endpoint, true).await?;
    let usage = Usage::busiest(topology.nodes_and_gateways().map(|node| &node.vitals.usage), args.rows);
    let silent = topology.silent.len();
    Ok(print(&if args.json { format!("{:#}", as_json(&usage, silent)) } else { as_text(&usage, silent) })?)
}

fn as_json(usage: &Usage, silent: usize) -> Value {
    let client = |it: &ClientUsage| {
        json!({
            "client": it.client,
            "requests_per_second": it.requests,
            "received_bytes_per_second": it.received_bytes,
            "sent_bytes_per_second": it.sent_bytes,
        })
    };
    let key = |it: &KeyUsage| {
        let key = BASE64_STANDARD.encode(unescape(it.key.clone()));
        json!({ "key": key, "client": it.client, "requests_per_second": it.requests })
    };
    json!({
        "clients": Vec::from_iter(usage.clients.iter().map(client)),
        "keys": usage.keys.as_ref().map(|keys| Vec::from_iter(keys.iter().map(key))),
        "silent_nodes": silent,
    })
}

fn as_text(usage: &Usage, silent: usize) -> String {
    let bytes = |rate: f32| HumanBytes(rate as u64).to_string();
    let client = |it: &ClientUsage| {
        [it.client.clone(), format!("{:.1}", it.requests), bytes(it.received_bytes), bytes(it.sent_bytes)]
    };
    let key = |it: &KeyUsage| {
        [abridge::key(&unescape(it.key.clone())), it.client.clone(), format!("{:.1}", it.requests)]
    };
    let mut parts = Vec::new();
    if usage.clients.is_empty() {
        parts.push("No client has been active in the last few seconds.".to_owned());
    } else {
        parts.push(table(["CLIENT", "REQUESTS/S", "FROM IT/S", "TO IT/S"], usage.clients.iter().map(client)));
        parts.push(match &usage.keys {
            Some(keys) => table(["SAMPLED KEY", "CLIENT", "REQUESTS/S"], keys.iter().map(key)),
            None => "Keys are shown only for an admin's certificate.".to_owned(),
        });
    }
    if silent > 0 {
        parts.push(format!("{silent} of the nodes did not answer, and their clients are left out."));
    }
    parts.join("\n\n")
}
