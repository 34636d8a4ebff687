//! Which empty seat a node should give away before a bulk load, and to whom.
//!
//! Such a move copies nothing, so it is made for a far smaller gain than one for balance: until no node will hold more
//! than a few percent above the mean. Each leaves its recipient better off than the giver was, so the moves come to an end.

use crate::membership::fits;
use crate::replica::Replica;
use crate::wire::NodeDescriptor;

/// Balance fills a disk up to this fraction of its limit. The rest is for growth and repairs.
pub(super) const DISK_FILLED: f64 = 0.8;

/// Each node knows only a changing sample of the others. Without this much slack, some node or other would keep finding itself
/// above their mean.
const SLACK: f64 = 0.02;

/// What a node will hold once the planned loads are in.
#[derive(Clone, Copy, Debug)]
pub(super) struct Outlook {
    pub bytes: f64,
    /// A weak node has less than 1.
    strength: f64,
    limit: f64,
}

/// How badly off a node will be. Nodes get equal shares for as long as there is room, and are equally full beyond that. Whether
/// the load then fits depends on how well it compresses.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Burden {
    Share(f64),
    Fullness(f64),
}

impl Outlook {
    pub fn of(node: &NodeDescriptor) -> Self {
        Self {
            bytes: node.terms.prospect.bytes as f64 + node.terms.bytes_to_come as f64,
            strength: f64::from(node.capacity.max(1)) / 100.0,
            limit: node.terms.limit.max(1) as f64,
        }
    }

    fn burden_with(self, more: f64) -> Burden {
        let bytes = self.bytes + more;
        if bytes > self.limit * DISK_FILLED {
            Burden::Fullness(bytes / self.limit)
        } else {
            Burden::Share(bytes / self.strength)
        }
    }

    /// Small differences between shares are overlooked. Being beyond the room for growth never is.
    fn burden_overlooking(self, bytes: f64) -> Burden {
        match (self.burden_with(0.0), self.burden_with(-bytes)) {
            (Burden::Fullness(_), Burden::Share(_)) => Burden::Share(f64::INFINITY),
            (_, lighter) => lighter,
        }
    }

    fn bytes_at(self, burden: Burden) -> f64 {
        match burden {
            Burden::Share(share) => (share * self.strength).min(self.limit * DISK_FILLED),
            Burden::Fullness(fullness) => fullness * self.limit,
        }
    }
}

pub(super) struct Spreading<'a> {
    me: Outlook,
    recipients: Vec<(&'a NodeDescriptor, Outlook)>,
    mean: Burden,
}

impl<'a> Spreading<'a> {
    pub fn new(me: Outlook, recipients: Vec<(&'a NodeDescriptor, Outlook)>) -> Self {
        let total = recipients.iter().fold(me, |total, (_, other)| Outlook {
            bytes: total.bytes + other.bytes,
            strength: total.strength + other.strength,
            limit: total.limit + other.limit,
        });
        Self { me, recipients, mean: total.burden_with(0.0) }
    }

    /// Who should have the seat, to which `bytes` are to come, and the most that it may then be heading for. Other givers may
    /// have picked it too.
    pub fn give(&mut self, seat: &Replica, arc: usize, bytes: u64) -> Option<(&'a NodeDescriptor, u64)> {
        let bytes = bytes as f64;
        let mine = self.me.burden_overlooking(bytes / 2.0);
        if self.me.burden_overlooking(bytes / 2.0 + self.me.bytes * SLACK) <= self.mean {
            return None;
        }
        let after = |outlook: &Outlook| outlook.burden_with(bytes);
        let better_off =
            self.recipients.iter_mut().filter(|(node, it)| after(it) < mine && fits(seat, arc, node));
        let (node, outlook) =
            better_off.reduce(|best, next| if after(&next.1) < after(&best.1) { next } else { best })?;
        self.me.bytes -= bytes;
        outlook.bytes += bytes;
        let ceiling =
            (outlook.bytes + bytes / 2.0).max(outlook.bytes_at(self.mean)).min(outlook.bytes_at(mine));
        Some((node, ceiling as u64))
    }
}
