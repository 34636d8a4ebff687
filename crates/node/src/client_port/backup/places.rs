//! A node's few places for streams, shared out so that no client can keep another from them.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use torc_etcd_api::Account;

/// Each holds a frame or two in memory.
const MOST_STREAMS: usize = 16;
const IDLE_AFTER: Duration = Duration::from_secs(5);

pub struct Places(Mutex<Taken>);

struct Taken {
    streams: BTreeMap<u64, Stream>,
    next_id: u64,
}

struct Stream {
    client: String,
    connection: Account,
    last_frame: Instant,
}

impl Places {
    pub const fn new() -> Self {
        Self(Mutex::new(Taken { streams: BTreeMap::new(), next_id: 0 }))
    }

    pub fn count_taken(&self) -> usize {
        self.0.lock().streams.len()
    }

    /// If none is free, whoever has the most loses one that is idle or beyond its share. That connection is closed, since it
    /// holds the unread frames. A backup goes on elsewhere after its last frame.
    pub fn take(&'static self, client: &str, connection: Account) -> Option<Place> {
        let Taken { streams, next_id } = &mut *self.0.lock();
        if streams.len() == MOST_STREAMS {
            let held_by = |client: &str| streams.values().filter(|stream| stream.client == client).count();
            let (&id, loser) =
                streams.iter().max_by_key(|(_, it)| (held_by(&it.client), it.last_frame.elapsed()))?;
            if held_by(&loser.client) <= held_by(client) + 1 && loser.last_frame.elapsed() < IDLE_AFTER {
                return None;
            }
            streams.remove(&id)?.connection.evict();
        }
        *next_id += 1;
        streams
            .insert(*next_id, Stream { client: client.to_owned(), connection, last_frame: Instant::now() });
        Some(Place { places: self, id: *next_id })
    }
}

pub struct Place {
    places: &'static Places,
    id: u64,
}

impl Place {
    pub fn note_frame(&self) {
        self.places.0.lock().streams.entry(self.id).and_modify(|stream| stream.last_frame = Instant::now());
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.0.lock().streams.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use futures_util::FutureExt;
    use torc_etcd_api::Budget;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_keeps_only_its_share_and_only_while_it_reads() {
        static PLACES: Places = Places::new();
        let budget = Budget::default();
        let take_all = |client| {
            let connections = iter::repeat_with(|| budget.open_account());
            Vec::from_iter(connections.map_while(|it| Some((PLACES.take(client, it.clone())?, it))))
        };
        let newly_closed = |streams: &[(Place, Account)]| {
            streams.iter().filter_map(|(_, it)| it.evicted().now_or_never()).count()
        };
        let [first, second] = ["first", "second"].map(take_all);
        assert_eq!((first.len(), second.len(), newly_closed(&first)), (16, 8, 8));

        tokio::time::sleep(IDLE_AFTER).await;
        first.iter().chain(&second[3..]).for_each(|(place, _)| place.note_frame());
        let again = take_all("second");
        assert_eq!((again.len(), newly_closed(&first), newly_closed(&second)), (3, 0, 3));
    }
}
