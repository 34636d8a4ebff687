//! Signing the nodes' keys anew, for a later expiry or by a new authority.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use pem::Pem;
use rcgen::{Issuer, KeyPair, SubjectPublicKeyInfo};
use x509_parser::parse_x509_certificate;

use super::{Authority, CERTIFICATE, NEXT, RENEWALS, Record, SUCCESSIONS, new_root, successions_in};
use crate::authorities::{is_signed_by, is_successor, step};
use crate::renewals::{RENEWAL, blocks_in, compose};
use crate::terms::Terms;
use crate::{Authorities, Certificate, Renewals, Role, certificate, files};

impl Authority {
    /// Makes each invitation good for at least `lifetime` with every authority that counts, unless it has been revoked or
    /// has expired. The keys come from this folder's records, and from nowhere else.
    pub fn renew(&self, lifetime: Duration) -> Result<Vec<Certificate>> {
        // Some node may have the farewell, and a later edition takes that one's place everywhere.
        let has_said_farewell = self.renewals()?.is_some_and(|it| self.farewell_in(&it.pem).is_some());
        self.sign_renewals(lifetime, has_said_farewell)
    }

    fn sign_renewals(&self, lifetime: Duration, is_farewell: bool) -> Result<Vec<Certificate>> {
        let (revocations, shared_name) = (self.revocations()?, self.shared_name()?);
        let mut invitations = BTreeMap::<_, Vec<Record>>::new();
        for (certificate, der) in self.records()? {
            if certificate.role == Role::Node
                && !certificate.time_left().is_zero()
                && !revocations.contains(&certificate)
                && self.authorities.trusted().iter().any(|authority| is_signed_by(&der, authority))
            {
                super::check_names(&certificate.name, shared_name.as_ref())?;
                let invitation = (certificate.name.clone(), certificate.lineage());
                invitations.entry(invitation).or_default().push((certificate, der));
            }
        }
        let expires = SystemTime::now() + lifetime;
        let mut blocks = match self.authorities.successor().filter(|_| is_farewell) {
            Some(successor) => [self.successions()?, vec![step(successor, true)]].concat(),
            None => self.steps()?,
        };
        let mut renewed = Vec::new();
        for records in invitations.values() {
            let latest = self.sign_anew(records, expires)?;
            blocks.extend(latest.iter().map(|(_, der)| Pem::new(RENEWAL, &der[..])));
            renewed.extend(latest.into_iter().next_back().map(|(certificate, _)| certificate));
        }
        let former = self.renewals()?.map_or(0, |it| it.edition);
        let edition = certificate::microseconds_now().max(former + 1);
        files::write(
            &self.renewals_file(),
            &Renewals::sign(blocks, edition, self.newest_issuer().key())?.pem,
        )?;
        Ok(renewed)
    }

    /// Of one invitation, a certificate by each authority that lasts as long as any of `records`, and until `expires`, and that
    /// has today's shared name.
    pub(super) fn sign_anew(&self, records: &[Record], expires: SystemTime) -> Result<Vec<Record>> {
        let (longest, der) = records.iter().max_by_key(|(it, _)| it.expires).expect("it has a record");
        let (expires, (_, parsed)) = (expires.max(longest.expires), parse_x509_certificate(der)?);
        let key = SubjectPublicKeyInfo::from_der(parsed.public_key().raw)?;
        let (terms, shared_name) = (Terms::in_certificate(&parsed)?.unwrap_or_default(), self.shared_name()?);
        let uris = Terms { shared_name: shared_name.clone(), ..terms }.uris()?;
        let will_do = |(it, der): &&Record| {
            let terms =
                parse_x509_certificate(der).ok().and_then(|(_, it)| Terms::in_certificate(&it).ok()?);
            it.has_begun() && it.expires >= expires && terms.unwrap_or_default().shared_name == shared_name
        };
        let by = |(name, issuer): (String, &Issuer<KeyPair>)| {
            let in_use =
                records.iter().filter(|(it, _)| it.authority == name).max_by_key(|(it, _)| it.rank());
            match in_use.filter(will_do) {
                Some(record) => Ok(record.clone()),
                None => self.issue(&longest.renewal(expires), uris.clone(), &key, issuer),
            }
        };
        self.authorities.names().into_iter().zip(&self.issuers).map(by).collect()
    }

