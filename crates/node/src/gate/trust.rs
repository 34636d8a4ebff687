//! A node's certificate and the ring's revocations, both of which change while it runs.
//!
//! Renewing is replacing the invitation's file. The revocations only ever grow, by lists with the authority's
//! signature, and are kept in the data folder.

use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use prometheus_client::metrics::counter::Counter;
use tokio::net::TcpStream;
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use torc_tls::{
    Acceptor, Certificate, ClientFiles, Connector, Credentials, Dialler, Invitation, Protocol, Revocations,
    Role, Stream,
};

use super::Port;
use crate::Surroundings;

const STORED_LIST: &str = "revoked.crl";
pub(super) const LOOK_FOR_RENEWAL_EVERY: Duration = Duration::from_secs(2);
pub(super) const DAY: Duration = Duration::from_hours(24);
pub(super) const WARN_BEFORE_EXPIRY: Duration = Duration::from_hours(30 * 24);

pub struct Trust {
    invitation: PathBuf,
    surroundings: Arc<Surroundings>,
    addresses: Vec<IpAddr>,
    tls: watch::Sender<TlsState>,
    stored_list: Option<PathBuf>,
    stored_fingerprint: Mutex<Option<u64>>,
    pub refusals: Counter,
    /// While this is set, a client that speaks both versions of HTTP is given the first.
    pub prefers_http1: AtomicBool,
}

pub struct TlsState {
    pub certificate: Certificate,
    pub revocations: Revocations,
    credentials: Arc<Credentials>,
    from_peers: Acceptor,
    from_clients: Acceptor,
    from_clients_by_http1: Acceptor,
    to_peers: Dialler,
    pub to_client_ports: Connector,
}

impl TlsState {
    fn new(
        certificate: Certificate,
        credentials: Arc<Credentials>,
        revocations: Revocations,
    ) -> Result<Self> {
        Ok(Self {
            from_peers: credentials.acceptor(&[Protocol::Peer], &revocations)?,
            from_clients: credentials.acceptor(&[Protocol::Http2, Protocol::Http1], &revocations)?,
            from_clients_by_http1: credentials.acceptor(&[Protocol::Http1, Protocol::Http2], &revocations)?,
            to_client_ports: Connector::with(&credentials)?,
            to_peers: credentials.dialler(Protocol::Peer, Some(&revocations))?,
            certificate,
            credentials,
            revocations,
        })
    }

    /// Fails unless the invitation is still good, by its own list and by the `known` one.
    fn of(invitation: Invitation, credentials: Credentials, known: Option<Revocations>) -> Result<Self> {
        let Invitation { certificate, revocations, .. } = invitation;
        let revocations = known.map(|known| known.union(&revocations)).unwrap_or(revocations);
        ensure!(!certificate.time_left().is_zero(), "the invitation has expired; ask for a new one");
        ensure!(!revocations.contains(&certificate), "the invitation has been revoked");
        Self::new(certificate, credentials.into(), revocations)
    }
}

impl Trust {
    /// Clients and peers will accept the node at any of `addresses`.
    pub fn open(
        file: &Path,
        addresses: Vec<IpAddr>,
        data: Option<&Path>,
        surroundings: &Arc<Surroundings>,
    ) -> Result<Arc<Self>> {
        let stored_list = data.map(|data| data.join(STORED_LIST));
        let (tls, stored_fingerprint) = surroundings.with_invitation(file, |invitation| {
            let credentials = invitation.credentials(&addresses)?;
            let stored = stored_list.as_ref().and_then(|stored_list| {
                let pem = std::fs::read(stored_list).ok()?;
                let list = credentials.verify(&String::from_utf8_lossy(&pem));
                list.inspect_err(|error| tracing::warn!("ignoring {}: {error:#}", stored_list.display())).ok()
            });
            let fingerprint = stored.as_ref().map(Revocations::fingerprint);
            let of_last_run = surroundings.known.lock().revocations.clone();
            let known = of_last_run.and_then(|pem| credentials.verify(&pem).ok()).or(stored);
            let text = invitation.text.clone();
            let tls = TlsState::of(invitation, credentials, known)?;
            surroundings.known.lock().invitation = Some(text);
            Ok((tls, fingerprint))
        })?;
        Ok(Arc::new(Self {
            stored_fingerprint: stored_fingerprint.into(),
            tls: watch::Sender::new(tls),
            invitation: file.into(),
            surroundings: surroundings.clone(),
            addresses,
            stored_list,
            refusals: Counter::default(),
            prefers_http1: false.into(),
        }))
    }

