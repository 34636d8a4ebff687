//! Everything that the clients know of the store, shared by all their threads.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard, RwLock};

use super::versions::{Commit, Versions};
use super::{Anomaly, Flaw};
use crate::site::{Listing, Record, Site, Stamp};

pub struct Ledger {
    pub site: Site,
    articles: Vec<Mutex<Versions>>,
    /// Every known commit by its edit's number: what recent changes must hold.
    pub(super) commits: RwLock<BTreeMap<u64, Commit>>,
    next_edit: AtomicU64,
}

impl Ledger {
    pub fn new(site: Site) -> Self {
        let loaded = |article| Stamp::loaded(article, site.article(article).loaded_version);
        let articles = site.articles().map(|article| Mutex::new(Versions::new(loaded(article)))).collect();
        Self { site, articles, commits: RwLock::default(), next_edit: AtomicU64::new(1) }
    }

    /// Stamps an edit of the version `read`. Its outcome is in doubt until evidence settles it.
    pub fn begin_edit(&self, read: Stamp) -> Stamp {
        let edit = self.next_edit.fetch_add(1, Ordering::Relaxed);
        let stamp = Stamp { article: read.article, version: read.version + 1, edit };
        self.versions(stamp.article).sent(stamp);
        stamp
    }

    pub fn edit_won(&self, stamp: Stamp, revision: i64) -> Result<(), Anomaly> {
        let written = self.written(&mut self.versions(stamp.article), stamp, revision);
        written.map_err(|flaw| self.at_article(stamp.article, flaw))
    }

    pub fn edit_lost(&self, stamp: Stamp) -> Result<(), Anomaly> {
        self.versions(stamp.article).lost(stamp).map_err(|flaw| self.at_article(stamp.article, flaw))
    }

    /// Whether an edit of the article may have committed unseen, or may yet.
    pub fn is_in_doubt(&self, article: u32) -> bool {
        self.versions(article).is_in_doubt()
    }

    /// What the store holds once no article is in doubt, in key order.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        let site = &self.site;
        let latest = |listing, article| Record { listing, stamp: self.versions(article).latest() };
        let articles = site.articles().map(move |article| latest(Listing::Articles, article));
        let categories = site.categories().flat_map(move |category| {
            site.members(category).iter().map(move |&article| latest(Listing::Category(category), article))
        });
        let histories = site.articles().flat_map(|article| {
            let stamps = self.versions(article).history();
            stamps.into_iter().map(move |stamp| Record { listing: Listing::History(article), stamp })
        });
        let recent: Vec<_> = self
            .commits
            .read()
            .values()
            .map(|commit| Record { listing: Listing::Recent, stamp: commit.stamp })
            .collect();
        articles.chain(categories).chain(histories).chain(recent)
    }

    /// [`Self::records`] in runs of at most `entries` records and `bytes` of values.
    pub fn batches(&self, entries: usize, bytes: usize) -> Vec<Vec<Record>> {
        let mut batches: Vec<Vec<Record>> = Vec::new();
        let mut filled = 0;
        for record in self.records() {
            let size = self.site.value_bytes(record);
            filled += size;
            match batches.last_mut() {
                Some(batch) if batch.len() < entries && filled <= bytes => batch.push(record),
                _ => {
                    batches.push(vec![record]);
                    filled = size;
                }
            }
        }
        batches
    }

    pub(super) fn versions(&self, article: u32) -> MutexGuard<'_, Versions> {
        self.articles[article as usize].lock()
    }

    pub(super) fn written(&self, versions: &mut Versions, stamp: Stamp, revision: i64) -> Result<(), Flaw> {
        if let Some(commit) = versions.written(stamp, revision)? {
            self.commits.write().insert(stamp.edit, commit);
        }
        Ok(())
    }

    pub(super) fn at_article(&self, article: u32, flaw: Flaw) -> Anomaly {
        flaw.at(&self.site.key_at(Listing::Articles, article.into()))
    }
}
