//! Ordinary clients that load as fast as they can. Sizes and speeds are a tenth of a real ring's.

use std::sync::mpsc;
use std::time::Duration;

use torc_checker::{Outcome, Request};
use torc_protocol::ReplyKind;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_sim::scenes::UNTIL_IT_SHOWS;
use torc_sim::script::{SECOND, put, write};
use torc_sim::{CallId, Fate, Layout, MachineId, Processor, Scenario, Topology};

const KEYS: usize = 16;
const VALUE_BYTES: usize = 640;
/// In bytes a second: what a node may copy during a repair.
const CEILING: u64 = 2000;
const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

fn ring(seed: u64, nodes: usize, bits_a_second: u64) -> Scenario {
    let usual = Tuning::default();
    let tuning = Tuning {
        copy_bandwidth: usual.copy_bandwidth / 10,
        chunk_bytes: usual.chunk_bytes / 10,
        bulk_write_bytes: usual.bulk_write_bytes / 10,
        sample_bytes: usual.sample_bytes / 10,
        min_segment_bytes: usual.min_segment_bytes / 10,
        light_work: usual.light_work / 10,
        ..usual
    };
    let mut ring = Scenario::calm(seed, Layout::even(nodes, 5), tuning);
    ring.ignore_invariants();
    let micros = Duration::from_micros;
    ring.processor = Some(Processor {
        packet: micros(20),
        message: micros(20),
        client_request: micros(60),
        kilobyte: micros(500),
    });
    for id in ring.running() {
        ring.limit_line(id, bits_a_second);
    }
    ring.run_for(10 * SECOND);
    ring
}

#[derive(Clone, Copy)]
struct Load {
    prefix: &'static str,
    clients: usize,
    in_flight: usize,
    seconds: u32,
}

struct Batch {
    number: usize,
    began: Duration,
    call: Result<CallId, Duration>,
}

impl Load {
    /// Returns the longest that a batch has taken, with all its repeats, and how many have got through.
    fn run(self, ring: &mut Scenario) -> (Duration, usize) {
        let nodes = ring.running().len();
        let (mut longest, mut calls) = (Duration::ZERO, 0);
        let mut begun = vec![self.in_flight; self.clients];
        let first = |slot| Batch { number: slot / self.clients, began: ring.now(), call: Err(ring.now()) };
        let mut batches = Vec::from_iter((0..self.clients * self.in_flight).map(first));
        for step in 1..=self.seconds * 50 {
            for (batch, client) in batches.iter_mut().zip((0..self.clients).cycle()) {
                let now = ring.now();
                longest = longest.max(now - batch.began);
                match batch.call.ok().and_then(|call| ring.outcome(call)) {
                    Some(Outcome::Answered(_)) => {
                        *batch = Batch { number: begun[client], began: now, call: Err(now) };
                        begun[client] += 1;
                    }
                    Some(_) => batch.call = Err(now + RETRY_PAUSE),
                    None => {}
                }
                if batch.call.is_err_and(|due| due <= now) {
                    calls += 1;
                    let request = self.request(client, batch.number, calls);
                    batch.call = Ok(ring.submit(MachineId(calls % nodes), calls, request, TIMEOUT));
                }
            }
            ring.run_for(SECOND / 50);
            if step % 250 == 0 {
                let (segments, moves) =
                    (Topology::of(ring).groups.len(), ring.events().get(Event::SeatMoved));
                let (done, peak) = (begun.iter().sum::<usize>() - batches.len(), peak_bytes(ring));
                let copied = ring.events().get(Event::BytesCopied) >> 20;
                println!(
                    "{} s: {done} batches, at worst {longest:.1?}; {segments} segments, {moves} moves, {copied} MiB copied, peak {peak:.2}",
                    step / 50
                );
            }
        }
        (longest, begun.iter().sum::<usize>() - batches.len())
    }

    fn request(self, client: usize, number: usize, call: usize) -> Request {
        let place = (number as u32).wrapping_mul(2_654_435_761);
        let key = |index| format!("{}{client}/{place:08x}/{index:02}", self.prefix);
        Request::of((0..KEYS).map(|index| put(&key(index), format!("{call:VALUE_BYTES$}"))))
    }
}

