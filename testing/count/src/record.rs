//! The table of counts, with a row for each scene.

use std::fmt::{self, Display, Formatter};
use std::str::FromStr;

use anyhow::{Context, Error, Result};

pub const COLUMNS: [&str; 8] =
    ["packets", "messages", "bytes", "allocations", "lookups", "scanned", "written", "logged"];
const ALLOWED_RISE: f64 = 0.02;
/// The table has two decimals.
const ROUNDING: f64 = 0.01;

pub type Counts = [f64; COLUMNS.len()];

#[derive(Default)]
pub struct Record(Vec<(String, Counts)>);

impl Record {
    pub fn add(&mut self, scene: &str, counts: Counts) {
        self.0.push((scene.to_owned(), counts));
    }

    /// A sentence for each count that is too high. A scene that has no record has no allowance.
    pub fn rises_above(&self, earlier: &Self) -> Vec<String> {
        let mut rises = Vec::new();
        for (scene, counts) in &self.0 {
            let recorded = earlier.0.iter().find(|(name, _)| name == scene).map(|&(_, counts)| counts);
            for ((column, now), before) in COLUMNS.iter().zip(counts).zip(recorded.unwrap_or_default()) {
                if *now > before * (1.0 + ALLOWED_RISE) + ROUNDING {
                    rises.push(format!("In the scene {scene}, {column} rose from {before:.2} to {now:.2}."));
                }
            }
        }
        rises
    }
}

impl Display for Record {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<8}{}", "scene", COLUMNS.map(|column| format!("{column:>12}")).concat())?;
        self.0.iter().try_for_each(|(scene, counts)| {
            writeln!(f, "{scene:<8}{}", counts.map(|count| format!("{count:>12.2}")).concat())
        })
    }
}

impl FromStr for Record {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |line: &str| {
            let (scene, counts) = line.split_once(' ')?;
            let counts: Option<Vec<f64>> = counts.split_whitespace().map(|it| it.parse().ok()).collect();
            Some((scene.to_owned(), counts?.try_into().ok()?))
        };
        let rows = text.lines().skip(1).map(|line| parse(line).with_context(|| format!("bad row: {line}")));
        rows.collect::<Result<_>>().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(scene: &str, messages: f64) -> Record {
        Record(vec![(scene.to_owned(), [0.004, messages, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0])])
    }

    #[test]
    fn only_a_rise_of_over_two_percent_or_a_new_scene_is_reported() {
        let earlier: Record = record("edit", 100.0).to_string().parse().unwrap();
        for messages in [50.0, 100.0, 102.0] {
            assert!(record("edit", messages).rises_above(&earlier).is_empty());
        }
        assert_eq!(
            record("edit", 102.1).rises_above(&earlier),
            ["In the scene edit, messages rose from 100.00 to 102.10."]
        );
        assert_eq!(record("read", 5.0).rises_above(&earlier).len(), 1);
    }

    #[test]
    fn a_damaged_row_is_refused() {
        for row in ["edit", "edit 1 2", "edit 1 2 3 4 5 6 7 x"] {
            assert!(format!("scene\n{row}").parse::<Record>().is_err());
        }
    }
}
