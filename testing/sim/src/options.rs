//! What can be fixed by hand instead of drawn from the seed.

use std::fmt;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use strum::VariantArray;
use torc_protocol::config::Bug;

use crate::fault::Fault;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// Exactly these classes of fault, separated by commas, or `none`
    #[arg(long, value_parser = faults)]
    pub faults: Option<FaultList>,
    /// Never draws these classes of fault, so that the others strike more often
    #[arg(long, value_parser = faults, conflicts_with = "faults")]
    pub without: Option<FaultList>,
    /// The size of the ring; never fewer than the replicas
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..=1000))]
    pub nodes: Option<u16>,
    /// The copies of each key
    #[arg(long, value_parser = PossibleValuesParser::new(["3", "5", "7"]).try_map(|f| f.parse::<u8>()))]
    pub replicas: Option<u8>,
    /// The share of probes on which a live peer is declared dead
    #[arg(long, value_parser = share)]
    pub suspect_rate: Option<f64>,
    // Tests the timings and sizes that real nodes have. It is off because varied ones make rare paths common.
    // Turn it on to see whether a failure needs an odd setting. The gain was not measured. No journal entry
    // is about this flag; journal/decisions/simulator.md is about the simulator.
    /// Keeps every timing and size at its default
    #[arg(long)]
    pub default_tuning: bool,
    // Gives every run to the leases. It is off so that most runs test the store beneath them. Turn it on
    // after a change to leases or named requests. The gain was not measured. See journal/decisions/leases.md.
    /// Gives every run clients of leases and named requests, and not only a quarter of them
    #[arg(long)]
    pub leases: bool,
    // Gives every run to writers that collide. It is off so that most runs have a wider mix of requests. Turn it on
    // after a change to commits or to atomic operations. See journal/decisions/atomic-operations.md.
    /// Gives every run bursts of atomic operations on a few keys, and not only a quarter of them
    #[arg(long)]
    pub atomics: bool,
    // Gives every run to shared reads. It is off so that most runs have a wider mix of requests. Turn it on after a
    // change to shared pages or to the sequencer. See journal/decisions/shared-pages.md.
    /// Gives every run a crowd that reads one page, and not only a fifth of them
    #[arg(long)]
    pub crowd: bool,
    // Demands of every run that it heals without an operator. It is off because reboots and old disks need
    // runs too. Turn it on after a change to restarts. The gain was not measured. See
    // journal/bugs/tests-that-were-eased.md.
    /// Reboots no machine, as in a quarter of the runs, so that the ring must heal without an operator
    #[arg(long)]
    pub only_kills: bool,
    // Holds a ring with faults to the deadlines of a calm one. It is off because members need faults too. Turn it on after a
    // change to gateways or to the scans of leases. See journal/bugs/a-stuck-renewal-prolonged-all-leases.md.
    /// Strikes only gateways and spares, and demands that leases end on time and that the history lasts
    #[arg(long, conflicts_with_all = ["faults", "without", "long_life"])]
    pub bystanders: bool,
    // Shows an open bug in about one seed of 130. It is off so that any other failure stands out. Turn it on after a change to
    // how leases end beside faulty members. See journal/bugs/three-eased-tests.md.
    /// Goes on striking spares that have gained a seat
    #[arg(long, requires = "bystanders")]
    pub former_spares: bool,
    // Finds bugs that need a long past. It is off because such runs take longer. Turn it on after a change to
    // what nodes forget. The gain was not measured. See journal/bugs/very-old-disk.md, for one that it found.
    /// Runs several rounds of faults, with long absences, very old disks and very old packets
    #[arg(long, conflicts_with_all = ["leases", "atomics", "only_kills"])]
    pub long_life: bool,
    // Shows that the checks can notice a mistake. It is off because it makes the protocol wrong. Turn it on
    // to test the simulator. See journal/decisions/simulator.md, which has the figures for the planted bugs.
    /// Switches on a known wrong shortcut, which some seed should then expose
    #[arg(long, value_parser = named::<Bug>)]
    pub bug: Option<Bug>,
    // Shows whether a bug also reaches a client. It is off because the invariants catch bugs that no answer
    // shows. Turn it on to judge how bad a failure is. The gain was not measured. See journal/decisions/blind-spots.md.
    /// Judges only the answers and the healing, and not the nodes' own state
    #[arg(long)]
    pub no_invariants: bool,
}

/// Under its own name, because clap takes a plain `Vec` for a flag that is repeated.
type FaultList = Vec<Fault>;

fn faults(list: &str) -> Result<FaultList, String> {
    list.split(',').filter(|name| *name != "none").map(named).collect()
}

fn named<T: VariantArray + fmt::Display + Copy>(name: &str) -> Result<T, String> {
    let found = T::VARIANTS.iter().copied().find(|variant| variant.to_string() == name);
    found.ok_or_else(|| format!("choose from {}", comma_separated(T::VARIANTS)))
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a number from 0 to 1")
}

fn comma_separated(items: &[impl fmt::Display]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(",")
}

/// The flags that give these options again, each after a space.
impl fmt::Display for Options {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list =
            |faults: &FaultList| if faults.is_empty() { "none".into() } else { comma_separated(faults) };
        let flags = [
            self.faults.as_ref().map(|faults| format!("faults {}", list(faults))),
            self.without.as_ref().map(|faults| format!("without {}", list(faults))),
            self.nodes.map(|nodes| format!("nodes {nodes}")),
            self.replicas.map(|replicas| format!("replicas {replicas}")),
            self.suspect_rate.map(|rate| format!("suspect-rate {rate}")),
            self.default_tuning.then(|| "default-tuning".into()),
            self.leases.then(|| "leases".into()),
            self.atomics.then(|| "atomics".into()),
            self.crowd.then(|| "crowd".into()),
            self.only_kills.then(|| "only-kills".into()),
            self.bystanders.then(|| "bystanders".into()),
            self.former_spares.then(|| "former-spares".into()),
            self.long_life.then(|| "long-life".into()),
            self.bug.map(|bug| format!("bug {bug}")),
            self.no_invariants.then(|| "no-invariants".into()),
        ];
        flags.into_iter().flatten().try_for_each(|flag| write!(f, " --{flag}"))
    }
}
