//! `torc import --from --follow`, from an etcd whose clients go on writing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::future::pending;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use etcd_client::{Client, DeleteOptions, GetOptions, LeaseGrantOptions, PutOptions};
use nix::sys::signal::Signal;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;
use torc_cluster::{Process, Sandbox, child_command};

use crate::copy::taps::ring_behind;
use crate::copy::{bank, contents};
use crate::support::cuts::{cut, heal};
use crate::support::fleet::{Fleet, eventually};
use crate::support::{Etcd, etcdctl, free_ports, said_by, torc};

pub struct Follower {
    process: Process,
    log: PathBuf,
}

impl Follower {
    /// Returns once it has made its copy.
    pub async fn start(import: &mut Command, folder: &Path) -> Self {
        let follower = Self::spawn(import, folder);
        follower.await_words("Following etcd's changes.").await;
        follower
    }

    fn spawn(import: &mut Command, folder: &Path) -> Self {
        let log = folder.join(format!("import-{}.log", rand::random::<u32>()));
        Self { process: Process::spawn(import.current_dir(folder), &log).unwrap(), log }
    }

    fn said(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    async fn await_words(&self, words: &str) {
        eventually(async || self.said().contains(words).then_some(()).ok_or_else(|| self.said())).await
    }

    pub async fn end(&mut self, signal: Signal) -> Result<String, String> {
        self.process.signal(signal).unwrap();
        let status = eventually(async || self.process.try_wait().unwrap().ok_or_else(|| self.said())).await;
        if status.success() { Ok(self.said()) } else { Err(self.said()) }
    }
}

fn import(etcd: &Etcd, fleet: &Fleet, flags: &str) -> Command {
    let mut import = torc();
    import.args([
        "import",
        &format!("--from={}", etcd.endpoint),
        &format!("--endpoint={}", fleet.endpoint()),
    ]);
    import.args(flags.split_whitespace()).current_dir(fleet.folder());
    import
}

async fn connect(endpoint: SocketAddr) -> Client {
    Client::connect([endpoint.to_string()], None).await.unwrap()
}

/// Each key with its value and its lease.
async fn entries(endpoint: SocketAddr) -> BTreeMap<String, (String, i64)> {
    let mut client = connect(endpoint).await.kv_client().max_decoding_message_size(usize::MAX);
    let all = Some(GetOptions::new().with_all_keys());
    let answer = eventually(async || client.get("", all.clone()).await.map_err(|it| it.to_string())).await;
    let entry = |kv: &etcd_client::KeyValue| {
        (kv.key_str().unwrap().into(), (kv.value_str().unwrap().into(), kv.lease()))
    };
    answer.kvs().iter().map(entry).collect()
}

async fn grant(client: &mut Client, id: i64, ttl: i64) {
    client.lease_grant(ttl, Some(LeaseGrantOptions::new().with_id(id))).await.unwrap();
}

async fn put(client: &mut Client, key: &str, value: &str, lease: i64) {
    client.put(key, value, Some(PutOptions::new().with_lease(lease))).await.unwrap();
}

/// A short lease that its holder renews.
async fn hold(client: &mut Client, id: i64) {
    grant(client, id, 3).await;
    let (mut keeper, mut answers) = client.lease_keep_alive(id).await.unwrap();
    tokio::spawn(async move {
        while keeper.keep_alive().await.is_ok() && answers.message().await.is_ok() {
            sleep(Duration::from_millis(200)).await;
        }
    });
}

/// Puts and deletes a few keys, and moves them between leases, some of which it revokes.
async fn keep_churning(endpoint: SocketAddr, worker: i64) {
    let mut client = connect(endpoint).await;
    for lease in worker << 32.. {
        grant(&mut client, lease, 3600).await;
        for _ in 0..20 {
            let key = format!("k/{}", rand::random_range(0..300));
            match rand::random_range(0..4) {
                0 => _ = client.delete(key, None).await.unwrap(),
                kind => {
                    put(&mut client, &key, &rand::random_range(0..3).to_string(), lease * (kind % 2)).await
                }
            }
            sleep(Duration::from_millis(5)).await;
        }
        if rand::random() {
            client.lease_revoke(lease).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_ring_ends_up_with_etcds_keys_and_leases_although_nodes_die() {
    let (etcd, mut fleet) = (Etcd::start(), Fleet::found(7).await);
    let mut client = connect(etcd.endpoint).await;
    let (lock, session, revoked) = (1, 2, 3);
    hold(&mut client, lock).await;
    put(&mut client, "lock", "mine", lock).await;
    grant(&mut client, revoked, 3600).await;
    put(&mut client, "lost lock", "mine", revoked).await;
    let mut writers =
        tokio::task::JoinSet::from_iter((1..5).map(|worker| keep_churning(etcd.endpoint, worker)));
    sleep(Duration::from_secs(1)).await;

    let mut follower = Follower::start(&mut import(&etcd, &fleet, "--follow"), fleet.folder()).await;
    for member in fleet.await_members().await.into_iter().take(2) {
        fleet.kill([member]).await;
        sleep(Duration::from_secs(3)).await;
    }
    follower.await_words("behind etcd").await;
    grant(&mut client, session, 600).await;
    client.lease_revoke(revoked).await.unwrap();
    assert!(writers.try_join_next().is_none());
    writers.shutdown().await;
    put(&mut client, "last", "word", 0).await;
    follower.end(Signal::SIGTERM).await.unwrap();

    let mut ring = connect(fleet.endpoint()).await;
    let mut expected = entries(etcd.endpoint).await;
    assert_eq!(entries(fleet.endpoint()).await, expected);
    assert_eq!(ring.lease_time_to_live(session, None).await.unwrap().granted_ttl(), 600);
    assert_eq!(ring.lease_time_to_live(revoked, None).await.unwrap().ttl(), -1);
    // Its holder has not moved.
    expected.remove("lock").unwrap();
    eventually(async || {
        (entries(fleet.endpoint()).await == expected).then_some(()).ok_or("the lock stays".into())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_that_was_paused_or_killed_makes_good_what_it_has_missed() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let mut client = connect(etcd.endpoint).await;
    hold(&mut client, 1).await;
    for (key, lease) in [("a/lock", 1), ("a/old", 0), ("a/older", 0), ("b/unwanted", 0)] {
        put(&mut client, key, "", lease).await;
    }
    put(&mut connect(fleet.endpoint()).await, "c/the ring's own", "", 0).await;
    let keys = async || Vec::from_iter(entries(fleet.endpoint()).await.into_keys());
    let await_keys = async |expected: &[&str]| {
        eventually(async || {
            Some(keys().await).filter(|it| it != expected).map_or(Ok(()), |it| Err(format!("{it:?}")))
        })
        .await
    };

    let mut follower =
        Follower::start(&mut import(&etcd, &fleet, "--follow --prefix a/"), fleet.folder()).await;
    follower.process.signal(Signal::SIGSTOP).unwrap();
    await_keys(&["a/old", "a/older", "c/the ring's own"]).await;
    follower.process.signal(Signal::SIGCONT).unwrap();
    follower.await_words("Following etcd's changes again").await;
    await_keys(&["a/lock", "a/old", "a/older", "c/the ring's own"]).await;

    follower.end(Signal::SIGKILL).await.unwrap_err();
    client.delete("a/older", None).await.unwrap();
    for (flags, refusal) in [("", "the ring is not empty"), ("--overwrite", "not confirmed")] {
        let said = said_by(&mut import(&etcd, &fleet, &format!("--follow --prefix a/ {flags}"))).unwrap_err();
        assert!(said.contains(refusal), "{said}");
    }
    let mut again = import(&etcd, &fleet, "--follow --prefix a/ --overwrite --yes");
    let mut follower = Follower::start(&mut again, fleet.folder()).await;
    put(&mut client, "a/new", "", 0).await;
    put(&mut client, "b/last", "", 0).await;
    follower.end(Signal::SIGINT).await.unwrap();
    assert_eq!(keys().await, ["a/lock", "a/new", "a/old", "c/the ring's own"]);
}

#[tokio::test]
async fn changes_that_etcd_has_compacted_unread_are_found_by_comparing() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let mut client = connect(etcd.endpoint).await;
    put(&mut client, "doomed", "", 0).await;
    let mut follower = Follower::start(&mut import(&etcd, &fleet, "--follow"), fleet.folder()).await;
    follower.process.signal(Signal::SIGSTOP).unwrap();
    // More than etcd queues for a watcher that does not read.
    for number in 0..1500 {
        put(&mut client, "large", &format!("{number:32000}"), 0).await;
    }
    client.delete("doomed", None).await.unwrap();
    let revision = client.put("last", "", None).await.unwrap().header().unwrap().revision();
    client.compact(revision, None).await.unwrap();
    follower.process.signal(Signal::SIGCONT).unwrap();
    follower.await_words("etcd has compacted changes").await;
    follower.await_words("Following etcd's changes again").await;
    follower.end(Signal::SIGINT).await.unwrap();
    assert!(entries(fleet.endpoint()).await == entries(etcd.endpoint).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn it_does_not_call_the_move_done_while_etcds_clients_write() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    bank::open(etcd.endpoint).await;
    let writer = tokio::spawn(bank::keep_transferring(etcd.endpoint));
    let mut follower = Follower::start(&mut import(&etcd, &fleet, "--follow"), fleet.folder()).await;
    let said = follower.end(Signal::SIGINT).await.unwrap_err();
    assert!(said.contains("etcd's clients are still writing") && said.contains("move no client"), "{said}");
    writer.abort();
    bank::assert_balanced(&contents(fleet.endpoint(), 0).await);
}

#[tokio::test]
async fn it_logs_in_and_does_so_again_when_its_token_is_void() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let admin =
        |line: &str| said_by(etcdctl(etcd.endpoint).arg("--user=root:secret").args(line.split(' '))).unwrap();
    let log_in = |user| format!("--from-user {user} --from-password-file password");
    fs::write(fleet.folder().join("password"), "secret\n").unwrap();
    admin("put app/first 1");
    // Logins are still off.
    said_by(&mut import(&etcd, &fleet, &format!("--prefix none/ {}", log_in("root")))).unwrap();
    for line in [
        "user add root:secret",
        "user add stranger:other",
        "user add app:secret",
        "role add app",
        "role grant-permission app read app/ --prefix",
        "user grant-role app app",
        "auth enable",
    ] {
        admin(line);
    }
    for (flags, refusal) in [
        (String::new(), "give --from-user"),
        (log_in("stranger"), "invalid user ID or password"),
        (log_in("app") + " --prefix app/ --follow", "needs the right to read all keys"),
    ] {
        let said = said_by(&mut import(&etcd, &fleet, &flags)).unwrap_err();
        assert!(said.contains(refusal), "{flags}: {said}");
    }
    assert!(entries(fleet.endpoint()).await.is_empty());

    let mut follower =
        Follower::start(&mut import(&etcd, &fleet, &(log_in("root") + " --follow")), fleet.folder()).await;
    // That voids all tokens.
    admin("auth disable");
    admin("auth enable");
    admin("put app/second 2");
    follower.end(Signal::SIGINT).await.unwrap();
    assert!(entries(fleet.endpoint()).await.keys().eq(["app/first", "app/second"]));
}

#[tokio::test]
async fn a_lock_keeps_its_holder_and_the_order_of_its_waiters() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let mut client = connect(etcd.endpoint).await;
    let mut queue_up = async |leases: &[i64]| {
        for &lease in leases {
            grant(&mut client, lease, 3600).await;
            put(&mut client, &format!("lock/{lease:x}"), "", lease).await;
        }
    };
    queue_up(&[0xf, 0xe, 0xa, 0xd]).await;
    let mut follower = Follower::start(&mut import(&etcd, &fleet, "--follow"), fleet.folder()).await;
    queue_up(&[0xc, 0xb]).await;
    client.lease_revoke(0xf).await.unwrap();
    // One queues up anew, and the holder only changes its value.
    client.delete("lock/a", None).await.unwrap();
    put(&mut client, "lock/a", "", 0xa).await;
    put(&mut client, "lock/e", "proclaimed", 0xe).await;
    follower.end(Signal::SIGINT).await.unwrap();

    let mut ring = connect(fleet.endpoint()).await;
    let answer = ring.get("lock/", Some(GetOptions::new().with_prefix())).await.unwrap();
    let by_age = BTreeMap::from_iter(answer.kvs().iter().map(|kv| (kv.create_revision(), kv.lease())));
    assert_eq!(Vec::from_iter(by_age.into_values()), [0xe, 0xd, 0xc, 0xb, 0xa]);
}

#[tokio::test]
async fn a_second_run_ends_the_first_ones_leases_with_etcds_but_spares_one_with_other_keys() {
    for (flags, expected) in [("", [0, 0, 900, 700, 0]), ("--prefix a/", [0, 0, 900, 700, 600])] {
        let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
        let (mut client, mut ring) = (connect(etcd.endpoint).await, connect(fleet.endpoint()).await);
        for lease in 1..=5 {
            grant(&mut client, lease, 600).await;
            put(&mut client, &format!("a/{lease}/"), "", lease).await;
        }
        let follow = format!("--follow --overwrite --yes {flags}");
        let mut first = Follower::start(&mut import(&etcd, &fleet, &follow), fleet.folder()).await;
        first.end(Signal::SIGKILL).await.unwrap_err();
        put(&mut ring, "b/other", "", 5).await;
        let mut end = async |lease, again_with| {
            client.lease_revoke(lease).await.unwrap();
            if let Some(ttl) = again_with {
                grant(&mut client, lease, ttl).await;
                put(&mut client, &format!("a/{lease}/"), "", lease).await;
            }
        };
        for (lease, again_with) in [(1, None), (3, Some(900)), (5, None)] {
            end(lease, again_with).await;
        }
        let mut second = Follower::start(&mut import(&etcd, &fleet, &follow), fleet.folder()).await;
        end(2, None).await;
        // This is noticed only after the signal, and has all keys compared again.
        end(4, Some(700)).await;
        second.end(Signal::SIGINT).await.unwrap();

        for (lease, ttl) in (1..).zip(expected) {
            assert_eq!(
                ring.lease_time_to_live(lease, None).await.unwrap().granted_ttl(),
                ttl,
                "{flags} {lease}"
            );
        }
        let mut moved = entries(fleet.endpoint()).await;
        assert_eq!(moved.remove("b/other").is_some(), !flags.is_empty());
        assert_eq!(moved, entries(etcd.endpoint).await);
    }
}

#[tokio::test]
async fn a_killed_import_of_a_prefix_leaves_no_lease_that_etcd_has_revoked() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let mut client = connect(etcd.endpoint).await;
    grant(&mut client, 1, 3600).await;
    put(&mut client, "a/lock", "", 1).await;
    let follow = || import(&etcd, &fleet, "--follow --prefix a/ --overwrite --yes");
    let mut first = Follower::start(&mut follow(), fleet.folder()).await;
    client.delete("a/lock", None).await.unwrap();
    eventually(async || {
        entries(fleet.endpoint()).await.is_empty().then_some(()).ok_or("the key stays".into())
    })
    .await;
    first.end(Signal::SIGKILL).await.unwrap_err();
    client.lease_revoke(1).await.unwrap();
    Follower::start(&mut follow(), fleet.folder()).await.end(Signal::SIGINT).await.unwrap();
    let lease = connect(fleet.endpoint()).await.lease_time_to_live(1, None).await.unwrap();
    assert_eq!(lease.ttl(), -1, "the ring still has the lease");
}

/// A command that is killed leaves the lease of its own requests for two seconds. Copies and markers last far longer.
async fn leases(client: &mut Client) -> BTreeSet<i64> {
    eventually(async || {
        let ids = BTreeSet::from_iter(client.leases().await.unwrap().leases().iter().map(|lease| lease.id()));
        for &id in &ids {
            if client.lease_time_to_live(id, None).await.unwrap().granted_ttl() < 60 {
                return Err(format!("the lease {id} stays"));
            }
        }
        Ok(ids)
    })
    .await
}

#[tokio::test]
async fn any_second_run_tells_the_first_ones_leases_without_keys_from_the_rings_own() {
    const OWN: i64 = 9;
    for (keys, flags, expected) in [
        ("--prefix a/", "--overwrite --yes", &[3, OWN][..]),
        ("--prefix a/", "", &[3, OWN]),
        ("--prefix a/", "--skip-leased", &[OWN]),
        ("", "", &[3, OWN]),
        ("", "--overwrite --yes", &[3]),
    ] {
        let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
        let (mut client, mut ring) = (connect(etcd.endpoint).await, connect(fleet.endpoint()).await);
        let follow = |flags| import(&etcd, &fleet, &format!("--follow {keys} {flags}"));
        for lease in 1..=3 {
            grant(&mut client, lease, 3600).await;
            put(&mut client, &format!("a/{lease}/"), "", lease).await;
        }
        let mut first = Follower::start(&mut follow(""), fleet.folder()).await;
        grant(&mut ring, OWN, 3600).await;
        client.delete("a/", Some(DeleteOptions::new().with_prefix())).await.unwrap();
        eventually(async || {
            entries(fleet.endpoint()).await.is_empty().then_some(()).ok_or("the keys stay".into())
        })
        .await;
        first.end(Signal::SIGKILL).await.unwrap_err();
        client.lease_revoke(1).await.unwrap();
        let mut second = Follower::start(&mut follow(flags), fleet.folder()).await;
        client.lease_revoke(2).await.unwrap();
        second.end(Signal::SIGINT).await.unwrap();
        assert_eq!(Vec::from_iter(leases(&mut ring).await), expected, "{keys} {flags}");
    }
}

#[tokio::test]
async fn an_import_spares_the_leases_of_one_that_has_finished_or_is_of_other_keys() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let (mut client, mut ring) = (connect(etcd.endpoint).await, connect(fleet.endpoint()).await);
    for (key, lease) in [("a/lock", 1), ("b/lock", 2)] {
        grant(&mut client, lease, 3600).await;
        put(&mut client, key, "", lease).await;
    }
    said_by(&mut import(&etcd, &fleet, "--prefix a/")).unwrap();
    assert_eq!(leases(&mut ring).await, [1].into());
    let mut other = Follower::start(&mut import(&etcd, &fleet, "--follow --prefix b/"), fleet.folder()).await;
    other.end(Signal::SIGKILL).await.unwrap_err();
    for (key, lease) in [("a/lock", 1), ("b/lock", 2)] {
        ring.delete(key, None).await.unwrap();
        client.lease_revoke(lease).await.unwrap();
    }
    said_by(&mut import(&etcd, &fleet, "--prefix a/ --overwrite --yes")).unwrap();
    assert!(leases(&mut ring).await.is_superset(&[1, 2].into()));
    said_by(&mut import(&etcd, &fleet, "--prefix b/")).unwrap();
    assert_eq!(leases(&mut ring).await, [1].into());
}

/// So many megabytes that a copy of the prefix takes some seconds at the lowest pace.
async fn add_ballast(client: &mut Client, prefix: &str) {
    for number in 0..60 {
        put(client, &format!("{prefix}0/{number}"), &format!("{number:60000}").repeat(2), 0).await;
    }
}

#[tokio::test]
async fn a_revoked_lease_that_two_killed_imports_share_is_revoked_when_they_are_repeated_together() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let (mut client, mut ring) = (connect(etcd.endpoint).await, connect(fleet.endpoint()).await);
    let follow = |prefix| {
        import(&etcd, &fleet, &format!("--follow --prefix {prefix} --overwrite --yes --mib-per-second 1"))
    };
    grant(&mut client, 1, 3600).await;
    for prefix in ["a/", "b/"] {
        put(&mut client, &format!("{prefix}lock"), "", 1).await;
        Follower::start(&mut follow(prefix), fleet.folder()).await.end(Signal::SIGKILL).await.unwrap_err();
        add_ballast(&mut client, prefix).await;
    }
    client.lease_revoke(1).await.unwrap();

    let mut repeats = ["a/", "b/"].map(|prefix| Follower::spawn(&mut follow(prefix), fleet.folder()));
    for repeat in &mut repeats {
        repeat.await_words("Following etcd's changes.").await;
        repeat.end(Signal::SIGINT).await.unwrap();
    }
    assert!(leases(&mut ring).await.is_empty(), "the revoked lease stays");
}

#[tokio::test]
async fn a_copy_of_a_lease_that_a_killed_run_has_granted_late_is_revoked() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let (mut client, mut ring) = (connect(etcd.endpoint).await, connect(fleet.endpoint()).await);
    grant(&mut client, 1, 3600).await;
    put(&mut client, "a/lock", "", 1).await;
    let follow = || import(&etcd, &fleet, "--follow --prefix a/ --overwrite --yes");
    Follower::start(&mut follow(), fleet.folder()).await.end(Signal::SIGKILL).await.unwrap_err();
    client.lease_revoke(1).await.unwrap();
    // That leaves the marker, as if the copy's grant were still on its way.
    ring.lease_revoke(1).await.unwrap();
    let mut second = Follower::start(&mut follow(), fleet.folder()).await;
    grant(&mut ring, 1, 3600).await;
    second.end(Signal::SIGINT).await.unwrap();
    assert!(leases(&mut ring).await.is_empty(), "the revoked lease stays");
}

