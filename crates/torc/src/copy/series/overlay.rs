//! The last change of each key since a full backup. A day's changes do not fit in memory, so they are sorted on disk.

use std::env;
use std::ops::Range;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result};
use bytes::Bytes;
use rocksdb::{DB, DBCompressionType, Direction, IteratorMode, Options, WriteBatch, WriteOptions};
use torc_protocol::api::MAX_KEY_BYTES;
use torc_protocol::keys::{Key, KeyRange};

use crate::copy::archive::{Edit, Effect};
use crate::copy::output::Draft;
use crate::copy::scratch::Scratch;
use crate::copy::{Page, Pair};

/// A page is divided once it has grown to this size.
const PAGE_BYTES: usize = 2 << 20;
const MOST_OPEN_FILES: i32 = 256;

/// The first byte of each stored value.
const DELETED: u8 = 0;
const WRITTEN: u8 = 1;

pub struct Overlay {
    db: DB,
    without_log: WriteOptions,
    /// In key order, without overlaps. Of their keys, only those count that `db` has.
    dropped: Mutex<Vec<KeyRange>>,
    complaint: &'static str,
    /// Dropped after `db`.
    _folder: Scratch,
}

impl Overlay {
    pub fn new() -> Result<Self> {
        Self::open(&env::temp_dir(), "torc-restore-", NO_ROOM)
    }

    /// Among the drafts of a folder of backups.
    pub fn in_folder(folder: &Path) -> Result<Self> {
        Self::open(folder, Draft::PREFIX, "cannot sort the changes")
    }

    fn open(parent: &Path, prefix: &str, complaint: &'static str) -> Result<Self> {
        let folder = Scratch::new(parent, prefix).context(complaint)?;
        let (mut options, mut without_log) = (Options::default(), WriteOptions::new());
        options.create_if_missing(true);
        options.set_compression_type(DBCompressionType::Lz4);
        options.set_max_open_files(MOST_OPEN_FILES);
        without_log.disable_wal(true);
        let db = DB::open(&options, &folder.0).context(complaint)?;
        Ok(Self { db, without_log, dropped: Mutex::default(), complaint, _folder: folder })
    }

    /// The edits of each key must come in the order of their revisions.
    pub fn add(&self, edit: Edit) -> Result<()> {
        let mut batch = WriteBatch::default();
        match &edit.effect {
            Effect::Delete => batch.put(&edit.key, [DELETED]),
            Effect::Put(value) => batch.put(&edit.key, [&[WRITTEN], &value[..]].concat()),
            Effect::DeleteUpTo(end) => {
                batch.delete_range(&edit.key[..], end.as_deref().unwrap_or(&[u8::MAX; MAX_KEY_BYTES + 1]));
                let (mut dropped, range) = (self.dropped(), edit.range());
                let overlapped = overlapping(&dropped, &range);
                let united = dropped[overlapped.clone()].iter().fold(range, |united, it| united.hull(it));
                dropped.splice(overlapped, [united]);
            }
        }
        self.db.write_opt(batch, &self.without_log).context(self.complaint)
    }

    fn dropped(&self) -> MutexGuard<'_, Vec<KeyRange>> {
        self.dropped.lock().expect("nothing panics with it")
    }

    pub fn touches(&self, range: &KeyRange) -> Result<bool> {
        let next =
            self.db.iterator(IteratorMode::From(&range.start, Direction::Forward)).next().transpose()?;
        Ok(next.is_some_and(|(key, _)| range.contains(&key))
            || !overlapping(&self.dropped(), range).is_empty())
    }

    /// Gives the start of the page with the changes made, and the rest of it unchanged, if any is left. Any number of
    /// keys may have been added within one page.
    pub fn apply(&self, Page { range, mut pairs }: Page) -> Result<(Page, Option<Page>)> {
        let dropped = self.dropped();
        let dropped = &dropped[overlapping(&dropped, &range)];
        pairs.retain(|pair| !dropped.iter().any(|range| range.contains(&pair.key)));
        let mut old = pairs.into_iter().peekable();
        let mut new = Vec::new();
        let mut bytes = 0;
        let mut changes = self.db.raw_iterator();
        changes.seek(&range.start[..]);
        loop {
            changes.status()?;
            let change = changes.item().filter(|(key, _)| range.contains(key));
            let unchanged = old.peek().map(|pair| &pair.key[..]);
            let Some(next) = unchanged.into_iter().chain(change.map(|(key, _)| key)).min() else {
                return Ok((Page { range, pairs: new }, None));
            };
            if bytes >= PAGE_BYTES {
                let border = Key::copy_from_slice(next);
                let done = KeyRange::new(range.start, border.clone());
                let rest = Page { range: KeyRange { start: border, end: range.end }, pairs: old.collect() };
                return Ok((Page { range: done, pairs: new }, Some(rest)));
            }
            let pair = match change.filter(|(key, _)| *key == next) {
                Some((key, stored)) => {
                    old.next_if(|pair| pair.key == key);
                    let [key, value] = [key, &stored[1..]].map(Bytes::copy_from_slice);
                    let written = (stored[0] == WRITTEN).then_some(Pair { key, value });
                    changes.next();
                    written
                }
                None => old.next(),
            };
            bytes += pair.as_ref().map_or(0, |pair| size_of::<Pair>() + pair.size());
            new.extend(pair);
        }
    }
}

