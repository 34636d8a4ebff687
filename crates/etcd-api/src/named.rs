//! The header in which a client names a request, so that it can be repeated safely.

use axum::http::{HeaderMap, HeaderName};
use bytes::Bytes;
use prost::Message;
use ring::digest::{Context, SHA256};
use torc_leases::{Fingerprint, Name};
use torc_protocol::api::LeaseId;

use crate::error::Invalid;

/// Its value is `LEASE/LABEL` or `LEASE/LABEL/SEQUENCE`, with both numbers in decimal.
pub static REQUEST_ID: HeaderName = HeaderName::from_static("torc-request-id");
/// How JSON clients of etcd send gRPC metadata.
const AS_METADATA: &str = "grpc-metadata-torc-request-id";
const MAX_LABEL_BYTES: usize = 128;

pub(crate) fn name_in(headers: &HeaderMap) -> Result<Option<Name>, Invalid> {
    let Some(header) = headers.get(&REQUEST_ID).or(headers.get(AS_METADATA)) else { return Ok(None) };
    header.to_str().ok().and_then(parse).map(Some).ok_or(Invalid::RequestId)
}

fn parse(header: &str) -> Option<Name> {
    let (lease, rest) = header.split_once('/')?;
    let (label, sequence) = rest.split_once('/').unwrap_or((rest, "0"));
    if label.is_empty() || label.len() > MAX_LABEL_BYTES {
        return None;
    }
    let label = Bytes::copy_from_slice(label.as_bytes());
    Some(Name { lease: LeaseId(lease.parse().ok()?), label: label.into(), sequence: sequence.parse().ok()? })
}

/// The same whether the call came as gRPC or as JSON. The hash must resist collisions, because a recorded outcome is
/// taken to have the shape of the request.
pub(crate) fn fingerprint(method: &str, call: &impl Message) -> Fingerprint {
    let mut hash = Context::new(&SHA256);
    hash.update(method.as_bytes());
    hash.update(&[0]);
    hash.update(&call.encode_to_vec());
    *hash.finish().as_ref().first_chunk().expect("the hash is longer than a fingerprint")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_has_a_lease_a_label_and_perhaps_a_sequence_number() {
        let name = |sequence| Some(Name { lease: LeaseId(-7), label: "job".into(), sequence });
        assert_eq!(parse("-7/job"), name(0));
        assert_eq!(parse("-7/job/12"), name(12));
        for malformed in ["", "job", "7/", "7//1", "x/job", "7/job/", "7/job/-1", "7/job/1/2"] {
            assert_eq!(parse(malformed), None, "{malformed:?}");
        }
    }
}
