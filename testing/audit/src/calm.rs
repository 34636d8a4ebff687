//! The first seconds of a run, in which the ring is left alone, for the promises that speak of a healthy one.
//!
//! All nodes share one disk with whatever else the machine runs. If that stalls, the whole ring has an outage, after which
//! every lease rightly gets its time again. So the audit syncs a file of its own, and counts only the time between stalls.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use crate::load::Recorder;
use crate::record::{Micros, Period, SECOND};

const LENGTH: Micros = 15 * SECOND;
/// If stalls leave no stretch this long, in which short leases come due, the calm goes on for up to three times its length.
const UNBROKEN: Micros = 7 * SECOND;
const PAUSE: Duration = Duration::from_millis(50);
/// The promises assume that no sync takes longer.
const LONGEST_SYNC: Micros = SECOND / 2;

/// Returns when the calm is over, and has put it into the record.
pub async fn observe(recorder: &Arc<Recorder>, folder: &Path) -> Result<()> {
    let (recorder, file) = (recorder.clone(), File::create(folder.join("probe"))?);
    let probe = move || {
        let mut calm = Period { began: 0, ended: 0 };
        let mut longest = 0;
        while calm.ended < LENGTH || longest < UNBROKEN && calm.ended < 3 * LENGTH {
            sleep(PAUSE);
            file.write_all_at(&calm.ended.to_ne_bytes(), 0)?;
            file.sync_data()?;
            let now = recorder.now();
            if now - calm.ended > LONGEST_SYNC + PAUSE.as_micros() as Micros {
                recorder.note(format_args!("the machine has stalled for {} ms", (now - calm.ended) / 1000));
                recorder.record().calms.push(calm);
                calm.began = now;
            }
            calm.ended = now;
            longest = longest.max(now - calm.began);
        }
        recorder.record().calms.push(calm);
        Ok(())
    };
    tokio::task::spawn_blocking(probe).await?
}
