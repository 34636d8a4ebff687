//! One machine's share of a job.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use torc_bulk::Sizes;
use torc_protocol::keys::KeyRange;

/// Written as `2/3`, for the second of three.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Part {
    pub number: usize,
    pub of: usize,
}

impl Part {
    pub const WHOLE: Self = Self { number: 1, of: 1 };

    /// Its run of so many pieces of work. If those are ranges in key order, a part is thus one range.
    pub fn share(self, count: usize) -> Range<usize> {
        (self.number - 1) * count / self.of..self.number * count / self.of
    }

    /// Its run of some neighbouring ranges. With more parts than ranges, some parts have none.
    pub fn of_ranges(self, ranges: Vec<KeyRange>) -> Option<KeyRange> {
        let own = &ranges[self.share(ranges.len())];
        Some(own.first()?.hull(own.last()?))
    }

    pub fn of_bytes(self, sizes: &Sizes, range: &KeyRange) -> Option<KeyRange> {
        self.of_ranges(sizes.divide(range, self.of).into_iter().map(|run| run.range).collect())
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(number, of): (&str, &str)| {
            Some(Self { number: number.parse().ok()?, of: of.parse::<u16>().ok()?.into() })
        };
        let part = text.split_once('/').and_then(parse).filter(|part| (1..=part.of).contains(&part.number));
        part.ok_or("it must be like 2/3, for the second of three parts")
    }
}

impl fmt::Display for Part {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}/{}", self.number, self.of)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_piece_of_work_has_one_owner_and_a_part_must_exist() {
        let parts = ["1/3", "2/3", "3/3"].map(|text| text.parse::<Part>().unwrap());
        assert!(
            (0..10).all(|index| parts.iter().filter(|part| part.share(10).contains(&index)).count() == 1)
        );
        assert!(["0/3", "4/3", "1/0", "1", "-1/2", ""].iter().all(|text| text.parse::<Part>().is_err()));
    }
}
