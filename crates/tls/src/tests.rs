use std::fs;
use std::time::Duration;

use proptest::prelude::*;
use proptest::sample::Index;
use rcgen::{CertificateParams, Issuer, KeyPair};
use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::{Authority, Invitation, Protocol, Revocations};

const HOUR: Duration = Duration::from_hours(1);

/// The text of an invitation, after one revocation.
fn invitation() -> String {
    let folder = TempDir::new().unwrap();
    let (authority, file) = (Authority::create(folder.path()).unwrap(), folder.path().join("invitation"));
    authority.invite(&"gone".parse().unwrap(), HOUR, &[], None, &file).unwrap();
    authority.revoke(&authority.issued().unwrap()).unwrap();
    authority.invite(&"db.example.org".parse().unwrap(), HOUR, &[], None, &file).unwrap();
    fs::read_to_string(file).unwrap()
}

/// Dials a node under the name `host`, and writes `message` before the node has seen the handshake end.
async fn deliver(host: &str, message: &[u8]) -> std::io::Result<Vec<u8>> {
    let invitation = Invitation::parse(&invitation()).unwrap();
    let credentials = invitation.credentials(&["192.0.2.1".parse().unwrap()]).unwrap();
    let acceptor = credentials.acceptor(&[Protocol::Peer], &invitation.revocations).unwrap();
    let dialler = credentials.dialler(Protocol::Peer, None).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let send = async {
        let (mut stream, _) =
            dialler.connect(host, TcpStream::connect(listener.local_addr()?).await?).await?;
        stream.write_all(message).await?;
        stream.shutdown().await
    };
    let receive = async {
        let ((mut stream, _), mut received) =
            (acceptor.accept(listener.accept().await?.0).await?, Vec::new());
        stream.read_to_end(&mut received).await.map(|_| received)
    };
    Ok(tokio::try_join!(send, receive)?.1)
}

#[tokio::test]
async fn a_large_message_may_follow_the_handshake_at_once() {
    let message = Vec::from_iter((0..1_000_000).map(|index| (index % 251) as u8));
    assert!(deliver("localhost", &message).await.unwrap() == message);
}

#[tokio::test]
async fn a_node_answers_to_its_name_and_its_addresses() {
    for (host, is_its) in
        [("db.example.org", true), ("192.0.2.1", true), ("example.org", false), ("::1", false)]
    {
        assert_eq!(deliver(host, b"").await.is_ok(), is_its, "{host}");
    }
}

#[test]
#[expect(deprecated, reason = "ring has no post-quantum key exchange, and none is made here")]
fn a_donor_cannot_sign_for_a_subdomain_of_its_name() {
    let text = invitation();
    let [own, authority] =
        [0, 1].map(|n| CertificateDer::pem_slice_iter(text.as_bytes()).nth(n).unwrap().unwrap());
    let key = KeyPair::try_from(&PrivateKeyDer::from_pem_slice(text.as_bytes()).unwrap()).unwrap();
    let donor = Issuer::from_ca_cert_der(&own, key).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(authority).unwrap();
    let provider = rustls::crypto::ring::default_provider().into();
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build().unwrap();
    for (signed, host, is_trusted) in [
        ("db.example.org", "db.example.org", true),
        ("www.db.example.org", "www.db.example.org", false),
        ("*.db.example.org", "www.db.example.org", false),
        ("localhost", "localhost", true),
        ("app.localhost", "app.localhost", false),
    ] {
        let params = CertificateParams::new([signed.to_owned()]).unwrap();
        let forged = params.signed_by(&KeyPair::generate().unwrap(), &donor).unwrap();
        let (chain, host) = (std::slice::from_ref(&own), host.try_into().unwrap());
        let verdict = verifier.verify_server_cert(forged.der(), chain, &host, &[], UnixTime::now());
        assert_eq!(verdict.is_ok(), is_trusted, "{signed}");
    }
}

