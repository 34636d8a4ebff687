//! How stock clients find the ring: through a gateway, by `MemberList`, or under one shared name.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use nix::sys::signal::Signal;
use torc_cluster::{Process, Sandbox};
use torc_etcd_api::pb;
use torc_etcd_api::pb::range_request::{SortOrder, SortTarget};
use torc_etcd_api::pb::request_op::Request;

use crate::support::client::{Client, Transport, entries_of, put, txn};
use crate::support::fleet::{Fleet, eventually, fresh_loopback_ip};
use crate::support::{etcdctl, free_ports, said_by, torc, torc_with_hosts};

/// A client address, and the flags for both ports.
fn addresses() -> (SocketAddr, [String; 2]) {
    let (ip, port) = (fresh_loopback_ip(), free_ports(2));
    ((ip, port).into(), [format!("--client={ip}:{port}"), format!("--listen={ip}:{}", port + 1)])
}

fn start_gateway(fleet: &Fleet, flags: &[String]) -> Process {
    Process::spawn(torc().arg("gateway").args(flags), &fleet.folder().join("gateway.log")).unwrap()
}

async fn await_members(at: SocketAddr, expected: impl IntoIterator<Item = SocketAddr>) {
    let expected = BTreeSet::from_iter(expected.into_iter().map(|it| format!("http://{it}")));
    eventually(async || {
        let list = said_by(etcdctl(at).args(["member", "list"]))?;
        let urls = list.split(", ").filter(|field| field.starts_with("http://")).map(String::from);
        if BTreeSet::from_iter(urls) == expected { Ok(()) } else { Err(list) }
    })
    .await
}

fn curl(folder: &Path, name: &str, node: SocketAddr, path: &str) -> Command {
    let mut curl = Command::new("curl");
    curl.current_dir(folder).args("-sS --fail-with-body --noproxy * --cacert ca.crt".split(' '));
    curl.args(["--cert", "app.crt", "--key", "app.key", "--connect-to", &format!("::{node}")]);
    curl.arg(format!("https://{name}{path}"));
    curl
}

#[tokio::test]
async fn a_gateway_outlives_every_node_and_remembers_their_successors() {
    let mut fleet = Fleet::found(5).await;
    let (client, ports) = addresses();
    let own = [format!("--join={}", fleet[0].peer), format!("--data={}/gateway", fleet.folder().display())];
    let flags = [ports, own].concat();
    let mut gateway = start_gateway(&fleet, &flags);
    eventually(async || said_by(etcdctl(client).args(["put", "key", "value"]))).await;
    await_members(client, [client]).await;
    let status = fleet.status();
    assert_eq!(status["nodes"].as_array().unwrap().len(), 5);
    assert_eq!(status["gateways"][0]["client"], client.to_string());

    (0..5).for_each(|_| fleet.add());
    fleet.await_meeting().await;
    for number in 0..5 {
        assert!(fleet.nodes[number].stop(Signal::SIGTERM).await.success());
    }
    let get = async || said_by(etcdctl(client).args(["get", "key"]));
    assert_eq!(eventually(get).await, "key\nvalue\n");
    assert!(gateway.end(Signal::SIGTERM).unwrap().success());
    let _gateway = start_gateway(&fleet, &flags);
    assert_eq!(eventually(get).await, "key\nvalue\n");
}

/// Keeps a coordinator busy with sorting, while the ring has little to do. Each call must also find its client's last put.
async fn keep_sorting(gateway: SocketAddr, name: String, ends: &AtomicBool) {
    let client = Client::new(gateway);
    let range = |key: &str, end: &str| pb::RangeRequest {
        key: key.to_owned().into(),
        range_end: end.to_owned().into(),
        ..Default::default()
    };
    let sort = pb::RangeRequest {
        limit: 1,
        sort_target: SortTarget::Mod.into(),
        sort_order: SortOrder::Descend.into(),
        ..range("sorted/", "sorted0")
    };
    for round in 0.. {
        let value = round.to_string();
        client.call(Transport::Grpc, &put(name.clone(), value.clone())).await.unwrap();
        let reads = [range(&name, "")].into_iter().chain(vec![sort.clone(); 200]).map(Request::RequestRange);
        let answer = client.call(Transport::Grpc, &txn(reads)).await.unwrap();
        assert_eq!(entries_of(&answer["responses"][0]["response_range"])[0].value, value);
        if ends.load(Relaxed) {
            return;
        }
    }
}

