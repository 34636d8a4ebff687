//! Runs lists of steps as transactions, through either library.

use std::path::Path;
use std::process::Stdio;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::sync::Mutex;
use torc_client::{Database, Error, Numbered, Options, Row, Transaction};

use crate::support::TIMEOUT;

#[derive(Clone, Copy, Debug)]
pub enum Language {
    Python,
    Rust,
}

pub const LANGUAGES: [Language; 2] = [Language::Python, Language::Rust];

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "call", content = "with", rename_all = "snake_case")]
pub enum Step {
    Get(String),
    /// With a limit, and whether it is in reverse.
    Range(String, String, Option<usize>, bool),
    Put(String, String),
    Delete(String),
    DeleteRange(String, String),
    Add(String, i64),
    Append(String, String),
    Next(String, String),
    /// A scan of the database, which is no part of the transaction.
    Scan(String, String, bool),
    /// Runs a shell's command in each of so many attempts.
    Meddle(String, usize),
    Fail,
}

pub type Rows = Vec<(String, String)>;

#[derive(Debug, Default, Deserialize)]
pub struct Ran {
    pub attempts: usize,
    /// What each read of the last attempt gave.
    pub reads: Vec<Rows>,
    pub numbered: Vec<String>,
    pub revision: i64,
    /// `own`, `misuse`, `refused` or `unknown`, and its text.
    pub error: Option<(String, String)>,
}

impl Ran {
    pub fn kind_of_error(&self) -> Option<&str> {
        self.error.as_ref().map(|(kind, _)| kind.as_str())
    }
}

pub enum Runner {
    Python(Box<(Child, Lines<BufReader<ChildStdout>>)>),
    Rust(Database),
}

/// An interpreter that has the library, run in the folder of the tests' scripts.
pub fn python() -> std::process::Command {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut python = std::process::Command::new(root.join("tests/clients/python/venv/bin/python"));
    python.env("PYTHONPATH", root.join("../../clients/python/src")).arg("-B");
    python.current_dir(root.join("tests/clients/python"));
    python
}

impl Runner {
    pub async fn start(language: Language, endpoints: &[String]) -> Self {
        Self::with_timeout(language, endpoints, TIMEOUT.as_secs()).await
    }

    pub async fn with_timeout(language: Language, endpoints: &[String], seconds: u64) -> Self {
        if let Language::Rust = language {
            let options = Options { timeout: std::time::Duration::from_secs(seconds), certificates: None };
            return Self::Rust(Database::connect_with(endpoints, options).await.unwrap());
        }
        let mut command = Command::from(python());
        command.arg("run_programs.py").arg(seconds.to_string()).args(endpoints);
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        lines.next_line().await.unwrap().expect("it connects");
        Self::Python(Box::new((child, lines)))
    }

    pub async fn run(&mut self, steps: &[Step]) -> Ran {
        let ran = self.try_run(steps).await;
        assert_eq!(ran.error, None, "{steps:?}");
        ran
    }

    pub async fn try_run(&mut self, steps: &[Step]) -> Ran {
        match self {
            Self::Python(process) => {
                let (child, lines) = &mut **process;
                let line = serde_json::to_string(steps).unwrap() + "\n";
                child.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
                serde_json::from_str(&lines.next_line().await.unwrap().expect("it still runs")).unwrap()
            }
            Self::Rust(db) => run_in_rust(db, steps).await,
        }
    }
}

async fn run_in_rust(db: &Database, steps: &[Step]) -> Ran {
    let ran = Mutex::new(Ran::default());
    let outcome = db
        .transact_with_revision(async |mut tr| attempt(db, &mut tr, steps, &mut *ran.lock().await).await)
        .await;
    let ran = ran.into_inner();
    match outcome {
        Ok((numbered, revision)) => {
            let numbered = numbered.iter().map(|entry| text(entry.key().unwrap())).collect();
            Ran { numbered, revision, ..ran }
        }
        Err(error) => {
            let kind = match error.downcast_ref() {
                Some(Error::Misuse(_)) => "misuse",
                Some(Error::Refused { .. }) => "refused",
                Some(Error::OutcomeUnknown(_)) => "unknown",
                None => "own",
            };
            Ran { error: Some((kind.into(), error.to_string())), ..ran }
        }
    }
}

async fn attempt(
    db: &Database,
    tr: &mut Transaction,
    steps: &[Step],
    ran: &mut Ran,
) -> anyhow::Result<Vec<Numbered>> {
    (ran.attempts, ran.reads) = (ran.attempts + 1, Vec::new());
    let mut numbered = Vec::new();
    let mut note =
        |rows: Vec<Row>| ran.reads.push(rows.iter().map(|(key, value)| (text(key), text(value))).collect());
    for step in steps {
        match step.clone() {
            Step::Get(key) => note(Vec::from_iter(tr.get(&key).await?.map(|value| (key.into(), value)))),
            Step::Range(start, end, None, false) => note(tr.range(start..end).await?),
            Step::Range(start, end, Some(limit), false) => note(tr.first(start..end, limit).await?),
            Step::Range(start, end, limit, true) => {
                note(tr.last(start..end, limit.unwrap_or(usize::MAX)).await?)
            }
            Step::Put(key, value) => tr.put(key, value),
            Step::Delete(key) => tr.delete(key),
            Step::DeleteRange(start, end) => tr.delete_range(start..end),
            Step::Add(key, amount) => tr.add(key, amount),
            Step::Append(key, tail) => tr.append(key, tail),
            Step::Next(feed, value) => numbered.push(tr.next(feed, value)),
            Step::Scan(start, end, reverse) => {
                let (scan, mut rows) = (db.scan(start..end), Vec::new());
                let mut scan = if reverse { scan.reverse() } else { scan };
                while let Some(page) = scan.next_page().await? {
                    rows.extend(page);
                }
                note(rows);
            }
            Step::Meddle(line, attempts) if ran.attempts <= attempts => {
                let output = Command::new("sh").args(["-ec", &line]).output().await.unwrap();
                assert!(output.status.success(), "{output:?}");
            }
            Step::Meddle(..) => {}
            Step::Fail => anyhow::bail!("the function has failed"),
        }
    }
    Ok(numbered)
}

pub fn text(bytes: &[u8]) -> String {
    String::from_utf8(bytes.into()).unwrap()
}

pub fn get(key: &str) -> Step {
    Step::Get(key.into())
}

pub fn put(key: &str, value: &str) -> Step {
    Step::Put(key.into(), value.into())
}

/// All keys in a folder, whose name is given without its slash.
pub fn list(folder: &str) -> Step {
    Step::Range(format!("{folder}/"), format!("{folder}0"), None, false)
}
