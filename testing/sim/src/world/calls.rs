//! The record of what clients sent and got back.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::hash::Hash;
use std::time::Duration;

use torc_checker::{Operation, Outcome, Request, Step};
use torc_protocol::api::{Answer, Refusal, Transaction};
use torc_protocol::era::Era;
use torc_protocol::trace::Trace;

use super::histories::Histories;
use super::process::Input;
use super::{MachineId, World, translate};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(pub(super) u64);

impl fmt::Debug for CallId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "call #{}", self.0)
    }
}

#[derive(Default)]
pub(super) struct Calls {
    open: BTreeMap<CallId, Operation>,
    /// In the order in which they ended.
    ended: Vec<Operation>,
    place_in_ended: BTreeMap<CallId, usize>,
    /// The machine that has got each call, and the era in which each of those that have ended did so.
    entrances: Vec<MachineId>,
    eras: Vec<Era>,
    traces: BTreeMap<CallId, Box<Trace>>,
    /// How many calls have bypassed the record, and those of them that have ended and not been collected.
    unrecorded: u64,
    endings: VecDeque<Ending>,
}

/// The ids of calls that bypass the record begin here.
const FIRST_UNRECORDED: u64 = 1 << 40;

/// The end of a call that bypassed the record.
pub struct Ending {
    pub call: CallId,
    /// `None` if the node went down first.
    pub result: Option<Result<Answer, Refusal>>,
    /// Where the time went, if the request was slow or refused.
    pub trace: Option<Box<Trace>>,
}

impl Calls {
    pub fn may_write(&self, call: CallId) -> bool {
        self.open.get(&call).is_some_and(|operation| operation.request.may_write())
    }
}

impl World {
    /// Sends a request to a running node. It takes effect only as the world runs on.
    pub fn submit(&mut self, via: MachineId, client: usize, request: Request, timeout: Duration) -> CallId {
        assert!(self.process(via).is_some(), "{via:?} is down, and takes no requests");
        let call = CallId((self.calls.open.len() + self.calls.ended.len()) as u64);
        self.note(format_args!("{via:?} gets {call:?} from client {client}, {timeout:.3?} to go: {request}"));
        self.feed(via, Input::Request { call, transaction: translate::transaction(&request), timeout });
        let began = self.now.as_micros() as u64;
        let operation = Operation { client, began, ended: began, request, outcome: Outcome::Unknown };
        self.calls.open.insert(call, operation);
        self.calls.entrances.push(via);
        call
    }

    /// Like [`Self::submit`], for runs with more calls than the checker can judge. The caller checks the answers.
    /// A node that is down never answers.
    pub fn submit_unrecorded(
        &mut self,
        via: MachineId,
        transaction: Transaction,
        timeout: Duration,
    ) -> CallId {
        let call = CallId(FIRST_UNRECORDED + self.calls.unrecorded);
        self.calls.unrecorded += 1;
        self.feed(via, Input::Request { call, transaction, timeout });
        call
    }

    pub fn next_ending(&mut self) -> Option<Ending> {
        self.calls.endings.pop_front()
    }

    /// `None` while the call is open.
    pub fn outcome(&self, call: CallId) -> Option<&Outcome> {
        self.calls.place_in_ended.get(&call).map(|&place| &self.calls.ended[place].outcome)
    }

    /// How long a call took, if it has been answered.
    pub fn time_to_answer(&self, call: CallId) -> Option<Duration> {
        let operation = &self.calls.ended[*self.calls.place_in_ended.get(&call)?];
        operation.response().map(|_| Duration::from_micros(operation.ended - operation.began))
    }

    /// Where the time of a recorded call went, if it was slow or refused.
    pub fn trace_of(&self, call: CallId) -> Option<&Trace> {
        self.calls.traces.get(&call).map(|trace| &**trace)
    }

    /// Submits a request, and runs the world until it has ended.
    pub fn call(&mut self, via: MachineId, request: Request, timeout: Duration) -> Outcome {
        // Equal times order nothing, and this call is to come after those that have ended.
        self.run_for(Duration::from_micros(1));
        let call = self.submit(via, 0, request, timeout);
        let overdue = self.now + 2 * timeout + Duration::from_secs(1);
        loop {
            if let Some(outcome) = self.outcome(call) {
                return outcome.clone();
            }
            assert!(self.step(overdue).is_some(), "{via:?} sleeps through the timeout of {call:?}");
        }
    }