#[tokio::test]
async fn a_key_that_has_left_its_lease_before_that_ended_is_copied_with_its_new_one() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let mut client = connect(etcd.endpoint).await;
    add_ballast(&mut client, "").await;
    for lease in [1, 2] {
        grant(&mut client, lease, 3600).await;
    }
    for key in ["ended", "freed", "moved", "reborn"] {
        put(&mut client, key, "old", 1).await;
    }
    let mut copy = Follower::spawn(&mut import(&etcd, &fleet, "--mib-per-second 1"), fleet.folder());
    copy.await_words("Copying etcd as of").await;
    copy.process.signal(Signal::SIGSTOP).unwrap();
    put(&mut client, "freed", "new", 0).await;
    put(&mut client, "moved", "new", 2).await;
    client.lease_revoke(1).await.unwrap();
    put(&mut client, "reborn", "new", 2).await;
    let said = copy.end(Signal::SIGCONT).await.unwrap();
    assert!(said.contains("Left out 2 keys"), "{said}");
    let copied = Vec::from_iter(entries(fleet.endpoint()).await.split_off("a"));
    assert_eq!(copied, [("freed".into(), ("old".into(), 0)), ("moved".into(), ("old".into(), 2))]);
}

/// Returns once the import has been stopped in its copy of the ballast, which comes after that of smaller keys.
async fn stop_amid_ballast(etcd: &Etcd, fleet: &Fleet, flags: &str) -> Follower {
    let mut ring = connect(fleet.endpoint()).await;
    let copy =
        Follower::spawn(&mut import(etcd, fleet, &format!("--mib-per-second 1 {flags}")), fleet.folder());
    eventually(async || {
        let found = ring.get("z0/", Some(GetOptions::new().with_prefix().with_count_only())).await;
        found.is_ok_and(|it| it.count() > 0).then_some(()).ok_or_else(|| copy.said())
    })
    .await;
    copy.process.signal(Signal::SIGSTOP).unwrap();
    copy
}

