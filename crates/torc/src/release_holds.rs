//! `torc release-holds`: has the nodes refuse to renew holds, so that a backup which is stuck or forgotten fills no disks.

use anyhow::Result;
use clap::value_parser;

use crate::caller::Caller;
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
    println!("Those holds can no longer be renewed, and end within five minutes.");
    Ok(())
}
