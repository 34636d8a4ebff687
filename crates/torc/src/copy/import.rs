//! `torc import`: loads [a file](super::import_lines), or copies the keys of a running etcd as of one revision.

use std::fs;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::TryStreamExt;
use indicatif::HumanCount;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};
use torc_bench::Progress;
use torc_bulk::Sizes;
use torc_protocol::keys::KeyRange;
use torc_tls::is_https;

use super::import_lines::{self, ADVICE};
use super::loader::{self, Loader, Mode};
use super::pager::{Glance, glance, pages_at};
use super::part::Part;
use super::selection::{EVERY_KEY, Selection};
use super::store::Store;
use super::{Page, Pair, count_keys};
use crate::flags;

#[derive(clap::Args)]
pub struct Args {
    /// A file of JSON lines like {"key":"a","value":"b"}, in any order, or - for the standard input
    #[arg(required_unless_present = "from", conflicts_with_all = ["Source", "skip_leased", "keep_leased"])]
    file: Option<PathBuf>,
    // Finds a bad line before the job is shared out. It is off because it imports nothing. See
    // journal/presplitting.md.
    /// Only check the file; this needs no ring
    #[arg(long, conflicts_with_all = ["from", "missing_only", "part"])]
    check: bool,
    // Lets the speed grow with the ring. It is off because one machine suffices for a small one. See
    // journal/presplitting.md.
    /// Load only the Kth of N parts of the file, so that N machines can share the job
    #[arg(long, value_name = "K/N", conflicts_with = "from")]
    part: Option<Part>,
    #[command(flatten)]
    keys: Selection,
    #[command(flatten)]
    source: Source,
    // Keeps etcd's locks and sessions from becoming keys that never expire. It is off so that an import drops
    // nothing unasked. Turn it on if the source's leased keys are of that kind. See journal/misread-input.md.
    /// Leave out the keys that have a lease. If etcd has any, you must give this or --keep-leased
    #[arg(long)]
    skip_leased: bool,
    // Keeps data that has a lease. It is off because a copied lock would be held for good. Turn it on if the
    // source's leased keys may stay. See journal/misread-input.md.
    /// Copy the keys that have a lease without it, so that they never expire
    #[arg(long, conflicts_with = "skip_leased")]
    keep_leased: bool,
    // Resumes an import that broke off. It is off so that two sets of data are not mixed by mistake. Turn it
    // on to resume, or to fill a ring that is in use. The gain was not measured. See journal/backup.md.
    /// Accept a ring that is not empty: add the keys that it lacks, and leave those that it has
    #[arg(long, visible_alias = "resume")]
    missing_only: bool,
    #[command(flatten)]
    target: loader::Args,
}

/// etcd's certificates are not a ring's: they name no role, a client may need none, and 3.4 stops at TLS 1.2.
#[derive(clap::Args)]
struct Source {
    /// The client addresses of some of etcd's members
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    from: Vec<String>,
    /// The certificate of etcd's authority, if it uses TLS
    #[arg(long, value_name = "FILE")]
    from_cacert: Option<PathBuf>,
    /// A client's certificate, if etcd asks for one
    #[arg(long, value_name = "FILE", requires_all = ["from_cacert", "from_key"])]
    from_cert: Option<PathBuf>,
    /// The key of that certificate
    #[arg(long, value_name = "FILE", requires = "from_cert")]
    from_key: Option<PathBuf>,
}

impl Source {
    fn connect(&self) -> Result<Store> {
        let reach = |member: &String| {
            let address = flags::endpoint(member).map_err(|why| anyhow!("{member}: {why}"))?;
            let endpoint = match self.tls()? {
                Some(tls) => Endpoint::from_shared(format!("https://{address}"))?.tls_config(tls)?,
                None if is_https(member) => bail!("{member} needs --from-cacert"),
                None => Endpoint::from_shared(format!("http://{address}"))?,
            };
            Ok((address, endpoint.connect_lazy()))
        };
        self.from.iter().map(reach).collect::<Result<_>>().map(Store::of_etcd)
    }

    fn tls(&self) -> Result<Option<ClientTlsConfig>> {
        let read = |file: &PathBuf| fs::read(file).with_context(|| format!("cannot read {}", file.display()));
        let Some(authority) = &self.from_cacert else { return Ok(None) };
        let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read(authority)?));
        Ok(Some(match self.from_cert.as_ref().zip(self.from_key.as_ref()) {
            Some((cert, key)) => tls.identity(Identity::from_pem(read(cert)?, read(key)?)),
            None => tls,
        }))
    }
}

pub async fn run(args: Args) -> Result<()> {
    let wanted = args.keys.range()?.unwrap_or(EVERY_KEY);
    let mode = if args.missing_only { Mode::MissingOnly } else { Mode::Fill };
    if let Some(file) = &args.file {
        let loader = if args.check { None } else { Some(Loader::connect(&args.target, mode).await?) };
        return import_lines::run(file, &wanted, args.part.unwrap_or(Part::WHOLE), loader).await;
    }
    let etcd = args.source.connect().context("cannot reach etcd")?;
    let loader = Loader::connect(&args.target, mode).await?;
    loader.check(&wanted, ADVICE).await?;
    let Glance { revision, keys, .. } = glance(&etcd, &wanted).await.context("cannot read etcd")?;
    println!("Copying etcd as of its revision {revision}.");
    let checked = check(&etcd, &wanted, revision, args.skip_leased, Progress::new("check", keys)).await;
    let (sizes, leased) = checked.context("nothing was written")?;
    ensure!(
        leased == 0 || args.skip_leased || args.keep_leased,
        "etcd has {} with a lease, which cannot be copied, so nothing was written; \
         --skip-leased leaves them out, and --keep-leased makes them permanent, even if they are locks",
        count_keys(leased)
    );

    let pages = pages_at(&etcd, wanted.clone(), revision).map_ok(|mut page| {
        page.pairs.retain(|entry| entry.lease == 0 || !args.skip_leased);
        Page::from(page)
    });
    let segments = loader.segments(&wanted, &sizes, Part::WHOLE);
    let report = loader.spread_and_load(segments, pages, || Progress::new("import", keys)).await;
    print!("{}", report.context("stopped with only a part of the keys in the ring")?);
    if leased > 0 {
        let fate = if args.skip_leased { "were left out" } else { "will never expire in the ring" };
        println!("Keys with a lease {fate}; there were {}.", HumanCount(leased));
    }
    Ok(())
}

/// Reads all the keys once, to see that the ring can take each. Gives their sizes, and how many have a lease.
async fn check(
    etcd: &Store,
    wanted: &KeyRange,
    revision: i64,
    skips_leased: bool,
    progress: Progress,
) -> Result<(Sizes, u64)> {
    let (mut sizes, mut keys, mut leased) = (Sizes::default(), 0, 0);
    let mut pages = pin!(pages_at(etcd, wanted.clone(), revision));
    while let Some(page) = pages.try_next().await? {
        keys += page.pairs.len() as u64;
        leased += page.pairs.iter().filter(|entry| entry.lease != 0).count() as u64;
        for pair in page.pairs.into_iter().filter(|entry| entry.lease == 0 || !skips_leased).map(Pair::from) {
            pair.check()?;
            sizes.add(&pair.key, pair.size() as u64);
        }
        progress.show(keys, String::new());
    }
    progress.finish(String::new());
    Ok((sizes, leased))
}