#[tokio::test]
async fn keys_that_change_their_leases_in_a_folder_called_read_are_no_lock() {
    for flags in ["", "--follow"] {
        let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
        let mut client = connect(etcd.endpoint).await;
        add_ballast(&mut client, "z").await;
        for (key, lease) in [("db/read/older", 1), ("db/read/newer", 2)] {
            grant(&mut client, lease, 3600).await;
            put(&mut client, key, "", lease).await;
        }
        let mut copy = stop_amid_ballast(&etcd, &fleet, flags).await;
        put(&mut client, "db/read/older", "", 2).await;
        client.lease_revoke(1).await.unwrap();
        if flags.is_empty() {
            copy.end(Signal::SIGCONT).await.unwrap();
        } else {
            copy.process.signal(Signal::SIGCONT).unwrap();
            copy.await_words("Following etcd's changes.").await;
            copy.end(Signal::SIGINT).await.unwrap();
        }
        assert!(entries(fleet.endpoint()).await == entries(etcd.endpoint).await, "the keys differ");
    }
}

#[tokio::test]
async fn a_client_of_the_ring_may_delete_a_key_while_missing_ones_are_added() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let (mut client, mut ring) = (connect(etcd.endpoint).await, connect(fleet.endpoint()).await);
    add_ballast(&mut client, "z").await;
    put(&mut client, "job", "", 0).await;
    put(&mut ring, "job", "", 0).await;
    let mut copy = stop_amid_ballast(&etcd, &fleet, "--missing-only").await;
    ring.delete("job", None).await.unwrap();
    let said = copy.end(Signal::SIGCONT).await.unwrap();
    assert!(said.contains("lacks 1 key that its own clients have deleted"), "{said}");
    assert!(!entries(fleet.endpoint()).await.contains_key("job"));
}

