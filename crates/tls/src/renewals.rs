//! What the authority sends through the ring: the latest certificate of each node, and which authorities count.
//!
//! It is signed as a whole, so it may come from anybody, and a later edition replaces an earlier one. It holds no secret.
//! A node appends the blocks that concern it to its invitation, where a person may just as well append all of them.

use anyhow::{Context, Result, ensure};
use pem::Pem;
use rcgen::SigningKey;
use x509_parser::der_parser::asn1_rs::BitString;
use x509_parser::parse_x509_certificate;
use x509_parser::verify::verify_signature;

use crate::Authorities;

/// What follows this line in an invitation may be cut short without harm to what precedes it.
pub(crate) const HEADING: &str = "Renewals of a torc ring, which are no secret:";
pub(crate) const RENEWAL: &str = "TORC RENEWAL";
const EDITION: &str = "TORC EDITION";
const SIGNATURE: &str = "TORC SIGNATURE";

pub struct Renewals {
    pub edition: u64,
    pub pem: String,
}

impl Renewals {
    pub(crate) fn sign(mut blocks: Vec<Pem>, edition: u64, key: &impl SigningKey) -> Result<Self> {
        blocks.push(Pem::new(EDITION, edition.to_be_bytes()));
        blocks.push(Pem::new(SIGNATURE, key.sign(pem::encode_many(&blocks).as_bytes())?));
        Ok(Self { edition, pem: compose(&blocks) })
    }

    /// Once an authority has named a successor, only the successor's signature will do.
    pub fn verify(text: &str, authorities: &Authorities) -> Result<Self> {
        let blocks = blocks_in(text);
        let (edition, signature) = match &blocks[..] {
            [.., edition, signature] if edition.tag() == EDITION && signature.tag() == SIGNATURE => {
                (edition.contents().try_into().ok().map(u64::from_be_bytes), signature.contents())
            }
            _ => (None, &[][..]),
        };
        let edition = edition.context("these are not renewals, such as `torc authority renew` makes")?;
        let authorities = authorities.clone().after(&blocks);
        let (_, signer) = parse_x509_certificate(authorities.newest())?;
        let (signature, signed) =
            (BitString::new(0, signature), pem::encode_many(&blocks[..blocks.len() - 1]));
        ensure!(
            verify_signature(signer.public_key(), &signer.signature_algorithm, &signature, signed.as_bytes())
                .is_ok(),
            "this ring's newest authority did not sign the renewals"
        );
        Ok(Self { edition, pem: compose(&blocks) })
    }
}

/// Nothing at all if there are no blocks.
pub(crate) fn compose(blocks: &[Pem]) -> String {
    if blocks.is_empty() { String::new() } else { format!("\n{HEADING}\n{}", pem::encode_many(blocks)) }
}

/// Passes over any that are damaged.
pub(crate) fn blocks_in(text: &str) -> Vec<Pem> {
    const BEGIN: &str = "-----BEGIN TORC ";
    text.split(BEGIN).skip(1).filter_map(|rest| pem::parse(format!("{BEGIN}{rest}")).ok()).collect()
}
