//! The ring's authority: a folder that an operator keeps, away from the nodes.
//!
//! ```text
//! ca.key            the one secret that lets anybody in
//! ca.crt            what nodes and clients trust
//! revoked.crl       the list of revocations
//! renewals.pem      the latest certificate of each node, once there has been a renewal
//! shared-name       a host name that every invited node answers to, if there is one
//! issued/           a copy of each certificate, without its key, so that it can be renewed, and revoked by name
//! next.pem          the secret and the certificates of a successor, while it is replacing this authority
//! successions.pem   how the ring came from its first authority to this one
//! ```

mod renewing;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::{
    BasicConstraints, CertificateParams, GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    NameConstraints, PublicKeyData,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::authorities::name_of;
use crate::certificate::{self, Certificate, Name, Role};
use crate::client_files::key_in;
use crate::renewals::{self, RENEWAL, blocks_in};
use crate::terms::Terms;
use crate::{Address, Authorities, Connector, Credentials, Flags, Invitation, Prefixes, Revocations, files};

type Record = (Certificate, CertificateDer<'static>);

const KEY: &str = "ca.key";
const CERTIFICATE: &str = "ca.crt";
const REVOCATIONS: &str = "revoked.crl";
const RENEWALS: &str = "renewals.pem";
const NEXT: &str = "next.pem";
const SUCCESSIONS: &str = "successions.pem";
const ISSUED: &str = "issued";
const SHARED_NAME: &str = "shared-name";
const LIFETIME: Duration = Duration::from_hours(30 * 365 * 24);
/// How long the certificate lasts with which the authority's operator calls a node.
const VISIT: Duration = Duration::from_hours(1);

pub struct Authority {
    folder: PathBuf,
    pub authorities: Authorities,
    /// One for each authority that counts, the oldest first.
    issuers: Vec<Issuer<'static, KeyPair>>,
    /// Their own certificates, for clients.
    pem: String,
}

impl Authority {
    pub fn exists(folder: &Path) -> bool {
        folder.join(KEY).exists()
    }

    pub fn create(folder: &Path) -> Result<Self> {
        ensure!(!Self::exists(folder), "there is an authority in {} already", folder.display());
        let (params, key) = new_root()?;
        files::write(&folder.join(CERTIFICATE), &params.self_signed(&key)?.pem())?;
        Revocations::sign([], 0, &Issuer::from_params(&params, &key))?.save(&folder.join(REVOCATIONS))?;
        files::write(&folder.join(KEY), &key.serialize_pem())?;
        Self::open(folder)
    }

    pub fn open(folder: &Path) -> Result<Self> {
        let shown = folder.display();
        ensure!(Self::exists(folder), "there is no authority in {shown}; `torc authority create` makes one");
        let successor = read_successor(folder)?;
        let key = files::read(&folder.join(KEY), |text| Ok(KeyPair::from_pem(text)?))?;
        files::read(&folder.join(CERTIFICATE), |text| {
            let der = CertificateDer::from_pem_slice(text.as_bytes())?;
            let (mut issuers, mut pem) = (vec![Issuer::from_ca_cert_der(&der, key)?], encode(&der));
            let mut authorities = Authorities::starting_with(der);
            if let Some((key, own, named)) = successor {
                authorities = authorities.after(&named);
                ensure!(authorities.successor().is_some(), "it has not signed {NEXT}");
                issuers.push(Issuer::from_ca_cert_pem(&own, key)?);
                pem += &own;
            }
            Ok(Self { folder: folder.into(), authorities, issuers, pem })
        })
    }

    /// Every node that is invited from now on answers to this host name too.
    pub fn set_shared_name(&self, name: &Name) -> Result<()> {
        files::write(&self.folder.join(SHARED_NAME), &format!("{name}\n"))
    }

    pub fn shared_name(&self) -> Result<Option<Name>> {
        let file = self.folder.join(SHARED_NAME);
        file.exists().then(|| files::read(&file, |text| text.trim().parse())).transpose()
    }

    /// Writes to `file` all that a machine needs to join the ring at `seeds`.
    pub fn invite(
        &self,
        name: &Name,
        lifetime: Duration,
        seeds: &[Address],
        site: Option<&str>,
        file: &Path,
    ) -> Result<()> {
        let terms =
            Terms { seeds: seeds.into(), site: site.map(Into::into), shared_name: self.shared_name()? };
        check_names(name, terms.shared_name.as_ref())?;
        let (key, certificate) =
            (certificate::new_key()?, Certificate::new(name.clone(), Role::Node, lifetime));
        let first = self.issue(&certificate, terms.uris()?, &key, &self.issuers[0])?;
        let own = self.sign_anew(&[first], SystemTime::UNIX_EPOCH)?;
        let of_successor = own[1..].iter().map(|(_, der)| Pem::new(RENEWAL, &der[..]));
        let blocks = [
            encode(&own[0].1),
            encode(&self.authorities.trusted()[0]),
            key.serialize_pem(),
            self.revocations()?.pem().into(),
            renewals::compose(&Vec::from_iter(self.steps()?.into_iter().chain(of_successor))),
        ];
        files::write(file, &Invitation::compose(name, &terms, &blocks))
    }

    /// Writes a client's three files into `folder`.
    pub fn certify(
        &self,
        name: &Name,
        role: Role,
        prefixes: Option<&Prefixes>,
        lifetime: Duration,
        folder: &Path,
    ) -> Result<Flags> {
        ensure!(name.to_string() != "ca", "the name ca is the authority's own");
        if let Some(prefixes) = prefixes {
            ensure!(
                role != Role::Admin,
                "an admin looks after the whole ring, and cannot be limited to prefixes"
            );
            ensure!(role != Role::Monitor, "a monitor sees no keys, so it takes no prefixes");
            prefixes.check_size()?;
        }
        let terms =
            Certificate { prefixes: prefixes.cloned(), ..Certificate::new(name.clone(), role, lifetime) };
        let key = certificate::new_key()?;
        let (_, der) = self.issue(&terms, Vec::new(), &key, self.newest_issuer())?;
        let (certificate, key) = (encode(&der), key.serialize_pem());
        let write = |file: &str, text| {
            let path = folder.join(file);
            files::write(&path, text).map(|()| Some(path))
        };
        Ok(Flags {
            cacert: write(CERTIFICATE, &self.pem)?,
            cert: write(&format!("{name}.crt"), &certificate)?,
            key: write(&format!("{name}.key"), &key)?,
        })
    }

    /// Every certificate so far, by name and then by age.
    pub fn issued(&self) -> Result<Vec<Certificate>> {
        Ok(self.records()?.into_iter().map(|(certificate, _)| certificate).collect())
    }

    fn records(&self) -> Result<Vec<Record>> {
        let parse = |text: &str| {
            let der = CertificateDer::from_pem_slice(text.as_bytes())?;
            Ok((Certificate::parse(&der)?, der))
        };
        let mut issued = Vec::new();
        for entry in fs::read_dir(self.folder.join(ISSUED)).into_iter().flatten() {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "crt") {
                issued.push(files::read(&path, parse)?);
            }
        }
        issued.sort_by_key(|(certificate, _)| (certificate.name.clone(), certificate.serial));
        Ok(issued)
    }

    pub fn revocations_file(&self) -> PathBuf {
        self.folder.join(REVOCATIONS)
    }

    pub fn revocations(&self) -> Result<Revocations> {
        files::read(&self.revocations_file(), |pem| Revocations::verify(pem, self.authorities.trusted()))
    }

    /// Signs a list of all that was revoked before, and `certificates`.
    pub fn revoke(&self, certificates: &[Certificate]) -> Result<Revocations> {
        self.extend(certificates.iter().map(|certificate| certificate.serial), 0)
    }

    /// Signs a list that supersedes a node's and forgets none of it, even if this folder is an old copy.
    pub fn catch_up_with(&self, pem: &str) -> Result<Revocations> {
        let theirs = Revocations::verify(pem, self.authorities.trusted())?;
        self.extend(theirs.serials(), theirs.edition())
    }

    /// Calls nodes with a certificate that is never written down.
    pub fn connector(&self) -> Result<Connector> {
        let key = certificate::new_key()?;
        let params = Certificate::new("authority".parse()?, Role::Admin, VISIT).params();
        let mut chain = vec![params.signed_by(&key, self.newest_issuer())?.into()];
        chain.extend(self.authorities.successor().cloned());
        Connector::with(&Credentials::new(self.authorities.trusted().into(), chain, key.into()))
    }

    fn newest_issuer(&self) -> &Issuer<'static, KeyPair> {
        self.issuers.last().expect("there is at least one")
    }

