//! The files of the WAL that have ended and await their checkpoints. One thread takes them in order, and exists only while
//! there are some.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, mem};

use parking_lot::{Condvar, Mutex, Once};
use torc_wal::Contents;

use crate::logged::Logged;
use crate::parity;
use crate::rest::Rests;
use crate::tables::Tables;

pub struct FullFile {
    pub logged: Logged,
    /// A busy node keeps both the file and its memory for the next time.
    pub is_busy: bool,
    pub rests: Rests,
}

#[derive(Default)]
pub struct Backlog {
    state: Mutex<State>,
    changed: Condvar,
    first_work: Once,
}

#[derive(Default)]
struct State {
    files: VecDeque<FullFile>,
    thread: Option<JoinHandle<()>>,
    is_running: bool,
    /// Whether the checkpoint in hand has had to wait for room.
    is_stalled: bool,
    is_closing: bool,
    spare_memory: Contents,
}

impl Backlog {
    pub fn add(tables: &Arc<Tables>, files: impl IntoIterator<Item = FullFile>) -> io::Result<()> {
        let state = &mut *tables.backlog.state.lock();
        state.files.extend(files);
        if !mem::replace(&mut state.is_running, true) {
            join(state.thread.take());
            let tables = tables.clone();
            let work = move || tables.backlog.work_off(&tables);
            state.thread = Some(thread::Builder::new().name("checkpoint".into()).spawn(work)?);
        }
        Ok(())
    }

    fn work_off(&self, tables: &Tables) {
        tables.or_stop("open", tables.finish_opening());
        self.first_work.call_once(|| parity::remove_incomplete(&tables.folder.store()));
        tables.protect_files_briefly();
        let mut state = self.state.lock();
        while let Some(file) = state.files.pop_front() {
            drop(state);
            let is_done = tables.or_stop("write", tables.checkpoint_when_there_is_room(&file));
            state = self.state.lock();
            if !is_done {
                break;
            }
            state.is_stalled = false;
            state.spare_memory = if file.is_busy { file.logged.contents } else { Contents::default() };
        }
        state.is_running = false;
        self.changed.notify_all();
    }

    /// Pauses a checkpoint that lacks room, and lets the WAL go on without it. Returns false if the store is being closed.
    pub fn stall(&self, pause: Duration) -> bool {
        let mut state = self.state.lock();
        if !mem::replace(&mut state.is_stalled, true) {
            tracing::error!(
                "the disk has no room for a checkpoint; only reads and deletes go on. Another program takes all that is \
                 freed, or root has filled the disk, so deletes give no room back: delete other files"
            );
        }
        self.changed.notify_all();
        self.changed.wait_while_for(&mut state, |state| !state.is_closing, pause);
        !state.is_closing
    }

    pub fn is_running(&self) -> bool {
        self.state.lock().is_running
    }

    pub fn is_stalled(&self) -> bool {
        self.state.lock().is_stalled
    }

    pub fn is_closing(&self) -> bool {
        self.state.lock().is_closing
    }

    /// Returns once all files are checkpointed, or one lacks room.
    pub fn wait(&self) {
        self.changed.wait_while(&mut self.state.lock(), |state| state.is_running && !state.is_stalled);
    }

    /// Fresh pages cost more than filling them does.
    pub fn take_spare_memory(&self) -> Contents {
        mem::take(&mut self.state.lock().spare_memory)
    }

    /// Leaves to the next start only what lacks room.
    pub fn close(&self) {
        self.state.lock().is_closing = true;
        self.changed.notify_all();
        let thread = self.state.lock().thread.take();
        join(thread);
    }
}

fn join(thread: Option<JoinHandle<()>>) {
    thread.into_iter().for_each(|thread| thread.join().expect("a checkpoint does not panic"));
}
