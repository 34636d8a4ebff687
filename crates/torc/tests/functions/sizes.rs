//! Functions that read or write much, within the limits that the manual gives.

use super::runner::{LANGUAGES, Runner, Step, get, list, put};
use super::switchboard::{BIG, Switchboard};
use crate::support::Ring;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_of_large_values_have_few_rows_even_if_small_values_come_first() {
    let ring = Ring::start(5);
    let mut writer = Runner::start(LANGUAGES[1], &[ring.endpoints[0].to_string()]).await;
    let row = |number| put(&format!("{BIG}/{number:03}"), &"x".repeat(if number < 100 { 1 } else { 40_000 }));
    for rows in Vec::from_iter((0..400).map(row)).chunks(20) {
        writer.run(rows).await;
    }
    for language in LANGUAGES {
        let board = Switchboard::to(ring.endpoints[0]).await;
        let mut runner = Runner::start(language, std::slice::from_ref(&board.address)).await;
        for reverse in [false, true] {
            let ran = runner.run(&[Step::Scan(format!("{BIG}/"), format!("{BIG}0"), reverse)]).await;
            assert_eq!(ran.reads[0].len(), 400, "{language:?}");
        }
    }
}

#[tokio::test]
async fn a_function_may_change_one_key_many_times_and_may_read_many_keys_beside_many_ranges() {
    let ring = Ring::start(5);
    for language in LANGUAGES {
        let mut runner = Runner::start(language, &[ring.endpoints[0].to_string()]).await;
        let [log, sum] = ["log", "sum"].map(|key| format!("{key}-{language:?}"));
        let lines = Vec::from_iter((0..500).map(|number| format!("{number:80}")));
        let changes = |line: &String| [Step::Append(log.clone(), line.clone()), Step::Add(sum.clone(), 2)];
        runner.run(&Vec::from_iter(lines.iter().flat_map(changes))).await;
        let ran = runner.run(&[get(&log), get(&sum)]).await;
        assert_eq!(ran.reads, [[(log, lines.concat())], [(sum, "1000".into())]]);

        let ranges = (0..1000).map(|number| list(&format!("range-{number}")));
        let keys = (0..100).map(|number| get(&format!("key-{number}")));
        runner.run(&Vec::from_iter(ranges.chain(keys))).await;
    }
}

#[tokio::test]
#[should_panic(expected = "too large")]
async fn a_function_may_append_a_little_to_each_of_many_long_values() {
    let ring = Ring::start(5);
    let mut runner = Runner::start(LANGUAGES[1], &[ring.endpoints[0].to_string()]).await;
    let keys = Vec::from_iter((0..100).map(|number| format!("log/{number}")));
    for key in &keys {
        runner.run(&[put(key, &"x".repeat(60_000))]).await;
    }
    runner.run(&Vec::from_iter(keys.into_iter().map(|key| Step::Append(key, "x".into())))).await;
}
