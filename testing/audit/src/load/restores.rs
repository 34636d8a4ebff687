//! Restores into the ring under test through a pipe, and deletes those keys again, while faults strike.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rand::RngExt;
use tokio::time::Instant;

use super::Client;
use super::backups::{PATIENCE, Vault};
use super::command::finish;
use crate::record::{Op, Outcome, Promise, Span, Txn};

type Contents = BTreeMap<String, String>;

/// A command may fail under a fault, which ends its round. One that succeeds must have done exactly its work.
pub async fn restore_and_delete(vault: Arc<Vault>) {
    loop {
        let mut ring = vault.private_client();
        ring.rest(2000..6000).await;
        _ = round(&vault, &mut ring, &format!("r/{}/", vault.recorder.serial())).await;
    }
}

async fn round(vault: &Vault, ring: &mut Client, prefix: &str) -> Result<()> {
    let first = fill(vault, prefix).await?;
    pipe(vault, prefix, &[]).await?;
    compare(vault, ring, prefix, &[57, 81], "a restore adds the backup's keys", &first).await?;

    let lease = ring.grant(600).await.context("no lease")?;
    let (key, value) = (format!("{prefix}leased"), "kept".to_owned());
    ring.call(Op::Put { key: key.clone(), value: value.clone(), lease, previous: false })
        .await
        .context("no put")?;
    let mut second = fill(vault, prefix).await?;
    pipe(vault, prefix, &["--overwrite", "--yes"]).await?;
    second.insert(key, value);
    compare(
        vault,
        ring,
        prefix,
        &[57, 58, 81],
        "--overwrite leaves the backup's keys and the leased one",
        &second,
    )
    .await?;

    vault.torc.run(&["delete-range", "--prefix", prefix, "--yes"], &vault.ring_endpoints()).await?;
    compare(vault, ring, prefix, &[59], "torc delete-range leaves no key", &Contents::new()).await
}

/// Gives the second ring a random choice of keys under the prefix.
pub async fn fill(vault: &Vault, prefix: &str) -> Result<Contents> {
    let mut client = vault.private_client().only_at(vault.endpoints());
    let keys = (0..300).filter(|_| client.rng.random()).map(|number| format!("{prefix}{number:03}"));
    let contents: Contents = keys.map(|key| (key, vault.recorder.value(100))).collect();
    write_once(&mut client, Txn::of([Op::Delete { span: Span::prefix(prefix), previous: false }])).await?;
    write_once(&mut client, Txn::of(contents.iter().map(|(key, value)| Op::put(key, value)))).await?;
    Ok(contents)
}

/// Repeats only what was refused. A write whose outcome is unknown might still take effect after its repeat.
async fn write_once(client: &mut Client, txn: Txn) -> Result<()> {
    let began = Instant::now();
    loop {
        match client.call_within(PATIENCE, txn.clone()).await {
            Outcome::Answered(_) => return Ok(()),
            Outcome::Refused(_) if began.elapsed() < PATIENCE => client.rest(50..100).await,
            outcome => bail!("the second ring takes no write: {outcome:?}"),
        }
    }
}

async fn pipe(vault: &Vault, prefix: &str, options: &[&str]) -> Result<()> {
    let mut backup = vault.torc.command(&["backup", "-", "--prefix", prefix], &vault.endpoints());
    let mut backup = backup.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let output: Stdio = backup.stdout.take().context("no pipe")?.try_into()?;
    let words = [&["restore", "-", "--streaming"], options].concat();
    finish(vault.torc.command(&words, &vault.ring_endpoints()).stdin(output)).await.map(drop)
}

async fn compare(
    vault: &Vault,
    ring: &mut Client,
    prefix: &str,
    promises: &[Promise],
    what: &str,
    due: &Contents,
) -> Result<()> {
    let (_, rows) = ring.scan(PATIENCE, Span::prefix(prefix), 0).await?;
    let found: Contents = rows.into_iter().map(|row| (row.key, row.value)).collect();
    let wrong = due.keys().chain(found.keys()).find(|key| due.get(*key) != found.get(*key));
    ensure!(vault.recorder.demand_that(
        promises,
        what,
        wrong.is_none(),
        wrong.map(|key| (key, found.get(key)))
    ));
    Ok(())
}
