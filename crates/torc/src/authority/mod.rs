//! `torc authority`: lets machines and clients into a ring, renews them, and shuts them out again.

mod ring;

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use torc_tls::{Address, Authority, Certificate, Name, Prefixes, Role};

use crate::flags;
use crate::status::print;

const LONGEST_LIFETIME: Duration = Duration::from_hours(20 * 366 * 24);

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
    /// Write NAME.invitation, with which a machine joins; for a name that has one, this makes a new key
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
    /// Renew the invitations of all nodes and gateways through the ring, with the keys that they have
    Renew {
        /// How long they are good from now. None is shortened
        #[arg(long, value_name = "TIME", default_value = "1year", value_parser = lifetime)]
        valid_for: Duration,
        /// The client addresses of some nodes; the first that answers tells all the others
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = flags::endpoint)]
        endpoint: Vec<String>,
    },
    /// Replace the authority while the ring serves. Both count until you run this again with --finish
    Replace {
        /// End the old authority, once every client has a certificate of the new one
        #[arg(long)]
        finish: bool,
        /// Finish although that may shut out some clients or nodes
        #[arg(long, requires = "finish")]
        force: bool,
        /// The client addresses of some nodes; the first that answers tells all the others
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = flags::endpoint, required = true)]
        endpoint: Vec<String>,
    },
    /// Revoke all certificates of these names, and tell the ring
    Revoke {
        /// Without any, the ring is only told of the revocations so far
        #[arg(value_name = "NAME")]
        names: Vec<Name>,
        // Revokes a name's old certificates without locking out its holder. It is off because a name that is
        // revoked for cause must lose them all. Turn it on after a new key. The gain was not measured. No
        // journal entry is about this flag; journal/decisions/certificates.md is about revocations.
        /// Spare each name's newest invitation and client certificate, as after you have sent a new one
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
            eprintln!("A node answers to {shared_name} after the next `torc authority renew`.")
        }
        Action::Create { shared_name } => {
            shared_name.iter().try_for_each(|name| authority.set_shared_name(name))?;
            eprintln!("Made an authority in {}. Whoever has that folder rules the ring.", dir.display())
        }
        Action::Invite { terms, join, site } => {
            for name in &terms.names {
                let file = terms.out.join(format!("{name}.invitation"));
                authority.invite(name, terms.valid_for, &join, site.as_deref(), &file)?;
                print(&file.display().to_string())?;
            }
            if join.is_empty() {
                eprintln!(
                    "warning: without --join, this is good for a node that has joined, but is of no use to `torc join`"
                );
            }
        }
        Action::Certify { terms, role, prefix, read_prefix } => {
            let is_limited = !prefix.is_empty();
            let prefixes = is_limited.then_some(Prefixes { full: prefix, read_only: read_prefix });
            for name in &terms.names {
                let files = authority.certify(name, role, prefixes.as_ref(), terms.valid_for, &terms.out)?;
                print(&files.arguments().join(" "))?;
            }
        }
        Action::Renew { valid_for, endpoint } => {
            let authority =
                if endpoint.is_empty() { authority } else { ring::catch_up(authority, &endpoint).await? };
            let since = Instant::now();
            let (before, latest) = (authority.issued()?, authority.renew(valid_for)?);
            show(&authority, &latest)?;
            let kept = latest.iter().filter(|it| before.contains(it)).count();
            eprintln!("Renewed {} invitations. {kept} others last that long already.", latest.len() - kept);
            if endpoint.is_empty() {
                eprintln!(
                    "The ring does not know yet. Add --endpoint, or post {} to /renewals on any node, as an admin.",
                    authority.renewals_file().display()
                );
            } else {
                ring::renew(&authority, &endpoint, valid_for, since).await?;
            }
        }
        Action::Replace { finish: false, endpoint, .. } => {
            ring::begin_replacement(authority, &endpoint).await?
        }
        Action::Replace { force, endpoint, .. } => {
            ring::finish_replacement(authority, &endpoint, force).await?
        }
        Action::Revoke { names, keep_newest, endpoint } => {
            revoke(&authority, &names, keep_newest)?;
            if endpoint.is_empty() {
                eprintln!(
                    "The ring does not know yet. Add --endpoint, or post {} to /revocations on any node.",
                    authority.revocations_file().display()
                );
            } else {
                ring::tell_revocations(&authority, &endpoint).await?;
            }
        }
        Action::List => show(&authority, &authority.issued()?)?,
    }
    Ok(())
}

fn revoke(authority: &Authority, names: &[Name], keep_newest: bool) -> Result<()> {
    let issued = authority.issued()?;
    let (mut revoked, mut shown) = (Vec::new(), Vec::new());
    for name in names {
        let its: Vec<_> = issued.iter().filter(|certificate| certificate.name == *name).cloned().collect();
        ensure!(!its.is_empty(), "there is no certificate for {name}, so nothing was revoked");
        // A machine and a client may have one name, and neither's certificate renews the other's.
        let (invitations, of_clients): (Vec<_>, Vec<_>) =
            its.into_iter().partition(|it| it.role == Role::Node);
        for mut its in [invitations, of_clients] {
            let newest = latest_of_each(&its).last().map(|it| it.lineage()).filter(|_| keep_newest);
            shown.extend_from_slice(&its);
            its.retain(|it| Some(it.lineage()) != newest);
            revoked.extend(its);
        }
    }
    authority.revoke(&revoked)?;
    show(authority, &shown)
}

/// Puts the latest renewal of each invitation in the place of its first certificate.
fn latest_of_each(certificates: &[Certificate]) -> Vec<&Certificate> {
    let (mut latest, mut places) = (Vec::new(), HashMap::new());
    for certificate in certificates {
        let place = *places.entry(certificate.lineage()).or_insert(latest.len());
        latest.resize(latest.len().max(place + 1), certificate);
        latest[place] = certificate;
    }
    latest
}

fn show(authority: &Authority, certificates: &[Certificate]) -> Result<()> {
    let (revocations, trusted) = (authority.revocations()?, authority.authorities.names());
    for certificate @ Certificate { name, role, prefixes, expires, authority, .. } in
        latest_of_each(certificates)
    {
        let day = &humantime::format_rfc3339(*expires).to_string()[.."YYYY-MM-DD".len()];
        let state = if revocations.contains(certificate) {
            "revoked".to_owned()
        } else if !trusted.contains(authority) {
            "ended with its authority".to_owned()
        } else if certificate.time_left().is_zero() {
            format!("expired on {day}")
        } else if trusted.last() != Some(authority) {
            format!("good until {day}, or until the old authority ends")
        } else {
            format!("good until {day}")
        };
        let prefixes = prefixes.as_ref().map(|prefixes| format!("; {prefixes}")).unwrap_or_default();
        print(&format!("{name:24} {role:11} {state}{prefixes}"))?;
    }
    Ok(())
}
