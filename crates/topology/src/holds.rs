//! The oldest revision that a client keeps readable.

use std::time::Duration;

use torc_protocol::time::Timestamp;

use crate::{Concern, Severity, Topology};

/// A follower's is some minutes old, and a full backup's as old as that has run.
const WORTH_A_LOOK: Duration = Duration::from_secs(3600);

pub struct OldestHold<'a> {
    pub at: Timestamp,
    pub age: Duration,
    /// Unknown if no node that was asked for it answers.
    pub holder: Option<&'a str>,
}

impl Topology {
    /// How long the ring has run since a revision.
    pub fn age_of(&self, at: Timestamp) -> Duration {
        self.leaps.age_of(at, self.report_of_entrance().clock)
    }

    pub fn oldest_hold(&self) -> Option<OldestHold<'_>> {
        let holds = self.nodes_and_gateways().filter_map(|node| node.vitals.oldest_hold.as_ref());
        let oldest = holds.min_by_key(|hold| (hold.at, hold.holder.is_none()))?;
        Some(OldestHold { at: oldest.at, age: self.age_of(oldest.at), holder: oldest.holder.as_deref() })
    }

    pub(crate) fn long_hold(&self) -> Option<Concern> {
        let OldestHold { at, age, holder } = self.oldest_hold().filter(|hold| hold.age >= WORTH_A_LOOK)?;
        let text = format!(
            "{} holds a revision that is {} minutes old, so every disk keeps what has been overwritten since. If that is no \
             backup that you expect, run `torc release-holds --up-to {}`.",
            holder.map_or("A client".to_owned(), |name| format!("The client {name:?}")),
            age.as_secs() / 60,
            at.0
        );
        Some(Concern { severity: Severity::Notice, text })
    }
}

#[cfg(test)]
mod tests {
    use torc_protocol::report::HoldReport;

    use super::*;
    use crate::fixtures::{node, topology};

    #[test]
    fn an_old_hold_is_named_after_its_holder_although_only_one_node_knows_that() {
        let concern_after = |seconds| {
            let nodes =
                [(1, 5, None), (2, 5, Some("vault")), (3, 9, Some("other"))].map(|(number, at, holder)| {
                    let mut node = node(number, []);
                    node.clock = Timestamp(5) + Duration::from_secs(seconds);
                    node.vitals.oldest_hold =
                        Some(HoldReport { at: Timestamp(at), holder: holder.map(Into::into) });
                    node
                });
            topology(nodes).long_hold().map(|concern| concern.text)
        };
        assert_eq!(concern_after(600), None);
        assert!(
            concern_after(7200)
                .unwrap()
                .starts_with("The client \"vault\" holds a revision that is 120 minutes old")
        );
    }
}
