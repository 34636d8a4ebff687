//! How the rest of the process talks to the driver.

use std::collections::BTreeMap;
use std::iter;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::sync::{mpsc, oneshot, watch};
use torc_etcd_api::{Backend, Backlog, Executed, Identity, Member, Overview, QuietRanges, Restores, Rights};
use torc_protocol::Kind;
use torc_protocol::api::{Answer, Refusal, Transaction, Upkeep};
use torc_protocol::changes::{ChangeBatch, Follow, FollowError, SweepRequest};
use torc_protocol::config::SpareMemory;
use torc_protocol::digests::{DigestQuery, Digests};
use torc_protocol::era::{Leaps, Order, Response};
use torc_protocol::events::Events;
use torc_protocol::identity::Peer;
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::presplit::{Presplit, Readiness};
use torc_protocol::report::{ContactReport, Report, Unfitness};
use torc_protocol::time::Timestamp;
use torc_protocol::usage::WindowReport;
use torc_protocol::{Packet, SyncTicket};

use super::followers::Loan;
use super::loads::FinishedLoad;
use crate::coordinators::Coordinators;
use crate::health::{check_health, lacks_space};
use crate::members::MemberChecks;
use crate::meters::Meters;
use crate::transport::{Traffic, Transport};
use crate::usage::Client;

pub struct Reply {
    /// The kind of request, as the metrics name it.
    pub kind: &'static str,
    pub client: Option<Arc<Client>>,
    pub sender: oneshot::Sender<Executed>,
}

pub enum Command {
    Submit { transaction: Transaction, timeout: Duration, reply: Reply },
    Upkeep { upkeep: Upkeep, timeout: Duration, reply: Reply },
    Follow { follow: Follow, timeout: Duration, reply: oneshot::Sender<Loan> },
    Sweep { wanted: SweepRequest, timeout: Duration, reply: oneshot::Sender<Loan> },
    Compact { at: Timestamp, timeout: Duration, reply: Reply },
    CompactionAbove(Timestamp, oneshot::Sender<Option<Timestamp>>),
    Borders(KeyRange, oneshot::Sender<Vec<Key>>),
    Divide(KeyRange, u64, oneshot::Sender<Vec<Key>>),
    Synced(SyncTicket),
    Loaded(FinishedLoad),
    SetCopyBandwidth(u64),
    Digests(DigestQuery, oneshot::Sender<Digests>),
    Presplit(Presplit, oneshot::Sender<Readiness>),
    Leave,
    WindDown(watch::Sender<bool>),
    Order { to: Option<Peer>, order: Order, reply: oneshot::Sender<Response> },
    Hold { at: Timestamp, has_read: bool, reply: oneshot::Sender<Result<(), Refusal>> },
    WallClock(Timestamp),
    MeasureLink,
    SpareMemory(SpareMemory),
    SetSeeds(Vec<SocketAddr>),
    RefreshVitals,
    Tidy(oneshot::Sender<bool>),
    Inspect(oneshot::Sender<Snapshot>),
    Enquire(SocketAddr, oneshot::Sender<Report>),
}

pub struct Snapshot {
    pub report: Report,
    pub events: Events,
    pub traffic: Traffic,
    pub blocking_reads: u64,
    pub store: torc_storage::Figures,
    pub requests_in_progress: usize,
    pub windows: [WindowReport; 4],
    /// Each packet counts for its first message.
    pub packets_sent: BTreeMap<Kind, u64>,
}

#[derive(Clone)]
pub struct Handle {
    commands: mpsc::Sender<Command>,
    /// With the terms of its eras. Unset until the node has reached its ring.
    identity: Arc<OnceLock<(Identity, Vec<u64>, Leaps)>>,
    is_parting: watch::Receiver<bool>,
    unfitness: watch::Receiver<Option<Unfitness>>,
    /// The rights of the client on whose behalf this handle is used.
    rights: Arc<Rights>,
    /// Where that client has reached this node, if it could not use the advertised address.
    own_url: Option<Arc<str>>,
    /// Whether its requests count as those of clients.
    is_metered: bool,
    member_checks: Arc<MemberChecks>,
    backlog: Backlog,
    quiet_ranges: Option<Arc<QuietRanges>>,
    restores: Option<Arc<Restores>>,
    /// Only a gateway has any.
    pub coordinators: Arc<Coordinators>,
    pub meters: Arc<Meters>,
    pub transport: Arc<Transport<Packet>>,
}

