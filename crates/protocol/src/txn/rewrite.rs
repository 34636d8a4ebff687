//! Writes a key that is in doubt anew, as this replica has it. `replica/doubts.rs` says why.
//!
//! That is an ordinary transaction, which a majority validates. So it cannot undo a write that a majority has.

use std::task::{Poll, ready};

use super::commit::Commit;
use super::finisher::Finisher;
use super::locking::{Attempt, Locking};
use super::upload::Uploads;
use crate::quorum::Context;
use crate::types::{Key, KeyRange, LeaseId};
use crate::wire::{KeyMeta, Observation, Row, TxnPart, Write};

#[derive(Debug)]
pub(crate) struct Rewrite {
    pub key: Key,
    row: Option<Row>,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    Planning,
    Locking(Locking),
    Committing(Commit),
}

impl Rewrite {
    pub fn new(key: Key, row: Option<Row>) -> Self {
        Self { key, row, stage: Stage::Planning }
    }

    /// Makes one attempt, and gives whatever remains to be done about that.
    pub fn advance(&mut self, cx: &mut Context) -> Poll<Option<Finisher>> {
        loop {
            self.stage = match &mut self.stage {
                Stage::Planning => {
                    let residue = |cx: &mut Context, random| cx.choose_residue(random, 0);
                    let attempt = ready!(Attempt::plan(cx, &self.part(), false, None, residue, &mut None));
                    Stage::Locking(Locking::begin(cx, attempt, &Uploads::default()))
                }
                Stage::Locking(locking) => {
                    let Ok(locked) = ready!(locking.advance(cx, &Uploads::default())) else {
                        locking.abort(cx);
                        return Poll::Ready(None);
                    };
                    let key_meta = self.row.as_ref().map(|Row { key, version, .. }| KeyMeta {
                        key: key.clone(),
                        created: version.created,
                        generation: version.generation + 1,
                    });
                    Stage::Committing(Commit::begin(cx, locked, key_meta.as_slice()))
                }
                Stage::Committing(commit) => return commit.advance(cx).map(|(_, finisher)| finisher),
            };
        }
    }

    fn part(&self) -> TxnPart {
        let rows = Vec::from_iter(self.row.iter().map(Row::without_value));
        let write = match self.row.clone() {
            Some(Row { key, version, value }) => {
                Write { is_packed: version.is_packed, ..Write::new(key, version.lease, Some(value)) }
            }
            None => Write::new(self.key.clone(), LeaseId::NONE, None),
        };
        TxnPart::whole(vec![Observation { range: KeyRange::single(&self.key), rows }], vec![write])
    }
}
