//! How the etcd that is imported is reached.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};
use torc_tls::is_https;

use super::login::Login;
use crate::copy::store::Store;
use crate::flags;

/// etcd's certificates are not a ring's: they name no role, a client may need none, and 3.4 stops at TLS 1.2.
#[derive(clap::Args)]
pub struct Source {
    /// The client addresses of some of etcd's members
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    from: Vec<String>,
    /// The certificate of etcd's authority, if it uses TLS
    #[arg(long, value_name = "FILE")]
    from_cacert: Option<PathBuf>,
    /// A client's certificate, if etcd asks for one
    #[arg(long, value_name = "FILE", requires_all = ["from_cacert", "from_key"])]
    from_cert: Option<PathBuf>,
    /// The key of that certificate
    #[arg(long, value_name = "FILE", requires = "from_cert")]
    from_key: Option<PathBuf>,
    /// A user of etcd, if it asks for a login
    #[arg(long, value_name = "NAME", requires = "from_password_file")]
    from_user: Option<String>,
    /// A file whose first line is that user's password
    #[arg(long, value_name = "FILE", requires = "from_user")]
    from_password_file: Option<PathBuf>,
}

impl Source {
    pub fn connect(&self) -> Result<Store> {
        let reach = |member: &String| {
            let address = flags::endpoint(member).map_err(|why| anyhow!("{member}: {why}"))?;
            let endpoint = match self.tls()? {
                Some(tls) => Endpoint::from_shared(format!("https://{address}"))?.tls_config(tls)?,
                None if is_https(member.trim()) => bail!("{member} needs --from-cacert"),
                None => Endpoint::from_shared(format!("http://{address}"))?,
            };
            Ok((address, endpoint))
        };
        let mut etcd = Store::of_etcd(self.from.iter().map(reach).collect::<Result<_>>()?);
        if let Some((name, file)) = self.from_user.clone().zip(self.from_password_file.as_ref()) {
            let text = String::from_utf8(read(file)?).context("the password is not UTF-8 text")?;
            etcd.login = Login::new(name, text.lines().next().unwrap_or_default().into());
        }
        Ok(etcd)
    }

    fn tls(&self) -> Result<Option<ClientTlsConfig>> {
        let Some(authority) = &self.from_cacert else { return Ok(None) };
        let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read(authority)?));
        Ok(Some(match self.from_cert.as_ref().zip(self.from_key.as_ref()) {
            Some((cert, key)) => tls.identity(Identity::from_pem(read(cert)?, read(key)?)),
            None => tls,
        }))
    }
}

fn read(file: &Path) -> Result<Vec<u8>> {
    fs::read(file).with_context(|| format!("cannot read {}", file.display()))
}
