//! A file system for each node, in a sparse file. On a shared one, every node's syncs would wait for the slowest disk.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise, major, minor};

use super::usage::numbers;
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
    /// The reads and writes a second that it may do together. 0 is no cap.
    pub budget: u32,
    /// When the budget was last divided, and the reads and writes until then.
    last_count: Option<(Instant, [u64; 2])>,
    folder: PathBuf,
}

/// The caps on reads and on writes, given how many of each were done in a second. Each may take what the other leaves of the
/// budget, and can claim half.
fn divide(budget: u32, [reads, writes]: [u32; 2]) -> [u32; 2] {
    [writes, reads].map(|other| budget - other.min(budget / 2))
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
        let disk = Self {
            device: format!("{}:{}", major(number), minor(number)),
            budget: 0,
            last_count: None,
            folder,
        };
        // Or the machine would cache the image, and no read would ever be cold.
        let name = disk.in_sysfs().canonicalize()?;
        run(&format!("losetup --direct-io=on /dev/{}", name.file_name().context("no name")?.display()))?;
        Ok(disk)
    }

    /// The device's line of statistics.
    pub fn counters(&self) -> Result<Vec<u64>> {
        Ok(numbers(&fs::read_to_string(self.in_sysfs().join("stat"))?))
    }

    /// The caps on reads and on writes, by what was done since the last call.
    pub fn divide_budget(&mut self) -> Result<[u32; 2]> {
        let (now, counters) = (Instant::now(), self.counters()?);
        let done = [counters[0], counters[4]];
        let rates = self.last_count.replace((now, done)).map_or([0; 2], |(then, before)| {
            [0, 1].map(|kind| ((done[kind] - before[kind]) as f64 / (now - then).as_secs_f64()) as u32)
        });
        Ok(divide(self.budget, rates))
    }

    fn in_sysfs(&self) -> PathBuf {
        Path::new("/sys/dev/block").join(&self.device)
    }

    pub fn unmount(self) -> Result<()> {
        succeed(admin_tool("umount").arg(&self.folder)).map(drop)
    }
}

#[test]
fn reads_and_writes_share_one_budget() {
    assert_eq!(divide(1000, [100, 300]), [700, 900]);
    assert_eq!(divide(1000, [800, 200]), [800, 500]);
    assert_eq!(divide(1000, [900, 900]), [500, 500]);
    assert_eq!(divide(0, [900, 900]), [0, 0]);
}
