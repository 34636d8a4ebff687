//! The plain format of dumps and imports: one JSON object a line, such as `{"key":"a","value":"b"}`.
//!
//! A key or a value that is not UTF-8 is given as `key_base64` or `value_base64` instead.

use std::borrow::Cow;
use std::io::{self, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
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

/// Gives nothing for a blank line. Other fields are ignored.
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
    let Line { key, key_base64, value, value_base64 } = serde_json::from_str(line).map_err(|error| {
        let complaint = error.to_string().replace(" at line 1 column ", " at column ");
        anyhow!("{complaint}; each line must be like {EXAMPLE}")
    })?;
    let pair = Pair { key: field("key", key, key_base64)?, value: field("value", value, value_base64)? };
    pair.check()?;
    Ok(Some(pair))
}

const EXAMPLE: &str = r#"{"key":"a","value":"b"}"#;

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
        ] {
            let said = parse_line(line.as_bytes()).unwrap_err().to_string();
            assert!(said.contains(complaint), "{line}: {said}");
        }
    }
}
