//! Two sites have lost each other, and talk through the third.

use torc_cluster::Sandbox;

use crate::network::run;
use crate::support::cuts::{cut, heal};
use crate::support::fleet::{Fleet, eventually};
use crate::support::torc;

#[tokio::test]
async fn the_site_that_joins_two_others_may_be_neither_lost_nor_stopped_nor_retired_as_root() {
    Sandbox::enter().unwrap();
    let mut fleet = Fleet::without_nodes(&[]);
    for (number, site) in ["c", "a", "a", "b", "b", "b"].into_iter().enumerate() {
        fleet.prepare();
        fleet.start_with(number, &[format!("--site={site}")]);
    }
    let ask = |line: &str| run(torc().args(line.split(' ')).arg(format!("--endpoint={}", fleet[0].client)));
    let await_words = async |line: &str, words: &str| {
        eventually(async || Some(ask(line).1).filter(|said| !said.contains(words)).map_or(Ok(()), Err)).await
    };
    fleet.await_rest().await;
    await_words("status", "All is well").await;

    cut(&fleet, &[1, 2], &[3, 4, 5]);
    await_words("status", r#"links between the sites "a" and "b" are broken"#).await;
    await_words("status", r#"could not lose the site "c""#).await;
    await_words("safe-to-stop", "reach each other only through").await;
    await_words("retire --site c", "reach each other only through").await;

    heal();
    await_words("status", "All is well").await;
    await_words("safe-to-stop", "may be stopped").await;
}
