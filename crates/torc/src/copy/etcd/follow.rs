//! Keeps the ring like etcd until a signal comes, and then ends at a revision after which etcd's clients have written nothing.
//!
//! It goes in rounds, each of which writes the last value of every key that has changed. So the ring is as etcd was at some
//! revision only between two rounds.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::FutureExt;
use tokio::time::{Instant, sleep_until};
use torc_bench::Progress;
use torc_etcd_api::pb::event::EventType;

use super::feed::{Feed, present_revision};
use super::queues::Queues;
use super::{Entries, Import, ROUND_BYTES};
use crate::copy::loader::Mode;
use crate::copy::selection::quote;
use crate::copy::signals::{second_signal, stop_signal};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
const BETWEEN_PRUNINGS: Duration = Duration::from_secs(60);
/// It ends only once etcd has had no put for so long. Deletions go on as leases expire.
const QUIET: Duration = Duration::from_secs(1);
const WAIT_FOR_QUIET: Duration = Duration::from_secs(10);

/// Takes the revision of which the ring has a copy, and gives the last.
pub async fn run(import: &Import<'_>, revision: i64) -> Result<i64> {
    import.loader.set_mode(Mode::Delete);
    import.loader.ignore_signals();
    let (stop, give_up) = (stop_signal()?.shared(), second_signal()?);
    println!(
        "Following etcd's changes. To finish, stop etcd's clients, and then press Ctrl-C or send SIGTERM."
    );
    let follow = async {
        let is_stopped = || stop.clone().now_or_never().is_some();
        let mut outcome = follow(import, revision, is_stopped).await;
        loop {
            let why = match outcome {
                _ if import.leases.has_lost.send_replace(false) => {
                    "A lease has ended in the ring before its time"
                }
                Ok(None) => "etcd has compacted changes before they were read",
                Ok(Some(last)) => return Ok(last),
                Err(error) => return Err(error),
            };
            println!("{why}, so all keys are compared again.");
            let again = async {
                let revision = import.copy().await?;
                println!("Following etcd's changes again.");
                follow(import, revision, is_stopped).await
            };
            outcome = again.await;
        }
    };
    tokio::select! {
        outcome = follow => outcome,
        () = give_up => anyhow::bail!("a second signal has ended it"),
    }
}

/// Gives None if the ring has to be compared with etcd again.
async fn follow(import: &Import<'_>, after: i64, is_stopped: impl Fn() -> bool) -> Result<Option<i64>> {
    let mut feed = Feed::open(import.etcd, after).await?;
    let progress = Progress::without_end("follow");
    let (mut pruned_at, mut last_put, mut stopped_at) = (Instant::now(), None::<(Instant, Bytes)>, None);
    while !*import.leases.has_lost.borrow() {
        let (began, is_last) = (Instant::now(), is_stopped());
        let present = present_revision(import.etcd, &import.wanted.start).await?;
        ensure!(present >= feed.reached, "etcd has gone back from revision {} to {present}", feed.reached);
        while feed.reached < present {
            let (mut queues, before) = (Queues::default(), feed.reached);
            let Some(mut entries) = gather(import, &mut feed, present).await? else { return Ok(None) };
            if let Some((key, _)) = entries.iter().find(|(_, entry)| entry.is_some()) {
                last_put = Some((Instant::now(), key.clone()));
            }
            queues.keep_back(&mut entries, before);
            import.write(entries).await?;
            import.write_in_turn(queues).await?;
            if feed.reached < present {
                progress.show(0, lag(feed.reached, began, present - feed.reached));
            }
        }
        progress.show(0, lag(feed.reached, began, 0));

        if is_last {
            let Some((_, key)) = last_put.as_ref().filter(|(at, _)| began < *at + QUIET) else {
                import.finish(feed.reached).await?;
                return Ok(Some(feed.reached));
            };
            ensure!(
                stopped_at.get_or_insert_with(Instant::now).elapsed() < WAIT_FOR_QUIET,
                "etcd's clients are still writing, for example {}",
                quote(key)
            );
        } else if pruned_at.elapsed() > BETWEEN_PRUNINGS {
            import.leases.prune().await?;
            pruned_at = Instant::now();
        }
        sleep_until(began + BETWEEN_ROUNDS).await;
    }
    Ok(None)
}

fn lag(revision: i64, asked_at: Instant, unread: i64) -> String {
    let secs = asked_at.elapsed().as_secs_f32();
    match unread {
        0 => format!("{secs:.1} s behind etcd, at its revision {revision}"),
        _ => format!("over {secs:.1} s and {unread} revisions behind etcd, at its revision {revision}"),
    }
}

/// What the next revisions have made of the wanted keys, or None if they have been compacted.
async fn gather(import: &Import<'_>, feed: &mut Feed<'_>, until: i64) -> Result<Option<Entries>> {
    let (mut entries, mut bytes) = (Entries::new(), 0);
    while feed.reached < until && bytes < ROUND_BYTES {
        let Some(events) = feed.next().await? else { return Ok(None) };
        for event in events {
            let is_put = event.r#type() == EventType::Put;
            let entry = event.kv.unwrap_or_default();
            bytes += entry.key.len() + entry.value.len();
            if import.wanted.contains(&entry.key) {
                entries.insert(entry.key.clone(), is_put.then_some(entry));
            }
        }
    }
    Ok(Some(entries))
}
