//! A node that is busy with many repairs has to catch up in a small segment, whose group cannot do without it.

use torc_checker::{Request, Span};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario};

const VIA: MachineId = MachineId(0);
const VALUE_BYTES: usize = 1000;

fn fill(ring: &mut Scenario, prefix: &str, values: usize) {
    let row = |attempt, n| {
        put(
            &format!("{prefix}/{n:04}"),
            format!("{:VALUE_BYTES$}", format!("{prefix} {n} of {values} {attempt}")),
        )
    };
    write(ring, VIA, |attempt| Request::of((0..values).map(|n| row(attempt, n))));
}

fn three_nodes() -> Scenario {
    let tuning = Tuning {
        chunk_bytes: 2 * VALUE_BYTES,
        sample_bytes: VALUE_BYTES as u64,
        min_segment_bytes: 200 * VALUE_BYTES as u64,
        max_segment_bytes: 200 * VALUE_BYTES as u64,
        reboot_grace: SECOND,
        ..Tuning::default()
    };
    Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, tuning)
}

#[test]
fn it_does_not_queue_behind_the_repairs() {
    let mut ring = three_nodes();
    (0..24).for_each(|part| fill(&mut ring, &format!("k{part:02}"), 100));
    ring.settle();
    ring.destroy(MachineId(2));
    ring.retune_later_starts(|tuning| tuning.link_bandwidth = 200 * VALUE_BYTES as u64);
    let newcomer = ring.add_machine();
    let full_seat =
        |ring: &Scenario| ring.report(newcomer)?.seats.into_iter().find(|it| it.voting && !it.thin);
    assert!(ring.step_until(30 * PROMISE, |ring| full_seat(ring).is_some()));
    let start = String::from_utf8(full_seat(&ring).unwrap().range.start.to_vec()).unwrap().max("a".into());

    ring.retune(|tuning| tuning.link_bandwidth = 5 * VALUE_BYTES as u64);
    ring.run_for(3 * SECOND);
    ring.kill(newcomer);
    fill(&mut ring, &start, 70);
    ring.start(newcomer);
    ring.run_for(PROMISE);
    ring.kill(MachineId(1));
    assert_eq!(read(&mut ring, VIA, Span::key(&format!("{start}/0000"))).len(), 1);
    ring.judge().unwrap();
}

/// A thin member takes no pauses, so its source is left with a debt of bandwidth.
#[test]
fn it_does_not_pay_for_what_its_source_has_sent_to_a_thin_member() {
    for [source, learner] in [[0, 1], [1, 0]].map(|pair| pair.map(MachineId)) {
        let mut ring = three_nodes();
        ring.settle();
        ring.destroy(MachineId(2));
        // Without anti-entropy, these writes stay recent.
        lose(&mut ring, |it| it.carries(RequestKind::Pull) && it.from.0 < 2);
        fill(&mut ring, "a", 150);
        ring.retune(|tuning| tuning.copy_bandwidth = 4 * VALUE_BYTES as u64);
        let thin = ring.add_machine();
        let votes = |ring: &Scenario| ring.report(thin).is_some_and(|it| it.seats.iter().any(|it| it.voting));
        assert!(ring.step_until(3 * PROMISE, votes));
        heal(&mut ring);

        ring.kill(learner);
        write(&mut ring, source, |attempt| {
            Request::of((0..10).map(|n| put(&format!("z{n}"), format!("{n} {attempt:VALUE_BYTES$}"))))
        });
        ring.kill(thin);
        ring.start(learner);
        assert_eq!(read(&mut ring, source, Span::key("z0")).len(), 1);
        ring.judge().unwrap();
    }
}

/// Whether a member that its group needs is back within ten seconds, while its disk is busy with one sync of 500 ms after another.
fn is_back_in_time_on_a_busy_disk(cold_share: f64) -> bool {
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, Tuning::default());
    let [dead, needed] = [1, 2].map(MachineId);
    ring.settle();
    ring.kill(needed);
    for part in 0..12 {
        let row = |attempt, n| put(&format!("k{part}/{n}"), format!("{part} {n} {attempt}"));
        write(&mut ring, VIA, |attempt| Request::of((0..1000).map(|n| row(attempt, n))));
    }
    ring.kill(dead);
    ring.start(needed);
    ring.shrink_cache(needed, cold_share);
    for _ in 0..20 {
        ring.hang_disk(needed, SECOND / 2);
        ring.run_for(SECOND / 2);
    }
    ring.report(needed).expect("it runs").seats.iter().all(|seat| seat.voting)
}

/// Each of its loads waits for a sync, so a chunk must not take many in a row.
#[test]
fn a_needed_member_with_a_cold_cache_and_slow_syncs_is_back_in_time() {
    assert!(is_back_in_time_on_a_busy_disk(0.0), "even a warm cache is too slow");
    assert!(is_back_in_time_on_a_busy_disk(0.3), "a cold cache keeps the group from its majority");
}
