//! Detects that this node is offered more than it can do, and works out what share of new work should be refused.
//!
//! A turn of the driver takes in all the input that is waiting, so its length is the time for which input has to
//! queue. The share travels in every packet. Coordinators then refuse requests as they arrive, before any replica
//! has spent anything on them.

use std::time::Duration;

use crate::types::Instant;
use crate::wire::Shed;

const TOLERABLE_TURN: f32 = 0.015;
/// A node whose turns take this long declines new work as a replica too, and leaves it to the other members.
const FAR_BEHIND_TURN: Duration = Duration::from_millis(150);
/// How much overload builds up before anything is refused, so that a single long turn has no effect.
const ALLOWANCE: f32 = 0.3;
const MOST_SHED: f32 = 0.95;

#[derive(Debug, Default)]
pub(crate) struct LoadShedder {
    turn_began: Option<Instant>,
    last_turn: (Instant, Duration),
    /// Rises while turns are longer than tolerable, and falls while they are shorter.
    overload: f32,
}

impl LoadShedder {
    pub fn note_input(&mut self, now: Instant) {
        self.turn_began.get_or_insert(now);
    }

    pub fn end_turn(&mut self, now: Instant) {
        let length = self.turn_began.take().map_or(Duration::ZERO, |began| now - began);
        let excess = (length.as_secs_f32() / TOLERABLE_TURN - 1.0).min(2.0);
        // A process that was idle, or stopped, has not been overloaded all that while.
        let busy = if excess > 0.0 { FAR_BEHIND_TURN.min(3 * length) } else { Duration::MAX };
        let elapsed = (now - self.last_turn.0).min(busy);
        self.overload = (self.overload + excess * elapsed.as_secs_f32()).clamp(0.0, ALLOWANCE + MOST_SHED);
        self.last_turn = (now, length);
    }

    pub fn shed(&self) -> Shed {
        if self.overload <= ALLOWANCE {
            return Shed(0);
        }
        // The present queue counts as well as its history, which keeps the share from swinging.
        let queue = (self.last_turn.1.as_secs_f32() / TOLERABLE_TURN - 1.0) / 8.0;
        Shed(((self.overload - ALLOWANCE + queue).min(MOST_SHED) * 256.0) as u8)
    }

    pub fn is_far_behind(&self) -> bool {
        self.overload > ALLOWANCE && self.last_turn.1 > FAR_BEHIND_TURN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turns(load_shedder: &mut LoadShedder, now: &mut Instant, count: u32, millis: u64) -> Shed {
        for _ in 0..count {
            load_shedder.note_input(*now);
            *now = *now + Duration::from_millis(millis);
            load_shedder.end_turn(*now);
        }
        load_shedder.shed()
    }

    #[test]
    fn sits_out_a_hiccup_sheds_under_overload_and_recovers() {
        let load_shedder = &mut LoadShedder::default();
        let now = &mut Instant(0);
        assert_eq!(turns(load_shedder, now, 1, 30_000), Shed(0));
        assert_eq!(turns(load_shedder, now, 500, 1), Shed(0));
        assert!(turns(load_shedder, now, 20, 50) > Shed(200));
        assert_eq!(turns(load_shedder, now, 1_200, 1), Shed(0));
    }
}
