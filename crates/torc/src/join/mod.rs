//! `torc join`: sets this machine up as a node or a gateway from an invitation. Everything is checked before anything is written.

mod layout;
mod network;
mod service;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::sys::statvfs::statvfs;
use serde::Serialize;
use serde_json::Value;
use tokio::time::sleep;
use torc_node::{Addresses, from_this_machine, has_data};
use torc_tls::{Address, Connector, Invitation};

use self::layout::Layout;
use crate::caller::Caller;
use crate::flags;

/// A node that has data counts as healthy until its peers have had this long to find that they cannot dial it.
const VERDICT_AFTER: Duration = Duration::from_secs(6);
const POLL_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(
    after_help = "As root, this writes /etc/torc, keeps the data in /var/lib/torc, and starts the torc service."
)]
pub struct Args {
    /// The file that the ring's operator has sent
    invitation: PathBuf,
    /// Set up a gateway for this machine's applications, with the service torc-gateway, in place of a node
    #[arg(long, conflicts_with_all = ["max_data_gib", "copy_mib_per_second", "link_mbit"])]
    gateway: bool,
    /// Where other nodes dial this one, such as your router's name and a forwarded port [default: this machine's address]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<Address>,
    /// Where clients dial this node [default: the advertised address, with the port of --client]
    #[arg(long, value_name = "HOST:PORT")]
    advertise_client: Option<Address>,
    /// Where this node listens for other nodes
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:2380")]
    listen: SocketAddr,
    /// Where this node listens for clients
    #[arg(long, value_name = "IP:PORT", default_value = "0.0.0.0:2379")]
    client: SocketAddr,
    /// The site that this machine is at [default: the invitation's]
    #[arg(long, value_name = "NAME", value_parser = flags::name)]
    site: Option<String>,
    // This is the flag of `torc node`, where it is explained.
    /// The most data that this node takes on. The disk needs twice as much, and 2 GiB more [default: no limit]
    #[arg(long, value_name = "N", value_parser = flags::allowance())]
    max_data_gib: Option<u64>,
    /// The most that this node fetches for repairs and moves, and the most that it sends [default: as for torc node]
    #[arg(long, value_name = "N", value_parser = flags::allowance())]
    copy_mib_per_second: Option<u64>,
    /// What this node may use of its link in each direction. It holds less data to keep to that [default: no limit]
    #[arg(long, value_name = "N", value_parser = flags::allowance())]
    link_mbit: Option<u64>,
    /// Keep the settings and the data in this folder, and set up no service. This needs no root
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    // Corrects a node's settings and keeps its data. It is off so that a repeated command does not change a
    // working node. Turn it on to correct a flag. The gain was not measured. No journal entry is about this
    // flag; journal/decisions/joining.md is about the command.
    /// Write over the site and the addresses of an earlier join. The node keeps its data and its other settings
    #[arg(long)]
    replace: bool,
    /// How long to wait for the service to serve; 0 does not wait
    #[arg(long, value_name = "N", default_value_t = 30)]
    wait_secs: u32,
    #[command(flatten)]
    plain: flags::PlainClients,
}

/// The file for `--config`.
#[derive(Serialize)]
#[serde(rename_all = "kebab-case")]
struct Settings<'a> {
    data: &'a Path,
    invitation: &'a Path,
    site: &'a str,
    host: String,
    listen: SocketAddr,
    advertise: String,
    client: SocketAddr,
    advertise_client: Option<String>,
    max_data_gib: Option<u64>,
    copy_mib_per_second: Option<u64>,
    link_mbit: Option<u64>,
    plain_cert: Option<&'a Path>,
    plain_key: Option<&'a Path>,
    plain_socket: Option<PathBuf>,
}

