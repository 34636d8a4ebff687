//! Clients on a gateway's own machine that speak no TLS. They count as one client certificate, which the operator has given it.
//!
//! They come either to the client port by way of loopback, or to a Unix socket, whose permissions then say who may.

use std::fs::{self, Permissions};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::net::UnixListener;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use torc_tls::{Certificate, ClientFiles};

use super::Trust;
use super::trust::{DAY, LOOK_FOR_RENEWAL_EVERY, WARN_BEFORE_EXPIRY, refusal};
use crate::addresses::from_this_machine;
use crate::listener::BACKLOG;
use crate::{Error, PlainClients};

/// Its owner and its group may connect.
const SOCKET_MODE: u32 = 0o660;

/// Where plain clients come in, and as whom.
#[derive(Default)]
pub struct PlainEntrance {
    pub socket: Option<UnixListener>,
    pub certificate: Option<Arc<PlainCertificate>>,
    /// The address that `MemberList` gives them. It is set if either of the others is.
    pub url: Option<Arc<str>>,
}

impl PlainEntrance {
    pub fn open(
        settings: &PlainClients,
        port: SocketAddr,
        trust: Option<&Arc<Trust>>,
    ) -> Result<Self, Error> {
        let certificate = settings.files.as_ref().zip(trust);
        let certificate = certificate.map(|(files, trust)| PlainCertificate::open(files, trust));
        let certificate = certificate.transpose().map_err(Error::PlainCertificate)?;
        let Some(path) = &settings.socket else {
            let url = certificate.as_ref().map(|_| format!("http://{}", from_this_machine(port)).into());
            return Ok(Self { socket: None, certificate, url });
        };
        let socket = listen(path).map_err(|error| Error::ListenAtPath(path.clone(), error))?;
        let url = format!("unix://{}", std::path::absolute(path)?.display());
        Ok(Self { socket: Some(socket), certificate, url: Some(url.into()) })
    }
}

fn listen(path: &Path) -> io::Result<UnixListener> {
    let (address, socket) = (SockAddr::unix(path)?, Socket::new(Domain::UNIX, Type::STREAM, None)?);
    if is_abandoned(path) {
        fs::remove_file(path)?;
    }
    socket.bind(&address)?;
    // Nobody can connect before it listens.
    fs::set_permissions(path, Permissions::from_mode(SOCKET_MODE))?;
    socket.listen(BACKLOG.cast_signed())?;
    socket.set_nonblocking(true)?;
    UnixListener::from_std(socket.into())
}

/// A socket's file outlasts its process.
fn is_abandoned(path: &Path) -> bool {
    let refuses = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    path.symlink_metadata().is_ok_and(|file| file.file_type().is_socket())
        && std::os::unix::net::UnixStream::connect(path).is_err_and(refuses)
}

/// The certificate that plain clients count as. Replacing its files renews it.
pub struct PlainCertificate {
    files: ClientFiles,
    trust: Arc<Trust>,
    current: watch::Sender<Certificate>,
}

impl PlainCertificate {
    fn open(files: &ClientFiles, trust: &Arc<Trust>) -> Result<Arc<Self>> {
        let certificate = match trust.check_client(files) {
            // Nobody is there to mend the files, and its other clients need the gateway.
            Err(_) if trust.surroundings.is_restart() => {
                let last_good = trust.surroundings.plain_certificate.lock().clone();
                last_good
                    .unwrap_or_else(|| Certificate { expires: UNIX_EPOCH, ..trust.tls().certificate.clone() })
            }
            read => read?,
        };
        let plain = Self {
            files: files.clone(),
            trust: trust.clone(),
            current: watch::Sender::new(certificate.clone()),
        };
        plain.take_up(certificate);
        Ok(Arc::new(plain))
    }

    fn take_up(&self, certificate: Certificate) {
        *self.trust.surroundings.plain_certificate.lock() = Some(certificate.clone());
        self.current.send_replace(certificate);
    }

    fn current(&self) -> Certificate {
        self.current.borrow().clone()
    }

    /// The current one, as if it expired now if it has been revoked or its authority has been replaced.
    pub fn as_reported(&self) -> Certificate {
        let mut certificate = self.current();
        if self.trust.check(&certificate).is_err() {
            certificate.expires = certificate.expires.min(std::time::SystemTime::now());
        }
        certificate
    }

    /// For a new connection.
    pub(super) fn if_valid(&self) -> io::Result<Certificate> {
        let certificate = self.current();
        self.trust.check(&certificate).inspect_err(|_| _ = self.trust.refusals.inc())?;
        Ok(certificate)
    }

    /// Returns once a connection that was admitted as `admitted` has to end. It outlasts a renewal on the same terms.
    pub(super) async fn withdrawal_of(&self, admitted: &Certificate) -> io::Error {
        let mut renewals = self.current.subscribe();
        loop {
            let current = renewals.borrow_and_update().clone();
            let terms = |it: &Certificate| (it.name.clone(), it.role, it.prefixes.clone());
            if terms(&current) != terms(admitted) {
                return refusal(admitted, "has been replaced by one on other terms");
            }
            tokio::select! {
                biased;
                _ = renewals.changed() => {}
                error = self.trust.withdrawal_of(&current) => return error,
            }
        }
    }

    /// Takes up renewals, and warns of bad files, or daily of a certificate that needs renewing.
    pub async fn keep_up(self: Arc<Self>) {
        let (mut last_flaw, mut next_warning) = (None, Instant::now());
        loop {
            if next_warning <= Instant::now() {
                next_warning += DAY;
                self.warn_of_expiry(self.current().time_left());
                last_flaw = None;
            }
            sleep(LOOK_FOR_RENEWAL_EVERY).await;
            let this = self.clone();
            let Ok(read) = spawn_blocking(move || this.trust.check_client(&this.files)).await else { return };
            let flaw = read.as_ref().err().map(|error| format!("{error:#}"));
            match read {
                Ok(renewed) if renewed != self.current() => {
                    tracing::info!("its plain clients count as a new certificate of {}", renewed.name);
                    self.take_up(renewed);
                }
                Err(error) if flaw != last_flaw => {
                    tracing::warn!("has no new certificate for its plain clients: {error:#}");
                }
                _ => {}
            }
            last_flaw = flaw;
        }
    }

    fn warn_of_expiry(&self, left: Duration) {
        if left < WARN_BEFORE_EXPIRY {
            let (days, file) = (left.div_duration_f64(DAY).ceil(), self.files.cert.display());
            tracing::warn!(
                "the certificate of its plain clients expires within {days} days; put a new one at {file}, with its key"
            );
        }
    }
}
