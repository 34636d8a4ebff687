//! Which authorities count, as one replaces another.
//!
//! An authority names its successor by signing a certificate for it. Both then count, until the successor says that it
//! stands alone. Neither step is ever taken back, and the first successor that somebody hears of is the only one.

use anyhow::{Context, Result};
use pem::Pem;
use rustls::pki_types::CertificateDer;
use x509_parser::parse_x509_certificate;
use x509_parser::x509::X509Name;

/// Both kinds of block hold the certificate that an authority has signed for the next one.
const SUCCESSOR: &str = "TORC SUCCESSOR";
const SOLE_AUTHORITY: &str = "TORC SOLE AUTHORITY";

#[derive(Clone, Debug, PartialEq)]
pub struct Authorities {
    /// Each has signed the next.
    line: Vec<CertificateDer<'static>>,
    /// So many of them count no longer. That leaves one or two.
    replaced: usize,
}

impl Authorities {
    pub(crate) fn starting_with(first: CertificateDer<'static>) -> Self {
        Self { line: vec![first], replaced: 0 }
    }

    /// Takes the steps that `blocks` tell of. The caller answers for a claim that a successor stands alone.
    pub(crate) fn after(mut self, blocks: &[Pem]) -> Self {
        loop {
            let of_successors = blocks.iter().filter(|it| [SUCCESSOR, SOLE_AUTHORITY].contains(&it.tag()));
            if self.successor().is_none() {
                let mut named = of_successors.map(Pem::contents);
                let Some(next) = named.find(|it| is_successor(it, self.newest())) else { return self };
                self.line.push(next.to_vec().into());
            }
            if !blocks.contains(&step(self.newest(), true)) {
                return self;
            }
            self.replaced += 1;
        }
    }

    /// What takes somebody from the first of them to here.
    pub(crate) fn steps(&self) -> impl Iterator<Item = Pem> {
        self.line.iter().enumerate().skip(1).map(|(index, next)| step(next, index <= self.replaced))
    }

    pub(crate) fn all(&self) -> &[CertificateDer<'static>] {
        &self.line
    }

    /// The oldest first.
    pub(crate) fn trusted(&self) -> &[CertificateDer<'static>] {
        &self.line[self.replaced..]
    }

    pub(crate) fn newest(&self) -> &CertificateDer<'static> {
        self.line.last().expect("there is always the first")
    }

    /// Only while it is replacing another.
    pub(crate) fn successor(&self) -> Option<&CertificateDer<'static>> {
        self.trusted().get(1)
    }

    /// The names of those that count, the oldest first.
    pub fn names(&self) -> Vec<String> {
        self.trusted().iter().map(|authority| name_of(authority)).collect()
    }
}

pub(crate) fn step(successor: &[u8], stands_alone: bool) -> Pem {
    Pem::new(if stands_alone { SOLE_AUTHORITY } else { SUCCESSOR }, successor)
}

/// An authority's name has no role in it, unlike that of everybody else whom an authority signs for.
pub(crate) fn is_authority(name: &X509Name) -> bool {
    name.iter_organizational_unit().next().is_none()
}

pub(crate) fn is_successor(next: &[u8], of: &[u8]) -> bool {
    let is_another = |(_, it): (_, x509_parser::certificate::X509Certificate)| {
        it.is_ca() && is_authority(it.subject()) && it.subject() != it.issuer()
    };
    parse_x509_certificate(next).is_ok_and(is_another) && is_signed_by(next, of)
}

pub(crate) fn is_signed_by(signed: &[u8], signer: &[u8]) -> bool {
    let (Ok((_, signed)), Ok((_, signer))) = (parse_x509_certificate(signed), parse_x509_certificate(signer))
    else {
        return false;
    };
    signed.issuer() == signer.subject() && signed.verify_signature(Some(signer.public_key())).is_ok()
}

/// It is the same in an authority's own certificate, and in the one that its predecessor has signed.
pub(crate) fn name_of(authority: &[u8]) -> String {
    let name = parse_x509_certificate(authority).ok().and_then(|(_, it)| common_name(it.subject()).ok());
    name.unwrap_or_default()
}

pub(crate) fn common_name(name: &X509Name) -> Result<String> {
    Ok(name.iter_common_name().next().context("the certificate has no name")?.as_str()?.into())
}
