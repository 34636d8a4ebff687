//! `torc node`, `torc gateway` and `torc found`: turns flags into a node's settings, and runs it or prepares its folder.

use std::net::SocketAddr;
use std::num::NonZero;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;
use nix::unistd::{geteuid, gethostname, getppid, setgid, setgroups, setuid};
use torc_node::{Addresses, Ending, NOT_HANDED_OVER, Role, Settings, Surroundings};
use torc_protocol::config::Tuning;
use torc_protocol::identity::Location;
use torc_tls::{Address, Invitation};

use crate::{flags, logging};

const DEFAULT_SITE: &str = "default";
const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;
const YEAR_SECS: u64 = 365 * 24 * 3600;
const YEAR_MS: i64 = YEAR_SECS as i64 * 1000;

#[derive(clap::Args)]
#[command(
    after_help = "SIGTERM hands this node's ranges over, wipes its data and exits with 0. If that fails, it keeps its data and exits \
    with 6. SIGINT exits within a second and keeps its place."
)]
pub struct Args {
    /// The folder for this node's data
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Only there to be refused with advice
    #[arg(long, hide = true)]
    found: bool,
    /// The copies of each key, 3, 5 or 7, which `torc found` fixes for good [default: 5]
    #[arg(long, value_name = "N", value_parser = flags::replicas)]
    replicas: Option<u8>,
    /// How long a whole site may be away before its replicas are made again elsewhere
    #[arg(long, value_name = "N", default_value_t = Tuning::default().site_grace.as_secs())]
    #[arg(value_parser = value_parser!(u64).range(..=YEAR_SECS))]
    site_grace_secs: u64,
    /// How long this node may be slower than its peers before it gives up its replicas and its clients
    #[arg(long, value_name = "N", default_value_t = Tuning::default().sick_after.as_secs())]
    #[arg(value_parser = value_parser!(u64).range(1..=YEAR_SECS))]
    sick_after_secs: u64,
    // Gains slow answers in place of none for clients that have no other endpoint. It is off because other
    // clients do better at a healthy node. Turn it on if this node's clients know only of it. The gain was
    // not measured. See journal/decisions/sick-machines.md.
    /// Go on serving gRPC clients even then, since they know of no other node
    #[arg(long)]
    keep_clients_when_sick: bool,
    /// The most that this node fetches for repairs and moves, and the most that it sends
    #[arg(long, value_name = "N", default_value_t = Tuning::default().copy_bandwidth / MIB)]
    #[arg(value_parser = flags::allowance())]
    copy_mib_per_second: u64,
    // Leaves the rest of a shared or metered link to its owner. It is off because a node finds out by itself what its
    // link can bear. See journal/decisions/unequal-donors.md.
    /// What this node may use of its link in each direction. It holds less data to keep to that [default: no limit]
    #[arg(long, value_name = "N", value_parser = flags::allowance())]
    link_mbit: Option<u64>,
    // Keeps the balancer from filling a small disk. It is off because only the donor knows how much room
    // there is. Set it if the disk is small or shared. The gain was not measured. A node that is beyond it
    // and cannot pass data on makes writes fail. See journal/bugs/one-full-node.md.
    /// The most data that this node takes on, before compression and without old revisions [default: no limit]
    #[arg(long, value_name = "N", value_parser = flags::allowance())]
    max_data_gib: Option<u64>,
    /// How fast the node reads its files over and over, to find and mend damage. 0 turns that off
    #[arg(long, value_name = "N", default_value_t = 256)]
    scrub_kib_per_second: u32,
    /// The memory that the node sizes its caches for. A lower limit of the machine or the cgroup counts instead [default: 2048]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(256..))]
    memory_mib: Option<u32>,
    #[command(flatten)]
    common: CommonArgs,
    // Tests the roll call without a reboot. It is off because a node that was only killed could then not vote
    // on its own word. Turn it on only in a drill. The gain was not measured. See journal/decisions/boot-token.md.
    /// Start as if the machine had been rebooted, and so without proof that the data folder is no old copy
    #[arg(long, help_heading = "Fault drills")]
    after_power_cut: bool,
    // Gains many splits and moves from little data: 128 gave 190 to 330 segments for 3,000 articles. It is
    // off because each segment costs work and memory. Turn it on only in a drill. See journal/decisions/power-loss.md.
    /// Split segments at this size, so that little data makes many [default: by the ring's data]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=MIB))]
    #[arg(help_heading = "Fault drills")]
    segment_kib: Option<u64>,
}

