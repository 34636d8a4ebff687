//! The plain format of dumps and imports: one JSON object a line, such as `{"key":"a","value":"b"}`.
//!
//! A key or a value that is not UTF-8 is given as `key_base64` or `value_base64` instead.

use std::borrow::Cow;
use std::io::{self, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::Pair;

#[derive(Default, Serialize, Deserialize)]
struct Line<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Cow<'a, str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_base64: Option<String>,
    // The rest only give away a line that means something else than it would be taken for.
    #[serde(skip_serializing)]
    kvs: Option<IgnoredAny>,
    #[serde(skip_serializing, alias = "modRevision", alias = "ModRevision")]
    mod_revision: Option<IgnoredAny>,
    #[serde(skip_serializing, alias = "createRevision", alias = "CreateRevision")]
    create_revision: Option<IgnoredAny>,
    #[serde(skip_serializing, alias = "Lease")]
    lease: Option<Value>,
    #[serde(skip_serializing, alias = "TTL")]
    ttl: Option<Value>,
}

impl Line<'_> {
    /// Text can look like base64, and etcd leaves out an empty value as it does for `--keys-only`. So its JSON cannot be read for sure.
    fn refuse_other_meanings(&self) -> Result<()> {
        ensure!(self.kvs.is_none(), "it is an answer of etcd's API; convert the file with {CONVERSION}");
        let has_revision = self.mod_revision.is_some() || self.create_revision.is_some();
        ensure!(
            !has_revision || self.key.is_none() && self.value.is_none(),
            "it has a revision, like etcd's JSON, in which \"key\" and \"value\" are base64; if they are, \
             rename them to \"key_base64\" and \"value_base64\", and if they are text, remove the revisions"
        );
        for (name, field) in [("lease", &self.lease), ("ttl", &self.ttl)] {
            ensure!(
                field.as_ref().is_none_or(|it| *it == 0 || *it == "0" || *it == ""),
                "it has a \"{name}\", but an imported key never expires; remove the line, or that field to keep the key for good"
            );
        }
        Ok(())
    }
}

pub fn write_line(mut out: impl Write, pair: &Pair) -> io::Result<()> {
    let [(key, key_base64), (value, value_base64)] =
        [&pair.key, &pair.value].map(|bytes| match str::from_utf8(bytes) {
            Ok(text) => (Some(text.into()), None),
            Err(_) => (None, Some(BASE64_STANDARD.encode(bytes))),
        });
    serde_json::to_writer(&mut out, &Line { key, key_base64, value, value_base64, ..Line::default() })?;
    out.write_all(b"\n")
}

/// Gives nothing for a blank line. Unknown fields are ignored.
pub fn parse_line(line: &[u8]) -> Result<Option<Pair>> {
    // Files that were joined may each have begun with a byte order mark.
    let line = str::from_utf8(line)
        .ok()
        .context("it is not UTF-8 text, nor valid UTF-16")?
        .trim_start_matches('\u{feff}')
        .trim_end();
    if line.is_empty() {
        return Ok(None);
    }
    ensure!(line.trim_start().starts_with('{'), "each line must be one object, such as {EXAMPLE}");
    let line: Line = serde_json::from_str(line).map_err(|error| {
        let complaint = error.to_string().replace(" at line 1 column ", " at column ");
        anyhow!("{complaint}; each line must be like {EXAMPLE}")
    })?;
    line.refuse_other_meanings()?;
    let Line { key, key_base64, value, value_base64, .. } = line;
    let pair = Pair { key: field("key", key, key_base64)?, value: field("value", value, value_base64)? };
    pair.check()?;
    Ok(Some(pair))
}

const EXAMPLE: &str = r#"{"key":"a","value":"b"}"#;
const CONVERSION: &str = r#"jq -c '.kvs[] | {key_base64: .key, value_base64: (.value // ""), lease}'"#;

fn field(name: &str, text: Option<Cow<str>>, base64: Option<String>) -> Result<Bytes> {
    match (text, base64) {
        (Some(text), None) => Ok(text.into_owned().into()),
        (None, Some(mut base64)) => {
            // The `base64` command breaks its output into lines.
            base64.retain(|character| !character.is_ascii_whitespace());
            Ok(BASE64_STANDARD
                .decode(base64)
                .with_context(|| format!("\"{name}_base64\" is not base64"))?
                .into())
        }
        (None, None) => bail!("it has no \"{name}\", and no \"{name}_base64\""),
        (Some(_), Some(_)) => bail!("it has both \"{name}\" and \"{name}_base64\""),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_written_is_read_back() {
        for (key, value) in [(&b"a\n\"\\"[..], &b""[..]), (b"\xff", "ü\u{2028}".as_bytes()), (b"\0", b"\xc3")]
        {
            let (pair, mut line) = (Pair { key: key.into(), value: value.into() }, Vec::new());
            write_line(&mut line, &pair).unwrap();
            assert_eq!(parse_line(&line).unwrap(), Some(pair));
        }
    }

    #[test]
    fn fields_that_change_no_meaning_are_ignored() {
        for line in [
            r#"{"key":"a","value":"b","version":3,"lease":0,"ttl":null}"#,
            r#"{"key_base64":"YQ==","value_base64":"Yg==","mod_revision":"2","lease":"0"}"#,
        ] {
            assert_eq!(
                parse_line(line.as_bytes()).unwrap(),
                Some(Pair { key: "a".into(), value: "b".into() })
            );
        }
    }

    #[test]
    fn a_line_that_could_be_misread_is_refused() {
        for (line, complaint) in [
            (r#"["a", null, "b", null]"#, "one object"),
            (r#"{"key":"a"}"#, "no \"value\""),
            (r#"{"key":"a","value":null}"#, "no \"value\""),
            (r#"{"key":"a","value":1}"#, "expected a string"),
            (r#"{"key":"","value":""}"#, "empty"),
            (r#"{"key":"a","key":"b","value":""}"#, "duplicate"),
            (r#"{"key":"a","key_base64":"YQ==","value":""}"#, "both"),
            (r#"{"key":"a","value_base64":"*"}"#, "not base64"),
            (r#"{"key":"a","value":"\ud800"}"#, "column"),
            (r#"{"key":"a","value":""}{"key":"b","value":""}"#, "trailing"),
            (r#"{"key":"a","value":"cut o"#, "EOF"),
            (r#"{"header":{"revision":2},"kvs":[{"key":"YQ==","value":"Yg=="}],"count":1}"#, "jq -c"),
            (
                r#"{"key":"YQ==","create_revision":2,"mod_revision":2,"version":1,"value":"Yg=="}"#,
                "etcd's JSON",
            ),
            (r#"{"key":"YQ==","modRevision":"2"}"#, "etcd's JSON"),
            (r#"{"key_base64":"YQ==","value":"Yg==","create_revision":"2"}"#, "etcd's JSON"),
            (r#"{"key":"a","value":"b","lease":7587869753155676165}"#, "never expires"),
            (r#"{"key":"a","value":"b","ttl":"30s"}"#, "never expires"),
        ] {
            let said = parse_line(line.as_bytes()).unwrap_err().to_string();
            assert!(said.contains(complaint), "{line}: {said}");
        }
    }
}
