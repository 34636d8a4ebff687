//! Adds to a transaction the intention locks that it needs for writing under covers.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::task::{Poll, ready};

use crate::quorum::Context;
use crate::types::{Bug, Event};
use crate::wire::TxnPart;

/// Ready once the view of every written key is known. If one is out of date, its replicas will refuse the prepare.
pub(super) fn with_roots<'a>(cx: &mut Context, whole: &'a TxnPart) -> Poll<Cow<'a, TxnPart>> {
    let mut roots = BTreeSet::new();
    let mut lacks_a_view = false;
    for write in &whole.writes {
        let Poll::Ready(view) = cx.view_of(&write.key) else {
            lacks_a_view = true;
            continue;
        };
        for root in view.covers.roots_over(&write.key) {
            // Even a root in the same segment is locked, since a split may part the two before the decision.
            if !(cx.io.planted(Bug::NoRootAtHome) && view.range.contains(root)) {
                roots.insert(root.clone());
            }
        }
    }
    for write in &whole.ranges {
        for tile in ready!(cx.tile(&write.range)) {
            roots.extend(tile.view.covers.roots_over_any(&tile.range).cloned());
        }
    }
    if lacks_a_view {
        return Poll::Pending;
    }
    if roots.is_empty() {
        return Poll::Ready(Cow::Borrowed(whole));
    }
    cx.io.count(Event::WriteCovered);
    Poll::Ready(Cow::Owned(TxnPart { roots: roots.into_iter().collect(), ..whole.clone() }))
}
