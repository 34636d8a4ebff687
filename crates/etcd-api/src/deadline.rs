//! How long the ring may work on a call.

use std::time::Duration;

use axum::http::{HeaderMap, HeaderName};
use tonic::Status;

use crate::error::{Invalid, Reply};

static HEADER: HeaderName = HeaderName::from_static("grpc-timeout");

const WITHOUT_DEADLINE: Duration = Duration::from_secs(10);
const LONGEST: Duration = Duration::from_secs(300);
const LONGEST_MARGIN: Duration = Duration::from_millis(100);

/// Every call must pass this first. A caller whose limit was ignored might hang up before it hears the outcome.
pub fn check(headers: &HeaderMap) -> Result<(), Invalid> {
    if headers.contains_key(&HEADER) && time_limit(headers).is_none() {
        Err(Invalid::Timeout)
    } else {
        Ok(())
    }
}

/// A little less than the caller will wait, so that it still hears whether a failure had any effect.
pub fn timeout(headers: &HeaderMap) -> Duration {
    time_limit(headers)
        .map_or(WITHOUT_DEADLINE, |time_limit| LONGEST.min(time_limit - LONGEST_MARGIN.min(time_limit / 20)))
}

/// For a call that may wait without end, unless the caller has set a limit. It is then dropped, as if cancelled.
pub async fn within_limit<T>(headers: HeaderMap, call: impl Future<Output = Reply<T>>) -> Reply<T> {
    let Some(limit) = time_limit(&headers) else { return call.await };
    let outcome = tokio::time::timeout(limit, call).await;
    outcome.map_err(|_| Status::deadline_exceeded("context deadline exceeded"))?
}

fn time_limit(headers: &HeaderMap) -> Option<Duration> {
    parse(headers.get(&HEADER)?.to_str().ok()?)
}

fn parse(header: &str) -> Option<Duration> {
    let (amount, unit) = header.split_at_checked(header.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    // Some clients send more digits than gRPC allows.
    let nanoseconds = unit.as_nanos() * u128::from(amount.parse::<u64>().ok()?);
    Some(Duration::from_nanos(nanoseconds.try_into().unwrap_or(u64::MAX)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn headers_with(header: &str) -> HeaderMap {
        HeaderMap::from_iter([(HEADER.clone(), header.parse().unwrap())])
    }

    fn timeout_for(header: &str) -> Duration {
        assert_eq!(check(&headers_with(header)), Ok(()));
        timeout(&headers_with(header))
    }

    #[test]
    fn leaves_a_margin_and_has_a_ceiling() {
        assert_eq!(timeout_for("200m"), Duration::from_millis(190));
        assert_eq!(timeout_for("5000000u"), Duration::from_millis(4900));
        assert_eq!(timeout_for("0n"), Duration::ZERO);
        assert_eq!(timeout_for("99999999H"), LONGEST);
        assert_eq!(timeout_for("5000000000n"), Duration::from_millis(4900));
    }

    #[test]
    fn refuses_a_malformed_header() {
        for header in ["", "S", "5", "5s", "0.5S", "-5S", "5 days", "99999999999999999999S"] {
            assert_eq!(check(&headers_with(header)), Err(Invalid::Timeout), "{header:?}");
        }
    }
}
