//! Random walks through a model that has too many states to exhaust.

use std::collections::HashMap;
use std::fmt::Debug;
use std::mem::{Discriminant, discriminant};
use std::ops::Range;

use fastrand::Rng;
use stateright::{Expectation, Model};

use crate::Refutation;

const STEPS: usize = 300;

/// Takes one walk for each seed, and returns how many steps were checked if no property was broken.
pub fn walk<M: Model<Action: Clone + Debug>>(model: &M, seeds: Range<u64>) -> Result<usize, Refutation> {
    let mut demanded = model.properties();
    demanded.retain(|property| property.expectation == Expectation::Always);
    let mut checked = 0;
    for seed in seeds {
        let mut chooser = Chooser { rng: Rng::with_seed(seed), weights: HashMap::new() };
        let mut state = model.init_states().swap_remove(0);
        let mut schedule = Vec::new();
        for _ in 0..STEPS {
            let mut actions = Vec::new();
            model.actions(&state, &mut actions);
            let Some(action) = chooser.choose(&actions) else { break };
            let Some(next) = model.next_state(&state, action.clone()) else { continue };
            state = next;
            schedule.push(action.clone());
            if let Some(broken) = demanded.iter().find(|property| !(property.condition)(model, &state)) {
                let schedule = schedule.iter().map(|action| format!("{action:?}")).collect();
                return Err(Refutation::Violated { property: broken.name, schedule });
            }
        }
        checked += schedule.len();
    }
    Ok(checked)
}

/// Each walk favours other kinds of action, or the kinds that come in many variants would crowd out the rest.
struct Chooser<A> {
    rng: Rng,
    weights: HashMap<Discriminant<A>, f64>,
}

impl<A> Chooser<A> {
    fn choose<'a>(&mut self, actions: &'a [A]) -> Option<&'a A> {
        let mut kinds = Vec::new();
        for kind in actions.iter().map(discriminant) {
            if !kinds.contains(&kind) {
                kinds.push(kind);
            }
        }
        // The kinds race, and one with twice the weight wins twice as often.
        let mut time_of = |kind| {
            let weight = *self.weights.entry(kind).or_insert_with(|| self.rng.f64().powi(3));
            -self.rng.f64().ln() / weight
        };
        let times = kinds.into_iter().map(|kind| (time_of(kind), kind));
        let (_, winner) = times.min_by(|(a, _), (b, _)| a.total_cmp(b))?;
        let of_that_kind: Vec<&A> = actions.iter().filter(|action| discriminant(*action) == winner).collect();
        self.rng.choice(of_that_kind)
    }
}
