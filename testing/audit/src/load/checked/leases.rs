//! Clients of leases, named requests and atomic operations, which record all that they send and get back.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;
use torc_checker::leases::{Call, Reply, Request, Workload};
use torc_cluster::retry;

use super::{Checked, RETRY_PAUSE, lease_wire};

const LONGEST_GAP: Duration = Duration::from_millis(100);
/// The cost of judging a history grows with the square of its length, so a new one is begun after this many steps.
const STEPS_PER_ROUND: usize = 1000;

/// A history, with keys of its own.
pub struct LeaseRound {
    pub calls: Vec<Call>,
    workload: Workload,
}

pub type SharedRound = Arc<Mutex<LeaseRound>>;

impl Checked {
    /// The calls never wait for one another.
    pub(super) async fn use_leases(self: Arc<Self>) {
        let mut calls = JoinSet::new();
        loop {
            let round = self.begin_round();
            for _ in 0..STEPS_PER_ROUND {
                let mut requests = round.lock().workload.take_follow_ups();
                requests.extend(round.lock().workload.next_requests());
                requests.extend(round.lock().workload.next_atomic_requests());
                for request in requests {
                    calls.spawn(self.clone().call_on_leases(round.clone(), request));
                }
                sleep(LONGEST_GAP.mul_f64(rand::random())).await;
                while calls.try_join_next().is_some() {}
            }
        }
    }

    /// Once nobody renews them, every lease must end and take its keys with it.
    pub async fn await_end_of_leases(self: &Arc<Self>, patience: Duration) -> Result<()> {
        let rounds = self.lease_rounds.lock().clone();
        for round in rounds {
            retry(patience, RETRY_PAUSE, async || {
                let scan = round.lock().workload.scan();
                match self
                    .clone()
                    .call_on_leases(round.clone(), scan)
                    .await
                    .context("no node can be reached")?
                {
                    Reply::Entries { entries, .. } => match entries.iter().find(|entry| entry.lease != 0) {
                        Some(entry) => bail!("the lease of {:?} does not end", entry.key),
                        None => Ok(()),
                    },
                    _ => bail!("the leased keys cannot be read"),
                }
            })
            .await?;
        }
        Ok(())
    }

    pub async fn poll_every_folder(self: &Arc<Self>, patience: Duration) -> Result<()> {
        let rounds = self.lease_rounds.lock().clone();
        for round in rounds {
            let polls = round.lock().workload.final_polls();
            for poll in polls {
                retry(patience, RETRY_PAUSE, async || {
                    match self.clone().call_on_leases(round.clone(), poll.clone()).await {
                        Some(Reply::Shown { .. }) => Ok(()),
                        other => bail!("{poll:?} gets {other:?}"),
                    }
                })
                .await?;
            }
        }
        Ok(())
    }

    fn begin_round(&self) -> SharedRound {
        let rounds = &mut self.lease_rounds.lock();
        // This lies below all the keys of the other clients.
        let prefix = format!("{}\0LEASES{}/", self.wire.prefix, rounds.len());
        // A compaction would cancel their watches and their reads of the past.
        let workload = Workload::new(rand::random(), &prefix, false);
        let round = Arc::new(Mutex::new(LeaseRound { calls: Vec::new(), workload }));
        rounds.push(round.clone());
        round
    }

    /// Sends nothing if the node that it has drawn cannot be reached.
    async fn call_on_leases(self: Arc<Self>, round: SharedRound, request: Request) -> Option<Reply> {
        let (_, channel) = self.recorder.client().connect().await?;
        // This stands if the call is abandoned.
        let mut call = Call { began: self.recorder.now(), ended: u64::MAX, request, reply: Reply::Unknown };
        let place = {
            let calls = &mut round.lock().calls;
            calls.push(call.clone());
            calls.len() - 1
        };
        call.reply = lease_wire::call(channel, &call.request).await;
        call.ended = self.recorder.now();
        let mut round = round.lock();
        round.workload.learn(&call);
        round.calls[place] = call.clone();
        Some(call.reply)
    }
}
