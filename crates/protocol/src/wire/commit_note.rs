//! Says that a transaction has committed, which its versions do not. The plan of an era finishes commits by these notes.

use std::iter::repeat_n;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::txn::{Decision, Inherited, KeyMeta, TxnId, TxnPart, Write};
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
    WithFirstAttempt(Vec<KeyMeta>, FirstAttempt),
}

/// A blind attempt that was aborted in favour of another, as when it found too much metadata for its votes. A member that
/// has missed all the rest has the commit's values in the intent of this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FirstAttempt {
    pub id: TxnId,
    /// For each part, what its writes inherit, in their order and run-length encoded. Their keys would be too large.
    parts: Vec<(KeyRange, Vec<InheritedRun>)>,
}

type InheritedRun = (Option<Inherited>, usize);

impl FirstAttempt {
    pub fn new(id: TxnId, scopes: impl IntoIterator<Item = KeyRange>) -> Self {
        Self { id, parts: scopes.into_iter().map(|scope| (scope, Vec::new())).collect() }
    }

    /// `key_metas` are those with which the same writes, in `whole`, are about to commit.
    pub fn inheriting(mut self, whole: &TxnPart, key_metas: &[KeyMeta]) -> Self {
        for (scope, runs) in &mut self.parts {
            let writes = whole.writes_within(scope).iter();
            let inherited = Vec::from_iter(writes.map(|write| KeyMeta::find(key_metas, &write.key)));
            *runs = inherited.chunk_by(PartialEq::eq).map(|run| (run[0], run.len())).collect();
        }
        self
    }
}

impl CommitNote {
    /// The decision must be that of the whole transaction.
    pub fn of(id: TxnId, decision: &Decision) -> Option<Arc<Self>> {
        Self::after(None, id, decision)
    }

    pub fn after(first: Option<FirstAttempt>, id: TxnId, decision: &Decision) -> Option<Arc<Self>> {
        let Decision::Commit { at, key_metas } = decision.clone() else { return None };
        let key_metas = match first {
            None => NotedKeyMetas::Whole(key_metas),
            Some(first) => NotedKeyMetas::WithFirstAttempt(key_metas, first),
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
            NotedKeyMetas::Whole(_) => 1,
            NotedKeyMetas::WithFirstAttempt(..) => 2,
        }
    }

    pub fn is_whole(&self) -> bool {
        self.key_metas != NotedKeyMetas::Omitted
    }

    pub fn decision(&self) -> Option<Decision> {
        match &self.key_metas {
            NotedKeyMetas::Omitted => None,
            NotedKeyMetas::Whole(key_metas) | NotedKeyMetas::WithFirstAttempt(key_metas, _) => {
                Some(Decision::Commit { at: self.at, key_metas: key_metas.clone() })
            }
        }
    }

    pub fn first_id(&self) -> Option<TxnId> {
        Some(self.first_attempt()?.id)
    }

    /// The writes of a part of the first attempt, with all that they inherit. A piece of a part has lost its place in the list.
    pub fn completed_writes(&self, part: &TxnPart) -> Option<Vec<Write>> {
        let (_, runs) = self.first_attempt()?.parts.iter().find(|(scope, _)| *scope == part.scope)?;
        let inherited = runs.iter().flat_map(|&(inherited, count)| repeat_n(inherited, count));
        let complete = |(write, inherited): (&Write, _)| Write { inherited, ..write.clone() };
        Some(part.writes.iter().zip(inherited).map(complete).collect())
    }

    fn first_attempt(&self) -> Option<&FirstAttempt> {
        if let NotedKeyMetas::WithFirstAttempt(_, first) = &self.key_metas { Some(first) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::store::encode;
    use crate::types::{LeaseId, Value, decode};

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
    fn a_part_of_the_first_attempt_gets_the_rows_of_the_commit() {
        let put = |key: &'static str| Write::new(key.into(), LeaseId::NONE, Some(Value::new()));
        let whole = TxnPart::whole(Vec::new(), ["a", "b", "c", "d", "x", "y"].map(put).into());
        let key_metas = [("a", 2), ("b", 2), ("d", 7), ("y", 3)].map(key_meta);
        let scopes = [KeyRange::new("", "m"), KeyRange::new("m", "z")];
        let first = FirstAttempt::new(TxnId::default(), scopes.clone()).inheriting(&whole, &key_metas);
        let commit = |key_metas: &[KeyMeta]| Decision::Commit { at: AT, key_metas: key_metas.into() };
        let note = CommitNote::after(Some(first), TxnId::default(), &commit(&[])).unwrap();
        for part in scopes.map(|scope| whole.within(&scope)) {
            let writes = note.completed_writes(&part).unwrap();
            let versions =
                |decision: Decision, writes| Vec::from_iter(decision.rows(writes).map(|it| it.version));
            assert_eq!(versions(commit(&[]), &writes), versions(commit(&key_metas), &part.writes));
        }
        assert_eq!(note.completed_writes(&whole.within(&KeyRange::new("b", "m"))), None);
    }
}
