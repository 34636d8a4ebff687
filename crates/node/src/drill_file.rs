//! The file through which a fault drill changes a node's flaws while it runs.

use std::fs;
use std::io::ErrorKind;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Deserialize;
use tokio::time::sleep;

use crate::driver::Handle;

const READ_EVERY: Duration = Duration::from_secs(1);
const MIB: u64 = 1 << 20;

/// Each field takes the place of the flag of the same name, for as long as the file has it.
#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Overrides {
    pub clock_offset_ms: Option<i32>,
    copy_mib_per_second: Option<NonZeroU32>,
}

impl Overrides {
    /// A file that is absent overrides nothing.
    pub fn read(file: &Path) -> anyhow::Result<Self> {
        match fs::read(file) {
            Ok(json) => Ok(serde_json::from_slice(&json)?),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            Err(error) => Err(error.into()),
        }
    }
}

/// Passes the limit on copies to the node. The clock's offset is looked up whenever the wall clock is read.
pub(crate) async fn follow(file: PathBuf, node: Handle, usual_bandwidth: u64) {
    loop {
        let overrides = Overrides::read(&file).unwrap_or_else(|error| {
            tracing::warn!(file = %file.display(), "ignoring the drill file: {error}");
            Overrides::default()
        });
        let limit = overrides.copy_mib_per_second.map(|mib| u64::from(mib.get()) * MIB);
        node.set_copy_bandwidth(limit.unwrap_or(usual_bandwidth)).await;
        sleep(READ_EVERY).await;
    }
}
