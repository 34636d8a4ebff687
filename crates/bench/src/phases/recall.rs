//! Picks up a data set where earlier runs have left it. Recent changes lists every edit with its stamp and
//! its revision, so reading that listing tells the oracle all that the store must hold.

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use torc_etcd_api::pb::RangeRequest;
use torc_workload::{Listing, Page, Stamp};

use super::{block_on, connect, in_bulk, scan};
use crate::Args;
use crate::check::Oracle;
use crate::client::Pool;
use crate::requests::Requests;

/// Many, because edits are numbered by the clock and the pauses between runs hold none.
const PIECES: u64 = 2_048;
const PAST_PIECE: u32 = 500;

pub fn recall(args: &Args, oracle: &Oracle) -> Result<()> {
    let site = &oracle.site;
    let listing =
        site.page_request(&Page { positions: Stamp::PAST_END..Listing::END, limit: 1, ..Page::RECENT }, None);
    let (oldest, newest) = block_on(async {
        let pool = connect(args, 0, 1).await?;
        for article in [0, site.articles().end - 1] {
            let found = first_edit(&pool, oracle, Listing::Articles, &site.read_request(article)).await?;
            ensure!(
                found.is_some(),
                "the data set is not loaded, or was loaded with another seed or other data flags"
            );
        }
        let ascending = RangeRequest { sort_order: 0, ..listing.clone() };
        let edit = async |request| first_edit(&pool, oracle, Listing::Recent, request).await;
        Ok((edit(&ascending).await?, edit(&listing).await?))
    })?;
    recall_past(args, oracle)?;
    let (Some(oldest), Some(newest)) = (oldest, newest) else { return Ok(()) };

    let width = newest.saturating_sub(oldest) / PIECES + 1;
    let border = |piece| site.key_at(Listing::Recent, oldest + piece * width);
    let pieces: Vec<_> = (0..PIECES).map(|piece| border(piece)..border(piece + 1)).collect();
    in_bulk(args, "recall", &pieces, async |pool, keys| {
        let entries = scan(pool, keys).await.context("cannot read recent changes")?;
        Ok(entries.iter().try_for_each(|entry| oracle.recall(entry))?)
    })
}

/// Finds what earlier runs have not purged of this process's part of the past.
fn recall_past(args: &Args, oracle: &Oracle) -> Result<()> {
    let site = &oracle.site;
    let own = args.sharing.share.of(site.articles_with_a_past());
    let border = |article: u32| site.key_at(Listing::Recent, article.min(own.end).into());
    let starts = own.clone().step_by(PAST_PIECE as usize);
    let pieces: Vec<_> = starts.map(|start| border(start)..border(start + PAST_PIECE)).collect();
    let present = Mutex::new(Vec::new());
    in_bulk(args, "recall", &pieces, async |pool, keys| {
        let entries = scan(pool, keys).await.context("cannot read the past of recent changes")?;
        let stamps = entries.iter().filter_map(|entry| site.stamp_of(&entry.value));
        present.lock().extend(stamps.map(|stamp| stamp.article));
        Ok(())
    })?;
    oracle.set_past(present.into_inner());
    Ok(())
}

/// The number of the edit that wrote the first entry of an answer, if that is one of this site's.
async fn first_edit(
    pool: &Pool,
    oracle: &Oracle,
    listing: Listing,
    request: &RangeRequest,
) -> Result<Option<u64>> {
    let answer = pool.persist(async |node| node.call(request).await).await?;
    let record =
        answer.kvs.first().and_then(|entry| oracle.site.recognize(listing, &entry.key, &entry.value));
    Ok(record.map(|record| record.stamp.edit))
}
