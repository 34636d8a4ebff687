//! `torc-lab day`: one of Tallgrass's days on real processes, at three sites and with donors' limits.
//!
//! `fleet` loads or copies a ring. `clients` then offer the traffic without a break, since a node without clients copies at
//! full speed. Meanwhile `trouble` strikes and `meter` samples the nodes. `row` adds it all up.

mod args;
mod clients;
mod fleet;
mod incidents;
mod load;
mod meter;
mod plot;
mod recipe;
mod restarts;
mod row;
mod strikes;
mod table;
mod trouble;

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, sleep_until};
use torc_bench::report::{Counted, Report};
use torc_cluster::{SITES, Sandbox, child_command};
use torc_workload::Day;

pub use args::Args;
use clients::Clients;
use fleet::Fleet;
use meter::{Meter, core_ticks};
use recipe::Recipe;
use row::{Answers, BenchCheck, Floor, Row};
use trouble::Trouble;

const SITE_NAMES: [&str; SITES] = ["a", "b", "c"];
const TICK: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const FELL_BEHIND: u8 = 3;

pub fn run(args: &Args) -> Result<ExitCode> {
    args.find_torc()?;
    let sandbox = Sandbox::enter()?;
    let (recipe, tail) = Recipe::of(args)?;
    check_flags(args, &recipe)?;
    torc_bench::raise_open_file_limit();
    let usual = || std::env::temp_dir().join(format!("torc-day-{}-{:08x}", args.day, rand::random::<u32>()));
    let out = std::path::absolute(args.out.clone().unwrap_or_else(usual))?;
    create_empty(&out)?;

    // Everything is started from this thread, and dies with it.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    if args.extras.only_load {
        let measured = runtime.block_on(async {
            load::measure(args, &mut Fleet::new(sandbox, args, &recipe, out.clone())?, &recipe).await
        });
        let figures = measured.with_context(|| format!("the load failed; see {}/logs", out.display()))?;
        writeln!(std::io::stdout(), "{figures}")?;
        return Ok(ExitCode::SUCCESS);
    }
    let row = runtime.block_on(async {
        let mut fleet = Fleet::new(sandbox, args, &recipe, out.clone())?;
        play(args, &mut fleet, recipe, &tail)
            .await
            .with_context(|| format!("the day failed; see {}/logs", out.display()))
    })?;
    fs::write(out.join("row.json"), serde_json::to_vec(&row)?)?;
    fs::write(out.join("row.txt"), row.to_string())?;
    plot::draw(&row, &out.join("plot.svg"))?;
    eprintln!("row.json, plot.svg and the logs are in {}\n", out.display());
    write!(std::io::stdout(), "{row}")?;
    Ok(match () {
        () if !row.failures.is_empty() => ExitCode::FAILURE,
        () if !row.bench.kept_up => FELL_BEHIND.into(),
        () => ExitCode::SUCCESS,
    })
}

