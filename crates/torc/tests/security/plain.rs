//! A gateway to a ring with TLS takes plain clients on its own machine, as the certificate that it was given.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use super::caller::{Caller, Reception, Route, await_hang_up};
use crate::support::fleet::{Fleet, eventually};
use crate::support::gateway::Gateway;
use crate::support::{Etcd, add_address, etcdctl, said_by, torc};

const AS_APP: &str = "--plain-cert app.crt --plain-key app.key";
const OTHER_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

fn curl(line: &str) -> Command {
    let mut curl = Command::new("curl");
    curl.args("-sS --fail-with-body --noproxy *".split(' ')).args(line.split(' '));
    curl
}

/// Whether plain HTTP from the one address to the other gets any answer.
async fn is_answered(from: Ipv4Addr, to: SocketAddr) -> bool {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((from, 0).into()).unwrap();
    let (mut stream, mut answer) = (socket.connect(to).await.unwrap(), Vec::new());
    stream.write_all(b"GET /version HTTP/1.0\r\n\r\n").await.unwrap();
    _ = stream.read_to_end(&mut answer).await;
    answer.starts_with(b"HTTP")
}

/// A connection that the gateway has answered on, and would keep for ten minutes.
async fn settle_in(gateway: &Gateway) -> TcpStream {
    let mut stream = TcpStream::connect(gateway.client).await.unwrap();
    assert!(is_open(&mut stream).await);
    stream
}

