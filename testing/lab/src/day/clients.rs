//! The generators at the three sites, and what else loads the ring. Each is `torc bench` as users run it.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::time::sleep;
use torc_bench::report::Report;
use torc_cluster::{Id, POLL, SITES, child_command};
use torc_workload::Day;

use super::fleet::Fleet;
use super::recipe::Recipe;
use super::{Args, SITE_NAMES, words};

/// For the generators to connect.
const LEAD_SECONDS: u64 = 3;
const FLOODED_ARTICLES: u32 = 200;

pub struct Clients {
    generators: Vec<Child>,
    /// A flood or a backup.
    other: Option<Child>,
    /// The job of `--beside`.
    job: Option<Child>,
    backups_done: u32,
    backed_up_bytes: Arc<AtomicU64>,
}

fn job_command(fleet: &Fleet, name: &str, line: &str) -> Result<Command> {
    let endpoints = Vec::from_iter(fleet.ring.running().into_iter().map(|id| fleet.client(id).to_string()));
    let mut command = at_site(fleet, 0, fleet.ring.settings.torc.clone(), name)?;
    command
        .args(words(line))
        .args(["--endpoint", &endpoints.join(",")])
        .args(fleet.ring.certificates().arguments());
    Ok(command)
}

/// Those that all three generators have.
pub fn traffic_flags(args: &Args, recipe: &Recipe) -> Vec<String> {
    let (day, rate, warm_up, seconds) = (args.day, args.rate(), args.warm_up(), args.length().as_secs());
    let usual = format!(
        "--phases=traffic,audit --await-start --warm-up={warm_up} --duration={seconds} --rate={rate}"
    );
    let special = match day {
        Day::Bots => words(&format!("--bots --mix={}", day.mix())),
        Day::BreakingNews => words("--news"),
        Day::Rush => {
            words(&format!("--rate-from={}={},{}={rate}", seconds / 4, args.overload * rate, seconds / 4 * 2))
        }
        _ => Vec::new(),
    };
    // The audit of a site with all its revisions would take longer than the day.
    let is_chosen = args.bench_flag.iter().any(|flag| flag.starts_with("--audit-percent"));
    let audit = Vec::from_iter((recipe.revisions > 1 && !is_chosen).then(|| "--audit-percent=2".to_owned()));
    [recipe.data_flags(), words(&usual), special, audit, args.bench_flag.clone()].concat()
}

impl Clients {
    /// Returns once the generators have read what the ring holds, and wait for the time to start.
    pub async fn prepare(fleet: &Fleet, args: &Args, recipe: &Recipe) -> Result<Self> {
        let mut generators = Vec::new();
        for (site, name) in SITE_NAMES.into_iter().enumerate() {
            let mut command = bench(fleet, site, Some(site), name)?;
            command.args(traffic_flags(args, recipe)).arg(format!("--share={}/{SITES}", site + 1));
            command.arg("--set-apart").arg(set_apart_file(fleet));
            command.arg("--misses").arg(fleet.out.join(format!("{name}-misses.csv")));
            if site == 0 && matches!(args.day, Day::Import | Day::Crawl) {
                command.arg(format!("--job={}", args.day));
            }
            generators.push(command.stdin(Stdio::piped()).spawn()?);
        }
        let mut clients =
            Self { generators, other: None, job: None, backups_done: 0, backed_up_bytes: Arc::default() };
        while !SITE_NAMES.iter().all(|name| last_words(fleet, name) == "ready") {
            clients.ensure_running(fleet)?;
            sleep(POLL).await;
        }
        Ok(clients)
    }

    /// Returns when the warm-up will end.
    pub async fn start(&mut self, fleet: &Fleet, args: &Args) -> Result<Instant> {
        let (now, since_1970) = (Instant::now(), UNIX_EPOCH.elapsed()?);
        let start_at = since_1970.as_secs() + 1 + LEAD_SECONDS;
        for mut input in self.generators.iter_mut().filter_map(|generator| generator.stdin.take()) {
            input.write_all(format!("{start_at}\n").as_bytes()).await?;
        }
        let day_begins = start_at + u64::from(args.warm_up());
        if args.day.has_flood() {
            let kind = if args.day == Day::ReadFlood { "read" } else { "append" };
            let (rate, quarter) = (args.overload * args.rate(), args.length().as_secs() / 4);
            let flags = format!(
                "--phases=traffic --mix={kind}=1 --rate={rate} --start-at={} --duration={quarter}",
                day_begins + quarter
            );
            self.other =
                Some(bench(fleet, 0, None, "flood")?.args(flooded_data()).args(words(&flags)).spawn()?);
        }
        Ok(now + (Duration::from_secs(day_begins) - since_1970))
    }

    /// What is sent to these nodes is counted apart.
    pub fn set_apart(fleet: &Fleet, ids: &[Id]) -> Result<()> {
        Ok(fs::write(
            set_apart_file(fleet),
            String::from_iter(ids.iter().map(|&id| format!("{}\n", fleet.client(id)))),
        )?)
    }

