//! What a day came to, as a row of the table, in detail, and second by second.

use std::fmt;
use std::ops::Range;

use torc_workload::{Day, Kind, Target};

use super::causes;
use super::visits::{Count, Outcome, Percentile, Visit};
use crate::world::MachineId;

const SITES: [(u8, char); 3] = [(0, 'a'), (1, 'b'), (2, 'c')];

/// The visits' times count from the beginning of the day, and they are in that order.
pub struct Summary {
    pub(super) day: Day,
    /// Those that the target is about.
    pub(super) counted: Vec<Visit>,
    /// Those that were sent to the sick machine, a weak one or to the lost site.
    pub(super) apart: Vec<Visit>,
    pub(super) bots: Vec<Visit>,
    /// The nodes of the sick machine, the weak ones or the lost site.
    pub(super) struck: Vec<MachineId>,
    /// How often a live node has lost a seat as if it were dead.
    pub evictions: u64,
    /// Sentences about the ring and what happened to it.
    pub(super) notes: Vec<String>,
}

impl Summary {
    pub const HEADING: &str = "                                                                    worst    worst   p99 in ms\n\
        day                on time    floor  target                  met   second     10 s   read   page recent   edit  conflicts";

    pub fn percent_on_time(&self) -> f64 {
        Count::of(&self.counted).percent_on_time()
    }

    /// The share of the ideal reads that were on time.
    pub fn floor_percent(&self) -> f64 {
        floor_percent(&self.counted)
    }

    /// Of the operations that were due in these seconds.
    pub fn percent_on_time_in(&self, seconds: Range<u64>) -> f64 {
        Count::of(self.counted.iter().filter(|visit| seconds.contains(&visit.due.as_secs())))
            .percent_on_time()
    }

    /// The share that was neither served on time nor refused.
    pub fn percent_late_in(&self, seconds: Range<u64>) -> f64 {
        let visits = self.counted.iter().filter(|visit| seconds.contains(&visit.due.as_secs()));
        let is_late = |visit: &&Visit| visit.is_missed() && visit.outcome != Outcome::Refused;
        100.0 * visits.clone().filter(is_late).count() as f64 / visits.count() as f64
    }

    pub fn on_time_a_second_in(&self, seconds: Range<u64>, kinds: &[Kind]) -> f64 {
        let is_counted =
            |visit: &&Visit| seconds.contains(&visit.due.as_secs()) && kinds.contains(&visit.kind);
        let Count { offered, missed, .. } = Count::of(self.counted.iter().filter(is_counted));
        (offered - missed) as f64 / seconds.count() as f64
    }

    pub fn meets_target(&self) -> bool {
        self.day.target().is_met(
            self.percent_on_time(),
            self.worst_window(Target::WINDOW_SECONDS),
            self.failures(),
        )
    }

    /// How many operations were refused or never answered.
    pub fn failures(&self) -> u64 {
        let has_failed = |visit: &&Visit| matches!(visit.outcome, Outcome::Refused | Outcome::Unanswered);
        self.counted.iter().filter(has_failed).count() as u64
    }

    fn by_second(&self) -> impl Iterator<Item = &[Visit]> {
        self.counted.chunk_by(|a, b| a.due.as_secs() == b.due.as_secs())
    }

    /// The lowest share of any `length` seconds in a row. The first seconds of a lost site are left out.
    fn worst_window(&self, length: usize) -> f64 {
        let counts = self.by_second().map(Count::of);
        let seconds: Vec<_> = counts.map(|it| ((it.offered - it.missed) as u64, it.offered as u64)).collect();
        self.day.target().worst_window(&seconds, length).1
    }

    /// The share and the latency of each operation at each site, and the misses by cause.
    pub fn details(&self) -> impl fmt::Display {
        fmt::from_fn(|f| {
            let Count { offered, missed, .. } = Count::of(&self.counted);
            writeln!(
                f,
                "== {}: {missed} of {offered} operations missed, and {} of those failed",
                self.day,
                self.failures()
            )?;
            for note in &self.notes {
                writeln!(f, "{note}")?;
            }
            if !self.apart.is_empty() {
                let apart = Count::of(&self.apart);
                let all = Count::of(self.counted.iter().chain(&self.apart)).percent_on_time();
                write!(f, "Counted apart: {} sent to those nodes, ", apart.offered)?;
                writeln!(f, "{:.3}% on time. With them the day has {all:.3}%.", apart.percent_on_time())?;
            }
            if let Some(last) = self.counted.last() {
                let rate = |visits: &[Visit]| {
                    let Count { offered, missed, .. } = Count::of(visits);
                    (offered - missed) as u64 / (last.due.as_secs() + 1)
                };
                writeln!(
                    f,
                    "On time a second: {} for the site, {} for bots.",
                    rate(&self.counted),
                    rate(&self.bots)
                )?;
            }
            self.write_sites(f)?;
            causes::write(f, &self.counted, &self.struck)
        })
    }

