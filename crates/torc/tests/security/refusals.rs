//! Each kind of caller, on every route of both ports.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::security::caller::{Caller, Reception, Right, await_hang_up, routes};
use crate::support::fleet::{Fleet, eventually};
use crate::support::{etcdctl, torc};

/// The peer port's complaint about [`NONSENSE`], which shows that it has been read.
const WAS_READ: &str = "not a torc peer";
const NONSENSE: &[u8] = b"GET / HTTP/1.0\r\nAccept: nothing that a peer would ever say\r\n\r\n";

async fn knock_as_peer(caller: &Caller, fleet: &Fleet) {
    let mut stream = caller.connect(fleet[0].peer, "torc").await.expect("the caller trusts the node");
    let _ = stream.write_all(NONSENSE).await;
    await_hang_up(stream).await;
}

#[tokio::test]
async fn nobody_gets_in_who_does_not_belong() {
    let fleet = Fleet::found_with_tls(5).await;
    let node = fleet[0].client;
    for line in [
        "create --dir elsewhere",
        "certify foreign --role admin --dir elsewhere",
        "invite foreign --dir elsewhere",
        "certify expired --role admin --valid-for 0s",
        "invite expired --valid-for 0s",
        "certify revoked admin --role admin",
        "invite revoked member",
        &format!("revoke revoked --endpoint {node}"),
    ] {
        fleet.authority(line);
    }
    let invited = |name: &str| Caller::node(&fleet, &fleet.folder().join(name).with_extension("invitation"));
    let mut strangers = vec![("no certificate".to_owned(), Caller::without_certificate(&fleet))];
    for flaw in ["foreign", "expired", "revoked"] {
        strangers.push((format!("{flaw} client"), Caller::client(&fleet, flaw)));
        strangers.push((format!("{flaw} node"), invited(flaw)));
    }
    // A node's certificate is no secret, so anybody can add one to a chain.
    let borrowing = |mut caller: Caller| {
        caller.shown.as_mut().unwrap().0.push(invited("member").shown.unwrap().0.remove(1));
        caller
    };
    strangers.push(("revoked node, with a good one's certificate".into(), borrowing(invited("revoked"))));

    for (who, stranger) in &strangers {
        for (_, route) in routes(&fleet) {
            assert_eq!(stranger.visit(node, &route).await, Reception::ShutOut, "{who} on {route:?}");
        }
        knock_as_peer(stranger, &fleet).await;
    }
    for port in [node, fleet[0].peer] {
        let (mut plain, mut answer) = (TcpStream::connect(port).await.unwrap(), Vec::new());
        plain.write_all(NONSENSE).await.unwrap();
        let _ = plain.read_to_end(&mut answer).await;
        assert!(!answer.starts_with(b"HTTP"));
    }
    knock_as_peer(&Caller::client(&fleet, "admin"), &fleet).await;
    knock_as_peer(&borrowing(Caller::client(&fleet, "admin")), &fleet).await;
    fleet[0].await_log("admin is a client's").await;
    assert!(!fleet[0].log().contains(WAS_READ));

    knock_as_peer(&invited("member"), &fleet).await;
    fleet[0].await_log(WAS_READ).await;
}

/// A browser sends no `Sec-Fetch-Site` to a plain address with a host name, even if that name leads to loopback.
#[tokio::test]
async fn a_page_from_elsewhere_cannot_post_through_a_host_name() {
    let fleet = Fleet::found(5).await;
    let post = async |headers: &str| {
        let mut stream = TcpStream::connect(fleet[0].client).await.unwrap();
        let request = format!(
            "POST /v3/kv/range HTTP/1.0\r\nhost: evil.test:2379\r\n{headers}content-length: 15\r\n\r\n{}",
            r#"{"key": "aw=="}"#
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut status = [0; "HTTP/1.0 403".len()];
        stream.read_exact(&mut status).await.unwrap();
        status.ends_with(b"403")
    };
    // The last is a page whose own name has been made to lead to the node.
    for origin in ["http://elsewhere.test", "null", "http://evil.test:2379"] {
        assert!(post(&format!("origin: {origin}\r\n")).await, "{origin} was let in");
    }
    assert!(!post("").await);
}

#[tokio::test]
async fn each_role_has_its_rights_and_no_more() {
    use Right::*;
    let fleet = Fleet::found_with_tls(5).await;
    let node = fleet[0].client;
    let flags =
        ["read-only", "read-write", "admin"].map(|it| fleet.authority(&format!("certify {it} --role {it}")));
    fleet.authority("certify limited-writer --role read-write --prefix k");
    fleet.authority("certify limited-reader --role read-only --prefix k");
    fleet.authority("certify monitor --role monitor");
    for (caller, held) in [
        (Caller::client(&fleet, "admin"), &[Enter, Monitor, SeeTheRing, Read, Write, Administer][..]),
        (Caller::client(&fleet, "read-write"), &[Enter, Monitor, SeeTheRing, Read, Write]),
        (Caller::client(&fleet, "read-only"), &[Enter, Monitor, SeeTheRing, Read]),
        (Caller::client(&fleet, "monitor"), &[Enter, Monitor]),
        (Caller::client(&fleet, "limited-writer"), &[Enter, Read, Write]),
        (Caller::client(&fleet, "limited-reader"), &[Enter, Read]),
        (Caller::node(&fleet, &fleet[1].invitation), &[Enter, Monitor, SeeTheRing]),
    ] {
        for (needed, route) in routes(&fleet) {
            let reception = eventually(async || match caller.visit(node, &route).await {
                Reception::Failed(why) => Err(format!("{route:?}: {why}")),
                reception => Ok(reception),
            });
            let expected = if held.contains(&needed) { Reception::Served } else { Reception::Forbidden };
            assert_eq!(reception.await, expected, "{held:?} on {route:?}");
        }
    }

    let admin = Caller::client(&fleet, "admin");
    let forged = admin.http(node, "POST /v3/kv/put", "sec-fetch-site: cross-site\r\n", r#"{"key": "aw=="}"#);
    assert_eq!(forged.await.unwrap(), Reception::Forbidden);

    let run = |flags: &str, line: &str| {
        let words = flags.split_whitespace().chain(line.split(' '));
        let output = etcdctl(node).current_dir(fleet.folder()).args(words).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    assert_eq!(run(&flags[1], "put colour green"), "OK\n");
    assert!(run(&flags[0], "put colour red").ends_with("etcdserver: permission denied\n"));
    assert_eq!(run(&flags[0], "get colour"), "colour\ngreen\n");
    assert!(run(&flags[0], "member list").contains(&format!("https://{node}")));
}

#[tokio::test]
async fn a_command_says_why_it_is_refused() {
    let fleet = Fleet::found_with_tls(5).await;
    let (clients, peers) = (fleet[0].client, fleet[0].peer);
    fleet.authority("create --dir elsewhere");
    fleet.authority("invite foreign --site default --dir elsewhere");
    for (node, invitation, why) in [
        (clients, "foreign.invitation", "it is of another ring"),
        (peers, "node0.invitation", "not a client port"),
    ] {
        let line = format!("status --endpoint https://{node} --cert {invitation}");
        let output = torc().current_dir(fleet.folder()).args(line.split(' ')).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(why), "{output:?}");
    }
}
