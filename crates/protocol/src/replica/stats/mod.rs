//! What a replica has measured of its size and its traffic. These are hints: no answer depends on them.

pub(super) mod contention;
pub(super) mod history_size;
pub(super) mod listing;
pub(super) mod traffic;

/// The statistics of one replica. Only the size of the history is saved.
#[derive(Clone, Debug, Default)]
pub(crate) struct Stats {
    /// An estimate of the size of each key's newest version, in total.
    pub bytes: u64,
    /// Whether `bytes` has been counted for the present range. From then on every write keeps it up to date.
    pub(super) is_measured: bool,
    pub(super) history: history_size::HistorySize,
    pub traffic: traffic::Traffic,
    pub(super) contention: contention::Contention,
}

impl Stats {
    pub fn is_hot_anchor(&self, now: crate::types::Instant) -> bool {
        self.anchors_stamped_writes() && self.contention.heat(now).is_some()
    }

    /// Whether this member has seen any sign that the segment is hot.
    pub fn is_hot(&self, now: crate::types::Instant) -> bool {
        self.anchors_stamped_writes() || self.contention.heat(now).is_some()
    }

    /// This also holds at a member of a hot anchor that no reader asks.
    pub fn anchors_stamped_writes(&self) -> bool {
        self.contention.anchors_most_writers()
    }
}
