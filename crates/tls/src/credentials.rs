//! Handshakes. They are always TLS 1.3, and both sides always show a certificate of an authority that the other trusts.
//! No session is ever resumed, so each connection is judged by the latest revocations.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::stream::ReadAhead;
use crate::{Certificate, Revocations, Stream};

const MISMATCH: &str = "the key does not suit the certificate";

/// What is spoken inside TLS. A handshake fails if the two sides name different things.
#[derive(Clone, Copy, Debug)]
pub enum Protocol {
    Peer,
    Http1,
    Http2,
}

impl Protocol {
    fn name(&self) -> Vec<u8> {
        match self {
            Self::Peer => "torc".into(),
            Self::Http1 => "http/1.1".into(),
            Self::Http2 => "h2".into(),
        }
    }
}

/// Whom one side trusts, and what it shows.
pub struct Credentials {
    /// The oldest first.
    pub(crate) trusted: Arc<[CertificateDer<'static>]>,
    pub(crate) chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
}

impl Credentials {
    pub(crate) fn new(
        trusted: Arc<[CertificateDer<'static>]>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Self {
        Self { trusted, chain, key }
    }

    pub fn acceptor(&self, protocols: &[Protocol], revocations: &Revocations) -> Result<Acceptor> {
        let verifier = WebPkiClientVerifier::builder_with_provider(self.roots()?, provider())
            .with_crls([revocations.longest_list()])
            // Nodes keep no lists for what they sign themselves.
            .allow_unknown_revocation_status();
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(self.chain.clone(), self.key.clone_key())
            .context(MISMATCH)?;
        config.alpn_protocols = protocols.iter().map(Protocol::name).collect();
        config.send_tls13_tickets = 0;
        Ok(Acceptor { tls: Arc::new(config).into(), trusted: self.trusted.clone() })
    }

    pub fn dialler(&self, protocol: Protocol, revocations: Option<&Revocations>) -> Result<Dialler> {
        let verifier = WebPkiServerVerifier::builder_with_provider(self.roots()?, provider())
            .with_crls(revocations.map(Revocations::longest_list))
            .allow_unknown_revocation_status();
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_webpki_verifier(verifier.build()?)
            .with_client_auth_cert(self.chain.clone(), self.key.clone_key())
            .context(MISMATCH)?;
        config.alpn_protocols = vec![protocol.name()];
        config.resumption = Resumption::disabled();
        Ok(Dialler { tls: Arc::new(config).into(), trusted: self.trusted.clone() })
    }

    fn roots(&self) -> Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        self.trusted.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        Ok(roots.into())
    }
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, which docs/use/security.md owns up to")]
fn provider() -> Arc<CryptoProvider> {
    let cipher_suites =
        vec![cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    // The default prefers P-384, which would be most of the cost of a handshake.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

#[derive(Clone)]
pub struct Acceptor {
    tls: TlsAcceptor,
    trusted: Arc<[CertificateDer<'static>]>,
}

impl Acceptor {
    /// Also says who has called.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Stream, Certificate)> {
        identify(self.tls.accept(ReadAhead::new(socket)).await?.into(), &self.trusted)
    }
}

#[derive(Clone)]
pub struct Dialler {
    tls: TlsConnector,
    trusted: Arc<[CertificateDer<'static>]>,
}

impl Dialler {
    /// Also says who has answered. If that side refuses this one, the first read tells.
    pub async fn connect(&self, host: &str, socket: TcpStream) -> io::Result<(Stream, Certificate)> {
        let host = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        identify(self.tls.connect(host, ReadAhead::new(socket)).await?.into(), &self.trusted)
    }
}

fn identify(tls: TlsStream<ReadAhead>, trusted: &[CertificateDer]) -> io::Result<(Stream, Certificate)> {
    let chain = tls.get_ref().1.peer_certificates().unwrap_or_default();
    let certificate = Certificate::in_chain(chain, trusted);
    let certificate = certificate.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    Ok((Stream::tls(tls), certificate))
}
