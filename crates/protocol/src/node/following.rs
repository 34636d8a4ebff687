//! Hands each request for changes to a feed that can serve it, and starts one if there is none.

use std::collections::BTreeMap;
use std::time::Duration;

use super::state_machine::Node;
use super::tasks::Task;
use crate::io::RequestId;
use crate::types::changes::{Follow, FollowError, FollowFrom, SweepRequest, Topic};
use crate::types::{Instant, Timestamp};
use crate::watch::{Feed, Follower, LoneSweep, Present};
use crate::wire::{Reply, TaskId};

const MAX_TOPICS: usize = 1 << 16;
/// Each new follower looks at all the feeds of its topic. Followers that find no room come back when some have caught up.
const MAX_FEEDS_OF_TOPIC: usize = 64;
/// A watch that can go elsewhere is told soon. One that cannot asks again at once.
const WAIT_WHILE_CUT_OFF: Duration = Duration::from_millis(250);
/// A follower that is further ahead than this will have asked again before there is anything for it.
const FAR_AHEAD: Duration = Duration::from_secs(10);
/// Such followers all wait in a feed that begins here, and so never reads.
const END_OF_TIME: Timestamp = Timestamp(1 << 62);
/// After the year 4000. A follower from there on has chosen its timestamp itself.
const BEYOND_EVERY_LEAP: Timestamp = Timestamp(1 << 56);

impl Node {
    /// Ends in one [`Output::Changes`](crate::Output::Changes), by its timeout at the latest.
    pub fn follow(&mut self, now: Instant, request: RequestId, follow: Follow, timeout: Duration) {
        self.cx.io.now = now;
        let deadline = now + timeout;
        let client = |wants_progress| Follower::Client { request, deadline, wants_progress };
        match follow.position {
            FollowFrom::Now => {
                let deadline =
                    if self.cx.flow.is_cut_off { deadline.min(now + WAIT_WHILE_CUT_OFF) } else { deadline };
                match Present::begin(now, &mut self.shared_by_feeds, request, follow.topic.range, deadline) {
                    Ok(present) => _ = self.tasks.spawn(Task::Present(Box::new(present))),
                    Err(error) => self.shared_by_feeds.answer(request, Err(error)),
                }
            }
            FollowFrom::After(after) | FollowFrom::PromptlyAfter(after)
                if after < BEYOND_EVERY_LEAP
                    && !self.cx.io.clock.may_be_behind(now)
                    && self.cx.io.is_beyond_leaps(after) =>
            {
                self.shared_by_feeds.answer(request, Err(FollowError::LeapAhead))
            }
            FollowFrom::After(after) | FollowFrom::PromptlyAfter(after) if self.cx.io.was_skipped(after) => {
                let oldest = self.cx.io.timestamp();
                self.shared_by_feeds
                    .answer(request, Err(FollowError::Collected { oldest, given_up_at: Timestamp::MAX }))
            }
            FollowFrom::After(after) => self.add_follower(follow.topic, client(false), after),
            FollowFrom::PromptlyAfter(after) => self.add_follower(follow.topic, client(true), after),
        }
    }

    /// Ends like [`follow`](Self::follow). The batch may end early, or even where it begins. The driver bounds how many run at once.
    pub fn sweep(&mut self, now: Instant, request: RequestId, wanted: SweepRequest, timeout: Duration) {
        self.cx.io.now = now;
        match LoneSweep::new(&mut self.cx.io, request, wanted, now + timeout) {
            Some(sweep) => _ = self.tasks.spawn(Task::LoneSweep(Box::new(sweep))),
            None => self.shared_by_feeds.answer(request, Err(FollowError::Unavailable)),
        }
    }

    pub(super) fn add_follower(&mut self, topic: Topic, follower: Follower, after: Timestamp) {
        let Self { cx, tasks, feeds, shared_by_feeds, .. } = self;
        let is_far_ahead = after > cx.io.timestamp() + FAR_AHEAD && !cx.io.clock.may_be_behind(cx.io.now);
        let after = if is_far_ahead { END_OF_TIME } else { after };
        let of_topic = feeds.get(&topic).map_or(&[][..], Vec::as_slice);
        let reach = |&id: &TaskId| match tasks.get_mut(id) {
            Some(Task::Feed(feed)) => Some((feed.reach_from(after)?, id)),
            _ => None,
        };
        let has_room = match of_topic.len() {
            0 => feeds.len() < MAX_TOPICS,
            // Followers of the past must not keep out those of the present.
            count if after < cx.io.timestamp() - FAR_AHEAD => count < MAX_FEEDS_OF_TOPIC / 2,
            count => count < MAX_FEEDS_OF_TOPIC,
        };
        // The foremost is chosen, so followers that have caught up come together in one feed.
        let id = match (of_topic.iter().filter_map(reach).max(), follower) {
            (Some((_, id)), _) => id,
            (None, _) if has_room => {
                let id = tasks.spawn(Task::Feed(Box::new(Feed::new(cx.io.now, topic.clone(), after))));
                feeds.entry(topic).or_default().push(id);
                id
            }
            (None, Follower::Client { request, .. }) => {
                return shared_by_feeds.answer(request, Err(FollowError::Overloaded));
            }
            (None, Follower::Child(caller)) => return cx.io.reply(caller, Reply::NotServing),
        };
        if let Some(Task::Feed(feed)) = tasks.get_mut(id) {
            feed.add(cx, shared_by_feeds, follower, after);
            if feed.note_newcomer() {
                tasks.wake(id);
            }
        }
    }
}

/// Takes a feed that has ended out of the index.
pub(super) fn forget_feed(feeds: &mut BTreeMap<Topic, Vec<TaskId>>, topic: &Topic, id: TaskId) {
    if let Some(of_topic) = feeds.get_mut(topic) {
        of_topic.retain(|&other| other != id);
        if of_topic.is_empty() {
            feeds.remove(topic);
        }
    }
}
