//! A snapshot of everything, with writers everywhere, has to hold them all back for a moment. It must get through
//! although views keep changing, and must leave the writers most of their time.

use std::time::Duration;

use torc_checker::{Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_sim::script::{SECOND, put, write};
use torc_sim::{Layout, MachineId, Scenario};

const ROWS: usize = 2400;
const WRITES_A_SECOND: usize = 200;
const SECONDS: usize = 6;
const DEADLINE: Duration = Duration::from_secs(3);

struct Outcomes {
    counts: Vec<Option<Duration>>,
    writes: Vec<Option<Duration>>,
}

/// About 300 segments. One write in `growing` adds a row, so that some segment is splitting all the time.
fn count_beside_writers(counts_a_second: usize, growing: usize) -> Outcomes {
    let tuning =
        Tuning { sample_bytes: 16, min_segment_bytes: 1024, max_segment_bytes: 1024, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout::even(15, 5), tuning);
    for batch in (0..ROWS).step_by(100) {
        let row = |n: usize, attempt| put(&format!("k{n:04}"), format!("{n:030} {attempt}"));
        write(&mut ring, MachineId(0), |attempt| Request::of((batch..batch + 100).map(|n| row(n, attempt))));
    }
    assert!(ring.settle().groups.len() > 200);

    let nodes = ring.running();
    let (mut counts, mut writes) = (Vec::new(), Vec::new());
    for step in 0..SECONDS * WRITES_A_SECOND {
        let via = nodes[step % nodes.len()];
        let suffix = if step % growing == 0 { format!("/{step}") } else { String::new() };
        let row = put(&format!("k{:04}{suffix}", step * 77 % ROWS), format!("{step:032}"));
        writes.push(ring.submit(via, step, Request::of([row]), DEADLINE));
        if step % (WRITES_A_SECOND / counts_a_second) == 0 {
            let start = format!("k{:04}", counts.len() % 7 * 20);
            let count = Read { count_only: true, ..Read::of(Span::new(start, "l")) };
            counts.push(ring.submit(
                nodes[counts.len() % nodes.len()],
                step,
                Request::of([Step::Read(count)]),
                DEADLINE,
            ));
        }
        ring.run_for(SECOND / WRITES_A_SECOND as u32);
    }
    ring.run_for(DEADLINE);
    let took = |call| ring.time_to_answer(call);
    Outcomes {
        counts: counts.into_iter().map(took).collect(),
        writes: writes.into_iter().map(took).collect(),
    }
}

fn median(times: &[Option<Duration>]) -> Duration {
    let mut times: Vec<_> = times.iter().map(|time| time.unwrap_or(Duration::MAX)).collect();
    times.sort();
    times[times.len() / 2]
}

#[test]
fn every_count_gets_through_while_segments_split() {
    let Outcomes { counts, writes } = count_beside_writers(2, 1);
    assert!(counts.iter().all(Option::is_some), "{counts:?}");
    assert!(writes.iter().all(Option::is_some));
}

/// Undisturbed, such a write takes about 50 ms.
#[test]
fn more_counts_than_can_be_served_starve_no_writer() {
    let Outcomes { counts, writes } = count_beside_writers(10, 1000);
    assert!(median(&counts) < DEADLINE);
    assert!(writes.iter().all(Option::is_some) && median(&writes) < SECOND / 4, "{:?}", median(&writes));
}
