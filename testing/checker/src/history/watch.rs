//! What a watcher was told.

use serde::{Deserialize, Serialize};

use super::{Entry, Key, Revision, Span, Time};

/// One watcher of one span, over however many connections it took. It always resumes where its last notice ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    pub span: Span,
    /// It is to get every change above this revision.
    pub after: Revision,
    /// Set if the store chose `after`, for a watch from now.
    pub creation: Option<Creation>,
    /// Whether each event is to come with the entry that it replaced.
    pub with_previous: bool,
    pub notices: Vec<Notice>,
}

impl Watch {
    /// The revision up to which it has been told of everything.
    pub fn through(&self) -> Revision {
        self.notices.last().map_or(self.after, |notice| notice.through)
    }

    pub fn events(&self) -> impl Iterator<Item = (&Notice, &Event)> {
        self.notices.iter().flat_map(|notice| notice.events.iter().map(move |event| (notice, event)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Creation {
    /// Read before the watch was asked for.
    pub began: Time,
    /// Read after the store had confirmed it.
    pub ended: Time,
}

/// One response, with its fragments put together. It may have no events.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub received: Time,
    /// The revision in its header.
    pub through: Revision,
    pub events: Vec<Event>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub key: Key,
    pub revision: Revision,
    /// Nothing for a deletion.
    pub entry: Option<Entry>,
    pub previous: Option<Entry>,
}
