//! The ring's authority: a folder that an operator keeps, away from the nodes.
//!
//! ```text
//! ca.key        the one secret that lets anybody in
//! ca.crt        what nodes and clients trust
//! revoked.crl   the list of revocations
//! shared-name   a host name that every invited node answers to, if there is one
//! issued/       a copy of each certificate, without its key, so that it can be revoked by name
//! ```

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use rcgen::{BasicConstraints, GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::certificate::{self, Certificate, Name, Role};
use crate::terms::Terms;
use crate::{Address, Connector, Credentials, Flags, Invitation, Prefixes, Revocations, files};

const KEY: &str = "ca.key";
const CERTIFICATE: &str = "ca.crt";
const REVOCATIONS: &str = "revoked.crl";
const ISSUED: &str = "issued";
const SHARED_NAME: &str = "shared-name";
const LIFETIME: Duration = Duration::from_hours(30 * 365 * 24);
/// How long the certificate lasts with which the authority's operator calls a node.
const VISIT: Duration = Duration::from_hours(1);

pub struct Authority {
    folder: PathBuf,
    issuer: Issuer<'static, KeyPair>,
    pem: String,
    der: CertificateDer<'static>,
}

impl Authority {
    pub fn exists(folder: &Path) -> bool {
        folder.join(KEY).exists()
    }

    pub fn create(folder: &Path) -> Result<Self> {
        ensure!(!Self::exists(folder), "there is an authority in {} already", folder.display());
        let name = format!("torc ring {:016x}", rand::random::<u64>());
        let mut params = certificate::params(&name, SystemTime::now() + LIFETIME);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
        params.key_usages.extend([KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign]);
        let key = certificate::new_key()?;
        files::write(&folder.join(CERTIFICATE), &params.self_signed(&key)?.pem())?;
        Revocations::sign([], 0, &Issuer::from_params(&params, &key))?.save(&folder.join(REVOCATIONS))?;
        files::write(&folder.join(KEY), &key.serialize_pem())?;
        Self::open(folder)
    }

    pub fn open(folder: &Path) -> Result<Self> {
        let shown = folder.display();
        ensure!(Self::exists(folder), "there is no authority in {shown}; `torc authority create` makes one");
        let key = files::read(&folder.join(KEY), |text| Ok(KeyPair::from_pem(text)?))?;
        files::read(&folder.join(CERTIFICATE), |pem| {
            let der = CertificateDer::from_pem_slice(pem.as_bytes())?;
            let issuer = Issuer::from_ca_cert_der(&der, key)?;
            Ok(Self { folder: folder.into(), issuer, pem: pem.into(), der })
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
        if let Some(shared) = &terms.shared_name {
            ensure!(
                !shared.to_string().ends_with(&format!(".{name}")),
                "a node cannot be named {name}, since the shared name {shared} lies in that domain"
            );
        }
        let (certificate, key) =
            self.issue(Certificate::new(name.clone(), Role::Node, lifetime), terms.uris()?)?;
        let blocks = [certificate, self.pem.clone(), key, self.revocations()?.pem().into()];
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
        let (certificate, key) = self.issue(terms, Vec::new())?;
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
        let parse = |text: &str| Certificate::parse(&CertificateDer::from_pem_slice(text.as_bytes())?);
        let mut issued = Vec::new();
        for entry in fs::read_dir(self.folder.join(ISSUED)).into_iter().flatten() {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "crt") {
                issued.push(files::read(&path, parse)?);
            }
        }
        issued.sort_by_key(|certificate| (certificate.name.clone(), certificate.serial));
        Ok(issued)
    }

    pub fn revocations_file(&self) -> PathBuf {
        self.folder.join(REVOCATIONS)
    }

    pub fn revocations(&self) -> Result<Revocations> {
        files::read(&self.revocations_file(), |pem| Revocations::verify(pem, &self.der))
    }

    /// Signs a list of all that was revoked before, and `certificates`.
    pub fn revoke(&self, certificates: &[Certificate]) -> Result<Revocations> {
        self.extend(certificates.iter().map(|certificate| certificate.serial), 0)
    }

    /// Signs a list that supersedes a node's and forgets none of it, even if this folder is an old copy.
    pub fn catch_up_with(&self, pem: &str) -> Result<Revocations> {
        let theirs = Revocations::verify(pem, &self.der)?;
        self.extend(theirs.serials(), theirs.edition())
    }

    /// Calls nodes with a certificate that is never written down.
    pub fn connector(&self) -> Result<Connector> {
        let key = certificate::new_key()?;
        let params = Certificate::new("authority".parse()?, Role::ReadOnly, VISIT).params();
        let chain = vec![params.signed_by(&key, &self.issuer)?.into()];
        Connector::with(&Credentials::new(self.der.clone(), chain, key.into()))
    }

    fn extend(&self, serials: impl Iterator<Item = u128>, beyond: u64) -> Result<Revocations> {
        let lock = fs::File::open(&self.folder)?;
        lock.lock()?;
        let former = self.revocations()?;
        let edition = certificate::microseconds_now().max(former.edition().max(beyond) + 1);
        let list = Revocations::sign(former.serials().chain(serials), edition, &self.issuer)?;
        list.save(&self.revocations_file())?;
        Ok(list)
    }

    /// The certificate and its key, as PEM.
    fn issue(&self, certificate: Certificate, uris: Vec<String>) -> Result<(String, String)> {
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
        let key = certificate::new_key()?;
        let pem = params.signed_by(&key, &self.issuer)?.pem();
        let Certificate { name, serial, .. } = certificate;
        files::write(&self.folder.join(ISSUED).join(format!("{name}-{serial:x}.crt")), &pem)?;
        Ok((pem, key.serialize_pem()))
    }
}
