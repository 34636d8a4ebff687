//! Finds which operations are known to have taken effect, at what revision and by which branch.
//!
//! An answer tells, and so does any read that shows a value: values are unique, so each names its writer.

use std::collections::HashMap;

use super::{Op, Verdict, found};
use crate::history::{Entry, Operation, Outcome, Revision, Step};
use crate::violation::Anomaly;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Effect {
    pub revision: Revision,
    pub succeeded: bool,
}

/// A put as it was requested, and the first read that showed it.
struct Put<'h> {
    op: Op,
    succeeded: bool,
    key: &'h str,
    sighting: Option<(Op, &'h Entry)>,
}

pub struct Effects<'h> {
    effects: Vec<Option<Effect>>,
    puts: HashMap<&'h str, Put<'h>>,
}

impl<'h> Effects<'h> {
    /// Nothing for a refused operation, or one of unknown outcome that no read showed.
    pub fn of(&self, op: Op) -> Option<Effect> {
        self.effects[op]
    }

    /// An operation that saw `value`, and the entry that it and all others saw.
    pub fn sighting(&self, value: &str) -> Option<(Op, &'h Entry)> {
        self.puts.get(value)?.sighting
    }

    fn note_sighting(&mut self, history: &[Operation], reader: Op, entry: &'h Entry) -> Verdict {
        let Some(put) = self.puts.get_mut(entry.value.as_str()).filter(|put| put.key == entry.key) else {
            return found(
                Anomaly::InventedValue,
                [reader],
                format!("#{reader} saw {entry}, which nobody wrote"),
            );
        };
        let writer = put.op;
        let implied = Effect { revision: entry.mod_revision, succeeded: put.succeeded };
        let effect = *self.effects[writer].get_or_insert(implied);
        let (first_reader, first) = *put.sighting.get_or_insert((reader, entry));
        let (anomaly, conflict) = if history[writer].outcome == Outcome::Refused {
            (Anomaly::AbortedRead, format!("#{writer} was refused"))
        } else if effect.succeeded != implied.succeeded {
            (Anomaly::AbortedRead, format!("#{writer} ran its other branch"))
        } else if effect.revision != implied.revision || effect.revision <= 0 {
            (Anomaly::WrongRevision, format!("#{writer} committed at {}", effect.revision))
        } else if (first.version, first.create_revision) != (entry.version, entry.create_revision) {
            (Anomaly::WrongCounter, format!("#{first_reader} saw {first}"))
        } else {
            return Ok(());
        };
        found(anomaly, [reader, first_reader, writer], format!("#{reader} saw {entry}, but {conflict}"))
    }
}

pub fn resolve(history: &[Operation]) -> Verdict<Effects<'_>> {
    let answered = |operation: &Operation| {
        operation
            .response()
            .map(|response| Effect { revision: response.revision, succeeded: response.succeeded })
    };
    let mut effects =
        Effects { effects: history.iter().map(answered).collect(), puts: requested_puts(history)? };
    for (reader, operation) in history.iter().enumerate() {
        let answers = operation.response().into_iter().flat_map(|response| &response.answers);
        for entry in answers.flat_map(|answer| answer.entries()) {
            effects.note_sighting(history, reader, entry)?;
        }
    }
    Ok(effects)
}

fn requested_puts(history: &[Operation]) -> Verdict<HashMap<&str, Put<'_>>> {
    let mut puts = HashMap::with_capacity(history.len());
    for (op, operation) in history.iter().enumerate() {
        for succeeded in [true, false] {
            for step in operation.request.branch(succeeded) {
                if let Step::Put { key, value, .. } = step
                    && let Some(other) =
                        puts.insert(value.as_str(), Put { op, succeeded, key, sighting: None })
                {
                    return found(Anomaly::ReusedValue, [other.op, op], format!("two puts wrote {value}"));
                }
            }
        }
    }
    Ok(puts)
}
