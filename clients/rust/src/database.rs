//! Runs functions as transactions.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::attempt::Attempt;
use crate::connection::{Backoff, Connection};
use crate::endpoint::{Certificates, Endpoint};
use crate::snapshot::{Ending, Snapshot};
use crate::span::Span;
use crate::{Error, Row, Transaction};

const LONGEST_TIMEOUT: Duration = Duration::from_hours(24);

#[derive(Clone, Debug)]
pub struct Options {
    /// What one transaction may take, with all its repeats.
    pub timeout: Duration,
    pub certificates: Option<Certificates>,
}

impl Default for Options {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(30), certificates: None }
    }
}

/// A ring. Clones share their connections.
#[derive(Clone)]
pub struct Database(Arc<Connection>);

impl Database {
    /// Fails unless one of the endpoints answers. Each is `HOST:PORT` or `unix:///PATH`.
    pub async fn connect(endpoints: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        Self::connect_with(endpoints, Options::default()).await
    }

    pub async fn connect_with(
        endpoints: impl IntoIterator<Item = impl AsRef<str>>,
        Options { timeout, certificates }: Options,
    ) -> Result<Self, Error> {
        if timeout.is_zero() || timeout > LONGEST_TIMEOUT {
            return Err(Error::Misuse("the timeout must be above 0 seconds, and at most a day".into()));
        }
        let parse = |text: &str| {
            Endpoint::new(text, certificates.clone()).map_err(|flaw| Error::Misuse(format!("{text}: {flaw}")))
        };
        let endpoints = endpoints.into_iter().map(|text| parse(text.as_ref())).collect::<Result<_, _>>()?;
        Ok(Self(Connection::open(endpoints, timeout).await?.into()))
    }

    /// Runs the function until it meets no conflict, and commits the writes of that run exactly once. If the function gives an
    /// error, nothing is written. If this future is dropped, the commit may or may not happen.
    pub async fn transact<T, E: From<Error>, Run: Future<Output = Result<T, E>>>(
        &self,
        function: impl FnMut(Transaction) -> Run,
    ) -> Result<T, E> {
        Ok(self.transact_with_revision(function).await?.0)
    }

    /// Also gives the revision at which it took effect, or 0 if it has neither read nor written.
    pub async fn transact_with_revision<T, E: From<Error>, Run: Future<Output = Result<T, E>>>(
        &self,
        mut function: impl FnMut(Transaction) -> Run,
    ) -> Result<(T, i64), E> {
        let deadline = Instant::now() + self.0.timeout;
        let (mut snapshot, mut backoff) = (Snapshot::new(&self.0), Backoff::until(deadline));
        loop {
            let attempt = Arc::new(Mutex::new(Attempt::new(snapshot, deadline)));
            let result = function(Transaction(attempt.clone().lock_owned().await)).await;
            let outlives = || Error::Misuse("a transaction cannot outlive its function".into());
            let attempt = Arc::into_inner(attempt).ok_or_else(outlives)?.into_inner();
            // It may have failed only because it has read something stale.
            match attempt.end(result.is_ok()).await? {
                Ending::At(revision) => return Ok((result?, revision)),
                Ending::Again(next) => snapshot = next,
            }
            if !backoff.pause().await {
                return Err(Error::refused(
                    "the transaction met conflicts until its timeout, and nothing was changed",
                )
                .into());
            }
        }
    }

    /// The keys and values of a range of any size as of one instant, fetched page by page.
    pub fn scan(&self, keys: Range<impl AsRef<[u8]>>) -> Scan {
        Scan { snapshot: Snapshot::new(&self.0), rest: Span::between(keys), reverse: false }
    }
}

pub struct Scan {
    snapshot: Snapshot,
    rest: Span,
    reverse: bool,
}

impl Scan {
    /// From the last key to the first.
    pub fn reverse(self) -> Self {
        Self { reverse: true, ..self }
    }

    /// `None` after the last. It can be called again after an error.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Row>>, Error> {
        if self.rest.is_empty() {
            return Ok(None);
        }
        let deadline = Instant::now() + self.snapshot.connection.timeout;
        let page = self.snapshot.page(self.rest.clone(), usize::MAX, self.reverse, deadline).await?;
        self.rest = page.rest;
        Ok(Some(page.rows).filter(|rows| !rows.is_empty()))
    }
}
