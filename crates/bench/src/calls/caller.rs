//! One client's connection, over which it makes etcd's calls in either of their two forms.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use prost::Message;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use torc_etcd_api::grpc::message;
use torc_etcd_api::pb;
use torc_etcd_api::pb::watch_request::RequestUnion;
use torc_tls::{Connector, Pieces, Visit};

use crate::client::{Address, Connection, WatchStream};

const MAX_ANSWER_BYTES: usize = 256 << 20;
const JSON: &str = "application/json";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
pub enum Form {
    #[strum(to_string = "gRPC")]
    Grpc,
    #[strum(to_string = "JSON")]
    Json,
}

pub trait Call: Message + Serialize {
    type Answer: Message + Default + DeserializeOwned;
    const GRPC_PATH: &str;
    const JSON_PATH: &str;
}

macro_rules! calls {
    ($($request:ident => $answer:ident, $grpc:literal, $json:literal;)*) => {$(
        impl Call for pb::$request {
            type Answer = pb::$answer;
            const GRPC_PATH: &str = $grpc;
            const JSON_PATH: &str = $json;
        }
    )*};
}

calls! {
    RangeRequest => RangeResponse, "/etcdserverpb.KV/Range", "/v3/kv/range";
    PutRequest => PutResponse, "/etcdserverpb.KV/Put", "/v3/kv/put";
    TxnRequest => TxnResponse, "/etcdserverpb.KV/Txn", "/v3/kv/txn";
    DeleteRangeRequest => DeleteRangeResponse, "/etcdserverpb.KV/DeleteRange", "/v3/kv/deleterange";
    LeaseGrantRequest => LeaseGrantResponse, "/etcdserverpb.Lease/LeaseGrant", "/v3/lease/grant";
    LeaseRevokeRequest => LeaseRevokeResponse, "/etcdserverpb.Lease/LeaseRevoke", "/v3/lease/revoke";
    LockRequest => LockResponse, "/v3lockpb.Lock/Lock", "/v3/lock/lock";
    UnlockRequest => UnlockResponse, "/v3lockpb.Lock/Unlock", "/v3/lock/unlock";
}

pub enum Caller {
    /// With the start of each call's URI.
    Grpc(Box<Connection>, String),
    Json(Visit),
}

impl Caller {
    pub async fn open(connector: &Connector, address: &Address, form: Form) -> Result<Self> {
        Ok(match form {
            Form::Grpc => Self::Grpc(
                Box::new(Connection::open(connector, address, Duration::ZERO).await?),
                format!("{}://{address}", connector.scheme()),
            ),
            Form::Json => Self::Json(connector.visit(address).await?),
        })
    }

    pub async fn call<C: Call>(&mut self, call: C) -> Result<C::Answer> {
        match self {
            Self::Grpc(connection, origin) => {
                let mut body = connection.stream(format!("{origin}{}", C::GRPC_PATH).parse()?, &call).await?;
                let answer = message::receive(&mut body, MAX_ANSWER_BYTES).await?;
                // A stream that is dropped before its end would be reset.
                body.trailers().await?;
                Ok(answer)
            }
            Self::Json(visit) => Ok(serde_json::from_slice(
                &visit.post(C::JSON_PATH, JSON, serde_json::to_vec(&call)?).await?,
            )?),
        }
    }
}

/// A watch of one key, on a connection of its own.
pub enum Watcher {
    Grpc(WatchStream),
    Json { _connection: Visit, body: Pieces, unread: BytesMut },
}

impl Watcher {
    /// Returns once the watch has been created.
    pub async fn open(connector: &Connector, address: &Address, form: Form, key: &Bytes) -> Result<Self> {
        let mut watcher = match form {
            Form::Grpc => {
                Self::Grpc(WatchStream::open(connector, address, &(key.to_vec()..Vec::new()), 0).await?)
            }
            Form::Json => {
                let create = pb::WatchCreateRequest { key: key.clone(), ..Default::default() };
                let request = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
                let mut connection = connector.visit(address).await?;
                let body =
                    connection.post_for_pieces("/v3/watch", JSON, serde_json::to_vec(&request)?).await?;
                Self::Json { _connection: connection, body, unread: BytesMut::new() }
            }
        };
        watcher.next().await?;
        Ok(watcher)
    }

    pub async fn next(&mut self) -> Result<pb::WatchResponse> {
        #[derive(Deserialize)]
        struct Line {
            result: pb::WatchResponse,
        }
        let (body, unread) = match self {
            Self::Grpc(stream) => return Ok(pb::WatchResponse::decode(stream.next().await?)?),
            Self::Json { body, unread, .. } => (body, unread),
        };
        loop {
            if let Some(end) = unread.iter().position(|&byte| byte == b'\n') {
                return Ok(serde_json::from_slice::<Line>(&unread.split_to(end + 1))?.result);
            }
            unread.extend_from_slice(&body.next().await?.context("the watch has ended")?);
        }
    }
}
