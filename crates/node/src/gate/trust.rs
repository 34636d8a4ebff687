//! A node's certificate and the ring's revocations, both of which change while it runs.
//!
//! A node is renewed by a new invitation in its file, or by renewals that come through the ring. The revocations only ever
//! grow. Both carry the authority's signature, and are kept in the data folder.

use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use prometheus_client::metrics::counter::Counter;
use tokio::net::TcpStream;
use tokio::sync::{Mutex, Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use torc_tls::{
    Acceptor, Certificate, ClientFiles, Connector, Dialler, Invitation, Protocol, Renewals, Revocations,
    Role, Stream, files,
};

use super::Port;
use crate::Surroundings;

const STORED_LIST: &str = "revoked.crl";
const STORED_RENEWALS: &str = "renewals.pem";
const REMEDY: &str = "append the operator's renewals.pem to the invitation, or ask for a new one";
pub(super) const LOOK_FOR_RENEWAL_EVERY: Duration = Duration::from_secs(2);
pub(super) const DAY: Duration = Duration::from_hours(24);
pub(super) const WARN_BEFORE_EXPIRY: Duration = Duration::from_hours(30 * 24);

pub struct Trust {
    invitation: PathBuf,
    pub(super) surroundings: Arc<Surroundings>,
    addresses: Vec<IpAddr>,
    tls: watch::Sender<TlsState>,
    data: Option<PathBuf>,
    stored: Mutex<Stored>,
    /// The newest edition of the renewals that a peer has claimed to have.
    pub newest_edition: watch::Sender<u64>,
    /// Timers know nothing of a step of the wall clock, or of a suspension.
    wall_clock_has_leapt: Notify,
    pub refusals: Counter,
    /// While this is set, a client that speaks both versions of HTTP is given the first.
    pub prefers_http1: AtomicBool,
}

/// What the data folder has.
struct Stored {
    fingerprint: Option<u64>,
    edition: u64,
}

pub struct TlsState {
    pub certificate: Certificate,
    pub revocations: Revocations,
    pub renewals: Option<Arc<Renewals>>,
    invitation: Arc<Invitation>,
    /// The names of those that count.
    authorities: Vec<String>,
    from_peers: Acceptor,
    from_clients: Acceptor,
    from_clients_by_http1: Acceptor,
    to_peers: Dialler,
    pub to_client_ports: Connector,
}

impl TlsState {
    fn new(
        invitation: Arc<Invitation>,
        addresses: &[IpAddr],
        revocations: Revocations,
        renewals: Option<Arc<Renewals>>,
    ) -> Result<Self> {
        let (for_peers, for_clients) =
            (invitation.credentials(addresses)?, invitation.credentials_for_clients(addresses)?);
        Ok(Self {
            from_peers: for_peers.acceptor(&[Protocol::Peer], &revocations)?,
            from_clients: for_clients.acceptor(&[Protocol::Http2, Protocol::Http1], &revocations)?,
            from_clients_by_http1: for_clients.acceptor(&[Protocol::Http1, Protocol::Http2], &revocations)?,
            to_client_ports: Connector::with(&for_peers)?,
            to_peers: for_peers.dialler(Protocol::Peer, Some(&revocations))?,
            certificate: invitation.certificate.clone(),
            authorities: invitation.authorities.names(),
            invitation,
            revocations,
            renewals,
        })
    }

    /// Fails unless the invitation is still good, by what it says itself and by what the node knows.
    fn of(
        invitation: Invitation,
        addresses: &[IpAddr],
        known: Option<Revocations>,
        renewals: Option<Renewals>,
    ) -> Result<Self> {
        let own = &invitation.revocations;
        let revocations = known.map_or_else(|| own.clone(), |known| known.union(own));
        let tls = Self::new(invitation.into(), addresses, revocations, renewals.map(Arc::new))?;
        match tls.flaw_of(&tls.certificate) {
            Some(flaw) if tls.revocations.contains(&tls.certificate) => bail!("the invitation {flaw}"),
            Some(flaw) => bail!("the invitation {flaw}; {REMEDY}"),
            None => Ok(tls),
        }
    }

    fn flaw_of(&self, certificate: &Certificate) -> Option<&'static str> {
        if self.revocations.contains(certificate) {
            Some("has been revoked")
        } else if !self.authorities.contains(&certificate.authority) {
            Some("is from an authority that has been replaced")
        } else {
            certificate.time_left().is_zero().then_some("has expired")
        }
    }

    /// Of the renewals, or 0 before the first.
    pub fn edition(&self) -> u64 {
        self.renewals.as_ref().map_or(0, |renewals| renewals.edition)
    }

    /// The oldest authority that this node depends on, together with its plain clients.
    pub fn oldest_authority(&self, plain: Option<Certificate>) -> String {
        let of_plain = plain.map(|it| it.authority).filter(|it| Some(it) != self.authorities.last());
        of_plain.unwrap_or_else(|| self.certificate.authority.clone())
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
        let read = |name| Some(String::from_utf8_lossy(&std::fs::read(data?.join(name)).ok()?).into_owned());
        let (stored_list, renewals) = (read(STORED_LIST), read(STORED_RENEWALS));
        let (tls, stored) = surroundings.with_invitation(file, |mut invitation| {
            let renewals = renewals.as_deref().and_then(|pem| take_up(pem, &mut invitation));
            let recall = |pem: &String| Revocations::recalled(pem, &invitation.authorities);
            let stored = stored_list.as_ref().map(recall).and_then(|list| {
                list.inspect_err(|error| tracing::warn!("ignoring its {STORED_LIST}: {error:#}")).ok()
            });
            let fingerprint = stored.as_ref().map(Revocations::fingerprint);
            let of_last_run = surroundings.known.lock().revocations.clone();
            let known = of_last_run.and_then(|pem| recall(&pem).ok()).or(stored);
            let tls = TlsState::of(invitation, &addresses, known, renewals)?;
            surroundings.known.lock().invitation = Some(tls.invitation.text.clone());
            let stored = Stored { fingerprint, edition: tls.edition() };
            Ok((tls, stored))
        })?;
        Ok(Arc::new(Self {
            stored: stored.into(),
            tls: watch::Sender::new(tls),
            invitation: file.into(),
            surroundings: surroundings.clone(),
            addresses,
            data: data.map(Into::into),
            newest_edition: watch::Sender::default(),
            wall_clock_has_leapt: Notify::new(),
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
        let greeted =
            dialler.connect(&socket.peer_addr()?.ip().to_string(), socket).await.map_err(|error| {
                if !torc_tls::is_of_unknown_authority(&error) {
                    return error;
                }
                let why = format!("its authority is unknown here; if the ring's has been replaced, {REMEDY}");
                io::Error::new(io::ErrorKind::InvalidData, why)
            })?;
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
        self.tls().flaw_of(certificate).map_or(Ok(()), |flaw| Err(refusal(certificate, flaw)))
    }

    /// Reads the files, and fails unless a client that showed them would be admitted.
    pub(super) fn check_client(&self, files: &ClientFiles) -> Result<Certificate> {
        // A slow disk must not hold the lock.
        let (invitation, revocations) = {
            let tls = self.tls();
            (tls.invitation.clone(), tls.revocations.clone())
        };
        files.check(&invitation.authorities, &revocations)
    }

    /// Returns once `certificate` is no longer good.
    pub(super) async fn withdrawal_of(&self, certificate: &Certificate) -> io::Error {
        let mut changes = self.changes();
        loop {
            let leap = self.wall_clock_has_leapt.notified();
            if let Err(refusal) = self.check(certificate) {
                return refusal;
            }
            tokio::select! {
                _ = timeout(certificate.time_left().min(DAY), changes.changed()) => {}
                () = leap => {}
            }
        }
    }

    /// Has every connection check its certificate again, whenever the wall clock has gained on the timers.
    async fn watch_wall_clock(&self) {
        let origin = Instant::now();
        let wall_at_origin = || SystemTime::now() - origin.elapsed();
        let mut earliest = wall_at_origin();
        loop {
            sleep(LOOK_FOR_RENEWAL_EVERY).await;
            let now = wall_at_origin();
            if now > earliest + Duration::from_secs(1) {
                self.wall_clock_has_leapt.notify_waiters();
                earliest = now;
            }
            earliest = earliest.min(now);
        }
    }

    /// Puts these revocations in force, beside all that are. Returns whether they lacked anything that this node has.
    pub fn adopt(&self, pem: &str) -> Result<bool> {
        let mut has_more = false;
        self.replace_tls(|tls| {
            let offered = Revocations::offered(pem, &tls.invitation.authorities)?;
            has_more = tls.revocations.adds_to(&offered, &tls.invitation.authorities);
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
            TlsState::new(tls.invitation.clone(), &self.addresses, all, tls.renewals.clone()).map(Some)
        })?;
        Ok(has_more)
    }

    /// Takes what these renewals have for this node, and keeps them for others, unless it has later ones.
    pub fn adopt_renewals(&self, pem: &str) -> Result<()> {
        self.replace_tls(|tls| {
            let offered = Renewals::verify(pem, &tls.invitation.authorities)?;
            let invitation = tls.invitation.with_news_in(&offered.pem)?;
            let is_later = offered.edition > tls.edition();
            if !is_later && invitation.text == tls.invitation.text {
                return Ok(None);
            }
            let renewals = if is_later { Some(offered.into()) } else { tls.renewals.clone() };
            TlsState::new(invitation.into(), &self.addresses, tls.revocations.clone(), renewals).map(Some)
        })
    }

    /// No other change can come between what `next` sees and what it returns.
    fn replace_tls(&self, next: impl FnOnce(&TlsState) -> Result<Option<TlsState>>) -> Result<()> {
        let mut outcome = Ok(());
        self.tls.send_if_modified(|tls| match next(tls) {
            Ok(None) => false,
            Ok(Some(next)) => {
                if next.certificate != tls.certificate {
                    tracing::info!("renewed its certificate");
                }
                if next.authorities != tls.authorities {
                    tracing::info!("now trusts {}", next.authorities.join(" and "));
                }
                *tls = next;
                true
            }
            Err(error) => {
                outcome = Err(error);
                false
            }
        });
        let (tls, mut known) = (self.tls(), self.surroundings.known.lock());
        known.revocations = Some(tls.revocations.pem().into());
        known.invitation = Some(tls.invitation.text.clone());
        outcome
    }

    /// Returns once the renewals and the revocations in force would outlast a power cut.
    pub async fn store(&self) -> Result<()> {
        let Some(data) = &self.data else { return Ok(()) };
        let mut stored = self.stored.lock().await;
        let (lists, renewals) = {
            let tls = self.tls();
            (tls.revocations.clone(), tls.renewals.clone())
        };
        if let Some(renewals) = renewals.filter(|renewals| renewals.edition != stored.edition) {
            let (edition, path) = (renewals.edition, data.join(STORED_RENEWALS));
            spawn_blocking(move || files::write(&path, &renewals.pem)).await??;
            stored.edition = edition;
        }
        let (fingerprint, path) = (Some(lists.fingerprint()), data.join(STORED_LIST));
        if lists.edition() > 0 && fingerprint != stored.fingerprint {
            spawn_blocking(move || lists.save(&path)).await??;
            stored.fingerprint = fingerprint;
        }
        Ok(())
    }

    /// So the file stays good for its owner's commands, and for a start with an empty folder.
    async fn add_to_file(&self, text: String) -> Result<()> {
        let path = self.invitation.clone();
        spawn_blocking(move || {
            // A bad file has a warning of its own.
            let news = Invitation::read(&path).and_then(|file| file.news_in(&text)).unwrap_or_default();
            if news.is_empty() { Ok(()) } else { files::append(&path, &news) }
        })
        .await?
    }

    pub async fn keep_up(self: Arc<Self>) {
        tokio::join!(self.keep_files_current(), self.watch_wall_clock());
    }

    /// Stores new lists, takes up renewals, and warns daily of a bad file, or a certificate that needs renewing.
    async fn keep_files_current(&self) {
        let mut changes = self.changes();
        let (mut last_seen, mut has_failed, mut next_warning) = (None, false, Instant::now());
        let mut last_added = String::new();
        loop {
            let version = self.version_of_invitation().await;
            let is_warning_due = next_warning <= Instant::now();
            let is_news = std::mem::replace(&mut last_seen, version) != version || is_warning_due;
            // A file can become good without a change, as when it is made readable. And a clock that has been set may
            // call for another of its certificates.
            let own = self.tls().certificate.clone();
            if is_news || has_failed || !own.has_begun() || own.time_left().is_zero() {
                let renewal = self.renew().await;
                has_failed = renewal.is_err();
                if is_news && let Err(error) = renewal {
                    tracing::warn!("keeps its old certificate: {error:#}");
                }
            }
            let text = self.tls().invitation.text.clone();
            if text != last_added || is_warning_due {
                last_added.clone_from(&text);
                self.surroundings.save_in_background().await;
                if let Err(error) = self.add_to_file(text).await {
                    tracing::warn!("its invitation's file lacks the latest renewal: {error:#}");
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
        self.replace_tls(|tls| {
            ensure!(invitation.is_for_ring_of(&tls.invitation), "the new invitation is to another ring");
            let mut invitation = invitation.with_news_in(&tls.invitation.text)?;
            let renewals = tls.renewals.as_ref().and_then(|it| take_up(&it.pem, &mut invitation));
            if invitation.certificate == tls.certificate && invitation.authorities.names() == tls.authorities
            {
                return Ok(None);
            }
            ensure!(invitation.certificate.has_begun(), "the new invitation is not valid yet");
            TlsState::of(invitation, &self.addresses, Some(tls.revocations.clone()), renewals).map(Some)
        })
    }

    fn warn_of_expiry(&self) {
        let left = self.tls().certificate.time_left();
        if left < WARN_BEFORE_EXPIRY {
            let (days, file) = (left.div_duration_f64(DAY).ceil(), self.invitation.display());
            tracing::warn!(
                "its certificate expires within {days} days; the operator must renew it, or send a new invitation for {file}"
            );
        }
    }
}

/// Adds to `invitation` what the renewals have for it, unless they are damaged, or not from its newest authority.
fn take_up(pem: &str, invitation: &mut Invitation) -> Option<Renewals> {
    let renewals = Renewals::verify(pem, &invitation.authorities).ok()?;
    *invitation = invitation.with_news_in(&renewals.pem).ok()?;
    Some(renewals)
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