    fn write_sites(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:8}", "")?;
        for (_, name) in SITES {
            write!(f, "   on time at {name}   p50   p99")?;
        }
        writeln!(f)?;
        for kind in [Kind::Read, Kind::Page, Kind::Recent, Kind::Edit, Kind::Bot] {
            let visits = if kind == Kind::Bot { &self.bots } else { &self.counted };
            if visits.is_empty() {
                continue;
            }
            write!(f, "{kind:8}")?;
            for (site, _) in SITES {
                let here: Vec<_> =
                    visits.iter().filter(|visit| visit.kind == kind && visit.site == site).collect();
                if here.is_empty() {
                    write!(f, "{:27}", "")?;
                    continue;
                }
                let share = Count::of(here.iter().copied()).percent_on_time();
                let [median, p99] = [50, 99].map(|percent| Percentile::of(percent, here.iter().copied()));
                write!(f, "{share:14.3}% {median:>5} {p99:>5}")?;
            }
            writeln!(f)?;
        }
        write!(f, "{:8}", "floor")?;
        for (site, _) in SITES {
            let here = Vec::from_iter(self.counted.iter().filter(|visit| visit.site == site));
            if here.is_empty() {
                write!(f, "{:27}", "")?;
            } else {
                write!(f, "{:14.3}%{:12}", floor_percent(here), "")?;
            }
        }
        writeln!(f)
    }

    pub fn timeline(&self) -> impl fmt::Display {
        fmt::from_fn(|f| {
            writeln!(
                f,
                "second   on time   misses: read   page recent   edit    at a    at b    at c  served refused"
            )?;
            for visits in self.by_second() {
                write!(
                    f,
                    "{:6} {:8.3}%{:8}",
                    visits[0].due.as_secs(),
                    Count::of(visits).percent_on_time(),
                    ""
                )?;
                for kind in [Kind::Read, Kind::Page, Kind::Recent, Kind::Edit] {
                    write!(f, "{:7}", Count::of(visits.iter().filter(|visit| visit.kind == kind)).missed)?;
                }
                for (site, _) in SITES {
                    write!(f, "{:8}", Count::of(visits.iter().filter(|visit| visit.site == site)).missed)?;
                }
                let served =
                    visits.iter().filter(|visit| matches!(visit.outcome, Outcome::Served(_))).count();
                let refused = visits.iter().filter(|visit| visit.outcome == Outcome::Refused).count();
                writeln!(f, "{served:8}{refused:8}")?;
            }
            Ok(())
        })
    }
}

fn floor_percent<'a>(visits: impl IntoIterator<Item = &'a Visit>) -> f64 {
    let ideal = Vec::from_iter(visits.into_iter().filter_map(|visit| visit.ideal_is_on_time));
    let missed = ideal.iter().filter(|is_on_time| !**is_on_time).count();
    Count { offered: ideal.len(), missed, conflicts: 0 }.percent_on_time()
}

/// A row under [`Summary::HEADING`].
impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let target = self.day.target();
        let met = if self.meets_target() { "yes" } else { "NO" };
        write!(
            f,
            "{:17} {:7.3}% {:7.3}%  {target:23} {met:3}",
            self.day,
            self.percent_on_time(),
            self.floor_percent()
        )?;
        write!(f, " {:7.2}% {:7.2}%", self.worst_window(1), self.worst_window(Target::WINDOW_SECONDS))?;
        let of_kind = |kind| self.counted.iter().filter(move |visit| visit.kind == kind);
        for kind in [Kind::Read, Kind::Page, Kind::Recent, Kind::Edit] {
            write!(f, " {:>6}", Percentile::of(99, of_kind(kind)))?;
        }
        let edits = Count::of(of_kind(Kind::Edit));
        write!(
            f,
            " {:9.2}%",
            100.0 * edits.conflicts as f64 / (edits.offered + edits.conflicts).max(1) as f64
        )
    }
}
