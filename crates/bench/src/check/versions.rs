//! What the clients know of one article. Each edit replaces exactly the version that it read, so the
//! versions form a chain, and only the link after the last known one can be in doubt.
//! Of an article that another process edits, only some links are known.

use std::time::Instant;

use torc_workload::Stamp;

use super::{Flaw, Snapshot};

/// An edit that is known to have committed.
#[derive(Clone, Copy)]
pub struct Commit {
    pub stamp: Stamp,
    pub revision: i64,
    /// Unknown if another process sent it.
    sent: Option<Instant>,
    /// When it was first acknowledged or read.
    pub known: Instant,
}

impl Commit {
    pub fn known_now(stamp: Stamp, revision: i64, sent: Option<Instant>) -> Self {
        Self { stamp, revision, sent, known: Instant::now() }
    }

    /// Fails if a read as of `snapshot` had to show this commit.
    pub fn may_be_absent_from(&self, snapshot: Snapshot) -> Result<(), Flaw> {
        if self.known < snapshot.sent {
            Err(Flaw::Stale)
        } else if self.revision <= snapshot.revision {
            Err(Flaw::OutsideSnapshot)
        } else {
            Ok(())
        }
    }

    /// Fails if this commit was sent too late for a read as of `snapshot`.
    pub fn may_be_present_in(&self, snapshot: Snapshot) -> Result<(), Flaw> {
        if self.sent <= Some(snapshot.answered) { Ok(()) } else { Err(Flaw::OutsideSnapshot) }
    }
}

pub struct Versions {
    loaded: Stamp,
    /// By version.
    commits: Vec<Commit>,
    /// The edits of the latest version whose outcome is open, and when each was sent.
    contenders: Vec<(Stamp, Instant)>,
    /// The highest revision at which the latest version is known to have been current.
    current_at: i64,
    /// When a lost edit first proved that one of the contenders has won.
    superseded: Option<Instant>,
}

impl Versions {
    pub fn new(loaded: Stamp) -> Self {
        Self { loaded, commits: Vec::new(), contenders: Vec::new(), current_at: 0, superseded: None }
    }

    pub fn latest(&self) -> Stamp {
        self.commits.last().map_or(self.loaded, |commit| commit.stamp)
    }

    /// Every version's stamp, oldest first.
    pub fn history(&self) -> Vec<Stamp> {
        let loaded = (1..=self.loaded.version).map(|version| Stamp { version, ..self.loaded });
        loaded.chain(self.commits.iter().map(|commit| commit.stamp)).collect()
    }

    /// By version, and so by revision.
    pub fn commits(&self) -> &[Commit] {
        &self.commits
    }

    pub fn is_in_doubt(&self) -> bool {
        !self.contenders.is_empty()
    }

    pub fn commit(&self, version: u32) -> Option<&Commit> {
        self.commits.get(self.commits_before(version)).filter(|commit| commit.stamp.version == version)
    }

    fn commits_before(&self, version: u32) -> usize {
        self.commits.partition_point(|commit| commit.stamp.version < version)
    }

    pub fn sent(&mut self, stamp: Stamp) {
        if stamp.version > self.latest().version {
            self.contenders.push((stamp, Instant::now()));
        }
    }

    /// Takes evidence that `stamp` was written at `revision`. If it is `ours`, we must have sent it.
    /// Returns the commit if that is news.
    pub fn written(&mut self, stamp: Stamp, revision: i64, ours: bool) -> Result<Option<Commit>, Flaw> {
        if stamp.edit == self.loaded.edit && (1..=self.loaded.version).contains(&stamp.version) {
            return Ok(None);
        }
        match self.commit(stamp.version) {
            Some(commit) if commit.stamp != stamp => return Err(Flaw::Fork),
            Some(commit) if commit.revision != revision => return Err(Flaw::WrongMetadata),
            Some(_) => return Ok(None),
            None => {}
        }
        let sent = self.contenders.iter().find(|(other, _)| *other == stamp).map(|&(_, sent)| sent);
        if (ours && sent.is_none()) || stamp.edit == self.loaded.edit || stamp.version <= self.loaded.version
        {
            return Err(Flaw::Phantom);
        }
        let place = self.commits_before(stamp.version);
        let (earlier, later) = self.commits.split_at(place);
        let follows = earlier.last().is_none_or(|earlier| earlier.revision < revision);
        match later.first() {
            None if revision <= self.current_at => return Err(Flaw::OutsideSnapshot),
            Some(later) if !follows || later.revision <= revision => return Err(Flaw::WrongMetadata),
            _ => {}
        }
        let commit = Commit::known_now(stamp, revision, sent);
        self.commits.insert(place, commit);
        self.contenders.clear();
        self.current_at = self.current_at.max(revision);
        self.superseded = None;
        Ok(Some(commit))
    }

    /// Takes evidence that the edit `stamp` found the article changed.
    pub fn lost(&mut self, stamp: Stamp) -> Result<(), Flaw> {
        if let Some(winner) = self.commit(stamp.version) {
            return if winner.stamp == stamp { Err(Flaw::Phantom) } else { Ok(()) };
        }
        self.contenders.retain(|(other, _)| *other != stamp);
        if self.contenders.is_empty() {
            self.superseded = None;
            return Err(Flaw::LostToNobody);
        }
        self.superseded.get_or_insert_with(Instant::now);
        Ok(())
    }

    /// Takes the store's word that the edit `stamp` has had no effect, and never will.
    pub fn refused(&mut self, stamp: Stamp) -> Result<(), Flaw> {
        if self.commit(stamp.version).is_some_and(|winner| winner.stamp == stamp) {
            return Err(Flaw::Phantom);
        }
        self.contenders.retain(|(other, _)| *other != stamp);
        if self.contenders.is_empty() && self.superseded.take().is_some() {
            return Err(Flaw::LostToNobody);
        }
        Ok(())
    }

    /// Takes evidence that a known `version` was the article's newest as of `snapshot`.
    pub fn current(&mut self, version: u32, snapshot: Snapshot) -> Result<(), Flaw> {
        if let Some(next) = self.commits.get(self.commits_before(version.saturating_add(1))) {
            return next.may_be_absent_from(snapshot);
        }
        if version < self.loaded.version || self.superseded.is_some_and(|since| since < snapshot.sent) {
            return Err(Flaw::Stale);
        }
        self.current_at = self.current_at.max(snapshot.revision);
        Ok(())
    }
}
