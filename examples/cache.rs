//! Keeps a copy of Tallgrass's articles in a folder, follows every edit, and goes on where it was after being killed.
//! It uses only etcd's client.
//!
//!     cargo run --example cache FOLDER [ENDPOINT...]
//!
//! All that it must remember is one revision, up to which the folder has every change. It notes that revision after
//! the changes, so a kill in between only makes it apply some of them again. (To survive a power cut as well, it would
//! have to sync them first.)

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use etcd_client::{Client, Error, EventType, GetOptions, KeyValue, WatchOptions};
use tokio::time::{sleep, timeout};

const PREFIX: &str = "article/";
const END: &str = "article0";
const PAGE_SIZE: i64 = 500;
/// A node that serves tells of progress every few seconds, so one that is silent for this long has a problem.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let folder = PathBuf::from(arguments.next().context("usage: cache FOLDER [ENDPOINT...]")?);
    let endpoints = Vec::from_iter(arguments);
    run(&folder, if endpoints.is_empty() { vec!["127.0.0.1:2379".into()] } else { endpoints }).await
}

/// Returns only if the folder cannot be written.
pub async fn run(folder: &Path, endpoints: Vec<String>) -> Result<()> {
    let cache = Cache { articles: folder.join("articles"), revision: folder.join("revision") };
    // A revision means the same at every node, so any of them can take over.
    for endpoint in endpoints.iter().cycle() {
        match follow(&cache, endpoint).await {
            Ok(()) => println!("The ring no longer has the changes that are missing here."),
            Err(error) if error.is::<std::io::Error>() => return Err(error),
            Err(error) => println!("Leaving {endpoint}: {error}"),
        }
        sleep(Duration::from_millis(200)).await;
    }
    bail!("there are no endpoints")
}

/// Returns without an error if the cache was too far behind, and has to be filled again.
async fn follow(cache: &Cache, endpoint: &str) -> Result<()> {
    let mut client = Client::connect([endpoint], None).await?;
    let revision = match cache.revision()? {
        Some(revision) => revision,
        None => fill(cache, &mut client).await?,
    };
    // Without notices of progress, the revision of a cache whose articles nobody edits would grow too old to resume from.
    let options =
        WatchOptions::new().with_range(END).with_start_revision(revision + 1).with_progress_notify();
    let mut watch = in_time(client.watch(PREFIX, Some(options))).await?;
    println!("Following the edits after revision {revision} at {endpoint}.");
    loop {
        let response = in_time(watch.message()).await?.context("the watch has ended")?;
        if response.compact_revision() > 0 {
            return Ok(fs::remove_file(&cache.revision)?);
        }
        if response.canceled() {
            bail!("the watch was cancelled: {}", response.cancel_reason());
        }
        for event in response.events() {
            let entry = event.kv().context("an event has no key")?;
            match event.event_type() {
                EventType::Put => cache.put(entry)?,
                EventType::Delete => cache.delete(entry)?,
            }
        }
        // A response has whole transactions, and all those up to the revision in its header.
        if !response.created() {
            cache.note_revision(response.header().context("a response has no header")?.revision())?;
        }
    }
}

/// Copies all the articles as of one revision, and returns that. A watch from the next one misses and repeats nothing.
async fn fill(cache: &Cache, client: &mut Client) -> Result<i64> {
    ignore_absence(fs::remove_dir_all(&cache.articles))?;
    fs::create_dir_all(&cache.articles)?;
    let mut from = PREFIX.as_bytes().to_vec();
    let mut revision = 0;
    loop {
        let options = GetOptions::new().with_range(END).with_limit(PAGE_SIZE).with_revision(revision);
        let page = in_time(client.get(from, Some(options))).await?;
        if revision == 0 {
            revision = page.header().context("a page has no header")?.revision();
        }
        for entry in page.kvs() {
            cache.put(entry)?;
        }
        let Some(last) = page.kvs().last().filter(|_| page.more()) else { break };
        from = [last.key(), b"\0"].concat();
    }
    cache.note_revision(revision)?;
    println!("Copied the articles as of revision {revision}.");
    Ok(revision)
}

async fn in_time<T>(call: impl Future<Output = Result<T, Error>>) -> Result<T> {
    Ok(timeout(LONGEST_SILENCE, call).await??)
}

struct Cache {
    /// Has a file for each article.
    articles: PathBuf,
    /// Exists only while the articles are complete.
    revision: PathBuf,
}

impl Cache {
    fn revision(&self) -> Result<Option<i64>> {
        match fs::read_to_string(&self.revision) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => Ok(text?.parse().ok()),
        }
    }

    fn note_revision(&self, revision: i64) -> Result<()> {
        self.replace(&self.revision, revision.to_string().as_bytes())
    }

    fn put(&self, entry: &KeyValue) -> Result<()> {
        self.replace(&self.file_of(entry), entry.value())
    }

    fn delete(&self, entry: &KeyValue) -> Result<()> {
        ignore_absence(fs::remove_file(self.file_of(entry)))
    }

    /// Nobody ever sees half a file.
    fn replace(&self, path: &Path, content: &[u8]) -> Result<()> {
        let draft = self.revision.with_file_name("draft");
        fs::write(&draft, content)?;
        Ok(fs::rename(draft, path)?)
    }

    /// A title may have any bytes, and must not lead out of the folder.
    fn file_of(&self, entry: &KeyValue) -> PathBuf {
        let mut name = String::new();
        for &byte in &entry.key()[PREFIX.len()..] {
            if byte.is_ascii_alphanumeric() || byte == b' ' {
                name.push(byte.into());
            } else {
                name += &format!("%{byte:02X}");
            }
        }
        self.articles.join(name + ".txt")
    }
}

fn ignore_absence(result: std::io::Result<()>) -> Result<()> {
    match result {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}
