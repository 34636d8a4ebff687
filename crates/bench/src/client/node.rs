//! One of the store's nodes, and whether it is worth asking.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use torc_etcd_api::ServerTiming;
use torc_etcd_api::pb::RangeRequest;
use torc_tls::Connector;

use super::Address;
use super::connection::{Call, Connection, Failure};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that owes answers and gives none for this long is paused or cut off.
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    Answering,
    Failed,
    Probing,
}

pub struct Node {
    pub address: Address,
    timeout: Duration,
    connection: RefCell<Option<Rc<Connection>>>,
    health: Cell<Health>,
    calls_in_flight: Cell<usize>,
    silent_since: Cell<Instant>,
}

/// A call may be dropped before its answer.
struct InFlight<'a>(&'a Cell<usize>);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.update(|calls| calls - 1);
    }
}

impl Node {
    pub(super) fn new(address: Address, timeout: Duration) -> Self {
        Self {
            address,
            timeout,
            connection: RefCell::default(),
            health: Cell::new(Health::Failed),
            calls_in_flight: Cell::new(0),
            silent_since: Cell::new(Instant::now()),
        }
    }

    pub(super) fn answers(&self) -> bool {
        let is_silent = self.calls_in_flight.get() > 0 && self.silent_since.get().elapsed() > SILENCE;
        self.health.get() == Health::Answering && !is_silent
    }

    pub(super) fn needs_a_probe(&self) -> bool {
        self.health.get() == Health::Failed
    }

    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Answer, Failure> {
        self.call_with_timing(call).await.map(|(answer, _)| answer)
    }

    pub async fn call_with_timing<C: Call>(
        &self,
        call: &C,
    ) -> Result<(C::Answer, Option<ServerTiming>), Failure> {
        let connection = self.connection.borrow().clone();
        let connection = connection.ok_or_else(|| Failure::Connection("no node can be reached".into()))?;
        if self.calls_in_flight.replace(self.calls_in_flight.get() + 1) == 0 {
            self.silent_since.set(Instant::now());
        }
        let _in_flight = InFlight(&self.calls_in_flight);
        let outcome = timeout(self.timeout, connection.call(call)).await.unwrap_or(Err(Failure::Timeout));
        match &outcome {
            Err(failure) if failure.blames_the_node() => self.note_failure(),
            _ => self.silent_since.set(Instant::now()),
        }
        outcome
    }

    pub(super) fn note_failure(&self) {
        self.health.update(|health| if health == Health::Answering { Health::Failed } else { health });
    }

    /// Asks over a new connection, since the node's own may be full of a large message. A read without a key is refused at once.
    pub(super) async fn await_sign_of_life(&self, connector: &Connector) {
        let ask = async || {
            let connection = Connection::open(connector, &self.address, self.timeout).await?;
            connection.call(&RangeRequest::default()).await
        };
        while let Err(Failure::Connection(_)) = ask().await {
            sleep(SILENCE).await;
        }
    }

    /// A connection that gives no answer at all is replaced, since its machine may be gone for good.
    pub(super) async fn probe(self: Rc<Self>, connector: Connector) {
        self.health.set(Health::Probing);
        let outcome =
            timeout(PROBE_TIMEOUT, self.read_any_key(&connector)).await.unwrap_or(Err(Failure::Timeout));
        if matches!(outcome, Err(Failure::Timeout | Failure::Connection(_))) {
            self.connection.take();
        }
        let failed = outcome.is_err_and(|failure| failure.blames_the_node());
        self.health.set(if failed { Health::Failed } else { Health::Answering });
        self.silent_since.set(Instant::now());
    }

    async fn read_any_key(&self, connector: &Connector) -> Result<(), Failure> {
        let open = self.connection.borrow().clone();
        let connection = match open {
            Some(connection) => connection,
            None => Rc::new(Connection::open(connector, &self.address, self.timeout).await?),
        };
        self.connection.replace(Some(connection.clone()));
        connection.call(&RangeRequest { key: "health".into(), ..Default::default() }).await.map(drop)
    }
}
