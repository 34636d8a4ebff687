//! The plain format of dumps and imports: one JSON object a line, such as `{"key":"a","value":"b"}`.
//!
//! A key or a value that is not UTF-8 is given as `key_base64` or `value_base64` instead.

use std::borrow::Cow;
use std::io::{self, Write};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};

use super::Pair;

#[derive(Serialize, Deserialize)]
struct Line<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
}

pub fn write_line(mut out: impl Write, pair: &Pair) -> io::Result<()> {
    let [(key, key_base64), (value, value_base64)] =
        [&pair.key, &pair.value].map(|bytes| match str::from_utf8(bytes) {
            Ok(text) => (Some(text.into()), None),
            Err(_) => (None, Some(BASE64_STANDARD.encode(bytes))),
        });
    serde_json::to_writer(&mut out, &Line { key, key_base64, value, value_base64 })?;
    out.write_all(b"\n")
}
