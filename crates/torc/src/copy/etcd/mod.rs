//! `torc import --from`: copies a running etcd as of one revision, with its leases, and may then follow its changes.

mod comparison;
mod feed;
mod follow;
mod leases;
pub mod login;
mod markers;
mod queues;
pub mod snapshot;
mod source;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::pin::pin;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::HumanCount;
use torc_bench::Progress;
use torc_bulk::Sizes;
use torc_etcd_api::pb;
use torc_protocol::keys::KeyRange;
use xxhash_rust::xxh3::xxh3_64;

use super::changes::{Change, Kind};
use super::loader::{Loader, Mode};
use super::pager::{Glance, glance, pages_at, present_pages};
use super::part::Part;
use super::selection::{EVERY_KEY, describe};
use super::store::Store;
use super::{Page, Pair};
use crate::confirm::confirm;
use feed::Feed;
use leases::Leases;
use queues::Queues;
pub use source::Source;

/// So much is read from etcd before it is written.
const ROUND_BYTES: usize = 32 << 20;
const ADVICE: &str = "--overwrite makes it like etcd, and --missing-only adds just the keys that it lacks";
const ADVICE_TO_FOLLOWER: &str = "--overwrite makes it like etcd";
const STOPPED: &str = "the ring is not like etcd, so move no client to it; \
    once the following is mended, run it again with --overwrite";
const STOPPED_ADDING: &str = "the import is not complete; once the following is mended, run it again, \
    but never with --overwrite if clients use these keys in the ring";

#[derive(clap::Args)]
pub struct Moving {
    // Lets etcd's clients go on during the copy. It is off because the command then does not end by itself. Turn it on to
    // move a store that is in use. See journal/decisions/moving-from-etcd.md.
    /// After the copy, keep the ring like etcd until Ctrl-C or SIGTERM
    #[arg(long)]
    follow: bool,
    // Resumes a move although etcd has been written since. It is off because it destroys what the ring's own clients have
    // written. See journal/decisions/moving-from-etcd.md.
    /// Accept a ring that is not empty: overwrite the keys that differ from etcd's, and delete those that etcd lacks
    #[arg(long)]
    overwrite: bool,
    /// Overwrite without asking
    #[arg(long, requires = "overwrite")]
    yes: bool,
    // Spares the ring the locks and sessions of clients that will start afresh. It is off so that an import drops
    // nothing unasked. See journal/bugs/misread-input.md.
    /// Leave out the keys that have a lease
    #[arg(long)]
    skip_leased: bool,
    // Keeps data whose lease nobody will renew. It is off because a copied lock would be held for good. Turn it on if the
    // source's leased keys may stay. See journal/bugs/misread-input.md.
    /// Copy the keys that have a lease without it, so that they never expire
    #[arg(long, conflicts_with = "skip_leased")]
    keep_leased: bool,
}

/// What etcd has at some keys.
type Entries = BTreeMap<Bytes, Option<pb::KeyValue>>;

struct Import<'a> {
    etcd: &'a Store,
    loader: &'a Loader,
    wanted: KeyRange,
    flags: &'a Moving,
    /// With `--missing-only`, the ring may have further keys and other values, and its clients may delete keys.
    keeps_own_keys: bool,
    leases: Leases<'a>,
    /// The ring's revision before the first write.
    began_at: i64,
    /// The hashes of the keys that it has taken from etcd, and has not deleted since.
    taken: RefCell<HashSet<u64>>,
}

/// Of the wanted keys at one revision.
#[derive(Default)]
struct Survey {
    sizes: Sizes,
    leased: u64,
    pages_with_leases: Vec<KeyRange>,
}

