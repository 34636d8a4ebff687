//! Lines on their way to the log. A thread of its own writes them, so that a reader that hangs cannot stop the node.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

/// Further lines are dropped, and counted.
const MAX_QUEUED: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Queue {
    entries: SyncSender<Entry>,
    dropped: Arc<AtomicU64>,
    /// A flush has timed out, and nothing has been written since. There is no point in waiting again.
    is_stalled: Arc<AtomicBool>,
}

enum Entry {
    Line(Vec<u8>),
    Flush(SyncSender<()>),
}

impl Queue {
    pub fn start(mut log: impl Write + Send + 'static) -> io::Result<Self> {
        let (entries, queued) = sync_channel(MAX_QUEUED);
        let queue = Self { entries, dropped: Arc::default(), is_stalled: Arc::default() };
        let (dropped, is_stalled) = (queue.dropped.clone(), queue.is_stalled.clone());
        thread::Builder::new().name("log".into()).spawn(move || {
            while let Ok(first) = queued.recv() {
                for entry in std::iter::once(first).chain(queued.try_iter()) {
                    match entry {
                        Entry::Line(line) => _ = log.write_all(&line),
                        Entry::Flush(done) => _ = done.send(()),
                    }
                    is_stalled.store(false, Relaxed);
                }
                let dropped = dropped.swap(0, Relaxed);
                if dropped > 0 {
                    tracing::warn!(dropped, "lines were dropped, since the log was not being read");
                }
            }
        })?;
        Ok(queue)
    }

    /// Waits for the queued lines to be written, but not for long.
    pub fn flush(&self) {
        let (done, finished) = sync_channel(1);
        if !self.is_stalled.load(Relaxed) && self.entries.try_send(Entry::Flush(done)).is_ok() {
            self.is_stalled.store(finished.recv_timeout(FLUSH_TIMEOUT).is_err(), Relaxed);
        }
    }
}

/// Takes one whole line in each call.
pub struct LineWriter<'a> {
    queue: &'a Queue,
    /// An error may be the last thing that the process says.
    must_flush: bool,
}

impl<'a> MakeWriter<'a> for Queue {
    type Writer = LineWriter<'a>;

    fn make_writer(&'a self) -> LineWriter<'a> {
        LineWriter { queue: self, must_flush: false }
    }

    fn make_writer_for(&'a self, event: &Metadata) -> LineWriter<'a> {
        LineWriter { queue: self, must_flush: *event.level() == Level::ERROR }
    }
}

impl Write for LineWriter<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.queue.entries.try_send(Entry::Line(line.into())).is_err() {
            self.queue.dropped.fetch_add(1, Relaxed);
        } else if self.must_flush {
            self.queue.flush();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_log_that_nobody_reads_loses_lines_and_stops_nothing() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer).unwrap();
        let offered = 10 * MAX_QUEUED as u64;
        for number in 0..offered {
            let line = format!("{number:099}\n");
            LineWriter { queue: &queue, must_flush: true }.write_all(line.as_bytes()).unwrap();
        }
        let dropped = queue.dropped.load(Relaxed);
        assert!(dropped > 0);
        drop(queue);
        let written = BufReader::new(reader).lines().map(|line| line.unwrap().parse::<u64>().unwrap());
        assert!(written.eq(0..offered - dropped));
    }
}
