//! Random runs: as many as the cores can do in a few seconds.

use rayon::prelude::*;
use torc_sim::{Options, Trace, Verdict, simulate};

fn seeds(per_core: usize) -> impl ParallelIterator<Item = u64> {
    (0..(per_core * rayon::current_num_threads()) as u64).into_par_iter()
}

fn run(seed: u64) -> Verdict {
    simulate(seed, &Options::default(), Trace::Silent)
}

#[test]
fn every_seed_keeps_every_promise() {
    let failure = |seed| run(seed).failure.map(|reason| format!("torc-sim replay {seed}: {reason}"));
    let failures: Vec<_> = seeds(32).filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_seed_always_runs_the_same_way() {
    seeds(2).for_each(|seed| assert_eq!(run(seed), run(seed), "seed {seed}"));
}
