//! `torc authority`: lets machines and clients into a ring, and shuts them out again.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::time::timeout;
use torc_tls::{Address, Authority, Certificate, Name, Prefixes, Revocations, Role};

use crate::{caller, flags};

const LONGEST_LIFETIME: Duration = Duration::from_hours(20 * 366 * 24);
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The authority's folder. Keep it off the nodes, and keep a copy
    #[arg(long, value_name = "DIR", default_value = "torc-authority", global = true)]
    dir: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make the authority of a new ring
    Create {
        /// A host name that every node answers to, for round-robin DNS or a load balancer
        #[arg(long, value_name = "HOST")]
        shared_name: Option<Name>,
    },
    /// Give all later invitations a host name that every node answers to, for round-robin DNS or a load balancer
    ShareName {
        #[arg(value_name = "HOST")]
        shared_name: Name,
    },
    /// Write NAME.invitation, with which a machine joins; for a name that has one, this is a renewal
    Invite {
        #[command(flatten)]
        terms: Terms,
        /// The peer addresses of a few nodes, so that the donor needs no --join
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
        join: Vec<Address>,
        /// The site that these machines are at, so that the donor needs no --site
        #[arg(long, value_name = "NAME", value_parser = flags::site_in_invitation)]
        site: Option<String>,
    },
    /// Write NAME.crt, NAME.key and ca.crt for a client
    Certify {
        #[command(flatten)]
        terms: Terms,
        #[arg(long)]
        role: Role,
        /// Limit the role to the keys that begin with this; give it once for each prefix
        #[arg(long, value_name = "PREFIX", value_parser = flags::key())]
        prefix: Vec<Bytes>,
        /// Beside its own prefixes, let the client read the keys that begin with this
        #[arg(long, value_name = "PREFIX", value_parser = flags::key(), requires = "prefix")]
        read_prefix: Vec<Bytes>,
    },
    /// Revoke all certificates of these names, and tell the ring
    Revoke {
        /// Without any, the ring is only told of the revocations so far
        #[arg(value_name = "NAME")]
        names: Vec<Name>,
        // Revokes a name's old certificates without locking out its holder. It is off because a name that is
        // revoked for cause must lose them all. Turn it on after a renewal. The gain was not measured. No
        // journal entry is about this flag; journal/certificates.md is about revocations.
        /// Spare each name's newest invitation and client certificate, as after a renewal
        #[arg(long)]
        keep_newest: bool,
        /// The client addresses of some nodes; the first that answers tells all the others
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = flags::endpoint)]
        endpoint: Vec<String>,
    },
    /// Show every certificate, and when it expires
    List,
}

#[derive(clap::Args)]
struct Terms {
    /// One for each machine or client. Clients can reach a node by its name, if that is its host name
    #[arg(value_name = "NAME", required = true)]
    names: Vec<Name>,
    /// How long the certificate is good
    #[arg(long, value_name = "TIME", default_value = "1year", value_parser = lifetime)]
    valid_for: Duration,
    /// The folder to write to
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
}

fn lifetime(text: &str) -> Result<Duration> {
    let lifetime = humantime::parse_duration(text)?;
    ensure!(lifetime <= LONGEST_LIFETIME, "it must be at most 20 years");
    Ok(lifetime)
}

