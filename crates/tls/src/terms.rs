//! Where an invited machine is, whom it joins, and which name it shares with the other nodes.
//!
//! All are among the alternative names of its certificate, as URIs such as `torc:site:north`. So the authority has
//! signed them, and no text around an invitation can be taken for them.

use anyhow::{Context, Result, ensure};
use percent_encoding::{percent_decode_str, utf8_percent_encode};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;

use crate::prefixes::{ESCAPED, MAX_URI_BYTES};
use crate::{Address, Name};

/// Marks the certificates that have their terms inside, even if there are none.
const SIGNED: &str = "torc:invitation";
const SEED: &str = "torc:join:";
const SITE: &str = "torc:site:";
const SHARED_NAME: &str = "torc:shared-name:";

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Terms {
    pub seeds: Vec<Address>,
    pub site: Option<String>,
    pub shared_name: Option<Name>,
}

impl Terms {
    pub fn uris(&self) -> Result<Vec<String>> {
        let uri = |scheme, text: &str| format!("{scheme}{}", utf8_percent_encode(text, ESCAPED));
        let mut uris = vec![SIGNED.to_owned()];
        uris.extend(self.site.iter().map(|site| uri(SITE, site)));
        uris.extend(self.seeds.iter().map(|seed| uri(SEED, &seed.to_string())));
        uris.extend(self.shared_name.iter().map(|name| uri(SHARED_NAME, &name.to_string())));
        let bytes: usize = uris.iter().map(String::len).sum();
        ensure!(bytes <= MAX_URI_BYTES, "so many addresses do not fit into an invitation; a few are enough");
        Ok(uris)
    }

    /// `None` for an invitation from before its terms were signed.
    pub fn in_certificate(certificate: &X509Certificate) -> Result<Option<Self>> {
        let Some(names) = certificate.subject_alternative_name()? else { return Ok(None) };
        let mut terms = Self::default();
        for name in &names.value.general_names {
            let GeneralName::URI(uri) = name else { continue };
            if let Some(seed) = uri.strip_prefix(SEED) {
                terms.seeds.push(percent_decode_str(seed).decode_utf8()?.parse()?);
            } else if let Some(site) = uri.strip_prefix(SITE) {
                terms.site = Some(percent_decode_str(site).decode_utf8()?.into());
            } else if let Some(name) = uri.strip_prefix(SHARED_NAME) {
                terms.shared_name = Some(percent_decode_str(name).decode_utf8()?.parse()?);
            }
        }
        Ok(Some(terms))
    }

    /// An older invitation has them between its own heading and its certificate. Its node must keep its site, so those lines
    /// count, and so do any that have been appended without a gap. Other lines are notes, or belong to a mail.
    pub fn before_certificate(text: &str) -> Result<Self> {
        let heading = text.split("-----BEGIN").next().and_then(|before| before.split_once("join THIS_FILE"));
        let (_, paragraph) = heading.context("its first lines are missing; ask for a new one")?;
        let tail = text.rsplit("-----END").next().unwrap_or_default();
        let appended = tail.lines().skip(1).take_while(|line| !line.trim().is_empty());
        let mut terms = Self::default();
        for line in paragraph.lines() {
            terms.read_line(line)?;
        }
        if terms.site.is_none() {
            appended.filter(|line| line.starts_with("site ")).try_for_each(|line| terms.read_line(line))?;
        }
        Ok(terms)
    }

    fn read_line(&mut self, line: &str) -> Result<()> {
        match line.split_once(' ').map(|(word, rest)| (word, rest.trim())) {
            Some(("join", seed)) => {
                self.seeds.push(seed.parse().with_context(|| format!("{seed:?} is not HOST:PORT"))?);
            }
            Some(("site", site)) => {
                ensure!(self.site.replace(site.into()).is_none(), "the line {line:?} names a second site")
            }
            _ => {}
        }
        Ok(())
    }
}
