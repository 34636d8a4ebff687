//! A ring's reports for those who may see no key, not even as the border of a segment.
//!
//! Each key gives way to its rank among all keys in the reports. That keeps their order, which is all that the picture
//! needs. It can only be done for all the reports at once, so one node collects them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use serde_json::ser::{CompactFormatter, Formatter, Serializer};
use torc_protocol::report::{ContactReport, Report};

use crate::Topology;

/// Where a node serves them.
pub const KEYLESS_REPORTS: &str = "/ring/reports";

#[derive(Serialize, Deserialize)]
struct Reports {
    /// The entrance's is the first.
    answered: Vec<Report>,
    silent: Vec<ContactReport>,
}

impl Topology {
    /// As JSON, for [`Topology::from_keyless_reports`].
    pub fn keyless_reports(&self) -> Vec<u8> {
        let mut answered = Vec::from_iter(self.nodes_and_gateways().chain(&self.of_other_eras).cloned());
        answered.sort_by_key(|report| report.peer.id != self.entrance);
        // A digest could confirm a guess at the borders from which it was made.
        let digests = ranks(answered.iter().flat_map(|it| &it.seats).map(|seat| seat.digest).collect());
        for report in &mut answered {
            report.vitals.usage.keys = None;
            report.seats.iter_mut().for_each(|seat| seat.digest = digests[&seat.digest]);
        }
        let reports = Reports { answered, silent: self.silent.clone() };

        let mut keys = BTreeSet::new();
        to_json(&reports, |key| {
            keys.insert(key.to_vec());
            String::new()
        });
        // The first key of all has to stay what it is.
        keys.insert(Vec::new());
        let (width, ranks) = (keys.len().to_string().len(), ranks(keys));
        to_json(
            &reports,
            |key| if key.is_empty() { String::new() } else { format!("#{:0width$}", ranks[key]) },
        )
    }

    pub fn from_keyless_reports(json: &[u8]) -> serde_json::Result<Self> {
        let Reports { answered, silent } = serde_json::from_slice(json)?;
        if answered.is_empty() {
            return Err(serde::de::Error::custom("there is no report"));
        }
        Ok(Self::of(answered, silent))
    }
}

fn ranks<T: Ord>(items: BTreeSet<T>) -> BTreeMap<T, u64> {
    items.into_iter().zip(0..).collect()
}

/// Every string of bytes counts as a key, so a field that is added to the reports is hidden too.
fn to_json(reports: &Reports, replace: impl FnMut(&[u8]) -> String) -> Vec<u8> {
    struct Replacing<F>(F);
    impl<F: FnMut(&[u8]) -> String> Formatter for Replacing<F> {
        fn write_byte_array<W: io::Write + ?Sized>(&mut self, writer: &mut W, key: &[u8]) -> io::Result<()> {
            CompactFormatter.write_byte_array(writer, self.0(key).as_bytes())
        }
    }
    let mut json = Serializer::with_formatter(Vec::new(), Replacing(replace));
    reports.serialize(&mut json).expect("a report can be written as JSON");
    json.into_inner()
}

#[cfg(test)]
mod tests {
    use torc_protocol::keys::KeyRange;
    use torc_protocol::report::FormerCopy;
    use torc_protocol::time::Timestamp;

    use super::*;
    use crate::fixtures::{node, seat, topology};

    #[test]
    fn the_picture_keeps_its_shape_and_its_flaws_but_no_key() {
        let whole = seat("", "secret/b", 1, [1, 2, 3]);
        let stranded = seat("secret/b", "secret/m", 1, [2, 4, 5]);
        let mut nodes = [node(2, [whole.clone(), stranded]), node(1, [whole.clone()]), node(3, [whole])];
        nodes[0].position = Some((0, "secret/a".into()));
        let range = KeyRange::new("secret/x", "secret/y");
        nodes[1].former_copies.push(FormerCopy { range, resolved_ts: Timestamp::ZERO });
        let known = topology(nodes);
        let json = known.keyless_reports();
        let as_numbers = serde_json::to_string(b"secret").unwrap();
        assert!(!str::from_utf8(&json).unwrap().contains(as_numbers.trim_matches(['[', ']'])));

        let shown = Topology::from_keyless_reports(&json).unwrap();
        assert_eq!(shown.entrance, known.entrance);
        let said = |it: &Topology| String::from_iter(it.verdict().concerns.into_iter().map(|it| it.text));
        assert!(said(&known).contains("secret/b"));
        assert_eq!(said(&shown), said(&known).replace("secret/b", "#2").replace("secret/m", "#3"));
    }
}