    fn lock(&self) -> Result<fs::File> {
        let lock = fs::File::open(&self.folder)?;
        lock.lock()?;
        Ok(lock)
    }

    fn extend(&self, serials: impl Iterator<Item = u128>, beyond: u64) -> Result<Revocations> {
        let _lock = self.lock()?;
        let former = self.revocations()?;
        let edition = certificate::microseconds_now().max(former.edition().max(beyond) + 1);
        let list = Revocations::sign(former.serials().chain(serials), edition, self.newest_issuer())?;
        list.save(&self.revocations_file())?;
        Ok(list)
    }

    /// Signs a certificate for `key`, and keeps a record of it.
    fn issue(
        &self,
        certificate: &Certificate,
        uris: Vec<String>,
        key: &impl PublicKeyData,
        issuer: &Issuer<KeyPair>,
    ) -> Result<Record> {
        let mut params = certificate.params();
        params.subject_alt_names.extend(uris.into_iter().map(certificate::uri_name));
        if certificate.role == Role::Node {
            params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            params.key_usages.push(KeyUsagePurpose::KeyCertSign);
            // A browser that trusts the ring must not trust a donor for other people's host names.
            let hosts = certificate.hosts(self.shared_name()?.as_ref());
            let permitted_subtrees = hosts.iter().cloned().map(GeneralSubtree::DnsName).collect();
            // A permitted name includes its subdomains, and a donor's name may be a top-level domain.
            let excluded_subtrees = (hosts.iter())
                // It must still answer to its own name.
                .filter(|host| !certificate.name.to_string().ends_with(&format!(".{host}")))
                .map(|host| GeneralSubtree::DnsName(format!(".{host}")))
                .collect();
            params.name_constraints = Some(NameConstraints { permitted_subtrees, excluded_subtrees });
        }
        let signed = params.signed_by(key, issuer)?;
        let Certificate { name, serial, .. } = certificate;
        files::write(&self.folder.join(ISSUED).join(format!("{name}-{serial:x}.crt")), &signed.pem())?;
        Ok((Certificate::parse(signed.der())?, signed.into()))
    }
}

