//! An etcd and a ring that are sent the same requests, one at a time, and must answer alike.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::Value;
use torc_etcd_api::pb;

use super::judge::agree;
use super::revisions::Revisions;
use crate::support::client::{Client, Request, TRANSPORTS, ZERO, entries_of, everything, revision_of};
use crate::support::{Etcd, Ring};

pub struct Twins {
    pub revisions: Revisions,
    etcd: Client,
    nodes: Vec<Client>,
    etcd_revision: i64,
    /// Picks the node and the transport.
    random: StdRng,
    _servers: (Etcd, Ring),
}

pub struct Answers {
    pub etcd: Value,
    pub torc: Value,
}

impl Twins {
    pub fn start(seed: u64) -> Self {
        let (etcd, ring) = (Etcd::start(), Ring::start(5));
        Self {
            revisions: Revisions::default(),
            etcd: Client::new(etcd.endpoint),
            nodes: ring.endpoints.iter().copied().map(Client::new).collect(),
            etcd_revision: 1,
            random: StdRng::seed_from_u64(seed),
            _servers: (etcd, ring),
        }
    }

    /// Sends `request`, which is in etcd's revisions, to both. If it wrote, compares all their data too.
    pub async fn send(&mut self, request: Request) -> Option<Answers> {
        let mut for_torc = request.clone();
        self.revisions.rewrite_for_torc(&mut for_torc);
        let before = self.etcd_revision;
        let answers = self.send_each(&request, &for_torc).await;
        if self.etcd_revision > before {
            self.compare_data().await;
        }
        answers
    }

    /// Sends each store its own form of a request. Gives nothing if both refuse it alike.
    pub async fn send_each(&mut self, for_etcd: &Request, for_torc: &Request) -> Option<Answers> {
        let transport = *TRANSPORTS.choose(&mut self.random).unwrap();
        let node = self.nodes.choose(&mut self.random).unwrap();
        let (etcd, torc) = tokio::join!(self.etcd.call(transport, for_etcd), node.call(transport, for_torc));
        if let (Ok(etcd), Ok(torc)) = (&etcd, &torc) {
            assert!(revision_of(torc) > 0, "no revision in {torc}");
            if revision_of(etcd) > self.etcd_revision {
                self.etcd_revision = revision_of(etcd);
                self.revisions.record_write(revision_of(etcd), revision_of(torc));
            }
        }
        assert!(
            agree(&etcd, &torc, &self.revisions),
            "different answers over {transport:?}\nto etcd: {for_etcd:?}\nto torc: {for_torc:?}\n\
             etcd: {etcd:?}\ntorc: {torc:?}"
        );
        Some(Answers { etcd: etcd.ok()?, torc: torc.ok()? })
    }

    /// Has each store read `range` at the revision in the header of its own earlier answer.
    pub async fn read_as_of(&mut self, earlier: &Answers, range: &pb::RangeRequest) -> Answers {
        let at = |answer| {
            Request::RequestRange(pb::RangeRequest { revision: revision_of(answer), ..range.clone() })
        };
        self.send_each(&at(&earlier.etcd), &at(&earlier.torc)).await.expect("a recent revision can be read")
    }

    pub async fn clear(&mut self) {
        self.compare_data().await;
        let delete =
            pb::DeleteRangeRequest { key: ZERO, range_end: ZERO, prev_kv: false, unchanged_since: 0 };
        self.send(Request::RequestDeleteRange(delete)).await;
        self.revisions.start_afresh();
    }

    async fn compare_data(&mut self) {
        let read = Request::RequestRange(everything());
        let answers = self.send_each(&read, &read).await.expect("all keys can be read");
        for entry in entries_of(&answers.etcd) {
            self.revisions.record_version(entry.key, entry.mod_revision);
        }
    }
}
