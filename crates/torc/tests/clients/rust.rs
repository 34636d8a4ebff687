//! The `etcd-client` crate.

use etcd_client::{
    Client, Compare, CompareOp, DeleteOptions, Error, GetOptions, PutOptions, SortOrder, SortTarget, Txn,
    TxnOp,
};
use tonic::Code;

use crate::support::Ring;

#[tokio::test]
async fn etcd_client_works_across_all_nodes() -> Result<(), Error> {
    let ring = Ring::start(5);
    let endpoints = Vec::from_iter(ring.endpoints.iter().map(ToString::to_string));
    let mut client = Client::connect(endpoints, None).await?;

    let first = client.put("grass/big", "bluestem", None).await?.header().unwrap().revision();
    let second = client.put("grass/big", "turkeyfoot", Some(PutOptions::new().with_prev_key())).await?;
    assert_eq!(second.prev_key().unwrap().mod_revision(), first);
    let past = client.get("grass/big", Some(GetOptions::new().with_revision(first))).await?;
    assert_eq!(past.kvs()[0].value_str()?, "bluestem");

    let create = Txn::new()
        .when([Compare::version("grass/switch", CompareOp::Equal, 0)])
        .and_then([TxnOp::txn(Txn::new().and_then([TxnOp::put("grass/switch", "panicum", None)]))]);
    assert!(client.txn(create.clone()).await?.succeeded());
    assert!(!client.txn(create).await?.succeeded());

    let last = GetOptions::new().with_prefix().with_sort(SortTarget::Key, SortOrder::Descend).with_limit(1);
    let page = client.get("grass/", Some(last)).await?;
    assert_eq!((page.kvs()[0].key_str()?, page.more()), ("grass/switch", true));
    assert_eq!(client.delete("grass/", Some(DeleteOptions::new().with_prefix())).await?.deleted(), 2);

    assert!(client.status().await?.errors().is_empty());
    assert!(!client.member_list().await?.members().is_empty());
    let is_unimplemented = |error| matches!(error, Error::GRpcStatus(it) if it.code() == Code::Unimplemented);
    assert!(client.user_list().await.is_err_and(is_unimplemented));
    Ok(())
}
