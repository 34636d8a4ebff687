//! The revoked certificates, as X.509 CRLs. Those carry the authority's signature, so they may come from anybody.
//!
//! Each list normally has all that the one before it had, and replaces it. But two copies of the authority's folder can
//! sign lists of which neither includes the other. Both are then kept, so that no revocation is ever undone, and so that
//! all who have seen the same lists agree, in whatever order they saw them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use rcgen::{CertificateRevocationListParams, Issuer, KeyIdMethod, RevokedCertParams, SigningKey};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use x509_parser::{parse_x509_certificate, parse_x509_crl};
use xxhash_rust::xxh3::Xxh3;

use crate::{Certificate, files};

#[derive(Clone, Debug)]
pub struct Revocations {
    /// The longest first. There is at least one, and none includes another.
    lists: Vec<List>,
    pem: String,
}

#[derive(Clone, Debug)]
struct List {
    edition: u64,
    serials: BTreeSet<u128>,
    der: CertificateRevocationListDer<'static>,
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
        Ok(Self::of(vec![List { edition, serials, der: params.signed_by(issuer)?.into() }]))
    }

    /// Reads the lists in `text`, and nothing else of it.
    pub(crate) fn verify(text: &str, authority: &CertificateDer) -> Result<Self> {
        let ders: Result<Vec<_>, _> = CertificateRevocationListDer::pem_slice_iter(text.as_bytes()).collect();
        let mut ders = ders.context("the list of revocations is damaged")?;
        ensure!(!ders.is_empty(), "there is no list of revocations in it");
        // Repeats of one list must not cost a signature each.
        ders.sort_by(|one, other| one[..].cmp(other));
        ders.dedup();
        Ok(Self::of(ders.into_iter().map(|der| List::verify(der, authority)).collect::<Result<_>>()?))
    }

    fn of(mut candidates: Vec<List>) -> Self {
        candidates
            .sort_by_cached_key(|list| Reverse((list.serials.len(), list.edition, list.serials.clone())));
        let mut lists: Vec<List> = Vec::new();
        for list in candidates {
            if !lists.iter().any(|kept| kept.serials.is_superset(&list.serials)) {
                lists.push(list);
            }
        }
        let pem = lists.iter().map(|list| pem::encode(&pem::Pem::new("X509 CRL", &list.der[..]))).collect();
        Self { lists, pem }
    }

    /// All that either has revoked.
    pub fn union(&self, other: &Self) -> Self {
        Self::of([&self.lists[..], &other.lists].concat())
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write(path, &self.pem)
    }

    pub fn edition(&self) -> u64 {
        self.lists.iter().map(|list| list.edition).max().unwrap_or(0)
    }

    /// Tells whether two nodes have the same lists.
    pub fn fingerprint(&self) -> u64 {
        let mut hash = Xxh3::new();
        for list in &self.lists {
            hash.update(&list.edition.to_le_bytes());
            hash.update(&(list.serials.len() as u64).to_le_bytes());
            list.serials.iter().for_each(|serial| hash.update(&serial.to_le_bytes()));
        }
        hash.digest()
    }

    /// Whether it takes lists from several copies of the authority to say what is revoked.
    pub fn has_diverged(&self) -> bool {
        self.lists.len() > 1
    }

    pub fn pem(&self) -> &str {
        &self.pem
    }

    /// A handshake looks at only one list of an authority. For the others there is [`contains`](Self::contains).
    pub(crate) fn longest_list(&self) -> CertificateRevocationListDer<'static> {
        self.lists[0].der.clone()
    }

    pub fn serials(&self) -> impl ExactSizeIterator<Item = u128> {
        BTreeSet::from_iter(self.lists.iter().flat_map(|list| &list.serials).copied()).into_iter()
    }

    pub fn contains(&self, certificate: &Certificate) -> bool {
        self.lists.iter().any(|list| list.serials.contains(&certificate.serial))
    }
}

impl List {
    fn verify(der: CertificateRevocationListDer<'static>, authority: &CertificateDer) -> Result<Self> {
        let (rest, list) = parse_x509_crl(&der).context("the list of revocations is damaged")?;
        let signed = list.verify_signature(parse_x509_certificate(authority)?.1.public_key());
        signed.ok().filter(|()| rest.is_empty()).context("this ring's authority did not sign the list")?;
        let serials = list.iter_revoked_certificates().map(|entry| entry.serial().try_into());
        Ok(Self {
            edition: list.crl_number().context("the list has no number")?.try_into()?,
            serials: serials.collect::<Result<_, _>>()?,
            der,
        })
    }
}
