//! What a run measured, and how far several runs can be trusted.

use hdrhistogram::Histogram;

#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    pub days: u32,
    pub machines: usize,
    /// For each repaired seat, from its holder's stop until another votes in it with a full copy.
    pub repair_seconds: Histogram<u64>,
    /// Repairs, leaves and returns, abandoned ones included.
    pub bytes_copied: f64,
    pub site_outages: u32,
    /// Departures that left some segment with too few voters.
    pub lost_majorities: u32,
    /// Departures after which some segment could not come back by itself.
    pub operator_calls: u32,
    /// Those calls at which a majority of the disks were gone.
    pub calls_with_data_at_risk: u32,
    /// Those calls at which no full copy of some segment was left.
    pub lost_ranges: u32,
    /// The mean of `lost_majorities`, worked out from the near misses.
    pub expected_lost_majorities: f64,
    /// Likewise, but a little low: it leaves out disks that are lost while a roll call waits.
    pub expected_operator_calls: f64,
    pub expected_calls_with_data_at_risk: f64,
    pub expected_lost_ranges: f64,
    /// At the end of the run.
    pub distinct_groups: usize,
    pub heaviest_bytes: f64,
}

impl Default for Outcome {
    fn default() -> Self {
        Self {
            days: 0,
            machines: 0,
            repair_seconds: Histogram::new(3).expect("three digits are within the histogram's range"),
            bytes_copied: 0.0,
            site_outages: 0,
            lost_majorities: 0,
            operator_calls: 0,
            calls_with_data_at_risk: 0,
            lost_ranges: 0,
            expected_lost_majorities: 0.0,
            expected_operator_calls: 0.0,
            expected_calls_with_data_at_risk: 0.0,
            expected_lost_ranges: 0.0,
            distinct_groups: 0,
            heaviest_bytes: 0.0,
        }
    }
}

impl Outcome {
    pub fn a_year(&self, in_this_run: f64) -> f64 {
        in_this_run * 365.0 / f64::from(self.days)
    }

    /// What the average machine receives, and so also what it sends.
    pub fn mean_mbit(&self) -> f64 {
        self.bytes_copied * 8.0 / 1e6 / self.machines as f64 / f64::from(self.days * crate::DAY)
    }
}

/// A mean over independent runs.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    pub mean: f64,
    /// Two standard errors. It speaks of chance alone, not of what the model leaves out.
    pub margin: f64,
}

impl Estimate {
    pub fn of(runs: &[Outcome], measure: impl Fn(&Outcome) -> f64) -> Self {
        let count = runs.len() as f64;
        let mean = runs.iter().map(&measure).sum::<f64>() / count;
        let variance = runs.iter().map(|run| (measure(run) - mean).powi(2)).sum::<f64>() / (count - 1.0);
        Self { mean, margin: 2.0 * (variance / count).sqrt() }
    }
}

impl std::fmt::Display for Estimate {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        if self.mean == 0.0 {
            return write!(out, "no near miss");
        }
        let decimals = (1.0 - self.mean.log10().floor()).max(0.0) as usize;
        write!(out, "{:.decimals$} ± {:.decimals$}", self.mean, self.margin)
    }
}
