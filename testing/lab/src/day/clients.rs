//! The generators at the three sites, and what else loads the ring. Each is `torc bench` as users run it.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use tokio::process::{Child, Command};
use torc_bench::report::Report;
use torc_cluster::{Id, SITES, child_command};
use torc_workload::Day;

use super::fleet::Fleet;
use super::recipe::Recipe;
use super::{Args, SITE_NAMES, words};

/// For the generators to make up the site, read its recent changes and connect.
const LEAD_SECONDS: u64 = 6;
const ARTICLES_PER_LEAD_SECOND: u64 = 100_000;
const FLOODED_ARTICLES: u32 = 200;

pub struct Clients {
    /// When the warm-up ends.
    pub day_begins: Instant,
    /// The same, in seconds since 1970.
    pub unix_time: u64,
    generators: Vec<Child>,
    /// A flood or a backup.
    other: Option<Child>,
    backups_done: u32,
}

impl Clients {
    pub fn start(fleet: &Fleet, args: &Args, recipe: &Recipe) -> Result<Self> {
        let (now, since_1970) = (Instant::now(), UNIX_EPOCH.elapsed()?);
        let start_at =
            since_1970.as_secs() + 1 + LEAD_SECONDS + u64::from(recipe.articles) / ARTICLES_PER_LEAD_SECOND;
        let (day, rate, warm_up, seconds) = (args.day, args.rate(), args.warm_up(), args.length().as_secs());
        let (overload, quarter) = (args.overload * rate, seconds / 4);
        let unix_time = start_at + u64::from(warm_up);

        let mut flags = recipe.data_flags();
        flags.extend(words(&format!(
            "--phases=traffic,audit --start-at={start_at} --warm-up={warm_up} --duration={seconds} --rate={rate}"
        )));
        flags.extend(match day {
            Day::Bots => words(&format!("--bots --mix={}", day.mix())),
            Day::BreakingNews => words("--news"),
            Day::Rush => words(&format!("--rate-from={quarter}={overload},{}={rate}", 2 * quarter)),
            _ => Vec::new(),
        });
        let mut generators = Vec::new();
        for (site, name) in SITE_NAMES.into_iter().enumerate() {
            let mut command = bench(fleet, site, Some(site), name)?;
            command.args(&flags).args(&args.bench_flag).arg(format!("--share={}/{SITES}", site + 1));
            command.arg("--set-apart").arg(set_apart_file(fleet));
            command.arg("--misses").arg(fleet.out.join(format!("{name}-misses.csv")));
            if site == 0 && matches!(day, Day::Import | Day::Crawl) {
                command.arg(format!("--job={day}"));
            }
            generators.push(command.spawn()?);
        }
        let mut other = None;
        if day.has_flood() {
            let (kind, start_at) =
                (if day == Day::ReadFlood { "read" } else { "append" }, unix_time + quarter);
            let flags = format!(
                "--phases=traffic --mix={kind}=1 --rate={overload} --start-at={start_at} --duration={quarter}"
            );
            other = Some(bench(fleet, 0, None, "flood")?.args(flooded_data()).args(words(&flags)).spawn()?);
        }
        let day_begins = now + (Duration::from_secs(unix_time) - since_1970);
        Ok(Self { day_begins, unix_time, generators, other, backups_done: 0 })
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

    /// Begins another backup whenever one has ended. Returns how that one failed, if it did.
    pub fn keep_backing_up(&mut self, fleet: &Fleet) -> Result<Option<String>> {
        let mut failure = None;
        match self.other.as_mut().map(Child::try_wait).transpose()? {
            Some(None) => return Ok(None),
            Some(Some(status)) if status.success() => self.backups_done += 1,
            Some(Some(_)) => failure = Some(last_words(fleet, "backup")),
            None => {}
        }
        let endpoints =
            Vec::from_iter(fleet.ring.running().into_iter().map(|id| fleet.client(id).to_string()));
        let mut command = at_site(fleet, 0, fleet.ring.settings.torc.clone(), "backup")?;
        command
            .args(["backup", "-", "--endpoint", &endpoints.join(",")])
            .args(fleet.ring.certificates().arguments());
        self.other = Some(command.stdout(Stdio::null()).spawn()?);
        Ok(failure)
    }

    /// Waits for the audits. Returns each site's report, and a sentence on the backups or the flood with whether it was right.
    pub async fn finish(mut self, fleet: &Fleet, day: Day) -> Result<(Vec<Report>, Option<(String, bool)>)> {
        let other = match self.other.take() {
            Some(_) if day == Day::Backup => {
                Some((format!("Backups completed: {}.", self.backups_done), true))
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
            None => None,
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
    words(&format!("--data-set=zone --seed=1 --articles={FLOODED_ARTICLES}"))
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
    let mut command = Command::from(child_command(&fleet.donors.network.clients_at(site), program));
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
