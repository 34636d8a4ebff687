//! Random runs. The seeds are the same on every machine, and `scripts/soak` runs many more.

use rayon::prelude::*;
use strum::VariantArray;
use torc_checker::{Request, Span};
use torc_protocol::config::Tuning;
use torc_protocol::events::{Event, Events};
use torc_sim::script::{SECOND, put, read, small_and_forgetful, write};
use torc_sim::{Fault, Layout, MachineId, Options, Scenario, Tally, Trace, Verdict, simulate};

fn seeds(count: u64) -> impl ParallelIterator<Item = u64> {
    (0..count).into_par_iter()
}

fn run(seed: u64, options: &Options) -> Verdict {
    simulate(seed, options, Trace::Silent)
}

/// Returns the summed tallies.
fn pass(seeds: impl ParallelIterator<Item = u64>, options: Options) -> Tally {
    let verdicts: Vec<_> = seeds.map(|seed| (seed, run(seed, &options))).collect();
    let (mut failures, mut sum) = (Vec::new(), Tally::new());
    for (seed, Verdict { failure, tally, .. }) in verdicts {
        failures.extend(failure.map(|reason| format!("torc-sim replay {seed}{options}: {reason}")));
        tally.into_iter().for_each(|(name, count)| *sum.entry(name).or_default() += count);
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    sum
}

/// Feeds share what they read only among hundreds of wide watches, which no seed has. Here a replica crashes under them.
fn crowd_of_wide_watches() -> Events {
    let tuning = Tuning { history: 3600 * SECOND, ..small_and_forgetful() };
    let mut ring = Scenario::calm(1, Layout::even(5, 3), tuning);
    let (via, victim) = (MachineId(0), MachineId(4));
    let key = |number: usize| format!("m{number:04}");
    let rewrite = |ring: &mut Scenario, round: usize| {
        let row = |attempt, place: usize| {
            put(&key(round % 40 + place * 40), format!("{round:02} {place:02} {attempt:045}"))
        };
        write(ring, via, |attempt| Request::of((0..50).map(|place| row(attempt, place))));
    };
    (0..40).for_each(|round| rewrite(&mut ring, round));
    ring.settle();
    // In a crowd, a node has a watch ask again until it knows the range's views, and these watchers never do.
    ring.running().into_iter().for_each(|via| _ = read(&mut ring, via, Span::new("m", "n")));
    ring.start_watchers((0..900).map(|n| Span::new(key(n % 600), key(1999 - n * 7 % 600))).collect(), 1);
    for round in 40..60 {
        match round {
            48 => ring.crash(victim),
            54 => ring.start(victim),
            _ => rewrite(&mut ring, round),
        }
        ring.run_for(SECOND / 2);
    }
    ring.judge().unwrap();
    ring.events()
}

#[test]
fn every_seed_keeps_every_promise_and_no_path_goes_untried() {
    let mut tally = pass(seeds(2560), Options::default());
    assert!(tally["node.page_shared"] > 100, "the seeds seldom share a page");
    *tally.entry("node.sweep_shared".into()).or_default() += crowd_of_wide_watches().get(Event::SweepShared);
    // Seats are vacated only after long absences in rings without a spare.
    let small_rings = Options { nodes: Some(3), replicas: Some(3), long_life: true, ..Options::default() };
    let vacancies = pass(seeds(8), small_rings).remove("node.seat_vacated");
    *tally.entry("node.seat_vacated".into()).or_default() += vacancies.unwrap_or(0);
    let events = Event::VARIANTS.iter().map(|&event| format!("node.{}", <&str>::from(event)));
    let faults = Fault::VARIANTS.iter().filter(|fault| fault.strikes()).map(|fault| format!("fault.{fault}"));
    let calls = ["guarded_call.answered", "guarded_call.refused", "lease.put.lease_full"].map(String::from);
    let untried: Vec<_> = events
        .chain(faults)
        .chain(calls)
        .filter(|name| tally.get(name).is_none_or(|&count| count == 0))
        .collect();
    assert!(untried.is_empty(), "no seed reached {untried:?}");
}

/// A run has only so many strikes. In the full mix, the rarer faults take about a quarter of them.
#[test]
fn so_do_as_many_seeds_with_only_the_everyday_faults() {
    use Fault::*;
    let rarer = [
        GarbledWrite,
        NarrowLink,
        NarrowDisk,
        Stall,
        Twin,
        CrashLoop,
        ClockJump,
        Stranding,
        Survivors,
        OldSurvivor,
        Usurper,
    ];
    let rarer = [&rarer[..], &Fault::RECOVERIES].concat();
    pass(seeds(2560), Options { without: Some(rarer), ..Options::default() });
}

/// Recoveries among splits, merges and covers, with every mishap and every kind of loss that needs no old disk.
#[test]
fn so_do_seeds_full_of_recoveries() {
    use Fault::*;
    let faults = [&[Delay, Loss, Crash, CoordinatorCrash, Grudge][..], &Fault::RECOVERIES].concat();
    let tally = pass((0..120).into_par_iter(), Options { faults: Some(faults), ..Options::default() });
    let mishaps =
        ["CommandKilled", "SecondOperator", "SignerKilled", "SignerLost", "SignerRolledBack", "PowerCut"];
    let outcomes = ["LostNothing", "LostRecentWrites", "LostEverything", "Declined", "Overtaken", "repeats"];
    let names = mishaps
        .map(|it| format!("mishap.{it}"))
        .into_iter()
        .chain(outcomes.map(|it| format!("recovery.{it}")));
    let untried = Vec::from_iter(names.filter(|name| tally.get(name).is_none_or(|&count| count == 0)));
    assert!(untried.is_empty(), "no seed reached {untried:?}");
}

#[test]
fn so_does_a_ring_of_a_hundred() {
    pass(seeds(32), Options { nodes: Some(100), ..Options::default() });
}

/// So many nodes always have some wrong suspicion, and must place their replicas all the same.
#[test]
fn so_does_a_larger_ring_with_wrong_suspicions() {
    let options = Options { nodes: Some(120), suspect_rate: Some(0.005), ..Options::default() };
    pass(seeds(2), options);
}

#[test]
fn so_do_long_lives() {
    pass(seeds(64), Options { long_life: true, ..Options::default() });
}

#[test]
fn a_seed_always_runs_the_same_way() {
    let options = Options::default();
    seeds(64).for_each(|seed| assert_eq!(run(seed, &options), run(seed, &options), "seed {seed}"));
}
