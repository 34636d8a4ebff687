//! Damages the device under a file system. A write to a file would change the kernel's cache too.
//!
//! One flipped bit is silent on ext4. On btrfs it makes a block unreadable until the whole of it is written, like a bad sector.

mod as_root {
    use std::fs::{self, File};
    use std::os::unix::fs::FileExt;
    use std::path::{Path, PathBuf};
    use std::process::Command;
    use std::thread;

    use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
    use nix::sched::{CloneFlags, unshare};
    use tempfile::TempDir;
    use torc_protocol::store::{Change, Store, Table};
    use torc_storage::{DiskStore, Folder, Sizes};

    use crate::bad_sectors::{ROWS, fill, read_sound_rows};
    use crate::child::{child_folder, child_in};
    use crate::damage::{largest_file, open};
    use crate::failed_calls::await_rest;
    use crate::noise::noise;

    const PAGE: usize = 4096;
    const EXT4: [&str; 2] = ["mkfs.ext4 -q -b 4096", "loop"];
    /// Small files would otherwise lie among its own records, of which it has two copies.
    const BTRFS: [&str; 2] = ["mkfs.btrfs --quiet", "loop,max_inline=0"];

    /// A filled store on a loop device, which only this thread and its children can see.
    struct Device {
        dir: TempDir,
        data: PathBuf,
    }

    impl Device {
        fn with([mkfs, options]: [&str; 2]) -> Self {
            unshare(CloneFlags::CLONE_NEWNS).expect("this test needs root");
            let dir = tempfile::tempdir().unwrap();
            let device = Self { data: dir.path().join("mount/data"), dir };
            device.run(&format!(
                "mount --make-rprivate / && mkdir mount && truncate -s 128M image && {mkfs} image && \
                 mount -o {options} image mount"
            ));
            fill(&device.data);
            device
        }

        fn run(&self, script: &str) {
            let output = Command::new("sh").args(["-c", script]).current_dir(&self.dir).output().unwrap();
            assert!(output.status.success(), "{script}: {output:?}");
        }

        /// Flips a bit in each of these pages, counted from the end if negative. The kernel keeps the good ones in its cache.
        fn flip_under_cache(&self, file: &Path, pages: &[isize]) {
            self.run("sync -f mount");
            let (bytes, image) = (fs::read(file).unwrap(), self.dir.path().join("image"));
            let all = Vec::from_iter(bytes.chunks(PAGE));
            let blocks = fs::read(&image).unwrap();
            let image = File::options().write(true).open(image).unwrap();
            for page in pages.iter().map(|page| all[page.rem_euclid(all.len() as isize) as usize]) {
                // Free blocks may hold earlier copies.
                let places = (0..blocks.len()).step_by(PAGE).filter(|&at| blocks[at..].starts_with(page));
                let flipped = places.map(|at| image.write_all_at(&[page[0] ^ 1], at as u64).unwrap());
                assert!(flipped.count() > 0, "a page of {file:?} is not on the device");
            }
        }

        fn flip(&self, file: &Path, pages: &[isize]) {
            self.flip_under_cache(file, pages);
            drop_from_cache(file);
        }

        fn file(&self, name_part: &str) -> PathBuf {
            largest_file(&self.data, name_part)
        }

        /// Leaves each row in a frame of its own in the WAL.
        fn log_rows(&self, rows: u8) {
            let mut store = open(&self.data);
            for row in 0..rows {
                store.write(vec![Change::Put {
                    table: Table::Meta,
                    key: vec![row],
                    value: noise(row.into(), 500),
                }]);
                store.syncer().sync();
            }
        }
    }

    impl Drop for Device {
        fn drop(&mut self) {
            self.run("umount --lazy mount");
        }
    }

