//! Group commit on a thread of its own. As in torc's WAL, blocks are overwritten in place, past the page cache.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{env, io, iter, thread};

use mio::Waker;
use nix::libc::{O_DIRECT, O_TMPFILE};

use super::links::Message;

const BLOCK_BYTES: usize = 4 << 10;
const FILE_BYTES: usize = 1 << 20;

/// Takes each turn's writes, and gives back those that await a reply once they are synced.
pub fn start(gap: Duration, waker: Waker) -> io::Result<(Sender<Vec<Message>>, Receiver<Message>)> {
    let file = File::options().write(true).custom_flags(O_DIRECT | O_TMPFILE).open(env::temp_dir())?;
    let buffer = vec![1; FILE_BYTES + BLOCK_BYTES];
    let sync = move |bytes: usize| {
        let aligned = &buffer[buffer.as_ptr().align_offset(BLOCK_BYTES)..];
        file.write_all_at(&aligned[..bytes.next_multiple_of(BLOCK_BYTES).min(FILE_BYTES)], 0)?;
        file.sync_data()
    };
    sync(FILE_BYTES)?;
    let ((writes, written), (syncs, synced)) = (channel::<Vec<Message>>(), channel());
    thread::spawn(move || {
        while let Ok(first) = written.recv() {
            let began = Instant::now();
            let batch = Vec::from_iter(iter::once(first).chain(written.try_iter()).flatten());
            sync(batch.iter().map(|write| write.bytes as usize).sum())
                .expect("the file has its room already");
            batch.into_iter().filter(|write| write.reply_bytes > 0).for_each(|write| _ = syncs.send(write));
            _ = waker.wake();
            thread::sleep(gap.saturating_sub(began.elapsed()));
        }
    });
    Ok((writes, synced))
}
