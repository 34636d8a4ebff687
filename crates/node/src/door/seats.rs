//! A bound on connections that shuts nobody out. A newcomer always gets a seat. If there is none left, the
//! source with the most seats loses the one that it has not used for longest.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::pace::Queue;

pub struct Seats {
    capacity: usize,
    /// Ticks whenever a seat is taken or used.
    clock: AtomicU64,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    count: usize,
    sources: HashMap<IpAddr, Source>,
}

#[derive(Default)]
struct Source {
    seats: BTreeMap<u64, Arc<Occupant>>,
    queue: Arc<Queue>,
}

struct Occupant {
    last_used: AtomicU64,
    evicted: Notify,
}

/// Free again once it is dropped.
pub struct Seat {
    seats: Arc<Seats>,
    source: IpAddr,
    number: u64,
    occupant: Arc<Occupant>,
    queue: Arc<Queue>,
}

impl Seats {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, clock: AtomicU64::new(0), taken: Mutex::default() })
    }

    pub fn take(self: &Arc<Self>, address: IpAddr) -> Seat {
        let mut taken = self.taken.lock();
        if taken.count >= self.capacity {
            taken.evict();
        }
        let (source, number) = (source_of(address), self.clock.fetch_add(1, Relaxed));
        let occupant = Arc::new(Occupant { last_used: number.into(), evicted: Notify::new() });
        taken.count += 1;
        let Source { seats, queue } = taken.sources.entry(source).or_default();
        seats.insert(number, occupant.clone());
        Seat { seats: self.clone(), source, number, occupant, queue: queue.clone() }
    }
}

impl Taken {
    fn evict(&mut self) -> Option<()> {
        let (&source, Source { seats, .. }) = self.sources.iter().max_by_key(|(_, it)| it.seats.len())?;
        let (&number, occupant) = seats.iter().min_by_key(|(_, it)| it.last_used.load(Relaxed))?;
        occupant.evicted.notify_one();
        self.free(source, number)
    }

    fn free(&mut self, source: IpAddr, number: u64) -> Option<()> {
        let seats = &mut self.sources.get_mut(&source)?.seats;
        seats.remove(&number)?;
        if seats.is_empty() {
            self.sources.remove(&source);
        }
        self.count -= 1;
        Some(())
    }
}

impl Seat {
    /// Runs `stay`, unless the seat goes to somebody else first.
    pub async fn hold<T>(&self, stay: impl Future<Output = T>) -> io::Result<T> {
        tokio::select! {
            biased;
            outcome = stay => Ok(outcome),
            () = self.occupant.evicted.notified() => {
                Err(io::Error::new(io::ErrorKind::InvalidData, "too many connections, most from that address"))
            }
        }
    }

    /// How many seats are taken, which is at least this one.
    pub fn crowd(&self) -> usize {
        self.seats.taken.lock().count.max(1)
    }

    pub fn mark_used(&self) {
        self.occupant.last_used.store(self.seats.clock.fetch_add(1, Relaxed), Relaxed);
    }

    /// Shared by all seats of one source.
    pub(super) fn queue(&self) -> &Queue {
        &self.queue
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.seats.taken.lock().free(self.source, self.number);
    }
}

/// In IPv6 every customer has a /64 to choose addresses from.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_greediest_source_loses_its_idlest_seat() {
        let seats = Seats::new(4);
        let take = |address: &str| seats.take(address.parse().unwrap());
        let is_lost = |seat: &Seat| seat.hold(std::future::pending::<()>()).now_or_never().is_some();
        let held = [take("192.0.2.1"), take("2001:db8::1"), take("2001:db8::2"), take("2001:db8::3")];
        held[1].mark_used();
        drop(take("192.0.2.2"));
        let _fits = take("192.0.2.3");
        assert_eq!(held.each_ref().map(is_lost), [false, false, true, false]);
    }
}