impl Handle {
    pub(super) fn new(
        commands: mpsc::Sender<Command>,
        identity: Arc<OnceLock<(Identity, Vec<u64>, Leaps)>>,
        is_parting: watch::Receiver<bool>,
        unfitness: watch::Receiver<Option<Unfitness>>,
        meters: Arc<Meters>,
        transport: Arc<Transport<Packet>>,
    ) -> Self {
        Self {
            commands,
            identity,
            is_parting,
            unfitness,
            is_metered: true,
            member_checks: Arc::default(),
            backlog: Backlog::default(),
            quiet_ranges: None,
            restores: None,
            rights: Arc::new(Rights::everything()),
            own_url: None,
            coordinators: Arc::default(),
            meters,
            transport,
        }
    }

    pub(super) fn with_notes_for_watches(self, history: Duration) -> Self {
        let quiet_ranges = Arc::new(QuietRanges::new(history));
        tokio::spawn(quiet_ranges.clone().keep_notes(self.for_own_use()));
        let restores = Arc::new(Restores::default());
        tokio::spawn(restores.clone().keep_up(self.for_own_use()));
        Self { quiet_ranges: Some(quiet_ranges), restores: Some(restores), ..self }
    }

    pub fn on_behalf_of(&self, rights: Rights) -> Self {
        Self { rights: Arc::new(rights), ..self.clone() }
    }

    pub fn reached_at(self, own_url: Option<Arc<str>>) -> Self {
        Self { own_url, ..self }
    }

    pub fn for_own_use(&self) -> Self {
        Self { is_metered: false, ..self.clone() }
    }

    /// The terms of the eras from which the node's descends, and then its own.
    pub fn terms(&self) -> &[u64] {
        self.identity.get().map_or(&[], |(_, terms, _)| terms)
    }

    /// The spans by which recoveries have made the ring's time leap.
    pub fn leaps(&self) -> Leaps {
        self.identity.get().map(|(.., leaps)| leaps.clone()).unwrap_or_default()
    }

    pub async fn set_copy_bandwidth(&self, bytes_per_second: u64) {
        self.command(Command::SetCopyBandwidth(bytes_per_second)).await;
    }

    pub async fn divide(&self, range: KeyRange, bytes: u64) -> Vec<Key> {
        let (reply, borders) = oneshot::channel();
        self.command(Command::Divide(range, bytes, reply)).await;
        borders.await.unwrap_or_default()
    }

    pub async fn sweep(
        &self,
        wanted: SweepRequest,
        timeout: Duration,
    ) -> Result<Arc<ChangeBatch>, FollowError> {
        self.borrow_batch(|reply| Command::Sweep { wanted, timeout, reply }).await
    }

    async fn borrow_batch(
        &self,
        command: impl FnOnce(oneshot::Sender<Loan>) -> Command,
    ) -> Result<Arc<ChangeBatch>, FollowError> {
        let (reply, loan) = oneshot::channel();
        self.command(command(reply)).await.ok_or(FollowError::Unavailable)?;
        loan.await.map_err(|_| FollowError::Overloaded)?.take()
    }

    pub async fn leave(&self) {
        self.command(Command::Leave).await;
    }

    pub async fn note_wall_clock(&self, wall: Timestamp) {
        self.command(Command::WallClock(wall)).await;
    }

    pub async fn measure_link(&self) {
        self.command(Command::MeasureLink).await;
    }

    pub async fn note_spare_memory(&self, spare: SpareMemory) {
        self.meters.budget.note_spare_memory(spare);
        self.command(Command::SpareMemory(spare)).await;
    }

    /// Has the store give up idle memory, and says whether it was quiet enough for that.
    pub async fn tidy(&self) -> bool {
        let (sender, was_quiet) = oneshot::channel();
        self.command(Command::Tidy(sender)).await;
        was_quiet.await.unwrap_or(false)
    }

