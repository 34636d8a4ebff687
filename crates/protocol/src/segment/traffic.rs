//! How much work a segment has been lately.

use crate::keys::Key;

#[derive(Clone, Debug, Default)]
pub(crate) struct Traffic {
    work: u64,
}

impl Traffic {
    /// One key read is one unit of work.
    pub fn note_read(&mut self, _first: &Key, rows: usize) {
        self.work += 1 + rows as u64 / 16;
    }

    pub fn note_write(&mut self, _key: &Key) {
        self.work += 4;
    }

    pub fn take_work(&mut self) -> u64 {
        std::mem::take(&mut self.work)
    }
}
