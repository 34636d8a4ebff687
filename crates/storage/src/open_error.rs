//! Why a data folder cannot be opened.

use std::io;
use std::path::Path;

use torc_protocol::formats::DISK as FORMAT;
use torc_wal::Lsn;

use crate::device_file::is_bad_sector;
use crate::parity;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another process is using it")]
    InUse,
    #[error("it holds something other than torc's data; name an empty or a new folder")]
    Foreign,
    #[error(
        "it is in format {0}, too new for this release, which reads format {FORMAT}; run a later release"
    )]
    TooNew(u32),
    #[error(
        "it is in format {0}, too old for this release, which reads format {FORMAT}; upgrade one release at a \
         time, or join with an empty folder"
    )]
    TooOld(u32),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Engine(#[from] rocksdb::Error),
    #[error("{0}")]
    Damaged(String),
    /// Damage that may have taken some of the node's promises with it.
    #[error("{0}")]
    Unsalvageable(String),
}

impl OpenError {
    pub(crate) fn wal_ends_at(end: Lsn) -> Self {
        Self::Unsalvageable(format!("its WAL cannot be read beyond LSN {end}"))
    }

    pub(crate) fn wal_refers_to_nothing() -> Self {
        Self::Unsalvageable("its WAL refers to a row that is not there".into())
    }

    pub(crate) fn changed(file: &Path) -> Self {
        Self::Damaged(format!("{} is missing or has changed", file.display()))
    }

    pub(crate) fn is_lack_of_room(&self) -> bool {
        match self {
            _ if self.is_over_quota() => true,
            Self::Io(error) => error.kind() == io::ErrorKind::StorageFull,
            Self::Engine(error) => error.as_ref().contains("No space left on device"),
            _ => false,
        }
    }

    pub(crate) fn is_over_quota(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == io::ErrorKind::QuotaExceeded,
            // The C libraries begin this text differently.
            Self::Engine(error) => error.as_ref().to_lowercase().contains("quota exceeded"),
            _ => false,
        }
    }

    /// As for a bad sector, which a disk replaces once it is written again.
    pub(crate) fn is_unreadable_file(&self) -> bool {
        is_bad_sector(self) && parity::names_a_file(&self.to_string())
    }

    /// A full or failing disk is not damage: the data may be whole once the cause is gone.
    pub(crate) fn is_damage(&self) -> bool {
        match self {
            Self::Engine(error) => {
                error.kind() == rocksdb::ErrorKind::Corruption
                    || error.as_ref().contains("No such file or directory")
            }
            other => matches!(other, Self::Damaged(_) | Self::Unsalvageable(_)),
        }
    }
}
