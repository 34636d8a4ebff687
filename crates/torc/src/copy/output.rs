//! Where a backup goes: a new file, which gets its name only when it is whole and on disk, or a pipe.

use std::fs::{self, File};
use std::io::{self, IsTerminal};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

pub enum Output {
    /// Dropping it deletes the draft.
    File {
        draft: NamedTempFile,
        path: PathBuf,
    },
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
        let draft = NamedTempFile::with_prefix_in("unfinished-backup-", folder_of(path));
        Ok(Self::File { draft: draft.with_context(|| format!("cannot make {name}"))?, path: path.into() })
    }

    pub fn file(&self) -> io::Result<File> {
        match self {
            Self::File { draft, .. } => draft.as_file().try_clone(),
            Self::Pipe(pipe) => pipe.try_clone(),
        }
    }

    pub fn finish(self) -> Result<()> {
        match self {
            Self::File { draft, path } => {
                draft.as_file().sync_all()?;
                draft.persist_noclobber(&path)?;
                File::open(folder_of(&path))?.sync_all()?;
            }
            // The shell may have sent the standard output to a file.
            Self::Pipe(file) if file.metadata()?.is_file() => file.sync_all()?,
            Self::Pipe(_) => {}
        }
        Ok(())
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
