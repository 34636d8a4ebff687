//! A following backup that keeps being killed, and restores of moments in its folder.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rand::RngExt;

use super::Client;
use super::backups::{Vault, backed_up, last_revision_in};
use crate::record::{Micros, Revision, Span};

pub async fn follow(vault: Arc<Vault>) {
    let (mut client, Span { start, end }) = (vault.private_client(), backed_up());
    let series = vault.folder.join("series").display().to_string();
    let follow = ["backup", &series, "--follow", "--save-every=2s", "--start", &start, "--end", &end];
    loop {
        let mut command = vault.torc.command(&follow, &vault.ring_endpoints());
        let follower = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        client.rest(8000..16_000).await;
        if let Ok(mut follower) = follower {
            _ = follower.kill().await;
        }
        let _turn = vault.turn.lock().await;
        let result = restore_moments(&vault, &mut client, &series).await;
        vault.recorder.demand(&[55], "a following backup can be restored", result);
    }
}

/// The moments lie after the last full backup, since a gap may come before that.
async fn restore_moments(vault: &Vault, client: &mut Client, series: &str) -> Result<()> {
    let files = fs::read_dir(series).into_iter().flatten().flatten();
    let mut names = Vec::from_iter(files.filter_map(|file| file.file_name().into_string().ok()));
    names.sort();
    let Some(first) = names.iter().filter_map(|name| revision_of("full-", name)).max() else { return Ok(()) };
    names.retain(|name| revision_of("changes-", name) > Some(first));
    let Some(last) = names.last().and_then(|name| revision_of("changes-", name)) else { return Ok(()) };

    let revision = client.rng.random_range(first..=last);
    vault.restore(series, &["--until-revision", &revision.to_string()]).await?;
    vault.record(None, None, revision).await?;

    // The folder need not cover this time, so the restore may refuse. The time is rounded down to a second.
    let ago = Duration::from_secs(client.rng.random_range(4..20));
    let time = humantime::format_rfc3339_seconds(SystemTime::now() - ago).to_string();
    let until = vault.recorder.now().saturating_sub(ago.as_micros() as Micros);
    if let Ok(said) = vault.restore(series, &["--until", &time]).await {
        vault.record(None, Some(until), last_revision_in(&said).with_context(|| said.clone())?).await?;
    }

    if let [.., missing, _] = &names[..] {
        let (path, aside) = (Path::new(series).join(missing), vault.folder.join("aside"));
        fs::rename(&path, &aside)?;
        let said = vault.restore(series, &["--until-revision", &last.to_string()]).await;
        let latest = vault.restore(series, &[]).await;
        fs::rename(aside, path)?;
        let is_refused = said.is_err() && latest.is_err();
        vault.recorder.demand_that(
            &[82],
            "a restore that needs a missing file is refused",
            is_refused,
            (said.ok(), latest.ok()),
        );
    }
    Ok(())
}

/// The last revision in a file of this kind.
fn revision_of(kind: &str, name: &str) -> Option<Revision> {
    name.strip_prefix(kind)?.strip_suffix(".torc")?.rsplit('-').next()?.parse().ok()
}
