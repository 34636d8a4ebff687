//! Disks that fill up, by the ring's own data or by another program's.

mod as_root {
    use std::fs::{self, File};
    use std::io::Write;
    use std::path::{Path, PathBuf};
    use std::process::Command;
    use std::sync::mpsc::{self, RecvTimeoutError};
    use std::thread;
    use std::time::Duration;

    use bytes::Bytes;
    use nix::sched::{CloneFlags, unshare};
    use nix::sys::signal::Signal;
    use rand::RngExt;
    use torc_etcd_api::pb;
    use torc_protocol::formats::DISK;

    use crate::support::client::{Client, Request, Transport, entries_of, put, txn};
    use crate::support::fleet::{Fleet, eventually};

    const NO_SPACE: &str = "etcdserver: mvcc: database space exceeded";

    /// Each node has a disk of 48 MiB, which only this thread and its children can see.
    struct SmallDisks {
        fleet: Fleet,
        disks: Vec<PathBuf>,
    }

    impl SmallDisks {
        async fn found(nodes: usize) -> Self {
            Self::found_on(nodes, |disk| {
                run(&format!("mount -t tmpfs -o size=48m,nr_inodes=2000 none {}", disk.display()))
            })
            .await
        }

        /// `statvfs` shows each node a disk of 1 GiB, and nothing of the quota.
        async fn found_under_quotas(nodes: usize) -> Self {
            Self::found_on(nodes, |disk| {
                let image = disk.with_extension("image");
                File::create(&image).unwrap().set_len(1 << 30).unwrap();
                let (image, disk) = (image.display(), disk.display());
                run(&format!("mkfs.btrfs --quiet {image}"));
                run(&format!("mount -o loop {image} {disk}"));
                run(&format!("btrfs quota enable {disk}"));
                run(&format!("btrfs qgroup limit 48M {disk}"));
            })
            .await
        }

        fn set_quotas(&self, limit: &str) {
            self.disks.iter().for_each(|disk| run(&format!("btrfs qgroup limit {limit} {}", disk.display())));
        }

        async fn found_on(nodes: usize, mount: impl Fn(&Path)) -> Self {
            unshare(CloneFlags::CLONE_NEWNS).expect("this test needs root");
            run("mount --make-rprivate /");
            let mut ring = Self { fleet: Fleet::without_nodes(&["--history-secs=1"]), disks: Vec::new() };
            for number in 0..nodes {
                let disk = ring.fleet.folder().join(format!("disk{number}"));
                fs::create_dir(&disk).unwrap();
                mount(&disk);
                ring.disks.push(disk.clone());
                ring.fleet.prepare();
                // The log lies beside the link, and not on the small disk.
                fs::create_dir(disk.join("data")).unwrap();
                std::os::unix::fs::symlink(disk.join("data"), &ring.fleet[number].data).unwrap();
                ring.fleet.start(number);
            }
            ring.fleet.await_whole().await;
            ring
        }

        fn take_every_byte(&self, number: usize) {
            fill_up(&self.disks[number]);
        }

        fn take_every_byte_unnoticed(&self, number: usize) {
            self.fleet[number].signal(Signal::SIGSTOP);
            self.take_every_byte(number);
            self.fleet[number].signal(Signal::SIGCONT);
        }

        /// Until the result is called, or dropped.
        fn keep_taking_every_byte(&self) -> impl FnOnce() + use<> {
            let (disks, (goes_on, orders)) = (self.disks.clone(), mpsc::channel::<()>());
            disks.iter().for_each(|disk| fill_up(disk));
            let writer = thread::spawn(move || {
                while orders.recv_timeout(Duration::from_micros(100)) == Err(RecvTimeoutError::Timeout) {
                    disks.iter().for_each(|disk| fill_up(disk));
                }
            });
            move || {
                drop(goes_on);
                writer.join().unwrap();
            }
        }

        async fn write_batches(&self, batches: usize) {
            for batch in 0..batches {
                let request = txn((0..16).map(|row| put(key(batch, row), noise(16 << 10))));
                eventually(async || self.call(&request).await).await;
            }
        }

        async fn call(&self, request: &Request) -> Result<serde_json::Value, String> {
            let reply = Client::new(self.fleet.endpoint()).call(Transport::Grpc, request).await;
            reply.map_err(|failure| failure.message)
        }

