//! Fetches from one source the versions that this node lacks, chunk by chunk and within its bandwidth.

use std::task::{Poll, ready};
use std::time::Duration;

use super::destination::Destination;
use crate::quorum::{Call, Context};
use crate::replica::{Failed, Ingest};
use crate::types::{Event, Instant, Sender, Timestamp};
use crate::wire::{MAX_SCALE, Reply, Request, Row};

const REPEAT_AFTER: Duration = Duration::from_millis(700);
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
/// A leisurely copy counts so many more bytes for each row that is written: rows are what takes CPU.
/// Its bytes count twice as well.
const LEISURE_PER_ROW: u64 = 1500;

#[derive(Debug)]
pub(crate) struct Pull {
    source: Sender,
    ingest: Ingest,
    /// Nothing is at risk while a node is merely heavy, so such a copy leaves time for clients.
    pub is_leisurely: bool,
    pub last_chunk_at: Instant,
    not_before: Instant,
    call: Option<(Call, Instant)>,
}

impl Pull {
    /// Only adds to what is here.
    pub fn recent(source: Sender, until: Timestamp) -> Self {
        Self::new(source, Ingest::recent(until))
    }

    pub fn everything(source: Sender) -> Self {
        Self::new(source, Ingest::everything())
    }

    fn new(source: Sender, ingest: Ingest) -> Self {
        Self {
            source,
            ingest,
            is_leisurely: false,
            last_chunk_at: Instant(0),
            not_before: Instant(0),
            call: None,
        }
    }

    pub fn advance(&mut self, cx: &mut Context, destination: &mut Destination) -> Poll<Result<(), Failed>> {
        let Destination { server, key, throttle } = destination;
        loop {
            let replica = server.replicas.get(key).ok_or(Failed)?;
            let Some((call, asked_at)) = &mut self.call else {
                if self.ingest.until == Timestamp::MAX
                    && cx.io.sleep_until(throttle.next_at.max(self.not_before)).is_pending()
                {
                    return Poll::Pending;
                }
                let scale = self.scale(cx, cx.io.now - throttle.next_at);
                let request = Request::Pull(self.ingest.cursor(&cx.io, replica, scale, self.is_leisurely)?);
                let call = Call::each(cx, &replica.view, key, [(self.source.peer, request)])
                    .with_timeout(REPEAT_AFTER);
                self.call = Some((call, cx.io.now));
                continue;
            };
            let polled = call.poll_count(cx, 1);
            if polled.is_pending()
                && (cx.io.sleep_until(*asked_at + GIVE_UP_AFTER).is_ready()
                    || cx.peers.detector.suspects(self.source.peer.id)
                        && cx.io.now - *asked_at > REPEAT_AFTER)
            {
                return Poll::Ready(Err(Failed));
            }
            ready!(polled).map_err(|_| Failed)?;
            let (answered, asked_at) = self
                .call
                .take()
                .and_then(|(call, at)| Some((call.into_answers().next()?, at)))
                .ok_or(Failed)?;
            match answered.reply {
                _ if answered.from.incarnation != self.source.incarnation => return Poll::Ready(Err(Failed)),
                Reply::Chunk(chunk) => {
                    let bytes = Row::weigh(&chunk.rows) as u64;
                    cx.io.events.add(Event::BytesCopied, bytes);
                    self.last_chunk_at = cx.io.now;
                    let leisure = bytes + LEISURE_PER_ROW * chunk.rows.len() as u64;
                    throttle.spend(&cx.io, asked_at, bytes + if self.is_leisurely { leisure } else { 0 });
                    // The way there and back is part of the source's rest.
                    self.not_before = asked_at + chunk.pause.min(GIVE_UP_AFTER);
                    if self.ingest.absorb(&mut cx.io, server, key, *chunk)? {
                        return Poll::Ready(Ok(()));
                    }
                }
                Reply::Truncated if self.ingest.may_replace_disk => self.ingest.begin_full_copy(),
                _ => return Poll::Ready(Err(Failed)),
            }
        }
    }

    /// How many chunks to ask for in one. `unused` is for how long the node's bandwidth has lain idle.
    fn scale(&self, cx: &Context, unused: Duration) -> u8 {
        // Several copies usually share the bandwidth. One that leaves it idle has it to itself, or has small rows.
        let round_trip = cx.peers.detector.timeout(cx.io.now, self.source.peer.id);
        let sharers = match self.is_leisurely {
            true => 16,
            false if self.ingest.until == Timestamp::MAX && unused > round_trip / 4 => 1,
            false => 4,
        };
        let in_flight = round_trip.as_secs_f64() * (cx.io.tuning.copy_bandwidth / sharers) as f64;
        ((in_flight / cx.io.tuning.chunk_bytes as f64) as u8).clamp(1, MAX_SCALE)
    }

    /// Drops the request that is out, since it names an epoch that has ended.
    pub fn ask_again(&mut self) {
        self.call = None;
    }
}
