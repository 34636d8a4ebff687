//! Gets a busy topic's batches from another node's feed, so that the replicas are read once for each site.
//!
//! The feeds of a site form a tree. Each asks the same node first, and a feed that has enough children passes a newcomer
//! on to one of them. A batch is true wherever it comes from, so the tree can only cost time. A feed that gets nothing
//! from it reads for itself again.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use super::reader::{Demand, SWEEP_INTERVAL};
use super::shared::SharedByFeeds;
use crate::quorum::Context;
use crate::replica::MAX_SLEEP;
use crate::types::changes::{ChangeBatch, Topic};
use crate::types::{Event, Instant, Peer, Timestamp};
use crate::wire::{CallId, Message, Reply};

/// How long a parent keeps a child waiting, before it says that it has nothing new.
pub(super) const MAX_WAIT_OF_CHILD: Duration = Duration::from_millis(250);
/// The root sleeps while nothing is written. So a feed that is asked for progress leaves the tree after this long without a batch.
const PATIENCE_FOR_PROGRESS: Duration = Duration::from_millis(100);
const MAX_REDIRECTIONS: u32 = 12;

#[derive(Debug)]
pub(super) struct Upstream {
    pub parent: Peer,
    /// The request that is under way, and when to give up on it.
    asked: Option<(CallId, Instant)>,
    last_progress: Instant,
    redirections: u32,
}

impl Upstream {
    /// Begins at the root, unless that is this node.
    pub fn join(cx: &mut Context, topic: &Topic) -> Option<Self> {
        let parent = root_for(cx, topic).filter(|root| root.id != cx.io.me.peer.id)?;
        Some(Self { parent, asked: None, last_progress: cx.io.now, redirections: 0 })
    }

    /// Ready with the batch that begins at `after`, or with nothing if the feed has to leave the tree.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        shared: &SharedByFeeds,
        topic: &Topic,
        after: Timestamp,
        demand: Demand,
    ) -> Poll<Option<Arc<ChangeBatch>>> {
        if let Some((call, gives_up)) = self.asked {
            let Some((_, reply)) = cx.io.take_reply(call) else {
                return cx.io.sleep_until(self.hasten(gives_up, demand)).map(|()| None);
            };
            self.asked = None;
            match reply {
                Reply::FeedBatch(batch) if batch.after == after && batch.until > after => {
                    cx.io.count(Event::BatchFromPeer);
                    self.last_progress = cx.io.now;
                    return Poll::Ready(Some(batch));
                }
                // The parent may be cut off from the replicas, or be its own ancestor.
                Reply::NoBatchYet if cx.io.now - self.last_progress < MAX_SLEEP * 3 / 2 => {}
                Reply::FollowInstead(child)
                    if self.redirections < MAX_REDIRECTIONS && child.id != cx.io.me.peer.id =>
                {
                    self.parent = child;
                    self.redirections += 1;
                }
                _ => return Poll::Ready(None),
            }
        }
        // The former root is about to join this node, and the two would wait for each other if it stayed below that.
        if root_for(cx, topic).is_some_and(|root| root.id == cx.io.me.peer.id) {
            return Poll::Ready(None);
        }
        if demand != Demand::Nobody {
            // The parent may have a batch for each commit, and joins those that gather meanwhile.
            if !shared.has_time_to_spare(cx) {
                ready!(cx.io.sleep_until(self.last_progress + SWEEP_INTERVAL));
            }
            let call = cx.io.new_call_id();
            let gives_up =
                cx.io.now + MAX_WAIT_OF_CHILD * 3 / 2 + 2 * cx.peers.detector.distance(self.parent.id);
            cx.io.send(self.parent, Message::FollowFeed { call, topic: topic.clone(), after });
            self.asked = Some((call, gives_up));
            return cx.io.sleep_until(self.hasten(gives_up, demand)).map(|()| None);
        }
        Poll::Pending
    }

    fn hasten(&self, gives_up: Instant, demand: Demand) -> Instant {
        match demand {
            Demand::Progress => gives_up.min(self.last_progress + PATIENCE_FOR_PROGRESS),
            _ => gives_up,
        }
    }
}

/// A member of the range's first segment, which in a listing is not the one that is being appended to.
fn root_for(cx: &Context, topic: &Topic) -> Option<Peer> {
    let view = cx.peers.views.view_at(&topic.range.start)?;
    let local = view.members.iter().filter(|member| member.location.site == cx.io.location.site);
    local.chain(&view.members).map(|member| member.peer).find(|peer| !cx.avoids(peer.id))
}