pub async fn run(args: Args) -> Result<()> {
    let invitation = Invitation::read(&args.invitation)?;
    ensure!(!invitation.certificate.time_left().is_zero(), "this invitation has expired; ask for a new one");
    ensure!(
        !invitation.seeds.is_empty(),
        "this invitation names no node to join; ask for one that was made with --join"
    );
    let site = args.site.as_ref().or(invitation.site.as_ref()).context(flags::NO_SITE)?;

    let plain = args.plain.settings();
    ensure!(
        args.gateway || plain.files.is_none() && plain.socket.is_none(),
        "only a gateway takes plain clients; give --gateway"
    );
    plain.check(args.client, true)?;
    if let Some(files) = &plain.files {
        files.check(&invitation.authorities, &invitation.revocations)?;
    }

    let (kind, unit) = if args.gateway { ("gateway", "torc-gateway") } else { ("node", "torc") };
    let mut layout = match &args.dir {
        Some(dir) => Layout::within(dir, args.gateway)?,
        None => {
            service::check(unit)?;
            Layout::of_the_system(args.gateway)
        }
    };
    let earlier = if args.replace { earlier_settings(&layout.settings)? } else { toml::Table::new() };
    let earlier_text = |name| earlier.get(name).and_then(toml::Value::as_str);
    // The whole folder of --dir may have been moved, with the data in it.
    let former_dir = earlier_text("invitation").and_then(|it| Path::new(it).parent());
    let has_moved_along = |data: &str| {
        args.dir.is_some()
            && former_dir.is_some_and(|dir| !dir.exists() && Path::new(data).parent() == Some(dir))
    };
    if let Some(data) = earlier_text("data").filter(|data| !has_moved_along(data)) {
        layout.data = data.into();
    }
    layout.check(&invitation, args.replace)?;

    let addresses = Addresses {
        listen: args.listen,
        advertise: args.advertise,
        client: args.client,
        advertise_client: args.advertise_client,
        seeds: invitation.seeds.clone(),
        may_leave_loopback: true,
    };
    // The node of an earlier join may be holding the ports itself.
    let held =
        Vec::from_iter(["listen", "client"].into_iter().filter_map(|it| earlier_text(it)?.parse().ok()));
    network::check_ports(&addresses, &held)?;
    // Many machines are called "debian", and nodes with one host name count as one machine.
    let former_name = Invitation::read(&layout.invitation).map(|it| it.certificate.name.to_string()).ok();
    let set_by_hand = earlier_text("host").filter(|&host| former_name.is_some_and(|name| name != host));
    let host = set_by_hand.map_or_else(|| invitation.certificate.name.to_string(), Into::into);
    let advertise = network::address_to_advertise(&addresses).await?;

    let settings = Settings {
        data: &layout.data,
        invitation: &layout.invitation,
        site,
        host,
        listen: addresses.listen,
        advertise: advertise.to_string(),
        client: addresses.client,
        advertise_client: addresses.advertise_client.as_ref().map(Address::to_string),
        max_data_gib: args.max_data_gib,
        copy_mib_per_second: args.copy_mib_per_second,
        link_mbit: args.link_mbit,
        plain_cert: plain.files.is_some().then_some(&layout.plain.cert),
        plain_key: plain.files.is_some().then_some(&layout.plain.key),
        plain_socket: plain.socket.as_ref().map(std::path::absolute).transpose()?,
    };
    let mut table = toml::Table::try_from(&settings)?;
    let kept = settings_to_keep(earlier, &table);
    table.extend(kept.clone());
    let text = format!(
        "# Written by `torc join`. Any flag of `torc {kind} --help` may be added, and takes effect at the next start.\n\n{table}"
    );
    let read = |file| torc_tls::files::read(file, |text| Ok(text.to_owned()));
    let mut secrets = vec![(&*layout.invitation, read(&args.invitation)?)];
    if let Some(given) = &plain.files {
        secrets.extend([(&*layout.plain.cert, read(&given.cert)?), (&*layout.plain.key, read(&given.key)?)]);
    }
    let owner = match args.dir {
        Some(_) => None,
        None => Some(service::account()?),
    };
    layout.write(&text, &secrets, owner.as_ref())?;
    println!(
        "This machine is {} at the site {site}, and other nodes will dial it at {advertise}.",
        settings.host
    );
    println!("Its settings are in {}, and its data in {}.", layout.settings.display(), layout.data.display());
    if !kept.is_empty() {
        print!("It keeps these earlier settings:\n{kept}");
    }
    warn_of_another_site(site, &invitation);
    warn_of_too_little_room(args.max_data_gib, &layout.data);

    let command = format!("torc {kind} --config {}", layout.settings.display());
    if args.dir.is_some() {
        println!("Start the {kind} with:\n  {command}");
    } else if !service::has_systemd() {
        println!("There is no systemd here. Have this run as root at every boot, and stop it with SIGINT:");
        println!("  {}", service::as_its_user(&command));
    } else {
        service::start(unit)?;
        println!("The {unit} service is started, and will start again at every boot.");
        if args.wait_secs > 0 {
            let timeout = Duration::from_secs(args.wait_secs.into());
            await_health(&settings, args.gateway, timeout, unit).await?;
            println!("The {kind} has joined the ring, and serves.");
        }
    }
    Ok(())
}

