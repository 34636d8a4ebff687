//! Calls to a node's operator routes. None of them waits long for a dead node.

use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::time::timeout;
use torc_node::Loss;
use torc_protocol::report::{ContactReport, Report};
use torc_survey::Survey;
use torc_tls::{Connector, Flags, Forbidden, explain_refusal};

const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Caller(pub Connector);

impl Caller {
    pub fn new(certificates: &Flags) -> Result<Self> {
        certificates.connector().map(Self)
    }

    pub async fn is_healthy(&self, node: SocketAddr) -> bool {
        soon(self.0.get(node, "/health")).await.is_ok()
    }

    /// Asks every node itself, so the picture is fresh and does not depend on what one node can reach.
    pub async fn survey(&self, entrance: impl Display) -> Result<Survey> {
        self.look(entrance, false).await
    }

    pub async fn look(&self, entrance: impl Display, only_once: bool) -> Result<Survey> {
        let first = self.report(&entrance).await.map_err(|error| match explain_refusal(&error) {
            None if error.is::<Forbidden>() => error.context(format!("{entrance} refuses")),
            Some(why) => anyhow!("cannot talk with {entrance}: {why}"),
            None => anyhow!("no torc node answers at {entrance}: {}", error.root_cause()),
        })?;
        let ask = |contact: &ContactReport| {
            let (caller, node) = (self.clone(), contact.client_address);
            async move { caller.report(node).await.ok() }
        };
        let survey =
            if only_once { Survey::glance(first, ask).await } else { Survey::take(first, ask).await };
        Ok(survey)
    }

    async fn report(&self, node: impl Display) -> Result<Report> {
        Ok(serde_json::from_slice(&soon(self.0.get(node, "/node")).await?)?)
    }

    pub async fn hold(&self, node: &str, revision: i64) -> Result<()> {
        soon(self.0.post(node, &format!("/hold/{revision}"), "text/plain", Vec::new())).await.map(drop)
    }

    pub async fn declare(&self, node: SocketAddr, loss: &Loss) -> Result<()> {
        soon(self.0.post(node, "/recover", "application/json", serde_json::to_vec(loss)?)).await.map(drop)
    }
}

async fn soon<T>(call: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(PATIENCE, call).await?
}