    /// Until the day is over, a generator can only end by failing.
    pub fn ensure_running(&mut self, fleet: &Fleet) -> Result<()> {
        for (generator, name) in self.generators.iter_mut().zip(SITE_NAMES) {
            ensure!(
                generator.try_wait()?.is_none(),
                "the generator at {name} ended early: {}",
                last_words(fleet, name)
            );
        }
        Ok(())
    }

    pub fn begin_job_once(&mut self, fleet: &Fleet, line: &str) -> Result<()> {
        if self.job.is_none() {
            self.job = Some(job_command(fleet, "job", line)?.spawn()?);
        }
        Ok(())
    }

    /// Begins another backup whenever one has ended. Returns how that one failed, if it did.
    pub fn keep_backing_up(&mut self, fleet: &Fleet) -> Result<Option<String>> {
        let mut failure = None;
        match self.other.as_mut().map(Child::try_wait).transpose()? {
            Some(None) => return Ok(None),
            Some(Some(status)) if status.success() => self.backups_done += 1,
            Some(Some(_)) => failure = Some(last_words(fleet, "backup")),
            None => {}
        }
        let mut command = job_command(fleet, "backup", "backup -")?;
        let backup = self.other.insert(command.stdout(Stdio::piped()).spawn()?);
        let (mut output, bytes) = (backup.stdout.take().expect("it is piped"), self.backed_up_bytes.clone());
        tokio::spawn(async move {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(length @ 1..) = output.read(&mut buffer).await {
                bytes.fetch_add(length as u64, Relaxed);
            }
        });
        Ok(failure)
    }

    /// Waits for the audits. Returns each site's report, and a sentence on the backups or the flood with whether it was right.
    pub async fn finish(mut self, fleet: &Fleet, day: Day) -> Result<(Vec<Report>, Option<(String, bool)>)> {
        let other = match self.other.take() {
            Some(_) if day == Day::Backup => {
                let (done, megabytes) = (self.backups_done, self.backed_up_bytes.load(Relaxed) / 1_000_000);
                Some((format!("Backups wrote {megabytes} MB, compressed, and {done} were completed."), true))
            }
            Some(mut flood) => {
                flood.wait().await?;
                let report = read_report(fleet, "flood")?;
                let total = report.traffic.as_ref().context("the flood has no traffic")?.total;
                let note = format!(
                    "The flood had {} of {} on time, and {} wrong.",
                    total.on_time, total.offered, total.wrong
                );
                Some((note, report.is_correct()))
            }
            None => match self.job.take().as_mut().map(Child::try_wait).transpose()? {
                Some(ended) => {
                    let note = format!("The job last said: {}", last_words(fleet, "job"));
                    Some((note, ended.is_none_or(|status| status.success())))
                }
                None => None,
            },
        };
        let mut reports = Vec::new();
        for (generator, name) in self.generators.iter_mut().zip(SITE_NAMES) {
            generator.wait().await?;
            let report = read_report(fleet, name)?;
            ensure!(report.audit.is_some(), "the audit at {name} was cut short: {}", last_words(fleet, name));
            reports.push(report);
        }
        Ok((reports, other))
    }
}

pub async fn load(fleet: &Fleet, data: &[String]) -> Result<()> {
    let status = bench(fleet, 0, None, "load")?
        .args(data)
        .args(["--phases=load", "--bulk-requests=96"])
        .status()
        .await?;
    ensure!(status.success(), "the load failed: {}", last_words(fleet, "load"));
    Ok(())
}

/// A small second site, whose keys lie beyond the first one's.
pub fn flooded_data() -> Vec<String> {
    words(&format!("--data-set=zone --seed=1 --articles={FLOODED_ARTICLES} --load-by-puts"))
}

fn bench(fleet: &Fleet, site: usize, sends_to: Option<usize>, name: &str) -> Result<Command> {
    let mut command = at_site(fleet, site, std::env::current_exe()?, name)?;
    command.arg("bench").args(fleet.ring.certificates().arguments());
    command.arg("--endpoints-file").arg(fleet.endpoints_file(sends_to));
    command.arg("--json").arg(fleet.out.join(format!("{name}.json")));
    Ok(command)
}

fn at_site(fleet: &Fleet, site: usize, program: PathBuf, name: &str) -> Result<Command> {
    let log = File::options().create(true).append(true).open(log_file(fleet, name))?;
    let mut command = Command::from(child_command(&fleet.donors.clients_at(site), program));
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
    Ok(command)
}

fn read_report(fleet: &Fleet, name: &str) -> Result<Report> {
    Report::read(&fleet.out.join(format!("{name}.json"))).with_context(|| last_words(fleet, name))
}

fn last_words(fleet: &Fleet, name: &str) -> String {
    let log = fs::read_to_string(log_file(fleet, name)).unwrap_or_default();
    log.lines().rfind(|line| line.starts_with("error")).or(log.lines().last()).unwrap_or_default().to_owned()
}

fn log_file(fleet: &Fleet, name: &str) -> PathBuf {
    fleet.out.join(format!("logs/{name}.log"))
}

fn set_apart_file(fleet: &Fleet) -> PathBuf {
    fleet.donors.folder().join("set-apart")
}
