//! Logs what the protocol decides: routine transitions at debug level, and those that follow a failure or concern a
//! hot segment at info level.
//!
//! One failure can set off thousands of the second kind, so only a few in each period are logged at info level.
//! The rest go to the debug level, and one line says how many they were.

use torc_protocol::time::Instant;
use torc_protocol::transitions::Transition;

use super::line_limit::LineLimit;

/// Views and commits are limited separately, so that a flood of recovered commits hides no eviction.
#[derive(Default)]
pub struct TransitionLog {
    views: LineLimit,
    commits: LineLimit,
    health: LineLimit,
    hot: LineLimit,
}

impl TransitionLog {
    pub fn log(&mut self, now: Instant, transition: &Transition) {
        let kind: &str = transition.into();
        let limit = match transition {
            // These are the operator's only record of what a recovery has done, so none is left out.
            Transition::Sealed { .. }
            | Transition::SealReleased { .. }
            | Transition::EraBegun { .. }
            | Transition::KeptInPart { .. }
            | Transition::WriteUntraced { .. }
            | Transition::OrphanDropped { .. } => return tracing::warn!(kind, "{transition}"),
            Transition::CommitRecovered { .. } | Transition::CommitRetained { .. } => &mut self.commits,
            Transition::BecameSlow { .. } | Transition::NoLongerSlow => &mut self.health,
            Transition::SeatOffered { .. }
            | Transition::ViewAdopted { .. }
            | Transition::SequencerAppointed { .. } => &mut self.hot,
            _ => &mut self.views,
        };
        if !transition.is_routine() && limit.admits(now) {
            tracing::info!(kind, "{transition}");
        } else {
            tracing::debug!(kind, "{transition}");
        }
    }

    /// Must be called before the transitions of each turn.
    pub fn end_periods(&mut self, now: Instant) {
        for (limit, subject) in [
            (&mut self.views, "views"),
            (&mut self.commits, "commits"),
            (&mut self.health, "health"),
            (&mut self.hot, "hot segments"),
        ] {
            let left_out = limit.end_period(now);
            if left_out > 0 {
                tracing::info!(
                    "{left_out} more lines about {subject} in the last minute were only for debug level"
                );
            }
        }
    }
}