#[tokio::test]
async fn a_resumed_import_fails_if_a_key_goes_with_a_lease_that_the_first_run_has_left() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let (mut client, mut ring) = (connect(etcd.endpoint).await, connect(fleet.endpoint()).await);
    grant(&mut client, 1, 3600).await;
    put(&mut client, "freed", "", 1).await;
    let mut first = Follower::start(&mut import(&etcd, &fleet, "--follow"), fleet.folder()).await;
    first.end(Signal::SIGKILL).await.unwrap_err();
    put(&mut client, "freed", "", 0).await;
    add_ballast(&mut client, "z").await;
    let mut second = stop_amid_ballast(&etcd, &fleet, "--resume").await;
    // As if the copy had expired.
    ring.lease_revoke(1).await.unwrap();
    let said = second.end(Signal::SIGCONT).await.unwrap_err();
    assert!(said.contains("the ring lacks the key") && said.contains("never with --overwrite"), "{said}");

    said_by(&mut import(&etcd, &fleet, "--resume")).unwrap();
    assert!(entries(fleet.endpoint()).await == entries(etcd.endpoint).await, "the keys differ");
}

#[tokio::test]
async fn it_fails_if_the_ring_is_not_like_etcd_in_the_end() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let (mut client, mut ring) = (connect(etcd.endpoint).await, connect(fleet.endpoint()).await);
    grant(&mut client, 1, 3600).await;
    put(&mut client, "key", "value", 1).await;
    for (key, entry, complaint) in [
        ("key", None, "the ring lacks the key"),
        ("key", Some(("other", 1)), "has another value"),
        ("key", Some(("value", 0)), "has another lease"),
    ] {
        let mut follow = import(&etcd, &fleet, "--follow --overwrite --yes");
        let mut follower = Follower::start(&mut follow, fleet.folder()).await;
        match entry {
            Some((value, lease)) => put(&mut ring, key, value, lease).await,
            None => _ = ring.delete(key, None).await.unwrap(),
        }
        let said = follower.end(Signal::SIGINT).await.unwrap_err();
        assert!(said.contains(complaint) && said.contains("move no client"), "{said}");
    }

    let mut follower =
        Follower::start(&mut import(&etcd, &fleet, "--follow --overwrite --yes"), fleet.folder()).await;
    put(&mut ring, "health check", "", 0).await;
    let said = follower.end(Signal::SIGINT).await.unwrap();
    assert!(said.contains("also has 1 key that its own clients"), "{said}");
}

