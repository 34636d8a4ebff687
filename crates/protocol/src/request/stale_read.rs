//! Reads one key from the nearest replica alone, for a client that would rather have an old value than none.
//!
//! A replica stores a version only once it is committed, so the answer was the truth at the timestamp that it names.

use std::task::{Poll, ready};

use crate::quorum::{Call, Context};
use crate::types::{Answer, Detail, Effect, Outcome, Page, Read, Timestamp, Value};
use crate::wire::{Newest, Reply, Request, Row};

#[derive(Debug)]
pub(super) struct StaleRead {
    read: Read,
    call: Option<Call>,
}

impl StaleRead {
    pub fn new(read: &Read) -> Self {
        Self { read: read.clone(), call: None }
    }

    pub fn has_view(&self) -> bool {
        self.call.is_some()
    }

    pub fn bytes_held(&self) -> usize {
        self.call.as_ref().map_or(0, Call::bytes_held)
    }

    pub fn advance(&mut self, cx: &mut Context) -> Poll<Answer> {
        let key = &self.read.range.start;
        loop {
            let Some(call) = &mut self.call else {
                let view = ready!(cx.view_of(key));
                // A node keeps to one replica, so that its clients seldom see a key go back in time.
                let nearest = cx.nearest_first(&view, usize::from(cx.io.me.peer.id.0 as u16));
                let targets = nearest.into_iter().map(|member| (member.peer, Request::StaleFetch));
                self.call = Some(Call::hedged(cx, &view, key, targets, 1));
                continue;
            };
            if ready!(call.poll_count(cx, 1)).is_ok()
                && let Some(Reply::Newest(newest)) = call.replies().next()
            {
                let growth = newest.value_length().saturating_sub(newest.value.len());
                ready!(cx.flow.read_memory.poll_unpacking(&mut cx.io, growth));
                if let Some(answer) = answer(&self.read, newest) {
                    return Poll::Ready(answer);
                }
            }
            self.call = None;
        }
    }
}

fn answer(read: &Read, newest: &Newest) -> Option<Answer> {
    let live = newest.version.filter(|version| version.is_live());
    let mut entries = Vec::new();
    if let Some(version) = live.filter(|_| read.detail != Detail::Count) {
        let value = if read.detail == Detail::Values { newest.value.clone() } else { Value::new() };
        let mut row = Row { key: read.range.start.clone(), version, value };
        row.unpack()?;
        entries.push(row.into_entry());
    }
    let page = Page { entries, more: false, count: live.is_some().into() };
    let outcome = Outcome { conditions_held: true, effects: vec![Effect::Read(page)] };
    // To a client, revision zero would mean the present.
    Some(Answer { timestamp: newest.reach().max(Timestamp(1)), outcome })
}
