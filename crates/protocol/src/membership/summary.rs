//! Describes views and their differences for the log.

use crate::types::transitions::{SeatChange, ViewName};
use crate::wire::{Origin, View};

pub(crate) fn view_name(view: &View) -> ViewName {
    ViewName { range: view.range.clone(), epoch: view.epoch.0 }
}

/// The views need not be consecutive. An eviction shows as a mere move once a later view has established the newcomer.
pub(crate) fn seat_changes(old: &View, new: &View) -> Vec<SeatChange> {
    let mut changes = Vec::new();
    for (was, is) in old.members.iter().zip(&new.members) {
        if was.peer.id != is.peer.id {
            changes.push(match is.origin {
                Origin::Relieves { evicted: true, .. } | Origin::Excused => {
                    SeatChange::Evicted { from: was.peer, to: is.peer }
                }
                _ => SeatChange::Moved { from: was.peer, to: is.peer },
            });
        } else if was.incarnation != is.incarnation {
            changes.push(SeatChange::Restarted(is.peer));
        }
    }
    changes
}