#[tokio::test]
async fn it_fails_if_etcd_is_restored_from_a_snapshot_meanwhile() {
    // With more writes than were lost, etcd's revision does not give it away.
    for (writes, complaint) in [(1, "etcd has gone back"), (9, "which etcd lacks")] {
        let (folder, fleet) = (tempfile::tempdir().unwrap(), Fleet::found(5).await);
        let (endpoint, peer) = (free_ports(2), |port: u16| format!("http://127.0.0.1:{}", port + 1));
        let (peer, endpoint) = (peer(endpoint), SocketAddr::from(([127, 0, 0, 1], endpoint)));
        let member = |data: &str| {
            [
                format!("--data-dir={data}"),
                format!("--initial-advertise-peer-urls={peer}"),
                format!("--initial-cluster=default={peer}"),
            ]
        };
        let in_folder = |command: &mut Command| said_by(command.current_dir(folder.path()));
        let serve = async |data: &str| {
            let mut etcd = child_command(&[], "etcd");
            etcd.current_dir(folder.path()).args(member(data)).arg(format!("--listen-peer-urls={peer}"));
            etcd.args(["listen", "advertise"].map(|verb| format!("--{verb}-client-urls=http://{endpoint}")));
            let etcd = Process::spawn(&mut etcd, &folder.path().join(format!("{data}.log"))).unwrap();
            eventually(async || in_folder(etcdctl(endpoint).args(["endpoint", "health"]))).await;
            etcd
        };
        let write = |key: String| in_folder(etcdctl(endpoint).args(["put", &key, "value"])).unwrap();

        let mut original = serve("original").await;
        let mut follow = torc();
        follow.args([
            "import",
            "--follow",
            &format!("--from={endpoint}"),
            &format!("--endpoint={}", fleet.endpoint()),
        ]);
        let mut follower = Follower::start(&mut follow, fleet.folder()).await;
        write("kept".into());
        in_folder(etcdctl(endpoint).args(["snapshot", "save", "snapshot"])).unwrap();
        (0..5).for_each(|number| _ = write(format!("lost/{number}")));
        eventually(async || {
            (entries(fleet.endpoint()).await.len() == 6).then_some(()).ok_or(follower.said())
        })
        .await;

        follower.process.signal(Signal::SIGSTOP).unwrap();
        original.signal(Signal::SIGKILL).unwrap();
        eventually(async || original.try_wait().unwrap().ok_or("etcd still runs".into())).await;
        in_folder(etcdctl(endpoint).args(["snapshot", "restore", "snapshot"]).args(member("restored")))
            .unwrap();
        let _restored = serve("restored").await;
        (0..writes).for_each(|_| _ = write("kept".into()));
        follower.process.signal(Signal::SIGINT).unwrap();
        let said = follower.end(Signal::SIGCONT).await.unwrap_err();
        assert!(said.contains(complaint), "{said}");
    }
}