    fn drop_from_cache(file: &Path) {
        let file = File::open(file).unwrap();
        file.sync_all().unwrap();
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).unwrap();
    }

    fn on_device(file: &Path) -> Vec<u8> {
        drop_from_cache(file);
        fs::read(file).unwrap()
    }

    /// Two pages of a stripe are beyond its parity, but the cache has them.
    fn the_scrub_sees_through_the_cache(file_system: [&str; 2]) {
        let device = Device::with(file_system);
        let store = open(&device.data);
        for (file, pages) in [(device.file(".sst"), &[3][..]), (device.file(".values"), &[5, 6, -1])] {
            let original = fs::read(&file).unwrap();
            device.flip_under_cache(&file, pages);
            store.scrubber().step(u64::MAX);
            assert!(on_device(&file) == original, "{file:?} is still damaged");
        }
    }

    #[test]
    fn the_scrub_mends_damage_under_cached_pages_on_ext4() {
        the_scrub_sees_through_the_cache(EXT4);
    }

    #[test]
    fn the_scrub_mends_damage_under_cached_pages_on_btrfs() {
        the_scrub_sees_through_the_cache(BTRFS);
    }

    /// Each sync is checkpointed, until there are enough tables for a compaction, which reads past the cache.
    #[test]
    fn a_compaction_that_meets_a_flipped_bit_under_a_cached_page_costs_one_restart_on_ext4() {
        if let Some(path) = child_folder() {
            let folder = Folder::claim(&path).unwrap();
            let mut store = DiskStore::open_with(folder, Sizes { wal_file: 1, ..Sizes::default() }).unwrap();
            for _ in 0..50 {
                store.write(vec![Change::Put {
                    table: Table::Current,
                    key: vec![0, 0, 1],
                    value: "row".into(),
                }]);
                store.syncer().sync();
                await_rest(&store);
            }
            return;
        }
        let device = Device::with(EXT4);
        let table = device.file(".sst");
        device.flip_under_cache(&table, &[3]);
        let ends_well = |_| child_in(&device.data, &thread::current()).output().unwrap().status.success();
        assert_eq!(([0, 1].map(ends_well), table.exists()), ([false, true], false));
        assert_eq!(read_sound_rows(&device.data), ROWS);
    }

    #[test]
    fn one_unreadable_block_anywhere_in_a_file_is_mended_on_btrfs() {
        let device = Device::with(BTRFS);
        for kind in [".sst", ".values"] {
            // The kernel reads pages in groups of four or more.
            for page in [-1, 0, 15, 18] {
                let (file, original) = (device.file(kind), fs::read(device.file(kind)).unwrap());
                device.flip(&file, &[page]);
                assert_eq!(read_sound_rows(&device.data), ROWS, "page {page} of {file:?}");
                assert!(on_device(&file) == original, "page {page} of {file:?}");
            }
        }
    }

    #[test]
    fn two_unreadable_blocks_cost_only_themselves_on_btrfs() {
        if let Some(path) = child_folder() {
            read_sound_rows(&path);
            return;
        }
        let device = Device::with(BTRFS);
        let file = device.file(".values");
        let mut expected = fs::read(&file).unwrap();
        device.flip(&file, &[15, 19]);
        // The store ends its process, and the next start salvages it.
        child_in(&device.data, &thread::current()).output().unwrap();
        [15, 19].into_iter().for_each(|page| expected[page * PAGE..][..PAGE].fill(0));
        assert!(on_device(&file) == expected);
        assert!((ROWS - 6..ROWS).contains(&read_sound_rows(&device.data)));
    }

    #[test]
    fn an_unreadable_small_file_loses_nothing_on_btrfs() {
        let device = Device::with(BTRFS);
        for name in ["MANIFEST", "CURRENT", "IDENTITY", "SYNCED", "OPTIONS", "FORMAT"] {
            device.log_rows(1);
            let file = if name == "FORMAT" { device.data.join(name) } else { device.file(name) };
            device.flip(&file, &[0]);
            assert_eq!(read_sound_rows(&device.data), ROWS, "{name}");
            assert!(!open(&device.data).is_rolled_back(), "{name}");
        }
    }

    #[test]
    fn an_unreadable_frame_of_the_wal_sets_the_store_aside_on_btrfs() {
        let device = Device::with(BTRFS);
        device.log_rows(3);
        device.flip(&device.file(".log"), &[1]);
        let store = open(&device.data);
        assert!(store.is_blank() && store.replaces_damaged());
    }

    /// The sync point is not synced itself.
    #[test]
    fn an_unreadable_frame_beyond_the_sync_point_makes_it_an_old_disk_on_btrfs() {
        let device = Device::with(BTRFS);
        device.log_rows(3);
        fs::write(device.file("SYNCED"), "").unwrap();
        device.flip(&device.file(".log"), &[2]);
        let store = open(&device.data);
        assert!(store.is_rolled_back() && store.get(Table::Meta, &[1]).is_some());
    }

    #[test]
    fn an_unreadable_block_after_the_end_of_the_wal_does_no_harm_on_btrfs() {
        let device = Device::with(BTRFS);
        device.log_rows(3);
        // As a recycled file has it.
        let wal = File::options().write(true).open(device.file(".log")).unwrap();
        wal.write_all_at(&noise(9, PAGE), 5 * PAGE as u64).unwrap();
        device.flip(&device.file(".log"), &[5]);
        let store = open(&device.data);
        assert!(!store.is_rolled_back() && store.get(Table::Meta, &[2]).is_some());
    }
}
