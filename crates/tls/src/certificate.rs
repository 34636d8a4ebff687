//! What the authority says of somebody: a name and a role, until a certain time.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair, KeyUsagePurpose, SanType};
use rustls::pki_types::{CertificateDer, DnsName};
use x509_parser::parse_x509_certificate;
use x509_parser::x509::AttributeTypeAndValue;

use crate::Prefixes;
use crate::authorities::{common_name, is_authority, is_signed_by, name_of};

/// Follows the role in a certificate that has prefixes. A release that does not know about prefixes then finds no
/// role that it knows, and refuses the certificate instead of letting it at every key.
const LIMITED: &str = " limited";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum, strum::Display, strum::EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Role {
    /// Sees metrics, the ring's page and `torc status`, but no key or value
    Monitor,
    /// Reads keys, and sees the ring's page, reports and metrics
    ReadOnly,
    /// Writes keys as well
    ReadWrite,
    /// Runs `torc recover` as well
    Admin,
    /// The only role that the peer port admits. On the client port it sees the ring, but no keys.
    #[value(skip)]
    Node,
}

/// The name of a machine or a client. It is valid as a host name, and so as a file name too.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(String);

impl FromStr for Name {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let fits = text.len() <= 64 && !text.ends_with('.') && DnsName::try_from(text).is_ok();
        ensure!(fits, "a name is like a host name of up to 64 characters: alice, web-3 or db.example.org");
        Ok(Self(text.to_ascii_lowercase()))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub name: Name,
    pub role: Role,
    /// Without any prefixes, the role applies to all keys.
    pub prefixes: Option<Prefixes>,
    pub serial: u128,
    pub begins: SystemTime,
    pub expires: SystemTime,
    /// The name of the authority that it depends on.
    pub authority: String,
}

impl Certificate {
    pub(crate) fn new(name: Name, role: Role, lifetime: Duration) -> Self {
        // Rises with time, and is random enough never to repeat.
        let serial = u128::from(microseconds_now()) << 64 | u128::from(rand::random::<u64>());
        let expires = SystemTime::now() + lifetime;
        Self { name, role, prefixes: None, serial, begins: beginning(), expires, authority: String::new() }
    }

    /// What an invitation has in common with all its renewals: the random half of the serial number. So to revoke one of
    /// them revokes all, even those of which the revoker knows nothing.
    pub fn lineage(&self) -> u64 {
        lineage(self.serial)
    }

    pub(crate) fn renewal(&self, expires: SystemTime) -> Self {
        let time = u128::from(microseconds_now()).max((self.serial >> 64) + 1);
        Self { serial: time << 64 | u128::from(self.lineage()), begins: beginning(), expires, ..self.clone() }
    }

    /// The one that an authority signed, out of a `chain` that a handshake has verified with the `trusted` ones.
    pub(crate) fn in_chain(chain: &[CertificateDer], trusted: &[CertificateDer]) -> Result<Self> {
        let (own, rest) = chain.split_first().context("there is no certificate")?;
        // The chain may go through a successor that this side has yet to hear of.
        let is_of_authority =
            |der| parse_x509_certificate(der).is_ok_and(|(_, it)| is_authority(it.subject()));
        let signed = match Vec::from_iter(rest.iter().filter(|der| !is_of_authority(der)))[..] {
            _ if is_authority(parse_x509_certificate(own)?.1.issuer()) => own,
            [node] => node,
            // With a longer chain, it would be open which of the others the handshake went through.
            _ => bail!("the chain of certificates is too long"),
        };
        // The issuer's name proves nothing, since the old authority can give any name to another successor.
        let authority = trusted[1..].iter().find(|it| is_signed_by(signed, it)).unwrap_or(&trusted[0]);
        Ok(Self { authority: name_of(authority), ..Self::parse(signed)? })
    }

    pub(crate) fn parse(der: &CertificateDer) -> Result<Self> {
        fn text<'a>(field: Option<&'a AttributeTypeAndValue>) -> Result<&'a str> {
            Ok(field.context("the certificate is not one of a torc node or client")?.as_str()?)
        }
        let (_, parsed) = parse_x509_certificate(der)?;
        let unit = text(parsed.subject().iter_organizational_unit().next())?;
        let (role, prefixes) = match unit.strip_suffix(LIMITED) {
            Some(role) => (role, Some(Prefixes::in_certificate(&parsed)?)),
            None => (unit, None),
        };
        Ok(Self {
            name: text(parsed.subject().iter_common_name().next())?.parse()?,
            role: role.parse()?,
            prefixes,
            serial: (&parsed.serial).try_into()?,
            begins: parsed.validity().not_before.to_datetime().into(),
            expires: parsed.validity().not_after.to_datetime().into(),
            authority: common_name(parsed.issuer())?,
        })
    }

    /// A certificate of release 0.2.0 begins a day before its signer's present, which may lie in the future.
    pub fn has_begun(&self) -> bool {
        self.begins <= SystemTime::now()
    }

    /// Of several for one key, the one that ranks highest is used.
    pub(crate) fn rank(&self) -> (bool, SystemTime, u128) {
        (self.has_begun(), self.expires, self.serial)
    }

    /// Zero once it has expired.
    pub fn time_left(&self) -> Duration {
        self.expires.duration_since(SystemTime::now()).unwrap_or_default()
    }

    pub(crate) fn params(&self) -> CertificateParams {
        let mut params = params(&self.name.0, self.expires);
        let mut unit = self.role.to_string();
        if let Some(prefixes) = &self.prefixes {
            unit += LIMITED;
            params.subject_alt_names = prefixes.uris().into_iter().map(uri_name).collect();
        }
        params.distinguished_name.push(DnType::OrganizationalUnitName, unit);
        params.serial_number = Some(self.serial.to_be_bytes().to_vec().into());
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        if self.role == Role::Node {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        params
    }

    /// The host names that a node may answer to.
    pub(crate) fn hosts(&self, shared_name: Option<&Name>) -> Vec<String> {
        [self.name.0.clone(), "localhost".into()]
            .into_iter()
            .chain(shared_name.map(Name::to_string))
            .collect()
    }
}

pub(crate) fn lineage(serial: u128) -> u64 {
    serial as u64
}

pub(crate) fn uri_name(uri: String) -> SanType {
    SanType::URI(uri.try_into().expect("percent-encoding leaves only ASCII"))
}

/// Every certificate begins at this date. A later one would protect nothing, and would shut its holder out whenever the
/// signer's clock is ahead of the checker's.
fn beginning() -> SystemTime {
    rcgen::date_time_ymd(2000, 1, 1).into()
}

/// What all certificates have in common.
pub(crate) fn params(name: &str, expires: SystemTime) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = beginning().into();
    params.not_after = expires.into();
    params.key_usages.push(KeyUsagePurpose::DigitalSignature);
    params.is_ca = rcgen::IsCa::ExplicitNoCa;
    params.use_authority_key_identifier_extension = true;
    params
}

/// Every client knows P-256, and its signatures are many times cheaper to check than those of P-384.
pub(crate) fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

pub(crate) fn microseconds_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
