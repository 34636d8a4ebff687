//! One thing that is wrong with a ring, as an operator is told of it.

use serde::Serialize;

pub(crate) const NODES_NAMED: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Well,
    /// Something is wrong with a machine, and the ring does without it or is not harmed by it.
    Notice,
    Mending,
    /// Many requests fail. That ends by itself if its cause is a rush or a passing fault, so it calls for nobody.
    Failing,
    NeedsPerson,
}

#[derive(Debug, Serialize)]
pub struct Concern {
    pub severity: Severity,
    pub text: String,
}

pub(crate) fn name_some(names: Vec<String>, most: usize) -> String {
    let named = names[..names.len().min(most)].join(", ");
    match names.len().saturating_sub(most) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}
