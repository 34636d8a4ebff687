//! What happened when, and how long the ring then took to have all its replicas again.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::IteratorRandom;
use serde::Serialize;
use tokio::task::JoinHandle;
use torc_cluster::Status;

use super::fleet::{Fleet, REPLICAS};

/// `torc status` shakes hands with every node, which must not add up to a load of its own.
const PAUSE_PER_NODE: Duration = Duration::from_millis(100);

#[derive(Clone, Serialize)]
pub struct Incident {
    pub second: f64,
    pub what: String,
    pub needs_repair: bool,
    /// `None` if the day ended first.
    pub repair_seconds: Option<f64>,
}

#[derive(Default)]
pub struct Incidents {
    pub list: Vec<Incident>,
    /// When the last look at the ring began.
    asked_at: Duration,
    /// Whether that look finds it whole.
    answer: Option<JoinHandle<bool>>,
}

impl Incidents {
    pub fn note(&mut self, elapsed: Duration, what: String) {
        eprintln!("{:6.1} s  {what}", elapsed.as_secs_f64());
        self.list.push(Incident {
            second: elapsed.as_secs_f64(),
            what,
            needs_repair: false,
            repair_seconds: None,
        });
    }

    pub fn hurt(&mut self, elapsed: Duration, what: String) {
        self.note(elapsed, what);
        self.list.last_mut().expect("it was just added").needs_repair = true;
    }

    /// The ring is whole once every segment has all its replicas, caught up, on the `staying` nodes. It does not block.
    pub async fn watch_repairs(&mut self, fleet: &Fleet, elapsed: Duration, staying: BTreeSet<SocketAddr>) {
        let is_open = |incident: &Incident| incident.needs_repair && incident.repair_seconds.is_none();
        if let Some(answer) = self.answer.take_if(|answer| answer.is_finished())
            && answer.await.is_ok_and(|is_whole| is_whole)
        {
            for incident in
                self.list.iter_mut().filter(|it| is_open(it) && it.second <= self.asked_at.as_secs_f64())
            {
                incident.repair_seconds = Some(elapsed.as_secs_f64() - incident.second);
            }
        }
        let is_due = elapsed >= self.asked_at + PAUSE_PER_NODE * staying.len() as u32;
        if self.answer.is_none()
            && is_due
            && self.list.iter().any(is_open)
            && let Some(&endpoint) = staying.iter().choose(&mut rand::rng())
        {
            let (torc, certificates) = (fleet.ring.settings.torc.clone(), fleet.ring.certificates());
            self.asked_at = elapsed;
            self.answer = Some(tokio::spawn(async move {
                let status = Status::ask_with(&torc, endpoint, &certificates).await;
                status.is_ok_and(|status| status.ensure_whole(&staying, REPLICAS).is_ok())
            }));
        }
    }
}
