//! Where a backup comes from: a folder, a file or a pipe. A restore reads it more than once, so a pipe is copied as it is read.

use std::env;
use std::fs::File;
use std::io::{self, BufReader, IsTerminal, Read, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use futures_util::{Stream, StreamExt, stream};
use tokio::sync::mpsc;
use torc_bench::Progress;
use torc_bulk::Sizes;
use torc_protocol::keys::KeyRange;

use super::archive::{FolderReader, Manifest, Origin, Summary};
use super::part::Part;
use super::series::Overlay;
use super::steady_file::CHANGED;
use super::{Page, Pair, Tally, archive};

const PAGES_AHEAD: usize = 1;
/// A page of an empty range is loaded as one piece.
pub const PAGE_BYTES: usize = 4 << 20;
pub const LANES: usize = 16;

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

    fn pages(mut self, wanted: KeyRange) -> impl Pages {
        move || self.next_page(&wanted).context("cannot read the backup")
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
    /// Where the backup begins in a regular file. The standard input may have been read in part.
    start: Option<u64>,
    /// What the first reader found.
    identity: Option<(Option<Origin>, KeyRange)>,
}

impl Input {
    /// `-` is the standard input. Without `is_read_again`, a pipe is not copied, and can be read only once.
    pub fn open(path: &Path, is_read_again: bool) -> Result<Self> {
        let (name, mut file) = open_file(path)?;
        let metadata = file.metadata()?;
        let manifest = metadata.is_dir().then(|| Manifest::read(path)).transpose()?;
        if metadata.is_file() || metadata.is_dir() || !is_read_again {
            let start = metadata.is_file().then(|| file.stream_position()).transpose()?;
            let length = start.map(|start| metadata.len().saturating_sub(start));
            return Ok(Self { name, length, manifest, file, pipe: None, start, identity: None });
        }
        let copy = tempfile::tempfile().map_err(no_room_for_copy)?;
        Ok(Self {
            name,
            length: None,
            manifest,
            file: copy,
            pipe: Some(file),
            start: Some(0),
            identity: None,
        })
    }

    /// Starts from the beginning. The reader before must have come to the end.
    pub fn reader(&mut self) -> Result<Reader> {
        if let Some(manifest) = &self.manifest {
            return Ok(Reader::Folder(FolderReader::new(manifest.clone()).into()));
        }
        let mut file = self.file.try_clone()?;
        if let Some(start) = self.start {
            file.seek(SeekFrom::Start(start))?;
        }
        let source: Box<dyn Read + Send> = match self.pipe.take() {
            Some(pipe) => Box::new(Tee { pipe, copy: file }),
            None => Box::new(file),
        };
        let reader = archive::Reader::begin(BufReader::new(source))?;
        let identity = (reader.origin, reader.range.clone());
        ensure!(*self.identity.get_or_insert_with(|| identity.clone()) == identity, CHANGED);
        Ok(Reader::Stream(reader.into()))
    }

    /// Reads to the end, and gives the number and the sizes of the keys in `own`. Of a folder it reads only the files with `wanted` keys.
    pub fn check(&self, reader: &mut Reader, wanted: &KeyRange, own: &KeyRange) -> Result<(u64, Sizes)> {
        let length = match &self.manifest {
            Some(manifest) => Some(manifest.files(wanted)?.iter().map(|file| file.length).sum()),
            None => self.length,
        };
        let progress = length.map_or_else(|| Progress::without_end("check"), |it| Progress::new("check", it));
        let (mut keys, mut sizes) = (0, Sizes::default());
        while let Some(page) = reader.next_page(wanted)? {
            for pair in page.pairs.iter().filter(|pair| own.contains(&pair.key)) {
                keys += 1;
                sizes.add(&pair.key, pair.size() as u64);
            }
            progress.show(reader.position(), String::new());
        }
        progress.finish(String::new());
        Ok((keys, sizes))
    }
}

/// Also gives a name for it. `-` is the standard input.
pub fn open_file(path: &Path) -> Result<(String, File)> {
    if path == Path::new("-") {
        ensure!(!io::stdin().is_terminal(), "the standard input is a terminal, and not a file");
        return Ok(("the standard input".to_owned(), io::stdin().as_fd().try_clone_to_owned()?.into()));
    }
    let name = path.display().to_string();
    let file = File::open(path).with_context(|| format!("cannot open {name}"))?;
    Ok((name, file))
}

/// Gives a page at each call, until none is left.
pub trait Pages: FnMut() -> Result<Option<Page>> + Send + 'static {}

impl<F: FnMut() -> Result<Option<Page>> + Send + 'static> Pages for F {}

/// In the order in which the backup has them.
pub fn pages(
    reader: Reader,
    changes: Option<Arc<Overlay>>,
    wanted: &KeyRange,
) -> impl Stream<Item = Result<Page>> + use<> {
    on_own_thread(with_changes(reader.pages(wanted.clone()), changes))
}

/// In the lanes and the size in which a ring takes them fastest. A single file can be read only from its beginning.
pub fn pages_to_load(
    reader: Reader,
    changes: Option<Arc<Overlay>>,
    wanted: &KeyRange,
) -> Vec<impl Stream<Item = Result<Page>> + use<>> {
    let Reader::Folder(folder) = reader else { return vec![pages(reader, changes, wanted).left_stream()] };
    let ranges = folder.manifest.ranges_in(wanted);
    let lanes = (1..=LANES).filter_map(move |number| Part { number, of: LANES }.of_ranges(ranges.clone()));
    let read = move |range| {
        let reader = Reader::Folder(FolderReader::new(folder.manifest.clone()).into());
        on_own_thread(joined(with_changes(reader.pages(range), changes.clone()))).right_stream()
    };
    lanes.map(read).collect()
}

pub fn with_changes(mut next_page: impl Pages, changes: Option<Arc<Overlay>>) -> impl Pages {
    let mut unchanged = None;
    move || {
        let Some(changes) = &changes else { return next_page() };
        if unchanged.is_none() {
            unchanged = next_page()?;
        }
        let Some(page) = unchanged.take() else { return Ok(None) };
        let (changed, rest) = changes.apply(page)?;
        unchanged = rest;
        Ok(Some(changed))
    }
}

/// Makes large pages of small ones that come in key order.
fn joined(mut next_page: impl Pages) -> impl Pages {
    move || {
        let Some(mut page) = next_page()? else { return Ok(None) };
        while Tally::of(&page.pairs).bytes as usize + page.pairs.len() * size_of::<Pair>()
            < PAGE_BYTES * 3 / 4
            && let Some(next) = next_page()?
        {
            ensure!(page.range.end.key() == Some(&next.range.start), "the backup's pages are out of order");
            page.range.end = next.range.end;
            page.pairs.extend(next.pairs);
        }
        Ok(Some(page))
    }
}

/// So that a slow pipe does not hold up the calls that are under way.
pub fn on_own_thread<P: Pages>(mut next_page: P) -> impl Stream<Item = Result<Page>> + Unpin + use<P> {
    let (sender, mut receiver) = mpsc::channel(PAGES_AHEAD);
    thread::spawn(move || {
        let last = loop {
            match next_page() {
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
