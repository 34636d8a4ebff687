//! The nodes that have said that they are leaving, for the sake of those that were down when they said it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::io::{Disk, Io};
use crate::quorum::Context;
use crate::replica::Replicas;
use crate::types::{Change, Incarnation, NodeId, Sender, Table, Timestamp};
use crate::wire::{Message, Reliance, ResignationAck};
use crate::witness::Witness;

const KEY: &[u8] = b"resignations";
/// To forget one is safe. At worst, a node that has missed it waits for that witness after a power cut.
const MAX_RESIGNATIONS: usize = 512;
/// By then a live node that has missed a resignation has heard of it from others.
const TIME_TO_SPREAD: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(super) struct Resignations {
    /// Each has the run that resigned, and the time at which that was heard.
    heard: BTreeMap<NodeId, (Incarnation, Timestamp)>,
    /// Those that have resigned in this turn.
    pub to_answer: Vec<Sender>,
}

impl Resignations {
    pub(super) fn load(disk: &Disk) -> Self {
        let heard = disk.load::<Vec<_>>(Table::Meta, KEY).into_iter().flatten().collect();
        Self { heard, to_answer: Vec::new() }
    }

    pub(super) fn includes(&self, node: NodeId) -> bool {
        self.heard.contains_key(&node)
    }

    pub(super) fn add(&mut self, io: &mut Io, from: Sender) {
        if self.includes(from.peer.id) {
            return;
        }
        if self.heard.len() >= MAX_RESIGNATIONS
            && let Some((&oldest, _)) = self.heard.iter().min_by_key(|(_, (_, at))| *at)
        {
            self.heard.remove(&oldest);
        }
        self.heard.insert(from.peer.id, (from.incarnation, io.timestamp()));
        self.save(io);
    }

    /// A leave can be cut short, so a node that is heard in another run no longer counts as gone.
    pub(super) fn note_packet(&mut self, io: &mut Io, from: Sender) {
        if self.heard.get(&from.peer.id).is_some_and(|&(run, _)| run != from.incarnation) {
            self.heard.remove(&from.peer.id);
            self.save(io);
        }
    }

    /// Comes after the turn's milestone, which writes the list of witnesses that no longer has the leavers.
    pub(super) fn answer(&mut self, cx: &mut Context, replicas: &Replicas) {
        for leaver in std::mem::take(&mut self.to_answer) {
            let (mut runs, mut groups, mut ranges) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
            for (seat, arc) in replicas.seats(&cx.io) {
                runs.insert(seat.view.members[arc].incarnation);
                let present = seat.view.members.iter().filter(|member| !member.is_lost());
                let mut group = Vec::from_iter(present.map(|member| member.peer));
                group.sort();
                groups.insert(group);
                ranges.push(seat.view.range.clone());
            }
            let lists = runs.into_iter().filter_map(|run| cx.witness_state.lineage.witnesses_since(run));
            let reliance_on = |witness: &Witness| {
                if witness.peer.id == leaver.peer.id { Reliance::OnLeaver } else { Reliance::OnOthers }
            };
            let reliance = lists.flatten().flatten().map(reliance_on).max().unwrap_or(Reliance::None);
            let lately = cx.io.timestamp() - TIME_TO_SPREAD;
            let is_one_of_many =
                self.heard.iter().any(|(&node, &(_, at))| node != leaver.peer.id && at > lately);
            let members = groups.iter().flatten().map(|member| member.id);
            let must_hear =
                members.filter(|&node| is_one_of_many && !cx.peers.detector.suspects(node)).collect();
            let ack = Box::new(ResignationAck { reliance, groups, ranges, must_hear });
            cx.io
                .send_synced(leaver.peer, Message::WitnessResignationAck { leaver: leaver.incarnation, ack });
        }
    }

    fn save(&self, io: &mut Io) {
        io.disk.write(vec![Change::put(Table::Meta, KEY, &Vec::from_iter(&self.heard))]);
        io.disk.sync_soon(io.now);
    }
}