/// The places of those `ranges` that overlap `range`.
fn overlapping(ranges: &[KeyRange], range: &KeyRange) -> Range<usize> {
    ranges.partition_point(|it| !it.end.is_above(&range.start))
        ..ranges.partition_point(|it| range.end.is_above(&it.start))
}

const NO_ROOM: &str = "cannot sort the changes in the temporary folder; set TMPDIR to one with more room";

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn the_pieces_of_a_page_cover_it_once_and_have_each_keys_last_value() {
        let key = |number: u32| Bytes::from(format!("{number:03}"));
        let range = KeyRange::new(key(100), key(200));
        let pairs =
            Vec::from_iter((100..200).step_by(2).map(|it| Pair { key: key(it), value: "old".into() }));
        let mut expected =
            BTreeMap::from_iter(pairs.iter().map(|pair| (pair.key.clone(), pair.value.clone())));
        let overlay = Overlay::new().unwrap();
        for revision in 0..400 {
            let key = key(revision * 37 % 131 + 90);
            let value = (revision % 3 > 0).then(|| Bytes::from(vec![revision as u8; 200_000]));
            overlay
                .add(Edit {
                    revision: revision.into(),
                    key: key.clone(),
                    effect: value.clone().map_or(Effect::Delete, Effect::Put),
                })
                .unwrap();
            match value {
                Some(value) if range.contains(&key) => expected.insert(key, value),
                _ => expected.remove(&key),
            };
        }

        let mut pieces = Vec::new();
        let mut rest = Some(Page { range: range.clone(), pairs });
        while let Some(page) = rest {
            let (piece, left) = overlay.apply(page).unwrap();
            assert!(piece.pairs.iter().all(|pair| piece.range.contains(&pair.key)));
            pieces.push(piece);
            rest = left;
        }
        assert!(pieces.len() > 2);
        assert!(pieces.is_sorted_by(|piece, next| piece.range.end.key() == Some(&next.range.start)));
        assert_eq!(pieces[0].range.hull(&pieces[pieces.len() - 1].range), range);
        let pairs = pieces.into_iter().flat_map(|piece| piece.pairs);
        assert!(pairs.map(|pair| (pair.key, pair.value)).eq(expected));
    }

    #[test]
    fn a_dropped_range_loses_its_old_keys_and_earlier_changes_but_not_later_ones() {
        let overlay = Overlay::new().unwrap();
        let put = || Effect::Put("new".into());
        let drop = |end: Option<&'static str>| Effect::DeleteUpTo(end.map(Bytes::from));
        for (key, effect) in [
            ("c", put()),
            ("z", put()),
            ("b", drop(Some("e"))),
            ("d", drop(Some("f"))),
            ("d", put()),
            ("x", drop(None)),
        ] {
            overlay.add(Edit { revision: 1, key: key.into(), effect }).unwrap();
        }
        let pairs = ["a", "b", "e", "f", "y"].map(|key| Pair { key: key.into(), value: "old".into() }).into();
        let (page, _) = overlay.apply(Page { range: KeyRange::ALL, pairs }).unwrap();
        assert_eq!(Vec::from_iter(page.pairs.into_iter().map(|pair| pair.key)), ["a", "d", "f"]);
        let touches = |(start, end)| overlay.touches(&KeyRange::new(start, end)).unwrap();
        assert_eq!(
            [("a", "b"), ("e", "g"), ("f", "x"), ("y", "yy")].map(touches),
            [false, true, false, true]
        );
    }

    #[test]
    fn keeps_other_users_from_the_changes() {
        let overlay = Overlay::new().unwrap();
        assert_eq!(overlay.db.path().metadata().unwrap().permissions().mode() & 0o077, 0);
    }
}
