//! The key prefixes to which a client's certificate can be limited.
//!
//! Each is one of the certificate's alternative names, as a URI such as `torc:read:article/`, so that
//! `openssl x509 -text` shows them.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;

const FULL: &str = "torc:prefix:";
const READ_ONLY: &str = "torc:read:";
pub(crate) const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');
/// A node reads only 8 KiB of a handshake, and the certificate must fit into that with room to spare.
pub(crate) const MAX_URI_BYTES: usize = 3 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Prefixes {
    /// Under these the client may do what its role allows.
    pub full: Vec<Bytes>,
    /// Under these it may only read, whatever its role.
    pub read_only: Vec<Bytes>,
}

impl Prefixes {
    pub(crate) fn check_size(&self) -> Result<()> {
        let bytes: usize = self.uris().iter().map(String::len).sum();
        ensure!(
            bytes <= MAX_URI_BYTES,
            "the prefixes would take {bytes} bytes of the certificate, and at most {MAX_URI_BYTES} fit"
        );
        Ok(())
    }

    pub(crate) fn uris(&self) -> Vec<String> {
        let mut uris = Vec::new();
        for (scheme, prefixes) in [(FULL, &self.full), (READ_ONLY, &self.read_only)] {
            for prefix in prefixes {
                uris.push(format!("{scheme}{}", percent_encode(prefix, ESCAPED)));
            }
        }
        uris
    }

    pub(crate) fn in_certificate(certificate: &X509Certificate) -> Result<Self> {
        let names = certificate.subject_alternative_name()?.context("the certificate names no prefixes")?;
        let mut prefixes = Self::default();
        for name in &names.value.general_names {
            let GeneralName::URI(uri) = name else { continue };
            if let Some(prefix) = uri.strip_prefix(FULL) {
                prefixes.full.push(percent_decode_str(prefix).collect());
            } else if let Some(prefix) = uri.strip_prefix(READ_ONLY) {
                prefixes.read_only.push(percent_decode_str(prefix).collect());
            } else {
                bail!("the certificate has a limit that this release does not know: {uri}");
            }
        }
        Ok(prefixes)
    }
}

impl fmt::Display for Prefixes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let list = |prefixes: &[Bytes]| {
            Vec::from_iter(prefixes.iter().map(|prefix| format!("\"{}\"", prefix.escape_ascii()))).join(", ")
        };
        write!(formatter, "limited to {}", list(&self.full))?;
        if !self.read_only.is_empty() {
            write!(formatter, ", and may also read {}", list(&self.read_only))?;
        }
        Ok(())
    }
}
