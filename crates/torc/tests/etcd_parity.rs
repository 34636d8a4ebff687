//! A ring and a real etcd get the same random requests, and must give the same answers but for the
//! differences in `docs/use/api.md`. `TORC_SEED` picks other requests.

use crate::parity::generator::Generator;
use crate::parity::twins::Twins;
use crate::support::client::{Request, entries_of, everything};
use torc_etcd_api::pb;
use torc_etcd_api::pb::range_request::SortOrder;
use torc_protocol::keys::successor;

const ROUNDS: usize = 25;
const REQUESTS_PER_ROUND: usize = 100;

#[tokio::test]
async fn random_requests_get_the_answers_that_etcd_gives() {
    let seed = std::env::var("TORC_SEED").map_or(1, |seed| seed.parse().expect("TORC_SEED is a number"));
    println!("TORC_SEED={seed}");
    let (mut twins, mut generator) = (Twins::start(seed), Generator::new(seed));
    for _ in 0..ROUNDS {
        for _ in 0..REQUESTS_PER_ROUND {
            twins.send(generator.request(&twins.revisions)).await;
        }
        repeat_a_read_after_writes(&mut twins, &mut generator).await;
        page_between_writes(&mut twins, &mut generator, SortOrder::Ascend).await;
        page_between_writes(&mut twins, &mut generator, SortOrder::Descend).await;
        twins.clear().await;
    }
}

/// The key may be absent at first, and must then stay absent at that revision.
async fn repeat_a_read_after_writes(twins: &mut Twins, generator: &mut Generator) {
    let read = pb::RangeRequest { key: generator.key(), ..Default::default() };
    let first = twins.send(Request::RequestRange(read.clone())).await.unwrap();
    twins.send(Request::RequestPut(pb::PutRequest { key: read.key.clone(), ..generator.put() })).await;
    twins.read_as_of(&first, &read).await;
}

async fn page_between_writes(twins: &mut Twins, generator: &mut Generator, order: SortOrder) {
    let mut read =
        pb::RangeRequest { limit: generator.pick(&[1, 2, 3]), sort_order: order.into(), ..everything() };
    let first = twins.send(Request::RequestRange(read.clone())).await.unwrap();
    let mut page = first.etcd.clone();
    while page["more"] == true {
        twins.send(Request::RequestPut(generator.put())).await;
        twins.send(Request::RequestDeleteRange(generator.delete())).await;
        let last = entries_of(&page).pop().unwrap().key;
        match order {
            SortOrder::Descend => read.range_end = last,
            _ => read.key = successor(&last).into(),
        }
        page = twins.read_as_of(&first, &read).await.etcd;
    }
}
