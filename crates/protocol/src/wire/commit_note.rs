//! Says that a transaction has committed, which its versions do not. The plan of an era finishes commits by these notes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::noted_writes::NotedWrites;
use super::txn::{Decision, Inherited, KeyMeta, TxnId};
use crate::types::{KeyRange, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitNote {
    pub id: TxnId,
    pub at: Timestamp,
    key_metas: NotedKeyMetas,
}

/// Those of all the parts. Disk format 12 has an `Option` here, which is encoded as the first two are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum NotedKeyMetas {
    /// If they are many, only some of the parts are sent them.
    Omitted,
    Whole(Vec<KeyMeta>),
    /// Only disk format 13 has these.
    WithFirstAttempt(Vec<KeyMeta>, FirstAttempt),
    WithWrites(Vec<KeyMeta>, NotedWrites),
}

/// It is read only to get past it.
type FirstAttempt = (TxnId, Vec<(KeyRange, Vec<(Option<Inherited>, usize)>)>);

impl CommitNote {
    /// The decision must be that of the whole transaction.
    pub fn of(id: TxnId, decision: &Decision) -> Option<Arc<Self>> {
        Self::with(None, id, decision)
    }

    pub fn with(writes: Option<NotedWrites>, id: TxnId, decision: &Decision) -> Option<Arc<Self>> {
        let Decision::Commit { at, key_metas } = decision.clone() else { return None };
        let key_metas = match writes {
            None => NotedKeyMetas::Whole(key_metas),
            Some(writes) => NotedKeyMetas::WithWrites(key_metas, writes),
        };
        Some(Arc::new(Self { id, at, key_metas }))
    }

    pub fn bare(id: TxnId, at: Timestamp) -> Arc<Self> {
        Arc::new(Self { id, at, key_metas: NotedKeyMetas::Omitted })
    }

    /// Of two notes of one commit, that with the higher rank says all that the other does.
    pub fn rank(&self) -> u8 {
        match self.key_metas {
            NotedKeyMetas::Omitted => 0,
            NotedKeyMetas::Whole(_) | NotedKeyMetas::WithFirstAttempt(..) => 1,
            NotedKeyMetas::WithWrites(..) => 2,
        }
    }

    pub fn is_whole(&self) -> bool {
        self.key_metas != NotedKeyMetas::Omitted
    }

    pub fn decision(&self) -> Option<Decision> {
        self.is_whole().then(|| Decision::Commit { at: self.at, key_metas: self.key_metas().to_vec() })
    }

    pub fn key_metas(&self) -> &[KeyMeta] {
        match &self.key_metas {
            NotedKeyMetas::Omitted => &[],
            NotedKeyMetas::Whole(key_metas)
            | NotedKeyMetas::WithFirstAttempt(key_metas, _)
            | NotedKeyMetas::WithWrites(key_metas, _) => key_metas,
        }
    }

    pub fn writes(&self) -> Option<&NotedWrites> {
        if let NotedKeyMetas::WithWrites(_, writes) = &self.key_metas { Some(writes) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::decode;
    use crate::types::store::encode;

    const AT: Timestamp = Timestamp(9);

    fn key_meta((key, generation): (&'static str, u64)) -> KeyMeta {
        KeyMeta { key: key.into(), created: Timestamp(1), generation }
    }

    #[test]
    fn the_notes_of_disk_format_12_are_read() {
        for key_metas in [None, Some(vec![key_meta(("k", 2))])] {
            let note: CommitNote = decode(&encode(&(TxnId::default(), AT, &key_metas)));
            assert_eq!(note.decision(), key_metas.map(|key_metas| Decision::Commit { at: AT, key_metas }));
        }
    }

    #[test]
    fn so_are_those_of_disk_format_13() {
        let (id, key_metas) = (TxnId::default(), vec![key_meta(("k", 2))]);
        let parts = vec![(KeyRange::ALL, vec![(Some((Timestamp(1), 2u64)), 3usize)])];
        let (note, next): (CommitNote, u8) = decode(&encode(&(id, AT, 2u8, &key_metas, id, parts, 77u8)));
        assert_eq!((note.decision(), next), (Some(Decision::Commit { at: AT, key_metas }), 77));
    }
}
