//! One watch, on a connection of its own.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes, BytesMut};
use h2::RecvStream;
use prost::Message;
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_request::RequestUnion;
use torc_tls::Connector;

use super::Address;
use super::connection::Connection;

/// A flag for compression, and a length.
const PREFIX_BYTES: usize = 5;

/// A `WatchResponse` without its events, which a thousand watchers could not all decode.
#[derive(Message)]
pub struct Skimmed {
    #[prost(message, tag = "1")]
    pub header: Option<pb::ResponseHeader>,
    #[prost(bool, tag = "4")]
    pub canceled: bool,
    #[prost(string, tag = "6")]
    pub cancel_reason: String,
}

pub struct WatchStream {
    body: RecvStream,
    unread: BytesMut,
}

impl WatchStream {
    /// A `start_revision` of zero means from now.
    pub async fn open(
        connector: &Connector,
        address: &Address,
        keys: &Range<Vec<u8>>,
        start_revision: i64,
    ) -> Result<Self> {
        let (key, range_end) = (keys.start.clone().into(), keys.end.clone().into());
        let create = pb::WatchCreateRequest { key, range_end, start_revision, ..Default::default() };
        let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        let connection = Connection::open(connector, address, Default::default()).await?;
        let uri = format!("{}://{address}/etcdserverpb.Watch/Watch", connector.scheme()).parse()?;
        Ok(Self { body: connection.stream(uri, &request).await?, unread: BytesMut::new() })
    }

    /// The next response, still encoded.
    pub async fn next(&mut self) -> Result<Bytes> {
        loop {
            if let Some(mut prefix) = self.unread.get(..PREFIX_BYTES) {
                ensure!(prefix.get_u8() == 0, "a response is compressed");
                let length = PREFIX_BYTES + prefix.get_u32() as usize;
                if self.unread.len() >= length {
                    return Ok(self.unread.split_to(length).freeze().slice(PREFIX_BYTES..));
                }
            }
            let chunk = self.body.data().await.context("the call has ended")??;
            self.body.flow_control().release_capacity(chunk.len())?;
            self.unread.extend_from_slice(&chunk);
        }
    }
}
