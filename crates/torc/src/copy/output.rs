//! Where a backup goes: a new file, which gets its name only when it is whole and on disk, or a pipe.

use std::fs::{self, File};
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

pub enum Output {
    File { draft: Draft, path: PathBuf },
    Pipe(File),
}

impl Output {
    /// `-` is the standard output.
    pub fn create(path: &Path) -> Result<Self> {
        let name = path.display();
        if path == Path::new("-") {
            ensure!(!io::stdout().is_terminal(), "a backup is not text; send it to a pipe or a file");
            return Ok(Self::Pipe(io::stdout().as_fd().try_clone_to_owned()?.into()));
        }
        if let Ok(existing) = fs::metadata(path) {
            ensure!(existing.file_type().is_fifo(), "{name} exists already");
            let pipe = File::options().write(true).open(path).with_context(|| format!("cannot open {name}"));
            return Ok(Self::Pipe(pipe?));
        }
        let draft = Draft::in_folder(folder_of(path));
        Ok(Self::File { draft: draft.with_context(|| format!("cannot make {name}"))?, path: path.into() })
    }

    pub fn file(&self) -> io::Result<File> {
        match self {
            Self::File { draft, .. } => draft.file(),
            Self::Pipe(pipe) => pipe.try_clone(),
        }
    }

    pub fn finish(self) -> Result<()> {
        match self {
            Self::File { draft, path } => draft.keep_as(&path)?,
            // The shell may have sent the standard output to a file.
            Self::Pipe(file) if file.metadata()?.is_file() => file.sync_all()?,
            Self::Pipe(_) => {}
        }
        Ok(())
    }
}

/// A file that is not whole yet. Dropping it deletes it.
pub struct Draft(NamedTempFile);

impl Draft {
    pub const PREFIX: &str = "unfinished-backup-";

    pub fn in_folder(folder: &Path) -> io::Result<Self> {
        Self::labelled(folder, "")
    }

    /// Commands that share a folder tell their drafts apart by a label.
    pub fn labelled(folder: &Path, label: &str) -> io::Result<Self> {
        NamedTempFile::with_prefix_in([Self::PREFIX, label].concat(), folder).map(Self)
    }

    pub fn is_one(entry: &fs::DirEntry, label: &str) -> bool {
        entry.file_name().as_encoded_bytes().starts_with([Self::PREFIX, label].concat().as_bytes())
    }

    pub fn file(&self) -> io::Result<File> {
        self.0.as_file().try_clone()
    }

    pub fn keep_as(self, path: &Path) -> Result<()> {
        self.0.as_file().sync_all()?;
        self.0.persist_noclobber(path)?;
        Ok(sync_name(path)?)
    }

    /// Removes those that a killed command has left.
    pub fn remove_all_in(folder: &Path, label: &str) -> io::Result<()> {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if Self::is_one(&entry, label) {
                let remove = if entry.file_type()?.is_dir() { fs::remove_dir_all } else { fs::remove_file };
                remove(entry.path())?;
            }
        }
        Ok(())
    }
}

pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
