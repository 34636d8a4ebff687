//! Clients in both languages contend while answers are lost and nodes fail, and the audit's checker judges what their
//! functions saw. To the checker, each function is one request. A watch supplies the versions that the libraries do not show.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use torc_checker::{Answer, Entry, Operation, Outcome, Page, Read, Request, Response, Span};
use torc_etcd_api::pb;

use super::lossy_relay::{Loss, LossyRelay};
use super::runner::{LANGUAGES, Language, Ran, Rows, Runner, Step, get, list, put, text};
use crate::support::fleet::{Fleet, eventually};
use crate::support::gateway::Gateway;
use crate::watch::watcher::{Watcher, under};

const CLIENTS: usize = 6;
const FUNCTIONS_EACH: usize = 60;
const CELLS: usize = 16;
/// With it, the cells fill several segments.
const PADDING: usize = 300;
const LAST_KEY: &str = "k/last";

struct Call {
    client: usize,
    began: Duration,
    ended: Duration,
    steps: Vec<Step>,
    ran: Ran,
}

fn cell(number: usize) -> String {
    format!("k/{number:02}")
}

/// No key is written twice, as the checker demands.
fn random_function(rng: &mut SmallRng, id: &str) -> Vec<Step> {
    let read = |rng: &mut SmallRng| {
        let start = rng.random_range(0..CELLS);
        let (end, limit) =
            (start + rng.random_range(1..8), rng.random::<bool>().then(|| rng.random_range(1..4)));
        if rng.random() {
            get(&cell(start))
        } else {
            Step::Range(cell(start), cell(end), limit, rng.random())
        }
    };
    let mut steps = Vec::from_iter((0..rng.random_range(0..4)).map(|_| read(rng)));
    let (one, value) = (rng.random_range(0..CELLS), |number| format!("value-{id}-{number:PADDING$}"));
    steps.extend(match rng.random_range(0..8) {
        0 | 1 => return [steps, vec![read(rng)]].concat(),
        2 => vec![Step::Delete(cell(one))],
        3 => vec![Step::DeleteRange(cell(one), cell(one + 2))],
        _ => vec![put(&cell(one), &value(1)), put(&cell((one + CELLS / 2) % CELLS), &value(2))],
    });
    steps.extend(rng.random::<bool>().then(|| read(rng)));
    if rng.random() {
        let entry = format!("value-{id}");
        steps.extend([
            Step::Add("sum".into(), 1),
            Step::Append("log".into(), format!("{entry} ")),
            Step::Next("feed".into(), entry),
        ]);
    }
    steps
}

async fn be_client(client: usize, mut runner: Runner, origin: Instant, done: Arc<AtomicUsize>) -> Vec<Call> {
    let (mut rng, mut calls) = (SmallRng::seed_from_u64(client as u64), Vec::new());
    for number in 0..FUNCTIONS_EACH {
        let (steps, began) = (random_function(&mut rng, &format!("{client}.{number}")), origin.elapsed());
        let ran = runner.run(&steps).await;
        calls.push(Call { client, began, ended: origin.elapsed(), steps, ran });
        done.fetch_add(1, Relaxed);
    }
    calls
}

fn entry(row: &pb::KeyValue) -> Entry {
    let pb::KeyValue { version, create_revision, mod_revision, .. } = *row;
    Entry { key: text(&row.key), value: text(&row.value), version, create_revision, mod_revision }
}

/// What the ring has done, as a watch tells it.
#[derive(Default)]
struct Changes {
    by_value: HashMap<String, Entry>,
    deleted_at: HashMap<i64, Vec<Entry>>,
}

impl Changes {
    async fn since(revision: i64, gateway: &Gateway) -> Self {
        let request = pb::WatchCreateRequest { start_revision: revision + 1, prev_kv: true, ..under("k") };
        let (mut watcher, mut changes) = (Watcher::open(gateway.client, request).await, Self::default());
        loop {
            for event in watcher.next().await.events {
                let now = entry(event.kv.as_ref().unwrap());
                if now.key == LAST_KEY {
                    return changes;
                } else if now.version == 0 {
                    changes
                        .deleted_at
                        .entry(now.mod_revision)
                        .or_default()
                        .push(entry(&event.prev_kv.unwrap()));
                } else if let Some(earlier) = changes.by_value.insert(now.value.clone(), now) {
                    panic!("a put has happened twice: {earlier}");
                }
            }
        }
    }

    fn read(&self, span: Span, descending: bool, rows: &Rows) -> (torc_checker::Step, Answer) {
        let entry =
            |(key, value): &(String, String)| Entry { key: key.clone(), ..self.by_value[value].clone() };
        let page = Page { entries: rows.iter().map(entry).collect(), more: false, count: rows.len() };
        (torc_checker::Step::Read(Read { descending, ..Read::of(span) }), Answer::Read(page))
    }

    fn delete(&self, span: Span, revision: i64) -> (torc_checker::Step, Answer) {
        let deleted = self.deleted_at.get(&revision).into_iter().flatten();
        let previous = Vec::from_iter(deleted.filter(|entry| span.contains(&entry.key)).cloned());
        (torc_checker::Step::Delete(span), Answer::Delete { count: previous.len(), previous })
    }

