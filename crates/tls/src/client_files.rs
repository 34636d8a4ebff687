//! A client's certificate and its key, for somebody who acts as that client without a handshake.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rcgen::KeyPair;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use x509_parser::parse_x509_certificate;

use crate::authorities::is_signed_by;
use crate::{Authorities, Certificate, Revocations, Role, files};

/// As `torc authority certify` writes them.
#[derive(Clone, Debug)]
pub struct ClientFiles {
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl ClientFiles {
    /// Fails unless the `ring` would admit a client with these files.
    pub fn check(&self, ring: &Authorities, revocations: &Revocations) -> Result<Certificate> {
        let (certificate, public_key) = files::read(&self.cert, |text| {
            let der = chain_in(text)?.remove(0);
            let (_, signed) = parse_x509_certificate(&der)?;
            let is_signed = ring.trusted().iter().any(|authority| is_signed_by(&der, authority));
            ensure!(is_signed, "the authority of this ring has not signed it");
            let certificate = Certificate::parse(&der)?;
            ensure!(certificate.role != Role::Node, "it is an invitation, not a client's certificate");
            ensure!(!certificate.time_left().is_zero(), "it has expired");
            ensure!(!revocations.contains(&certificate), "it has been revoked");
            Ok((certificate, signed.public_key().subject_public_key.data.to_vec()))
        })?;
        files::read(&self.key, |text| {
            let suits = KeyPair::try_from(&key_in(text)?)?.public_key_raw() == public_key;
            ensure!(suits, "it is not the key of {}", self.cert.display());
            Ok(certificate)
        })
    }
}

pub(crate) fn chain_in(text: &str) -> Result<Vec<CertificateDer<'static>>> {
    let chain: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    ensure!(!chain.is_empty(), "there is no certificate in it");
    Ok(chain)
}

pub(crate) fn key_in(text: &str) -> Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_slice(text.as_bytes()).context("it holds no key")
}
