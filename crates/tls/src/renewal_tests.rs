use std::fs;
use std::time::{Duration, SystemTime};

use pem::Pem;
use rcgen::{BasicConstraints, IsCa, Issuer, KeyPair};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tempfile::TempDir;

use crate::authorities::step;
use crate::client_files::key_in;
use crate::{Authority, Certificate, Invitation, Renewals, Revocations, Role, certificate, files, renewals};

const HOUR: Duration = Duration::from_hours(1);
const YEAR: Duration = Duration::from_hours(365 * 24);

fn authority() -> (TempDir, Authority) {
    let folder = TempDir::new().unwrap();
    let authority = Authority::create(folder.path()).unwrap();
    (folder, authority)
}

fn invite(authority: &Authority, name: &str) -> Invitation {
    let file = tempfile::NamedTempFile::new().unwrap();
    authority.invite(&name.parse().unwrap(), HOUR, &[], Some("north"), file.path()).unwrap();
    Invitation::read(file.path()).unwrap()
}

fn renew(authority: &Authority, lifetime: Duration) -> String {
    authority.renew(lifetime).unwrap();
    authority.renewals().unwrap().unwrap().pem
}

fn replace(authority: Authority) -> Authority {
    let both = authority.name_successor().unwrap();
    let farewell = both.farewell().unwrap();
    both.follow(&farewell.pem).unwrap()
}

#[test]
fn a_renewal_keeps_the_terms_and_is_never_shortened() {
    let (_folder, authority) = authority();
    let alice = invite(&authority, "alice");
    let renewed = alice.with_news_in(&renew(&authority, YEAR)).unwrap();
    assert!(renewed.certificate.time_left() > YEAR - HOUR);
    assert_eq!(
        (renewed.site.as_deref(), &renewed.certificate.name),
        (Some("north"), &alice.certificate.name)
    );
    assert_eq!(renewed.news_in(&renew(&authority, HOUR)).unwrap(), "");
}

#[test]
fn a_record_that_the_authority_has_not_signed_is_not_renewed() {
    let ((folder, authority), (elsewhere, other)) = (authority(), authority());
    invite(&authority, "alice");
    invite(&other, "mallory");
    let planted = fs::read_dir(elsewhere.path().join("issued")).unwrap().next().unwrap().unwrap();
    fs::copy(planted.path(), folder.path().join("issued").join(planted.file_name())).unwrap();
    authority.certify(&"client".parse().unwrap(), Role::Admin, None, HOUR, elsewhere.path()).unwrap();
    assert_eq!(
        Vec::from_iter(authority.renew(YEAR).unwrap().iter().map(|it| it.name.to_string())),
        ["alice"]
    );
}

#[test]
fn an_invitation_outlasts_an_addition_that_is_cut_short_anywhere() {
    let (_folder, authority) = authority();
    let alice = invite(&authority, "alice");
    let renewals = renew(&authority, YEAR);
    let news = alice.news_in(&renewals).unwrap();
    for length in 0..news.len() {
        let torn = Invitation::parse(&(alice.text.clone() + &news[..length])).unwrap();
        assert!(torn.with_news_in(&renewals).unwrap().certificate.time_left() > HOUR, "{length}");
    }
}

#[test]
fn renewals_count_only_whole() {
    let (_folder, authority) = authority();
    let (alice, _) = (invite(&authority, "alice"), invite(&authority, "bob"));
    let blocks = pem::parse_many(renew(&authority, YEAR)).unwrap();
    let verify = |blocks: &[Pem]| Renewals::verify(&pem::encode_many(blocks), &alice.authorities);
    assert!(verify(&blocks).is_ok());
    for index in 0..blocks.len() {
        assert!(verify(&[&blocks[..index], &blocks[index + 1..]].concat()).is_err());
    }
}

#[test]
fn a_node_cannot_pass_for_a_successor() {
    let (_folder, authority) = authority();
    let (alice, sly) = (invite(&authority, "alice"), invite(&authority, "sly"));
    let own = CertificateDer::from_pem_slice(sly.text.as_bytes()).unwrap();
    let key = KeyPair::try_from(&key_in(&sly.text).unwrap()).unwrap();
    let forged = Renewals::sign(vec![step(&own, true)], u64::MAX, &key).unwrap();
    assert!(Renewals::verify(&forged.pem, &alice.authorities).is_err());
}

/// Its connections must end with the old authority.
#[test]
fn the_old_key_cannot_pass_for_its_successor() {
    let (folder, authority) = authority();
    let old_key = KeyPair::from_pem(&fs::read_to_string(folder.path().join("ca.key")).unwrap()).unwrap();
    let authorities = authority.name_successor().unwrap().authorities;
    let (old, names) =
        (Issuer::from_ca_cert_der(&authorities.trusted()[0], old_key).unwrap(), authorities.names());
    assert!(Renewals::verify(&Renewals::sign(Vec::new(), 1, old.key()).unwrap().pem, &authorities).is_err());

    let (mut namesake, key) =
        (certificate::params(&names[1], SystemTime::now() + HOUR), KeyPair::generate().unwrap());
    namesake.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
    let admin = Certificate::new("thief".parse().unwrap(), Role::Admin, HOUR).params();
    let admin = admin.signed_by(&key, &Issuer::from_params(&namesake, &key)).unwrap();
    let chain = [admin.into(), namesake.signed_by(&key, &old).unwrap().into()];
    assert_eq!(Certificate::in_chain(&chain, authorities.trusted()).unwrap().authority, names[0]);
}

