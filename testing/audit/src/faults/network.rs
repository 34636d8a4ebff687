//! Faults of the network. Clients reach the nodes on both sides of a partition, unless it says otherwise.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use torc_cluster::{Id, retry};

use super::Stage;
use super::stage::{POLL, SERVICE_GAP};
use crate::load::LARGE;
use crate::load::keys::MIB;
use crate::record::Op;

impl Stage<'_> {
    pub async fn partition(&mut self) -> Result<()> {
        let ids = self.lineup();
        let (one, other) = ids.split_at(self.rng.random_range(1..=4));
        match self.rng.random_range(0..3) {
            0 => self.firewall.silence(&self.peers(one), &self.peers(other))?,
            // One node still reaches both sides.
            1 => self.separate(one, &other[1..])?,
            _ => self.separate(one, other)?,
        }
        self.wait(3000..12_000).await?;
        self.firewall.heal()
    }

    pub async fn halves(&mut self) -> Result<()> {
        let mut ids = self.lineup();
        ids.shuffle(&mut self.rng);
        let (one, other) = ids.split_at(ids.len() / 2);
        self.separate(one, other)?;
        self.wait_out().await?;
        self.firewall.heal()
    }

    pub async fn unheard(&mut self) -> Result<()> {
        let ids = self.lineup();
        let (unheard, rest) = ids.split_at(self.rng.random_range(1..ids.len()));
        self.firewall.silence(&self.peers(unheard), &self.peers(rest))?;
        self.wait_out().await?;
        self.firewall.heal()
    }

    /// Returns the nodes of that site, and the others.
    fn cut_off_a_site(&mut self) -> Result<(Vec<Id>, Vec<Id>)> {
        let ids = self.lineup();
        let site = self.ring.nodes[ids[0]].site;
        let (inside, outside): (Vec<_>, Vec<_>) =
            ids.iter().partition(|id| self.ring.nodes[**id].site == site);
        self.separate(&inside, &outside)?;
        Ok((inside, outside))
    }

    pub async fn lost_site(&mut self) -> Result<()> {
        // Repairs during an earlier fault may have crowded a site, and the ring is whole before those seats have moved on.
        let spread = retry(self.args.patience, POLL, async || {
            let status = self.ring.ask_status().await?;
            status.ensure_whole(&self.ring.client_addresses(), self.args.replicas)?;
            status.ensure_spread(self.args.replicas)
        });
        self.recorder.demand(&[22], "no site keeps a majority of any segment", spread.await);
        let (_, outside) = self.cut_off_a_site()?;
        let result = self.ensure_serving(&outside, SERVICE_GAP).await;
        self.recorder.demand(&[12, 22], "two sites serve without the third", result);
        self.wait(3000..10_000).await?;
        self.firewall.heal()
    }

    fn cut_off_from_clients(&self, ids: &[Id]) -> Result<()> {
        let cut = |node: &SocketAddr| {
            self.firewall.separate(&[(Ipv4Addr::LOCALHOST, node.port()).into()], &[*node])
        };
        self.endpoints(ids).iter().try_for_each(cut)
    }

    /// A call then reaches the ring late, and its node learns even later that the client has gone.
    pub async fn flapping(&mut self) -> Result<()> {
        let ids = self.lineup();
        let (victims, rest) = ids.split_at(2);
        for _ in 0..4 {
            for (peers, clients) in
                [(true, false), (true, true), (false, true), (true, false), (false, false)]
            {
                self.firewall.heal()?;
                if peers {
                    self.separate(victims, rest)?;
                }
                if clients {
                    self.cut_off_from_clients(victims)?;
                }
                self.wait(200..1500).await?;
            }
        }
        Ok(())
    }

    pub async fn recover_in_partition(&mut self) -> Result<()> {
        let (inside, outside) = self.cut_off_a_site()?;
        self.wait(15_000..16_000).await?;
        self.cut_off_from_clients(&outside)?;
        let said = self.torc.run(&["recover", "--yes", "--wait-secs=10"], &self.endpoints(&inside)).await;
        let what = "torc recover does not give up two whole sites unless told to";
        self.recorder.demand_that(&[10, 87], what, said.is_err(), said);
        self.firewall.heal()?;
        self.separate(&inside, &outside)?;
        self.wait(4000..6000).await?;
        self.firewall.heal()
    }

    /// Every node is on a slow link, so the copy cannot go elsewhere.
    pub async fn slow_link(&mut self) -> Result<()> {
        let (key, mut client) = (format!("{LARGE}slow"), self.recorder.client());
        client.insist(SERVICE_GAP, |recorder| Op::put(&key, recorder.value(4 * MIB))).await?;
        let ids = self.lineup_at(&key);
        let mbit = *[25, 50, 100].choose(&mut self.rng).expect("it is not empty");
        self.recorder.note(format_args!("    {mbit} Mbit/s"));
        self.firewall.throttle(&self.peers(&ids), mbit)?;
        self.ring.kill(&ids[..1]).await?;
        self.ring.nodes[ids[0]].wipe()?;
        self.ring.start(&ids[..1])?;
        self.recorder.demand(&[18], "a repair ends over slow links", self.ring.await_whole().await);
        self.firewall.unthrottle()
    }
}