        /// Writes a quarter of a MiB at a time until that is refused for want of room. Returns how often it has.
        async fn fill(&self, value_bytes: usize) -> usize {
            self.fill_from(0, value_bytes).await
        }

        async fn fill_from(&self, first_batch: usize, value_bytes: usize) -> usize {
            for batch in first_batch.. {
                let writes =
                    (0..(256 << 10) / value_bytes).map(|row| put(key(batch, row), noise(value_bytes)));
                let request = txn(writes);
                let is_full = eventually(async || match self.call(&request).await {
                    Err(message) if message != NO_SPACE => Err(message),
                    reply => Ok(reply.is_err()),
                });
                if is_full.await {
                    return batch - first_batch;
                }
            }
            unreachable!()
        }

        async fn rows_in(&self, batch: usize) -> usize {
            let (key, range_end) = (key(batch, 0), key(batch + 1, 0));
            let read = Request::RequestRange(pb::RangeRequest { key, range_end, ..Default::default() });
            entries_of(&eventually(async || self.call(&read).await).await).len()
        }

        async fn delete(&self, key: Bytes, range_end: Bytes) {
            let delete = Request::RequestDeleteRange(pb::DeleteRangeRequest {
                key,
                range_end,
                prev_kv: false,
                unchanged_since: 0,
            });
            eventually(async || self.call(&delete).await).await;
        }

        async fn restart_all(&mut self) {
            for number in 0..self.disks.len() {
                self.fleet[number].stop(Signal::SIGKILL).await;
                self.take_every_byte(number);
                self.fleet.start(number);
            }
        }

        /// Whether the list of alarms, the errors of `Status` and `/health` each tell of a lack of space.
        async fn signs_of_no_space(&self, number: usize) -> [bool; 3] {
            let (http, node) = (reqwest::Client::new(), self.fleet[number].client);
            let tells = async |request: reqwest::RequestBuilder| {
                request.send().await.unwrap().text().await.unwrap().contains("NOSPACE")
            };
            [
                tells(http.post(format!("http://{node}/v3/maintenance/alarm"))).await,
                tells(http.post(format!("http://{node}/v3/maintenance/status"))).await,
                tells(http.get(format!("http://{node}/health"))).await,
            ]
        }

        async fn await_signs_of_no_space(&self, are_shown: bool) {
            for number in 0..self.disks.len() {
                eventually(async || {
                    let signs = self.signs_of_no_space(number).await;
                    (signs == [are_shown; 3]).then_some(()).ok_or(format!("node{number} shows {signs:?}"))
                })
                .await;
            }
        }

        async fn await_http_status(&self, path: &str, expected: u16) {
            eventually(async || {
                let answer = reqwest::get(format!("http://{}{path}", self.fleet.endpoint())).await.unwrap();
                (answer.status() == expected).then_some(()).ok_or(format!("{path} gives {answer:?}"))
            })
            .await
        }

        async fn await_text(&self, text: &str) {
            eventually(async || {
                let status = self.fleet.status().to_string();
                status.contains(text).then_some(()).ok_or(status)
            })
            .await
        }
    }

    impl Drop for SmallDisks {
        fn drop(&mut self) {
            self.disks.iter().for_each(|disk| run(&format!("umount --lazy {}", disk.display())));
        }
    }

    fn fill_up(disk: &Path) {
        let mut file = File::options().create(true).append(true).open(disk.join("films")).unwrap();
        while file.write_all(&[1; 4096]).is_ok() {}
    }

    fn run(line: &str) {
        let mut words = line.split(' ');
        assert!(Command::new(words.next().unwrap()).args(words).status().unwrap().success(), "{line}");
    }

    fn key(batch: usize, row: usize) -> Bytes {
        format!("{batch:04}/{row:04}").into()
    }

    fn noise(length: usize) -> Vec<u8> {
        rand::rng().random_iter().take(length).collect()
    }

    /// Half of each batch goes, so that no file becomes empty by itself.
    async fn deletes_give_the_room_back(value_bytes: usize, least_batches: usize) {
        let ring = SmallDisks::found(5).await;
        let (batches, rows) = (ring.fill(value_bytes).await, (256 << 10) / value_bytes);
        assert!(batches >= least_batches, "full after {batches} batches");
        assert_eq!(ring.rows_in(batches).await, 0, "a refused write has had an effect");
        for batch in 0..batches {
            assert_eq!(ring.rows_in(batch).await, rows);
            ring.delete(key(batch, 0), key(batch, rows / 2)).await;
        }
        for batch in batches..batches + batches / 4 {
            let request = txn((0..rows).map(|row| put(key(batch, row), noise(value_bytes))));
            eventually(async || ring.call(&request).await).await;
        }
        for batch in 0..batches {
            assert_eq!(ring.rows_in(batch).await, rows / 2);
        }
        ring.fleet.await_whole().await;
    }

