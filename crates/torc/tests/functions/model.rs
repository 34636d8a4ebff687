//! One client's transactions do what they would do to a map.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::runner::{LANGUAGES, Rows, Runner, Step, get, list, put};
use crate::support::Ring;

#[derive(Default)]
struct Model(BTreeMap<String, String>);

impl Model {
    fn rows(&self, start: &String, end: &String, limit: Option<usize>, reverse: bool) -> Rows {
        let within = self.0.iter().filter(|(key, _)| (start..end).contains(key));
        let mut rows = Vec::from_iter(within.map(|(key, value)| (key.clone(), value.clone())));
        if reverse {
            rows.reverse();
        }
        rows.truncate(limit.unwrap_or(usize::MAX));
        rows
    }

    fn run(&mut self, steps: &[Step]) -> Vec<Rows> {
        let mut reads = Vec::new();
        for step in steps {
            match step {
                Step::Get(key) => reads.push(self.rows(key, &format!("{key}\0"), None, false)),
                Step::Range(start, end, limit, reverse) => {
                    reads.push(self.rows(start, end, *limit, *reverse))
                }
                Step::Scan(start, end, reverse) => reads.push(self.rows(start, end, None, *reverse)),
                Step::Put(key, value) => _ = self.0.insert(key.clone(), value.clone()),
                Step::Delete(key) => _ = self.0.remove(key),
                Step::DeleteRange(start, end) => self.0.retain(|key, _| !(start..end).contains(&key)),
                _ => unreachable!("no such step is drawn"),
            }
        }
        reads
    }
}

/// Some of the keys are next to each other, with none between them.
fn random_step(rng: &mut SmallRng) -> Step {
    let mut key = || format!("{}{}", rng.random_range(0..6), ["", "\0"][rng.random_range(0..2)]);
    let (one, other) = (key(), key());
    let start = if rng.random_ratio(1, 6) { String::new() } else { one.clone() };
    match rng.random_range(0..10) {
        0 => Step::Get(one),
        1..4 => Step::Range(start, other, rng.random_bool(0.7).then(|| rng.random_range(0..4)), rng.random()),
        4 => Step::Delete(one),
        5 => Step::DeleteRange(start, other),
        6 => Step::Put(one, String::new()),
        _ => Step::Put(one, rng.random::<u32>().to_string()),
    }
}

#[tokio::test]
async fn a_function_sees_its_own_writes_and_the_last_write_to_a_key_wins() {
    let (ring, mut model, mut rng) = (Ring::start(5), Model::default(), SmallRng::seed_from_u64(1));
    for language in LANGUAGES {
        let mut runner = Runner::start(language, &[ring.endpoints[0].to_string()]).await;
        for _ in 0..100 {
            let everything = Step::Range(String::new(), "9".into(), None, false);
            let steps =
                Vec::from_iter([everything].into_iter().chain((0..10).map(|_| random_step(&mut rng))));
            assert_eq!(runner.run(&steps).await.reads, model.run(&steps), "{language:?}: {steps:?}");
        }
    }
}

#[tokio::test]
async fn ranges_and_scans_of_many_pages_are_whole() {
    let ring = Ring::start(5);
    for language in LANGUAGES {
        let (mut runner, mut model) =
            (Runner::start(language, &[ring.endpoints[0].to_string()]).await, Model::default());
        let key = |number: usize| format!("{language:?}/{number:04}");
        let of_all = |limit, reverse| Step::Range(key(0), key(9999), limit, reverse);
        for steps in [
            Vec::from_iter((0..2500).map(|number| put(&key(number), "value"))),
            vec![
                of_all(None, false),
                of_all(None, true),
                of_all(Some(1001), false),
                of_all(Some(2000), true),
            ],
            vec![
                Step::DeleteRange(key(1), key(1500)),
                put(&key(999), "new"),
                of_all(Some(3), false),
                of_all(None, true),
            ],
            vec![Step::Scan(key(0), key(9999), false), Step::Scan(key(0), key(9999), true)],
        ] {
            assert!(runner.run(&steps).await.reads == model.run(&steps), "{language:?}: {:?}", steps.last());
        }
    }
}

#[tokio::test]
async fn atomic_operations_come_last_and_a_function_that_fails_changes_nothing() {
    let ring = Ring::start(5);
    for language in LANGUAGES {
        let mut runner = Runner::start(language, &[ring.endpoints[0].to_string()]).await;
        let folder = format!("{language:?}");
        let [sum, log, feed] = ["sum", "log", "feed"].map(|name| format!("{folder}/{name}"));
        let (add, next) = (Step::Add(sum.clone(), -2), Step::Next(feed.clone(), "entry".into()));
        let append = Step::Append(log.clone(), "ab".into());
        let steps =
            [put(&sum, "7"), next.clone(), add.clone(), add.clone(), append.clone(), append, next.clone()];
        let entries = [1, 2].map(|number| format!("{feed}/{number:019}"));
        assert_eq!(runner.run(&steps).await.numbered, entries);

        for (steps, kind) in [
            (vec![add.clone(), get(&sum)], "misuse"),
            (vec![add.clone(), put(&sum, "0")], "misuse"),
            (vec![next.clone(), list(&feed)], "misuse"),
            (vec![next, Step::DeleteRange(entries[0].clone(), entries[1].clone())], "misuse"),
            (vec![add.clone(), Step::Fail], "own"),
            (vec![add.clone(), Step::Add(log.clone(), 1)], "refused"),
            (vec![add.clone(), put("", "")], "refused"),
            (vec![add, get(&"long".repeat(2000))], "refused"),
        ] {
            let ran = runner.try_run(&steps).await;
            assert_eq!((ran.kind_of_error(), ran.attempts), (Some(kind), 1), "{language:?}: {ran:?}");
        }
        let [first, second] = entries;
        let rows = [(feed, "2"), (first, "entry"), (second, "entry"), (log, "abab"), (sum, "3")];
        assert_eq!(
            runner.run(&[list(&folder)]).await.reads,
            [rows.map(|(key, value)| (key, value.to_owned()))]
        );
    }
}