/// What `text` says, in the shapes in which a donor may save it from a mail.
fn terms_when_mailed(text: &str) -> Vec<(Option<String>, Vec<String>)> {
    let mail = format!(
        "Hello,\nthe machine goes to the north\nsite tomorrow\njoin us for tea\n\n{text}\nsite manager\n"
    );
    let with_margin =
        |margin: &str| String::from_iter(mail.lines().map(|line| format!("{margin}{line}\r\n")));
    let utf16 = format!("\u{feff}{mail}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [mail.clone(), with_margin("> > "), with_margin("\t"), mail.replace('=', "=3D")];
    let read = |bytes: Vec<u8>| {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, bytes).unwrap();
        let invitation = Invitation::read(file.path()).unwrap();
        (invitation.site, invitation.seeds.iter().map(ToString::to_string).collect())
    };
    texts.map(String::into_bytes).into_iter().chain([utf16]).map(read).collect()
}

#[test]
fn only_the_signed_site_and_addresses_count() {
    let folder = TempDir::new().unwrap();
    let (authority, file) = (Authority::create(folder.path()).unwrap(), folder.path().join("invitation"));
    let seeds = ["[::1]:2380", "db.example.org:2380"];
    for site in [Some("Zürich north"), None] {
        authority
            .invite(&"alice".parse().unwrap(), HOUR, &seeds.map(|it| it.parse().unwrap()), site, &file)
            .unwrap();
        let text = fs::read_to_string(&file).unwrap().replacen("-----BEGIN", "site south\n-----BEGIN", 1);
        assert_eq!(terms_when_mailed(&text), vec![(site.map(Into::into), seeds.map(Into::into).into()); 5]);
    }
}

#[test]
fn an_invitation_that_mail_has_spoilt_is_not_called_something_else() {
    let text = invitation();
    for spoilt in [&text[..text.len() / 3], &text.repeat(2), &text.replace('\n', " ")] {
        let error = Invitation::parse(spoilt).err().unwrap().to_string();
        assert!(error.contains("save it again"), "{error}");
    }
}

#[test]
fn an_invitation_with_unsigned_terms_keeps_its_site() {
    let text = include_str!("unsigned-terms.invitation");
    assert_eq!(terms_when_mailed(text), vec![(Some("north".into()), vec!["192.0.2.11:2380".into()]); 5]);
    let error = Invitation::parse(&text.replace("site north", "site north\nsite south")).err().unwrap();
    assert!(error.to_string().contains("site south"), "{error}");
}

#[test]
fn an_invitation_with_unsigned_terms_may_have_been_edited_by_hand() {
    let text = include_str!("unsigned-terms.invitation");
    let with_notes = text.replace("site north\n", "site north \n# the old machine\nin the cellar\n");
    for edited in [with_notes, text.replace("site north\n", "") + "site north\n"] {
        assert_eq!(Invitation::parse(&edited).unwrap().site.as_deref(), Some("north"));
    }
}

#[test]
fn a_nodes_own_certificate_begins_with_its_invitation_whatever_its_clock_says() {
    // It was made long before this run, which is as if the node's clock were ahead.
    let text = include_str!("unsigned-terms.invitation");
    let credentials = Invitation::parse(text).unwrap().credentials(&[]).unwrap();
    let begins = |der| x509_parser::parse_x509_certificate(der).unwrap().1.validity().not_before;
    assert_eq!(begins(&credentials.chain[0]), begins(&credentials.chain[1]));
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn damage_to_an_invitation_never_panics_and_never_changes_what_it_says(
        wounds in proptest::collection::vec((0..4usize, any::<Index>(), 1..=u8::MAX), 20),
    ) {
        static TEXT: std::sync::LazyLock<String> = std::sync::LazyLock::new(invitation);
        let intact = Invitation::parse(&TEXT).unwrap();
        let authority = CertificateDer::pem_slice_iter(TEXT.as_bytes()).nth(1).unwrap()?;
        let says = |list: &Revocations| (list.edition(), Vec::from_iter(list.serials()));
        for (block, at, flip) in wounds {
            let mut blocks = pem::parse_many(&*TEXT)?;
            let mut bytes = blocks[block].contents().to_vec();
            *at.get_mut(&mut bytes) ^= flip;
            blocks[block] = pem::Pem::new(blocks[block].tag(), bytes);
            let text = pem::encode_many(&blocks);
            if let Ok(damaged) = Invitation::parse(&text) {
                prop_assert_eq!(&damaged.certificate, &intact.certificate);
            }
            if let Ok(list) = Revocations::verify(&text, std::slice::from_ref(&authority)) {
                prop_assert_eq!(says(&list), says(&intact.revocations));
            }
        }
    }
}
