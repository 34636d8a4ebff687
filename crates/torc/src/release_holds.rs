//! `torc release-holds`: has the nodes refuse to renew holds, so that a backup which is stuck or forgotten fills no disks.

use anyhow::Result;
use clap::value_parser;
use futures_util::{StreamExt, stream};

use crate::caller::{Caller, PORTS_AT_ONCE};
use crate::flags::Entrance;

#[derive(clap::Args)]
pub struct Args {
    /// Release the holds on this revision and on earlier ones [default: the present revision]
    #[arg(long, value_name = "REVISION", value_parser = value_parser!(u64).range(1..1 << 63))]
    up_to: Option<u64>,
    #[command(flatten)]
    entrance: Entrance,
}

pub async fn run(args: Args) -> Result<()> {
    let caller = Caller::new(&args.entrance.certificates)?;
    let (node, _) = caller.choose_entrance(&args.entrance.endpoint).await?;
    caller.tell(node, &format!("/release/{}", args.up_to.unwrap_or(u64::MAX))).await?;
    // This releases nothing more, but has each node learn of the release while the ring can tell it.
    if let Ok(topology) = caller.look(&args.entrance.endpoint, true).await {
        let ports =
            stream::iter(topology.nodes.iter().filter_map(|node| topology.client_port_of(node.peer.id)));
        ports
            .for_each_concurrent(PORTS_AT_ONCE, async |port| _ = caller.tell(&port, "/release/1").await)
            .await;
    }
    println!("Those holds can no longer be renewed, and end within five minutes.");
    Ok(())
}