    fn as_operation(&self, Call { client, began, ended, steps, ran }: &Call) -> Operation {
        let (mut reads, revision) = (ran.reads.iter(), ran.revision);
        let (steps, answers): (Vec<_>, _) = (steps.iter().cloned())
            .filter_map(|step| match step {
                Step::Get(key) => Some(self.read(Span::key(&key), false, reads.next().unwrap())),
                Step::Range(start, end, limit, reverse) => {
                    let rows = reads.next().unwrap();
                    assert!(rows.len() <= limit.unwrap_or(usize::MAX));
                    // A full page claims to have all up to its last key.
                    let span = match rows.last().filter(|_| limit == Some(rows.len())) {
                        Some((last, _)) if reverse => Span::new(last, end),
                        Some((last, _)) => Span::new(start, Span::key(last).end),
                        None => Span::new(start, end),
                    };
                    Some(self.read(span, reverse, rows))
                }
                Step::Put(key, value) => {
                    assert_eq!(self.by_value[&value].mod_revision, revision);
                    Some((
                        torc_checker::Step::Put { key, value, previous: false },
                        Answer::Put { previous: None },
                    ))
                }
                Step::Delete(key) => Some(self.delete(Span::key(&key), revision)),
                Step::DeleteRange(start, end) => Some(self.delete(Span::new(start, end), revision)),
                _ => None,
            })
            .unzip();
        let [began, ended] = [began, ended].map(|time| time.as_micros() as u64);
        let outcome = Outcome::Answered(Response { revision, succeeded: true, answers });
        Operation { client: *client, began, ended, request: Request::of(steps), outcome }
    }
}

fn assert_atomics_count_once(calls: &[Call], reads: &[Rows]) {
    let entry = |call: &Call| match call.steps.last()? {
        Step::Next(_, value) => Some((call.ran.numbered[0].clone(), value.clone())),
        _ => None,
    };
    let mut feed = Vec::from_iter(calls.iter().filter_map(entry));
    feed.sort();
    let log = String::from_iter(feed.iter().map(|(_, value)| format!("{value} ")));
    assert_eq!(reads, [vec![("sum".into(), feed.len().to_string())], vec![("log".into(), log)], feed]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn functions_are_strictly_serializable_and_commit_once_while_answers_are_lost_and_nodes_fail() {
    let mut fleet = Fleet::found_with_tls_and(7, &["--segment-kib=1", "--history-secs=3600"]).await;
    fleet.authority("certify app --role read-write");
    let as_app = "--plain-cert app.crt --plain-key app.key";
    let mut gateways =
        [Gateway::join(&fleet, "one", as_app).await, Gateway::join(&fleet, "two", as_app).await];
    let mut auditor = Runner::start(Language::Rust, &[gateways[1].client.to_string()]).await;
    let before = auditor.run(&[list("k")]).await.revision;

    let (origin, done) = (Instant::now(), Arc::new(AtomicUsize::new(0)));
    let (mut relays, mut clients) = (Vec::new(), Vec::new());
    for client in 0..CLIENTS {
        let own = [LossyRelay::start(gateways[0].client).await, LossyRelay::start(gateways[1].client).await];
        let runner =
            Runner::start(LANGUAGES[client % 2], &own.each_ref().map(|it| it.address.to_string())).await;
        own.iter().for_each(|relay| relay.set(Loss::Random));
        relays.push(own);
        clients.push(be_client(client, runner, origin, done.clone()));
    }
    let clients = Vec::from_iter(clients.into_iter().map(tokio::spawn));

    // The faults follow the clients' progress, so that a slow machine has as many in their midst.
    let await_eighths = async |eighths| {
        let is_there = || done.load(Relaxed) >= CLIENTS * FUNCTIONS_EACH * eighths / 8;
        eventually(async || is_there().then_some(()).ok_or("the clients are stuck".into())).await
    };
    await_eighths(1).await;
    fleet.kill([0]).await;
    await_eighths(2).await;
    gateways[0].restart().await;
    await_eighths(3).await;
    fleet[1].signal(Signal::SIGSTOP);
    await_eighths(4).await;
    fleet[1].signal(Signal::SIGCONT);
    fleet.start(0);
    await_eighths(5).await;
    // Every group that has three of them loses its majority for a while.
    fleet.kill([2, 3, 4]).await;
    (2..5).for_each(|number| fleet.start(number));
    await_eighths(6).await;
    gateways[1].restart().await;

    let mut calls = Vec::new();
    for client in clients {
        calls.extend(client.await.unwrap());
    }
    let (steps, began) = (vec![list("k")], origin.elapsed());
    let ran = auditor.run(&steps).await;
    calls.push(Call { client: CLIENTS, began, ended: origin.elapsed(), steps, ran });
    assert_atomics_count_once(&calls, &auditor.run(&[get("sum"), get("log"), list("feed")]).await.reads);
    auditor.run(&[list("k"), put(LAST_KEY, "")]).await;

    let changes = Changes::since(before, &gateways[1]).await;
    let history = Vec::from_iter(calls.iter().map(|call| changes.as_operation(call)));
    torc_checker::check(&history).unwrap_or_else(|violation| panic!("{violation}"));

    let lost =
        Vec::from_iter(relays.iter().map(|own| own.iter().map(LossyRelay::lost_commits).sum::<usize>()));
    let repeats: usize = calls.iter().map(|call| call.ran.attempts - 1).sum();
    println!("{} functions, {repeats} repeats, lost commits by client {lost:?}", calls.len());
    assert!(repeats > 0 && (0..2).all(|language| lost[language..].iter().step_by(2).any(|&count| count > 0)));
}
