//! Between the checker's calls on leases and the code that serves them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use torc_checker::leases::{Entry, NamedRequest, Reply, Request};
use torc_leases::{Call, Error, Host, Name};
use torc_protocol::api::{
    self, Answer, Condition, Effect, LeaseId, Operand, Operation, Read, Refusal, Relation, Transaction,
};
use torc_protocol::keys::KeyRange;
use torc_protocol::time::Timestamp;

use super::lease_host::LeaseHost;
use super::process::Input;
use super::{MachineId, World, atomic_calls};

impl World {
    /// Sends a request to a running node. The reply is cancelled if the node goes down first.
    pub fn submit_lease_call(
        &mut self,
        via: MachineId,
        request: Request,
        timeout: Duration,
    ) -> oneshot::Receiver<Reply> {
        self.note(format_args!("{via:?} gets {request:?}, {timeout:.3?} to go"));
        if let (Request::Compact { revision }, Some(ring_time)) = (&request, &mut self.ring_time) {
            ring_time.note_compaction(*revision);
        }
        self.uses_leases.store(true, Relaxed);
        let (sender, reply) = oneshot::channel();
        let has_lost_writes = self.has_lossy_era();
        let failure = move |error| match error {
            // A loss can leave a counter behind its numbered keys.
            Error::Refused(Refusal::NumberTaken) if has_lost_writes => Reply::Refused,
            error => failure(error),
        };
        let job = move |host| {
            async move { _ = sender.send(serve(&host, request, timeout).await.unwrap_or_else(failure)) }
                .boxed()
        };
        self.feed(via, Input::LeaseJob(Box::new(job)));
        reply
    }

    /// Submits a request, and runs the world until it has ended.
    pub fn lease_call(&mut self, via: MachineId, request: Request, timeout: Duration) -> Reply {
        let mut reply = self.submit_lease_call(via, request, timeout);
        let overdue = self.now + 2 * timeout + Duration::from_secs(1);
        loop {
            if let Some(reply) = reply.try_recv().unwrap_or(Some(Reply::Unknown)) {
                return reply;
            }
            assert!(self.step(overdue).is_some(), "{via:?} sleeps through the timeout of a call");
        }
    }
}

async fn serve(host: &LeaseHost, request: Request, timeout: Duration) -> Result<Reply, Error> {
    let call = Call::new(host, timeout);
    let execute = |operation: Operation| host.execute(operation.into(), timeout);
    let read_at = |key: &str, revision: i64| {
        let at = Some(Timestamp(revision as u64));
        execute(Operation::Read(Read { at, ..Read::of(KeyRange::single(key.as_bytes())) }))
    };
    let revision = match request {
        Request::Grant { lease, seconds } => {
            call.grant(LeaseId(lease), Duration::from_secs(seconds), &[]).await?.granted
        }
        // It stands for the requests that a stream had no room to read before it broke.
        Request::Renew { lease: 0 } => {
            drop(host.backlog.renewer(&[]).ask_for_any(host.now(), 0));
            return Ok(Reply::Refused);
        }
        Request::Renew { lease } => {
            let waiting = host.backlog.renewer(&[]).ask(host.now(), LeaseId(lease), 0);
            let revision = call.renew(&call.find(LeaseId(lease)).await?).await?;
            waiting.settle();
            revision
        }
        Request::Revoke { lease } => call.revoke(&call.find(LeaseId(lease)).await?).await?,
        Request::Inspect { lease } => {
            let standing = call.inspect(&call.find(LeaseId(lease)).await?, true).await?;
            return Ok(Reply::Keys(standing.keys.iter().map(|key| text(key)).collect()));
        }
        Request::Put { key, value, lease: 0 } => {
            execute(Operation::Put { key: key.into(), value: value.into() }).await?.timestamp
        }
        Request::Put { key, value, lease } => {
            let update =
                Operation::Update { key: key.into(), value: Some(value.into()), lease: Some(LeaseId(lease)) };
            execute(update).await?.timestamp
        }
        Request::Scan(span) => {
            let answer = execute(Operation::Read(Read::of(KeyRange::new(span.start, span.end)))).await?;
            return Ok(Reply::Entries { revision: answer.timestamp.0 as i64, entries: first_page(answer) });
        }
        Request::Named(request) => return run_once(&call, request).await,
        Request::Change(change) if change.lease == 0 => {
            return Ok(shown(host.execute(atomic_calls::transaction(change), timeout).await?));
        }
        Request::Change(change) => {
            let name = Name { lease: LeaseId(change.lease), label: change.id.clone().into(), sequence: 0 };
            return Ok(shown(
                call.run_once(&name, [0; 16], atomic_calls::transaction(change), |_| true).await?,
            ));
        }
        Request::Poll(poll) => {
            let span = poll.span();
            return Ok(shown(execute(Operation::Read(Read::of(KeyRange::new(span.start, span.end)))).await?));
        }
        Request::Compact { revision } => {
            read_at("a", revision).await?;
            host.compact(Timestamp(revision as u64), timeout).await?.timestamp
        }
        Request::ReadAt { key, revision } => read_at(&key, revision).await?.timestamp,
    };
    Ok(Reply::Done { revision: revision.0 as i64 })
}

