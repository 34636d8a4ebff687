//! Watches the traffic from a thread of its own.

use std::time::Duration;

use anyhow::Result;
use tokio::sync::oneshot;
use tokio::time::{sleep, sleep_until};

use super::Progress;
use crate::Args;
use crate::client::{CpuMeter, own_cpu_time};
use crate::report::{Cpu, Tally};

const SAMPLE_CPU_EVERY: Duration = Duration::from_secs(2);
/// Each sample costs its node a millisecond or so, which must not add up to a load of its own.
const PAUSE_PER_NODE: Duration = Duration::from_millis(30);
const SHOW_PROGRESS_EVERY: Duration = Duration::from_millis(250);

/// Shows progress and measures CPU time, from the end of the warm-up until the traffic has `finished`.
pub async fn observe(args: &Args, tally: &Tally, finished: oneshot::Receiver<()>) -> Result<Cpu> {
    let progress = Progress::new("traffic", (args.warm_up + args.duration).as_millis() as u64);
    let show = || progress.show((tally.start - args.warm_up).elapsed().as_millis() as u64, tally.status());
    let metered =
        [args.endpoints()].into_iter().chain(args.cpu_of.clone().map(|path| args.endpoints_in(path)));
    let mut servers = CpuMeter::new(metered.collect(), args.certificates.connector()?);
    let mut client_at_start = own_cpu_time();
    tokio::select! {
        _ = finished => {}
        () = async {
            loop {
                show();
                sleep(SHOW_PROGRESS_EVERY).await;
            }
        } => {}
        () = async {
            sleep_until(tally.start.into()).await;
            client_at_start = own_cpu_time();
            loop {
                servers.sample().await;
                sleep(SAMPLE_CPU_EVERY.max(PAUSE_PER_NODE * servers.seconds().len() as u32)).await;
            }
        } => {}
    }
    show();
    let client_seconds = (own_cpu_time() - client_at_start).as_secs_f64();
    servers.sample().await;
    let (seconds_by_gateway, seconds_by_node) =
        servers.seconds().into_iter().partition(|(address, _)| servers.is_gateway(address));
    Ok(Cpu { seconds_by_node, seconds_by_gateway, client_seconds, ..Cpu::default() })
}
