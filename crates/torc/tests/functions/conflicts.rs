//! A function runs again exactly if what it has read has changed.

use std::net::SocketAddr;

use super::lossy_relay::{Loss, LossyRelay};
use super::runner::{LANGUAGES, Runner, Step, get, list, put};
use crate::support::{Ring, TIMEOUT};

/// `ctl` in the line stands for `etcdctl`.
fn meddle(node: SocketAddr, line: &str, attempts: usize) -> Step {
    let ctl = format!("ETCDCTL_API=3 etcdctl --endpoints {node} --command-timeout {}s", TIMEOUT.as_secs());
    Step::Meddle(line.replace("ctl", &ctl), attempts)
}

#[tokio::test]
async fn a_function_runs_again_if_what_it_has_read_has_changed_whether_it_writes_or_only_reads_or_fails() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let two = |reverse| Step::Range("r/".into(), "r0".into(), Some(2), reverse);
    let reset = [
        Step::DeleteRange("r/".into(), "r0".into()),
        put("r/2", "a"),
        put("r/4", "a"),
        put("r/6", "a"),
        put("first", ""),
    ];
    for language in LANGUAGES {
        let mut runner = Runner::start(language, &[node.to_string()]).await;
        for (read, change, attempts) in [
            (get("r/2"), "ctl put r/2 b", 2),
            (get("r/2"), "ctl del r/2", 2),
            (get("r/3"), "ctl put r/3 b", 2),
            (get("r/2"), "ctl put r/3 b", 1),
            (list("r"), "ctl put r/4 b", 2),
            (list("r"), "ctl del r/4", 2),
            (list("r"), "ctl del r/4; ctl put r/7 b", 2),
            (two(false), "ctl del r/4", 2),
            (two(false), "ctl put r/3 b", 2),
            (two(false), "ctl put r/5 b", 1),
            (two(true), "ctl put r/4 b", 2),
            (two(true), "ctl put r/7 b", 2),
            (two(true), "ctl put r/3 b", 1),
        ] {
            for (ending, error) in
                [(put("written", ""), None), (get("last"), None), (Step::Fail, Some("own"))]
            {
                runner.run(&reset).await;
                let steps = [get("first"), read.clone(), meddle(node, change, 1), ending];
                let ran = runner.try_run(&steps).await;
                assert_eq!(
                    (ran.attempts.min(2), ran.kind_of_error()),
                    (attempts, error),
                    "{language:?}: {steps:?}"
                );
                assert_eq!(ran.reads[1], runner.run(std::slice::from_ref(&read)).await.reads[0]);
            }
        }
    }
}

#[tokio::test]
async fn writers_starve_no_reader_and_blind_writes_meet_no_conflicts() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let always = meddle(node, "ctl put r/1 1", usize::MAX);
    for language in LANGUAGES {
        let mut runner = Runner::start(language, &[node.to_string()]).await;
        for (steps, attempts) in [
            (vec![list("r"), always.clone(), get("r/1")], 1),
            (vec![get("other"), list("r"), always.clone()], 2),
            (vec![get("other"), always.clone(), put("r/1", "2")], 1),
            (vec![get("other"), always.clone(), Step::Add("r/1".into(), 1)], 1),
        ] {
            assert_eq!(runner.run(&steps).await.attempts, attempts, "{language:?}: {steps:?}");
        }
        let mut hasty = Runner::with_timeout(language, &[node.to_string()], 10).await;
        let ran = hasty.try_run(&[get("r/1"), always.clone(), put("never", "")]).await;
        assert!(matches!(ran.kind_of_error(), Some("refused" | "unknown")), "{ran:?}");
        assert_eq!(runner.run(&[get("never")]).await.reads, [[]]);
    }
}

#[tokio::test]
async fn a_function_outlasts_a_compaction_and_the_loss_of_its_lease() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    let compact = meddle(node, "ctl compact $(ctl put key new -w json | jq .header.revision)", 1);
    let revoke = meddle(node, "ctl lease list | grep -v found | xargs -n 1 env ctl lease revoke", 1);
    for (language, sum) in LANGUAGES.into_iter().zip(["1", "2"]) {
        let mut runner = Runner::start(language, &[node.to_string()]).await;
        let ran = runner.run(&[get("key"), compact.clone(), get("other"), put("other", "")]).await;
        assert!(ran.attempts > 1, "{language:?}");
        runner.run(&[revoke.clone(), Step::Add("sum".into(), 1)]).await;
        assert_eq!(runner.run(&[get("sum")]).await.reads[0][0].1, sum, "{language:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_is_never_answered_happens_once_and_is_called_unknown() {
    let ring = Ring::start(5);
    let node = ring.endpoints[0];
    for language in LANGUAGES {
        let relay = LossyRelay::start(node).await;
        let mut runner = Runner::start(language, &[relay.address.to_string()]).await;
        let mut direct = Runner::start(language, &[node.to_string()]).await;
        let key = format!("value-{language:?}");
        relay.set(Loss::AllCommits);
        // The outcome is forgotten with the lease, so the library must neither claim a refusal nor commit anew.
        let revoke = async {
            while relay.lost_commits() < 3 || direct.run(&[get(&key)]).await.reads == [[]] {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
            direct
                .run(&[meddle(node, "ctl lease list | grep -v found | xargs -n 1 env ctl lease revoke", 1)])
                .await;
            relay.set(Loss::None);
        };
        let add = [Step::Add(key.clone(), 1)];
        let (ran, ()) = tokio::join!(runner.try_run(&add), revoke);
        assert_eq!(ran.kind_of_error(), Some("unknown"), "{language:?}: {ran:?}");
        assert_eq!(runner.run(&[get(&key)]).await.reads[0][0].1, "1", "{language:?}");
    }
}