async fn await_coordinators(gateway: SocketAddr, count: usize) {
    eventually(async || {
        let metrics = reqwest::get(format!("http://{gateway}/metrics")).await.unwrap().text().await.unwrap();
        let in_use = metrics.lines().find_map(|line| line.strip_prefix("torc_coordinators_in_use ")).unwrap();
        if in_use == count.to_string() { Ok(()) } else { Err(format!("{in_use} are in use")) }
    })
    .await
}

/// The clock ticks for which the threads of further coordinators have run.
fn ticks_of_coordinators(gateway: &Process) -> u64 {
    let threads = fs::read_dir(format!("/proc/{}/task", gateway.pid())).unwrap();
    let stats = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("stat")).ok());
    let user_ticks =
        |stat: String| stat.split_once("(coordinator) ")?.1.split(' ').nth(11)?.parse::<u64>().ok();
    stats.filter_map(user_ticks).sum()
}

#[tokio::test]
async fn a_gateway_uses_a_further_coordinator_only_while_it_is_busy_and_also_after_a_recovery() {
    let mut fleet = Fleet::found(5).await;
    let (ip, port) = (fresh_loopback_ip(), free_ports(3));
    let client = SocketAddr::from((ip, port));
    let flags =
        format!("--client={client} --listen={ip}:{} --join={} --coordinators=2", port + 1, fleet[4].peer);
    let mut gateway = start_gateway(&fleet, &Vec::from_iter(flags.split(' ').map(String::from)));
    for is_recovered in [false, true] {
        if is_recovered {
            fleet.give_up(0..3, "").await;
        }
        keep_two_coordinators_busy(&gateway, client).await;
        await_coordinators(client, 1).await;
    }
    assert!(gateway.end(Signal::SIGTERM).unwrap().success());
}

/// Returns once the second has done some of the work. No call may fail.
async fn keep_two_coordinators_busy(gateway: &Process, client: SocketAddr) {
    for hundred in 0..10 {
        let puts = txn((0..100).map(|number| put(format!("sorted/{hundred}{number:02}"), "")));
        let store = async || Client::new(client).call(Transport::Grpc, &puts).await;
        eventually(async || store().await.map_err(|error| format!("{error:?}"))).await;
    }
    let (ends, before) = (AtomicBool::new(false), ticks_of_coordinators(gateway));
    let clients = join_all((0..12).map(|number| keep_sorting(client, format!("client/{number}"), &ends)));
    tokio::join!(clients, async {
        await_coordinators(client, 2).await;
        eventually(async || {
            (ticks_of_coordinators(gateway) > before + 100).then_some(()).ok_or("it is idle".into())
        })
        .await;
        ends.store(true, Relaxed);
    });
}

#[tokio::test]
async fn further_coordinators_follow_a_ring_that_comes_back_at_new_addresses() {
    let mut fleet = Fleet::found(5).await;
    let hosts = fleet.folder().join("hosts");
    let name_the_seed = |fleet: &Fleet| fs::write(&hosts, format!("{} seed\n", fleet[0].peer.ip())).unwrap();
    name_the_seed(&fleet);
    let (ip, port) = (fresh_loopback_ip(), free_ports(3));
    let (client, seed) = (SocketAddr::from((ip, port)), fleet[0].peer.port());
    let line =
        format!("gateway --client={client} --listen={ip}:{} --join=seed:{seed} --coordinators=2", port + 1);
    let log = fleet.folder().join("gateway.log");
    let gateway = Process::spawn(torc_with_hosts(&hosts).args(line.split(' ')), &log).unwrap();
    keep_two_coordinators_busy(&gateway, client).await;

    fleet.kill(0..5).await;
    (0..5).for_each(|number| fleet[number].peer.set_ip(fresh_loopback_ip().into()));
    (0..5).for_each(|number| fleet.start(number));
    name_the_seed(&fleet);
    fleet.await_whole().await;
    await_coordinators(client, 1).await;
    keep_two_coordinators_busy(&gateway, client).await;
}

#[tokio::test]
async fn member_list_names_a_node_at_each_other_site() {
    let mut fleet = Fleet::found(5).await;
    [1, 2].into_iter().for_each(|site| fleet.add_at_site(site));
    fleet.await_meeting().await;
    await_members(fleet[0].client, fleet.running().map(|node| node.client)).await;
}

