//! The revoked certificates, as X.509 CRLs. Those carry the authority's signature, so they may come from anybody.
//!
//! Each list normally has all that the one before it had, and replaces it. But two copies of the authority's folder can
//! sign lists of which neither includes the other. Both are then kept, so that no revocation is ever undone, and so that
//! all who have seen the same lists agree, in whatever order they saw them. A list stays in force when its authority has
//! been replaced, but nobody takes it in any more.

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

use crate::authorities::{common_name, name_of};
use crate::{Authorities, Certificate, certificate, files};

const FOREIGN: &str = "this ring's authority did not sign the list";

#[derive(Clone, Debug)]
pub struct Revocations {
    /// The longest first. There is at least one, and none includes another.
    lists: Vec<List>,
    lineages: BTreeSet<u64>,
    pem: String,
    fingerprint: u64,
}

#[derive(Clone, Debug)]
struct List {
    authority: String,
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
        let der = CertificateRevocationListDer::from(params.signed_by(issuer)?);
        let authority = common_name(parse_x509_crl(&der)?.1.issuer())?;
        Ok(Self::of(vec![List { authority, edition, serials, der }]))
    }

    /// Reads the lists in `text` that an authority has signed which still counts.
    pub fn offered(text: &str, authorities: &Authorities) -> Result<Self> {
        Self::verify(text, authorities.trusted())
    }

    /// Also reads those of former authorities, so `text` must be what this node has accepted before.
    pub fn recalled(text: &str, authorities: &Authorities) -> Result<Self> {
        Self::verify(text, authorities.all())
    }

    /// Reads the lists of `authorities` in `text`, and nothing else of it.
    pub(crate) fn verify(text: &str, authorities: &[CertificateDer]) -> Result<Self> {
        let ders: Result<Vec<_>, _> = CertificateRevocationListDer::pem_slice_iter(text.as_bytes()).collect();
        let mut ders = ders.context("the list of revocations is damaged")?;
        ensure!(!ders.is_empty(), "there is no list of revocations in it");
        // Repeats of one list must not cost a signature each.
        ders.sort_by(|one, other| one[..].cmp(other));
        ders.dedup();
        let lists = ders.into_iter().filter_map(|der| List::verify(der, authorities).transpose());
        let lists: Vec<_> = lists.collect::<Result<_>>()?;
        ensure!(!lists.is_empty(), FOREIGN);
        Ok(Self::of(lists))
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
        let lineages =
            lists.iter().flat_map(|list| &list.serials).copied().map(certificate::lineage).collect();
        let mut hash = Xxh3::new();
        for list in &lists {
            hash.update(&list.edition.to_le_bytes());
            hash.update(&(list.serials.len() as u64).to_le_bytes());
            list.serials.iter().for_each(|serial| hash.update(&serial.to_le_bytes()));
        }
        Self { lists, lineages, pem, fingerprint: hash.digest() }
    }

    /// All that either has revoked.
    pub fn union(&self, other: &Self) -> Self {
        Self::of([&self.lists[..], &other.lists].concat())
    }

    /// Whether it has a list that whoever has the `other` ones would take in.
    pub fn adds_to(&self, other: &Self, authorities: &Authorities) -> bool {
        let names = authorities.names();
        let current = self.lists.iter().filter(|list| names.contains(&list.authority));
        Self::of(current.chain(&other.lists).cloned().collect()).fingerprint() != other.fingerprint()
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write(path, &self.pem)
    }

    pub fn edition(&self) -> u64 {
        self.lists.iter().map(|list| list.edition).max().unwrap_or(0)
    }

    /// Tells whether two nodes have the same lists.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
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
        self.lineages.contains(&certificate.lineage())
    }
}

impl List {
    /// `None` if it is in some other authority's name.
    fn verify(
        der: CertificateRevocationListDer<'static>,
        authorities: &[CertificateDer],
    ) -> Result<Option<Self>> {
        let (rest, list) = parse_x509_crl(&der).context("the list of revocations is damaged")?;
        let authority = common_name(list.issuer())?;
        let Some(signer) = authorities.iter().find(|it| name_of(it) == authority) else { return Ok(None) };
        let signed = list.verify_signature(parse_x509_certificate(signer)?.1.public_key());
        signed.ok().filter(|()| rest.is_empty()).context(FOREIGN)?;
        let serials = list.iter_revoked_certificates().map(|entry| entry.serial().try_into());
        Ok(Some(Self {
            authority,
            edition: list.crl_number().context("the list has no number")?.try_into()?,
            serials: serials.collect::<Result<_, _>>()?,
            der,
        }))
    }
}
