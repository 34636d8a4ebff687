//! Measures how much of the link all but copies take.

use std::mem;
use std::time::Instant;

use crate::transport::Traffic;
use crate::usage::UsageMeter;

pub struct LinkMeter {
    measured_at: Instant,
    /// Sent and received.
    bytes: [u64; 2],
}

impl LinkMeter {
    pub fn new() -> Self {
        Self { measured_at: Instant::now(), bytes: [0; 2] }
    }

    /// The bytes a second since the last call, in the busier direction.
    pub fn measure(&mut self, peers: &Traffic, clients: &UsageMeter) -> u64 {
        let mut sent = peers.bytes_sent.get() - peers.copy_bytes_sent.get();
        let mut received = peers.bytes_received.get() - peers.copy_bytes_received.get();
        for client in clients.clients() {
            sent += client.sent_bytes.get();
            received += client.received_bytes.get();
        }
        let before = mem::replace(self, Self { measured_at: Instant::now(), bytes: [sent, received] });
        // The sums fall when idle clients are forgotten.
        let most = sent.saturating_sub(before.bytes[0]).max(received.saturating_sub(before.bytes[1]));
        (most as f64 / before.measured_at.elapsed().as_secs_f64()) as u64
    }
}
