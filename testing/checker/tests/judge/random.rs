//! Random histories: the right ones must pass, and a damaged one must fail if a search of every order fails too.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use torc_checker::{Answer, Operation, Outcome, Request, Response, Step, Workload, check};

use crate::store::Store;

struct Run {
    operations: usize,
    cells: usize,
    unknown_share: f64,
    /// The share of operations that run on an old copy of the store.
    stale_share: f64,
}

impl Run {
    /// Clients take turns at random to begin an operation, have it take effect, or hear of it.
    fn history(&self, seed: u64) -> Vec<Operation> {
        const CLIENTS: usize = 4;
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut workload = Workload::new(seed, "", self.cells);
        workload.allow_drops();
        let (mut store, mut old_copy) = (Store::default(), Store::default());
        let mut history: Vec<Operation> = Vec::new();
        let mut calls = [None; CLIENTS];
        let mut abandoned = Vec::new();
        let mut now = 0;
        while history.len() < self.operations || calls.iter().any(Option::is_some) {
            now += 1;
            let slack = rng.random_range(0..3);
            let apply = |store: &mut Store, request: &Request| {
                if store.refuses(request) {
                    return Outcome::Refused;
                }
                Outcome::Answered(store.apply(request, store.lowest_revision(request) + slack))
            };
            if !abandoned.is_empty() && rng.random_ratio(1, 8) {
                let late: usize = abandoned.swap_remove(rng.random_range(0..abandoned.len()));
                if rng.random_ratio(2, 3) {
                    apply(&mut store, &history[late].request);
                }
            }
            if self.stale_share > 0.0 && rng.random_ratio(1, 8) {
                old_copy = store.clone();
            }
            let client = rng.random_range(0..CLIENTS);
            calls[client] = match calls[client] {
                None if history.len() >= self.operations => None,
                None => {
                    let (_, request) = workload.next(client);
                    history.push(Operation {
                        client,
                        began: now,
                        ended: now,
                        request,
                        outcome: Outcome::Refused,
                    });
                    Some((history.len() - 1, false))
                }
                Some((op, false)) => {
                    let request = &history[op].request;
                    history[op].outcome = if rng.random_bool(self.unknown_share) {
                        abandoned.push(op);
                        Outcome::Unknown
                    } else if rng.random_bool(self.stale_share) {
                        apply(&mut old_copy, request)
                    } else if rng.random_ratio(1, 20) {
                        Outcome::Refused
                    } else {
                        apply(&mut store, request)
                    };
                    Some((op, true))
                }
                Some((op, true)) => {
                    history[op].ended = now;
                    workload.learn(&history[op]);
                    None
                }
            };
        }
        let request = workload.final_read();
        let outcome = Outcome::Answered(store.apply(&request, store.lowest_revision(&request)));
        history.push(Operation { client: 0, began: now + 1, ended: now + 2, request, outcome });
        history
    }
}

/// Tries every order that real time allows for the `pending` operations. It knows nothing of the revisions of reads.
fn is_serializable(history: &[Operation], pending: &[usize], store: &Store) -> bool {
    let answered =
        || pending.iter().map(|op| &history[*op]).filter(|operation| operation.response().is_some());
    let Some(first_end) = answered().map(|operation| operation.ended).min() else { return true };
    pending.iter().filter(|op| history[**op].began <= first_end).any(|op| {
        let operation = &history[*op];
        let rest: Vec<_> = pending.iter().copied().filter(|other| other != op).collect();
        let revisions = operation
            .response()
            .map_or(1..=highest_revision(history), |response| response.revision..=response.revision);
        !store.refuses(&operation.request)
            && revisions.into_iter().any(|revision| {
                let mut store = store.clone();
                let response = store.apply(&operation.request, revision);
                operation.response().is_none_or(|recorded| agrees(recorded, &response))
                    && is_serializable(history, &rest, &store)
            })
    })
}

/// The count of a page that leaves more is only a lower bound.
fn agrees(recorded: &Response, exact: &Response) -> bool {
    let same = |answers: (&Answer, &Answer)| match answers {
        (Answer::Read(recorded), Answer::Read(exact)) if exact.more => {
            recorded.more && recorded.entries == exact.entries && recorded.count <= exact.count
        }
        (recorded, exact) => recorded == exact,
    };
    recorded.succeeded == exact.succeeded && recorded.answers.iter().zip(&exact.answers).all(same)
}

