//! Kills a node that is coordinating commits on the contended keys, and times how long those stay stuck.

use anyhow::Result;
use futures_util::future::try_join_all;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Stage;
use super::stage::RESOLUTION;
use crate::load::Client;
use crate::load::keys::{CELL_COUNT, cell};
use crate::record::{Op, Span, Txn};

const WRITERS: usize = 6;

impl Stage<'_> {
    pub async fn coordinator(&mut self) -> Result<()> {
        let ids = self.lineup();
        let (victim, rest) = ids.split_at(1);
        let _writers: JoinSet<_> = (0..WRITERS).map(|_| write_cells(self.client_at(victim))).collect();
        self.wait(300..400).await?;
        let killed = Instant::now();
        self.ring.kill(victim).await?;

        let patience = self.args.patience.max(RESOLUTION);
        let read_and_write = async |key: String| {
            let mut client = self.client_at(rest);
            client.insist(patience, |_| Op::read(Span::key(&key))).await?;
            client.insist(patience, |recorder| Op::put(&key, recorder.value(1200))).await
        };
        let result = try_join_all((0..CELL_COUNT).map(cell).map(read_and_write)).await.map(drop);
        let took = killed.elapsed();
        self.recorder.note(format_args!("    every cell was free after {took:.1?}"));
        let what = "a dead coordinator's keys can be read and written within 10 s";
        self.recorder.demand_that(&[5], what, result.is_ok() && took <= RESOLUTION, (took, result));
        self.ring.start(victim)
    }
}

async fn write_cells(mut client: Client) {
    loop {
        let txn = Txn::of(client.cells::<3>().map(|key| client.put_cell(&key)));
        client.call(txn).await;
    }
}
