//! Work on many leases shares a transaction only within a segment, so that an outage holds up no lease that can do without it.

use torc_protocol::keys::{Key, KeyRange, successor};

use crate::host::Host;

/// Divides the items by the segments of their rows, as far as the node knows those, into groups of up to `most`.
pub async fn by_segment<T>(
    host: &impl Host,
    mut items: Vec<T>,
    most: usize,
    row_of: impl Fn(&T) -> Key,
) -> Vec<Vec<T>> {
    items.sort_by_cached_key(&row_of);
    let [first, .., last] = &items[..] else { return Vec::from_iter(items.pop().map(|item| vec![item])) };
    let span = KeyRange::new(row_of(first), successor(&row_of(last)));
    let borders = host.borders(span).await;
    let mut groups: Vec<(usize, Vec<T>)> = Vec::new();
    for item in items {
        let row = row_of(&item);
        let segment = borders.partition_point(|border| *border <= row);
        match groups.last_mut() {
            Some((theirs, group)) if *theirs == segment && group.len() < most => group.push(item),
            _ => groups.push((segment, vec![item])),
        }
    }
    groups.into_iter().map(|(_, group)| group).collect()
}
