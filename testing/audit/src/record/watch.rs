//! One watch at one node, from its creation until either side ended it.

use serde::{Deserialize, Serialize};

use super::{Micros, Revision, Row, Span};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Watch {
    pub node: String,
    pub span: Span,
    /// 0 for the changes from now on.
    pub start: Revision,
    pub filter: Option<Filter>,
    pub previous: bool,
    pub fragments: bool,
    pub asked: Micros,
    /// The time and the revision of the `created` response.
    pub created: Option<(Micros, Revision)>,
    pub deliveries: Vec<Delivery>,
    /// The `compact_revision` and the reason, if the node cancelled it.
    pub cancelled: Option<(Revision, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    NoPuts,
    NoDeletes,
}

/// One response. A notice of progress has no events.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delivery {
    pub at: Micros,
    pub revision: Revision,
    pub is_fragment: bool,
    pub events: Vec<Event>,
}

/// The row of a deletion has only its key and `modified`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub is_deletion: bool,
    pub row: Row,
    pub previous: Option<Row>,
}

impl Watch {
    /// The node has claimed to have sent every change after the first revision, up to the second.
    pub fn claim(&self) -> Option<(Revision, Revision)> {
        let after = if self.start == 0 { self.created?.1 } else { self.start - 1 };
        let until = self.deliveries.iter().map(|delivery| delivery.revision).max()?;
        (after < until).then_some((after, until))
    }

    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.deliveries.iter().flat_map(|delivery| &delivery.events)
    }
}
