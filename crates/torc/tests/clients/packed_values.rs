//! A value that nodes keep compressed is the same to clients as any other.

use etcd_client::{Client, Compare, CompareOp, Error, GetOptions, PutOptions, Txn, TxnOp, WatchOptions};

use crate::support::Ring;

#[tokio::test]
async fn a_compressed_value_is_read_compared_kept_watched_and_limited_as_it_was_written() -> Result<(), Error>
{
    let ring = Ring::start(5);
    let mut client =
        Client::connect(Vec::from_iter(ring.endpoints.iter().map(ToString::to_string)), None).await?;
    // Packed, they would compare the other way round, since they then begin with their lengths.
    let (old, new) = ("bluestem ".repeat(110), "switch ".repeat(110));
    let first = client.put("grass", old.clone(), None).await?.header().unwrap().revision();
    for (relation, operand) in [(CompareOp::Equal, &old), (CompareOp::Less, &new)] {
        assert!(
            client
                .txn(Txn::new().when([Compare::value("grass", relation, operand.clone())]))
                .await?
                .succeeded()
        );
    }
    let replaced = client.put("grass", new.clone(), Some(PutOptions::new().with_prev_key())).await?;
    assert_eq!(replaced.prev_key().unwrap().value_str()?, old);
    let lease = client.lease_grant(600, None).await?.id();
    client.put("grass", "", Some(PutOptions::new().with_ignore_value().with_lease(lease))).await?;

    let get = GetOptions::new;
    for (options, value) in [
        (get(), &*new),
        (get().with_prefix(), &new),
        (get().with_revision(first), &old),
        (get().with_keys_only(), ""),
    ] {
        assert_eq!(client.get("grass", Some(options)).await?.kvs()[0].value_str()?, value);
    }
    let mut watch = client
        .watch("grass", Some(WatchOptions::new().with_start_revision(first + 1).with_prev_key()))
        .await?;
    let event = loop {
        if let Some(event) = watch.message().await?.unwrap().events().first() {
            break event.clone();
        }
    };
    assert_eq!((event.prev_kv().unwrap().value_str()?, event.kv().unwrap().value_str()?), (&*old, &*new));

    client.put("zeros", vec![0; 4 << 20], None).await?;
    let refusal = client.txn(Txn::new().and_then(vec![TxnOp::get("zeros", None); 65])).await.unwrap_err();
    assert!(refusal.to_string().contains("too large for one request"), "{refusal}");
    Ok(())
}
