//! Certificates are renewed through the ring, and its authority is replaced, while clients write.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::Signal;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tonic::transport::Endpoint;
use torc_cluster::Sandbox;
use torc_etcd_api::pb::kv_client::KvClient;
use torc_etcd_api::pb::{PutRequest, RangeRequest};
use torc_tls::{Connector, Flags, Invitation};

use crate::security::caller::{Caller, Reception, Route, await_hang_up};
use crate::security::lifecycle::{await_reception, reception, settle_in};
use crate::support::cuts::cut;
use crate::support::fleet::{Fleet, eventually};
use crate::support::gateway::Gateway;
use crate::support::{etcdctl, said_by, torc};

const MONTH: Duration = Duration::from_hours(30 * 24);

/// Writes and reads back without a pause, and takes no failure.
struct Writer(oneshot::Sender<()>, JoinHandle<()>);

impl Writer {
    fn start(connector: Connector, at: SocketAddr) -> Self {
        let mut kv =
            KvClient::new(connector.channel(&Endpoint::from_shared(format!("http://{at}")).unwrap()));
        let (stop, mut stopped) = oneshot::channel();
        let write = async move {
            for count in 0.. {
                let (is_last, key, value) = (stopped.try_recv().is_ok(), at.to_string(), count.to_string());
                let put =
                    PutRequest { key: key.clone().into(), value: value.clone().into(), ..Default::default() };
                kv.put(put).await.unwrap();
                let read = kv.range(RangeRequest { key: key.into(), ..Default::default() }).await.unwrap();
                assert_eq!(read.into_inner().kvs[0].value, value.as_bytes());
                if is_last {
                    return;
                }
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        Self(stop, tokio::spawn(write))
    }

    async fn finish(self) {
        _ = self.0.send(());
        self.1.await.unwrap();
    }
}

fn authority(fleet: &Fleet, line: &str) -> Result<String, String> {
    said_by(torc().current_dir(fleet.folder()).arg("authority").args(line.split(' ')))
}

fn copy(fleet: &Fleet, from: &str, to: &str) {
    said_by(Command::new("cp").current_dir(fleet.folder()).args(["-r", from, to])).unwrap();
}

fn append(file: &Path, more: &Path) {
    fs::write(file, [fs::read(file).unwrap(), fs::read(more).unwrap()].concat()).unwrap();
}

/// With the files that `certify app --out FOLDER` has written.
fn put_by_etcdctl(fleet: &Fleet, folder: &str, at: SocketAddr) -> Result<String, String> {
    let mut command = etcdctl(format!("https://{at}"));
    command.current_dir(fleet.folder().join(folder));
    command.args("--cacert ca.crt --cert app.crt --key app.key --command-timeout 5s put k v".split(' '));
    said_by(&mut command)
}

/// Whether another node accepts this one's invitation, as its file has it.
async fn is_let_in(fleet: &Fleet, number: usize) -> bool {
    let flags = Flags { cert: Some(fleet[number].invitation.clone()), ..Flags::default() };
    flags.connector().unwrap().get(fleet[1].client, "/version").await.is_ok()
}

fn time_left(invitation: &Path) -> Duration {
    Invitation::read(invitation).unwrap().certificate.time_left()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_command_renews_nodes_gateways_and_those_that_are_away() {
    let mut fleet = Fleet::found_with_tls(6).await;
    let mut gateway = Gateway::for_plain_clients(&fleet).await;
    let (late, revoked, entrance) = (fleet.prepare(), fleet.prepare(), fleet[1].client);
    let names = "node0 node1 node2 node3 node4 node5 node6 node7 web";
    let terms = format!("--site default --join {},{}", fleet[0].peer, fleet[1].peer);
    fleet.authority(&format!("invite {names} {terms} --valid-for 50s"));
    fleet.authority(&format!("invite lapsed {terms} --valid-for 0s"));
    let of_gateway = gateway.folder.join("gateway.invitation");
    fs::copy(fleet.folder().join("web.invitation"), &of_gateway).unwrap();
    gateway.await_log("renewed its certificate").await;
    for node in fleet.running() {
        node.await_log("renewed its certificate").await;
    }
    fleet.authority(&format!("revoke {names} --keep-newest --endpoint {entrance}"));
    copy(&fleet, "torc-authority", "old-copy");
    let (brief, unrenewed) =
        (Caller::node(&fleet, &fleet[2].invitation), fs::read(&fleet[2].invitation).unwrap());
    fleet[5].stop(Signal::SIGINT).await;
    let writer = Writer::start(Connector::default(), gateway.client);

    let said = authority(&fleet, &format!("renew --endpoint {entrance}")).unwrap();
    assert!(
        said.contains("All 6 nodes and gateways") && said.contains("node7") && !said.contains("lapsed"),
        "{said}"
    );
    let renewals = fleet.folder().join("torc-authority/renewals.pem");
    assert!(!fs::read_to_string(&renewals).unwrap().contains("PRIVATE"));
    // This copy has never heard of the renewal that is waiting.
    fleet.authority(&format!("revoke node7 --dir old-copy --endpoint {entrance}"));
    fleet.start(5);
    eventually(async || (time_left(&fleet[5].invitation) > MONTH).then_some(()).ok_or(fleet[5].log())).await;

    tokio::time::sleep(time_left(&fleet.folder().join("web.invitation")) + Duration::from_secs(2)).await;
    assert_eq!(reception(&brief, &fleet[0]).await, Reception::ShutOut);
    for node in fleet.running() {
        put_by_etcdctl(&fleet, ".", node.client).unwrap();
    }
    writer.finish().await;

    // Either the file or the folder is enough for a start.
    fleet.kill([2]).await;
    fs::write(&fleet[2].invitation, unrenewed).unwrap();
    fleet.start(2);
    fs::remove_dir_all(gateway.folder.join("gateway-data")).unwrap();
    gateway.restart().await;
    eventually(async || put_by_etcdctl(&fleet, ".", fleet[2].client)).await;

    // One that comes too late is not let in to ask, but needs no new secret either.
    fleet.start(late);
    assert!(
        !fleet[late].ended().await.success()
            && fleet[late].log().contains("expired; append the operator's renewals.pem")
    );
    [late, revoked].iter().for_each(|&number| append(&fleet[number].invitation, &renewals));
    fleet.start(late);
    fleet.await_whole().await;
    assert!(time_left(&fleet[revoked].invitation) > MONTH);
    assert!(is_let_in(&fleet, late).await && !is_let_in(&fleet, revoked).await);
    // The folder that did not revoke it learns that from the ring.
    assert!(!fleet.authority(&format!("renew --endpoint {entrance}")).contains("node7"));
}

#[tokio::test]
async fn the_ring_is_told_although_nobody_reads_the_commands_output() {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify thief --role admin");
    for line in ["renew --valid-for 2years", "revoke thief"] {
        // The reader's end is closed at once, as `head` does.
        let (_, unread) = std::io::pipe().unwrap();
        let mut command = torc();
        command.current_dir(fleet.folder()).arg("authority").args(line.split(' ')).stdout(unread);
        said_by(command.args(["--endpoint", &format!("{}, {}", fleet[0].client, fleet[1].client)])).unwrap();
    }
    fleet[4].await_log("renewed its certificate").await;
    assert_eq!(reception(&Caller::client(&fleet, "thief"), &fleet[1]).await, Reception::ShutOut);
}

#[tokio::test]
async fn a_revoked_node_holds_up_no_replacement_and_one_that_missed_it_is_told_what_to_do() {
    let mut fleet = Fleet::found_with_tls(5).await;
    let (revoked, absent) = (fleet.prepare(), fleet.prepare());
    let endpoint = format!("--endpoint {}", fleet[0].client);
    let said = authority(&fleet, &format!("renew --valid-for 0s {endpoint}")).unwrap();
    assert!(said.contains("Renewed 0 invitations. 7 others"), "{said}");
    let said = fleet.authority("revoke node1 --keep-newest");
    assert!(said.contains("good until") && !said.contains("revoked"), "{said}");

    fleet.start(revoked);
    fleet.await_whole().await;
    let host = fleet.status()["nodes"].as_array().unwrap().iter().find_map(|node| {
        (node.to_string().contains(&fleet[revoked].client.to_string()))
            .then(|| node["host"].as_str().unwrap().to_owned())
    });
    let host = host.unwrap();
    fleet.authority(&format!("invite {host} --site default --join {} --out named", fleet[0].peer));
    fs::copy(fleet.folder().join(format!("named/{host}.invitation")), &fleet[revoked].invitation).unwrap();
    fleet[revoked].await_log("renewed its certificate").await;
    fleet.authority(&format!("replace {endpoint}"));
    fleet.kill([revoked]).await;
    assert!(authority(&fleet, &format!("replace --finish {endpoint}")).unwrap_err().contains(&host));
    fleet.authority(&format!("revoke {host} {endpoint}"));
    fleet.authority(&format!("replace --finish {endpoint}"));

    fleet.start(absent);
    fleet[absent].await_log("append the operator's renewals.pem").await;
    append(&fleet[absent].invitation, &fleet.folder().join("torc-authority/renewals.pem"));
    fleet.await_whole().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_authority_is_replaced_while_the_ring_serves() {
    let mut fleet = Fleet::found_with_tls(6).await;
    let gateway = Gateway::for_plain_clients(&fleet).await;
    let (absent, revoked, entrance) = (fleet.prepare(), fleet.prepare(), fleet[1].client);
    let replace = |fleet: &Fleet, flags| authority(fleet, &format!("replace --endpoint {entrance}{flags}"));
    fleet.authority("certify thief forgotten --role read-write");
    fleet.authority(&format!("revoke thief --endpoint {entrance}"));
    copy(&fleet, "torc-authority", "stolen");
    let unrenewed = fs::read(&fleet[2].invitation).unwrap();
    assert!(replace(&fleet, " --finish").unwrap_err().contains("no replacement is under way"));
    assert!(authority(&fleet, "replace --endpoint 127.0.0.1:1").unwrap_err().contains("nothing was changed"));
    assert!(!fleet.folder().join("torc-authority/next.pem").exists());
    fleet[5].stop(Signal::SIGINT).await;
    let writer = Writer::start(Connector::default(), gateway.client);

    replace(&fleet, "").unwrap();
    append(&fleet[revoked].invitation, &fleet.folder().join("torc-authority/renewals.pem"));
    fleet.authority(&format!("revoke node7 --endpoint {entrance}"));
    let refusal = replace(&fleet, " --finish").unwrap_err();
    assert!(
        refusal.contains("to revoke: app, forgotten\n") && refusal.contains("old authority: web ("),
        "{refusal}"
    );
    assert!(replace(&fleet, " --dir stolen").is_err() && !fleet.folder().join("stolen/next.pem").exists());
    fleet.authority("certify app --role read-write --out new");
    fleet.authority(&format!("renew --valid-for 2years --endpoint 127.0.0.1:1,{entrance}"));
    fleet.start(5);
    fleet.add();
    fleet[5].await_log("now trusts").await;
    for node in fleet.running() {
        eventually(async || put_by_etcdctl(&fleet, ".", node.client)).await;
        put_by_etcdctl(&fleet, "new", node.client).unwrap();
    }
    let (forgotten, thief) = (Caller::client(&fleet, "forgotten"), Caller::client(&fleet, "thief"));
    assert_eq!(reception(&thief, &fleet[5]).await, Reception::ShutOut);
    let stay = settle_in(&forgotten, &fleet[3]).await;
    let [cacert, cert, key] =
        ["ca.crt", "app.crt", "app.key"].map(|it| Some(fleet.folder().join("new").join(it)));
    [(&cert, "plain.crt"), (&key, "plain.key")].iter().for_each(|(from, to)| {
        fs::copy(from.as_ref().unwrap(), gateway.folder.join(to)).unwrap();
    });
    let second_writer = Writer::start(Flags { cacert, cert, key }.connector().unwrap(), fleet[0].client);
    let only_forgotten = async || match replace(&fleet, " --finish").unwrap_err() {
        refusal if refusal.matches("\n  ").count() == 1 && refusal.contains("revoke: forgotten") => Ok(()),
        refusal => Err(refusal),
    };
    eventually(only_forgotten).await;

    fleet[5].stop(Signal::SIGINT).await;
    replace(&fleet, " --finish --force").unwrap();
    await_hang_up(stay).await;
    fleet.start(5);
    fleet.authority("certify intruder --role admin --dir stolen --out stolen-files");
    ["intruder.crt", "intruder.key"].iter().for_each(|it| copy(&fleet, &format!("stolen-files/{it}"), it));
    for node in fleet.running() {
        eventually(async || put_by_etcdctl(&fleet, "new", node.client)).await;
        await_reception(&Caller::client(&fleet, "intruder"), node, Reception::ShutOut).await;
        assert_eq!(reception(&forgotten, node).await, Reception::ShutOut);
    }
    writer.finish().await;
    second_writer.finish().await;

    // The old key signs nothing any more, whoever brings it.
    fleet.authority("certify operator --role admin");
    fleet.authority("renew --dir stolen");
    fleet.authority("revoke node0 --dir stolen");
    for (line, file) in
        [("POST /renewals", "stolen/renewals.pem"), ("POST /revocations", "stolen/revoked.crl")]
    {
        let post = Route::Http(line, fs::read_to_string(fleet.folder().join(file)).unwrap());
        let answer = Caller::client(&fleet, "operator").visit(entrance, &post).await;
        assert_eq!(answer, Reception::Failed("HTTP/1.0 400".into()));
    }

    // Neither a restart of all, nor a file from before, brings it back.
    let running = Vec::from_iter(fleet.running().map(|node| node.number));
    fleet.kill(running.clone()).await;
    fs::write(&fleet[2].invitation, unrenewed).unwrap();
    for number in [absent, revoked] {
        append(&fleet[number].invitation, &fleet.folder().join("torc-authority/renewals.pem"));
    }
    running.into_iter().chain([absent]).for_each(|number| fleet.start(number));
    fleet.add();
    fleet.await_whole().await;
    assert_eq!(reception(&Caller::client(&fleet, "intruder"), &fleet[2]).await, Reception::ShutOut);
    assert!(is_let_in(&fleet, absent).await && !is_let_in(&fleet, revoked).await);

    // And so on, for the next one.
    replace(&fleet, "").unwrap();
    fleet.authority("certify app operator --role read-write --out newer");
    replace(&fleet, " --finish --force").unwrap();
    put_by_etcdctl(&fleet, "newer", fleet[2].client).unwrap();
    put_by_etcdctl(&fleet, "new", fleet[2].client).unwrap_err();
}

#[tokio::test]
async fn a_replacement_can_be_finished_although_the_only_node_that_had_heard_is_lost() {
    Sandbox::enter().unwrap();
    let mut fleet = Fleet::found_with_tls(6).await;
    fleet.authority("certify thief --role admin");
    let thief = Caller::client(&fleet, "thief");
    fleet.authority(&format!("replace --endpoint {}", fleet[0].client));
    cut(&fleet, &[5], &[0, 1, 2, 3, 4]);
    let finish = |at: SocketAddr| format!("replace --finish --force --endpoint {at}");
    let mut first = torc();
    first.current_dir(fleet.folder()).arg("authority").args(finish(fleet[5].client).split(' '));
    let first = tokio::task::spawn_blocking(move || said_by(&mut first));
    await_reception(&thief, &fleet[5], Reception::ShutOut).await;
    // By then the command waits for the others to hear.
    tokio::time::sleep(Duration::from_secs(5)).await;
    fleet.kill([5]).await;
    first.await.unwrap().unwrap_err();

    assert_eq!(reception(&thief, &fleet[0]).await, Reception::Served);
    fleet.authority(&finish(fleet[0].client));
    for node in fleet.running() {
        assert_eq!(reception(&thief, node).await, Reception::ShutOut);
    }
}

#[tokio::test]
async fn a_replacement_is_finished_once_the_silent_half_of_the_ring_has_been_revoked() {
    let mut fleet = Fleet::found_with_tls(6).await;
    let endpoint = format!("--endpoint {}", fleet[0].client);
    fleet.authority(&format!("replace {endpoint}"));
    fleet.kill(3..6).await;
    let finish = format!("replace --finish --force {endpoint}");
    assert!(authority(&fleet, &finish).unwrap_err().contains("half of the nodes do not answer"));
    fleet.authority(&format!("renew {endpoint}"));
    fleet.authority(&format!("revoke node3 node4 node5 {endpoint}"));
    fleet.authority(&finish);
}
