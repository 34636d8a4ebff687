//! Which of a segment's writes a copy is sure to have, and which several copies have between them.

use serde::{Deserialize, Serialize};

use super::time::Timestamp;

/// A copy may have other writes too, but nothing follows from those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Coverage {
    /// It is missing, damaged or half made.
    #[default]
    Nothing,
    /// Every write above `base` and up to `cursor`.
    Thin { base: Timestamp, cursor: Timestamp },
    /// Every write up to `resolved_ts`.
    Full { resolved_ts: Timestamp },
}

impl Coverage {
    pub fn is_copy(self) -> bool {
        self != Self::Nothing
    }

    pub fn is_thin(self) -> bool {
        matches!(self, Self::Thin { .. })
    }

    pub fn is_full(self) -> bool {
        self.resolved_ts().is_some()
    }

    pub fn resolved_ts(self) -> Option<Timestamp> {
        match self {
            Self::Full { resolved_ts } => Some(resolved_ts),
            Self::Nothing | Self::Thin { .. } => None,
        }
    }

    /// It lacks no deletion up to this of a key that it holds.
    pub fn cursor(self) -> Option<Timestamp> {
        self.span().map(|(_, until)| until)
    }

    /// The copies have every write up to this between them. A thin one counts only if the others reach its base.
    pub fn kept_to(copies: impl IntoIterator<Item = Self>) -> Timestamp {
        let mut spans = Vec::from_iter(copies.into_iter().filter_map(Self::span));
        spans.sort();
        let extend = |reach: Timestamp, (after, until)| if after <= reach { reach.max(until) } else { reach };
        spans.into_iter().fold(Timestamp::ZERO, extend)
    }

    fn span(self) -> Option<(Timestamp, Timestamp)> {
        match self {
            Self::Nothing => None,
            Self::Thin { base, cursor } => Some((base, cursor)),
            Self::Full { resolved_ts } => Some((Timestamp::ZERO, resolved_ts)),
        }
    }
}
