//! Leases that are given keys, renewed for a while, and then revoked or left to expire.

use rand::RngExt;

use super::{Client, LEASED};
use crate::record::{Lease, Op, Request, Span, Txn};

impl Client {
    pub async fn grant(&mut self, seconds: u64) -> Option<Lease> {
        // The ids are spread, like those that a node chooses.
        let lease = (self.rng.random_range(1..1 << 30) << 32) | self.recorder.serial().cast_signed();
        self.call(Request::Grant { lease, seconds }).await.map(|_| lease)
    }
}

pub async fn hold(mut client: Client) {
    loop {
        client.rest(0..300).await;
        let seconds = if client.rng.random_ratio(1, 25) { 65 } else { client.rng.random_range(1..8) };
        let Some(lease) = client.grant(seconds).await else { continue };
        // Its keys lie far apart, and in some lives one is taken off the lease again.
        let keys = [0, 4, 9].map(|place| format!("{LEASED}{place}/{lease:x}"));
        let put = |key: &String| Op::Put {
            key: key.clone(),
            value: client.recorder.value(200),
            lease,
            previous: false,
        };
        client.call(Txn::of(keys.each_ref().map(put))).await;
        if client.rng.random_ratio(1, 5) {
            client.call(Op::put(&keys[1], client.recorder.value(20))).await;
        }
        for _ in 0..client.rng.random_range(0..3) {
            client.rest(0..seconds.min(8) * 900).await;
            client.call(Request::Renew(lease)).await;
        }
        let is_revoked = client.rng.random_ratio(1, 4) && client.call(Request::Revoke(lease)).await.is_some();
        while !is_revoked && client.call(Request::Inspect(lease)).await.is_none_or(|reply| reply.succeeded) {
            client.rest(100..400).await;
        }
        client.hang_up();
        client.call(Op::read(Span::prefix(LEASED))).await;
    }
}