async fn is_open(stream: &mut TcpStream) -> bool {
    _ = stream.write_all(b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n").await;
    while let Ok(byte) = stream.read_u8().await {
        if byte == b'}' {
            return true;
        }
    }
    false
}

fn install(fleet: &Fleet, name: &str, gateway: &Gateway) {
    for extension in ["crt", "key"] {
        let file = fleet.folder().join(name).with_extension(extension);
        fs::copy(file, gateway.folder.join("plain").with_extension(extension)).unwrap();
    }
}

#[tokio::test]
async fn plain_clients_on_loopback_have_the_rights_of_the_gateways_certificate_and_nobody_else_has() {
    add_address(OTHER_ADDRESS);
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify app --role read-write --prefix app/");
    fleet.authority("certify monitor --role monitor");
    let gateway = Gateway::join(&fleet, "web", AS_APP).await;
    let at = gateway.client;
    let ask = |line: &str| said_by(etcdctl(at).args(line.split(' ')));

    eventually(async || ask("put app/key value")).await;
    assert!(ask("put other value").unwrap_err().contains("permission denied"));
    assert!(said_by(&mut curl(&format!("{at}/metrics"))).unwrap_err().contains("limited to key prefixes"));
    assert!(ask("member list").unwrap().contains(&format!(", http://{at},")));

    // Whoever shows a certificate counts as that one.
    let monitor = Caller::client(&fleet, "monitor");
    assert_eq!(monitor.visit(at, &Route::Http("GET /metrics", String::new())).await, Reception::Served);
    let read = Route::Http("POST /v3/kv/range", r#"{"key": "YXBwL2tleQ=="}"#.into());
    assert_eq!(monitor.visit(at, &read).await, Reception::Forbidden);
    assert_eq!(Caller::without_certificate(&fleet).visit(at, &read).await, Reception::ShutOut);

    let (local, outside) = (Ipv4Addr::LOCALHOST, SocketAddr::from((OTHER_ADDRESS, at.port())));
    assert!(is_answered(local, at).await);
    let without_certificate = Gateway::join(&fleet, "other", "").await;
    let peer_port = SocketAddr::from((local, at.port() + 1));
    for (from, to) in [
        (OTHER_ADDRESS, outside),
        (OTHER_ADDRESS, at),
        (local, outside),
        (local, peer_port),
        (local, without_certificate.client),
    ] {
        assert!(!is_answered(from, to).await, "from {from} to {to}");
    }
}

#[tokio::test]
async fn a_web_page_cannot_act_as_a_gateways_plain_client() {
    let fleet = Fleet::found_with_tls(5).await;
    let gateway = Gateway::for_plain_clients(&fleet).await;
    let at = gateway.client;
    let put = |header| said_by(&mut curl(&format!(r#"{at}/v3/kv/put -d {{"key":"YQ=="}} -H {header}"#)));
    for header in ["Origin:http://example.org", "Sec-Fetch-Site:cross-site"] {
        assert!(put(header).unwrap_err().contains("a page from elsewhere"));
    }
    assert_eq!(eventually(async || said_by(etcdctl(at).args(["get", "a"]))).await, "");
    eventually(async || put("Host:localhost")).await;

    let report = |host| said_by(&mut curl(&format!("{at}/node -H Host:{host}")));
    assert!(report("example.org").unwrap_err().contains("by its address"));
    report("localhost").unwrap();
    eventually(async || said_by(torc().args(["status", &format!("--endpoint={at}")]))).await;
}

#[tokio::test]
async fn plain_clients_outlast_a_renewal_but_not_other_terms_or_a_revocation_or_an_expiry() {
    let fleet = Fleet::found_with_tls(5).await;
    let gateway = Gateway::for_plain_clients(&fleet).await;
    let is_served = async || is_answered(Ipv4Addr::LOCALHOST, gateway.client).await;
    let revoke = |what| fleet.authority(&format!("revoke {what} --endpoint {}", gateway.client));
    let mut stay = settle_in(&gateway).await;

    fs::write(gateway.folder.join("plain.crt"), "nonsense").unwrap();
    gateway.await_log("there is no certificate in it").await;
    assert!(is_served().await);

    fleet.authority("certify app --role read-write");
    install(&fleet, "app", &gateway);
    gateway.await_log("a new certificate of app").await;
    revoke("app --keep-newest");
    assert!(is_open(&mut stay).await && is_served().await);

    fleet.authority("certify reader --role read-only");
    install(&fleet, "reader", &gateway);
    await_hang_up(stay).await;
    assert!(
        said_by(etcdctl(gateway.client).args(["put", "a", "b"])).unwrap_err().contains("permission denied")
    );

    let stay = settle_in(&gateway).await;
    fleet.authority(&format!("revoke reader --endpoint {}", fleet[0].client));
    await_hang_up(stay).await;
    assert!(!is_served().await);

    // A starved gateway may look at the files only after that time.
    let stay = eventually(async || {
        fleet.authority("certify brief --role read-write --valid-for 10s");
        install(&fleet, "brief", &gateway);
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        let mut stream = TcpStream::connect(gateway.client).await.unwrap();
        if is_open(&mut stream).await { Ok(stream) } else { Err(gateway.log()) }
    })
    .await;
    await_hang_up(stay).await;
    assert!(!is_served().await);
    gateway.await_log("the certificate of brief has expired").await;
}

#[tokio::test]
async fn status_calls_for_a_person_before_and_after_the_certificate_of_plain_clients_expires() {
    let fleet = Fleet::found_with_tls(5).await;
    let gateway = Gateway::for_plain_clients(&fleet).await;
    for (lifetime, said) in [("3days", Some("in 2 days")), ("5s", Some("has expired")), ("1year", None)] {
        fleet.authority(&format!("certify app --role read-write --valid-for {lifetime}"));
        for (from, to) in [("app.crt", "plain.crt"), ("app.key", "plain.key")] {
            fs::copy(fleet.folder().join(from), gateway.folder.join(to)).unwrap();
        }
        eventually(async || {
            let status = fleet.status();
            let concerns = status["concerns"].to_string();
            let is_said = said.map_or(!concerns.contains("--plain-cert"), |said| concerns.contains(said));
            (is_said && status["needs_person"] == said.is_some()).then_some(()).ok_or(format!("{status:#}"))
        })
        .await;
    }
}

#[tokio::test]
async fn status_calls_for_a_person_once_the_certificate_of_plain_clients_is_revoked() {
    let fleet = Fleet::found_with_tls(5).await;
    let _gateway = Gateway::for_plain_clients(&fleet).await;
    fleet.authority(&format!("revoke app --endpoint {}", fleet[0].client));
    eventually(async || {
        let status = fleet.status();
        let is_said = status["concerns"].to_string().contains("need a new --plain-cert");
        (is_said && status["needs_person"] == true).then_some(()).ok_or(format!("{status:#}"))
    })
    .await;
}

#[tokio::test]
async fn a_gateway_with_a_unix_socket_takes_plain_clients_only_there() {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify app --role read-write --prefix app/");
    let mut gateway = Gateway::join(&fleet, "web", &format!("{AS_APP} --plain-socket socket")).await;
    let socket = fleet.folder().canonicalize().unwrap().join("socket");
    let url = format!("unix://{}", socket.display());
    let ask = |line: &str| said_by(etcdctl(&url).args(line.split(' ')));

    eventually(async || ask("put app/key value")).await;
    assert!(ask("put other value").unwrap_err().contains("permission denied"));
    assert!(ask("member list").unwrap().contains(&url));
    assert_eq!(socket.metadata().unwrap().permissions().mode() & 0o777, 0o660);
    assert!(!is_answered(Ipv4Addr::LOCALHOST, gateway.client).await);

    let mut rival = torc();
    rival.args(["gateway", "--listen=127.0.0.1:0", "--client=127.0.0.1:0", "--data=rival"]);
    rival.current_dir(fleet.folder()).arg("--config=web/gateway.toml");
    assert!(said_by(&mut rival).unwrap_err().contains("already in use"));

    gateway.restart().await;
    let read =
        format!(r#"--unix-socket {} localhost/v3/kv/range -d {{"key":"YXBwL2tleQ=="}}"#, socket.display());
    assert!(eventually(async || said_by(&mut curl(&read))).await.contains("dmFsdWU="));
}

#[test]
fn flags_for_plain_clients_that_cannot_work_are_refused_and_change_nothing() {
    let fleet = Fleet::without_nodes(&[]);
    for line in [
        "create",
        "create --dir elsewhere",
        "certify --dir elsewhere foreign --role read-write",
        "certify app revoked --role read-write",
        "revoke revoked",
        "invite web --site default --join 127.0.0.1:1",
    ] {
        fleet.authority(line);
    }
    let refusal =
        |line: String| said_by(torc().current_dir(fleet.folder()).args(line.split(' '))).unwrap_err();
    let gateway = "gateway --listen 127.0.0.1:0 --join 127.0.0.1:1";
    for (flags, complaint) in [
        ("--plain-cert app.crt", "--plain-key"),
        ("--plain-cert absent --plain-key app.key", "cannot use absent"),
        ("--plain-cert app.key --plain-key app.crt", "no certificate in it"),
        ("--plain-cert app.crt --plain-key revoked.key", "not the key of app.crt"),
        ("--plain-cert foreign.crt --plain-key foreign.key", "has not signed it"),
        ("--plain-cert revoked.crt --plain-key revoked.key", "has been revoked"),
        ("--plain-cert web.invitation --plain-key web.invitation", "not a client's certificate"),
        ("--plain-socket socket", "needs --plain-cert"),
    ] {
        for command in [&format!("{gateway} --invitation"), "join --gateway --dir web"] {
            let said = refusal(format!("{command} web.invitation --client 0.0.0.0:2379 {flags}"));
            assert!(said.contains(complaint), "{command} {flags}: {said}");
        }
    }
    let with_tls = format!("{gateway} --invitation web.invitation {AS_APP}");
    assert!(refusal(format!("{with_tls} --client 192.0.2.1:2379")).contains("loopback"));
    assert!(
        refusal(format!("{with_tls} --client 0.0.0.0:0 --plain-socket app.key")).contains("cannot listen at")
    );
    assert!(refusal(format!("{gateway} --client 127.0.0.1:0 {AS_APP}")).contains("needs --invitation"));
    assert!(refusal(format!("join web.invitation --dir web {AS_APP}")).contains("give --gateway"));
    assert!(fleet.folder().join("app.key").is_file() && !fleet.folder().join("web").exists());
}

#[tokio::test]
async fn a_client_with_a_password_fares_as_with_an_etcd_that_has_no_logins() {
    let (etcd, fleet) = (Etcd::start(), Fleet::found_with_tls(5).await);
    let gateway = Gateway::for_plain_clients(&fleet).await;
    for at in [etcd.endpoint, gateway.client] {
        eventually(async || said_by(etcdctl(at).args(["--user=app:secret", "put", "a", "b"]))).await;
        let login = format!(r#"{at}/v3/auth/authenticate -d {{"name":"app","password":"secret"}}"#);
        let said = said_by(&mut curl(&login)).unwrap_err();
        for part in [r#""error":"etcdserver: authentication is not enabled""#, r#""code":9"#] {
            assert!(said.contains(part), "{said}");
        }
    }
}

#[tokio::test]
async fn a_gateway_keeps_its_last_good_certificate_for_plain_clients_through_a_recovery() {
    let mut fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify operator --role admin");
    let gateway = Gateway::for_plain_clients(&fleet).await;
    fs::write(gateway.folder.join("plain.crt"), "cut off").unwrap();
    gateway.await_log("has no new certificate").await;
    fleet.give_up(2..5, "--cacert ca.crt --cert operator.crt --key operator.key").await;
    eventually(async || said_by(etcdctl(gateway.client).args(["put", "key", "value"]))).await;
}

#[tokio::test]
async fn a_command_behind_a_gateway_for_plain_clients_calls_no_node_without_tls() {
    let fleet = Fleet::found_with_tls(5).await;
    let gateway = Gateway::for_plain_clients(&fleet).await;
    fs::write(fleet.folder().join("lines"), crate::copy::lines(0..100, 10)).unwrap();
    for line in ["import lines", "backup monday", "delete-range --prefix k/ --yes", "status"] {
        let mut command = torc();
        command
            .current_dir(fleet.folder())
            .args(line.split(' '))
            .arg(format!("--endpoint={}", gateway.client));
        eventually(async || said_by(&mut command)).await;
        for node in fleet.running() {
            assert!(!node.log().contains("closed the connection with"), "{line}: {}", node.log());
        }
    }
}
