//! A replica's side of reading one key as it is now.

use serde::{Deserialize, Serialize};

use super::locks::ids;
use super::read::Owed;
use super::versions::{newest, parse};
use super::{Replica, Version};
use crate::keys::{Key, Value};
use crate::message::Reply;
use crate::runtime::{Caller, Context};
use crate::segment::Holding;
use crate::store::Table;
use crate::time::Timestamp;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Newest {
    pub version: Option<Version>,
    pub value: Value,
    pub swept: Timestamp,
    level: Timestamp,
}

impl Newest {
    /// No write of the key up to this timestamp is newer than what it shows.
    pub fn reach(&self) -> Timestamp {
        self.version.map_or(self.swept, |version| version.at).max(self.level)
    }
}

impl Replica {
    pub fn on_fetch(
        &mut self,
        cx: &mut Context,
        holding: &mut Holding,
        caller: Caller,
        (key, at): (Key, Timestamp),
        with_value: bool,
    ) {
        self.mark(cx, at);
        let awaited = ids(self.intents.writers_of(&key).iter());
        self.answer_when_decided(cx, holding, caller, Owed::Fetch { key, at, with_value }, awaited);
    }

    pub fn fetch(&self, cx: &Context, holding: &mut Holding, key: &Key, with_value: bool) -> Reply {
        holding.traffic.note_read(key, 0);
        let (common, swept) = (holding.common_level, holding.progress.swept);
        if with_value {
            let record = cx.disk.store().get(Table::Current, key);
            let version = record.as_deref().map(|record| parse(record).0);
            let value = record.map_or_else(Value::new, Version::strip);
            Reply::Newest(Newest { version, value, swept, level: holding.progress.level })
        } else if holding.latest <= common || !self.activity.may_have_written(key, common) {
            Reply::NothingAbove(common)
        } else {
            Reply::NothingAbove(newest(cx, key).map_or(swept, |version| version.at))
        }
    }
}
