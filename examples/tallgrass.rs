//! Edits an article, even if the answer gets lost, and pages through its history. It uses only etcd's client.
//!
//!     cargo run --example tallgrass [ENDPOINT]

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail};
use etcd_client::{Client, Compare, CompareOp, Error, GetOptions, Txn, TxnOp, TxnOpResponse};
use tonic::Code;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    run(std::env::args().nth(1).unwrap_or("127.0.0.1:2379".into())).await
}

pub async fn run(endpoint: String) -> Result<()> {
    let mut client = Client::connect([endpoint], None).await?;
    for line in ["A tall grass.", "It turns red in autumn.", "Its roots go three metres down."] {
        edit(&mut client, "Big bluestem", line).await?;
    }
    list(&mut client, "history/Big bluestem/", 2).await?.iter().for_each(|entry| println!("{entry}"));
    Ok(())
}

/// Adds a line to an article, exactly once.
pub async fn edit(client: &mut Client, title: &str, line: &str) -> Result<()> {
    let (article, id) = (format!("article/{title}"), rand::random::<u64>());
    loop {
        let read = client.get(&*article, None).await?;
        let (text, version, revision) = match read.kvs() {
            [entry] => (entry.value_str()?, entry.version(), entry.mod_revision()),
            _ => ("", 0, 0),
        };
        // Whoever writes the next version writes this key, so the id in it says who that was.
        let (history, signed) = (format!("history/{title}/{:08}", version + 1), format!("{id:016x} {line}"));
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros();
        let txn = Txn::new()
            .when([Compare::mod_revision(&*article, CompareOp::Equal, revision)])
            .and_then([
                TxnOp::put(&*article, format!("{text}{line}\n"), None),
                TxnOp::put(&*history, &*signed, None),
                TxnOp::put(format!("category/Grasses/{title}"), line, None),
                TxnOp::put(format!("category/Prairie/{title}"), line, None),
                TxnOp::put(format!("recent/{now:020}/{id:016x}"), title, None),
            ])
            .or_else([TxnOp::get(history, None)]);

        // After an error the write may have happened, or may still, so a read would not settle it. The compare
        // lets only one copy through, so send the very same transaction again, rather than a new edit on a new
        // read. For a new article this relies on nobody deleting it, which would make the compare true again.
        let mut attempts = 1..10;
        let answer = loop {
            match client.txn(txn.clone()).await {
                Ok(answer) => break answer,
                Err(error) if is_transient(&error) && attempts.next().is_some() => {
                    tokio::time::sleep(Duration::from_millis(200)).await
                }
                Err(error) => bail!("the edit may or may not have been saved: {error}"),
            }
        };
        let was_ours = matches!(&answer.op_responses()[..], [TxnOpResponse::Get(winner)]
            if winner.kvs().iter().any(|entry| entry.value() == signed.as_bytes()));
        if answer.succeeded() || was_ours {
            return Ok(());
        }
    }
}

/// A node's own "request timed out" is `Unavailable`; a broken connection can be any of the first four.
fn is_transient(error: &Error) -> bool {
    use Code::*;
    matches!(error, Error::GRpcStatus(status)
        if [Unavailable, Unknown, Cancelled, Internal, DeadlineExceeded, ResourceExhausted].contains(&status.code()))
}

/// The values under a prefix that ends in `/`, all as of the instant of the first page.
pub async fn list(client: &mut Client, prefix: &str, page_size: i64) -> Result<Vec<String>> {
    let end = format!("{}0", prefix.trim_end_matches('/'));
    let (mut from, mut revision, mut values) = (prefix.as_bytes().to_vec(), 0, Vec::new());
    loop {
        let options = GetOptions::new().with_range(&*end).with_limit(page_size).with_revision(revision);
        let page = client.get(from, Some(options)).await?;
        values.extend(page.kvs().iter().map(|entry| String::from_utf8_lossy(entry.value()).into_owned()));
        // `more` says when to stop; with a limit, `count` is only a lower bound.
        let Some(last) = page.kvs().last().filter(|_| page.more()) else { return Ok(values) };
        from = [last.key(), b"\0"].concat();
        if revision == 0 {
            revision = page.header().map_or(0, |header| header.revision());
        }
    }
}
