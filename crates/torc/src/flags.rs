//! Flags and values that several commands share.

use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use bytes::Bytes;
use clap::ArgMatches;
use clap::builder::{OsStringValueParser, TypedValueParser};
use torc_protocol::api::MAX_KEY_BYTES;
use torc_tls::{Address, ClientFiles};

pub const DEFAULT_REPLICAS: u8 = 5;
pub const NO_SITE: &str = "the invitation names no site, and a wrong guess could put most copies of a key in one \
    place; give --site with the name of this machine's site, or `--site default` if the ring's nodes name none";

pub const USUAL_ENDPOINT: &str = "127.0.0.1:2379";

#[derive(clap::Args)]
pub struct Entrance {
    /// The client addresses of some nodes of the ring; the first that answers is used
    #[arg(long, alias = "endpoints", value_name = "HOST:PORT,...", default_value = USUAL_ENDPOINT)]
    #[arg(value_delimiter = ',', value_parser = endpoint)]
    pub endpoint: Vec<String>,
    #[command(flatten)]
    pub certificates: torc_tls::Flags,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Clients without TLS")]
pub struct PlainClients {
    // Lets in the clients that have no TLS. It is off because every program on the machine then has that certificate's
    // rights. Turn it on where the machine runs only the application. See journal/decisions/plain-clients.md.
    /// Take plain clients on loopback, as if they had shown this certificate. Replacing the files renews it
    #[arg(long, value_name = "FILE", requires = "plain_key")]
    pub plain_cert: Option<PathBuf>,
    /// The key of that certificate
    #[arg(long, value_name = "FILE", requires = "plain_cert")]
    pub plain_key: Option<PathBuf>,
    // Keeps the machine's other users out. It is off because many clients cannot dial a Unix socket. Turn it on where
    // the machine is shared. See journal/decisions/plain-clients.md.
    /// Take them at this Unix socket instead, which the gateway's user and group may use
    #[arg(long, value_name = "PATH")]
    pub plain_socket: Option<PathBuf>,
}

impl PlainClients {
    pub fn settings(&self) -> torc_node::PlainClients {
        let files = self.plain_cert.clone().zip(self.plain_key.clone());
        let files = files.map(|(cert, key)| ClientFiles { cert, key });
        torc_node::PlainClients { files, socket: self.plain_socket.clone() }
    }
}

/// Fails if a command that takes certificates has none, but has an `https://` endpoint. Its parsed addresses no longer show that.
pub fn refuse_plain_text(line: &ArgMatches) -> anyhow::Result<()> {
    if let Some((_, subcommand)) = line.subcommand() {
        return refuse_plain_text(subcommand);
    }
    if line.try_contains_id("cert").is_ok_and(|is_given| !is_given) {
        let lists =
            ["endpoint", "endpoints", "via"].into_iter().filter_map(|id| line.try_get_raw(id).ok()?);
        lists.flatten().try_for_each(|endpoint| torc_tls::refuse_https(endpoint.to_string_lossy().trim()))?;
    }
    Ok(())
}

/// Takes what `etcdctl` takes. With certificates a command uses TLS, whatever the scheme.
pub fn endpoint(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    let text = text.trim();
    let (scheme, address) = text.split_once("://").unwrap_or(("http", text));
    if !scheme.eq_ignore_ascii_case("http") && !torc_tls::is_https(text) {
        return Err("its scheme must be http or https");
    }
    let address = address.trim_end_matches('/');
    let address = address.parse::<Address>().map(|address| address.to_string());
    address.map_err(
        |_| "it must be HOST:PORT with a node's client port, such as db.example.org:2379 or [::1]:2379",
    )
}

pub fn replicas(text: &str) -> Result<u8, &'static str> {
    text.parse().ok().filter(|count| [3, 5, 7].contains(count)).ok_or("it must be 3, 5 or 7")
}

pub fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("it must be a number from 0 to 1")
}

/// Other people's terminals show it.
pub fn name(text: &str) -> Result<String, &'static str> {
    if text.contains(char::is_control) {
        return Err("it must be one line, with no control characters");
    }
    (1..=255).contains(&text.len()).then(|| text.to_owned()).ok_or("it must be 1 to 255 bytes long")
}

pub fn site_in_invitation(text: &str) -> Result<String, &'static str> {
    if text.trim() != text {
        return Err("it must be one line, with no space at either end");
    }
    name(text)
}

/// How much of something a node may use.
pub fn allowance() -> impl TypedValueParser<Value = u64> {
    clap::value_parser!(u64).range(1..=1_000_000)
}

/// A key or a key prefix, as the very bytes that were typed. An empty one is most likely an unset shell variable,
/// and as a prefix it would stand for every key.
pub fn key() -> impl TypedValueParser<Value = Bytes> {
    OsStringValueParser::new().try_map(|text| {
        if (1..=MAX_KEY_BYTES).contains(&text.len()) {
            Ok(Bytes::from(text.into_vec()))
        } else {
            Err(format!("it must be 1 to {MAX_KEY_BYTES} bytes long"))
        }
    })
}
