//! All that waits for the disk, on other threads than the node's: syncing the log, and folding it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io, mem};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::engine::Engine;
use crate::folder::{Folder, OpenError};
use crate::log::{self, Appender, Draft, Position, Volume};
use crate::mark::SyncMark;
use crate::open::open;
use crate::options::Sizes;

/// Of two things that fail together only one may be told the cause, so each lets the other speak.
const LAST_WORDS: Duration = Duration::from_millis(250);
/// A writer who is this far ahead of the disk waits for it.
const LARGEST_DRAFT: usize = 64 << 20;
/// After this long, a file is folded even if it is only a little full, which frees its memory.
const PATIENCE_WITH_A_FILE: Duration = Duration::from_secs(60);
const A_LITTLE_FULL: usize = 16;

/// Makes a [`DiskStore`](crate::DiskStore)'s writes durable, without holding up further ones.
#[derive(Clone)]
pub struct Syncer(pub(crate) Arc<Disk>);

impl Syncer {
    /// Returns once every write that came before the call is on the disk.
    pub fn sync(&self) {
        self.0.sync();
    }
}

pub struct Disk {
    pending: Mutex<Pending>,
    scribe: Mutex<Scribe>,
    tables: Arc<Tables>,
    sizes: Sizes,
}

#[derive(Default)]
struct Pending {
    draft: Draft,
    /// What its changes take in memory until they are folded.
    weight: usize,
    wants_folding: bool,
}

struct Scribe {
    appender: Appender,
    mark: SyncMark,
    /// Changes places with the pending one.
    draft: Draft,
    /// Of the newest file.
    weight: usize,
    begun: Instant,
    /// Gives back what it has read, whose memory the next one can use.
    folding: Option<JoinHandle<Volume>>,
}

struct Tables {
    engine: Engine,
    folded: AtomicU64,
    /// Dropped after `engine`, so that the folder stays locked until that has closed.
    folder: Folder,
}

impl Disk {
    pub fn open(folder: Folder, sizes: Sizes) -> Result<Self, OpenError> {
        let (engine, appender) = open(&folder)?;
        let (mark, folded) = (folder.sync_mark()?, appender.start.into());
        let scribe = Scribe {
            appender,
            mark,
            draft: Draft::default(),
            weight: 0,
            begun: Instant::now(),
            folding: None,
        };
        let tables = Arc::new(Tables { engine, folded, folder });
        Ok(Self { pending: Mutex::default(), scribe: scribe.into(), tables, sizes })
    }

    pub fn engine(&self) -> &Engine {
        &self.tables.engine
    }

    pub fn folder(&self) -> &Folder {
        &self.tables.folder
    }

    /// The engine has the log up to here.
    pub fn folded(&self) -> Position {
        self.tables.folded.load(Ordering::Acquire)
    }

    /// Drafts one frame, whose changes take `weight` in memory, and returns its size.
    pub fn append(&self, weight: usize, fill: impl FnOnce(&mut Draft)) -> usize {
        let mut pending = self.pending.lock();
        let size = pending.draft.frame(fill);
        pending.weight += weight;
        if pending.weight > LARGEST_DRAFT {
            drop(pending);
            self.sync();
        }
        size
    }

    /// However little the log holds. The memory that this takes is not kept for the next fold.
    pub fn fold_at_next_sync(&self) {
        self.pending.lock().wants_folding = true;
    }

    pub fn or_stop<T>(&self, action: &str, result: Result<T, impl Into<OpenError>>) -> T {
        self.tables.or_stop(action, result)
    }

