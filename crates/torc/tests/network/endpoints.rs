//! Commands take several endpoints, and get by while some of them are of no use.

use crate::network::forwarder::public_address;
use crate::network::run;
use crate::support::fleet::Fleet;
use crate::support::receipts::Receipts;
use crate::support::torc;

#[tokio::test]
async fn commands_pass_over_a_dead_endpoint_and_one_that_has_no_ring() {
    let mut fleet = Fleet::found(5).await;
    Receipts::collect(&fleet).await;
    let stray = fleet.prepare();
    fleet[stray].start(&[format!("--join={}", public_address())]);
    fleet[stray].await_log("listening").await;
    let endpoints =
        format!("--endpoint={},{},http://{}", public_address(), fleet[stray].client, fleet[0].client);

    for (command, words) in
        [("status", "node4"), ("recover", "nothing to recover"), ("backup all.backup", "")]
    {
        let (succeeded, said) =
            run(torc().args(command.split(' ')).arg(&endpoints).current_dir(fleet.folder()));
        assert!(succeeded && said.contains(words), "{command}: {said}");
    }

    let two_members = format!("--endpoint={},{}", fleet[0].client, fleet[1].client);
    let (succeeded, said) = run(torc().args(["safe-to-stop", &two_members]));
    assert!(!succeeded && said.contains("one at a time"), "{said}");
}
