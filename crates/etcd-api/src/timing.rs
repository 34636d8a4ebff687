//! The `server-timing` header, in which a node tells its client why a call was slow or refused.
//!
//! It has the form that the W3C's Server Timing gives it: `torc;dur=123.4;desc="read/behind_writer"`. It names no peer.

use std::time::Duration;

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use torc_protocol::trace::Trace;

static HEADER: HeaderName = HeaderName::from_static("server-timing");

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerTiming {
    /// How long the node had the request.
    pub duration: Duration,
    pub cause: String,
}

impl ServerTiming {
    pub(crate) fn of(trace: &Trace) -> Self {
        Self { duration: trace.total(), cause: trace.cause().to_string() }
    }

    pub(crate) fn write(&self, headers: &mut HeaderMap) {
        let value = format!("torc;dur={:.1};desc=\"{}\"", self.duration.as_secs_f64() * 1e3, self.cause);
        headers.insert(&HEADER, HeaderValue::try_from(value).expect("a cause is plain ASCII"));
    }

    /// Returns nothing unless the header is there, and is a torc node's.
    pub fn read(headers: &HeaderMap) -> Option<Self> {
        let value = headers.get(&HEADER)?.to_str().ok()?;
        let (millis, cause) = value.strip_prefix("torc;dur=")?.strip_suffix('"')?.split_once(";desc=\"")?;
        let duration = Duration::try_from_secs_f64(millis.parse::<f64>().ok()? / 1e3).ok()?;
        Some(Self { duration, cause: cause.to_owned() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_what_it_writes_and_nothing_else() {
        let timing = ServerTiming { duration: Duration::from_millis(125), cause: "lock/disk".into() };
        let mut headers = HeaderMap::new();
        assert_eq!(ServerTiming::read(&headers), None);
        timing.write(&mut headers);
        assert_eq!(headers[&HEADER], r#"torc;dur=125.0;desc="lock/disk""#);
        assert_eq!(ServerTiming::read(&headers), Some(timing));

        for foreign in [r#"proxy;dur=1;desc="x""#, r#"torc;dur=-1;desc="x""#, "torc;dur=1"] {
            headers.insert(&HEADER, HeaderValue::from_static(foreign));
            assert_eq!(ServerTiming::read(&headers), None);
        }
    }
}