pub async fn run(
    etcd: &Store,
    loader: &Loader,
    wanted: KeyRange,
    flags: &Moving,
    keeps_own_keys: bool,
) -> Result<()> {
    if flags.overwrite {
        loader.set_mode(Mode::Delete);
    }
    let in_ring = loader.check(&wanted, if flags.follow { ADVICE_TO_FOLLOWER } else { ADVICE }).await?;
    let revision = feed::present_revision(etcd, &wanted.start).await?;
    ensure!(etcd.ring_id() != in_ring.ring, "--from names the ring itself");
    if flags.follow {
        Feed::open(etcd, revision).await.context("nothing was written")?;
    }
    if flags.overwrite && in_ring.keys > 0 {
        println!("For {}, the ring will lose whatever etcd does not have.", describe(&wanted));
        confirm("overwrite", flags.yes)?;
    }

    let leases = Leases::new(etcd, loader.ring(), wanted.clone(), keeps_own_keys);
    let import = Import {
        etcd,
        loader,
        wanted,
        flags,
        keeps_own_keys,
        leases,
        began_at: in_ring.revision,
        taken: RefCell::default(),
    };
    let work = async {
        let was_empty = super::history::is_empty(loader.ring()).await;
        import.inherit_leases().await?;
        if flags.overwrite && import.copies_leases() && import.wanted != EVERY_KEY {
            import.leases.inherit(import.leases_of_keys().await?).await?;
        }
        let mut revision = import.copy().await?;
        if flags.follow {
            revision = follow::run(&import, revision).await?;
        } else {
            import.finish(revision).await?;
        }
        super::history::end(loader.ring(), &import.wanted, was_empty).await?;
        import.leases.ensure_none_is_lost()?;
        loader.ring().ensure_writes_are_kept(&import.wanted).await.map(|()| revision)
    };
    let revision = tokio::select! {
        outcome = work => outcome.context(if keeps_own_keys { STOPPED_ADDING } else { STOPPED })?,
        never = import.leases.keep_alive() => never,
    };
    if import.leases.count() > 0 {
        let count = HumanCount(import.leases.count() as u64);
        println!(
            "Leases have kept their ids, and each has its whole time to live from now; there are {count}."
        );
    }
    if flags.follow {
        println!("The ring is like etcd at its revision {revision}. Start the clients on the ring.");
    }
    // Only now, since until then the command may have to be repeated. The clients need not wait for it.
    let unmark = async {
        import.leases.unmark_all().await?;
        import.leases.renew_all().await
    };
    tokio::select! {
        outcome = unmark => outcome.unwrap_or_else(|error| eprintln!("The import is complete, but afterwards: {error}")),
        never = import.leases.keep_alive() => never,
    }
    Ok(())
}

