//! Surveys the ring over the peer protocol, for browsers that can reach only this node.
//!
//! Nothing is asked while nobody watches. All watchers share one survey, and after it comes a rest that
//! grows with the ring, so no number of them costs more than 100 reports a second.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use torc_survey::Survey;

use super::picture;
use crate::client_port::relay;
use crate::driver::Handle;

const SHORTEST_REST: Duration = Duration::from_secs(2);
const REST_PER_REPORT: Duration = Duration::from_millis(10);

pub struct Sighting {
    pub survey: Survey,
    /// The survey as JSON for the page.
    pub picture: Bytes,
}

#[derive(Clone)]
pub struct Surveyor {
    wanted: Arc<Notify>,
    recent: watch::Receiver<Option<Arc<Sighting>>>,
}

impl Surveyor {
    pub fn start(node: Handle) -> Self {
        let (wanted, (publish, recent)) = (Arc::new(Notify::new()), watch::channel(None));
        // A task of its own, so that a watcher who hangs up cannot make a survey begin anew.
        tokio::spawn(survey_on_demand(node, wanted.clone(), publish));
        Self { wanted, recent }
    }

    /// `None` once the node has stopped.
    pub async fn recent(mut self) -> Option<Arc<Sighting>> {
        if self.recent.borrow().is_none() {
            self.wanted.notify_one();
        }
        self.recent.wait_for(Option::is_some).await.ok()?.clone()
    }
}

async fn survey_on_demand(node: Handle, wanted: Arc<Notify>, publish: watch::Sender<Option<Arc<Sighting>>>) {
    loop {
        wanted.notified().await;
        let Some(own) = node.inspect().await else { return };
        let survey =
            Survey::take(own.report, |contact| relay::report_of(node.clone(), contact.peer.address)).await;
        let rest = SHORTEST_REST.max(REST_PER_REPORT * survey.reports as u32);
        let draw = move || Sighting { picture: picture::of(&survey, rest).to_string().into(), survey };
        let Ok(sighting) = spawn_blocking(draw).await else { return };
        publish.send_replace(Some(Arc::new(sighting)));
        sleep(rest).await;
        // Those who asked during the survey have had their answer.
        wanted.notified().now_or_never();
        let stale = publish.send_replace(None);
        spawn_blocking(|| drop(stale));
    }
}
