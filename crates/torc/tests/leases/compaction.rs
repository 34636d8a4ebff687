//! `Compact`.

use etcd_client::{Error, GetOptions, WatchOptions};

use crate::connect;
use crate::support::fleet::{Fleet, eventually};

fn is_compacted<T>(result: Result<T, Error>) -> bool {
    result.is_err_and(|error| error.to_string().contains("has been compacted"))
}

#[tokio::test]
async fn every_node_refuses_what_is_compacted_even_after_a_power_cut() -> Result<(), Error> {
    let mut fleet = Fleet::found(7).await;
    let mut client = connect(fleet.endpoint()).await;
    let old = client.put("key", "old", None).await?.header().unwrap().revision();
    let new = client.put("key", "new", None).await?.header().unwrap().revision();
    let at = |revision| Some(GetOptions::new().with_revision(revision));
    client.compact(new, None).await?;
    assert!(is_compacted(client.compact(new, None).await));

    for node in fleet.running() {
        let mut client = connect(node.client).await;
        let mut watch = client.watch("key", Some(WatchOptions::new().with_start_revision(old))).await?;
        assert!(watch.message().await?.unwrap().created());
        let cancelled = watch.message().await?.unwrap();
        assert_eq!((cancelled.canceled(), cancelled.compact_revision()), (true, new));
        assert!(is_compacted(client.get("key", at(old)).await));
        assert_eq!(client.get("key", at(new)).await?.kvs()[0].value(), b"new");
    }

    fleet.kill(0..7).await;
    (0..7).for_each(|number| fleet.start_after_power_cut(number));
    eventually(async || client.get("key", at(new)).await.map_err(|error| error.to_string())).await;
    assert!(is_compacted(client.get("key", at(old)).await));
    Ok(())
}
