//! `torc recover`: begins a new era with the nodes that are in reach, so that no segment waits for the others any more.
//!
//! [`Recovery`] is the procedure. This says first what is at stake, and lets it change nothing without confirmation.

mod args;
mod courier;
mod explanation;
mod guards;

use std::time::{Duration, Instant as WallInstant};

use anyhow::{Error, Result, anyhow, bail, ensure};
use torc_protocol::era::{
    Forecast, Loss, LossKind, Obstacle, Options, Recovery, RecoveryOutcome, Stage, Step,
};
use torc_protocol::time::Instant;
use torc_topology::{Topology, abridge};

use crate::caller::Caller;
pub use args::Args;
use courier::Courier;

const CONFIRMATION: &str = "recover";
/// A node that is silent for so long is left out. One that is only restarting is back sooner.
const PATIENCE: Duration = Duration::from_secs(10);
/// With `--yes` nobody can be asked about a node that falls silent, so it is given this much longer.
const GRACE: Duration = Duration::from_secs(20);
const RESTART_TIME: Duration = Duration::from_secs(3);
/// Empty nodes that the operator has just started may take a moment to join.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);

pub async fn run(args: Args) -> Result<()> {
    ensure!(
        args.keep_group_of.is_none(),
        "--keep-group-of is gone, and nothing was changed; {}",
        guards::HOW_TO_CHOOSE
    );
    let caller = Caller::new(&args.entrance.certificates)?;
    let topology = look(&caller, &args.entrance.endpoint).await?;
    topology.damage().iter().for_each(|concern| println!("{}", concern.text));
    print!("{}", explanation::two_groups(&topology));
    guards::check_ring(&topology).map_err(|reason| refusal(reason, topology.is_recovering()))?;
    let is_served = topology.uncovered.is_empty() && topology.segments.iter().all(|it| it.serves());
    let outcome = if is_served && !topology.is_recovering() {
        RecoveryOutcome::NothingToRecover
    } else {
        recover(&args, Courier::new(Caller::new(&args.entrance.certificates)?, &topology), &topology).await?
    };
    match outcome {
        RecoveryOutcome::NothingToRecover => {
            await_majorities(&caller, &args.entrance.endpoint).await?;
            println!("Every segment has a majority. There is nothing to recover.")
        }
        RecoveryOutcome::Recovered { losses, torn, .. } => {
            torn.into_iter().for_each(|torn| print!("{}", explanation::of_torn(torn)));
            println!("{}", summary(&losses))
        }
        RecoveryOutcome::Overtaken => {
            bail!("another `torc recover` has taken over; `torc status` shows how far it is")
        }
        RecoveryOutcome::Declined | RecoveryOutcome::Refused(_) => unreachable!("those have become errors"),
    }
    Ok(())
}

/// Fails if the members of some segment answer here and say that they vote, but do not hear each other.
async fn await_majorities(caller: &Caller, endpoints: &[String]) -> Result<()> {
    let began = WallInstant::now();
    loop {
        let topology = look(caller, endpoints).await?;
        let Some(divided) = topology.segments.iter().find(|it| !it.hears_a_majority()) else { return Ok(()) };
        let clients = Vec::from_iter(divided.members.iter().filter_map(|it| Some(it.client?.to_string())));
        ensure!(
            began.elapsed() < PATIENCE,
            "nothing was changed, and {} has no majority, since its members at {} do not all hear each other. Mend their \
             networks and disks, or stop the one that is at fault and run this again",
            abridge::range(&divided.range),
            clients.join(", ")
        );
        tokio::time::sleep(TRY_AGAIN_AFTER).await;
    }
}

/// An earlier run may have left the nodes in the midst of their restart.
async fn look(caller: &Caller, endpoints: &[String]) -> Result<Topology> {
    let began = WallInstant::now();
    loop {
        match caller.topology(endpoints).await {
            Err(_) if began.elapsed() < RESTART_TIME => tokio::time::sleep(RESTART_TIME / 20).await,
            outcome => return outcome,
        }
    }
}