    /// The latest that this folder knows of. Damaged ones are simply signed anew.
    pub fn renewals(&self) -> Result<Option<Renewals>> {
        let file = self.renewals_file();
        // Just after a successor has been named, they are still the old authority's.
        let oldest = Authorities::starting_with(self.authorities.trusted()[0].clone());
        let read = || files::read(&file, |text| Ok(Renewals::verify(text, &oldest).ok()));
        if file.exists() { read() } else { Ok(None) }
    }

    pub fn renewals_file(&self) -> PathBuf {
        self.folder.join(RENEWALS)
    }

    /// The edition of a node's renewals, if they say that the successor stands alone and this folder has yet to believe it.
    pub fn farewell_in(&self, theirs: &str) -> Option<u64> {
        let is_farewell = blocks_in(theirs).contains(&step(self.authorities.successor()?, true));
        Renewals::verify(theirs, &self.authorities).ok().filter(|_| is_farewell).map(|it| it.edition)
    }

    /// Learns from a node's renewals, in case this folder is an old copy, or has yet to hear that it has been replaced.
    pub fn follow(self, theirs: &str) -> Result<Self> {
        let blocks = blocks_in(theirs);
        let authorities = self.authorities.clone().after(&blocks);
        let mut others = blocks.iter().map(Pem::contents).filter(|it| **it != self.authorities.newest()[..]);
        let has_rival = others.any(|it| is_successor(it, &self.authorities.trusted()[0]));
        ensure!(
            !has_rival && authorities.newest() == self.authorities.newest(),
            "the ring has a new authority, which another copy of {} has made; use that copy",
            self.folder.display()
        );
        let Ok(Renewals { edition, .. }) = Renewals::verify(theirs, &self.authorities) else {
            return Ok(self);
        };
        if self.renewals()?.is_none_or(|ours| ours.edition < edition) {
            files::write(&self.renewals_file(), theirs)?;
        }
        if authorities != self.authorities {
            let steps = [self.successions()?, vec![step(authorities.newest(), true)]].concat();
            files::write(&self.folder.join(SUCCESSIONS), &compose(&steps))?;
        }
        Self::open(&self.folder)
    }

    /// Makes a successor, unless there is one. It counts beside this authority, and signs all that is new.
    pub fn name_successor(self) -> Result<Self> {
        let lock = self.lock()?;
        if !self.folder.join(NEXT).exists() {
            let (params, key) = new_root()?;
            let (own, named) = (params.self_signed(&key)?, params.signed_by(&key, &self.issuers[0])?);
            let text = own.pem() + &key.serialize_pem() + &compose(&[step(named.der(), false)]);
            files::write(&self.folder.join(NEXT), &text)?;
        }
        drop(lock);
        let both = Self::open(&self.folder)?;
        files::write(&self.folder.join(CERTIFICATE), &both.pem)?;
        both.revoke(&[])?;
        Ok(both)
    }

    /// Renewals that say that the successor stands alone. This folder believes it once it has [followed](Self::follow) them.
    pub fn farewell(&self) -> Result<Renewals> {
        assert!(self.authorities.successor().is_some(), "it has named a successor");
        self.sign_renewals(Duration::ZERO, true)?;
        Ok(self.renewals()?.expect("it has just signed them"))
    }

    /// Every step from the ring's first authority to here.
    pub(super) fn steps(&self) -> Result<Vec<Pem>> {
        Ok(self.successions()?.into_iter().chain(self.authorities.steps()).collect())
    }

    fn successions(&self) -> Result<Vec<Pem>> {
        successions_in(&self.folder)
    }
}
