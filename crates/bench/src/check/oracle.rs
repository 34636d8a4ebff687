//! Everything that the clients know of the store, shared by all their threads.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{MutexGuard, OnceLock};
use std::time::{Instant, UNIX_EPOCH};

use torc_etcd_api::pb::KeyValue;
use torc_workload::{Listing, Record, Share, Site, Stamp};

use super::bots::Bots;
use super::versions::{Commit, Versions};
use super::{Anomaly, Counters, Flaw};
use crate::locks::{Mutex, RwLock};

pub struct Oracle {
    pub site: Site,
    pub counters: Counters,
    pub(super) share: Share,
    /// The articles that no other process writes.
    pub(super) own: Range<u32>,
    /// Most articles of a large site are never met, and have none.
    articles: Vec<OnceLock<Box<Mutex<Versions>>>>,
    /// Every known commit by its edit's number: what recent changes must hold.
    pub(super) commits: RwLock<BTreeMap<u64, Commit>>,
    /// Appends that may have been written, or may yet, and when each was sent.
    pub(super) open_appends: Mutex<HashMap<Stamp, Instant>>,
    pub(super) bots: Bots,
    /// In microseconds since 1970.
    last_edit: Mutex<u64>,
}

impl Oracle {
    pub fn new(site: Site, share: Share) -> Self {
        let articles = site.articles().map(|_| OnceLock::new()).collect();
        let (commits, open_appends, bots, last_edit, counters) = Default::default();
        let own = share.of(site.articles());
        let oracle = Self { own, site, counters, share, articles, commits, open_appends, bots, last_edit };
        oracle.set_past(oracle.site.articles_with_a_past());
        oracle
    }

    pub fn owns(&self, stamp: Stamp) -> bool {
        self.own.contains(&stamp.article)
    }

    /// Takes in an entry of recent changes that an earlier run has left.
    pub fn recall(&self, entry: &KeyValue) -> Result<(), Anomaly> {
        let recall = || {
            let Record { stamp, .. } =
                self.site.recognize(Listing::Recent, &entry.key, &entry.value).ok_or(Flaw::Corrupt)?;
            if stamp.is_appended() {
                return self.appended(stamp, entry.mod_revision, false);
            }
            self.written(&mut self.versions(stamp.article), stamp, entry.mod_revision, false)
        };
        recall().map_err(|flaw| flaw.at(&entry.key))
    }

    /// Stamps an edit of the version `read`. Its outcome is in doubt until evidence settles it.
    pub fn begin_edit(&self, read: Stamp) -> Stamp {
        let stamp = Stamp { article: read.article, version: read.version + 1, edit: self.next_edit() };
        self.versions(stamp.article).sent(stamp);
        stamp
    }

    /// A number that no other process uses, and that puts the edit at the end of recent changes.
    pub(super) fn next_edit(&self) -> u64 {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let mut last = self.last_edit.lock();
        *last = now.max(*last + 1);
        *last * u64::from(Share::MOST) + u64::from(self.share.index())
    }

    pub fn edit_won(&self, stamp: Stamp, revision: i64) -> Result<(), Anomaly> {
        let written = self.written(&mut self.versions(stamp.article), stamp, revision, true);
        written.map_err(|flaw| self.at_article(stamp.article, flaw))
    }

    pub fn edit_lost(&self, stamp: Stamp) -> Result<(), Anomaly> {
        self.versions(stamp.article).lost(stamp).map_err(|flaw| self.at_article(stamp.article, flaw))
    }

    pub fn edit_refused(&self, stamp: Stamp) -> Result<(), Anomaly> {
        self.versions(stamp.article).refused(stamp).map_err(|flaw| self.at_article(stamp.article, flaw))
    }

    pub fn known_commits(&self) -> Vec<Commit> {
        self.commits.read().values().copied().collect()
    }

    /// Whether an edit of the article may have committed unseen, or may yet.
    pub fn is_in_doubt(&self, article: u32) -> bool {
        self.articles[article as usize].get().is_some_and(|versions| versions.lock().is_in_doubt())
    }

    /// What the store holds once no article is in doubt, in key order. Of other processes' articles, it is
    /// only what is known. A bot may have overwritten any entry of a busy category.
    pub fn records(&self) -> Vec<Record> {
        self.records_among(self.site.articles(), &self.edits_among(&self.site.articles()))
    }

    pub(super) fn edits_among(&self, wanted: &Range<u32>) -> Vec<Stamp> {
        let commits = self.commits.read();
        commits.values().map(|commit| commit.stamp).filter(|stamp| wanted.contains(&stamp.article)).collect()
    }

    /// Those that belong to the `wanted` articles, whose entries in recent changes are among `edits`.
    pub(super) fn records_among(&self, wanted: Range<u32>, edits: &[Stamp]) -> Vec<Record> {
        let site = &self.site;
        let latest = |listing, article| Record { listing, stamp: self.versions(article).latest() };
        let articles = wanted.clone().map(|article| latest(Listing::Articles, article));
        let categories = site.categories().flat_map(|category| {
            let members = site.members(category);
            members[members.partition_point(|&article| article < wanted.start)..]
                .iter()
                .take_while(|article| wanted.contains(article))
                .map(move |&article| latest(Listing::Category(category), article))
        });
        let histories = wanted.clone().flat_map(|article| {
            let stamps = self.versions(article).history();
            stamps.into_iter().map(move |stamp| Record { listing: Listing::History(article), stamp })
        });
        let links = site.link_slots().flat_map(|slot| {
            let links = wanted.clone().map(move |article| latest(Listing::Links(slot), article));
            links.filter(|&link| self.writes(link) > 0)
        });
        let mut records: Vec<_> = articles.chain(categories).chain(histories).chain(links).collect();
        records.extend(edits.iter().map(|&stamp| Record { listing: Listing::Recent, stamp }));
        records.extend(self.past_records());
        records.retain(|record| wanted.contains(&record.stamp.article));
        records.sort_unstable_by_key(|record| site.place(record.listing, record.position()));
        records
    }

    pub(super) fn versions(&self, article: u32) -> MutexGuard<'_, Versions> {
        let loaded = || Versions::new(Stamp::loaded(article, self.site.article(article).loaded_version));
        self.articles[article as usize].get_or_init(|| Mutex::new(loaded()).into()).lock()
    }

    pub(super) fn written(
        &self,
        versions: &mut Versions,
        stamp: Stamp,
        revision: i64,
        ours: bool,
    ) -> Result<(), Flaw> {
        if let Some(commit) = versions.written(stamp, revision, ours)? {
            self.commits.write().insert(stamp.edit, commit);
        }
        Ok(())
    }

    pub(super) fn at_article(&self, article: u32, flaw: Flaw) -> Anomaly {
        flaw.at(&self.site.key_at(Listing::Articles, article.into()))
    }
}
