//! Group commit. A thread of its own waits for the disk, and all the requests that arrive during
//! one sync share the next.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use torc_protocol::{BootToken, SyncTicket};

pub struct Disk<Ticket = (SyncTicket, BootToken)> {
    newest: Arc<Mutex<Option<Ticket>>>,
    /// Dropping it ends the thread, so it must come first.
    bell: SyncSender<()>,
    _thread: Joined,
}

/// The thread may be the last to hold the store, and RocksDB aborts if it closes during exit.
struct Joined(Option<JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        let _ = self.0.take().map(JoinHandle::join);
    }
}

impl<Ticket: Send + 'static> Disk<Ticket> {
    /// `sync` is given the newest ticket that was requested before the call.
    pub fn start(mut sync: impl FnMut(Ticket) + Send + 'static) -> io::Result<Self> {
        let (bell, rings) = sync_channel(1);
        let newest = Arc::new(Mutex::new(None));
        let shared = newest.clone();
        let work = move || rings.iter().filter_map(|()| shared.lock().take()).for_each(&mut sync);
        let thread = thread::Builder::new().name("disk".into()).spawn(work)?;
        Ok(Self { newest, bell, _thread: Joined(Some(thread)) })
    }

    pub fn request(&self, ticket: Ticket) {
        *self.newest.lock() = Some(ticket);
        // If a wake-up is pending already, the thread will find this ticket when it wakes.
        let _ = self.bell.try_send(());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_made_during_a_sync_share_the_next() {
        let (begin, begun) = sync_channel(0);
        let (finish, finished) = sync_channel(0);
        let disk = Disk::start(move |ticket: u32| {
            begin.send(ticket).unwrap();
            finished.recv().unwrap()
        })
        .unwrap();

        disk.request(1);
        assert_eq!(begun.recv(), Ok(1));
        (2..=5).for_each(|ticket| disk.request(ticket));
        finish.send(()).unwrap();
        assert_eq!(begun.recv(), Ok(5));
        finish.send(()).unwrap();
        drop(disk);
        assert!(begun.recv().is_err());
    }
}