#[tokio::test]
async fn each_kind_of_call_is_timed_at_a_gateway_and_at_the_nodes() {
    let fleet = Fleet::found(5).await;
    let (client, ports) = addresses();
    let _gateway = start_gateway(&fleet, &[&ports[..], &[format!("--join={}", fleet[0].peer)]].concat());
    eventually(async || said_by(etcdctl(client).args(["put", "key", "value"]))).await;
    fs::write(fleet.folder().join("nodes"), format!("{} {}", fleet[0].client, fleet[1].client)).unwrap();
    fs::write(fleet.folder().join("one"), client.to_string()).unwrap();
    let line = "bench-calls nodes=nodes gateway=one --forms grpc,json --clients 2 --runs 1 --duration 20ms";
    let table = said_by(torc().current_dir(fleet.folder()).args(line.split(' '))).unwrap();
    assert_eq!(table.lines().filter(|row| row.matches("; ").count() == 2).count(), 18, "{table}");
    // These answers come in many frames.
    let line =
        "bench-calls nodes=nodes --calls range --value-bytes 40000 --clients 1 --runs 1 --duration 20ms";
    said_by(torc().current_dir(fleet.folder()).args(line.split(' '))).unwrap();
    assert_eq!(said_by(etcdctl(client).args(["get", "", "--from-key"])).unwrap(), "key\nvalue\n");
}

#[tokio::test]
async fn a_gateway_refuses_to_start_without_seeds_or_in_the_folder_of_a_node() {
    let mut fleet = Fleet::without_nodes(&[]);
    fleet.add();
    fleet[0].await_log("listening").await;
    let refusal = |data: &Path| {
        said_by(
            torc()
                .arg("gateway")
                .args(addresses().1)
                .arg("--data")
                .arg(data)
                .args(data.exists().then_some("--join=127.0.0.1:1")),
        )
        .unwrap_err()
    };
    assert!(refusal(&fleet[0].data).contains("holds a node's data"));
    assert!(refusal(&fleet.folder().join("new")).contains("give --join"));
    assert!(!fleet.folder().join("new").exists());
}

