//! One node asks another to connect to its advertised address, and to say what happened.
//!
//! ```text
//! asker ──── CallMe(address, token) ───► witness
//!       ◄─── WhoIsThere ───────────────  on a new connection to that address
//!       ──── its token ────────────────►
//!       ◄─── CallBack ─────────────────  on the first connection
//! ```
//! The token is drawn for each run. It shows that the address leads to the asker, and not just to some node.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, timeout};
use torc_protocol::identity::Location;
use torc_protocol::report::UnreachablePeer;
use torc_tls::Stream;

use super::wire::{self, Hello, Purpose};
use super::{Payload, Transport};
use crate::retirement::{Reply, RetirementOrder};
use crate::stop_claim::ClaimOrder;

const CALL_BACK_TIMEOUT: Duration = Duration::from_secs(4);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(7);
/// A node that cannot be reached asks again well within this time.
const REMEMBERED_FOR: Duration = Duration::from_secs(15);
const MOST_REMEMBERED: usize = 32;
/// Each question that is asked for a client has a connection of its own, and clients must not use up the descriptors.
pub(super) const MOST_RELAYED: usize = 128;

/// Questions and answers name no version, so a later release may only add kinds at the end.
#[derive(Serialize, Deserialize)]
enum Question {
    /// Answered with the token.
    WhoIsThere,
    /// Answered with a [`CallBack`].
    CallMe(Asker),
    /// Answered with a [`Reply`].
    Retire(RetirementOrder),
    /// Answered with whether the node is about to be stopped.
    Claim(ClaimOrder),
}

#[derive(Serialize, Deserialize)]
struct Asker {
    address: SocketAddr,
    token: u64,
    location: Location,
    /// Whether other witnesses have failed already.
    is_known_unreachable: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CallBack {
    /// What went wrong, as the end of a sentence about the witness.
    pub failure: Option<String>,
    /// Where the asker's connection came from.
    pub seen_from: IpAddr,
}

/// What call-backs have shown, about this node and about those that asked it.
pub struct CallBacks {
    token: u64,
    verdict: Mutex<Option<String>>,
    unreachable_peers: Mutex<BTreeMap<u64, (UnreachablePeer, Instant)>>,
}

impl CallBacks {
    pub(super) fn new() -> Self {
        Self { token: fastrand::u64(..), verdict: Mutex::default(), unreachable_peers: Mutex::default() }
    }

    /// Why peers cannot connect to this node, if they cannot.
    pub fn verdict(&self) -> Option<String> {
        self.verdict.lock().clone()
    }

    /// Returns the one before.
    pub fn set_verdict(&self, verdict: Option<String>) -> Option<String> {
        std::mem::replace(&mut self.verdict.lock(), verdict)
    }

    pub fn unreachable_peers(&self) -> Vec<UnreachablePeer> {
        let mut peers = self.unreachable_peers.lock();
        peers.retain(|_, (_, at)| at.elapsed() < REMEMBERED_FOR);
        peers.values().map(|(peer, _)| peer.clone()).collect()
    }

    /// A node that never got into the ring is known only to those whom it has asked.
    fn take_note(&self, asker: Asker, failure: Option<String>) {
        let mut peers = self.unreachable_peers.lock();
        peers.remove(&asker.token);
        if let Some(reason) = failure
            && asker.is_known_unreachable
            && peers.len() < MOST_REMEMBERED
        {
            let peer = UnreachablePeer { address: asker.address, location: asker.location, reason };
            peers.insert(asker.token, (peer, Instant::now()));
        }
    }
}

impl<P: Payload> Transport<P> {
    /// An error says nothing about this node: the witness could not be asked.
    pub async fn ask_for_call_back(&self, witness: SocketAddr, location: &Location) -> io::Result<CallBack> {
        let asker = Asker {
            address: self.advertised,
            token: self.call_backs.token,
            location: location.clone(),
            is_known_unreachable: self.call_backs.verdict().is_some(),
        };
        timeout(ANSWER_TIMEOUT, self.ask(witness, Question::CallMe(asker))).await?
    }

    pub async fn pass_on(&self, peer: SocketAddr, order: RetirementOrder) -> io::Result<Reply> {
        timeout(ANSWER_TIMEOUT, self.relay(peer, Question::Retire(order))).await?
    }

    pub async fn pass_claim_on(&self, peer: SocketAddr, order: ClaimOrder) -> io::Result<bool> {
        if peer == self.advertised {
            return Ok(self.stop_claim.obey(order));
        }
        timeout(ANSWER_TIMEOUT, self.relay(peer, Question::Claim(order))).await?
    }

    async fn relay<Answer: DeserializeOwned>(
        &self,
        peer: SocketAddr,
        question: Question,
    ) -> io::Result<Answer> {
        let _turn = self.relayed.acquire().await;
        self.ask(peer, question).await
    }

    async fn ask<Answer: DeserializeOwned>(
        &self,
        peer: SocketAddr,
        question: Question,
    ) -> io::Result<Answer> {
        let (mut stream, _) = self.connect(peer).await?;
        let mut opening = self.hello(Purpose::Question);
        opening.extend(wire::encode_small(&question));
        stream.write_all(&opening).await?;
        let hello = Hello::read(&mut stream).await?;
        self.strangers.agree(P::VERSIONS, peer, &hello)?;
        wire::read_small(&mut stream).await
    }

    pub(super) async fn answer_question(&self, mut stream: Stream, from: IpAddr) -> io::Result<()> {
        let answer = match timeout(ANSWER_TIMEOUT, wire::read_small(&mut stream)).await?? {
            Question::WhoIsThere => wire::encode_small(&self.call_backs.token),
            Question::Retire(order) => wire::encode_small(&self.retirement.deliver(order).await),
            Question::Claim(order) => wire::encode_small(&self.stop_claim.obey(order)),
            // The node has found itself among its seeds, under another address.
            Question::CallMe(asker) if asker.token == self.call_backs.token => return Ok(()),
            Question::CallMe(asker) => {
                let failure = self.call_back(&asker).await.err();
                self.call_backs.take_note(asker, failure.clone());
                wire::encode_small(&CallBack { failure, seen_from: from })
            }
        };
        stream.write_all(&answer).await?;
        stream.shutdown().await
    }

    async fn call_back(&self, asker: &Asker) -> Result<(), String> {
        let asking = timeout(CALL_BACK_TIMEOUT, self.ask::<u64>(asker.address, Question::WhoIsThere));
        match asking.await.unwrap_or_else(|late| Err(late.into())) {
            Ok(token) if token == asker.token => Ok(()),
            Ok(_) => Err("found another node there".into()),
            Err(error) => Err(match error.kind() {
                io::ErrorKind::ConnectionRefused => "was refused".into(),
                io::ErrorKind::TimedOut => "got no answer".into(),
                io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe => {
                    "was cut off before any node answered".into()
                }
                _ => format!("failed ({error})"),
            }),
        }
    }
}
