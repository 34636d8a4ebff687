//! Named requests that are repeated at several nodes, also at once, too late, and under a name that is taken.

use std::time::Duration;

use rand::RngExt;

use super::Client;
use super::client::DEADLINE;
use super::keys::prepare_edit;
use crate::record::{Name, Request, Txn};

pub async fn repeat(mut client: Client) {
    let mut rival = client.sibling();
    loop {
        let Some(lease) = client.grant(120).await else { continue };
        let mut earlier: Option<Txn> = None;
        for sequence in 1..30 {
            client.rest(0..400).await;
            let name = Some(Name { lease, label: "edit".into(), sequence });
            let cells = client.cells();
            let plain = Txn::of([client.put_cell(&cells[0])]);
            let txn = if client.rng.random() { prepare_edit(&mut client, cells).await } else { None };
            let txn = Txn { name: name.clone(), ..txn.unwrap_or(plain) };

            let haste = Duration::from_millis(client.rng.random_range(1..60));
            rival.hang_up();
            tokio::join!(client.call_within(haste, txn.clone()), rival.call(txn.clone()));
            client.hang_up();
            let is_answered = client.insist(DEADLINE, |_| txn.clone()).await.is_ok();
            if is_answered && client.rng.random_ratio(1, 5) {
                let [cell] = client.cells();
                let other = Txn { name, ..Txn::of([client.put_cell(&cell)]) };
                client.call(other).await;
            }
            if let Some(earlier) = earlier.replace(txn).filter(|_| client.rng.random_ratio(1, 3)) {
                client.call(earlier).await;
            }
        }
        client.call(Request::Revoke(lease)).await;
    }
}
