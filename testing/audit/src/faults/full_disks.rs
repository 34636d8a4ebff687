//! Every disk of the ring runs full. No node may stop, reads and deletes must go on, and a node must start on a full disk.

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use tokio::time::Instant;
use torc_cluster::{Id, SmallDisk};

use super::Stage;
use super::stage::SERVICE_GAP;
use crate::load::keys::MIB;
use crate::load::{CELLS, LARGE, Recorder};
use crate::record::{Op, Span};

const ROOM_MIB: u64 = 96;
const VALUE_BYTES: usize = MIB / 2;

#[derive(Clone, Copy, PartialEq)]
pub enum Filler {
    Clients,
    AnotherProgram,
}

impl Stage<'_> {
    pub async fn full_disks(&mut self, filler: Filler) -> Result<()> {
        let (ids, prefix) = (self.lineup(), format!("{LARGE}full{}/", self.recorder.serial()));
        self.ring.cut_power(&ids).await?;
        let mount = |id: &Id| SmallDisk::mount(self.sandbox, &self.ring.nodes[*id].disk, ROOM_MIB);
        let disks = ids.iter().map(mount).collect::<Result<Vec<_>>>()?;
        self.ring.start(&ids)?;
        self.ring.await_whole().await?;
        let key = |number: usize| format!("{prefix}{number:04}");
        for number in 0..ids.len() {
            let put = |recorder: &Recorder| Op::put(key(number), recorder.value(VALUE_BYTES));
            self.recorder.client().insist(SERVICE_GAP, put).await?;
        }

        if filler == Filler::AnotherProgram {
            disks.iter().try_for_each(SmallDisk::fill)?;
        }
        let refused = self.write_until_refused(&format!("{prefix}more/"), ids.len()).await;
        self.recorder.demand(&[71, 72], "a ring on full disks refuses writes, and runs on", refused);
        self.wait(3000..4000).await?;
        let served =
            try_join_all(ids.iter().zip(0..).map(|(id, it)| self.read_and_delete(*id, key(it)))).await;
        self.recorder.demand(&[71, 72], "reads and deletes go on while disks are full", served.map(drop));

        let (restarted, rest) = ids.split_at(2);
        self.ring.kill(restarted).await?;
        if filler == Filler::AnotherProgram {
            disks[..2].iter().try_for_each(SmallDisk::fill)?;
        }
        self.ring.start(restarted)?;
        for &id in restarted {
            let read = self.client_at(&[id]).insist(2 * SERVICE_GAP, |_| Op::read(Span::prefix(CELLS))).await;
            self.recorder.demand(&[71], "a node starts on a full disk", read.map(drop));
        }
        let delete = |_: &Recorder| Op::Delete { span: Span::prefix(&prefix), previous: false };
        let deleted = self.client_at(rest).insist(2 * SERVICE_GAP, delete).await;
        self.recorder.demand(&[71, 72], "a range can be deleted while disks are full", deleted.map(drop));
        self.wait(0..1).await?;

        // Deleted values keep their room for as long as history lasts.
        disks.iter().try_for_each(if filler == Filler::Clients {
            SmallDisk::enlarge
        } else {
            SmallDisk::clear
        })?;
        let served = self.ensure_serving(&ids, 2 * SERVICE_GAP).await;
        self.recorder.demand(&[13, 71], "writes go on by themselves once there is room", served);
        self.ring.cut_power(&ids).await?;
        disks.into_iter().try_for_each(SmallDisk::unmount)?;
        self.ring.start(&ids)
    }

    async fn write_until_refused(&mut self, prefix: &str, nodes: usize) -> Result<()> {
        let (mut client, mut written) = (self.recorder.client(), 0);
        let deadline = Instant::now() + self.args.patience;
        loop {
            let put =
                Op::put(format!("{prefix}{}", self.recorder.serial()), self.recorder.value(VALUE_BYTES));
            let outcome = client.call_within(SERVICE_GAP, put).await;
            if outcome.says("database space exceeded") {
                self.recorder.note(format_args!("    a write was refused after {} MiB", written / MIB));
                return Ok(());
            }
            written += outcome.reply().map_or(0, |_| VALUE_BYTES);
            // An acknowledged value is on three disks.
            ensure!(
                3 * written <= 2 * nodes * ROOM_MIB as usize * MIB,
                "it takes more than there is room for"
            );
            ensure!(Instant::now() < deadline, "the last write ended with {outcome:?}");
            if let Some(node) = self.ring.nodes.iter().find(|node| node.has_ended()) {
                bail!("{node} has stopped");
            }
        }
    }

    async fn read_and_delete(&self, id: Id, key: String) -> Result<()> {
        let (mut client, span) = (self.client_at(&[id]), Span::key(&key));
        client.insist(SERVICE_GAP, |_| Op::read(Span::prefix(CELLS))).await?;
        client.insist(SERVICE_GAP, |_| Op::read(span.clone())).await?;
        client.insist(SERVICE_GAP, |_| Op::Delete { span: span.clone(), previous: true }).await.map(drop)
    }
}
