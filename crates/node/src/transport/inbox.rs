//! The packets that wait for the driver. Their number is bounded, and so are the bytes of the large ones.
//!
//! A large frame needs its room before it is read, since hundreds of peers may each be half way through one. Frames
//! that come slowly make way for the others, by moving to a second budget of the same size.

use std::io;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;

use super::wire::MAX_PACKET_BYTES;

const PACKETS: usize = 1024;
/// A frame up to this size needs no room, so it never waits for the large frames of other peers.
pub const SMALL_FRAME_BYTES: usize = 64 << 10;
pub const LARGE_FRAMES_BYTES: usize = 2 * MAX_PACKET_BYTES;

/// The room for one large frame. It is given back when the driver takes the packet.
pub struct Room {
    permit: OwnedSemaphorePermit,
    /// Since when it has been held, unless it is among the slow frames.
    pub since: Option<Instant>,
}

pub struct Inbox<P> {
    packets: mpsc::Sender<(P, Option<Room>)>,
    free_bytes: Arc<Semaphore>,
    free_slow_bytes: Arc<Semaphore>,
}

pub struct Arrivals<P>(mpsc::Receiver<(P, Option<Room>)>);

impl<P> Inbox<P> {
    /// No frame may be larger than `bytes`.
    pub fn with_room_for(bytes: usize) -> (Self, Arrivals<P>) {
        let (packets, arrivals) = mpsc::channel(PACKETS);
        let budget = || Arc::new(Semaphore::new(bytes));
        (Self { packets, free_bytes: budget(), free_slow_bytes: budget() }, Arrivals(arrivals))
    }

    /// Frames get their room in the order in which they ask.
    pub async fn find_room(&self, bytes: usize) -> Room {
        let permit = self.free_bytes.clone().acquire_many_owned(bytes as u32).await;
        Room { permit: permit.expect("the semaphore is never closed"), since: Some(Instant::now()) }
    }

    /// Fails if the slow frames have no room for it.
    pub fn move_among_slow_frames(&self, room: &mut Room) -> io::Result<()> {
        let permit = self.free_slow_bytes.clone().try_acquire_many_owned(room.permit.num_permits() as u32);
        *room = Room { permit: permit.map_err(|_| io::ErrorKind::TimedOut)?, since: None };
        Ok(())
    }

    /// True while any frame waits for room, since the first that waits takes all there is.
    pub fn is_full(&self) -> bool {
        self.free_bytes.available_permits() == 0
    }

    pub async fn put(&self, packet: P, room: Option<Room>) -> io::Result<()> {
        self.packets.send((packet, room)).await.map_err(|_| io::ErrorKind::NotConnected.into())
    }
}

impl<P> Arrivals<P> {
    pub async fn recv(&mut self) -> Option<P> {
        self.0.recv().await.map(|(packet, _)| packet)
    }

    pub fn try_recv(&mut self) -> Option<P> {
        self.0.try_recv().ok().map(|(packet, _)| packet)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}
