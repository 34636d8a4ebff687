//! Runs a model to the end, and says what came of it.

use std::fmt::{self, Debug};
use std::hash::Hash;
use std::thread::available_parallelism;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

#[derive(Debug)]
pub enum Refutation {
    /// A shortest schedule that breaks a property, give or take the race between threads.
    Violated { property: &'static str, schedule: Vec<String> },
    /// The model is too weak to show what it was written for, so its silence proves nothing.
    NeverReached(&'static str),
}

impl fmt::Display for Refutation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Violated { property, schedule } => {
                write!(f, "it is not true that {property}:\n  {}", schedule.join("\n  "))
            }
            Self::NeverReached(property) => write!(f, "it never happens that {property}"),
        }
    }
}

/// Returns how many distinct states there are, if every property holds.
pub fn exhaust<M>(model: M) -> Result<usize, Refutation>
where
    M: Model<State: Clone + Eq + Hash + Send + Sync, Action: Clone + Debug + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let (properties, threads) = (model.properties(), available_parallelism().map_or(1, usize::from));
    let checker =
        model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let (hoped_for, demanded): (Vec<_>, Vec<_>) =
        properties.iter().partition(|property| property.expectation == Expectation::Sometimes);
    for property in demanded {
        if let Some(path) = checker.discovery(property.name) {
            let schedule = path.into_actions().iter().map(|action| format!("{action:?}")).collect();
            return Err(Refutation::Violated { property: property.name, schedule });
        }
    }
    match hoped_for.iter().find(|property| checker.discovery(property.name).is_none()) {
        Some(property) => Err(Refutation::NeverReached(property.name)),
        None => Ok(checker.unique_state_count()),
    }
}
