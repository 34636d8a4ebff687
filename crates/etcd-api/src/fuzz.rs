//! Damaged requests, through the decoders and the translation. None may panic, and the census must agree
//! with the decoders. `PROPTEST_CASES` makes a run longer.

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use prost::Message;
use serde::de::DeserializeOwned;
use torc_protocol::api::MAX_OPERATIONS;

use crate::census::{parts_of_json, parts_of_txn};
use crate::pb::compare::TargetUnion;
use crate::pb::request_op::Request;
use crate::translate::Call;
use crate::{json, pb};

fn key() -> impl Strategy<Value = Bytes> {
    vec(0..3u8, 0..3).prop_map(Bytes::from)
}

fn number() -> impl Strategy<Value = i64> {
    prop_oneof![-1..3i64, Just(i64::MIN), Just(i64::MAX)]
}

fn compare() -> impl Strategy<Value = pb::Compare> {
    let operand = prop_oneof![number().prop_map(TargetUnion::Version), key().prop_map(TargetUnion::Value)];
    (0..4, 0..5, key(), key(), operand).prop_map(|(result, target, key, range_end, operand)| pb::Compare {
        result,
        target,
        key,
        range_end,
        target_union: Some(operand),
    })
}

fn range() -> impl Strategy<Value = pb::RangeRequest> {
    (key(), key(), [number(), number(), number()], 0..3, 0..5, any::<[bool; 2]>()).prop_map(
        |(key, range_end, [limit, revision, bound], sort_order, sort_target, [keys_only, count_only])| {
            pb::RangeRequest {
                key,
                range_end,
                limit,
                revision,
                sort_order,
                sort_target,
                serializable: true,
                keys_only,
                count_only,
                min_mod_revision: bound,
                max_mod_revision: bound,
                min_create_revision: bound,
                max_create_revision: bound,
            }
        },
    )
}

fn simple_request() -> impl Strategy<Value = Request> {
    let put = (key(), key(), any::<[bool; 2]>()).prop_map(|(key, value, [prev_kv, ignore_value])| {
        Request::RequestPut(pb::PutRequest { key, value, prev_kv, ignore_value, ..Default::default() })
    });
    let delete = (key(), key(), any::<bool>()).prop_map(|(key, range_end, prev_kv)| {
        Request::RequestDeleteRange(pb::DeleteRangeRequest { key, range_end, prev_kv, unchanged_since: 0 })
    });
    prop_oneof![range().prop_map(Request::RequestRange), put, delete]
}

fn txn_of(request: BoxedStrategy<Request>) -> impl Strategy<Value = pb::TxnRequest> {
    let branch = || vec(request.clone().prop_map(|request| pb::RequestOp { request: Some(request) }), 0..3);
    (vec(compare(), 0..2), branch(), branch()).prop_map(|(compare, success, failure)| pb::TxnRequest {
        compare,
        success,
        failure,
        unchanged_since: 0,
    })
}

fn txn() -> impl Strategy<Value = pb::TxnRequest> {
    txn_of(
        simple_request()
            .prop_recursive(4, 16, 4, |inner| txn_of(inner).prop_map(Request::RequestTxn))
            .boxed(),
    )
}

/// Each mutation takes out a few bytes somewhere, and puts a few in.
type Mutations = Vec<(Index, usize, Vec<u8>)>;

fn mutations() -> impl Strategy<Value = Mutations> {
    let byte = prop_oneof![any::<u8>(), 0..40u8, proptest::sample::select(&br#"{}[],:"-0e\"#[..])];
    vec((any::<Index>(), 0..3usize, vec(byte, 0..3)), 0..3)
}

fn damage(mut bytes: Vec<u8>, mutations: Mutations) -> Vec<u8> {
    for (at, cut, patch) in mutations {
        let at = at.index(bytes.len() + 1);
        bytes.splice(at..bytes.len().min(at + cut), patch);
    }
    bytes
}

fn try_as<C: Call + Message + DeserializeOwned + Default>(bytes: &[u8]) {
    for call in C::decode(bytes).into_iter().chain(json::parse(bytes)) {
        drop(call.transaction());
    }
}

fn parts_of(txn: &pb::TxnRequest) -> usize {
    let operations = txn.success.iter().chain(&txn.failure).map(|operation| match &operation.request {
        Some(Request::RequestTxn(nested)) => 1 + parts_of(nested),
        _ => 1,
    });
    txn.compare.len() + operations.sum::<usize>()
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn no_request_panics(inputs in vec((txn(), range(), mutations()), 16)) {
        for (txn, range, mutations) in inputs {
            let json = [serde_json::to_vec(&txn)?, serde_json::to_vec(&range)?];
            for bytes in [txn.encode_to_vec(), range.encode_to_vec()].into_iter().chain(json) {
                let bytes = damage(bytes, mutations.clone());
                try_as::<pb::TxnRequest>(&bytes);
                try_as::<pb::RangeRequest>(&bytes);
                try_as::<pb::PutRequest>(&bytes);
                try_as::<pb::DeleteRangeRequest>(&bytes);
            }
        }
    }

    /// Encodings that follow one another are decoded as one message, with the parts of all.
    #[test]
    fn the_census_turns_away_just_what_is_too_large(txn in txn(), copies in 1..2000usize, mutations in mutations()) {
        let is_intact = mutations.is_empty();
        let bytes = damage(txn.encode_to_vec(), mutations).repeat(copies);
        let counted = parts_of_txn(&bytes);
        if let Ok(decoded) = pb::TxnRequest::decode(&bytes[..]) {
            let (counted, parts) = (counted?, parts_of(&decoded));
            let expected = parts.min(3 * MAX_OPERATIONS + 1);
            prop_assert!(counted == expected || counted > expected && !is_intact);
            prop_assert!(!is_intact || parts_of_json(&serde_json::to_vec(&decoded)?) <= parts);
        }
    }
}
