//! A ring that is killed as a whole comes back by itself.

use crate::faults::receipts::Receipts;
use crate::support::fleet::Fleet;

#[tokio::test]
async fn killing_every_node_under_writes_loses_none_that_was_acknowledged() {
    let mut fleet = Fleet::found(6).await;
    let receipts = Receipts::default();
    let _writers = receipts.keep_writing(&fleet);
    // After a kill the nodes trust their disks, and after a power cut they need a roll call.
    for start in [Fleet::start, Fleet::start_after_power_cut].repeat(3) {
        receipts.await_more().await;
        fleet.kill(0..6).await;
        (0..6).for_each(|number| start(&mut fleet, number));
        receipts.assert_honoured(&fleet).await;
    }
    fleet.await_whole().await;
}