#[derive(clap::Args)]
#[command(
    after_help = "SIGTERM and SIGINT see the requests in hand through, and exit. The ring loses nothing with a gateway."
)]
pub struct GatewayArgs {
    /// A folder in which to remember the ring's members, so that a restart needs none of those in --join
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    // Lets one gateway use more than two cores. It is off because each needs a port that the nodes can dial. Turn it on for
    // more than 15,000 operations a second. See journal/decisions/coordinators-of-a-gateway.md.
    /// The most threads that run transactions. They listen for peers on N ports, from that of --listen on
    #[arg(long, value_name = "N", default_value = "1")]
    coordinators: NonZero<u8>,
    #[command(flatten)]
    common: CommonArgs,
    #[command(flatten)]
    plain: flags::PlainClients,
}

#[derive(clap::Args)]
struct CommonArgs {
    /// A TOML file with any of these flags as settings, such as `site = "north"`
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Where this node listens for peers; its traffic to them leaves from this address too
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Where peers dial this node, if that is not --listen, which may then be 0.0.0.0
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<Address>,
    /// Where this node listens for clients
    #[arg(long, value_name = "IP:PORT")]
    client: SocketAddr,
    /// Where clients dial this node [default: --client, with the advertised IP address in place of 0.0.0.0]
    #[arg(long, value_name = "HOST:PORT")]
    advertise_client: Option<Address>,
    /// The site, so that replicas can be spread over sites [default: the invitation's]
    #[arg(long, value_name = "NAME", value_parser = flags::name)]
    site: Option<String>,
    /// The machine, so that no two replicas share one [default: the hostname]
    #[arg(long, value_name = "NAME", value_parser = flags::name)]
    host: Option<String>,
    /// Enter the ring of these peer addresses; not needed once the node has data
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    join: Vec<Address>,
    // Gains encryption, and keeps strangers out. It is off because it needs an authority's certificate. Turn
    // it on for any ring beyond loopback. On nine overloaded nodes of a development build, an operation took
    // 321 and 267 µs of CPU with it, and 298 and 260 without. See journal/decisions/certificates.md.
    /// Speak only TLS, with this file from `torc authority invite`. Replacing the file renews the certificate
    #[arg(long, value_name = "FILE", conflicts_with = "insecure")]
    invitation: Option<PathBuf>,
    // Saves certificates and their CPU, which was 23 and 7 µs of about 300 an operation in two runs of a
    // development build. It is off because anyone who reaches a port could read and write everything. Turn it
    // on only in a closed test network. See journal/decisions/certificates.md.
    /// Allow plain text on addresses other than loopback
    #[arg(long)]
    insecure: bool,
    /// How long old revisions stay readable
    #[arg(long, value_name = "N", default_value_t = Tuning::default().history.as_secs())]
    #[arg(value_parser = value_parser!(u64).range(1..=YEAR_SECS))]
    history_secs: u64,
    #[command(flatten)]
    logging: logging::Flags,
    // Gains the cause of each slow or refused request. It is off so that a healthy node's log stays quiet.
    // Turn it on while you look for a delay. The traces are kept either way, for 0.4% of the simulator's
    // instructions; the gain and the cost of logging them were not measured. See journal/decisions/late-requests.md.
    /// Log where the time went for requests that take this long, such as 90ms, and for those that are refused
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, help_heading = "Logging")]
    log_slow_requests: Option<Duration>,
    // Shows that wrong suspicion does no harm: at 0.005, 1,265 wrong suspicions led to no eviction and no
    // error. It is off because it is a fault. Turn it on only in a drill. See journal/decisions/acceptance.md.
    /// Declare a live peer dead on this share of probes
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = flags::share)]
    #[arg(help_heading = "Fault drills")]
    suspect_rate: f64,
    // Shows that a wrong wall clock does no harm. It is off because it is a fault. Turn it on only in a
    // drill. The gain was not measured. See journal/decisions/drill-twins-and-crash-loops.md.
    /// Shift this node's wall clock, forwards or backwards
    #[arg(long, value_name = "N", default_value_t = 0, allow_negative_numbers = true)]
    #[arg(value_parser = value_parser!(i64).range(-YEAR_MS..=YEAR_MS), help_heading = "Fault drills")]
    clock_offset_ms: i64,
    // Another file lets a test announce a restore without a hypervisor. None is set by default, because the
    // node then no longer hears of a real restore. Set it only in a drill. The gain was not measured. See
    // journal/bugs/announced-restores.md.
    /// Learn from this file, in place of the hypervisor's device, that the machine was restored from a snapshot
    #[arg(long, value_name = "FILE", default_value = "/dev/vmclock0", help_heading = "Fault drills")]
    vmclock: PathBuf,
    // Lets a drill move the clock and slow the copies of a running node. It is off because those are faults.
    // Turn it on only in a drill. The gain was not measured. See journal/decisions/drill-twins-and-crash-loops.md.
    /// Read this JSON file every second; its `clock_offset_ms` and `copy_mib_per_second` override those flags
    #[arg(long, value_name = "FILE", help_heading = "Fault drills")]
    drill_file: Option<PathBuf>,
    // Keeps a launcher that is killed from leaving nodes behind. It is off because a real node must outlive
    // the shell that started it. Launchers such as `torc up` turn it on. The gain was not measured. It has no
    // journal entry.
    /// For launchers: their process id, which this node must not outlive
    #[arg(long, hide = true)]
    die_with_parent: Option<i32>,
}

