//! Expected failures. Only the check for the bug itself has the expected message.

mod requests;

use tonic::Code;

use crate::support::client::{Client, Reply, Request, Transport, revision_of};
use crate::support::fleet::eventually;

/// Sends it until it is answered or refused with `code`. A crowded machine causes other refusals.
pub async fn settle(client: &Client, request: &Request, code: Code) -> Reply {
    eventually(async || match client.call(Transport::Grpc, request).await {
        Err(failure) if failure.code != code => Err(failure.message),
        reply => Ok(reply),
    })
    .await
}

/// Gives the revision. The write may have taken effect more than once.
pub async fn write(client: &Client, request: Request) -> i64 {
    revision_of(&settle(client, &request, Code::InvalidArgument).await.unwrap())
}