async fn play(args: &Args, fleet: &mut Fleet, recipe: Recipe, tail: &[u8]) -> Result<Row> {
    let mut notes = Vec::new();
    if !fleet.prepare(args, &recipe).await? {
        notes.push("The ring had not come to rest when the traffic began.".to_owned());
    }
    let mut clients = Clients::prepare(fleet, args, &recipe).await?;
    fleet.impose_the_day(args).await?;
    let ideal_reads = fleet.donors.begin_ideal_reads(args.gateways_at_a_site() == 0)?;
    let day_begins = clients.start(fleet, args).await?;
    eprintln!("Warming up for {} s, and then playing {} s", args.warm_up(), args.length().as_secs());
    // Seats move during the warm-up, so the victims are chosen late.
    while Instant::now() + 3 * SECOND < day_begins {
        clients.ensure_running(fleet)?;
        fleet.tend_disks(args.is_cold())?;
        sleep(SECOND).await;
    }
    let status = fleet.ring.ask_status().await?;
    let mut trouble = Trouble::plan(args, fleet, &status, tail, recipe.seed).await?;
    Clients::set_apart(fleet, &trouble.struck)?;
    let mut meter = Meter::new(fleet.ring.certificates().connector()?);
    sleep_until(day_begins.into()).await;

    fleet.donors.network.check_delays()?;
    let (ticks_before, mut tended) = (core_ticks()?, 0);
    let gateways_before = fleet.cpu_seconds_of_gateways().await?;
    trouble.strike(fleet).await?;
    while let elapsed = day_begins.elapsed()
        && elapsed < args.length()
    {
        trouble.act(fleet, elapsed).await?;
        fleet.note_processes()?;
        if let Some(line) = &args.extras.beside {
            clients.begin_job_once(fleet, line)?;
        }
        if args.day == Day::Backup
            && let Some(failure) = clients.keep_backing_up(fleet)?
        {
            trouble.incidents.note(elapsed, format!("a backup fails: {failure}"));
        }
        if std::mem::replace(&mut tended, elapsed.as_secs()) < elapsed.as_secs() {
            fleet.tend_disks(args.is_cold())?;
        }
        meter.sample_if_due(fleet, elapsed).await;
        if day_begins.elapsed() + SECOND < args.length() {
            clients.ensure_running(fleet)?;
        }
        sleep(TICK).await;
    }
    meter.sample(fleet, args.length()).await;
    let gateway_seconds = fleet.cpu_seconds_of_gateways().await? - gateways_before;
    let (delays, ticks) = (fleet.donors.network.check_delays()?, core_ticks()?);

    // The last operations must meet the same limits as the others.
    sleep(SECOND).await;
    trouble.end(fleet)?;
    eprintln!("Auditing");
    let (reports, other) = clients.finish(fleet, args.day).await?;
    trouble.notice_exits(fleet, args.length())?;
    let mut failures = trouble.failures;
    failures.extend(reports.iter().flat_map(Report::flaws));
    if let Some(counted) = reports.iter().flat_map(Report::counters).cloned().reduce(Counted::merged) {
        failures.extend(counted.flaws());
        notes.push(format!("The counters had {counted}."));
    }
    if let Some((note, is_right)) = other {
        if is_right { &mut notes } else { &mut failures }.push(note);
    }
    for &id in trouble.grown.iter().filter(|&&id| meter.last("data_mb", id).is_none_or(|data| data == 0.0)) {
        failures.push(format!("{} joined, and holds no data", fleet.ring.nodes[id]));
    }
    let traffic = || reports.iter().flat_map(|report| &report.traffic);
    for job in traffic().flat_map(|traffic| &traffic.job) {
        let seconds = args.length().as_secs_f64();
        notes.push(format!(
            "The bulk job did {:.0} keys and {:.1} MB a second.",
            job.keys as f64 / seconds,
            job.bytes as f64 / 1e6 / seconds
        ));
    }
    if args.day == Day::OldRing {
        let listing = &tail[..tail.len() - 16];
        let segments =
            status.segments.iter().filter(|segment| segment.borders.start.starts_with(listing)).count();
        notes.push(format!("Recent changes began in {} segments.", segments + 1));
    }

    let answered: u64 =
        traffic().map(|traffic| traffic.total).map(|it| it.on_time + it.late + it.conflicts).sum();
    let nodes = meter.figures(fleet);
    let waiting = nodes.get("waiting_percent").map_or(0.0, |figure| figure.spread.mean);
    let answers = Answers::new(args.day, reports)?;
    Ok(Row {
        day: args.day.to_string(),
        torc: fleet.ring.settings.torc.display().to_string(),
        seconds: args.length().as_secs(),
        rate: args.rate(),
        ring: recipe,
        limits: args.limits(),
        cold: args.is_cold(),
        gateways: fleet.ring.gateways.len(),
        floor: Floor::new(args.day, ideal_reads.count(&(day_begins..day_begins + args.length()))),
        worst_twelfth: status.fullest_share_of_a_twelfth(),
        not_imposed: fleet.donors.missing.clone(),
        bench: BenchCheck::new(
            delays,
            answers.send_lag_p99_ms,
            waiting,
            [0, 1, 2].map(|part| ticks[part] - ticks_before[part]),
        ),
        answers,
        server_us_per_operation: nodes
            .get("cpu_percent")
            .filter(|_| answered > 0)
            .map(|cpu| 1e4 * cpu.integral / answered as f64),
        gateway_us_per_operation: (args.gateways_at_a_site() > 0 && answered > 0)
            .then(|| 1e6 * gateway_seconds / answered as f64),
        incidents: trouble.incidents.list,
        nodes,
        counters: meter.counters(),
        nodes_timeline: meter.timeline,
        notes,
        failures,
    })
}

/// Those that are passed on would otherwise be refused only after the load.
fn check_flags(args: &Args, recipe: &Recipe) -> Result<()> {
    for (program, command, flags) in [
        (args.find_torc()?, "node", args.node_flags()),
        (std::env::current_exe()?, "bench", clients::traffic_flags(args, recipe)),
    ] {
        let output = child_command(&[], &program).arg(command).args(flags).arg("--help").output()?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "torc {command} says: {}",
            complaint.lines().next().unwrap_or_default()
        );
    }
    Ok(())
}

fn create_empty(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    ensure!(fs::read_dir(folder)?.next().is_none(), "{} is not empty", folder.display());
    Ok(())
}

fn words(line: &str) -> Vec<String> {
    line.split(' ').map(String::from).collect()
}