impl Import<'_> {
    fn copies_leases(&self) -> bool {
        !(self.flags.skip_leased || self.flags.keep_leased)
    }

    /// Whether a client of the ring has created the key meanwhile, as a health check may.
    fn is_foreign(&self, entry: &pb::KeyValue) -> bool {
        entry.create_revision > self.began_at && !self.taken.borrow().contains(&xxh3_64(&entry.key))
    }

    /// Those that an earlier run has left, and with `--overwrite` of all keys, all of the ring's.
    async fn inherit_leases(&self) -> Result<()> {
        let (mut ids, others) = self.leases.list().await?;
        if self.flags.overwrite && self.copies_leases() && self.wanted == EVERY_KEY {
            ids.extend(others);
        }
        ids.retain(|&id| !self.leases.has(id));
        if !self.flags.overwrite {
            // A lease takes its keys along, and only `--overwrite` may delete any.
            ids = self.leases.without_keys(ids).await?;
        }
        if self.copies_leases() { self.leases.inherit(ids).await } else { self.leases.revoke_all(ids).await }
    }

    async fn leases_of_keys(&self) -> Result<BTreeSet<i64>> {
        let ring = self.loader.ring();
        let (mut ids, mut pages) = (BTreeSet::new(), pin!(present_pages(ring, self.wanted.clone(), 0, true)));
        while let Some(Page { pairs, .. }) = pages.try_next().await? {
            ids.extend(pairs.iter().map(|entry| entry.lease).filter(|&id| id != 0));
        }
        Ok(ids)
    }

    /// Gives the revision that it has copied.
    async fn copy(&self) -> Result<i64> {
        let Self { etcd, loader, wanted, flags, .. } = self;
        let Glance { revision, keys, .. } = glance(etcd, wanted).await.context("cannot read etcd")?;
        println!("Copying etcd as of its revision {revision}.");
        let survey =
            self.survey(revision, Progress::new("check", keys)).await.context("nothing was copied")?;

        // The loader's pages have no leases, so those keys come afterwards.
        let pages = pages_at(etcd, wanted.clone(), revision).map_ok(|mut page| {
            page.pairs.retain(|entry| entry.lease == 0 || flags.keep_leased);
            Page::from(page)
        });
        let segments = loader.segments(wanted, &survey.sizes, Part::WHOLE);
        let report = loader.spread_and_load(segments, vec![pages], || Progress::new("import", keys)).await;
        report.and_then(|report| report.conclude())?;
        let leased = HumanCount(survey.leased);
        match survey.leased {
            0 => {}
            _ if flags.skip_leased => println!("Keys with a lease were left out; there were {leased}."),
            _ if flags.keep_leased => {
                println!("Keys with a lease will never expire in the ring; there were {leased}.")
            }
            _ => self.copy_leased(survey, revision).await?,
        }
        Ok(revision)
    }

    /// Reads all the keys once, to see that the ring can take each.
    async fn survey(&self, revision: i64, progress: Progress) -> Result<Survey> {
        let (mut survey, mut keys) = (Survey::default(), 0);
        let mut pages = pin!(pages_at(self.etcd, self.wanted.clone(), revision));
        while let Some(Page { range, pairs }) = pages.try_next().await? {
            let leased = pairs.iter().filter(|entry| entry.lease != 0).count() as u64;
            keys += pairs.len() as u64;
            survey.leased += leased;
            survey.pages_with_leases.extend((leased > 0).then_some(range));
            for pair in
                pairs.into_iter().filter(|it| it.lease == 0 || !self.flags.skip_leased).map(Pair::from)
            {
                pair.check()?;
                self.taken.borrow_mut().insert(xxh3_64(&pair.key));
                survey.sizes.add(&pair.key, pair.size() as u64);
            }
            progress.show(keys, String::new());
        }
        progress.finish(String::new());
        Ok(survey)
    }

    async fn copy_leased(&self, survey: Survey, revision: i64) -> Result<()> {
        let (progress, mut seen) = (Progress::new("leases", survey.leased), 0);
        let (mut queues, mut entries, mut bytes) = (Queues::default(), Entries::new(), 0);
        let pages =
            stream::iter(survey.pages_with_leases).flat_map(|range| pages_at(self.etcd, range, revision));
        let mut pages = pin!(pages.fuse());
        while !pages.is_done() {
            for entry in pages.try_next().await?.into_iter().flat_map(|page| page.pairs) {
                // Any entry keeps the whole of its page in memory.
                bytes += entry.key.len() + entry.value.len();
                entries.extend((entry.lease != 0).then(|| (entry.key.clone(), Some(entry))));
            }
            if bytes >= ROUND_BYTES || pages.is_done() {
                (seen, bytes) = (seen + entries.len() as u64, 0);
                queues.keep_back(&mut entries, 0);
                self.write(std::mem::take(&mut entries)).await?;
                progress.show(seen, String::new());
            }
        }
        self.write_in_turn(queues).await?;
        progress.finish(String::new());
        Ok(())
    }

    async fn write_in_turn(&self, queues: Queues) -> Result<()> {
        for rank in queues.into_ranks() {
            // Whatever is written after this gets a higher revision than the rank before.
            glance(self.loader.ring(), &self.wanted).await.context("cannot read the ring")?;
            self.write(rank).await?;
        }
        Ok(())
    }

    async fn write(&self, entries: Entries) -> Result<()> {
        if self.copies_leases() {
            self.leases.copy(entries.values().flatten().map(|entry| entry.lease)).await?;
        }
        let mut changes = Vec::new();
        for (key, entry) in entries {
            let lease = entry.as_ref().filter(|_| !self.flags.keep_leased).map_or(0, |entry| entry.lease);
            // A lease that was not copied is unwanted, or has ended. The comparison sees to a key that has left it before.
            let pair = entry.filter(|_| lease == 0 || self.leases.has(lease)).map(Pair::from);
            pair.iter().try_for_each(Pair::check)?;
            let (mut taken, hash) = (self.taken.borrow_mut(), xxh3_64(&key));
            _ = if pair.is_some() { taken.insert(hash) } else { taken.remove(&hash) };
            let (kind, value) = pair.map_or((Kind::Delete, None), |pair| (Kind::Add, Some(pair.value)));
            changes.push(Change { kind, key, value, lease, seen_at: 0, since: 0 });
        }
        let mut has_lost = self.leases.has_lost.subscribe();
        let lost = async {
            _ = has_lost.wait_for(|&has_lost| has_lost).await;
            "stopped by a lease that has ended in the ring before its time"
        };
        let report = self.loader.write_unseen(changes, lost).await?;
        ensure!(report.count(Kind::Busy) == 0, "a client of the ring keeps writing some of the keys");
        Ok(())
    }

    /// Makes the leases like etcd's, and then fails unless the keys are like those that it had at `revision`.
    async fn finish(&self, revision: i64) -> Result<()> {
        // A grant of a run that was killed may have taken effect only after the first look.
        self.inherit_leases().await?;
        self.leases.prune().await?;
        // A lease without keys belongs to no range.
        if self.copies_leases() && self.wanted == EVERY_KEY {
            let all = self.etcd.leases().await;
            self.leases
                .copy(all.map_err(|it| anyhow!("cannot list etcd's leases: {}", it.message()))?)
                .await?;
        }
        self.leases.ensure_none_is_lost()?;
        comparison::run(self, revision).await?;
        self.leases.renew_all().await
    }
}
