//! A committed bulk file as one change to a store, and the rows that it stands for.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::bulk_file::BulkFile;
use super::keys::KeyRange;
use super::time::Timestamp;
use super::timeline_key::{bucket_of, run_of, timeline_key};

#[derive(Clone, Debug)]
pub struct Ingestion {
    pub file: BulkFile,
    pub commit: BulkCommit,
}

/// What turns a file's entries into versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BulkCommit {
    /// The file's other keys are left out.
    pub range: KeyRange,
    pub at: Timestamp,
    /// What a record begins with if its value is plain, and if it is packed.
    pub heads: [Vec<u8>; 2],
}

impl Ingestion {
    /// What a log has to keep besides the file.
    pub fn encode_commit(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.commit).expect("it is plain data")
    }

    pub fn decode(commit: &[u8], file: Bytes) -> Option<Self> {
        Some(Self { file: file.try_into().ok()?, commit: postcard::from_bytes(commit).ok()? })
    }

    /// Its rows of `Current`, in order. They lie in its range.
    pub fn visit_versions(&self, mut visit: impl FnMut(&[u8], &[u8])) {
        let mut record = Vec::new();
        self.file.visit_rows(&self.commit.range, |entry, value| {
            record.clone_from(&self.commit.heads[usize::from(entry.is_packed)]);
            record.extend_from_slice(value);
            visit(entry.key, &record);
        });
    }

    /// Its rows of `ChangeIndex`, in order.
    pub fn visit_changes(&self, mut visit: impl FnMut(&[u8], &[u8])) {
        self.file
            .visit_index(&self.commit.range, |entry| visit(&timeline_key(entry.key, self.commit.at), &[]));
    }

    /// Where those begin and end.
    pub fn span_of_changes(&self) -> (Vec<u8>, Vec<u8>) {
        run_of(&self.commit.range, bucket_of(self.commit.at))
    }
}
