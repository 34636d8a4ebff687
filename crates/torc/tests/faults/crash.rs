//! A ring that is killed as a whole comes back by itself.

use crate::receipts::Receipts;
use crate::support::fleet::Fleet;

#[tokio::test]
async fn killing_every_node_under_writes_loses_none_that_was_acknowledged() {
    let mut fleet = Fleet::found(6).await;
    let receipts = Receipts::default();
    let _writers = receipts.keep_writing(&fleet);
    for _ in 0..3 {
        receipts.await_more().await;
        fleet.kill(0..6).await;
        (0..6).for_each(|number| fleet.start(number));
        receipts.assert_honoured(&fleet).await;
    }
    fleet.await_whole().await;
}
