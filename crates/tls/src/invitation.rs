//! The one file that a donor gets: in PEM, the node's certificate with its site and addresses to join, the
//! authority's, the node's key, and the revocations so far. Renewals may follow. Any other text is for people.
//!
//! Ordinary TLS clients want a server's address in its certificate, and nobody knows a donor's in advance.
//! So the node's certificate may sign one more, which the node makes for the addresses that it has.

use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use pem::Pem;
use rcgen::{DnType, Issuer, KeyPair, SanType};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_parser::parse_x509_certificate;

use crate::authorities::{is_signed_by, is_successor, name_of};
use crate::renewals::{self, HEADING, RENEWAL, blocks_in};
use crate::terms::Terms;
use crate::{Address, Authorities, Certificate, Credentials, Name, Revocations, Role, certificate, files};

pub struct Invitation {
    /// What it was parsed from, secret key included.
    pub text: String,
    /// The latest, which is what its peers see.
    pub certificate: Certificate,
    pub authorities: Authorities,
    pub seeds: Vec<Address>,
    pub site: Option<String>,
    pub revocations: Revocations,
    /// The latest certificate by each authority that counts and has signed one, the oldest authority first.
    own: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
}

impl Invitation {
    pub(crate) fn compose(name: &Name, terms: &Terms, blocks: &[String]) -> String {
        let site = terms.site.as_ref().map(|site| format!(", at the site {site}")).unwrap_or_default();
        format!(
            "An invitation for {name} to a torc ring{site}. Keep it secret, and run:\n  \
             sudo torc join THIS_FILE\n\n{}",
            blocks.concat()
        )
    }

    pub fn read(path: &Path) -> Result<Self> {
        files::read(path, Self::parse)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let whole = unquoted(text);
        let (text, added) = whole.split_once(HEADING).unwrap_or((&whole, ""));
        let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
        let Ok(Ok([own, authority])) = certificates.map(<[_; 2]>::try_from) else {
            ensure!(
                !text.contains("An invitation for "),
                "the invitation is cut off, is there twice, or has lost its line ends; save it again as it was sent"
            );
            bail!("it is not an invitation, such as `torc authority invite` makes");
        };
        let first = Certificate::parse(&own)?;
        ensure!(first.role == Role::Node, "it is a client's certificate, not an invitation");
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).context("its key is missing")?;

        let (public_key, (_, signed)) = (KeyPair::try_from(&key)?, parse_x509_certificate(&own)?);
        let is_whole = is_signed_by(&own, &authority) && is_for(&own, &public_key);
        ensure!(is_whole, "its key and its certificates do not belong together");

