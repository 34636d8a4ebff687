//! Lets the turns of a node on a crowded machine share a sync, which costs as much as several packets.

use std::time::Duration;

use torc_protocol::time::Instant;

pub struct PacedSyncs<Ticket> {
    /// The newest request covers all earlier ones.
    wanted: Option<Ticket>,
    next_at: Instant,
}

impl<Ticket> PacedSyncs<Ticket> {
    pub fn new() -> Self {
        Self { wanted: None, next_at: Instant::default() }
    }

    pub fn want(&mut self, ticket: Ticket) {
        self.wanted = Some(ticket);
    }

    /// The sync to begin now, if any. None follows it for the time of `gap`.
    pub fn take_due(&mut self, now: Instant, gap: Duration) -> Option<Ticket> {
        self.wanted.take_if(|_| now >= self.next_at).inspect(|_| self.next_at = now + gap)
    }

    pub fn next_due(&self) -> Instant {
        if self.wanted.is_some() { self.next_at } else { Instant::NEVER }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_sync_begins_at_once_and_those_within_its_gap_share_the_next() {
        let (mut syncs, gap, start) = (PacedSyncs::new(), Duration::from_millis(20), Instant(5));
        syncs.want(1);
        assert_eq!((syncs.take_due(start, gap), syncs.next_due()), (Some(1), Instant::NEVER));
        for ticket in [2, 3] {
            syncs.want(ticket);
            assert_eq!((syncs.take_due(start + gap / 2, gap), syncs.next_due()), (None, start + gap));
        }
        assert_eq!(syncs.take_due(start + gap, gap), Some(3));
        assert_eq!(syncs.take_due(start + 9 * gap, gap), None);
    }
}
