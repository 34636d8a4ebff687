//! Writes this share of the site's first state. A piece or a batch applies at most once, however often and however late it is
//! retried, so it can never overwrite an edit.

use std::num::NonZero;
use std::thread;

use anyhow::{Context, Result};
use futures_util::stream;
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::sync::oneshot;
use torc_bulk::{Cutter, KeyRange, Lanes, Piece, PlannedSegment, presplit, segment_bytes, spread_and_load};
use torc_etcd_api::pb::request_op::Request;
use torc_etcd_api::pb::{RangeRequest, RequestOp, TxnRequest};
use torc_tls::Connector;
use torc_workload::{Lot, Site};

use super::{block_on, connect, connect_by, in_bulk, on_threads, scan};
use crate::client::{Failure, Pool};
use crate::requests::Requests;
use crate::{Args, Progress};

/// Within what etcd takes unless told otherwise: 128 operations and 1.5 MiB.
pub const BATCH_ENTRIES: usize = 128;
pub const BATCH_BYTES: usize = 1 << 20;
/// So many keep a node's link busy while others are being made or committed.
const PIECES_PER_NODE: usize = 4;
/// Text of this size mostly fits into one piece.
const PART_BYTES: u64 = 4 << 20;
const REPLICAS: u64 = 5;
/// Less is loaded sooner than it is spread.
const WORTH_SPREADING: u64 = 64 << 20;
const MOST_PIECES: usize = 24;

pub fn load(args: &Args, site: &Site) -> Result<()> {
    if args.load_by_puts || !takes_bulk_files(args)? { by_puts(args, site) } else { by_files(args, site) }
        .context("cannot load the site")
}

fn by_puts(args: &Args, site: &Site) -> Result<()> {
    let lots = site.lots(args.sharing.share, u64::MAX);
    let records = Vec::from_iter(lots.iter().flat_map(|lot| site.records_of(lot)));
    let mut batches = site.batches(&records, BATCH_ENTRIES, BATCH_BYTES);
    // In key order, every batch in flight would land on the same few nodes.
    batches.shuffle(&mut rand::rng());
    in_bulk(args, "load", &batches, async |pool, batch| {
        // A false compare means that an earlier attempt got through.
        let request = site.write_request(batch, 0);
        Ok(pool.persist(async |node| node.call(&request).await).await.map(drop)?)
    })
}

/// etcd does not know the operation, and so does not complain about the file.
fn takes_bulk_files(args: &Args) -> Result<bool> {
    let load = RequestOp { request: Some(Request::RequestLoad(Default::default())) };
    let request = TxnRequest { success: vec![load], ..Default::default() };
    block_on(async {
        let pool = connect(args, 0, 1).await?;
        let answer = pool.persist(async |node| match node.call(&request).await {
            Err(Failure::Status(status)) if status.code() == tonic::Code::InvalidArgument => {
                Ok(status.message().contains("bulk file"))
            }
            other => other.map(|_| false),
        });
        Ok(answer.await?)
    })
}

fn by_files(args: &Args, site: &Site) -> Result<()> {
    let args = &Args { timeout: args.timeout.max(torc_bulk::DEADLINE), ..args.clone() };
    let nodes = REPLICAS.max(args.endpoints().list()?.len() as u64).max(args.sharing.share.count().into());
    let mut lots = site.lots(
        args.sharing.share,
        args.plan_kib.map_or(segment_bytes(site.first_bytes() * REPLICAS / nodes), |kib| kib << 10),
    );
    let plan = |Lot { keys, bytes, .. }: &Lot| PlannedSegment {
        range: KeyRange::new(keys.start.clone(), keys.end.clone()),
        bytes: *bytes,
    };
    let segments = Vec::from_iter(lots.iter().map(plan));
    lots.shuffle(&mut rand::rng());
    let (connector, lots) = (&args.certificates.connector()?, &lots);
    if site.first_bytes() < WORTH_SPREADING {
        return send_lots(args, connector, site, lots);
    }
    thread::scope(|scope| {
        block_on(async {
            let pool = connect(args, 0, 1).await?;
            let announce = async |plan: &_| {
                pool.persist_at_length(async |node| {
                    presplit(connector, &node.address.to_string(), plan).await
                })
                .await
            };
            let load = async |_| {
                let (done, outcome) = oneshot::channel();
                scope.spawn(move || done.send(send_lots(args, connector, site, lots)));
                outcome.await?
            };
            spread_and_load(&segments, announce, drop, load).await
        })
    })
}

/// Each lot is one segment, and has a lane of its own.
fn send_lots(args: &Args, connector: &Connector, site: &Site, lots: &[Lot]) -> Result<()> {
    let parts = Vec::from_iter(lots.iter().map(|lot| Vec::from_iter(site.parts_of(lot, PART_BYTES))));
    let nodes = args.endpoints().list()?.len().div_ceil(args.sharing.share.count() as usize);
    let threads = args.bulk_requests.map_or(MOST_PIECES.min(PIECES_PER_NODE * nodes), NonZero::get);
    let threads = threads.min(parts.iter().map(Vec::len).sum());
    let progress = Progress::new("load", lots.iter().map(|lot| lot.bytes).sum());
    let (lanes, done) = (Lanes::from_iter(parts.iter().map(stream::iter)), Mutex::new((0, 0)));
    let note = |piece: &Piece| {
        let (keys, bytes) = &mut *done.lock();
        (*keys, *bytes) = (*keys + piece.keys(), *bytes + piece.plain_bytes() as u64);
        progress.show(*bytes, format!("{keys} keys, {} MB", *bytes / 1_000_000));
    };
    on_threads(threads, async |thread| {
        let pool = connect_by(connector.clone().yielding(), args, thread, threads).await?;
        let send_part = async |part| {
            for piece in pieces_of(site, part) {
                send(&pool, piece.clone()).await?;
                note(&piece);
            }
            Ok(())
        };
        lanes.work(send_part).await
    })
}

fn pieces_of(site: &Site, lot: &Lot) -> impl Iterator<Item = Piece> {
    let entries = site.records_of(lot).map(|record| (site.key(record), site.value(record)));
    Cutter::new(Vec::new())
        .cut(entries)
        .map(|piece| piece.expect("the site's keys ascend, and all is small enough"))
}

/// An earlier attempt or run may have written the piece. If the ring had another size then, it has written only a part.
async fn send(pool: &Pool, piece: Piece) -> Result<(), Failure> {
    let mut unsent = vec![piece];
    while let Some(piece) = unsent.pop() {
        let request = piece.transaction();
        let answer = pool.persist_at_length(async |node| match node.call(&request).await {
            Err(Failure::Status(status)) if status.message().contains("too large") && piece.keys() > 1 => {
                Ok(None)
            }
            other => other.map(Some),
        });
        let Some(answer) = answer.await? else {
            unsent.extend(piece.halves());
            continue;
        };
        if answer.succeeded {
            continue;
        }
        let range = piece.range();
        let keys = range.start.to_vec()..range.end.key().expect("a piece has a last key").to_vec();
        let (key, range_end) = (keys.start.clone().into(), keys.end.clone().into());
        let count = RangeRequest { key, range_end, count_only: true, ..Default::default() };
        if pool.persist_at_length(async |node| node.call(&count).await).await?.count < piece.keys() as i64 {
            unsent
                .extend(piece.without(scan(pool, &keys).await?.into_iter().map(|entry| entry.key).collect()));
        }
    }
    Ok(())
}
