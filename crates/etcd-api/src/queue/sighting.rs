//! Makes it known that a client may rely on a waiter's key which it has only read.
//!
//! A client that asks for that very key, or for the front of its queue, may go on as the holder or the leader. So the
//! key is pinned before the client sees it. A listing of the queue pins nothing, since every waiter needs one.

use prost::Message;
use tokio::time::Instant;
use torc_protocol::api::{Condition, LeaseId, Operand, Refusal, Relation, Transaction};
use torc_protocol::keys::KeyRange;
use torc_protocol::reserved::escape;

use super::adoption::{is_waiter, pin};
use crate::backend::Backend;
use crate::error::{Reply, refused};
use crate::pb;
use crate::service::Service;
use crate::translate::Call;

impl<B: Backend> Service<'_, B> {
    /// The waiters' keys that a read has singled out. A client that may not write one cannot be its owner.
    pub fn sightings<'a, C: Call>(&self, read: &C, response: &'a C::Response) -> Vec<&'a pb::KeyValue> {
        let may_own = |found: &&pb::KeyValue| {
            is_waiter(&found.key, LeaseId(found.lease))
                && self.0.rights().may_write(&KeyRange::single(&escape(&found.key)))
        };
        read.singled_out(response).filter(may_own).collect()
    }

    /// Gives a response whose sightings are all pinned. If one has gone meanwhile, it reads again.
    pub async fn pin_sightings<C: Call + Message>(
        &self,
        read: &C,
        mut response: C::Response,
        deadline: Instant,
    ) -> Reply<C::Response> {
        loop {
            let (conditions, then): (Vec<_>, _) = self
                .sightings(read, &response)
                .into_iter()
                .map(|found| {
                    (still_exists(found), pin(&LeaseId(found.lease).attachment(&escape(&found.key))))
                })
                .unzip();
            if conditions.is_empty() {
                return Ok(response);
            }
            let pins = Transaction { conditions, then, otherwise: Vec::new() };
            match self.0.execute(pins, deadline - Instant::now()).await.result {
                Ok(answer) if answer.outcome.conditions_held => return Ok(response),
                Ok(_) if Instant::now() < deadline => {
                    response = self.run(read, deadline - Instant::now()).await?
                }
                // The client has asked for no write, so it is not left in doubt about one.
                Ok(_) | Err(Refusal::OutcomeUnknown) => return Err(refused(Refusal::Unavailable)),
                Err(refusal) => return Err(refused(refusal)),
            }
        }
    }
}

fn still_exists(found: &pb::KeyValue) -> Condition {
    let operand = Operand::Created(found.create_revision);
    Condition { range: KeyRange::single(&escape(&found.key)), relation: Relation::Equal, operand }
}
