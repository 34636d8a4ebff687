//! The nodes' logs say what became of a failed member, and why.

use crate::support::fleet::{Fleet, eventually};

async fn await_line(fleet: &Fleet, words: &[&str]) {
    eventually(async || {
        let logs: String = fleet.nodes.iter().map(|node| node.log()).collect();
        let is_there = logs.lines().any(|line| words.iter().all(|word| line.contains(word)));
        is_there.then_some(()).ok_or(format!("no node has logged {words:?}"))
    })
    .await
}

#[tokio::test]
async fn an_eviction_is_logged_with_its_reason_and_routine_changes_only_for_debugging() {
    let mut fleet = Fleet::found_with(6, &["--log-level=debug"]).await;
    await_line(&fleet, &["DEBUG", "view_chosen", "because of founding"]).await;

    let victim = fleet.await_members().await[1];
    let evicted = format!("evicted {}", fleet[victim].peer);
    fleet.kill([victim]).await;
    await_line(&fleet, &["INFO", "member_evicted", &evicted, "the failure detector suspects it"]).await;
    await_line(&fleet, &["INFO", "view_chosen", "because of repair", &evicted]).await;
    await_line(&fleet, &["DEBUG", "view_adopted", &evicted]).await;
    await_line(&fleet, &["DEBUG", "caught_up", "from a majority"]).await;
}
