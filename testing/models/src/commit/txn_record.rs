//! One manager's state for the transaction, as in the protocol's `replica/txn_manager.rs`.

use super::Decision;

/// The proposal that was last accepted, with its ballot. Later ballots are greater.
pub(super) type Accepted = Option<(u8, Decision)>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum TxnRecord {
    #[default]
    Absent,
    Open {
        promised: u8,
        accepted: Accepted,
    },
    Closed(Decision),
    Forgotten,
}

impl TxnRecord {
    /// The promised ballot and what was accepted, unless the transaction record is closed or forgotten.
    pub fn open(&mut self) -> Option<(&mut u8, &mut Accepted)> {
        if *self == TxnRecord::Absent {
            *self = TxnRecord::Open { promised: 0, accepted: None };
        }
        match self {
            TxnRecord::Open { promised, accepted } => Some((promised, accepted)),
            _ => None,
        }
    }

    /// Gives nothing if the ballot is outbid.
    pub fn promise(&mut self, ballot: u8) -> Option<&mut Accepted> {
        let (promised, accepted) = self.open().filter(|(promised, _)| **promised <= ballot)?;
        *promised = ballot;
        Some(accepted)
    }

    pub fn inherit(&mut self, source: TxnRecord) {
        match source {
            TxnRecord::Open { promised, accepted } => {
                if let Some((our_promise, ours)) = self.open() {
                    *our_promise = promised.max(*our_promise);
                    *ours = accepted.max(*ours);
                }
            }
            TxnRecord::Closed(_) | TxnRecord::Forgotten if *self != TxnRecord::Forgotten => *self = source,
            _ => {}
        }
    }
}