#[tokio::test]
async fn a_joined_gateway_answers_to_the_shared_name_and_heeds_its_clients_rights() {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority("share-name ring.example.org");
    fleet.authority(&format!("invite web --site default --join {}", fleet[0].peer));
    fleet.authority("certify app --role read-write --prefix a");
    let (folder, (client, ports)) = (fleet.folder(), addresses());
    let advice = said_by(
        torc().current_dir(folder).args("join web.invitation --gateway --dir web".split(' ')).args(ports),
    );
    let settings = folder.join("web/gateway.toml").display().to_string();
    assert!(advice.unwrap().contains(&format!("torc gateway --config {settings}")));
    let _gateway = start_gateway(&fleet, &[format!("--config={settings}")]);

    let put = |name, key: &str| {
        said_by(curl(folder, name, client, "/v3/kv/put").args(["-d", &format!(r#"{{"key": "{key}"}}"#)]))
    };
    eventually(async || put("ring.example.org", "YQ==")).await;
    assert!(put("localhost", "Yg==").unwrap_err().contains("permission denied"));
    assert!(put("other.ring.example.org", "YQ==").unwrap_err().contains("certificate"));

    let at_a_node = async || said_by(&mut curl(folder, "ring.example.org", fleet[1].client, "/version"));
    assert!(at_a_node().await.unwrap_err().contains("certificate"));
    fleet.authority("invite node1 --site default");
    eventually(at_a_node).await;
}

#[tokio::test]
async fn member_list_names_only_nodes_that_serve_and_a_lone_node_refuses_at_once() {
    let mut fleet = Fleet::found(6).await;
    let hidden = fleet.prepare();
    fleet.nodes[hidden].advertised_client = Some(addresses().0);
    fleet.start(hidden);
    fleet.await_meeting().await;
    let clients = Vec::from_iter(fleet.nodes.iter().map(|node| node.client));
    await_members(clients[0], clients[..6].to_vec()).await;
    fleet.nodes[5].stop(Signal::SIGTERM).await;
    fleet[4].signal(Signal::SIGSTOP);
    await_members(clients[0], clients[..4].to_vec()).await;

    fleet.kill([1, 2, 3, 4, hidden]).await;
    let (http, node) = (reqwest::Client::new(), clients[0]);
    eventually(async || {
        let health = reqwest::get(format!("http://{node}/health")).await.unwrap().text().await.unwrap();
        if health.contains("cannot reach the ring") { Ok(()) } else { Err(health) }
    })
    .await;
    let range = http.post(format!("http://{node}/v3/kv/range")).header("Grpc-Metadata-hasleader", "true");
    let answer = range.body(r#"{"key": "YQ=="}"#).send().await.unwrap().text().await.unwrap();
    assert!(answer.contains("no leader"), "{answer}");
    let put = http.post(format!("http://{node}/v3/kv/put")).header("Grpc-Metadata-hasleader", "true");
    let named = put.header("torc-request-id", "1/name").body(r#"{"key": "YQ=="}"#);
    let answer = named.send().await.unwrap().text().await.unwrap();
    assert!(answer.contains("no leader"), "{answer}");
    assert!(fleet[0].refusals("cut_off").await > 0);
    said_by(etcdctl(node).args(["--command-timeout=1s", "member", "list"])).unwrap_err();
}

#[tokio::test]
async fn a_gateway_answers_the_calls_in_hand_after_either_signal() {
    const BODY: &str = r#"{"key": "YQ=="}"#;
    let fleet = Fleet::found(5).await;
    for signal in [Signal::SIGTERM, Signal::SIGINT] {
        let (client, ports) = addresses();
        let gateway = start_gateway(&fleet, &[&ports[..], &[format!("--join={}", fleet[0].peer)]].concat());
        eventually(async || said_by(etcdctl(client).args(["put", "a", "value"]))).await;
        let mut call = TcpStream::connect(client).unwrap();
        let head = format!("Host: {client}\r\nExpect: 100-continue\r\nContent-Length: {}", BODY.len());
        write!(call, "POST /v3/kv/range HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
        // The gateway has the call in hand once it asks for the body.
        call.read_exact(&mut [0]).unwrap();
        gateway.signal(signal).unwrap();
        eventually(async || TcpStream::connect(client).err().ok_or("the port is still open".into())).await;
        call.write_all(BODY.as_bytes()).unwrap();
        let answer = io::read_to_string(call).unwrap();
        assert!(answer.contains("200 OK") && answer.contains("kvs"), "{answer}");
    }
}

#[tokio::test]
async fn a_gateway_withdraws_a_cancelled_lock_before_it_stops() {
    let fleet = Fleet::found(5).await;
    let (address, ports) = addresses();
    let gateway = start_gateway(&fleet, &[&ports[..], &[format!("--join={}", fleet[0].peer)]].concat());
    eventually(async || said_by(etcdctl(address).args(["put", "job/holder", ""]))).await;
    let mut client = etcd_client::Client::connect([address.to_string()], None).await.unwrap();
    let lease = client.lease_grant(600, None).await.unwrap().id();
    let options = etcd_client::LockOptions::new().with_lease(lease);
    let call = tokio::spawn(async move { client.lock("job", Some(options)).await });
    let await_keys = async |count| {
        eventually(async || {
            let keys = said_by(etcdctl(fleet[0].client).args(["get", "--prefix", "--keys-only", "job/"]))?;
            if keys.split_whitespace().count() == count { Ok(()) } else { Err(keys) }
        })
        .await
    };
    await_keys(2).await;
    fleet.running().for_each(|node| node.signal(Signal::SIGSTOP));
    call.abort();
    // By then the gateway has heard of that.
    tokio::time::sleep(Duration::from_secs(1)).await;
    gateway.signal(Signal::SIGTERM).unwrap();
    eventually(async || TcpStream::connect(address).err().ok_or("the port is still open".into())).await;
    fleet.running().for_each(|node| node.signal(Signal::SIGCONT));
    await_keys(1).await;
}

#[test]
fn join_refuses_the_limits_that_a_gateway_does_not_have() {
    for flag in ["--max-data-gib", "--copy-mib-per-second", "--link-mbit"] {
        let output = torc().args(["join", "web.invitation", "--gateway", flag, "20"]).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(said.contains("cannot be used with") && said.contains(flag), "{said}");
    }
}

#[tokio::test]
async fn safe_to_stop_does_not_take_a_gateway_on_the_usual_port_for_this_machines_node() {
    Sandbox::enter().unwrap();
    let fleet = Fleet::found(5).await;
    let flags = ["--client=127.0.0.1:2379", "--listen=127.0.0.1:2380", &format!("--join={}", fleet[0].peer)];
    let _gateway = start_gateway(&fleet, &flags.map(String::from));
    eventually(async || said_by(etcdctl("127.0.0.1:2379").args(["put", "key", "value"]))).await;
    assert!(said_by(torc().arg("safe-to-stop")).unwrap_err().contains("is a gateway"));
}

#[tokio::test]
async fn member_list_does_not_wait_for_the_closed_client_port_of_another_site() {
    let mut fleet = Fleet::found(5).await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let distant = fleet.prepare();
    (fleet[distant].site, fleet[distant].advertised_client) = (1, Some(silent.local_addr().unwrap()));
    fleet.start(distant);
    fleet.await_meeting().await;
    eventually(async || said_by(etcdctl(fleet[0].client).args(["--command-timeout=1s", "member", "list"])))
        .await;
}