fn highest_revision(history: &[Operation]) -> i64 {
    history.iter().filter_map(Operation::response).map(|response| response.revision).max().unwrap_or(1)
}

fn search_accepts(history: &[Operation]) -> bool {
    let matters = |operation: &Operation| match (&operation.outcome, operation.request.lone_step()) {
        (Outcome::Refused, _) => false,
        (Outcome::Unknown, _) => operation.request.may_write(),
        (Outcome::Answered(_), Some(Step::Read(read))) => read.revision.is_none(),
        (Outcome::Answered(_), _) => true,
    };
    let pending: Vec<_> = (0..history.len()).filter(|op| matters(&history[*op])).collect();
    is_serializable(history, &pending, &Store::default())
}

/// Spoils one field of one operation.
fn damage(history: &mut [Operation], rng: &mut SmallRng) {
    let operation = &mut history[rng.random_range(0..history.len())];
    let Outcome::Answered(response) = &mut operation.outcome else { return };
    if response.answers.is_empty() {
        return;
    }
    let position = rng.random_range(0..response.answers.len());
    match (rng.random_range(0..7), &mut response.answers[position]) {
        (0, _) => operation.outcome = Outcome::Refused,
        (1, _) => (operation.began, operation.ended) = (operation.began + 12, operation.ended + 12),
        (2, Answer::Read(page)) if !page.entries.is_empty() => {
            page.entries.remove(rng.random_range(0..page.entries.len()));
            page.count -= 1;
        }
        (3, Answer::Read(page)) => page.more = !page.more,
        (4, Answer::Read(page)) => page.count += 1,
        (5, Answer::Read(page)) => page.entries.iter_mut().for_each(|entry| entry.version += 1),
        (_, Answer::Put { previous }) => *previous = None,
        (_, Answer::Delete { count, previous }) => *count -= usize::from(previous.pop().is_some()),
        (_, Answer::Read(_) | Answer::Drop) => {}
    }
}

/// Of the damaged histories that the search rejects, those that the checker passes, and how many it was shown.
fn missed(run: &Run, seeds: u64) -> (Vec<u64>, usize) {
    let (mut missed, mut wrong) = (Vec::new(), 0);
    for seed in 0..seeds {
        let mut history = run.history(seed);
        if seed % 2 == 0 {
            damage(&mut history, &mut SmallRng::seed_from_u64(!seed));
        }
        let unknown = history.iter().filter(|operation| operation.outcome == Outcome::Unknown).count();
        if unknown <= 2 && !search_accepts(&history) {
            wrong += 1;
            missed.extend(check(&history).is_ok().then_some(seed));
        }
    }
    (missed, wrong)
}

#[test]
fn right_histories_pass() {
    for seed in 0..6_000 {
        let run = Run {
            operations: [12, 40, 150][seed % 3],
            cells: 1 + seed % 7,
            unknown_share: [0.0, 0.05, 0.2, 0.5][seed % 4],
            stale_share: 0.0,
        };
        if let Err(violation) = check(&run.history(seed as u64)) {
            panic!("seed {seed}: {violation}");
        }
    }
}

#[test]
fn the_search_accepts_right_histories() {
    let run = Run { operations: 8, cells: 2, unknown_share: 0.05, stale_share: 0.0 };
    assert!((0..500).all(|seed| search_accepts(&run.history(seed))));
}

#[test]
fn nothing_is_missed_when_every_outcome_is_known() {
    let (missed, wrong) =
        missed(&Run { operations: 9, cells: 3, unknown_share: 0.0, stale_share: 0.1 }, 10_000);
    assert!(wrong > 2_000, "only {wrong} histories were wrong");
    assert_eq!(missed, []);
}

#[test]
fn little_is_missed_when_some_outcomes_are_unknown() {
    let (missed, wrong) =
        missed(&Run { operations: 8, cells: 2, unknown_share: 0.2, stale_share: 0.1 }, 3_000);
    println!("missed {} of {wrong}", missed.len());
    assert!(wrong > 500 && missed.len() * 50 < wrong, "missed {missed:?} of {wrong}");
}
