//! A revision that only rises, kept in one of the ring's own rows so that it outlives any node.

use std::time::Duration;

use bytes::Buf;
use torc_etcd_api::Backend;
use torc_protocol::api::{Condition, Effect, Operand, Operation, Read, Refusal, Relation, Transaction};
use torc_protocol::keys::{Key, KeyRange, Value};
use torc_protocol::reserved;
use torc_protocol::time::Timestamp;

use crate::driver::Handle;

/// That of the latest backup of all keys.
pub const BACKED_UP: NotedRevision = NotedRevision(reserved::BACKED_UP);
/// No hold up to here is granted or renewed.
pub const RELEASED: NotedRevision = NotedRevision(reserved::RELEASED);

/// Neither a hold nor the metrics may depend on the row's segment.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct NotedRevision(&'static [u8]);

impl NotedRevision {
    pub async fn read(&self, node: &Handle) -> Result<Option<Timestamp>, Refusal> {
        self.read_with_present(node, READ_TIMEOUT).await.map(|(noted, _)| noted)
    }

    async fn read_with_present(
        &self,
        node: &Handle,
        timeout: Duration,
    ) -> Result<(Option<Timestamp>, Timestamp), Refusal> {
        let read = Operation::Read(Read::of(KeyRange::single(self.0)));
        let answer = node.for_own_use().execute(read.into(), timeout).await.result?;
        let [Effect::Read(page)] = &answer.outcome.effects[..] else { unreachable!("a read gives a page") };
        Ok((page.entries.first().map(|entry| Timestamp((&entry.value[..]).get_u64())), answer.timestamp))
    }

    /// It goes no further than the present, since it could never be taken back. Gives a revision that it has reached.
    pub async fn raise(&self, node: &Handle, to: Timestamp) -> Result<Timestamp, Refusal> {
        let (noted, present) = self.read_with_present(node, WRITE_TIMEOUT).await?;
        let to = to.min(present);
        if let Some(noted) = noted.filter(|&noted| noted >= to) {
            return Ok(noted);
        }
        let value = Value::copy_from_slice(&to.0.to_be_bytes());
        let operand = Operand::Value(value.clone());
        let raise = Transaction {
            conditions: vec![Condition {
                range: KeyRange::single(self.0),
                relation: Relation::Greater,
                operand,
            }],
            then: Vec::new(),
            otherwise: vec![Operation::Put { key: Key::from_static(self.0), value }],
        };
        node.for_own_use().execute(raise, WRITE_TIMEOUT).await.result.map(|_| to)
    }
}