        let Terms { seeds, site, .. } = match Terms::in_certificate(&signed)? {
            Some(terms) => terms,
            None => Terms::before_certificate(text)?,
        };
        let (authorities, own) =
            latest(Authorities::starting_with(authority), &[own], &public_key, &blocks_in(added));
        let certificate = Certificate::parse(own.last().expect("there is at least the first"))?;
        let revocations = Revocations::recalled(text, &authorities)?;
        Ok(Self { text: whole, certificate, authorities, seeds, site, revocations, own, key })
    }

    /// What it has to gain from another invitation's text, or from renewals that have been verified. That is to be appended.
    pub fn news_in(&self, text: &str) -> Result<String> {
        let key = KeyPair::try_from(&self.key)?;
        let (authorities, own) = latest(self.authorities.clone(), &self.own, &key, &blocks_in(text));
        let steps = authorities.steps().filter(|step| !self.authorities.steps().any(|it| it == *step));
        let renewals = own.iter().filter(|it| !self.own.contains(it)).map(|it| Pem::new(RENEWAL, &it[..]));
        Ok(renewals::compose(&Vec::from_iter(steps.chain(renewals))))
    }

    pub fn with_news_in(&self, text: &str) -> Result<Self> {
        Self::parse(&(self.text.clone() + &self.news_in(text)?))
    }

    /// Whether it is from an authority that the `former` invitation knows, or from a successor of one.
    pub fn is_for_ring_of(&self, former: &Self) -> bool {
        let (known, steps) = (former.authorities.all(), blocks_in(&self.text));
        self.authorities.all().iter().any(|it| known.iter().any(|known| name_of(known) == name_of(it)))
            || steps.iter().any(|step| is_successor(step.contents(), former.authorities.newest()))
    }

    /// For peers, who accept a successor's certificate even before they have heard of it.
    pub fn credentials(&self, addresses: &[IpAddr]) -> Result<Credentials> {
        let mut credentials = self.credentials_under(&self.own[self.own.len() - 1], addresses)?;
        credentials.chain.extend(self.authorities.successor().cloned());
        Ok(credentials)
    }

    /// Clients may know nothing but the old authority for as long as that counts.
    pub fn credentials_for_clients(&self, addresses: &[IpAddr]) -> Result<Credentials> {
        self.credentials_under(&self.own[0], addresses)
    }

    /// Good for `addresses`, for `localhost`, and for the invited name and the shared one as host names.
    fn credentials_under(&self, own: &CertificateDer<'static>, addresses: &[IpAddr]) -> Result<Credentials> {
        let (certificate, (_, parsed)) = (Certificate::parse(own)?, parse_x509_certificate(own)?);
        let shared_name = Terms::in_certificate(&parsed)?.and_then(|terms| terms.shared_name);
        let mut params = certificate.params();
        // A subject that equals its issuer would look self-signed.
        params.distinguished_name.remove(DnType::OrganizationalUnitName);
        params.serial_number = None;
        params.not_before = certificate.begins.into();
        for host in certificate.hosts(shared_name.as_ref()) {
            params.subject_alt_names.push(SanType::DnsName(host.try_into()?));
        }
        params.subject_alt_names.extend(addresses.iter().copied().map(SanType::IpAddress));

        let issuer = Issuer::from_ca_cert_der(own, KeyPair::try_from(&self.key)?)?;
        let key = certificate::new_key()?;
        let chain = vec![params.signed_by(&key, &issuer)?.into(), own.clone()];
        Ok(Credentials::new(self.authorities.trusted().into(), chain, key.into()))
    }
}

/// Which authorities count after `blocks`, and the best certificate for `key` by each. If none of them has signed one, it
/// keeps what it has, which is then good for nothing.
fn latest(
    authorities: Authorities,
    own: &[CertificateDer<'static>],
    key: &KeyPair,
    blocks: &[Pem],
) -> (Authorities, Vec<CertificateDer<'static>>) {
    let authorities = authorities.after(blocks);
    let renewals = blocks.iter().filter(|block| block.tag() == RENEWAL && is_for(block.contents(), key));
    let candidates = Vec::from_iter(renewals.map(Pem::contents).chain(own.iter().map(|it| &it[..])));
    let best_by = |authority: &CertificateDer| {
        let signed = candidates.iter().filter(|it| is_signed_by(it, authority));
        let rank = |der: &&&[u8]| Certificate::parse(&(**der).into()).ok().map(|it| it.rank());
        signed.max_by_key(rank).map(|der| CertificateDer::from(der.to_vec()))
    };
    let best = Vec::from_iter(authorities.trusted().iter().filter_map(best_by));
    (authorities, if best.is_empty() { own.into() } else { best })
}

fn is_for(certificate: &[u8], key: &KeyPair) -> bool {
    let parsed = parse_x509_certificate(certificate);
    parsed.is_ok_and(|(_, it)| it.public_key().subject_public_key.as_ref() == key.public_key_raw())
}

/// Undoes what mail does to PEM: quoting, indenting, and the quoted-printable form of its padding.
fn unquoted(text: &str) -> String {
    let is_margin = |character: char| character == '>' || character.is_whitespace();
    let clean = |line: &str| line.trim_start_matches(is_margin).trim_end().replace("=3D", "=") + "\n";
    text.split(['\r', '\n']).filter(|line| !line.is_empty()).map(clean).collect()
}
