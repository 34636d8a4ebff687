//! A file system for each node, in a sparse file. On a shared one, every node's syncs would wait for the slowest disk.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise, major, minor};

use crate::Node;
use crate::tools::{admin_tool, run, succeed};

const BYTES: u64 = 64 << 30;
/// Few inodes, a short journal and tables that are left unwritten keep the file small.
const FORMAT: &str =
    "-q -m 0 -N 65536 -J size=16 -O sparse_super2,^resize_inode -E lazy_journal_init,nodiscard";

/// The file that holds a node's disk.
pub fn image(node: &Node) -> PathBuf {
    node.disk.with_extension("img")
}

/// Has the kernel forget what it has cached of the files under `folder`, so that little data is as cold as much would be.
pub fn drop_from_cache(folder: &Path) {
    // The node deletes files meanwhile.
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let Ok(metadata) = entry.metadata() else { continue };
        // The advice would write a fresh file out, past the cap on the node's disk.
        let is_settled =
            metadata.modified().is_ok_and(|at| at.elapsed().is_ok_and(|age| age > Duration::from_secs(2)));
        if metadata.is_dir() {
            drop_from_cache(&entry.path());
        } else if is_settled && let Ok(file) = File::open(entry.path()) {
            _ = fadvise(file, 0, None, Advice::DontNeed);
        }
    }
}

pub struct Disk {
    /// `MAJOR:MINOR`
    pub device: String,
    folder: PathBuf,
}

impl Disk {
    /// The loop device is freed with the mount.
    pub fn mount(node: &Node) -> Result<Self> {
        let (image, folder) = (image(node), node.disk.clone());
        let is_new = !image.exists();
        if is_new {
            File::create(&image)?.set_len(BYTES)?;
            succeed(admin_tool("mkfs.ext4").args(FORMAT.split(' ')).arg(&image))?;
        }
        fs::create_dir_all(&folder)?;
        succeed(admin_tool("mount").args(["-o", "loop,discard,noinit_itable"]).args([&image, &folder]))?;
        if is_new {
            fs::remove_dir(folder.join("lost+found"))?;
        }
        let number = folder.metadata()?.dev();
        let disk = Self { device: format!("{}:{}", major(number), minor(number)), folder };
        // Or the machine would cache the image, and no read would ever be cold.
        let name = disk.in_sysfs().canonicalize()?;
        run(&format!("losetup --direct-io=on /dev/{}", name.file_name().context("no name")?.display()))?;
        Ok(disk)
    }

    pub fn in_sysfs(&self) -> PathBuf {
        Path::new("/sys/dev/block").join(&self.device)
    }

    pub fn unmount(self) -> Result<()> {
        succeed(admin_tool("umount").arg(&self.folder)).map(drop)
    }
}