    fn sync(&self) {
        let scribe = &mut *self.scribe.lock();
        let is_wanted = mem::take(&mut self.pending.lock().wants_folding);
        self.or_stop("write", self.write_out(scribe));
        self.or_stop("sync", scribe.appender.sync());
        // A mark that stays behind is still true, and a failing disk will fail the log too.
        let _ = scribe.mark.set(scribe.appender.start..scribe.appender.end);

        let is_old = is_wanted || scribe.begun.elapsed() > PATIENCE_WITH_A_FILE;
        // A node that has gone quiet has no use for the last fold's memory.
        scribe.folding.take_if(|folding| is_old && folding.is_finished()).map(JoinHandle::join);
        let is_full = scribe.weight >= self.full_weight(!is_old);
        // The file after an empty one would have the same name, and be removed by its fold.
        if (is_full || is_wanted) && scribe.appender.end > scribe.appender.start {
            self.or_stop("write", self.begin_next_file(scribe, !is_old));
        }
        if is_wanted {
            scribe.draft = Draft::default();
            self.pending.lock().draft.shrink();
        }
    }

    fn full_weight(&self, is_busy: bool) -> usize {
        self.sizes.log_file / if is_busy { 1 } else { A_LITTLE_FULL }
    }

    fn write_out(&self, scribe: &mut Scribe) -> io::Result<()> {
        let mut pending = self.pending.lock();
        mem::swap(&mut pending.draft, &mut scribe.draft);
        scribe.weight += mem::take(&mut pending.weight);
        drop(pending);
        scribe.appender.append(&mut scribe.draft)
    }

    /// Waits for the last fold. That holds syncs back, and so the writers, when the engine cannot keep up.
    fn begin_next_file(&self, scribe: &mut Scribe, is_busy: bool) -> io::Result<()> {
        let last = scribe.await_fold();
        let next = Appender::create(&self.folder().store(), scribe.appender.end)?;
        let Appender { start, end, values, .. } = mem::replace(&mut scribe.appender, next);
        // Replicas take the same writes, and should not all fold at the same moment.
        (scribe.weight, scribe.begun) = (fastrand::usize(..=self.full_weight(is_busy) / 4), Instant::now());
        let tables = self.tables.clone();
        let fold = move || tables.or_stop("write", tables.fold(last, start..end, &values, is_busy));
        scribe.folding = Some(thread::Builder::new().name("fold".into()).spawn(fold)?);
        Ok(())
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let scribe = &mut *self.scribe.lock();
        let _ = self.write_out(scribe).and_then(|()| scribe.appender.file.trim());
        scribe.await_fold();
    }
}

impl Scribe {
    fn await_fold(&mut self) -> Volume {
        self.folding.take().map(|folding| folding.join().expect("a fold does not panic")).unwrap_or_default()
    }
}

impl Tables {
    fn fold(
        &self,
        last: Volume,
        Range { start, end }: Range<Position>,
        values: &[Bytes],
        is_busy: bool,
    ) -> Result<Volume, OpenError> {
        let volume = last.replace(&self.folder.store(), start)?;
        if volume.end != end {
            return Err(OpenError::Damaged(format!("its log cannot be read beyond position {}", volume.end)));
        }
        self.engine.fold(&volume, values)?;
        self.folded.store(end, Ordering::Release);
        let store = self.folder.store();
        if is_busy { log::recycle(&store, start) } else { fs::remove_file(log::path(&store, start)) }?;
        Ok(if is_busy { volume } else { Volume::default() })
    }

    fn or_stop<T>(&self, action: &str, result: Result<T, impl Into<OpenError>>) -> T {
        result.unwrap_or_else(|error| self.stop(action, &error.into()))
    }

    /// A failed sync cannot be retried, since the kernel may already have dropped the pages.
    #[cold]
    fn stop(&self, action: &str, error: &OpenError) -> ! {
        tracing::error!("stopping: cannot {action} {}: {error}", self.folder.store().display());
        if error.is_damage() {
            match self.folder.note_damage(&error.to_string()) {
                Ok(()) => tracing::error!("the next start will set this store aside and begin empty"),
                Err(error) => tracing::error!("cannot mark the store as damaged: {error}"),
            }
        } else {
            tracing::error!("all that was synced is kept: make room or mend the disk, and start again");
        }
        thread::sleep(LAST_WORDS);
        // An ordinary exit would wait for the engine's threads, which may be stuck on the same disk.
        signal_hook::low_level::exit(1)
    }
}
