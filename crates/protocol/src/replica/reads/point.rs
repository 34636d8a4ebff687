//! A replica's side of reading one key as it is now.

use super::parked::PendingReply;
use super::readout::young_from;
use crate::io::{HotValues, Io};
use crate::replica::locks::table::ids;
use crate::replica::mvcc::layout::parse;
use crate::replica::participant::Participant;
use crate::replica::replicas::Replicas;
use crate::replica::state::Replica;
use crate::types::{Bug, Key, Store, Table, Timestamp, Value};
use crate::wire::{Caller, Message, Newest, Reply, TxnId, Version, ViewRef};

impl Participant {
    pub(in crate::replica) fn on_fetch(
        &mut self,
        io: &mut Io,
        replica: &mut Replica,
        caller: Caller,
        key: Key,
        at: Timestamp,
        with_value: bool,
    ) {
        self.mark(io, at);
        let writers = self.intents.writers_of(&key);
        // Such a wait is short, but would be long if the segment cooled and its writers took no stamps.
        if writers.clone().any(|writer| writer.stamper.is_some()) {
            replica.stats.contention.note_waiting_fetch(io.now);
        }
        let awaited = ids(writers);
        if let Some(&writer) = awaited.last() {
            self.name_pending_value(io, caller, writer, &key);
        }
        self.answer_when_decided(io, replica, caller, PendingReply::Fetch { key, at, with_value }, awaited);
    }

    fn name_pending_value(&self, io: &mut Io, caller: Caller, writer: TxnId, key: &Key) {
        let value =
            self.intents.of(writer).find_map(|intent| intent.part.writes_of(key).last()?.value.as_ref());
        if let Some(value) = value
            && io.hot_values.note_read(&io.tuning, key, value.len())
        {
            let digest = io.hot_values.digest_of(value);
            io.settle_hot_value(digest, Some(value.clone()));
            io.send(caller.peer, Message::HotValueAhead { key: key.clone(), digest });
        }
    }

    /// For a fetch that has been turned away. If that is because its epoch has ended, it is served as if it had named the
    /// present one, which saves the reader a round. The reply's call id says which view that is.
    pub(in crate::replica) fn fetch_in_later_epoch(
        &mut self,
        io: &mut Io,
        replicas: &mut Replicas,
        caller: Caller,
        named: &ViewRef,
        at: Timestamp,
        with_value: bool,
    ) {
        let Some(present) = replicas.get(&named.key).map(|replica| replica.view.name_at(&named.key)) else {
            return;
        };
        if present.epoch > named.epoch
            && let Some(call) = caller.call.moved(named.id(), present.id())
        {
            let caller = Caller { call, ..caller };
            match replicas.admit(io, &present, true) {
                Ok(replica) => self.on_fetch(io, replica, caller, present.key, at, with_value),
                Err(reply) => io.reply(caller, reply),
            }
        }
    }

    pub(in crate::replica) fn on_refetch(
        &self,
        io: &mut Io,
        replica: &mut Replica,
        caller: Caller,
        key: &Key,
        at: Timestamp,
        whole: bool,
    ) {
        if io.declines_for_unsent_replies(caller) {
            return;
        }
        let mut reply = self.fetch(io, replica, key, at, true);
        if !whole {
            name_if_hot(io, key, &mut reply);
        }
        self.reply_marked(io, caller, at, reply);
    }

    pub(in crate::replica) fn on_stale_fetch(
        &self,
        io: &mut Io,
        replica: &mut Replica,
        caller: Caller,
        key: &Key,
    ) {
        if io.declines_for_unsent_replies(caller) {
            return;
        }
        let reply = match self.fetch(io, replica, key, Timestamp::ZERO, true) {
            // It has only the recent writes, so it cannot tell that a key is absent.
            Reply::Newest(Newest { version: None, .. }) if replica.is_thin() => Reply::NotServing,
            // What a recovery has kept is true only from that recovery on.
            Reply::Newest(newest) => {
                let resolved_ts = newest.resolved_ts.max(replica.view.ancestry.given_up_at);
                Reply::Newest(Newest { resolved_ts, ..newest })
            }
            reply => reply,
        };
        io.reply(caller, reply);
    }

    /// Whether this replica may have a write of `key` that another member lacks.
    pub(in crate::replica) fn may_have_news_of(&self, replica: &Replica, key: &Key) -> bool {
        let common = replica.common_resolved_ts;
        replica.last_activity_ts > common && self.recent_writes.may_have_written(key, common)
    }

    pub(in crate::replica) fn fetch(
        &self,
        io: &Io,
        replica: &mut Replica,
        key: &Key,
        at: Timestamp,
        with_value: bool,
    ) -> Reply {
        replica.stats.traffic.note_read(key, 0);
        let common = replica.common_resolved_ts;
        let tombstone_gc_ts = replica.watermarks.tombstone_gc_ts;
        if !with_value {
            if !self.may_have_news_of(replica, key) {
                return Reply::NothingAbove(common);
            }
            let written = self.newest(io, key).map_or(tombstone_gc_ts, |version| version.at);
            if written < young_from(io, at) {
                return Reply::NothingAbove(written);
            }
        }
        let record = self.range_tombstones.mask(io.disk.store(), Timestamp::MAX).get(Table::Current, key);
        let version = record.as_deref().map(|record| parse(record).0);
        let value = record.map_or_else(Value::new, Version::strip);
        Reply::Newest(Newest {
            version,
            value,
            digest: None,
            tombstone_gc_ts,
            resolved_ts: replica.watermarks.resolved_ts,
            heat: replica.stats.contention.heat(io.now),
        })
    }
}

/// Replaces a hot value by its digest.
pub(super) fn name_if_hot(io: &mut Io, key: &Key, reply: &mut Reply) {
    if let Reply::Newest(Newest { version: Some(version), value, digest, .. }) = reply
        && io.hot_values.note_read(&io.tuning, key, value.len())
    {
        let name = if io.planted(Bug::NameValuesByKey) {
            HotValues::weak_digest(key, 0)
        } else if io.planted(Bug::NameValuesByGeneration) {
            HotValues::weak_digest(key, version.generation)
        } else {
            io.hot_values.digest_of(value)
        };
        io.settle_hot_value(name, Some(std::mem::take(value)));
        *digest = Some(name);
    }
}