    #[tokio::test]
    async fn a_ring_full_of_large_values_refuses_writes_until_some_are_deleted() {
        deletes_give_the_room_back(16 << 10, 110).await;
    }

    /// These lie in RocksDB's tables, which need as much room again to be compacted.
    #[tokio::test]
    async fn a_ring_full_of_small_values_refuses_writes_until_some_are_deleted() {
        deletes_give_the_room_back(512, 50).await;
    }

    #[tokio::test]
    async fn nodes_serve_and_open_when_another_program_has_taken_every_last_byte() {
        let mut ring = SmallDisks::found(5).await;
        ring.write_batches(8).await;
        for round in 0..3 {
            (0..5).for_each(|number| ring.take_every_byte(number));
            ring.await_text("refuse all writes but deletes").await;
            assert_eq!(ring.call(&put("more", "value")).await.unwrap_err(), NO_SPACE);
            ring.delete(key(round, 0), key(round + 1, 0)).await;
            ring.restart_all().await;
            assert_eq!((ring.rows_in(round).await, ring.rows_in(7).await), (0, 16));
            ring.fleet.await_whole().await;
        }
        ring.disks.iter().for_each(|disk| fs::remove_file(disk.join("films")).unwrap());
        eventually(async || ring.call(&put("more", "value")).await).await;
    }

    #[tokio::test]
    async fn alarms_and_health_tell_of_a_full_majority_as_in_etcd() {
        let mut ring = SmallDisks::found(5).await;
        (0..2).for_each(|number| ring.take_every_byte(number));
        ring.await_text("Writes go on with fewer copies").await;
        assert_eq!(ring.signs_of_no_space(0).await, [false; 3]);

        ring.take_every_byte(2);
        ring.await_signs_of_no_space(true).await;
        for (path, status) in [
            ("/health", 503),
            ("/health?serializable=true", 503),
            ("/health?exclude=CORRUPT&exclude=NOSPACE", 200),
            ("/readyz", 200),
        ] {
            ring.await_http_status(path, status).await;
        }
        ring.disks[..3].iter().for_each(|disk| fs::remove_file(disk.join("films")).unwrap());
        ring.await_signs_of_no_space(false).await;

        ring.fleet.kill(0..3).await;
        ring.await_http_status("/health", 503).await;
        ring.await_http_status("/health?serializable=true", 200).await;
    }

    #[tokio::test]
    async fn a_ring_that_fills_its_quotas_on_btrfs_serves_starts_and_notices_new_room() {
        let mut ring = SmallDisks::found_under_quotas(5).await;
        let batches = ring.fill(16 << 10).await;
        assert!(batches >= 90, "full after {batches} batches");
        assert_eq!(ring.rows_in(batches).await, 0, "a refused write has had an effect");
        ring.fleet.kill(0..5).await;
        (0..5).for_each(|number| ring.fleet.start(number));
        ring.delete(key(0, 0), key(0, 1)).await;
        assert_eq!((ring.rows_in(0).await, ring.rows_in(batches - 1).await), (15, 16));

        ring.set_quotas("none");
        ring.write_batches(2 * batches).await;
        ring.fleet.await_whole().await;
        assert!(ring.fleet.running().all(|node| !node.log().contains("stopping")));
    }

    /// Btrfs then refuses even to shorten or rename a file.
    #[tokio::test]
    async fn nodes_serve_and_open_when_another_program_has_used_their_quotas_up_on_btrfs() {
        let mut ring = SmallDisks::found_under_quotas(5).await;
        ring.write_batches(8).await;
        (0..5).for_each(|number| ring.take_every_byte(number));
        for round in 0..3 {
            // A checkpoint frees the WAL's room, which may be enough for more writes. Those must not hide a loss.
            eventually(async || {
                ring.fill_from(8, 16 << 10).await;
                let status = ring.fleet.status().to_string();
                status.contains("refuse all writes but deletes").then_some(()).ok_or(status)
            })
            .await;
            ring.delete(key(round, 0), key(round + 1, 0)).await;
            ring.restart_all().await;
            for batch in 0..8 {
                assert_eq!(ring.rows_in(batch).await, if batch <= round { 0 } else { 16 }, "batch {batch}");
            }
        }
        ring.disks.iter().for_each(|disk| fs::remove_file(disk.join("films")).unwrap());
        eventually(async || ring.call(&put("more", "value")).await).await;
        ring.fleet.await_whole().await;
    }

