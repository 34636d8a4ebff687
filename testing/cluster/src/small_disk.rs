//! A file system in memory that takes the place of a node's data folder for a while, and that can really run full.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};

use crate::Sandbox;
use crate::tools::succeed;

const FILLER: &str = "another-program";

pub struct SmallDisk(PathBuf);

impl SmallDisk {
    /// Moves the folder's contents onto a disk that has `room_mib` to spare. Nothing may be using them.
    pub fn mount(_: Sandbox, folder: &Path, room_mib: u64) -> Result<Self> {
        let usage = succeed(Command::new("du").args(["-sm", "--apparent-size"]).arg(folder))?;
        let used_mib: u64 = usage.split_whitespace().next().context("du printed nothing")?.parse()?;
        let (disk, options) = (Self(folder.to_owned()), format!("size={}m", used_mib + room_mib));
        fs::rename(folder, disk.siding())?;
        fs::create_dir(folder)?;
        succeed(Command::new("mount").args(["-t", "tmpfs", "-o", &options, "small"]).arg(folder))?;
        copy_contents(&disk.siding(), folder)?;
        fs::remove_dir_all(disk.siding())?;
        Ok(disk)
    }

    /// Takes all the room that is left, as another program might.
    pub fn fill(&self) -> Result<()> {
        let mut filler = File::options().create(true).append(true).open(self.0.join(FILLER))?;
        match io::copy(&mut io::repeat(1), &mut filler) {
            Err(error) if error.kind() == ErrorKind::StorageFull => Ok(()),
            result => bail!("cannot fill {}: {result:?}", self.0.display()),
        }
    }

    /// Gives back what [`fill`](Self::fill) took.
    pub fn clear(&self) -> Result<()> {
        Ok(fs::remove_file(self.0.join(FILLER))?)
    }

    /// Only what is written takes memory.
    pub fn enlarge(&self) -> Result<()> {
        succeed(Command::new("mount").args(["-o", "remount,size=16g"]).arg(&self.0)).map(drop)
    }

    /// Moves the contents back. Nothing may be using them.
    pub fn unmount(self) -> Result<()> {
        copy_contents(&self.0, &self.siding())?;
        succeed(Command::new("umount").arg(&self.0))?;
        Ok(fs::rename(self.siding(), &self.0)?)
    }

    fn siding(&self) -> PathBuf {
        self.0.with_extension("moving")
    }
}

fn copy_contents(from: &Path, to: &Path) -> Result<()> {
    succeed(Command::new("cp").arg("-aT").arg(from).arg(to)).map(drop)
}
