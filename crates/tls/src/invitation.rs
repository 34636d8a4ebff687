//! The one file that a donor gets: in PEM, the node's certificate with its site and addresses to join, the
//! authority's, the node's key, and the revocations so far. Any other text in the file is for people.
//!
//! Ordinary TLS clients want a server's address in its certificate, and nobody knows a donor's in advance.
//! So the node's certificate may sign one more, which the node makes for the addresses that it has.

use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rcgen::{DnType, Issuer, KeyPair, SanType};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_parser::parse_x509_certificate;

use crate::terms::Terms;
use crate::{Address, Certificate, Credentials, Name, Revocations, Role, certificate, files};

pub struct Invitation {
    /// What it was parsed from, secret key included.
    pub text: String,
    pub certificate: Certificate,
    pub seeds: Vec<Address>,
    pub site: Option<String>,
    pub revocations: Revocations,
    shared_name: Option<Name>,
    own: CertificateDer<'static>,
    authority: CertificateDer<'static>,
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
        let text = &unquoted(text);
        let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
        let Ok(Ok([own, authority])) = certificates.map(<[_; 2]>::try_from) else {
            bail!("it is not an invitation, such as `torc authority invite` makes");
        };
        let certificate = Certificate::parse(&own)?;
        ensure!(certificate.role == Role::Node, "it is a client's certificate, not an invitation");
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).context("its key is missing")?;

        let (signed, signer) = (parse_x509_certificate(&own)?.1, parse_x509_certificate(&authority)?.1);
        let is_whole = signed.verify_signature(Some(signer.public_key())).is_ok()
            && signed.public_key().subject_public_key.as_ref() == KeyPair::try_from(&key)?.public_key_raw();
        ensure!(is_whole, "its key and its certificates do not belong together");

        let Terms { seeds, site, shared_name } = match Terms::in_certificate(&signed)? {
            Some(terms) => terms,
            None => Terms::before_certificate(text)?,
        };
        let revocations = Revocations::verify(text, &authority)?;
        Ok(Self {
            text: text.clone(),
            certificate,
            seeds,
            site,
            revocations,
            shared_name,
            own,
            authority,
            key,
        })
    }

    pub fn is_for_same_ring(&self, other: &Self) -> bool {
        self.authority == other.authority
    }

    /// Good for `addresses`, for `localhost`, and for the invited name and the shared one as host names.
    pub fn credentials(&self, addresses: &[IpAddr]) -> Result<Credentials> {
        let mut params = self.certificate.params();
        // A subject that equals its issuer would look self-signed.
        params.distinguished_name.remove(DnType::OrganizationalUnitName);
        params.serial_number = None;
        // This machine's clock may be wrong now, and be corrected later.
        params.not_before = parse_x509_certificate(&self.own)?.1.validity().not_before.to_datetime();
        for host in self.certificate.hosts(self.shared_name.as_ref()) {
            params.subject_alt_names.push(SanType::DnsName(host.try_into()?));
        }
        params.subject_alt_names.extend(addresses.iter().copied().map(SanType::IpAddress));

        let issuer = Issuer::from_ca_cert_der(&self.own, KeyPair::try_from(&self.key)?)?;
        let key = certificate::new_key()?;
        let chain = vec![params.signed_by(&key, &issuer)?.into(), self.own.clone()];
        Ok(Credentials::new(self.authority.clone(), chain, key.into()))
    }
}

/// Undoes what mail does to PEM: quoting, indenting, and the quoted-printable form of its padding.
fn unquoted(text: &str) -> String {
    let is_margin = |character: char| character == '>' || character.is_whitespace();
    let clean = |line: &str| line.trim_start_matches(is_margin).trim_end().replace("=3D", "=") + "\n";
    text.split(['\r', '\n']).filter(|line| !line.is_empty()).map(clean).collect()
}
