//! Leases, locks and elections through `etcdctl`, which has Go's own mutex and election, and through `etcd-client`, which
//! calls the services.

use std::io::{BufRead, BufReader, Lines};
use std::net::SocketAddr;
use std::process::{Child, ChildStdout, Stdio};

use etcd_client::{
    Client, Error, LeaseTimeToLiveOptions, LockOptions, ProclaimOptions, PutOptions, ResignOptions,
};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::support::{Ring, etcdctl};

fn run(endpoint: SocketAddr, arguments: &[&str]) -> String {
    let output = etcdctl(endpoint).args(arguments).output().unwrap();
    assert!(output.status.success(), "etcdctl {arguments:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// An `etcdctl` that goes on running.
struct Running(Child, Lines<BufReader<ChildStdout>>);

impl Running {
    fn start(endpoint: SocketAddr, arguments: &[&str]) -> Self {
        let mut child = etcdctl(endpoint).args(arguments).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }

    fn next_line(&mut self) -> String {
        self.1.next().expect("etcdctl goes on").unwrap()
    }

    /// A leader is printed as its key and then its value.
    fn next_leader(&mut self) -> String {
        self.next_line();
        self.next_line()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn etcdctl_has_leases_locks_and_elections() {
    let ring = Ring::start(5);
    let nodes = &ring.endpoints;

    let granted = run(nodes[0], &["lease", "grant", "600"]);
    let lease = granted.split(' ').nth(1).unwrap();
    run(nodes[1], &["put", "session/alice", "", "--lease", lease]);
    assert!(run(nodes[2], &["lease", "keep-alive", "--once", lease]).contains("TTL(600)"));
    assert!(run(nodes[3], &["lease", "timetolive", "--keys", lease]).contains("[session/alice]"));
    assert!(run(nodes[4], &["lease", "list"]).contains(lease));
    run(nodes[0], &["lease", "revoke", lease]);
    assert_eq!(run(nodes[1], &["get", "session/alice"]), "");
    assert!(run(nodes[2], &["lease", "timetolive", lease]).contains("already expired"));

    // A holder that is killed keeps the lock until its lease expires.
    let mut holder = Running::start(nodes[0], &["lock", "--ttl", "2", "job"]);
    assert!(holder.next_line().starts_with("job/"));
    drop(holder);
    // Making a folder fails if another holder has not yet removed it.
    let folder = tempfile::tempdir().unwrap();
    let script =
        format!("cd {} && mkdir held && sleep 0.2 && rmdir held && echo alone", folder.path().display());
    let rivals = Vec::from_iter(
        nodes.iter().map(|&node| Running::start(node, &["lock", "job", "--", "sh", "-c", &script])),
    );
    for mut rival in rivals {
        assert_eq!(rival.next_line(), "alone");
        assert!(rival.0.wait().unwrap().success());
    }

    let mut first = Running::start(nodes[0], &["elect", "editor", "alice"]);
    assert_eq!(first.next_leader(), "alice");
    let mut listener = Running::start(nodes[1], &["elect", "--listen", "editor"]);
    assert_eq!(listener.next_leader(), "alice");
    let mut second = Running::start(nodes[2], &["elect", "editor", "bob"]);
    kill(Pid::from_raw(first.0.id().cast_signed()), Signal::SIGINT).unwrap();
    assert_eq!(second.next_leader(), "bob");
    assert_eq!(listener.next_leader(), "bob");
}

#[tokio::test]
async fn etcd_client_has_leases_locks_and_elections() -> Result<(), Error> {
    let ring = Ring::start(5);
    let mut client =
        Client::connect(Vec::from_iter(ring.endpoints.iter().map(ToString::to_string)), None).await?;

    let lease = client.lease_grant(600, None).await?.id();
    client.put("session/alice", "", Some(PutOptions::new().with_lease(lease))).await?;
    let (mut keeper, mut renewals) = client.lease_keep_alive(lease).await?;
    keeper.keep_alive().await?;
    assert_eq!(renewals.message().await?.unwrap().ttl(), 600);
    let standing = client.lease_time_to_live(lease, Some(LeaseTimeToLiveOptions::new().with_keys())).await?;
    assert_eq!(standing.keys(), [b"session/alice"]);
    assert_eq!(client.leases().await?.leases()[0].id(), lease);

    let lock = client.lock("job", Some(LockOptions::new().with_lease(lease))).await?;
    assert_eq!(lock.key(), format!("job/{lease:x}").as_bytes());
    client.unlock(lock.key()).await?;
    client.lock("job", None).await?;

    let leader = client.campaign("editor", "alice", lease).await?.take_leader().unwrap();
    let mut observer = client.observe("editor").await?;
    let mut next_leader =
        async || Ok::<_, Error>(observer.message().await?.unwrap().kv().unwrap().value().to_vec());
    assert_eq!(next_leader().await?, b"alice");
    let rivals_lease = client.lease_grant(600, None).await?.id();
    let mut rival = client.clone();
    let rival = tokio::spawn(async move { rival.campaign("editor", "bob", rivals_lease).await });
    let as_leader = Some(ProclaimOptions::new().with_leader(leader.clone()));
    client.proclaim("still alice", as_leader.clone()).await?;
    assert_eq!(next_leader().await?, b"still alice");
    assert!(!rival.is_finished());
    client.resign(Some(ResignOptions::new().with_leader(leader))).await?;
    rival.await.unwrap()?;
    assert_eq!(next_leader().await?, b"bob");
    assert_eq!(client.leader("editor").await?.kv().unwrap().value(), b"bob");
    assert!(client.proclaim("too late", as_leader).await.is_err());

    client.lease_revoke(lease).await?;
    assert_eq!(client.get("session/alice", None).await?.count(), 0);
    keeper.keep_alive().await?;
    assert_eq!(renewals.message().await?.unwrap().ttl(), 0);
    Ok(())
}

#[tokio::test]
async fn an_observer_is_given_revisions_at_which_each_leader_led() -> Result<(), Error> {
    let ring = Ring::start(5);
    let mut client = Client::connect([ring.endpoints[0].to_string()], None).await?;
    let (first, second) =
        (client.lease_grant(600, None).await?.id(), client.lease_grant(600, None).await?.id());
    let leader = client.campaign("editor", "alice", first).await?.take_leader().unwrap();
    client.put(format!("editor/{second:x}"), "bob", Some(PutOptions::new().with_lease(second))).await?;
    let mut observer = client.observe("editor").await?;
    observer.message().await?;
    let resigned = client.resign(Some(ResignOptions::new().with_leader(leader))).await?;
    let next = observer.message().await?.unwrap();
    assert_eq!(next.kv().unwrap().value(), b"bob");
    assert!(next.header().unwrap().revision() >= resigned.header().unwrap().revision());
    Ok(())
}