fn new_root() -> Result<(CertificateParams, KeyPair)> {
    let name = format!("torc ring {:016x}", rand::random::<u64>());
    let mut params = certificate::params(&name, SystemTime::now() + LIFETIME);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
    params.key_usages.extend([KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign]);
    Ok((params, certificate::new_key()?))
}

fn check_names(node: &Name, shared: Option<&Name>) -> Result<()> {
    let Some(shared) = shared else { return Ok(()) };
    ensure!(
        !shared.to_string().ends_with(&format!(".{node}")),
        "a node cannot be named {node}, since the shared name {shared} lies in that domain"
    );
    Ok(())
}

fn encode(certificate: &[u8]) -> String {
    let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
    pem::encode_config(&Pem::new("CERTIFICATE", certificate), config)
}

/// The successor's key and its own certificate, and what names it. One that stands alone is first moved into its
/// predecessor's place, so a crash may interrupt that at any point.
fn read_successor(folder: &Path) -> Result<Option<(KeyPair, String, Vec<Pem>)>> {
    let file = folder.join(NEXT);
    if !file.exists() {
        return Ok(None);
    }
    let (key, own, named) = files::read(&file, |text| {
        let key = KeyPair::try_from(&key_in(text)?)?;
        Ok((key, pem::parse(text)?, blocks_in(text)))
    })?;
    let stands_alone =
        successions_in(folder)?.iter().any(|it| name_of(it.contents()) == name_of(own.contents()));
    let own = encode(own.contents());
    if !stands_alone {
        return Ok(Some((key, own, named)));
    }
    files::write(&folder.join(CERTIFICATE), &own)?;
    files::write(&folder.join(KEY), &key.serialize_pem())?;
    fs::remove_file(file)?;
    Ok(None)
}

fn successions_in(folder: &Path) -> Result<Vec<Pem>> {
    let file = folder.join(SUCCESSIONS);
    if file.exists() { files::read(&file, |text| Ok(blocks_in(text))) } else { Ok(Vec::new()) }
}
