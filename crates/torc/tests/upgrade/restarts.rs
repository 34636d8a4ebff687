//! What an upgrade rests on: restarts in turn, and plain words about a release that does not fit.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use nix::sys::signal::Signal;

use crate::support::fleet::{Fleet, eventually};
use crate::support::receipts::Receipts;
use crate::upgrade::is_safe_to_stop;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nodes_restart_in_turn_under_load_each_when_it_is_safe() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::default();
    let _writers = receipts.keep_writing(&fleet);
    for number in 0..5 {
        assert!(is_safe_to_stop(&fleet[number], 120));
        assert!(fleet[number].stop(Signal::SIGINT).await.success());
        assert!(!is_safe_to_stop(&fleet[(number + 1) % 5], 0));
        receipts.await_more().await;
        fleet.start(number);
    }
    receipts.assert_honoured(&fleet).await;
}

async fn await_complaint(fleet: &Fleet, words: &str) {
    eventually(async || {
        let (log, concerns) = (fleet[0].log(), fleet.status()["concerns"].to_string());
        (log.contains(words) && concerns.contains(words)).then_some(()).ok_or(concerns)
    })
    .await
}

#[tokio::test]
async fn a_node_says_that_a_caller_is_too_new_and_that_its_seed_is_too_old() {
    let mut fleet = Fleet::found(5).await;
    let mut caller = TcpStream::connect(fleet[0].peer).unwrap();
    caller.write_all(b"torc\xf0\xf1\0\x07\0").and_then(|()| caller.read_to_end(&mut Vec::new())).unwrap();
    drop(caller);
    await_complaint(&fleet, "too new").await;

    let seed = TcpListener::bind("127.0.0.1:0").unwrap();
    fleet.kill(0..5).await;
    std::fs::remove_dir_all(&fleet[0].data).unwrap();
    fleet[0].start(&[format!("--join={}", seed.local_addr().unwrap())]);
    let (mut call, _) = seed.accept().unwrap();
    call.write_all(b"torc\0\x01\0\x07\0").unwrap();
    await_complaint(&fleet, "too old").await;
}
