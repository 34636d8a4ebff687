//! etcd's messages with their JSON forms, and gRPC clients, from `proto/etcd.proto`.

#![allow(clippy::all, reason = "generated code")]

include!(concat!(env!("OUT_DIR"), "/etcdserverpb.rs"));
include!(concat!(env!("OUT_DIR"), "/etcdserverpb.serde.rs"));
