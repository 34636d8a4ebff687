//! Where a backup comes from: a folder, a file or a pipe. A restore reads it more than once, so a pipe is copied as it is read.

use std::env;
use std::fs::File;
use std::io::{self, BufReader, IsTerminal, Read, Seek, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use futures_util::{Stream, stream};
use tokio::sync::mpsc;
use torc_bench::Progress;
use torc_protocol::keys::KeyRange;

use super::archive::{FolderReader, Manifest, Origin, Summary};
use super::series::Overlay;
use super::{Page, archive};

const PAGES_AHEAD: usize = 2;

pub enum Reader {
    Stream(Box<archive::Reader<BufReader<Box<dyn Read + Send>>>>),
    Folder(Box<FolderReader>),
}

impl Reader {
    pub fn origin(&self) -> Option<Origin> {
        match self {
            Self::Stream(reader) => reader.origin,
            Self::Folder(reader) => Some(reader.manifest.origin),
        }
    }

    pub fn range(&self) -> &KeyRange {
        match self {
            Self::Stream(reader) => &reader.range,
            Self::Folder(reader) => &reader.manifest.range,
        }
    }

    pub fn summary(&self) -> Option<Summary> {
        match self {
            Self::Stream(reader) => reader.summary,
            Self::Folder(reader) => reader.summary(),
        }
    }

    fn position(&self) -> u64 {
        match self {
            Self::Stream(reader) => reader.position(),
            Self::Folder(reader) => reader.position(),
        }
    }

    pub fn next_page(&mut self, wanted: &KeyRange) -> Result<Option<Page>> {
        match self {
            Self::Stream(reader) => reader.next_page(wanted),
            Self::Folder(reader) => reader.next_page(wanted),
        }
    }
}

pub struct Input {
    pub name: String,
    /// The length of a file. A pipe has none.
    length: Option<u64>,
    /// Only a folder has one.
    pub manifest: Option<Manifest>,
    /// The file itself, or the copy of a pipe.
    file: File,
    /// Until it has been read for the first time.
    pipe: Option<File>,
}

impl Input {
    /// `-` is the standard input. Without `is_read_again`, a pipe is not copied, and can be read only once.
    pub fn open(path: &Path, is_read_again: bool) -> Result<Self> {
        let (name, file) = if path == Path::new("-") {
            ensure!(!io::stdin().is_terminal(), "the standard input is a terminal, and not a backup");
            ("the standard input".to_owned(), io::stdin().as_fd().try_clone_to_owned()?.into())
        } else {
            let name = path.display().to_string();
            let file = File::open(path).with_context(|| format!("cannot open {name}"))?;
            (name, file)
        };
        let metadata = file.metadata()?;
        let manifest = metadata.is_dir().then(|| Manifest::read(path)).transpose()?;
        if metadata.is_file() || metadata.is_dir() || !is_read_again {
            let length = metadata.is_file().then_some(metadata.len());
            return Ok(Self { name, length, manifest, file, pipe: None });
        }
        let copy = tempfile::tempfile().map_err(no_room_for_copy)?;
        Ok(Self { name, length: None, manifest, file: copy, pipe: Some(file) })
    }

    /// Starts from the beginning. The reader before must have come to the end.
    pub fn reader(&mut self) -> Result<Reader> {
        if let Some(manifest) = &self.manifest {
            return Ok(Reader::Folder(FolderReader::new(manifest.clone()).into()));
        }
        let mut file = self.file.try_clone()?;
        if file.metadata()?.is_file() {
            file.rewind()?;
        }
        let source: Box<dyn Read + Send> = match self.pipe.take() {
            Some(pipe) => Box::new(Tee { pipe, copy: file }),
            None => Box::new(file),
        };
        Ok(Reader::Stream(archive::Reader::begin(BufReader::new(source))?.into()))
    }

    /// Reads to the end, and gives the number of keys that are `wanted`. Of a folder it reads only the files with those.
    pub fn check(&self, reader: &mut Reader, wanted: &KeyRange) -> Result<u64> {
        let length = match &self.manifest {
            Some(manifest) => Some(manifest.files(wanted)?.iter().map(|file| file.length).sum()),
            None => self.length,
        };
        let progress = length.map_or_else(|| Progress::without_end("check"), |it| Progress::new("check", it));
        let mut keys = 0;
        while let Some(page) = reader.next_page(wanted)? {
            keys += page.pairs.len() as u64;
            progress.show(reader.position(), String::new());
        }
        progress.finish(String::new());
        Ok(keys)
    }
}

/// Reads on a thread of its own, so that a slow pipe does not hold up the calls that are under way.
pub fn pages(
    mut reader: Reader,
    changes: Option<Arc<Overlay>>,
    wanted: &KeyRange,
) -> impl Stream<Item = Result<Page>> + use<> {
    let (sender, mut receiver) = mpsc::channel(PAGES_AHEAD);
    let wanted = wanted.clone();
    let mut unchanged = None;
    let mut next_page = move || {
        let Some(changes) = &changes else { return reader.next_page(&wanted) };
        if unchanged.is_none() {
            unchanged = reader.next_page(&wanted)?;
        }
        let Some(page) = unchanged.take() else { return Ok(None) };
        let (changed, rest) = changes.apply(page)?;
        unchanged = rest;
        Ok(Some(changed))
    };
    thread::spawn(move || {
        let last = loop {
            match next_page().context("cannot read the backup") {
                Ok(Some(page)) if !sender.is_closed() => _ = sender.blocking_send(Ok(Some(page))),
                last => break last,
            }
        };
        // The changes are let go first, so that their folder is removed before the process ends.
        drop(next_page);
        _ = sender.blocking_send(last);
    });
    // The end is a message too, so that a thread which dies does not pass for a backup that has ended.
    stream::poll_fn(move |context| {
        let next = receiver.poll_recv(context);
        next.map(|next| next.context("the reading of the backup has stopped").flatten().transpose())
    })
}

struct Tee {
    pipe: File,
    copy: File,
}

impl Read for Tee {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.pipe.read(buffer)?;
        self.copy.write_all(&buffer[..count]).map_err(no_room_for_copy)?;
        Ok(count)
    }
}

fn no_room_for_copy(error: io::Error) -> io::Error {
    let folder = env::temp_dir();
    io::Error::other(format!(
        "cannot keep a copy of the pipe in {}: {error}; set TMPDIR to another folder, or use --streaming",
        folder.display()
    ))
}
