//! A bound on connections that shuts nobody out. A newcomer always gets a slot. If there is none left, the
//! source with the most slots loses the one that it has not used for longest.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::handshake_limiter::Queue;

pub struct Slots {
    capacity: usize,
    /// Ticks whenever a slot is taken or used.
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
    slots: BTreeMap<u64, Arc<Occupant>>,
    queue: Arc<Queue>,
}

struct Occupant {
    last_used: AtomicU64,
    evicted: Notify,
}

/// Free again once it is dropped.
pub struct Slot {
    slots: Arc<Slots>,
    source: IpAddr,
    number: u64,
    occupant: Arc<Occupant>,
    queue: Arc<Queue>,
}

impl Slots {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, clock: AtomicU64::new(0), taken: Mutex::default() })
    }

    pub fn take(self: &Arc<Self>, address: IpAddr) -> Slot {
        let mut taken = self.taken.lock();
        if taken.count >= self.capacity {
            taken.evict();
        }
        let (source, number) = (source_of(address), self.clock.fetch_add(1, Relaxed));
        let occupant = Arc::new(Occupant { last_used: number.into(), evicted: Notify::new() });
        taken.count += 1;
        let Source { slots, queue } = taken.sources.entry(source).or_default();
        slots.insert(number, occupant.clone());
        Slot { slots: self.clone(), source, number, occupant, queue: queue.clone() }
    }
}

impl Taken {
    fn evict(&mut self) -> Option<()> {
        let (&source, Source { slots, .. }) = self.sources.iter().max_by_key(|(_, it)| it.slots.len())?;
        let (&number, occupant) = slots.iter().min_by_key(|(_, it)| it.last_used.load(Relaxed))?;
        occupant.evicted.notify_one();
        self.free(source, number)
    }

    fn free(&mut self, source: IpAddr, number: u64) -> Option<()> {
        let slots = &mut self.sources.get_mut(&source)?.slots;
        slots.remove(&number)?;
        if slots.is_empty() {
            self.sources.remove(&source);
        }
        self.count -= 1;
        Some(())
    }
}

impl Slot {
    /// Runs `session`, unless the slot goes to another connection first.
    pub async fn hold<T>(&self, session: impl Future<Output = T>) -> io::Result<T> {
        tokio::select! {
            biased;
            outcome = session => Ok(outcome),
            () = self.occupant.evicted.notified() => {
                Err(io::Error::new(io::ErrorKind::InvalidData, "too many connections, most from that address"))
            }
        }
    }

    /// How many slots are taken, which is at least this one.
    pub fn crowd(&self) -> usize {
        self.slots.taken.lock().count.max(1)
    }

    pub fn mark_used(&self) {
        self.occupant.last_used.store(self.slots.clock.fetch_add(1, Relaxed), Relaxed);
    }

    /// Shared by all slots of one source.
    pub(super) fn queue(&self) -> &Queue {
        &self.queue
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slots.taken.lock().free(self.source, self.number);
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
    fn the_greediest_source_loses_its_idlest_slot() {
        let slots = Slots::new(4);
        let take = |address: &str| slots.take(address.parse().unwrap());
        let is_lost = |slot: &Slot| slot.hold(std::future::pending::<()>()).now_or_never().is_some();
        let held = [take("192.0.2.1"), take("2001:db8::1"), take("2001:db8::2"), take("2001:db8::3")];
        held[1].mark_used();
        drop(take("192.0.2.2"));
        let _fits = take("192.0.2.3");
        assert_eq!(held.each_ref().map(is_lost), [false, false, true, false]);
    }
}