#[tokio::test]
async fn a_resumed_import_fails_rather_than_put_a_holder_behind_its_waiter() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let (mut client, mut ring) = (connect(etcd.endpoint).await, connect(fleet.endpoint()).await);
    for (key, lease) in [("dir/file/2", 2), ("dir/1", 1)] {
        grant(&mut client, lease, 3600).await;
        put(&mut client, key, "", lease).await;
    }
    let mut first = Follower::start(&mut import(&etcd, &fleet, "--follow"), fleet.folder()).await;
    first.end(Signal::SIGKILL).await.unwrap_err();
    // As if the copy of the holder's lease had expired.
    ring.lease_revoke(2).await.unwrap();
    let said = said_by(&mut import(&etcd, &fleet, "--resume")).unwrap_err();
    assert!(said.contains("further ahead in the queue") && said.contains("--overwrite"), "{said}");

    said_by(&mut import(&etcd, &fleet, "--overwrite --yes")).unwrap();
    let answer = ring.get("dir/", Some(GetOptions::new().with_prefix())).await.unwrap();
    let [waiter, holder] = answer.kvs() else { panic!("{answer:?}") };
    assert!(holder.create_revision() < waiter.create_revision(), "{answer:?}");
}

#[tokio::test]
async fn a_run_that_only_adds_keys_revokes_only_the_first_ones_leases_that_have_none() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found(5).await);
    let (mut client, mut ring) = (connect(etcd.endpoint).await, connect(fleet.endpoint()).await);
    for lease in [1, 2] {
        grant(&mut client, lease, 3600).await;
        put(&mut client, &format!("a/{lease}/"), "", lease).await;
    }
    let mut first = Follower::start(&mut import(&etcd, &fleet, "--follow --prefix a/"), fleet.folder()).await;
    first.end(Signal::SIGKILL).await.unwrap_err();
    ring.delete("a/1/", None).await.unwrap();
    for lease in [1, 2] {
        client.lease_revoke(lease).await.unwrap();
    }
    said_by(&mut import(&etcd, &fleet, "--prefix a/ --missing-only")).unwrap();
    assert!(!leases(&mut ring).await.contains(&1));
    assert!(entries(fleet.endpoint()).await.keys().eq(["a/2/"]));
}