/// Together they leave the kernel a tenth of the second that is promised.
const LONGEST_STOP: Duration = Duration::from_millis(700);
const TIME_FOR_LAST_WORDS: Duration = Duration::from_millis(200);

pub fn run(args: Args) -> Result<()> {
    as_a_service(&args.common, || run_until_it_ends(&args))
}

pub fn found(args: Args) -> Result<()> {
    let settings = args.settings()?;
    become_owner_of(&args.data)
        .with_context(|| format!("cannot act as the owner of {}", args.data.display()))?;
    let replicas = args.replicas.unwrap_or(flags::DEFAULT_REPLICAS);
    torc_node::found(&settings, replicas)?;
    eprintln!(
        "{} is the first folder of a new ring with {replicas} replicas. Start its node, and have {} more join it.",
        args.data.display(),
        replicas - 1
    );
    Ok(())
}

/// The service's account could not open the files that root makes in its folder.
fn become_owner_of(folder: &Path) -> nix::Result<()> {
    let Some(folder) = folder.metadata().ok().filter(|it| geteuid().is_root() && it.uid() != 0) else {
        return Ok(());
    };
    setgroups(&[])?;
    setgid(folder.gid().into())?;
    setuid(folder.uid().into())
}

pub fn run_gateway(GatewayArgs { data, coordinators, common, plain }: GatewayArgs) -> Result<()> {
    as_a_service(&common, || {
        torc_node::run(Settings {
            plain_clients: plain.settings(),
            coordinators,
            ..common.settings(Role::Gateway { data })?
        })?;
        tracing::info!("stopped");
        Ok(|| signal_hook::low_level::exit(0))
    })
}

/// `run` says how the process is to end once the log is written.
fn as_a_service(args: &CommonArgs, run: impl FnOnce() -> Result<fn() -> !>) -> Result<()> {
    torc_node::ignore_hangups()?;
    if let Some(parent) = args.die_with_parent {
        set_pdeathsig(Signal::SIGKILL)?;
        ensure!(getppid().as_raw() == parent, "the process that started this node has already ended");
    }
    let log = args.logging.start()?;
    let outcome = run();
    log.flush();
    // The store may still be closing.
    outcome?()
}

/// A disk that hangs, or has no room at all, would hold the stop up for good. A node loses nothing by ending abruptly.
fn end_soon_after_sigint() -> std::io::Result<()> {
    let mut signals = signal_hook::iterator::Signals::new([signal_hook::consts::SIGINT])?;
    let wait = move || {
        signals.forever().next();
        std::thread::sleep(LONGEST_STOP);
        log_interruption();
        std::thread::sleep(TIME_FOR_LAST_WORDS);
        torc_node::exit_at_once()
    };
    std::thread::Builder::new().name("sigint".into()).spawn::<_, ()>(wait).map(drop)
}

fn log_interruption() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(|| tracing::info!("stopped; this node keeps its place in the ring"));
}

fn run_until_it_ends(args: &Args) -> Result<fn() -> !> {
    let settings = args.settings()?;
    end_soon_after_sigint()?;
    Ok(match torc_node::run(settings)? {
        Ending::Interrupted => {
            log_interruption();
            torc_node::exit_at_once
        }
        Ending::HandedOver => {
            tracing::info!("left the ring; others hold all that this node held, and its copy is wiped");
            || signal_hook::low_level::exit(0)
        }
        Ending::NobodyToTakeOver => {
            tracing::warn!(
                "stopped, but nobody could take over: keep the data folder, and start the node again"
            );
            || signal_hook::low_level::exit(NOT_HANDED_OVER.into())
        }
    })
}