async fn run_once(call: &Call<'_, LeaseHost>, request: NamedRequest) -> Result<Reply, Error> {
    let NamedRequest { lease, label, sequence, gate, version, witness } = request;
    let gate = KeyRange::single(gate.as_bytes());
    let read = Operation::Read(Read::of(gate.clone()));
    let transaction = Transaction {
        conditions: vec![Condition {
            range: gate,
            relation: Relation::Greater,
            operand: Operand::Generation(version),
        }],
        then: vec![read.clone(), Operation::Put { key: witness.into(), value: "ran".into() }],
        otherwise: vec![read],
    };
    let name = Name { lease: LeaseId(lease), label: label.into(), sequence };
    let answer = call.run_once(&name, [0; 16], transaction, |_| true).await?;
    Ok(Reply::Ran {
        revision: answer.timestamp.0 as i64,
        succeeded: answer.outcome.conditions_held,
        gate: first_page(answer).pop(),
    })
}

fn failure(error: Error) -> Reply {
    match error {
        Error::NotFound { .. } | Error::Refused(Refusal::LeaseNotFound) => Reply::NoLease,
        Error::Refused(Refusal::NotANumber) => Reply::NotANumber,
        Error::Refused(Refusal::LeaseFull) => Reply::LeaseFull,
        Error::Superseded => Reply::Superseded,
        Error::Refused(Refusal::Collected) => Reply::Compacted,
        Error::Refused(Refusal::OutcomeUnknown) => Reply::Unknown,
        Error::Exists
        | Error::Foreign
        | Error::NameReused
        | Error::Refused(Refusal::Overflow | Refusal::AppendTooLong | Refusal::NumberTaken) => {
            panic!("no request gives cause for this: {error}")
        }
        Error::Refused(_) | Error::ReceiptsLost => Reply::Refused,
    }
}

fn shown(Answer { timestamp, mut outcome }: Answer) -> Reply {
    if let [Effect::Nested(nested)] = &outcome.effects[..] {
        outcome = nested.clone();
    }
    let pages = outcome.effects.iter().map(|effect| match effect {
        Effect::Read(page) => &page.entries,
        _ => panic!("an atomic operation gives a page"),
    });
    Reply::Shown { revision: timestamp.0 as i64, entries: pages.flatten().map(entry).collect() }
}

fn first_page(answer: Answer) -> Vec<Entry> {
    let Some(Effect::Read(page)) = answer.outcome.effects.first() else { panic!("a read gives a page") };
    page.entries.iter().map(entry).collect()
}

fn entry(entry: &api::Entry) -> Entry {
    Entry {
        key: text(&entry.key),
        value: text(&entry.value),
        lease: entry.lease.0,
        version: entry.generation as i64,
        create_revision: entry.created.0 as i64,
        mod_revision: entry.modified.0 as i64,
    }
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}
