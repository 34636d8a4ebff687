//! The header with which a client accepts an old value of one key, and by which the answer says that it may be one.

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use torc_protocol::api::{Operation, Read, Transaction};

use crate::error::Invalid;
use crate::pb;
use crate::translate::Call;

static STALE_READ: HeaderName = HeaderName::from_static("torc-stale-read");

/// The header only gives permission. Any call but a `Range` of one key's present is served as strictly as ever.
pub fn relax<C: Call>(
    transaction: &mut Transaction,
    headers: &HeaderMap,
    remarks: &mut HeaderMap,
) -> Result<(), Invalid> {
    let Some(header) = headers.get(&STALE_READ) else { return Ok(()) };
    let is_allowed = header.to_str().ok().and_then(|text| text.to_lowercase().parse().ok());
    if is_allowed.ok_or(Invalid::StaleRead)?
        && C::METHOD == pb::RangeRequest::METHOD
        && let [Operation::Read(Read { range, at: at @ None, .. })] = &mut transaction.then[..]
        && range.only_key().is_some()
    {
        *at = Some(Read::POSSIBLY_STALE);
        remarks.insert(&STALE_READ, HeaderValue::from_static("true"));
    }
    Ok(())
}
