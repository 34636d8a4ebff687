//! Lists as many of a closed lease's rows as one transaction is to delete.

use torc_protocol::api::{
    Detail, Entry, LEASE_EXCESS_BYTES, LEASE_FREE_BYTES, LEASE_KEYS, LeaseId, Page, Read, Refusal,
};
use torc_protocol::keys::{KeyRange, successor};
use torc_protocol::reserved::ATTACHMENTS;

use crate::call::Call;
use crate::host::Host;

/// A quarter of what a commit may carry, since it reads and writes both a key and its row in the list.
const BYTES_OF_ALL: usize = 6 << 20;
/// If the keys cannot all go together anyway, they go in transactions that are over quickly.
const BYTES_OF_PART: usize = 1 << 20;
/// What a row weighs in a commit besides its key.
const ROW_BYTES: usize = 24;
/// The first page tells how long the keys are, and so how many more to ask for.
const FIRST_PAGE: usize = 256;
const LONGEST_PAGE: usize = 2500;

// Every lease that its puts have admitted must fit.
const _: () = {
    let free_row = ATTACHMENTS.len() + size_of::<LeaseId>() + LEASE_FREE_BYTES + ROW_BYTES;
    assert!(LEASE_KEYS * free_row + LEASE_EXCESS_BYTES <= BYTES_OF_ALL);
};

#[derive(Clone, Copy)]
pub(crate) struct Batch {
    rows: usize,
    bytes: usize,
}

impl Batch {
    /// The most that go in one transaction.
    pub fn whole(rows: usize) -> Self {
        Self { rows, bytes: BYTES_OF_ALL }
    }

    pub fn part(rows: usize) -> Self {
        Self { rows, bytes: BYTES_OF_PART }
    }

    /// What is left of it for other rows, if this one fits.
    pub fn after(self, row: &Entry) -> Option<Self> {
        Some(Self { rows: self.rows.checked_sub(1)?, bytes: self.bytes.checked_sub(weight(row))? })
    }

    /// Gives all the rows in `range` if they fit, and otherwise a part, which has at least one.
    pub async fn list(self, call: &Call<'_, impl Host>, mut range: KeyRange) -> Result<Page, Refusal> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        let mut wanted = FIRST_PAGE;
        while entries.len() < self.rows && bytes <= self.bytes {
            let limit = Some(wanted.min(self.rows - entries.len()));
            let (page, _) =
                call.read(Read { limit, detail: Detail::Keys, ..Read::of(range.clone()) }).await?;
            bytes += page.entries.iter().map(weight).sum::<usize>();
            entries.extend(page.entries);
            match entries.last() {
                Some(last) if page.more => range.start = successor(&last.key),
                _ if bytes <= self.bytes => return Ok(Page { entries, ..Page::default() }),
                _ => break,
            }
            wanted = (self.bytes.saturating_sub(bytes) / (bytes / entries.len()) + 1).min(LONGEST_PAGE);
        }
        let mut bytes = 0;
        entries.retain(|entry| {
            bytes += weight(entry);
            bytes <= BYTES_OF_PART
        });
        Ok(Page { entries, more: true, ..Page::default() })
    }
}

fn weight(entry: &Entry) -> usize {
    entry.key.len() + ROW_BYTES
}
