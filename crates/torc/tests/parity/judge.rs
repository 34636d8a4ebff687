//! Decides whether two answers are the same. Every difference that is allowed is in this file.

use serde_json::Value;

use super::revisions::Revisions;
use crate::support::client::{Reply, number};

pub fn agree(etcd: &Reply, torc: &Reply, revisions: &Revisions) -> bool {
    match (etcd, torc) {
        (Ok(etcd), Ok(torc)) => same(etcd, torc, revisions),
        _ => etcd == torc,
    }
}

fn same(etcd: &Value, torc: &Value, revisions: &Revisions) -> bool {
    match (etcd, torc) {
        (Value::Array(etcd), Value::Array(torc)) => {
            etcd.len() == torc.len() && etcd.iter().zip(torc).all(|(etcd, torc)| same(etcd, torc, revisions))
        }
        (Value::Object(etcd_fields), Value::Object(torc_fields)) => {
            etcd_fields.len() == torc_fields.len()
                && etcd_fields.iter().all(|(name, field)| match name.as_str() {
                    "header" => torc[name].is_object(),
                    "create_revision" | "mod_revision" => {
                        revisions.to_torc(number(field)) == number(&torc[name])
                    }
                    "count" if etcd["more"] == true => {
                        let listed = etcd["kvs"].as_array().map_or(0, Vec::len) as i64;
                        (listed..=number(field)).contains(&number(&torc[name]))
                    }
                    _ => same(field, &torc[name], revisions),
                })
        }
        _ => etcd == torc,
    }
}
