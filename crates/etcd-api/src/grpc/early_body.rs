//! Reads the body of a call that cannot be served yet.
//!
//! No frame may be left waiting in `h2`. Each keeps alive the whole buffer into which it was read, so a client could tie up
//! far more than its window, and none of that would be charged.

use std::future::poll_fn;
use std::task::Poll;

use axum::http::Request;
use axum::http::request::Parts;
use bytes::Bytes;
use h2::server::SendResponse;
use h2::{Reason, RecvStream};

use super::message::MAX_MESSAGE_BYTES;
use crate::memory::Account;

/// The beginning of a request's body, which has been taken from its stream already.
#[derive(Clone)]
pub struct EarlyBody(Bytes);

impl EarlyBody {
    pub fn of(head: &mut Parts) -> Bytes {
        head.extensions.remove::<Self>().map(|early| early.0).unwrap_or_default()
    }
}

/// Gives the result of `wait`, unless the call is cancelled or has to be refused meanwhile.
pub async fn read_while_waiting<T>(
    account: &Account,
    request: &mut Request<RecvStream>,
    respond: &mut SendResponse<Bytes>,
    wait: impl Future<Output = T>,
) -> Option<T> {
    let (mut early, mut charge) = (Vec::new(), account.charge_nothing());
    let failure = poll_fn(|context| {
        while let Poll::Ready(Some(chunk)) = request.body_mut().poll_data(context) {
            let Ok(chunk) = chunk else { return Poll::Ready(()) };
            let has_room = early.len() < 2 * MAX_MESSAGE_BYTES && charge.add(chunk.len()).is_ok();
            if !has_room || request.body_mut().flow_control().release_capacity(chunk.len()).is_err() {
                respond.send_reset(Reason::REFUSED_STREAM);
                return Poll::Ready(());
            }
            early.extend_from_slice(&chunk);
        }
        respond.poll_reset(context).map(drop)
    });
    let result = tokio::select! {
        biased;
        () = failure => return None,
        result = wait => result,
    };
    request.extensions_mut().insert(EarlyBody(early.into()));
    Some(result)
}
