//! Flags and values that several commands share.

use std::net::SocketAddr;

pub const DEFAULT_REPLICAS: u8 = 5;

#[derive(clap::Args)]
pub struct Entrance {
    /// The client address of any node of the ring
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:2379")]
    pub endpoint: SocketAddr,
    #[command(flatten)]
    pub certificates: torc_tls::Flags,
}

pub fn replicas(text: &str) -> Result<u8, &'static str> {
    text.parse().ok().filter(|count| [3, 5, 7].contains(count)).ok_or("it must be 3, 5 or 7")
}

pub fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("it must be a number from 0 to 1")
}

pub fn name(text: &str) -> Result<String, &'static str> {
    (1..=255).contains(&text.len()).then(|| text.to_owned()).ok_or("it must be 1 to 255 bytes long")
}
