//! The health log is silent while all is well. It writes one line when a trouble has lasted longer than churn would
//! explain, and one when it is over.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use torc_protocol::report::{Report, TOLERABLE_CLOCK_OFFSET_MS};

use crate::driver::Handle;

const ROUND: Duration = Duration::from_secs(10);

struct Trouble {
    name: &'static str,
    warning: &'static str,
    grace_period: Duration,
    is_present: fn(&Report) -> bool,
}

const TROUBLES: [Trouble; 6] = [
    Trouble {
        name: "alone",
        warning: "no other node answers; check --join, the firewall and the invitation",
        grace_period: Duration::from_secs(20),
        is_present: |report| report.contacts.iter().all(|contact| contact.suspected),
    },
    Trouble {
        name: "no_majority",
        warning: "some segments held here have no majority; `torc status` says what to do",
        grace_period: Duration::from_secs(20),
        is_present: |report| report.seats.iter().any(|seat| seat.lacks_majority()),
    },
    Trouble {
        name: "short_of_replicas",
        warning: "some segments held here have long been short of replicas; `torc status` says why",
        grace_period: Duration::from_secs(30 * 60),
        is_present: |report| report.seats.iter().any(|seat| seat.is_short()),
    },
    Trouble {
        name: "disk_nearly_full",
        warning: "less than a twentieth of the disk is free, and a full node takes no more data",
        grace_period: Duration::ZERO,
        is_present: |report| report.vitals.disk.is_some_and(|disk| disk.is_nearly_full()),
    },
    Trouble {
        name: "keeps_restarting",
        warning: "this node's last runs were all short, so it gets no data until it has stayed up for a while",
        grace_period: Duration::ZERO,
        is_present: |report| report.keeps_restarting,
    },
    Trouble {
        name: "sealed",
        warning: "a recovery has paused this node, and has not finished; running `torc recover` again finishes it",
        grace_period: Duration::from_secs(30),
        is_present: |report| report.era.seal.is_some(),
    },
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Absent,
    Since(Instant),
    Logged,
}

pub async fn run(node: Handle, mut expected_replicas: Option<u8>) {
    let mut states = [State::Absent; TROUBLES.len()];
    let mut logged_offset_ms = 0;
    let mut foreign_seeds = Vec::new();
    while let Some(snapshot) = node.inspect().await {
        for (trouble, state) in TROUBLES.iter().zip(&mut states) {
            *state = trouble.follow(*state, (trouble.is_present)(&snapshot.report), Instant::now());
        }
        for seed in snapshot.report.foreign_seeds.iter().filter(|seed| !foreign_seeds.contains(*seed)) {
            tracing::warn!(
                "the seed {seed} belongs to another ring than this node's folder, and is ignored; only an empty \
                 folder can join that ring"
            );
        }
        foreign_seeds.clone_from(&snapshot.report.foreign_seeds);
        let offset_ms = snapshot.report.clock_offset_ms;
        if offset_ms.abs_diff(logged_offset_ms) > TOLERABLE_CLOCK_OFFSET_MS {
            log_clock_offset(&snapshot.report);
            logged_offset_ms = offset_ms;
        }
        if let Some(replicas) = snapshot.report.ring_config.map(|ring| ring.replicas)
            && let Some(setting) = expected_replicas.take().filter(|&expected| expected != replicas)
        {
            tracing::warn!(
                "the setting replicas = {setting} has no effect: this ring was founded with {replicas}, for good"
            );
        }
        drop(snapshot);
        sleep(ROUND).await;
    }
}

fn log_clock_offset(report: &Report) {
    let offset_ms = report.clock_offset_ms;
    if report.has_wrong_clock() {
        tracing::warn!(offset_ms, "this machine's clock is off from its peers'; data is not affected");
    } else {
        tracing::info!(offset_ms, "this machine's clock agrees with its peers' again");
    }
}

impl Trouble {
    fn follow(&self, state: State, is_present: bool, now: Instant) -> State {
        match (state, is_present) {
            (State::Absent, true) => self.follow(State::Since(now), true, now),
            (State::Since(start), true) if now - start >= self.grace_period => {
                tracing::warn!(trouble = self.name, "{}", self.warning);
                State::Logged
            }
            (_, true) => state,
            (State::Logged, false) => {
                tracing::info!(trouble = self.name, "the trouble is over");
                State::Absent
            }
            (_, false) => State::Absent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unbroken_spell_of_trouble_is_logged() {
        let (start, mut state) = (Instant::now(), State::Absent);
        let logged = (0..).zip("xx.xxxx.".chars()).map(|(round, sign)| {
            state = TROUBLES[0].follow(state, sign == 'x', start + ROUND * round);
            if state == State::Logged { '!' } else { '.' }
        });
        assert_eq!(String::from_iter(logged), ".....!!.");
    }
}