    /// Refuses requests from now on, and returns once those in hand are seen through.
    pub async fn wind_down(&self) {
        tokio::join!(self.wind_down_alone(), self.coordinators.wind_down());
    }

    pub async fn wind_down_alone(&self) {
        let (sender, mut is_idle) = watch::channel(false);
        self.command(Command::WindDown(sender)).await;
        _ = is_idle.wait_for(|&is_idle| is_idle).await;
    }

    /// Ready once the node has handed over what it can, and will soon refuse new requests.
    pub fn parting(&self) -> impl Future<Output = ()> + use<> {
        let mut is_parting = self.is_parting.clone();
        async move { drop(is_parting.wait_for(|&is_parting| is_parting).await) }
    }

    /// Why clients should use other nodes for the time being, if they should.
    pub fn unfitness(&self) -> Option<Unfitness> {
        *self.unfitness.borrow()
    }

    /// Ready once [`unfitness`](Self::unfitness) has a reason.
    pub fn becoming_unfit(&self) -> impl Future<Output = ()> + use<> {
        let mut unfitness = self.unfitness.clone();
        async move { drop(unfitness.wait_for(Option::is_some).await) }
    }

    /// This and those that follow give `None` once the node has stopped.
    pub async fn order(&self, to: Option<Peer>, order: Order) -> Option<Response> {
        let (reply, response) = oneshot::channel();
        self.command(Command::Order { to, order, reply }).await?;
        response.await.ok()
    }

    pub async fn hold(&self, at: Timestamp, has_read: bool) -> Option<Result<(), Refusal>> {
        let (reply, outcome) = oneshot::channel();
        self.command(Command::Hold { at, has_read, reply }).await?;
        outcome.await.ok()
    }

    pub async fn digests(&self, query: DigestQuery) -> Option<Digests> {
        let (reply, digests) = oneshot::channel();
        self.command(Command::Digests(query, reply)).await?;
        digests.await.ok()
    }

    pub async fn presplit(&self, plan: Presplit) -> Option<Readiness> {
        let (reply, readiness) = oneshot::channel();
        self.command(Command::Presplit(plan, reply)).await?;
        readiness.await.ok()
    }

    pub async fn set_seeds(&self, seeds: Vec<SocketAddr>) -> Option<()> {
        self.command(Command::SetSeeds(seeds)).await
    }

    pub async fn refresh_vitals(&self) -> Option<()> {
        self.command(Command::RefreshVitals).await
    }

    pub async fn inspect(&self) -> Option<Snapshot> {
        let (reply, snapshot) = oneshot::channel();
        self.command(Command::Inspect(reply)).await?;
        snapshot.await.ok()
    }

    /// The report of the node at a peer address. It waits for ever if that node is dead.
    pub async fn enquire(&self, peer: SocketAddr) -> Option<Report> {
        let (reply, report) = oneshot::channel();
        self.command(Command::Enquire(peer, reply)).await?;
        report.await.ok()
    }

    /// The transaction counts as this node's, even if a `further` coordinator runs it. Only this one reads much.
    async fn execute_at(
        &self,
        further: Option<&Self>,
        transaction: Transaction,
        timeout: Duration,
    ) -> Executed {
        let stopwatch = self.is_metered.then(|| self.meters.time_request(&transaction));
        if let Some(client) = Client::current() {
            self.meters.usage.count(&client, &transaction);
        }
        let kind = stopwatch.as_ref().map_or("expiry", |stopwatch| stopwatch.kind());
        let submit = |transaction, timeout| move |reply| Command::Submit { transaction, timeout, reply };
        let executed = match further {
            None => self.request(kind, submit(transaction, timeout)).await,
            Some(further) => {
                let began = std::time::Instant::now();
                match further.request(kind, submit(transaction.clone(), timeout)).await {
                    Executed { result: Err(Refusal::TooLarge), .. } => {
                        self.request(kind, submit(transaction, timeout.saturating_sub(began.elapsed()))).await
                    }
                    executed => executed,
                }
            }
        };
        if let Some(stopwatch) = stopwatch {
            stopwatch.stop(&executed.result);
        }
        executed
    }

