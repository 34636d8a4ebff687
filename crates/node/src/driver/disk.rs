//! Group commit. A thread of its own waits for the disk, and all the requests that arrive during
//! one sync share the next.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem};

use parking_lot::Mutex;
use torc_protocol::{BootToken, SyncTicket};

use super::sync_budget::SyncBudget;
use super::sync_pace::SyncPace;

pub struct Disk<Ticket = (SyncTicket, BootToken)> {
    requests: Arc<Mutex<Requests<Ticket>>>,
    /// Dropping it ends the thread, so it must come first.
    bell: SyncSender<()>,
    _thread: Joined,
}

/// What keeps syncs apart, besides the disk's own pace.
#[derive(Clone, Copy, Default)]
pub struct Spacing {
    /// In the long run, none begins sooner after the last.
    pub gap: Duration,
    pub has_distant_site: bool,
}

struct Requests<Ticket> {
    newest: Option<Ticket>,
    spacing: Spacing,
    /// The second half of the pause after the last sync, and how many have come in it.
    late_in_pause: Range<Instant>,
    late: usize,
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
        let now = Instant::now();
        let requests = Arc::new(Mutex::new(Requests {
            newest: None,
            spacing: Spacing::default(),
            late_in_pause: now..now,
            late: 0,
        }));
        let (shared, mut pace, mut budget) = (requests.clone(), SyncPace::new(), SyncBudget::new(now));
        let work = move || {
            while rings.recv().is_ok() {
                let Requests { late_in_pause: Range { start, end }, spacing, .. } = *shared.lock();
                let between_sites = spacing.has_distant_site.then(|| pace.gap_between_sites());
                let gap = spacing.gap.max(between_sites.unwrap_or_default());
                let now = Instant::now();
                thread::sleep(end.saturating_duration_since(now).max(budget.wait(now, gap)));
                let mut requests = shared.lock();
                if start < end {
                    pace.note_late_requests(mem::take(&mut requests.late), end - start);
                    requests.late_in_pause = end..end;
                }
                let Some(ticket) = requests.newest.take() else { continue };
                drop(requests);
                let began = Instant::now();
                budget.spend(began, gap);
                sync(ticket);
                let (ended, pause) = (Instant::now(), pace.pause_after(began.elapsed()));
                if !pause.is_zero() {
                    shared.lock().late_in_pause = ended + pause / 2..ended + pause;
                }
            }
        };
        let thread = thread::Builder::new().name("disk".into()).spawn(work)?;
        Ok(Self { requests, bell, _thread: Joined(Some(thread)) })
    }

    pub fn request(&self, ticket: Ticket, spacing: Spacing) {
        let mut requests = self.requests.lock();
        (requests.newest, requests.spacing) = (Some(ticket), spacing);
        requests.late += usize::from(requests.late_in_pause.contains(&Instant::now()));
        drop(requests);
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

        disk.request(1, Spacing::default());
        assert_eq!(begun.recv(), Ok(1));
        (2..=5).for_each(|ticket| disk.request(ticket, Spacing::default()));
        finish.send(()).unwrap();
        assert_eq!(begun.recv(), Ok(5));
        finish.send(()).unwrap();
        drop(disk);
        assert!(begun.recv().is_err());
    }

    #[test]
    fn a_busy_disk_between_sites_keeps_to_its_budget_and_leaves_no_request_out() {
        let (gap, began, (end, ended)) = (Duration::from_millis(12), Instant::now(), sync_channel(1));
        let disk = Disk::start(move |ticket: u32| end.send(ticket).unwrap()).unwrap();
        for ticket in 0..13 {
            disk.request(ticket, Spacing { has_distant_site: true, ..Spacing::default() });
            assert_eq!(ended.recv(), Ok(ticket));
        }
        assert!(began.elapsed() >= 10 * gap);
    }
}