pub async fn run(Args { dir, action }: Args) -> Result<()> {
    let authority =
        if let Action::Create { .. } = action { Authority::create(&dir) } else { Authority::open(&dir) }?;
    match action {
        Action::ShareName { shared_name } => {
            authority.set_shared_name(&shared_name)?;
            eprintln!("A node answers to {shared_name} once its invitation has been renewed.")
        }
        Action::Create { shared_name } => {
            shared_name.iter().try_for_each(|name| authority.set_shared_name(name))?;
            eprintln!("Made an authority in {}. Whoever has that folder rules the ring.", dir.display())
        }
        Action::Invite { terms, join, site } => {
            for name in &terms.names {
                let file = terms.out.join(format!("{name}.invitation"));
                authority.invite(name, terms.valid_for, &join, site.as_deref(), &file)?;
                println!("{}", file.display());
            }
            if join.is_empty() {
                eprintln!("warning: without --join, this renews a node but is of no use to `torc join`");
            }
        }
        Action::Certify { terms, role, prefix, read_prefix } => {
            let is_limited = !prefix.is_empty();
            let prefixes = is_limited.then_some(Prefixes { full: prefix, read_only: read_prefix });
            for name in &terms.names {
                let files = authority.certify(name, role, prefixes.as_ref(), terms.valid_for, &terms.out)?;
                println!("{}", files.arguments().join(" "));
            }
        }
        Action::Revoke { names, keep_newest, endpoint } => {
            revoke(&authority, &names, keep_newest)?;
            if endpoint.is_empty() {
                eprintln!(
                    "The ring does not know yet. Add --endpoint, or post {} to /revocations on any node.",
                    authority.revocations_file().display()
                );
            } else {
                tell_all(&authority, &endpoint).await?;
            }
        }
        Action::List => {
            let revocations = authority.revocations()?;
            authority.issued()?.iter().for_each(|it| println!("{}", describe(it, &revocations)));
        }
    }
    Ok(())
}

fn revoke(authority: &Authority, names: &[Name], keep_newest: bool) -> Result<()> {
    let issued = authority.issued()?;
    let mut revoked = Vec::new();
    for name in names {
        let its: Vec<_> = issued.iter().filter(|certificate| certificate.name == *name).cloned().collect();
        ensure!(!its.is_empty(), "there is no certificate for {name}, so nothing was revoked");
        // A machine and a client may have one name, and neither's certificate renews the other's.
        let (invitations, of_clients): (Vec<_>, Vec<_>) =
            its.into_iter().partition(|it| it.role == Role::Node);
        for its in [invitations, of_clients] {
            revoked.extend_from_slice(&its[..its.len().saturating_sub(keep_newest.into())]);
        }
    }
    let revocations = authority.revoke(&revoked)?;
    revoked.iter().for_each(|certificate| println!("{}", describe(certificate, &revocations)));
    Ok(())
}

/// One is enough, but any of them may be cut off from the ring.
async fn tell_all(authority: &Authority, nodes: &[String]) -> Result<()> {
    let mut failures = Vec::new();
    for node in nodes {
        failures.extend(tell(authority, node).await.err());
    }
    if failures.len() == nodes.len() {
        return Err(caller::all_of(failures).context("the ring does not know yet"));
    }
    failures.iter().for_each(|failure| eprintln!("warning: {failure:#}"));
    Ok(())
}

async fn tell(authority: &Authority, node: &str) -> Result<()> {
    let connector = authority.connector()?;
    let exchange = async {
        let theirs = connector.get(node, "/revocations").await?;
        let list = authority.catch_up_with(str::from_utf8(&theirs)?)?;
        connector.post(node, "/revocations", "application/x-pem-file", list.pem().into()).await
    };
    let told = timeout(TIMEOUT, exchange).await.unwrap_or_else(|late| Err(late.into()));
    told.with_context(|| format!("{node} could not be told"))?;
    eprintln!("{node} has stored the list, and passes it on");
    Ok(())
}

fn describe(certificate: &Certificate, revocations: &Revocations) -> String {
    let Certificate { name, role, prefixes, expires, .. } = certificate;
    let day = &humantime::format_rfc3339(*expires).to_string()[.."YYYY-MM-DD".len()];
    let state = match (revocations.contains(certificate), certificate.time_left().is_zero()) {
        (true, _) => "revoked".to_owned(),
        (_, true) => format!("expired on {day}"),
        _ => format!("good until {day}"),
    };
    match prefixes {
        Some(prefixes) => format!("{name:24} {role:11} {state}; {prefixes}"),
        None => format!("{name:24} {role:11} {state}"),
    }
}
