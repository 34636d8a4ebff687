//! All that a node keeps on behalf of its segments, and the changes that touch several parts of it.

use crate::commit::Manager;
use crate::keys::{Key, KeyRange};
use crate::replica::layout::Timeline;
use crate::replica::{Replica, versions};
use crate::runtime::Context;
use crate::segment::{Contents, Holding, Holdings, Standing};
use crate::store::Table;
use crate::time::Timestamp;

#[derive(Debug)]
pub(crate) struct Local {
    pub holdings: Holdings,
    pub replica: Replica,
    pub manager: Manager,
}

impl Local {
    pub fn load(cx: &mut Context) -> Self {
        let mut local =
            Self { holdings: Holdings::load(cx), replica: Replica::load(cx), manager: Manager::load(cx) };
        local.measure(cx, &KeyRange::ALL);
        local
    }

    /// Estimates the size of the holdings in `range` whose borders are new. That reads all of their sample.
    pub fn measure(&mut self, cx: &Context, range: &KeyRange) {
        let is_due = |holding: &&Holding| !holding.is_measured && holding.contents != Contents::Nothing;
        for key in self
            .holdings
            .overlapping(range)
            .filter(is_due)
            .map(|holding| holding.range.start.clone())
            .collect::<Vec<_>>()
        {
            if let Some(holding) = self.holdings.get_mut(&key) {
                holding.bytes = versions::estimate_bytes(cx.disk.store(), &holding.range);
                holding.is_measured = true;
            }
        }
    }

    pub fn standing(&self, cx: &mut Context, holding: &Holding) -> Standing {
        Standing {
            segment: holding.segment(),
            voting: holding.is_serving(cx.me),
            complete: holding.is_complete(cx.me),
            progress: holding.progress,
            closed: self.replica.closed(cx, &holding.range),
            settled: self.manager.settled(&holding.range),
            latest: holding.latest,
            is_offering: false,
            is_full: false,
            is_resting: false,
        }
    }

    pub fn raise_forgotten(&mut self, cx: &mut Context, key: &Key, forgotten: Timestamp) {
        let Some(holding) = self.holdings.get_mut(key) else { return };
        if forgotten > holding.progress.forgotten {
            holding.progress.forgotten = forgotten;
            holding.save(cx);
        }
        self.manager.discard(&holding.range, holding.progress.forgotten);
    }

    /// Deletes everything about a segment but the newest known view.
    pub fn drop_contents(&mut self, cx: &mut Context, key: &Key) {
        let Some(holding) = self.holdings.get_mut(key) else { return };
        // If a crash cuts this short, what is left counts as fragments, and is dropped again.
        holding.disown(Contents::Fragments);
        let range = holding.range.clone();
        self.replica.clear(cx, holding);
        let dockets = Timeline::whole(Table::Dockets, &range).clear(cx.disk.store());
        let deletions = dockets.map(|(_, deletion)| deletion).collect();
        cx.disk.write(deletions);
        self.manager.discard(&range, Timestamp::MAX);
        self.manager.release(cx, |commit| range.contains(&commit.home));
        self.replica.discard(cx, &mut self.holdings, &range, |_| true);
        if let Some(holding) = self.holdings.get_mut(key) {
            holding.contents = Contents::Nothing;
            holding.save(cx);
        }
    }
}