    /// At its quota btrfs overwrites no file, so the room for a start has to be freed, and others can take it.
    async fn starts_under_a_quota_after<Kept>(take: impl FnOnce(&SmallDisks) -> Kept) {
        let mut ring = SmallDisks::found_under_quotas(5).await;
        ring.write_batches(8).await;
        let _kept = take(&ring);
        for _ in 0..10 {
            ring.restart_all().await;
            let rows = tokio::time::timeout(Duration::from_secs(30), ring.rows_in(7)).await;
            assert_eq!(rows.expect("the nodes cannot start"), 16);
        }
    }

    #[tokio::test]
    #[should_panic(expected = "the nodes cannot start")]
    async fn nodes_open_while_another_program_keeps_taking_every_byte_of_their_quotas_on_btrfs() {
        starts_under_a_quota_after(SmallDisks::keep_taking_every_byte).await;
    }

    #[tokio::test]
    #[should_panic(expected = "the nodes cannot start")]
    async fn nodes_open_although_their_quotas_have_been_lowered_below_their_data_on_btrfs() {
        starts_under_a_quota_after(|ring| {
            (0..5).for_each(|number| ring.take_every_byte(number));
            ring.set_quotas("1M")
        })
        .await;
    }

    #[tokio::test]
    async fn nodes_open_although_the_room_that_they_had_lent_was_taken_on_btrfs() {
        starts_under_a_quota_after(|ring| {
            for (node, disk) in ring.fleet.nodes.iter().zip(&ring.disks) {
                node.signal(Signal::SIGSTOP);
                _ = fs::remove_file(disk.join("data/store/RESERVE"));
            }
        })
        .await;
    }

    /// That program gets whatever a node frees of its reserve.
    #[tokio::test]
    async fn nodes_serve_and_open_while_another_program_keeps_taking_every_byte() {
        let mut ring = SmallDisks::found(5).await;
        ring.write_batches(8).await;
        let stop_writing = ring.keep_taking_every_byte();
        ring.await_text("refuse all writes but deletes").await;
        for round in 0..2 {
            ring.delete(key(round, 0), key(round + 1, 0)).await;
            ring.restart_all().await;
            assert_eq!((ring.rows_in(round).await, ring.rows_in(7).await), (0, 16));
        }
        stop_writing();
        ring.disks.iter().for_each(|disk| fs::remove_file(disk.join("films")).unwrap());
        eventually(async || ring.call(&put("more", "value")).await).await;
        assert_eq!((ring.rows_in(1).await, ring.rows_in(2).await), (0, 16));
        ring.fleet.await_whole().await;
    }

    /// `take` gives what ends the taking. Every file beside the nodes' folders is then deleted.
    async fn deletes_and_starts_go_on<Stop: FnOnce()>(take: impl FnOnce(&SmallDisks) -> Stop) {
        let mut ring = SmallDisks::found(5).await;
        for batch in 0..=9 {
            let request = txn((0..=40).map(|row| put(key(batch, row), noise(100))));
            eventually(async || ring.call(&request).await).await;
        }
        let stop = take(&ring);
        ring.await_text("refuse all writes but deletes").await;
        // These take more starts than the WAL has files, and more syncs than those have blocks.
        for batch in 0..9 {
            for row in 0..40 {
                ring.delete(key(batch, row), Bytes::new()).await;
            }
            ring.fleet.kill(0..5).await;
            (0..5).for_each(|number| ring.fleet.start(number));
            assert_eq!((ring.rows_in(batch).await, ring.rows_in(batch + 1).await), (1, 41));
        }
        stop();
        let files = ring.disks.iter().flat_map(|disk| disk.read_dir().unwrap()).map(|it| it.unwrap().path());
        files.filter(|path| path.is_file()).for_each(|file| fs::remove_file(file).unwrap());
        eventually(async || ring.call(&put("more", "value")).await).await;
        assert_eq!((ring.rows_in(0).await, ring.rows_in(8).await, ring.rows_in(9).await), (1, 1, 41));
        ring.fleet.await_whole().await;
    }

