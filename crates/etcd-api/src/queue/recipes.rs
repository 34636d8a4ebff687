//! Has the transactions with which client libraries join a queue take turns, as the services' calls do.

use tokio::time::{Instant, timeout_at};
use torc_protocol::api::{Condition, Operand, Operation, Refusal, Relation, Transaction};
use torc_protocol::keys::Key;
use torc_protocol::reserved::read_write_queue_of;

use super::adoption::is_waiter;
use super::turns::Ticket;
use crate::backend::{Backend, Executed};

/// The queue that a transaction joins unless its key exists. Any other put may only be an update, and those do not conflict.
pub fn queue_joined_by(transaction: &Transaction) -> Option<Key> {
    let [Condition { range, relation: Relation::Equal, operand }] = &transaction.conditions[..] else {
        return None;
    };
    let Some(Operation::Update { key, lease: Some(lease), .. }) = transaction.then.first() else {
        return None;
    };
    let is_absent = matches!(operand, Operand::Created(0) | Operand::Modified(0) | Operand::Generation(0));
    if !is_absent || range.only_key() != Some(key) {
        return None;
    }
    let folder = &key[..=key.iter().rposition(|&byte| byte == b'/')?];
    read_write_queue_of(key).or_else(|| is_waiter(key, *lease).then(|| Key::copy_from_slice(folder)))
}

pub async fn execute_in_turn(
    backend: &impl Backend,
    queue: Key,
    transaction: Transaction,
    deadline: Instant,
) -> Executed {
    let ticket = Ticket::new(backend.identity().node, queue);
    let Ok(turn) = timeout_at(deadline, ticket.turn()).await else {
        return Executed::untraced(Err(Refusal::Overloaded));
    };
    let executed = backend.execute(transaction, deadline - Instant::now()).await;
    if executed.result.is_ok() {
        turn.note_success();
    }
    executed
}