#[tokio::test]
async fn leases_are_copied_although_a_node_that_still_answers_is_cut_off_as_root() {
    Sandbox::enter().unwrap();
    let (etcd, fleet) = (Etcd::start(), Fleet::found(6).await);
    let mut follower = Follower::start(&mut import(&etcd, &fleet, "--follow"), fleet.folder()).await;
    let mut client = connect(etcd.endpoint).await;

    cut(&fleet, &[1], &[0, 2, 3, 4, 5]);
    for lease in 1..=200 {
        grant(&mut client, lease, 3600).await;
        put(&mut client, &format!("k/{lease}"), "", lease).await;
    }
    let expected = entries(etcd.endpoint).await;
    eventually(async || (entries(fleet[0].client).await == expected).then_some(()).ok_or(follower.said()))
        .await;
    heal();
    follower.end(Signal::SIGTERM).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn it_dials_again_when_a_router_forgets_its_connections() {
    let forgettings = watch::Sender::new(());
    let router = {
        let forgettings = forgettings.clone();
        move |mut client: TcpStream, server: SocketAddr| {
            let mut forgetting = forgettings.subscribe();
            async move {
                let mut server = TcpStream::connect(server).await?;
                tokio::select! {
                    ending = copy_bidirectional(&mut client, &mut server) => ending,
                    _ = forgetting.changed() => pending().await,
                }
            }
        }
    };
    let (etcd, (fleet, to_ring)) = (Etcd::start(), ring_behind(&[], router.clone()).await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (to_etcd, source) = (listener.local_addr().unwrap(), etcd.endpoint);
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(router(client, source));
        }
    });
    let mut client = connect(etcd.endpoint).await;
    let mut follow = torc();
    follow.args(["import", "--follow", &format!("--from={to_etcd}"), &format!("--endpoint={to_ring}")]);
    let mut follower = Follower::start(&mut follow, fleet.folder()).await;
    // The earlier rounds open connections to all the nodes.
    for round in 0..12 {
        if round == 11 {
            forgettings.send_replace(());
        }
        put(&mut client, &round.to_string(), "", 0).await;
        eventually(async || {
            (entries(fleet.endpoint()).await.len() > round).then_some(()).ok_or(follower.said())
        })
        .await;
    }
    follower.end(Signal::SIGINT).await.unwrap();
}