    pub fn tls(&self) -> watch::Ref<'_, TlsState> {
        self.tls.borrow()
    }

    /// Tells of each renewal, and each new list.
    pub fn changes(&self) -> watch::Receiver<TlsState> {
        self.tls.subscribe()
    }

    pub(super) async fn accept(&self, port: Port, socket: TcpStream) -> io::Result<(Stream, Certificate)> {
        let acceptor = match port {
            Port::Peers => self.tls().from_peers.clone(),
            Port::Clients if self.prefers_http1.load(Relaxed) => self.tls().from_clients_by_http1.clone(),
            Port::Clients => self.tls().from_clients.clone(),
        };
        let accepted = acceptor.accept(socket).await.and_then(|accepted| self.unless_revoked(accepted));
        let accepted = if port == Port::Peers { accepted.and_then(only_a_node) } else { accepted };
        accepted.inspect_err(|error| {
            self.refusals.inc_by((error.kind() == io::ErrorKind::InvalidData).into());
        })
    }

    pub async fn greet_peer(&self, socket: TcpStream) -> io::Result<(Stream, Certificate)> {
        let dialler = self.tls().to_peers.clone();
        let greeted = dialler.connect(&socket.peer_addr()?.ip().to_string(), socket).await?;
        only_a_node(self.unless_revoked(greeted)?)
    }

    /// The handshake has gone by only one of the lists.
    fn unless_revoked(
        &self,
        (stream, certificate): (Stream, Certificate),
    ) -> io::Result<(Stream, Certificate)> {
        self.check(&certificate)?;
        Ok((stream, certificate))
    }

    pub(super) fn check(&self, certificate: &Certificate) -> io::Result<()> {
        if self.tls().revocations.contains(certificate) {
            Err(refusal(certificate, "has been revoked"))
        } else if certificate.time_left().is_zero() {
            Err(refusal(certificate, "has expired"))
        } else {
            Ok(())
        }
    }

    /// Reads the files, and fails unless a client that showed them would be admitted.
    pub(super) fn check_client(&self, files: &ClientFiles) -> Result<Certificate> {
        // A slow disk must not hold the lock.
        let (credentials, revocations) = {
            let tls = self.tls();
            (tls.credentials.clone(), tls.revocations.clone())
        };
        files.check(&credentials, &revocations)
    }

    /// Returns once `certificate` is no longer good.
    pub(super) async fn withdrawal_of(&self, certificate: &Certificate) -> io::Error {
        let mut changes = self.changes();
        let expiry = async {
            while !certificate.time_left().is_zero() {
                sleep(certificate.time_left().min(DAY)).await;
            }
        };
        tokio::select! {
            _ = changes.wait_for(|tls| tls.revocations.contains(certificate)) => {
                refusal(certificate, "has been revoked")
            }
            () = expiry => refusal(certificate, "has expired"),
        }
    }

    /// Puts these revocations in force, beside all that are. Returns whether they lacked anything that this node has.
    pub fn adopt(&self, pem: &str) -> Result<bool> {
        let offered = self.tls().credentials.verify(pem)?;
        self.replace_tls(|tls| {
            let all = tls.revocations.union(&offered);
            if all.fingerprint() == tls.revocations.fingerprint() {
                return Ok(None);
            }
            tracing::info!(revoked = all.serials().len(), "has a new list of revocations");
            if all.has_diverged() {
                tracing::warn!(
                    "keeps lists of revocations from several copies of the authority; `torc authority revoke \
                     --endpoint` brings a copy up to date"
                );
            }
            TlsState::new(tls.certificate.clone(), tls.credentials.clone(), all).map(Some)
        })?;
        Ok(self.tls().revocations.fingerprint() != offered.fingerprint())
    }

    /// No other change can come between what `next` sees and what it returns.
    fn replace_tls(&self, next: impl FnOnce(&TlsState) -> Result<Option<TlsState>>) -> Result<()> {
        let mut outcome = Ok(());
        self.tls.send_if_modified(|tls| match next(tls) {
            Ok(next) => next.map(|next| *tls = next).is_some(),
            Err(error) => {
                outcome = Err(error);
                false
            }
        });
        self.surroundings.known.lock().revocations = Some(self.tls().revocations.pem().into());
        outcome
    }

    /// Returns once the revocations in force would outlast a power cut.
    pub async fn store(&self) -> Result<()> {
        let mut stored_fingerprint = self.stored_fingerprint.lock().await;
        let (lists, path) = (self.tls().revocations.clone(), self.stored_list.clone());
        let fingerprint = Some(lists.fingerprint());
        if let Some(path) = path
            && lists.edition() > 0
            && fingerprint != *stored_fingerprint
        {
            spawn_blocking(move || lists.save(&path)).await??;
            *stored_fingerprint = fingerprint;
        }
        Ok(())
    }

    /// Stores new lists, takes up renewals, and warns daily of a bad file, or a certificate that needs renewing.
    pub async fn keep_up(self: Arc<Self>) {
        let mut changes = self.changes();
        let (mut last_seen, mut has_failed, mut next_warning) = (None, false, Instant::now());
        loop {
            let version = self.version_of_invitation().await;
            let is_warning_due = next_warning <= Instant::now();
            let is_news = std::mem::replace(&mut last_seen, version) != version || is_warning_due;
            // A file can become good without a change, as when it is made readable.
            if is_news || has_failed {
                let renewal = self.renew().await;
                has_failed = renewal.is_err();
                if is_news && let Err(error) = renewal {
                    tracing::warn!("keeps its old certificate: {error:#}");
                }
            }
            if is_warning_due {
                next_warning += DAY;
                self.warn_of_expiry();
            }
            tokio::select! {
                _ = changes.changed() => self.store().await.unwrap_or_else(|error| tracing::warn!("{error:#}")),
                // A disk that was full may have room again.
                () = sleep(LOOK_FOR_RENEWAL_EVERY) => drop(self.store().await),
            }
        }
    }

    async fn version_of_invitation(&self) -> Option<(SystemTime, u64)> {
        let path = self.invitation.clone();
        let file = spawn_blocking(move || path.metadata()).await.ok()?.ok()?;
        Some((file.modified().ok()?, file.len()))
    }

    async fn renew(&self) -> Result<()> {
        let path = self.invitation.clone();
        let invitation = spawn_blocking(move || Invitation::read(&path)).await??;
        if invitation.certificate != self.tls().certificate {
            let (credentials, text) = (invitation.credentials(&self.addresses)?, invitation.text.clone());
            self.replace_tls(|tls| {
                let known = credentials.verify(tls.revocations.pem());
                let known = known.ok().context("the new invitation is to another ring")?;
                TlsState::of(invitation, credentials, Some(known)).map(Some)
            })?;
            self.surroundings.known.lock().invitation = Some(text);
            self.surroundings.save_in_background().await;
            tracing::info!("renewed its certificate");
        }
        Ok(())
    }

    fn warn_of_expiry(&self) {
        let left = self.tls().certificate.time_left();
        if left < WARN_BEFORE_EXPIRY {
            let (days, file) = (left.div_duration_f64(DAY).ceil(), self.invitation.display());
            tracing::warn!("its certificate expires within {days} days; put a new invitation at {file}");
        }
    }
}

fn only_a_node((stream, certificate): (Stream, Certificate)) -> io::Result<(Stream, Certificate)> {
    match certificate.role {
        Role::Node => Ok((stream, certificate)),
        _ => Err(refusal(&certificate, "is a client's, not a node's")),
    }
}

pub(super) fn refusal(certificate: &Certificate, flaw: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the certificate of {} {flaw}", certificate.name))
}
