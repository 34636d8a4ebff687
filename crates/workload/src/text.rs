//! Text that compresses about as prose does, and costs one copy to make and one comparison to check.

use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rand_distr::Zipf;

const CORPUS_BYTES: usize = 8 << 20;
const VOCABULARY: usize = 30_000;
/// Occurrences of `a` to `z` in a thousand letters of English.
const LETTER_WEIGHTS: [u32; 26] =
    [82, 15, 28, 43, 127, 22, 20, 61, 70, 2, 8, 40, 24, 67, 75, 19, 1, 60, 63, 91, 28, 10, 24, 2, 20, 1];

/// One long run of invented words, from which every value is cut.
pub struct Corpus(Vec<u8>);

impl Corpus {
    pub fn new(rng: &mut impl Rng) -> Self {
        let letters = WeightedIndex::new(LETTER_WEIGHTS).expect("positive weights");
        let words: Vec<Vec<u8>> = (1..=VOCABULARY)
            .map(|rank| {
                // Common words are short.
                let length = rng.random_range(1..=3) + rank.ilog2() / 2;
                (0..length).map(|_| b'a' + letters.sample(rng) as u8).collect()
            })
            .collect();
        let ranks = Zipf::new(VOCABULARY as f64, 1.0).expect("a vocabulary");
        let mut text = Vec::with_capacity(CORPUS_BYTES);
        while text.len() < CORPUS_BYTES {
            text.extend(&words[ranks.sample(rng) as usize - 1]);
            text.extend(if rng.random_ratio(1, 15) { &b". "[..] } else { b" " });
        }
        Self(text)
    }

    /// The same `choice` and `length` always give the same text.
    pub fn passage(&self, choice: u64, length: usize) -> &[u8] {
        let start = choice % (self.0.len() - length) as u64;
        &self.0[start as usize..][..length]
    }
}
