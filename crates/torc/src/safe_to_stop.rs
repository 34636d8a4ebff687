//! `torc safe-to-stop`: whether every segment that counts on a node has all of its replicas, so that the
//! node's absence leaves none of them more than one short.
//!
//! It does not ask for the whole ring to be well, since a large one is always mending somewhere.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use torc_survey::{Segment, Standing, Survey, abridge};

use crate::caller::Caller;
use crate::flags::Entrance;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(mut_arg("endpoint", |it| it.help("The client address of the node that is to be stopped")))]
pub struct Args {
    #[command(flatten)]
    entrance: Entrance,
    /// How long to wait for it to become safe
    #[arg(long, value_name = "N", default_value_t = 0)]
    wait_secs: u32,
}

pub async fn run(args: Args) -> Result<()> {
    let caller = Caller::new(&args.entrance.certificates)?;
    let deadline = Instant::now() + Duration::from_secs(args.wait_secs.into());
    loop {
        match caller.survey(&args.entrance.endpoint).await.and_then(|survey| judge(&survey)) {
            Ok(()) => break,
            Err(obstacle) if Instant::now() >= deadline => return Err(obstacle.context("it is not safe")),
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
    println!("{} may be stopped: its segments have all their replicas.", args.entrance.endpoint);
    Ok(())
}

fn judge(survey: &Survey) -> Result<()> {
    ensure!(!survey.segments.is_empty(), "the node has not reached its ring");
    let counts_on_it = |segment: &Segment| {
        let members = segment.members.iter().map(|member| &member.peer);
        members.chain(&segment.relieved).any(|peer| peer.id == survey.entrance)
    };
    for segment in survey.segments.iter().filter(|segment| counts_on_it(segment)) {
        let (voting, members) = (segment.count(Standing::Voting), segment.members.len());
        let keys = abridge::range(&segment.range);
        ensure!(voting == members, "only {voting} of {members} replicas vote for the keys in {keys}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use torc_protocol::report::SeatReport;
    use torc_survey::fixtures::{node, seat, survey};

    use super::*;

    #[test]
    fn minds_only_the_segments_that_the_node_holds_or_is_handing_over() {
        let is_safe = |first: u16| {
            let whole = || seat("", "m", 1, [1, 2, 3]);
            let short = SeatReport { relieved: vec![(0, node(2, []).peer)], ..seat("m", "", 1, [3, 4, 5]) };
            let mut nodes = vec![node(1, [whole()]), node(2, [whole()]), node(3, [whole(), short])];
            nodes.swap(0, usize::from(first) - 1);
            judge(&survey(nodes)).is_ok()
        };
        assert_eq!([1, 2, 3].map(is_safe), [true, false, false]);
    }
}