    async fn request(&self, kind: &'static str, command: impl FnOnce(Reply) -> Command) -> Executed {
        let (sender, answer) = oneshot::channel();
        if self.command(command(Reply { kind, client: Client::current(), sender })).await.is_none() {
            return Executed::untraced(Err(Refusal::Unavailable));
        }
        answer.await.unwrap_or(Executed::untraced(Err(Refusal::OutcomeUnknown)))
    }

    fn as_members(&self, nodes: impl IntoIterator<Item = ContactReport>) -> Vec<Member> {
        let scheme = if self.meters.trust.is_some() { "https" } else { "http" };
        let member = |ContactReport { peer, client_address, .. }| Member {
            id: peer.id.0,
            name: format!("{:?}", peer.id),
            peer: peer.address,
            client_url: format!("{scheme}://{client_address}"),
        };
        nodes.into_iter().map(member).collect()
    }

    async fn command(&self, command: Command) -> Option<()> {
        self.commands.send(command).await.ok()
    }
}

impl Backend for Handle {
    fn execute(&self, transaction: Transaction, timeout: Duration) -> impl Future<Output = Executed> + Send {
        self.execute_at(None, transaction, timeout)
    }

    async fn execute_anywhere(&self, transaction: Transaction, timeout: Duration) -> Executed {
        let further = self.coordinators.choose(&transaction);
        self.execute_at(further.as_deref(), transaction, timeout).await
    }

    async fn upkeep(&self, upkeep: Upkeep, timeout: Duration) -> Result<Answer, Refusal> {
        self.request("expiry", |reply| Command::Upkeep { upkeep, timeout, reply }).await.result
    }

    fn backlog(&self) -> Backlog {
        self.backlog.clone()
    }

    async fn follow(&self, follow: Follow, timeout: Duration) -> Result<Arc<ChangeBatch>, FollowError> {
        self.borrow_batch(|reply| Command::Follow { follow, timeout, reply }).await
    }

    async fn compaction_above(&self, at: Timestamp) -> Option<Timestamp> {
        let (reply, compaction) = oneshot::channel();
        self.command(Command::CompactionAbove(at, reply)).await?;
        compaction.await.ok()?
    }

    async fn borders(&self, range: KeyRange) -> Vec<Key> {
        let (reply, borders) = oneshot::channel();
        self.command(Command::Borders(range, reply)).await;
        borders.await.unwrap_or_default()
    }

    async fn compact(&self, at: Timestamp, timeout: Duration) -> Executed {
        self.request("compaction", |reply| Command::Compact { at, timeout, reply }).await
    }

    async fn health(&self) -> Result<(), String> {
        check_health(self).await
    }

    async fn lacks_space(&self) -> bool {
        lacks_space(self).await
    }

    fn restores(&self) -> Option<&Restores> {
        self.restores.as_deref()
    }

    fn quiet_ranges(&self) -> Option<&QuietRanges> {
        self.quiet_ranges.as_deref()
    }

    fn rights(&self) -> &Rights {
        &self.rights
    }

    fn identity(&self) -> Identity {
        self.identity.get().map_or(Identity { ring: 0, node: 0, term: 1 }, |(identity, ..)| *identity)
    }

    async fn overview(&self) -> Overview {
        let Some(Snapshot { report, .. }) = self.inspect().await else { return Overview::default() };
        let members = self.as_members(iter::once(report.as_contact()).chain(report.contacts));
        Overview { stored_bytes: report.bytes, members }
    }

    async fn recommended_members(&self) -> Vec<Member> {
        let Some(Snapshot { report, .. }) = self.inspect().await else { return Vec::new() };
        let connector = self.meters.trust.as_ref().map(|trust| trust.tls().to_client_ports.clone());
        let is_fit = self.unfitness().is_none();
        let mut members = self
            .as_members(self.member_checks.recommend(&report, is_fit, &connector.unwrap_or_default()).await);
        if let Some(url) = &self.own_url
            && let Some(own) = members.iter_mut().find(|member| member.id == report.peer.id.0)
        {
            own.client_url = url.to_string();
        }
        members
    }
}