    /// The calls that have ended, in that order.
    pub(crate) fn ended_calls(&self) -> &[Operation] {
        &self.calls.ended
    }

    pub(super) fn calls_ended_in(&self, era: Era) -> impl Iterator<Item = &Operation> {
        self.calls.eras.iter().zip(&self.calls.ended).filter(move |it| *it.0 == era).map(|it| it.1)
    }

    pub(crate) fn open_calls(&self) -> usize {
        self.calls.open.len()
    }

    /// Has the checker judge every call so far; the open ones may or may not take effect.
    pub fn judge(&self) -> Result<(), String> {
        self.judge_histories().map_err(|violation| format!("wrong answer: {violation}"))
    }

    fn judge_histories(&self) -> Result<(), String> {
        let mut histories = Histories::new(&self.eras);
        let open = self.calls.open.iter().map(|(&call, operation)| (self.era_of_call(call), operation));
        for (era, operation) in self.calls.eras.iter().copied().zip(&self.calls.ended).chain(open) {
            histories.add_call(era, operation)?;
        }
        for (&watch, eras) in &self.watchers.eras {
            histories.add_watch(&self.watchers.record[watch], eras)?;
        }
        histories.judge()
    }

    /// A run stays in one era, and its calls end with it.
    fn era_of_call(&self, call: CallId) -> Era {
        self.era_of(self.calls.entrances[call.0 as usize]).unwrap_or_default()
    }

    /// Without a `result`, the node went down first.
    pub(super) fn end_call(
        &mut self,
        call: CallId,
        result: Option<Result<Answer, Refusal>>,
        trace: Option<Box<Trace>>,
    ) {
        if call.0 >= FIRST_UNRECORDED {
            self.calls.endings.push_back(Ending { call, result, trace });
            return;
        }
        if let Some(trace) = trace {
            self.calls.traces.insert(call, trace);
        }
        let mut operation = self.calls.open.remove(&call).expect("a node owes only open calls");
        let refusal = result.as_ref().and_then(|result| result.as_ref().err().copied());
        operation.ended = self.now.as_micros() as u64;
        operation.outcome = match result {
            Some(Ok(answer)) => {
                answer.timestamp.hash(&mut self.digest);
                // A stale read is judged as a read of the past, at the revision that its answer names.
                if let [Step::Read(read)] = &mut operation.request.success[..]
                    && read.revision == Some(translate::POSSIBLY_STALE)
                {
                    read.revision = Some(answer.timestamp.0.cast_signed());
                }
                Outcome::Answered(translate::response(&operation.request, answer))
            }
            Some(Err(Refusal::OutcomeUnknown)) | None => Outcome::Unknown,
            Some(Err(_)) => Outcome::Refused,
        };
        (call.0, self.now).hash(&mut self.digest);
        match refusal {
            Some(refusal) => self.note(format_args!("{call:?} ends: {operation} ({refusal:?})")),
            None => self.note(format_args!("{call:?} ends: {operation}")),
        }
        if let Some(ring_time) = &mut self.ring_time {
            ring_time.note_answer(&operation);
            if refusal == Some(Refusal::Collected) {
                ring_time.check_compacted(self.now, self.spec.tuning.history, &operation);
            }
            if refusal == Some(Refusal::RangeChanged) {
                let history = self.calls.ended.iter().chain(self.calls.open.values());
                let is_kept = |span: &_, since| {
                    ring_time.keeps_deletions(self.now, self.spec.tuning.history, span, since)
                };
                let is_due = torc_checker::may_be_refused_as_changed(&operation, history, is_kept);
                assert!(is_due, "refused although nothing guarded has changed: {operation}");
            }
        }
        self.calls.place_in_ended.insert(call, self.calls.ended.len());
        self.calls.ended.push(operation);
        self.calls.eras.push(self.era_of_call(call));
    }
}