fn earlier_settings(file: &Path) -> Result<toml::Table> {
    if file.exists() { torc_tls::files::read(file, |text| Ok(text.parse()?)) } else { Ok(toml::Table::new()) }
}

/// What an earlier join or a person has set, and this join does not. Addresses belong together, so none of them is kept.
/// Nor is `found`, which earlier releases took and this one refuses.
fn settings_to_keep(mut earlier: toml::Table, new: &toml::Table) -> toml::Table {
    earlier.retain(|name, _| !new.contains_key(name) && !["advertise-client", "found"].contains(&name));
    earlier
}

/// A misspelt site would count as one of its own.
fn warn_of_another_site(site: &str, invitation: &Invitation) {
    if let Some(invited_to) = invitation.site.as_deref().filter(|&its| its != site) {
        eprintln!(
            "warning: the invitation is for the site {invited_to}. Unless the operator has asked for {site}, run this \
             again with --replace and without --site."
        );
    }
}

/// The rule is only one of thumb, and what a node holds already would have to be counted as free.
fn warn_of_too_little_room(max_data_gib: Option<u64>, data: &Path) {
    let (Some(quota), Ok(disk)) = (max_data_gib, statvfs(data)) else { return };
    let free = (disk.blocks_available() * disk.fragment_size()) >> 30;
    let needed = 2 * quota + 2;
    if free < needed && !has_data(data) {
        eprintln!(
            "warning: --max-data-gib {quota} needs {needed} GiB, but the disk has {free} GiB free. Make room, or run \
             this again with --replace and a smaller number."
        );
    }
}

async fn await_health(
    settings: &Settings<'_>,
    is_gateway: bool,
    timeout: Duration,
    unit: &str,
) -> Result<()> {
    let node = from_this_machine(settings.client);
    let check = async || {
        // The node adds its renewals to the file, and the ring may accept nothing older.
        let caller = Caller(Connector::with(&Invitation::read(settings.invitation)?.credentials(&[])?)?);
        caller.check_health(node).await?;
        let report = caller.report_at(&node.to_string()).await?;
        let is_own = *report.location.host == settings.host && report.is_gateway == is_gateway;
        ensure!(is_own, "another node or gateway has its client port");
        Ok(())
    };
    let started = Instant::now();
    println!("Waiting for the node to serve.");
    sleep(VERDICT_AFTER).await;
    while let Err(error) = check().await {
        ensure!(
            started.elapsed() < timeout,
            "the node does not serve yet: {}\n\
             The service keeps trying, and `journalctl -u {unit}` shows its log. To correct a setting, run this command \
             again with --replace.",
            reason_in(&error)
        );
        sleep(POLL_EVERY).await;
    }
    Ok(())
}

/// A node that is not healthy says why in a field of its answer.
fn reason_in(error: &anyhow::Error) -> String {
    let text = format!("{error:#}");
    let answer = text.find('{').and_then(|start| serde_json::from_str::<Value>(&text[start..]).ok());
    match answer.as_ref().and_then(|answer| answer["reason"].as_str()) {
        Some(reason) => reason.to_owned(),
        None => text,
    }
}
