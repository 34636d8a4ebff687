//! Two sites have lost each other, and talk through the third.

use torc_cluster::Sandbox;
use torc_topology::{KEYLESS_REPORTS, Topology};

use crate::network::run;
use crate::support::cuts::{cut, heal};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

async fn three_sites() -> Fleet {
    let mut fleet = Fleet::without_nodes(&[]);
    for (number, site) in ["c", "a", "a", "b", "b", "b"].into_iter().enumerate() {
        fleet.prepare();
        fleet.start_with(number, &[format!("--site={site}")]);
    }
    fleet.await_rest().await;
    await_words(&fleet, "status", "All is well").await;
    fleet
}

async fn await_words(fleet: &Fleet, line: &str, words: &str) {
    let ask = || run(torc().args(line.split(' ')).arg(format!("--endpoint={}", fleet[0].client)));
    eventually(async || Some(ask().1).filter(|said| !said.contains(words)).map_or(Ok(()), Err)).await
}

#[tokio::test]
async fn the_site_that_joins_two_others_may_be_neither_lost_nor_stopped_nor_retired_as_root() {
    Sandbox::enter().unwrap();
    let fleet = three_sites().await;

    cut(&fleet, &[1, 2], &[3, 4, 5]);
    await_words(&fleet, "status", r#"links between the sites "a" and "b" are broken"#).await;
    await_words(&fleet, "status", r#"could not lose the site "c""#).await;
    await_words(&fleet, "safe-to-stop", "reach each other only through").await;
    await_words(&fleet, "retire --site c", "reach each other only through").await;

    heal();
    await_words(&fleet, "status", "All is well").await;
    await_words(&fleet, "safe-to-stop", "may be stopped").await;
}

/// An open bug: a node asks for reports only directly, although it talks to those peers through a third.
#[tokio::test]
#[should_panic(expected = "the site behind the broken link is taken for silent")]
async fn the_ring_page_and_a_monitor_see_the_site_behind_a_broken_link_as_root() {
    Sandbox::enter().unwrap();
    let fleet = three_sites().await;
    let nodes_seen = async || {
        let answer = reqwest::get(format!("http://{}{KEYLESS_REPORTS}", fleet[1].client)).await.unwrap();
        Topology::from_keyless_reports(&answer.bytes().await.unwrap()).unwrap().nodes.len()
    };
    assert_eq!(nodes_seen().await, 6);

    cut(&fleet, &[1, 2], &[3, 4, 5]);
    await_words(&fleet, "status", r#"links between the sites "a" and "b" are broken"#).await;
    // A link is named only after five seconds, so the reports from before the cut are no longer kept.
    assert_eq!(nodes_seen().await, 6, "the site behind the broken link is taken for silent");
}
