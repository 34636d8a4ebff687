//! After an outage, edits reach the end of a log seconds late, and so all over its last stretch. That must not have the
//! log cut into pieces, whose readers would fence its writers and make them later still.

use std::collections::VecDeque;
use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;
use torc_sim::script::{PROMISE, SECOND, put};
use torc_sim::{Layout, MachineId, Scenario, Topology};

const NODES: usize = 9;
const PER_SECOND: u32 = 200;
const ON_TIME: Duration = Duration::from_millis(350);

struct Log {
    ring: Scenario,
    ticks: usize,
    is_read: bool,
    lateness: Duration,
}

impl Log {
    fn new(is_read: bool) -> Self {
        let tuning = Tuning { light_work: 50, ..Tuning::default() };
        let mut ring = Scenario::calm(1, Layout::even(NODES, 5), tuning);
        ring.settle();
        Self { ring, ticks: 0, is_read, lateness: Duration::ZERO }
    }

    /// Gives the share of the calls that were answered on time.
    fn serve(&mut self, seconds: u32) -> f64 {
        let (mut open, mut verdicts) = (VecDeque::new(), Vec::new());
        for _ in 0..seconds * PER_SECOND {
            self.ticks += 1;
            let (tick, ring) = (self.ticks, &mut self.ring);
            let made_at = ring.now() - self.lateness * (tick * 389 % 1000) as u32 / 1000;
            let append = put(&format!("log/{:09}/{tick}", made_at.as_micros()), tick.to_string());
            let newest = Read { limit: Some(5), descending: true, ..Read::of(Span::new("log/", "log0")) };
            let page = (self.is_read && tick % 4 == 0).then_some(Step::Read(newest));
            for step in [append].into_iter().chain(page) {
                let call = ring.submit(MachineId(tick % NODES), tick, Request::of([step]), PROMISE);
                open.push_back((ring.now() + ON_TIME, call));
            }
            ring.run_for(SECOND / PER_SECOND);
            while let Some((_, call)) = open.pop_front_if(|(due, _)| *due <= ring.now()) {
                verdicts.push(matches!(ring.outcome(call), Some(Outcome::Answered(_))));
            }
        }
        verdicts.iter().filter(|&&is_on_time| is_on_time).count() as f64 / verdicts.len() as f64
    }

    fn pieces(&self) -> usize {
        let log = KeyRange::new("log/", "log0");
        Topology::of(&self.ring).groups.iter().filter(|group| group.range.overlaps(&log)).count()
    }
}

#[test]
fn a_log_that_is_being_read_stays_whole_while_its_writers_are_late() {
    let mut log = Log::new(true);
    log.serve(6);
    let fences = log.ring.events().get(Event::SnapshotFenced);
    log.lateness = 5 * SECOND;
    let on_time = log.serve(15);
    assert_eq!(
        (log.pieces(), log.ring.events().get(Event::SnapshotFenced)),
        (1, fences),
        "{on_time} on time"
    );
    assert!(on_time > 0.99, "{on_time}");
    log.ring.judge().unwrap();
}

/// Nobody reads it at first, so nothing keeps it whole.
#[test]
fn a_log_that_is_in_pieces_serves_on_time_again_although_its_writers_stay_late() {
    let mut log = Log::new(false);
    log.serve(6);
    log.lateness = 5 * SECOND;
    log.serve(8);
    assert!(log.pieces() > 2, "only {}", log.pieces());
    log.is_read = true;
    log.serve(12);
    let (pieces, on_time) = (log.pieces(), log.serve(8));
    assert!(
        on_time > 0.99 && log.pieces() <= pieces,
        "{on_time} on time, in {pieces} and then {} pieces",
        log.pieces()
    );
    log.ring.judge().unwrap();
}
