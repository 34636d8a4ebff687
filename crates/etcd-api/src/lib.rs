//! etcd's v3 KV service over gRPC and JSON.

pub mod pb;
