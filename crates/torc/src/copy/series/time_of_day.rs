//! Turns a time of day into a revision, by a follower's readings of both clocks.
//!
//! Between two readings the ring's time may have stood still, or jumped, or both. The result errs towards the past, which
//! is the safe side for somebody who is undoing a mistake.

use crate::copy::archive::ClockReading;

/// The ring's time stands still only in an outage, and there is no room for one between readings that are this close.
const CLOSE_MICROS: i64 = 1_500_000;
/// A follower that is served leaves no more between its readings, even if a node fails to answer.
const LONGEST_READ_MICROS: i64 = 12_000_000;

/// By how much the machine's clock has gained on the ring's between two readings, if that is more than a late answer explains.
fn step(before: ClockReading, after: ClockReading) -> Option<i64> {
    let lead = |it: ClockReading| it.unix_micros.saturating_sub(it.revision);
    Some(lead(after).saturating_sub(lead(before))).filter(|step| step.saturating_abs() > CLOSE_MICROS)
}

pub fn has_forward_step(readings: &[ClockReading]) -> bool {
    readings.windows(2).any(|pair| step(pair[0], pair[1]) > Some(0))
}

/// Corrects the times of day that were read while the machine's clock was behind, and says whether there were any.
///
/// A step by itself may be a jump or a standstill of the ring's time. But if the machine's clock loses some time, and later gains
/// as much, then it was wrong in between. A gain that it loses again is a late answer or a clock that was ahead, and moves nothing.
pub fn correct_slow_spells(readings: &mut [ClockReading]) -> bool {
    let steps = Vec::from_iter(
        (1..readings.len()).filter_map(|at| Some((at, step(readings[at - 1], readings[at])?))),
    );
    let (mut open, mut has_corrected) = (Vec::<(usize, i64)>::new(), false);
    for (end, step) in steps {
        let undoes = |earlier: i64| {
            earlier.saturating_add(step).saturating_abs() <= CLOSE_MICROS.max(step.saturating_abs() / 16)
        };
        // One step may make up for several, such as two pauses.
        let mut sum = 0_i64;
        let several = open.iter().rposition(|&(_, earlier)| {
            sum = sum.saturating_add(earlier);
            undoes(sum)
        });
        let one = open.iter().rposition(|&(_, earlier)| undoes(earlier)).map(|at| at..at + 1);
        let Some(undone) = several.map(|first| first..open.len()).or(one) else {
            open.push((end, step));
            continue;
        };
        for (start, lost) in open.drain(undone).filter(|&(_, earlier)| earlier < 0) {
            readings[start..end]
                .iter_mut()
                .for_each(|it| it.unix_micros = it.unix_micros.saturating_sub(lost));
            has_corrected = true;
        }
    }
    has_corrected
}

/// The last reading before a time of day, and the first one after it.
#[derive(Clone, Copy)]
pub struct Bracket {
    pub before: ClockReading,
    pub after: ClockReading,
    unix_micros: i64,
}

impl Bracket {
    /// Gives one if some reading is that late. `before` is the reading before them all.
    ///
    /// If the machine's clock has skipped the time, that may have been an outage, or the clock may have been ahead for a while. In
    /// that case it comes back, and only its steady passing of the time counts.
    pub fn find(
        unix_micros: i64,
        mut before: ClockReading,
        readings: impl Iterator<Item = ClockReading>,
    ) -> Option<Self> {
        let (mut skip, mut has_come_back) = (None::<Self>, false);
        for after in readings {
            if after.unix_micros < unix_micros {
                has_come_back |= skip.take().is_some();
            } else if let Some(skip) = skip {
                if after.revision.saturating_sub(skip.after.revision) > skip.width() {
                    break;
                }
            } else {
                let bracket = Self { before, after, unix_micros };
                if before.unix_micros <= unix_micros && bracket.width() <= LONGEST_READ_MICROS {
                    return Some(bracket);
                }
                skip = Some(bracket).filter(|_| !has_come_back);
            }
            if after.revision >= before.revision {
                before = after;
            }
        }
        skip
    }

    fn width(&self) -> i64 {
        self.after.unix_micros - self.before.unix_micros
    }

    /// Counting forwards goes too far after a standstill, and counting backwards stops too soon before a jump. If there
    /// is room for both, only the earlier reading itself is certain.
    pub fn revision(&self) -> i64 {
        let is_close = self.width() <= CLOSE_MICROS;
        if is_close { self.estimate() } else { self.before.revision }
    }

    /// Is too late only if the ring's time has both stood still and jumped between the readings.
    pub fn estimate(&self) -> i64 {
        let forwards = self.before.revision.saturating_add(self.unix_micros - self.before.unix_micros);
        forwards.min(self.backwards()).max(self.before.revision)
    }

    /// Counts from the later reading alone.
    pub fn backwards(&self) -> i64 {
        self.after
            .revision
            .saturating_sub(self.after.unix_micros - self.unix_micros)
            .max(self.before.revision)
    }

    /// Whether the later reading allows a far higher revision than the result.
    pub fn has_jumped(&self) -> bool {
        self.backwards().saturating_sub(self.revision()) > LONGEST_READ_MICROS
    }

    /// Whether the revision may be much older than the time that was asked for. Time in which the ring stood still
    /// does not count.
    pub fn is_vague(&self) -> bool {
        let Self { before, after, unix_micros } = self;
        (unix_micros - before.unix_micros).min(after.revision.saturating_sub(before.revision))
            > LONGEST_READ_MICROS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_during_an_outage_is_placed_before_it() {
        let readings = [(10, 1010), (20, 1020), (30, 5030)];
        let readings = readings.map(|(revision, unix_micros)| ClockReading { revision, unix_micros });
        let full = ClockReading { revision: 5, unix_micros: 1000 };
        let place = |time| Some(Bracket::find(time, full, readings.into_iter())?.revision());
        assert_eq!([1002, 1015, 3000, 5025, 5031].map(place), [Some(5), Some(15), Some(20), Some(25), None]);
    }
}
