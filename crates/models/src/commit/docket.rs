//! One manager's state for the transaction, as in the protocol's `commit/manager.rs`.

use super::Decision;
use crate::set::Set;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Promise {
    pub ballot: u8,
    /// The instances whose value is Prepared.
    pub votes: Set,
    pub has_scopes: bool,
}

impl Promise {
    pub fn absorb(&mut self, other: Promise) {
        if other.ballot > self.ballot {
            (self.ballot, self.votes) = (other.ballot, other.votes);
        } else if other.ballot == self.ballot {
            self.votes = self.votes.union(other.votes);
        }
        self.has_scopes |= other.has_scopes;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Docket {
    #[default]
    Absent,
    Open {
        promised: u8,
        accepted: Promise,
    },
    Closed(Decision),
    Forgotten,
}

impl Docket {
    /// The promised ballot and what was accepted, unless the docket is closed or forgotten.
    pub fn open(&mut self) -> Option<(&mut u8, &mut Promise)> {
        if *self == Docket::Absent {
            *self = Docket::Open { promised: 0, accepted: Promise::default() };
        }
        match self {
            Docket::Open { promised, accepted } => Some((promised, accepted)),
            _ => None,
        }
    }

    /// Gives nothing if the ballot is outbid.
    pub fn promise(&mut self, ballot: u8) -> Option<&mut Promise> {
        let (promised, accepted) = self.open().filter(|(promised, _)| **promised <= ballot)?;
        *promised = ballot;
        Some(accepted)
    }

    pub fn inherit(&mut self, source: Docket) {
        match source {
            Docket::Open { promised, accepted } => {
                if let Some((our_promise, ours)) = self.open() {
                    *our_promise = promised.max(*our_promise);
                    ours.absorb(accepted);
                }
            }
            Docket::Closed(_) | Docket::Forgotten if *self != Docket::Forgotten => *self = source,
            _ => {}
        }
    }
}
