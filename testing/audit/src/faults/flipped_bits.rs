//! Damage on a majority of a group's disks at once, but in a different key on each. Every key keeps four good copies, so
//! none may be lost or need a person.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use rand::{Rng, RngExt};
use torc_cluster::Id;

use super::Stage;
use super::folders::files_in;
use super::stage::SERVICE_GAP;
use crate::load::{LARGE, Recorder, pad};
use crate::record::{Op, Span, Txn};

/// Seats keep moving, so there are enough that each victim still has one that no other has been struck in.
const KEYS: usize = 24;
/// Values are noise, which compression leaves as it is, so a part of one shows where it lies.
const MARK: std::ops::Range<usize> = 100..116;
const RUINED_BYTES: usize = 3 * 4096;

#[derive(Clone, Copy, PartialEq)]
pub enum Damage {
    BitInTables,
    BitInValues,
    BitInWal,
    /// Too much to be mended from the disk itself.
    PagesOfValues,
}

impl Damage {
    /// The extension of the files, and the size of a value that is kept in those.
    fn place(self) -> (&'static str, usize) {
        match self {
            Self::BitInTables => ("sst", 200),
            Self::BitInWal => ("log", 200),
            Self::BitInValues | Self::PagesOfValues => ("values", 32 << 10),
        }
    }
}

impl Stage<'_> {
    pub async fn flipped_bits(&mut self, damage: Damage) -> Result<()> {
        let prefix = format!("{LARGE}damaged{}/", self.recorder.serial());
        let key = |number: usize| format!("{prefix}{number:02}");
        self.ring.await_whole().await?;
        let ids = self.lineup_at(&prefix);
        let victims = &ids[..3];
        let set_aside = self.stores_set_aside(victims)?;
        let mut client = self.recorder.client();
        let puts =
            |it: &Recorder| Txn::of((0..KEYS).map(|number| Op::put(key(number), it.value(damage.place().1))));
        client.insist(SERVICE_GAP, puts).await?;
        let written = client.insist(SERVICE_GAP, |_| Op::read(Span::prefix(&prefix))).await?;
        if damage != Damage::BitInWal {
            // A start moves the rows of the WAL into the other files.
            self.ring.kill(victims).await?;
            self.ring.start(victims)?;
            self.ring.await_whole().await?;
        }

        self.ring.kill(victims).await?;
        let mut unharmed = Vec::from_iter(written.rows());
        let mut struck = 0;
        for &id in victims {
            for place in 0..unharmed.len() {
                if self.harm(id, &pad(&unharmed[place].value)[MARK], damage)? {
                    // Its neighbours on the disk may be harmed too.
                    unharmed.drain(place.saturating_sub(1)..unharmed.len().min(place + 2));
                    struck += 1;
                    break;
                }
            }
        }
        self.recorder.demand_that(&[], "some of the victims have the keys to be damaged", struck > 0, struck);
        self.ring.start(victims)?;

        // Each victim comes upon the damage when it reads its own copy.
        let read = async |id: &Id| {
            let mut client = self.client_at(&[*id]);
            for number in 0..KEYS {
                client.insist(2 * SERVICE_GAP, |_| Op::read(Span::key(&key(number)))).await?;
            }
            anyhow::Ok(())
        };
        let read = try_join_all(victims.iter().map(read)).await.map(drop);
        self.recorder.demand(
            &[2, 70],
            "keys with four good copies can be read through the damaged nodes",
            read,
        );
        self.ring.await_whole().await?;
        let more = self.stores_set_aside(victims)? - set_aside;
        self.recorder.demand_that(&[70], "damage in one key costs no whole store", more == 0, more);
        let delete = |_: &Recorder| Op::Delete { span: Span::prefix(&prefix), previous: true };
        client.insist(SERVICE_GAP, delete).await.map(drop)
    }

    /// Returns whether the node has a file of the right kind with this mark in it.
    fn harm(&mut self, id: Id, mark: &[u8], damage: Damage) -> Result<bool> {
        let mut files = files_in(&self.ring.nodes[id].disk.join("store"))?;
        files.retain(|(path, _)| path.extension().is_some_and(|it| it == damage.place().0));
        let mut is_found = false;
        for (path, _) in files {
            let Some(at) = fs::read(&path)?.windows(mark.len()).position(|it| it == mark) else { continue };
            let mut bytes = vec![mark[0] ^ 1 << self.rng.random_range(0..8)];
            if damage == Damage::PagesOfValues {
                bytes.resize(RUINED_BYTES, 0);
                self.rng.fill_bytes(&mut bytes[1..]);
            }
            let file = File::options().write(true).open(&path);
            file.and_then(|it| it.write_all_at(&bytes, at as u64)).context("cannot do the damage")?;
            self.recorder.note(format_args!("    damage at byte {at} of {}", path.display()));
            is_found = true;
        }
        Ok(is_found)
    }
}
