//! `torc-lab day --only-load`: what a bulk load costs when each donor makes its own share, within its limits.

use std::fs::File;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::process::Command;
use tokio::time::sleep;
use torc_cluster::child_command;
use torc_cluster::donors::Usage;

use super::Args;
use super::fleet::Fleet;
use super::recipe::Recipe;

/// For the checkpoints and the anti-entropy that follow a load, which count towards its cost.
const AFTERMATH: Duration = Duration::from_secs(20);

pub async fn measure(args: &Args, fleet: &mut Fleet, recipe: &Recipe) -> Result<String> {
    let everybody = Vec::from_iter(fleet.listed.iter().copied());
    fleet.impose_on_all(&args.limits())?;
    everybody.iter().try_for_each(|&id| fleet.ring.start(&[id]))?;
    fleet.ring.await_whole().await?;

    let (before, began) = (usages(fleet)?, Instant::now());
    let mut shares = Vec::new();
    for (index, node) in fleet.ring.nodes.iter().enumerate() {
        let log = File::create(fleet.out.join(format!("logs/load-{node}.log")))?;
        let mut bench = Command::from(child_command(&node.launcher, std::env::current_exe()?));
        bench.args(["bench", "--phases=load"]).args(fleet.ring.certificates().arguments());
        bench.args([
            format!("--endpoints={}", node.client),
            format!("--share={}/{}", index + 1, everybody.len()),
        ]);
        bench.args(recipe.data_flags()).args(&args.bench_flag);
        shares.push(
            bench.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true).spawn()?,
        );
    }
    for share in &mut shares {
        ensure!(share.wait().await?.success(), "a share of the load has failed");
    }
    let seconds = began.elapsed().as_secs_f64();
    let most_memory = usages(fleet)?.iter().map(|usage| usage.resident_bytes).max().unwrap_or(0) >> 20;
    sleep(AFTERMATH).await;

    let (after, metrics) = (usages(fleet)?, fleet.metrics().await);
    let spent =
        |of: fn(&Usage) -> f64| after.iter().map(of).sum::<f64>() - before.iter().map(of).sum::<f64>();
    let events = |name| metrics.iter().filter_map(|(_, metrics)| metrics.event(name)).sum::<f64>();
    let stored = events("bytes_committed");
    Ok(format!(
        "The replicas took {:.0} MB in {seconds:.1} s, which is {:.1} MB/s a node, with at most {most_memory} MiB of memory.\n\
         Each byte cost {:.2} sent and {:.2} written, and a GB {:.1} s of the nodes' CPU.\n\
         They ingested {} files, stored {} by rows, and copied {:.0} MB.",
        stored / 1e6,
        stored / 1e6 / seconds / everybody.len() as f64,
        spent(|usage| usage.bytes_sent as f64) / stored,
        spent(|usage| usage.bytes_written as f64) / stored,
        spent(|usage| usage.cpu_seconds) / stored * 1e9,
        events("file_ingested"),
        events("file_stored_by_rows"),
        events("bytes_copied") / 1e6,
    ))
}

fn usages(fleet: &Fleet) -> Result<Vec<Usage>> {
    fleet.ring.nodes.iter().map(|node| fleet.donors.usage(node)).collect()
}
