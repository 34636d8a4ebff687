//! The list of revoked certificates, as an X.509 CRL. It carries the authority's signature, so it may
//! come from anybody. It only grows, and the highest edition holds.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use rcgen::{CertificateRevocationListParams, Issuer, KeyIdMethod, RevokedCertParams, SigningKey};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use crate::{Certificate, files};

#[derive(Clone, Debug)]
pub struct Revocations {
    edition: u64,
    serials: BTreeSet<u128>,
    pem: String,
    pub(crate) der: CertificateRevocationListDer<'static>,
}

impl Revocations {
    pub(crate) fn sign(
        serials: impl IntoIterator<Item = u128>,
        edition: u64,
        issuer: &Issuer<impl SigningKey>,
    ) -> Result<Self> {
        let serials = BTreeSet::from_iter(serials);
        let now = SystemTime::now().into();
        let entry = |serial: &u128| RevokedCertParams {
            serial_number: serial.to_be_bytes().to_vec().into(),
            revocation_time: now,
            reason_code: None,
            invalidity_date: None,
        };
        let params = CertificateRevocationListParams {
            this_update: now,
            // The list must not expire, since the authority is not on line to sign a fresh one.
            next_update: rcgen::date_time_ymd(9999, 1, 1),
            crl_number: edition.into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let list = params.signed_by(issuer)?;
        Ok(Self { edition, serials, pem: list.pem()?, der: list.into() })
    }

    /// Reads the first list in `text`, and nothing else of it.
    pub(crate) fn verify(text: &str, authority: &CertificateDer) -> Result<Self> {
        let der = CertificateRevocationListDer::from_pem_slice(text.as_bytes())
            .context("there is no list of revocations in it")?;
        let (rest, list) = parse_x509_crl(&der).context("the list of revocations is damaged")?;
        let signed = list.verify_signature(parse_x509_certificate(authority)?.1.public_key());
        signed.ok().filter(|()| rest.is_empty()).context("this ring's authority did not sign the list")?;
        let serials = list.iter_revoked_certificates().map(|entry| entry.serial().try_into());
        Ok(Self {
            edition: list.crl_number().context("the list has no number")?.try_into()?,
            serials: serials.collect::<Result<_, _>>()?,
            pem: pem::encode(&pem::Pem::new("X509 CRL", der.as_ref())),
            der,
        })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write(path, &self.pem)
    }

    pub fn edition(&self) -> u64 {
        self.edition
    }

    pub fn pem(&self) -> &str {
        &self.pem
    }

    pub fn serials(&self) -> impl ExactSizeIterator<Item = u128> {
        self.serials.iter().copied()
    }

    pub fn contains(&self, certificate: &Certificate) -> bool {
        self.serials.contains(&certificate.serial)
    }
}
