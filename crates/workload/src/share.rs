//! One process's part of a run that several make together.

use std::fmt::{self, Display};
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};

#[derive(Clone, Copy, Debug)]
pub struct Share {
    index: u32,
    count: u32,
}

impl Share {
    /// An edit's number ends with its share's index.
    pub const MOST: u32 = 1024;
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// From zero.
    pub fn index(self) -> u32 {
        self.index
    }

    pub fn count(self) -> u32 {
        self.count
    }

    /// The articles that this process alone writes. They are neighbours, so that it can audit them alone.
    pub fn of(self, articles: Range<u32>) -> Range<u32> {
        let border = |index| (u64::from(articles.end) * u64::from(index) / u64::from(self.count)) as u32;
        border(self.index)..border(self.index + 1)
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (number, count) = text.split_once('/').context("it must be I/N, as in 2/3")?;
        let (number, count): (u32, u32) = (number.parse()?, count.parse()?);
        ensure!(
            (1..=count).contains(&number) && count <= Self::MOST,
            "I must be from 1 to N, and N at most {}",
            Self::MOST
        );
        Ok(Self { index: number - 1, count })
    }
}

impl Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.index + 1, self.count)
    }
}
