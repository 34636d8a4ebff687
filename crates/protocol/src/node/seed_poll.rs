//! What a node's seeds have said about their ring.
//!
//! An empty node has only their word for which ring it is meant to join, and a seed's address may have passed to a node of
//! another ring. So it hears them all out, and joins no ring if they disagree.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use crate::types::{Instant, RingConfig, RingId};

/// How long after the first answer the other seeds are waited for. Some may be dead for good.
const PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Join,
    Wait,
    /// The nodes at these addresses are of different rings, and either may be the one that was meant.
    TwoRings([SocketAddr; 2]),
}

#[derive(Debug)]
pub(super) struct SeedPoll {
    /// Each seed's latest answer.
    answers: BTreeMap<SocketAddr, Option<RingConfig>>,
    /// The ring that an empty node leans to, who has named it, and when the first answer came.
    choice: Option<(RingConfig, SocketAddr, Instant)>,
    disagreement: Option<[SocketAddr; 2]>,
    /// The ring of the store that this empty one stands in for.
    pub former_ring: Option<RingId>,
}

impl SeedPoll {
    pub fn new(seeds: &[SocketAddr]) -> Self {
        Self {
            answers: seeds.iter().map(|&seed| (seed, None)).collect(),
            choice: None,
            disagreement: None,
            former_ring: None,
        }
    }

    pub fn set_seeds(&mut self, seeds: &[SocketAddr]) {
        self.answers = seeds.iter().map(|&seed| (seed, self.answers.get(&seed).copied().flatten())).collect();
    }

    pub fn note_answer(&mut self, from: SocketAddr, theirs: RingConfig) {
        self.answers.entry(from).and_modify(|answer| *answer = Some(theirs));
    }

    /// Whether an empty node may now join the ring of the node that has just answered.
    pub fn consider(&mut self, now: Instant, from: SocketAddr, theirs: RingConfig) -> Verdict {
        self.note_answer(from, theirs);
        if self.former_ring.is_some() {
            return if theirs.ring == self.former_ring { Verdict::Join } else { Verdict::Wait };
        }
        let (chosen, named_by, since) = self.choice.get_or_insert((theirs, from, now));
        match (chosen.ring, theirs.ring) {
            // A founder that still waits for others has no keys, so it yields to a ring that has begun.
            (None, Some(_)) => (*chosen, *named_by) = (theirs, from),
            (Some(_), None) => {}
            _ if chosen.agrees_with(theirs) => {}
            _ => self.disagreement = Some([*named_by, from]),
        }
        if let Some(seeds) = self.disagreement {
            return Verdict::TwoRings(seeds);
        }
        let is_heard_out = now >= *since + PATIENCE || self.answers.values().all(Option::is_some);
        if is_heard_out && chosen.agrees_with(theirs) { Verdict::Join } else { Verdict::Wait }
    }

    pub fn knows_ring_that_has_begun(&self) -> bool {
        self.answers.values().flatten().any(|answer| answer.ring.is_some())
    }

    pub fn silent(&self) -> impl Iterator<Item = SocketAddr> {
        self.answers.iter().filter(|(_, answer)| answer.is_none()).map(|(&seed, _)| seed)
    }

    pub fn foreign(&self, ours: Option<RingConfig>) -> Vec<SocketAddr> {
        let is_foreign = |theirs: RingConfig| match ours {
            Some(ours) => !ours.agrees_with(theirs),
            None => self.former_ring.is_some() && theirs.ring != self.former_ring,
        };
        self.answers
            .iter()
            .filter(|(_, answer)| answer.is_some_and(is_foreign))
            .map(|(&seed, _)| seed)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Gathering;

    fn ring(gathering: u64, has_begun: bool) -> RingConfig {
        RingConfig {
            gathering: Gathering(gathering),
            ring: has_begun.then_some(RingId(gathering)),
            replicas: 5,
        }
    }

    fn poll() -> (SeedPoll, [SocketAddr; 3], Instant) {
        let seeds = [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        (SeedPoll::new(&seeds), seeds, Instant::default())
    }

    #[test]
    fn the_last_seed_can_still_name_another_ring() {
        let (mut poll, [a, b, c], now) = poll();
        assert_eq!(poll.consider(now, a, ring(1, true)), Verdict::Wait);
        assert_eq!(poll.consider(now, b, ring(1, true)), Verdict::Wait);
        assert_eq!(poll.consider(now, c, ring(2, true)), Verdict::TwoRings([a, c]));
        assert_eq!(poll.consider(now, a, ring(1, true)), Verdict::TwoRings([a, c]));
    }

    #[test]
    fn a_lone_founder_is_passed_over_whenever_it_answers() {
        for founder in 0..3 {
            let (mut poll, seeds, now) = poll();
            let answers = (0..3).cycle().map(|it| (seeds[it], ring((it == founder).into(), it != founder)));
            let joined =
                answers.take(6).find(|&(seed, ring)| poll.consider(now, seed, ring) == Verdict::Join);
            assert_eq!(joined.unwrap().1, ring(0, true));
        }
    }

    #[test]
    fn dead_seeds_only_delay_a_join() {
        let (mut poll, [a, ..], now) = poll();
        assert_eq!(poll.consider(now, a, ring(1, true)), Verdict::Wait);
        assert_eq!(poll.consider(now + PATIENCE, a, ring(1, true)), Verdict::Join);
    }

    #[test]
    fn a_node_that_has_lost_its_store_joins_only_its_former_ring() {
        let (mut poll, [a, b, _], now) = poll();
        poll.former_ring = ring(1, true).ring;
        assert_eq!(poll.consider(now, a, ring(2, true)), Verdict::Wait);
        assert_eq!(poll.consider(now + PATIENCE, a, ring(2, true)), Verdict::Wait);
        assert_eq!(poll.foreign(None), [a]);
        assert_eq!(poll.consider(now + PATIENCE, b, ring(1, true)), Verdict::Join);
    }
}
