//! The last step of an import, on which alone it succeeds: it reads the ring back, and compares it with etcd.
//!
//! That covers the keys, their values and leases, and the order in the queues of locks.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use torc_bench::Progress;
use torc_etcd_api::pb;

use super::queues::{Rivals, may_be_of_a_lock, queue_of};
use super::{Entries, Import};
use crate::copy::pager::{glance, pages_at, present_pages};
use crate::copy::selection::quote;
use crate::copy::{Page, count_keys};

const PAGES_AT_ONCE: usize = 8;

/// A key of a queue.
struct Place {
    key: Bytes,
    queue: Bytes,
    /// Its `create_revision` in each.
    in_etcd: i64,
    in_ring: i64,
}

#[derive(Default)]
struct Findings {
    keys: u64,
    leased: u64,
    ended: u64,
    foreign: u64,
    deleted: u64,
    places: Vec<Place>,
}

/// Fails unless the ring is as etcd was at `revision`. No lease may be pruned meanwhile.
pub async fn run(import: &Import<'_>, revision: i64) -> Result<()> {
    let keys = glance(import.etcd, &import.wanted).await.context("cannot read etcd")?.keys;
    let (progress, mut all) = (Progress::new("compare", keys), Findings::default());
    let pages = pages_at(import.etcd, import.wanted.clone(), revision);
    let mut pages = pin!(pages.map_ok(|page| compare(import, page)).try_buffered(PAGES_AT_ONCE));
    while let Some(Findings { keys, leased, ended, foreign, deleted, places }) = pages.try_next().await? {
        (all.keys, all.leased, all.ended) = (all.keys + keys, all.leased + leased, all.ended + ended);
        (all.foreign, all.deleted) = (all.foreign + foreign, all.deleted + deleted);
        all.places.extend(places);
        progress.show(all.keys, String::new());
    }
    check_order(all.places)?;
    progress.finish(String::new());
    if all.leased > 0 {
        println!("Copied {} with a lease.", count_keys(all.leased));
    }
    if all.ended > 0 {
        println!(
            "Left out {} whose leases have ended since, and that etcd has deleted.",
            count_keys(all.ended)
        );
    }
    if all.foreign > 0 {
        println!(
            "The ring also has {} that its own clients have created meanwhile.",
            count_keys(all.foreign)
        );
    }
    if all.deleted > 0 {
        println!("The ring lacks {} that its own clients have deleted meanwhile.", count_keys(all.deleted));
    }
    Ok(())
}

async fn compare(import: &Import<'_>, Page { range, pairs }: Page<pb::KeyValue>) -> Result<Findings> {
    let mut findings = Findings { keys: pairs.len() as u64, ..Findings::default() };
    let (mut expected, mut orphans) = (BTreeMap::new(), Vec::new());
    for mut entry in pairs.into_iter().filter(|entry| entry.lease == 0 || !import.flags.skip_leased) {
        if import.flags.keep_leased {
            entry.lease = 0;
        }
        if entry.lease == 0 || import.leases.has(entry.lease) {
            expected.insert(entry.key.clone(), entry);
        } else {
            orphans.push(entry);
        }
    }
    // The copy has left these out, or they have gone with the copies of their leases.
    findings.ended = orphans.len() as u64;
    let survivors = import.leases.survivors_among(orphans).await?;
    findings.ended -= survivors.len() as u64;
    import.write(Entries::from_iter(survivors.iter().map(|it| (it.key.clone(), Some(it.clone()))))).await?;
    expected.extend(survivors.into_iter().map(|entry| (entry.key.clone(), entry)));

    let mut pages = pin!(present_pages(import.loader.ring(), range, expected.len() + 1, false));
    while let Some(Page { pairs, .. }) = pages.try_next().await? {
        for copy in pairs {
            let key = || quote(&copy.key);
            let Some(original) = expected.remove(&copy.key) else {
                let is_foreign = import.is_foreign(&copy);
                ensure!(
                    is_foreign || import.keeps_own_keys,
                    "the ring has the key {}, which etcd lacks",
                    key()
                );
                findings.foreign += u64::from(is_foreign);
                continue;
            };
            ensure!(
                copy.value == original.value || import.keeps_own_keys,
                "the key {} has another value in the ring",
                key()
            );
            // Nobody would renew the lease that an earlier run has given it.
            let is_own = import.keeps_own_keys && !import.leases.was_left_unfinished(copy.lease);
            ensure!(
                copy.lease == original.lease || is_own,
                "the key {} has another lease in the ring",
                key()
            );
            findings.leased += u64::from(original.lease != 0);
            findings.places.extend(queue_of(&original).filter(|_| may_be_of_a_lock(&original)).map(
                |queue| {
                    // A copy, since the key would keep the whole of its page in memory.
                    let key = Bytes::copy_from_slice(&copy.key);
                    let (in_etcd, in_ring) = (original.create_revision, copy.create_revision);
                    Place { queue: key.slice(..queue.len()), key, in_etcd, in_ring }
                },
            ));
        }
    }
    if let Some(key) = expected.keys().find(|key| !import.keeps_own_keys || import.leases.may_have_taken(key))
    {
        bail!("the ring lacks the key {}", quote(key));
    }
    findings.deleted = expected.len() as u64;
    Ok(findings)
}

fn check_order(mut places: Vec<Place>) -> Result<()> {
    places.sort_by_key(|place| place.in_etcd);
    let mut rivals = Rivals::among(places.iter().map(|place| &place.queue[..]));
    for equals in places.chunk_by(|one, other| one.in_etcd == other.in_etcd) {
        for Place { key, queue, in_ring, .. } in equals {
            ensure!(
                rivals.highest(queue) < Some(*in_ring),
                "the key {} would be further ahead in the queue of its lock than it is in etcd",
                quote(key)
            );
        }
        equals.iter().for_each(|place| rivals.note(&place.queue, place.in_ring));
    }
    Ok(())
}