/// Of the node with the most, as a multiple of the mean.
fn peak_bytes(ring: &Scenario) -> f64 {
    let bytes = Vec::from_iter(ring.running().into_iter().filter_map(|id| Some(ring.report(id)?.bytes)));
    *bytes.iter().max().unwrap() as f64 * bytes.len() as f64 / bytes.iter().sum::<u64>() as f64
}

fn load_nine_new_prefixes(seed: u64) -> (Duration, usize) {
    let mut ring = ring(seed, 36, 100_000_000);
    Load { prefix: "a", clients: 1, in_flight: 32, seconds: 5 }.run(&mut ring);
    ring.run_for(40 * SECOND);
    Load { prefix: "new", clients: 9, in_flight: 128, seconds: 25 }.run(&mut ring)
}

#[test]
fn batches_keep_getting_through_when_nine_clients_each_load_a_new_prefix() {
    let (_, done) = load_nine_new_prefixes(1);
    // Most rings get through 10,000, and the worst of six under 5,000.
    assert!(done >= 3000, "only {done} batches have got through");
}

/// An open bug, which most seeds show.
#[test]
#[should_panic(expected = "a batch has starved")]
fn no_batch_starves_on_any_ring() {
    for seed in UNTIL_IT_SHOWS {
        let (longest, _) = load_nine_new_prefixes(seed);
        assert!(longest < 24 * SECOND, "a batch has starved for {longest:?} with seed {seed}");
    }
}

#[test]
fn a_new_ring_evens_out_although_a_load_keeps_it_overloaded() {
    let mut ring = ring(1, 15, 10_000_000);
    Load { prefix: "new", clients: 1, in_flight: 96, seconds: 30 }.run(&mut ring);
    assert!(peak_bytes(&ring) < 1.4, "{}", peak_bytes(&ring));
}

#[test]
fn a_newcomer_is_filled_although_each_seat_is_a_small_part_of_a_share() {
    let tuning =
        Tuning { sample_bytes: 64, min_segment_bytes: 64, max_segment_bytes: 8 << 10, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites: &[0], ..Layout::even(3, 3) }, tuning);
    write(&mut ring, MachineId(0), |attempt| {
        Request::of((0..700).map(|number| put(&format!("{number:03}"), format!("{attempt:500}"))))
    });
    ring.settle();
    let newcomer = ring.add_machine();
    ring.run_for(30 * SECOND);
    let bytes = ring.report(newcomer).unwrap().bytes;
    assert!(bytes > 150_000, "{bytes}");
}

#[test]
fn a_leave_goes_before_balance() {
    (1..=4).for_each(leave_while_newcomers_are_filled);
}

fn leave_while_newcomers_are_filled(seed: u64) {
    let tuning =
        Tuning { sample_bytes: 64, min_segment_bytes: 64, max_segment_bytes: 32 << 10, ..Tuning::default() };
    let tuning = Tuning { chunk_bytes: 1000, copy_bandwidth: 2000, ..tuning };
    let mut ring = Scenario::calm(seed, Layout { sites: &[0], ..Layout::even(5, 5) }, tuning);
    write(&mut ring, MachineId(0), |attempt| {
        Request::of((0..700).map(|number| put(&format!("{number:03}"), format!("{attempt:500}"))))
    });
    ring.settle();
    (0..15).for_each(|_| _ = ring.add_machine());
    ring.run_for(20 * SECOND);
    let leaver = MachineId(1);
    let (held, before) = (ring.report(leaver).unwrap().bytes, ring.events().get(Event::BytesCopied));
    ring.leave(leaver);
    assert!(ring.step_until(600 * SECOND, |ring| ring.node(leaver).is_none()), "the leave does not end");
    let copied = ring.events().get(Event::BytesCopied) - before;
    assert!(copied < held * 3 / 2, "the leave has waited for other copies: {copied} bytes for {held}");
}

