//! Random runs: as many as the cores can do in half a minute.

use rayon::prelude::*;
use strum::VariantArray;
use torc_protocol::events::Event;
use torc_sim::{Fault, Options, Tally, Trace, Verdict, simulate};

fn seeds(per_core: usize) -> impl ParallelIterator<Item = u64> {
    (0..(per_core * rayon::current_num_threads().max(2)) as u64).into_par_iter()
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

#[test]
fn every_seed_keeps_every_promise_and_no_path_goes_untried() {
    let tally = pass(seeds(80), Options::default());
    let events = Event::VARIANTS.iter().map(|&event| format!("node.{}", <&str>::from(event)));
    let faults = Fault::VARIANTS.iter().filter(|fault| fault.strikes()).map(|fault| format!("fault.{fault}"));
    let untried: Vec<_> =
        events.chain(faults).filter(|name| tally.get(name).is_none_or(|&count| count == 0)).collect();
    assert!(untried.is_empty(), "no seed reached {untried:?}");
}

#[test]
fn so_does_a_ring_of_a_hundred() {
    pass(seeds(1), Options { nodes: Some(100), ..Options::default() });
}

#[test]
fn a_seed_always_runs_the_same_way() {
    let options = Options::default();
    seeds(2).for_each(|seed| assert_eq!(run(seed, &options), run(seed, &options), "seed {seed}"));
}
