//! Patroni keeps a real PostgreSQL available on a ring. It rests on leases, transactions and a watch, all as JSON.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid, User};
use serde_json::json;
use tempfile::TempDir;

use crate::support::fleet::{Fleet, eventually, fresh_loopback_ip};
use crate::support::free_ports;

/// One Patroni, with the PostgreSQL that it runs.
struct Database {
    address: SocketAddr,
    patroni: Child,
    folder: TempDir,
}

impl Database {
    fn start(name: &str, ring: &Fleet) -> Self {
        let folder = TempDir::new().unwrap();
        let port = free_ports(2);
        let address = SocketAddr::from((fresh_loopback_ip(), port));
        let api = SocketAddr::new(address.ip(), port + 1);
        let programs = fs::read_dir("/usr/lib/postgresql").expect("has scripts/setup run?").flatten();
        let programs =
            programs.map(|version| version.path().join("bin")).find(|bin| bin.join("initdb").exists());
        let settings = json!({
            "scope": "wiki",
            "name": name,
            "restapi": { "listen": api, "connect_address": api },
            "etcd3": { "hosts": Vec::from_iter(ring.nodes.iter().map(|node| node.client)) },
            "bootstrap": {
                // The shortest times that every release of Patroni accepts.
                "dcs": { "ttl": 20, "loop_wait": 2, "retry_timeout": 9 },
                "initdb": ["no-sync", { "auth": "trust" }, { "locale": "C" }],
            },
            "postgresql": {
                "listen": address,
                "connect_address": address,
                "bin_dir": programs,
                "data_dir": folder.path().join("data"),
                "pgpass": folder.path().join("pgpass"),
                "pg_hba": ["host all all 127.0.0.0/8 trust", "host replication all 127.0.0.0/8 trust"],
                "authentication": { "superuser": { "username": "postgres" }, "replication": { "username": "postgres" } },
                "parameters": { "unix_socket_directories": "", "shared_buffers": "16MB" },
            },
        });
        fs::write(folder.path().join("patroni.yml"), settings.to_string()).unwrap();
        let log = File::create(folder.path().join("log")).unwrap();
        let mut command = Command::new("patroni");
        command.arg("patroni.yml").current_dir(&folder).env_clear().env("PATH", "/usr/bin:/bin");
        command.stdout(log.try_clone().unwrap()).stderr(log);
        give_up_root(&mut command, folder.path());
        Self { address, patroni: command.spawn().expect("has scripts/setup run?"), folder }
    }

    fn sql(&self, statement: &str) -> Result<String, String> {
        let url = format!("postgres://postgres@{}/postgres", self.address);
        let output =
            Command::new("psql").args(["--no-psqlrc", "-At", "-c", statement, &url]).output().unwrap();
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
        if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
    }

    async fn await_articles(&self, expected: &str) {
        eventually(async || match self.sql("select title from articles order by title")? {
            titles if titles == expected => Ok(()),
            titles => Err(format!("{} has the articles {titles:?}", self.address)),
        })
        .await;
    }

    /// Patroni gets no chance to give up its lease.
    fn crash(&mut self) {
        _ = self.patroni.kill();
        _ = self.patroni.wait();
        let pid_file = fs::read_to_string(self.folder.path().join("data/postmaster.pid")).unwrap_or_default();
        if let Some(postmaster) = pid_file.lines().next().and_then(|line| line.parse().ok()) {
            _ = kill(Pid::from_raw(postmaster), Signal::SIGQUIT);
        }
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.crash();
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.folder.path().join("log")).unwrap_or_default());
        }
    }
}

/// PostgreSQL refuses to run as root.
fn give_up_root(command: &mut Command, folder: &Path) {
    if Uid::effective().is_root() {
        let user = User::from_name("postgres").unwrap().expect("PostgreSQL's package makes this user");
        chown(folder, Some(user.uid.as_raw()), None).unwrap();
        command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
    }
}

#[tokio::test]
async fn patroni_fails_postgresql_over_when_the_primarys_lease_ends() {
    let mut ring = Fleet::found(5).await;
    let mut primary = Database::start("first", &ring);
    eventually(async || primary.sql("create table articles as select 'Bluestem' as title")).await;
    let standby = Database::start("second", &ring);
    standby.await_articles("Bluestem").await;

    ring.kill([0]).await;
    eventually(async || primary.sql("insert into articles values ('Dropseed')")).await;
    standby.await_articles("Bluestem\nDropseed").await;
    assert_eq!(standby.sql("select pg_is_in_recovery()").unwrap(), "t");

    primary.crash();
    eventually(async || standby.sql("insert into articles values ('Switchgrass')")).await;
    standby.await_articles("Bluestem\nDropseed\nSwitchgrass").await;
}