/// One of five members has died, and `spares` at its site have begun to take its seats.
fn ring_in_repair(sites: &'static [u8], spares: usize, restarted: &[MachineId]) -> Scenario {
    let tuning =
        Tuning { sample_bytes: 64, min_segment_bytes: 64, max_segment_bytes: 16 << 10, ..Tuning::default() };
    let mut ring = Scenario::calm(1, Layout { sites, ..Layout::even(5, 5) }, tuning);
    write(&mut ring, MachineId(0), |attempt| {
        Request::of((0..700).map(|number| put(&format!("{number:03}"), format!("{attempt:500}"))))
    });
    ring.settle();
    for &member in restarted {
        ring.kill(member);
        ring.start(member);
        ring.settle();
    }
    ring.retune(|tuning| (tuning.chunk_bytes, tuning.copy_bandwidth) = (1000, CEILING));
    ring.destroy(MachineId(3));
    (0..spares).for_each(|_| _ = ring.add_machine_at(0));
    let before = ring.events().get(Event::BytesCopied);
    assert!(ring.step_until(900 * SECOND, |ring| ring.events().get(Event::BytesCopied) > before + 100_000));
    ring
}

/// How many ceilings' worth of copies three spares get together.
fn sources_busy_in_a_repair(sites: &'static [u8]) -> f64 {
    let mut ring = ring_in_repair(sites, 3, &[]);
    let before = ring.events().get(Event::BytesCopied);
    ring.run_for(30 * SECOND);
    (ring.events().get(Event::BytesCopied) - before) as f64 / (30 * CEILING) as f64
}

/// Bytes in all would hide a lone source, since no copy pauses for more than 5 s, and twenty then exceed its ceiling.
fn assert_sources_share_twenty_copies(sites: &'static [u8], restarted: &[MachineId]) {
    let mut ring = ring_in_repair(sites, 20, restarted);
    let (sender, senders) = mpsc::channel();
    ring.intercept(move |it| {
        if it.to.0 >= 5 && it.carries(ReplyKind::Chunk) {
            _ = sender.send(it.from);
        }
        Fate::Deliver
    });
    ring.run_for(15 * SECOND);
    let senders = Vec::from_iter(senders.try_iter());
    let chunks = [0, 1, 2, 4].map(|member| senders.iter().filter(|from| from.0 == member).count());
    assert!(
        chunks.iter().all(|&count| 2 * count < senders.len()),
        "one member sends most chunks: {chunks:?}"
    );
}

#[test]
fn copies_leave_a_long_queue_at_the_only_member_that_has_not_restarted() {
    assert_sources_share_twenty_copies(&[0], &[0, 1, 2].map(MachineId));
}

#[test]
fn copies_leave_a_long_queue_at_the_only_member_of_their_site() {
    assert_sources_share_twenty_copies(&[0, 1, 2], &[]);
}

#[test]
fn a_repair_draws_on_several_sources_at_its_own_site() {
    let busy = sources_busy_in_a_repair(&[0]);
    assert!(busy > 1.5, "{busy}");
}

/// An open bug: the only member at the spares' site sends everything while its queue is short (`journal/bugs/crowded-sources.md`).
#[test]
#[should_panic(expected = "the other sites' members send nothing")]
fn a_repair_draws_on_other_sites_while_its_only_near_source_is_crowded() {
    let busy = sources_busy_in_a_repair(&[0, 1, 2]);
    assert!(busy > 1.5, "the other sites' members send nothing: {busy}");
}

#[test]
fn a_file_is_loaded_although_some_sync_is_always_late() {
    let mut ring = Scenario::calm(1, Layout::even(5, 5), Tuning::default());
    ring.settle();
    ring.running().into_iter().for_each(|id| ring.cap_disk(id, 6.5));
    let mut load = None;
    for step in 0..400 {
        ring.submit(
            MachineId(step % 5),
            step,
            Request::of([put(&format!("a{step}"), step.to_string())]),
            TIMEOUT,
        );
        if step == 60 {
            let file = Request::load(vec![("k".into(), "loaded".into())]).unwrap();
            load = Some(ring.submit(MachineId(0), 400, file, 120 * SECOND));
        }
        ring.run_for(SECOND / 20);
    }
    let outcome = ring.outcome(load.unwrap());
    assert!(matches!(outcome, Some(Outcome::Answered(_))), "{outcome:?}");
}
