//! The segment for which each recent call was made, so that its replies can go straight to that segment's job.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::types::Key;

/// By the node's own serial numbers, which never wrap.
#[derive(Debug, Default)]
pub(super) struct Callers(BTreeMap<u64, Key>);

impl Callers {
    /// Forgets the oldest calls beyond `most`.
    pub fn note(&mut self, serials: RangeInclusive<u64>, key: &Key, most: usize) {
        self.0.extend(serials.map(|serial| (serial, key.clone())));
        while self.0.len() > most {
            self.0.pop_first();
        }
    }

    /// A call's id has only the low half of its serial number, so this takes the latest call with that half.
    pub fn get(&self, low_half: u32) -> Option<&Key> {
        let (&latest, _) = self.0.last_key_value()?;
        self.0.get(&latest.checked_sub((latest as u32).wrapping_sub(low_half).into())?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_calls_are_kept_when_their_ids_wrap() {
        const WRAP: u64 = 1 << 32;
        let (before, after) = (Key::from("before"), Key::from("after"));
        let mut callers = Callers::default();
        callers.note(WRAP - 4..=WRAP - 1, &before, 4);
        callers.note(WRAP..=WRAP + 1, &after, 4);
        let found = [u32::MAX - 2, u32::MAX - 1, u32::MAX, 0, 1, 2].map(|low_half| callers.get(low_half));
        assert_eq!(found, [None, Some(&before), Some(&before), Some(&after), Some(&after), None]);
    }
}