async fn recover(args: &Args, mut courier: Courier, topology: &Topology) -> Result<RecoveryOutcome> {
    let mut now = Instant::default();
    let options = Options {
        seed: getrandom::u64()?,
        patience: PATIENCE,
        grace: if args.yes { GRACE } else { Duration::ZERO },
        folders_were_moved: args.folders_were_moved,
        even_if_healthy: false,
    };
    let (mut recovery, began) = (Recovery::new(now, options), WallInstant::now());
    let wait = Duration::from_secs(args.wait_secs.into());
    // The survey ends by itself, unless the entrance stops answering.
    let mut deadline = began + wait + 3 * PATIENCE;
    let (mut stage, mut objection) = (Stage::Surveying, None);
    // Once a plan has been given out, there is no way back.
    let mut is_committed = topology.is_recovering();
    loop {
        for step in recovery.poll(now) {
            match step {
                Step::Send { to, order, .. } => {
                    courier.send(to, &order, matches!(stage, Stage::Sealing | Stage::Installing))
                }
                Step::Confirm(forecast) => {
                    let asked = WallInstant::now();
                    objection = ask(args, topology, &forecast).err();
                    now = now + asked.elapsed();
                    recovery.confirm(now, objection.is_none());
                    deadline = WallInstant::now() + wait;
                }
                Step::Entered(next) => {
                    println!("{}", progress(next));
                    is_committed |= matches!(next, Stage::Installing);
                    stage = next;
                }
                Step::Done(RecoveryOutcome::Declined) => {
                    return Err(refusal(objection.expect("this command has declined"), is_committed));
                }
                Step::Done(RecoveryOutcome::Refused(obstacle)) => {
                    let lacks_nodes = matches!(obstacle, Obstacle::TooFewNodes { .. });
                    // To start more nodes behind a partition would be the wrong remedy.
                    let silence = topology.likely_partition().filter(|_| lacks_nodes);
                    guards::rule_out_partition(args, silence).map_err(|it| refusal(it, is_committed))?;
                    if !lacks_nodes || began.elapsed() >= wait {
                        return Err(refusal(obstacle.into(), is_committed));
                    }
                    println!("Trying again, since {obstacle}.");
                    tokio::time::sleep(TRY_AGAIN_AFTER).await;
                    recovery.try_again(now);
                }
                Step::Done(outcome) => return Ok(outcome),
            }
        }
        if WallInstant::now() >= deadline {
            let may_be_paused = is_committed || !matches!(stage, Stage::Surveying);
            ensure!(may_be_paused, "nothing was changed; the ring has stopped answering");
            bail!(
                "the recovery has not finished, and the ring may be paused; run this command again to finish it"
            );
        }
        let (responses, time) = courier.collect().await?;
        now = now + time;
        responses.into_iter().for_each(|response| recovery.receive(now, response));
    }
}

/// Fails with the reason not to go ahead.
fn ask(args: &Args, topology: &Topology, forecast: &Forecast) -> Result<()> {
    if forecast.is_sealed {
        println!("THE RING IS PAUSED. Without an answer, it takes this round back after half a minute.\n");
    }
    if forecast.exceeds_consent {
        println!("MORE IS AT STAKE than was confirmed.\n");
    }
    print!("{}", explanation::of(topology, forecast));
    guards::check_flags(args, topology, forecast)?;
    println!(
        "This pauses the whole ring: for seconds if it is small, and for a minute or more if it has hundreds of nodes."
    );
    if !forecast.silent.is_empty() {
        println!("Nodes that do not answer are out for good, and can return only with empty folders.");
        if !args.yes {
            println!("If they can be brought back, do that instead.");
        }
    }
    crate::confirm::confirm(CONFIRMATION, args.yes).map_err(|_| anyhow!("that was not confirmed"))
}

fn refusal(reason: Error, is_committed: bool) -> Error {
    match is_committed {
        true => anyhow!(
            "the recovery is unfinished, and some ranges may stay down until this command is run again; {reason}"
        ),
        false => anyhow!("nothing was changed; {reason}"),
    }
}

fn progress(stage: Stage) -> &'static str {
    match stage {
        Stage::Surveying => "Asking the nodes what their disks hold ...",
        Stage::Sealing => "Pausing the ring ...",
        Stage::Installing => "Restarting the nodes in a new era ...",
        Stage::Merging => "Waiting for each group to merge its copies ...",
        Stage::Releasing => "Letting the ring go on as it was ...",
    }
}

fn summary(losses: &[Loss]) -> &'static str {
    match losses.iter().map(|loss| &loss.kind).max() {
        None => "All segments serve again, and nothing was lost.",
        Some(LossKind::Everything) => {
            "All segments serve again. Those that had no replica serve again, empty."
        }
        Some(_) => {
            "All segments serve again. Have clients read anew what they have cached of the ranges above."
        }
    }
}