#[test]
fn a_revocation_outlasts_its_authority_even_if_the_successor_never_heard_of_it() {
    let ((folder, authority), copy) = (authority(), TempDir::new().unwrap());
    let (alice, bob) = (invite(&authority, "alice"), invite(&authority, "bob"));
    for file in ["ca.key", "ca.crt", "revoked.crl"] {
        fs::copy(folder.path().join(file), copy.path().join(file)).unwrap();
    }
    let unheard =
        Authority::open(copy.path()).unwrap().revoke(std::slice::from_ref(&bob.certificate)).unwrap();
    let successor = replace(authority);
    let [alice, bob] = [alice, bob].map(|it| it.with_news_in(&renew(&successor, YEAR)).unwrap());
    let theirs = successor.revoke(std::slice::from_ref(&alice.certificate)).unwrap();
    let kept = Revocations::recalled(unheard.union(&theirs).pem(), &alice.authorities).unwrap();
    assert!(kept.contains(&bob.certificate));
    // Otherwise two nodes would send each other such lists for ever.
    assert!(!kept.adds_to(&theirs, &alice.authorities));
}

#[test]
fn an_invitation_from_a_later_authority_is_for_the_same_ring() {
    let ((_folder, authority), (_elsewhere, other)) = (authority(), authority());
    let early = invite(&authority, "alice");
    let late = invite(&replace(replace(authority)), "alice");
    assert!(late.is_for_ring_of(&early) && !invite(&replace(other), "alice").is_for_ring_of(&early));
}

#[test]
fn a_replacement_that_was_interrupted_in_the_folder_is_completed() {
    let (folder, authority) = authority();
    let both = authority.name_successor().unwrap();
    let (successor, farewell) = (both.authorities.names().remove(1), both.farewell().unwrap());
    let before = ["next.pem", "ca.key", "ca.crt"]
        .map(|name| folder.path().join(name))
        .map(|it| (fs::read(&it).unwrap(), it));
    both.follow(&farewell.pem).unwrap();
    for unwritten in 1..=before.len() {
        before[..unwritten].iter().for_each(|(text, file)| fs::write(file, text).unwrap());
        let authority = Authority::open(folder.path()).unwrap();
        assert_eq!(invite(&authority, "alice").certificate.authority, successor);
    }
}

#[test]
fn a_renewal_brings_the_shared_name_to_an_invitation_that_lasts_long_enough() {
    let (_folder, authority) = authority();
    let mut alice = invite(&authority, "alice");
    for name in ["db.example.org", "other.example.org", "db.example.org"] {
        authority.set_shared_name(&name.parse().unwrap()).unwrap();
        alice = alice.with_news_in(&renew(&authority, Duration::ZERO)).unwrap();
        let shown = &alice.credentials_for_clients(&[]).unwrap().chain[0];
        assert!(shown.windows(name.len()).any(|part| part == name.as_bytes()), "{name}");
        assert_eq!(alice.news_in(&renew(&authority, Duration::ZERO)).unwrap(), "");
    }
}

#[test]
fn a_renewal_that_has_not_begun_is_passed_over_and_signed_anew() {
    let (folder, authority) = authority();
    let alice = invite(&authority, "alice");
    // As release 0.2.0 signs under a fast clock.
    let mut params = alice.certificate.renewal(SystemTime::now() + 2 * YEAR).params();
    params.not_before = (SystemTime::now() + HOUR).into();
    let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&read("ca.crt"), KeyPair::from_pem(&read("ca.key")).unwrap());
    let key = KeyPair::try_from(&key_in(&alice.text).unwrap()).unwrap();
    let early = params.signed_by(&key, &issuer.unwrap()).unwrap();
    fs::write(folder.path().join("issued/early.crt"), early.pem()).unwrap();

    let block = renewals::compose(&[Pem::new(renewals::RENEWAL, &early.der()[..])]);
    let unharmed = Invitation::parse(&(alice.text.clone() + &block)).unwrap();
    assert_eq!(unharmed.certificate, alice.certificate);
    let renewed = unharmed.with_news_in(&renew(&authority, YEAR)).unwrap().certificate;
    assert!(renewed.has_begun() && renewed.time_left() > YEAR);
}

#[test]
fn a_renewal_is_appended_in_the_encoding_of_the_file() {
    let (folder, authority) = authority();
    let (alice, file) = (invite(&authority, "alice"), folder.path().join("alice.invitation"));
    let news = alice.news_in(&renew(&authority, YEAR)).unwrap();
    for bytes_of in [u16::to_le_bytes, u16::to_be_bytes] {
        let saved = Vec::from_iter(format!("\u{feff}{}", alice.text).encode_utf16().flat_map(bytes_of));
        fs::write(&file, saved).unwrap();
        files::append(&file, &news).unwrap();
        assert!(Invitation::read(&file).unwrap().certificate.time_left() > YEAR - HOUR);
    }
}

#[test]
fn every_edition_after_a_farewell_says_that_the_successor_stands_alone() {
    let (_folder, authority) = authority();
    let alice = invite(&authority, "alice");
    let both = authority.name_successor().unwrap();
    both.farewell().unwrap();
    assert_eq!(alice.with_news_in(&renew(&both, YEAR)).unwrap().authorities.names().len(), 1);
}
