//! A third ring speaks TLS, and is tried with good, weak, foreign and revoked certificates through torc's own commands.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use torc_cluster::Node;

use super::backups::{PATIENCE, Vault};
use super::command::finish;
use super::restores::fill;
use crate::record::Promise;

const FIRST_NUMBER: u16 = 61_000;
const PAUSE: Duration = Duration::from_millis(500);

struct Trial(Arc<Vault>);

pub async fn try_all(vault: Arc<Vault>) {
    let result = Trial(vault.clone()).run().await;
    vault.recorder.demand(&[61], "a ring with TLS serves those who have the right", result);
}

impl Trial {
    /// Runs a command in the run's folder, with the certificate of this name if there is one.
    async fn torc(&self, name: &str, line: &str, nodes: &[SocketAddr]) -> Result<String> {
        let mut command = self.0.torc.command(&Vec::from_iter(line.split(' ')), nodes);
        if !name.is_empty() {
            command.args([
                "--cacert=ca.crt".to_owned(),
                format!("--cert={name}.crt"),
                format!("--key={name}.key"),
            ]);
        }
        finish(command.current_dir(&self.0.folder)).await
    }

    async fn refuse(&self, promise: Promise, name: &str, line: &str, nodes: &[SocketAddr]) {
        let said = self.torc(name, line, nodes).await;
        self.0.recorder.demand_that(&[promise], &format!("{name:?} may not {line}"), said.is_err(), said);
    }

    async fn found(&self) -> Result<Vec<Node>> {
        let Vault { folder, torc, .. } = &*self.0;
        let mut nodes =
            Vec::from_iter((0..3).map(|site| Node::new(FIRST_NUMBER + site, site.into(), folder)));
        let lines = [
            "create --dir other",
            "certify stranger --role admin --dir other --out foreign",
            "create",
            &format!("invite n0 n1 n2 --site any --join {}", nodes[0].peer),
            "certify writer --role read-write",
            "certify reader --role read-only",
            "certify bot --role read-write --prefix t/0",
        ];
        for line in lines {
            self.torc("", &format!("authority {line}"), &[]).await?;
        }
        for (number, node) in nodes.iter_mut().enumerate() {
            let invitation = format!("--invitation={}/n{number}.invitation", folder.display());
            let options = [invitation, "--replicas=3".into()];
            if number == 0 {
                node.found(&torc.0, &options)?;
            }
            node.start(&torc.0, &options)?;
        }
        Ok(nodes)
    }

    async fn run(&self) -> Result<()> {
        let nodes = self.found().await?;
        let ring = &Vec::from_iter(nodes.iter().map(|node| node.client));
        let contents = fill(&self.0, "t/").await?;
        self.torc("", "backup plain.backup --prefix t/", &self.0.endpoints()).await?;
        let deadline = Instant::now() + PATIENCE;
        while let Err(error) = self.torc("writer", "restore plain.backup --missing-only", ring).await {
            ensure!(Instant::now() < deadline, error);
            sleep(PAUSE).await;
        }

        let delete = "delete-range --prefix t/ --yes";
        self.refuse(60, "", delete, ring).await;
        self.refuse(60, "foreign/stranger", delete, ring).await;
        self.refuse(61, "reader", delete, ring).await;
        self.refuse(61, "", "backup donor.backup --cert n1.invitation", ring).await;
        self.refuse(62, "bot", delete, ring).await;
        self.refuse(62, "bot", "backup bot.backup --prefix t/", ring).await;
        self.torc("bot", "backup own.backup --prefix t/0", ring).await?;

        self.torc("reader", "backup tls.backup", ring).await?;
        let said = self
            .torc("", "restore tls.backup --prefix t/ --overwrite --dry-run", &self.0.endpoints())
            .await?;
        let is_same =
            said.contains(&format!("Would skip {} keys", contents.len())) && !said.contains("Would add");
        self.0.recorder.demand_that(&[53, 62], "a backup over TLS has all the keys", is_same, said);
        self.refuse(90, "reader", "backup tls.backup", ring).await;

        self.torc("", "authority revoke reader", &ring[..1]).await?;
        sleep(4 * PAUSE).await;
        self.refuse(63, "reader", "backup revoked.backup", &ring[1..]).await;
        Ok(())
    }
}
