//! The list of promises, which is kept in one place: the tables of `docs/promises.md`.

use crate::record::Promise;

pub fn all() -> impl Iterator<Item = (Promise, &'static str)> {
    include_str!("../../../docs/promises.md").lines().filter_map(|line| {
        let mut cells = line.strip_prefix("| ")?.strip_suffix(" |")?.split(" | ");
        Some((cells.next()?.parse().ok()?, cells.next()?))
    })
}

#[test]
fn no_promise_has_left_the_list() {
    let numbers: Vec<_> = all().map(|(number, _)| number).collect();
    assert!(numbers.len() >= 90);
    assert!(numbers.iter().copied().eq((1..).take(numbers.len())), "{numbers:?}");
}
