//! Finds the one cause that best explains why an operation was missed.
//!
//! A torc node says where the time of a slow or refused call went. Whatever no node accounts for was spent outside:
//! in the generator, on the network, or in a socket that the node had yet to read.

use std::time::Duration;

use torc_etcd_api::ServerTiming;

use crate::client::Failure;

/// The generator had too many operations in flight to send this one.
pub const NOT_SENT: &str = "outside/not_sent";

/// For an operation that was sent `lag` after it was due, and answered `latency` after that same instant.
pub fn of_late(latency: Duration, lag: Duration, timings: &[ServerTiming]) -> &str {
    let in_nodes: Duration = timings.iter().map(|timing| timing.duration).sum();
    let outside =
        [(lag, "outside/sent_late"), (latency.saturating_sub(lag + in_nodes), "outside/client_or_network")];
    let inside = timings.iter().map(|timing| (timing.duration, timing.cause.as_str()));
    inside.chain(outside).max().map_or("", |(_, cause)| cause)
}

pub fn of_failure(failure: &Failure) -> String {
    match failure {
        Failure::Timeout => "outside/no_answer".into(),
        Failure::Connection(_) => "outside/connection".into(),
        Failure::Status(status) => match ServerTiming::read(status.metadata().as_ref()) {
            Some(timing) => timing.cause,
            None => format!("error/{}", failure.kind()),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_part_of_the_latency_is_the_cause() {
        let ms = Duration::from_millis;
        let timings = [(60, "read/behind_writer"), (200, "accept/disk")]
            .map(|(millis, cause)| ServerTiming { duration: ms(millis), cause: cause.into() });
        assert_eq!(of_late(ms(400), ms(1), &timings), "accept/disk");
        assert_eq!(of_late(ms(500), ms(1), &timings), "outside/client_or_network");
        assert_eq!(of_late(ms(500), ms(230), &timings), "outside/sent_late");
        assert_eq!(of_late(ms(100), ms(1), &[]), "outside/client_or_network");
    }
}