    /// To a node that is no different from ext4 after root has filled it.
    #[tokio::test]
    async fn hundreds_of_deletes_and_many_starts_go_on_without_a_free_block() {
        deletes_and_starts_go_on(SmallDisks::keep_taking_every_byte).await;
    }

    #[tokio::test]
    async fn so_they_do_without_a_free_inode() {
        deletes_and_starts_go_on(|ring| {
            for disk in &ring.disks {
                (0..u32::MAX)
                    .try_for_each(|number| fs::write(disk.join(number.to_string()), ""))
                    .unwrap_err();
            }
            || ()
        })
        .await;
    }

    /// An upgrade has to write the folder's new format before it opens the store.
    #[tokio::test]
    async fn the_first_start_of_a_new_release_needs_no_free_block_either() {
        let mut ring = SmallDisks::found(5).await;
        ring.write_batches(2).await;
        ring.fleet.kill(0..5).await;
        let formats = Vec::from_iter(ring.disks.iter().map(|disk| disk.join("data/FORMAT")));
        for format in &formats {
            fs::remove_file(format.with_file_name(format!("FORMAT-{DISK}"))).unwrap();
            fs::write(format, format!("torc data format {}\n", DISK - 1)).unwrap();
        }
        let _stop = ring.keep_taking_every_byte();
        (0..5).for_each(|number| ring.fleet.start(number));
        ring.delete(key(0, 0), Bytes::new()).await;
        assert_eq!((ring.rows_in(0).await, ring.rows_in(1).await), (15, 16));
        for format in formats {
            eventually(async || {
                let text = fs::read_to_string(&format).unwrap();
                (text == format!("torc data format {DISK}\n")).then_some(()).ok_or(text)
            })
            .await;
        }
    }

    /// A member that starts must store the others' open intents, and this one fits only in the longest kept file.
    #[tokio::test]
    async fn nodes_open_without_a_free_block_although_they_were_killed_during_a_large_commit() {
        // A round shows nothing if the kill comes too late.
        for _ in 0..20 {
            let mut ring = SmallDisks::found(5).await;
            ring.write_batches(1).await;
            ring.fleet.await_rest().await;
            ring.fleet.nodes[3..].iter().for_each(|node| node.signal(Signal::SIGSTOP));
            ring.write_batches(2).await;
            ring.fleet.kill(0..5).await;
            for number in 0..5 {
                // A program that keeps writing gets all of the ballast.
                fs::remove_file(ring.disks[number].join("data/store/RESERVE")).unwrap();
                ring.take_every_byte(number);
                ring.fleet.start(number);
            }
            tokio::time::sleep(Duration::from_secs(10)).await;
            let is_stuck = ring.fleet.running().any(|node| node.log().contains("the reserve is used up"));
            if is_stuck {
                ring.disks.iter().for_each(|disk| fs::remove_file(disk.join("films")).unwrap());
            }
            ring.delete(key(0, 0), Bytes::new()).await;
            assert_eq!((ring.rows_in(0).await, ring.rows_in(1).await), (15, 16));
            assert!(!is_stuck, "a member has used its reserve up");
        }
    }

    #[tokio::test]
    async fn one_full_disk_refuses_no_write_and_its_seat_goes_to_a_node_with_room() {
        one_disk_fills(SmallDisks::take_every_byte).await;
    }

    #[tokio::test]
    async fn nor_does_one_that_has_filled_before_its_node_could_react() {
        one_disk_fills(SmallDisks::take_every_byte_unnoticed).await;
    }

    async fn one_disk_fills(fill: impl FnOnce(&SmallDisks, usize)) {
        let ring = SmallDisks::found(6).await;
        let full = ring.fleet.await_members().await[0];
        fill(&ring, full);
        ring.await_text("The disk is full on").await;
        for row in 0..100 {
            let reply = ring.call(&put(key(0, row), noise(16 << 10))).await;
            assert_ne!(reply.err().as_deref(), Some(NO_SPACE));
        }
        eventually(async || {
            let members = ring.fleet.members();
            (members.len() == 5 && !members.contains(&full)).then_some(()).ok_or(format!("{members:?}"))
        })
        .await;
        ring.fleet.await_whole().await;
    }
}