impl Args {
    fn settings(&self) -> Result<Settings> {
        ensure!(
            !self.found,
            "--found, or `found` in a settings file, is no longer a setting, so take it out. If there is no ring yet, run \
             `torc found` once with the other settings, and then start the node"
        );
        let common = self.common.settings(Role::Member { data: self.data.clone() })?;
        let sizes = self
            .segment_kib
            .map_or_else(|| common.tuning.clone(), |kib| with_segments_of(kib * KIB, &common.tuning));
        Ok(Settings {
            expected_replicas: self.replicas,
            tuning: Tuning {
                site_grace: Duration::from_secs(self.site_grace_secs),
                sick_after: Duration::from_secs(self.sick_after_secs),
                link_bandwidth: self.link_mbit.map_or(u64::MAX, |mbit| mbit * 125_000),
                copy_bandwidth: self.copy_mib_per_second * MIB,
                max_bytes: self.max_data_gib.map_or(sizes.max_bytes, |gib| gib * GIB),
                ..sizes
            },
            scrub_rate: u64::from(self.scrub_kib_per_second) << 10,
            memory: self.memory_mib.map(|mib| u64::from(mib) << 20),
            keeps_clients_when_sick: self.keep_clients_when_sick,
            after_power_cut: self.after_power_cut,
            ..common
        })
    }
}

impl CommonArgs {
    /// A node that named no site among nodes that do would count as a site of its own. Its real site could then be
    /// given a majority of some replicas.
    fn named_site(&self, invitation: Option<&Invitation>, role: &Role) -> Result<Option<String>> {
        let site = self.site.as_ref().or(invitation.and_then(|invitation| invitation.site.as_ref()));
        if let (None, Some(_), Role::Member { data }) = (site, invitation, role) {
            // One that has run before is let in all the same, since the ring may need its vote.
            let has_run = torc_node::has_data(data) || Surroundings::recall(Some(data)).last_site().is_some();
            ensure!(has_run, flags::NO_SITE);
        }
        Ok(site.cloned())
    }

    fn settings(&self, role: Role) -> Result<Settings> {
        let read = |file| Surroundings::recall(role.data()).with_invitation(file, Ok);
        let invitation = self.invitation.as_deref().map(read).transpose()?;
        let site = self.named_site(invitation.as_ref(), &role)?;
        let host = match self.host.clone() {
            Some(host) => host,
            None => gethostname().context("cannot tell the hostname; give --host")?.to_string_lossy().into(),
        };
        let mut seeds = self.join.clone();
        if let Some(invitation) = invitation
            && seeds.is_empty()
        {
            seeds = invitation.seeds;
            seeds.retain(|seed| *seed != self.listen.into() && Some(seed) != self.advertise.as_ref());
        }
        let addresses = Addresses {
            listen: self.listen,
            advertise: self.advertise.clone(),
            client: self.client,
            advertise_client: self.advertise_client.clone(),
            seeds,
            may_leave_loopback: self.insecure || self.invitation.is_some(),
        };
        Ok(Settings {
            role,
            addresses,
            location: Location { site: site.as_deref().unwrap_or(DEFAULT_SITE).into(), host: host.into() },
            is_site_assumed: site.is_none(),
            expected_replicas: None,
            tuning: Tuning {
                suspect_rate: self.suspect_rate,
                history: Duration::from_secs(self.history_secs),
                ..Tuning::default()
            },
            scrub_rate: 0,
            memory: None,
            keeps_clients_when_sick: true,
            log_slow_requests: self.log_slow_requests,
            invitation: self.invitation.clone(),
            plain_clients: Default::default(),
            coordinators: NonZero::<u8>::MIN,
            clock_offset_ms: self.clock_offset_ms,
            after_power_cut: false,
            has_launcher: self.die_with_parent.is_some(),
            vmclock: self.vmclock.clone(),
            drill_file: self.drill_file.clone(),
            release_memory: crate::allocator::release_memory,
        })
    }
}

fn with_segments_of(bytes: u64, usual: &Tuning) -> Tuning {
    let coarsest = bytes / (usual.min_segment_bytes / usual.sample_bytes);
    // `torc delete-range` needs a fine sample. Older folders have the coarsest, and only a divisor of that takes in all
    // its keys, and so deletes their rows with them.
    let finer = (usual.sample_bytes..coarsest).find(|&unit| coarsest.is_multiple_of(unit));
    Tuning {
        min_segment_bytes: bytes,
        max_segment_bytes: bytes,
        sample_bytes: finer.unwrap_or(coarsest),
        ..usual.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_of_large_segments_has_every_key_that_earlier_releases_have_sampled() {
        for kib in [1, 1000, 1025, 100_000, 524_288, 1_048_573] {
            let unit = with_segments_of(kib * KIB, &Tuning::default()).sample_bytes;
            assert!((kib * KIB / 64).is_multiple_of(unit) && unit < MIB, "{unit} for {kib} KiB");
        }
    }
}
