//! Group commit. A thread of its own waits for the disk, and all the requests that arrive during
//! one sync share the next.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use torc_protocol::SyncTicket;

pub struct Disk<Ticket = SyncTicket> {
    desk: Arc<Mutex<Desk<Ticket>>>,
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

struct Desk<Ticket> {
    newest: Option<Ticket>,
    syncs: u64,
}

impl<Ticket> Desk<Ticket> {
    fn begin_sync(&mut self) -> Option<Ticket> {
        self.newest.take().inspect(|_| self.syncs += 1)
    }
}

impl<Ticket: Send + 'static> Disk<Ticket> {
    /// `sync` is given the newest ticket that was requested before the call.
    pub fn start(mut sync: impl FnMut(Ticket) + Send + 'static) -> io::Result<Self> {
        let (bell, rings) = sync_channel(1);
        let desk = Arc::new(Mutex::new(Desk { newest: None, syncs: 0 }));
        let shared = desk.clone();
        let work = move || rings.iter().filter_map(|()| shared.lock().begin_sync()).for_each(&mut sync);
        let thread = thread::Builder::new().name("disk".into()).spawn(work)?;
        Ok(Self { desk, bell, _thread: Joined(Some(thread)) })
    }

    pub fn request(&self, ticket: Ticket) {
        self.desk.lock().newest = Some(ticket);
        // If the bell is still ringing, the thread will find this ticket when it answers.
        let _ = self.bell.try_send(());
    }

    pub fn syncs(&self) -> u64 {
        self.desk.lock().syncs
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
        assert_eq!(disk.syncs(), 2);
    }
}
