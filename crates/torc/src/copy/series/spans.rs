//! The spans of time that a folder can be restored to, and the check of all its files.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use torc_bench::Progress;

use super::folder::{Changes, Folder, Full};
use crate::copy::archive::{ClockReading, LATEST_MICROS};

/// Goes by the names and the first records of the files.
pub fn describe(folder: &Folder) -> String {
    let spans = spans(folder, |_| true, |_, _| true);
    format!("Unless --check finds damage, the folder can be restored to any moment{spans}")
}

/// Reads every file that some moment needs, and says what can be restored. It fails if one of them is damaged.
pub fn check_folder(path: &Path) -> Result<()> {
    let folder = Folder::list(path)?;
    let mut damage = Vec::from_iter(folder.unreadable.iter().map(|full| full.complaint.clone()));
    let mut damaged_changes = Vec::new();
    let progress = Progress::without_end("files");
    let is_whole = |outcome: Result<()>, damage: &mut Vec<String>| {
        progress.advance();
        outcome.map_err(|error| damage.push(format!("{error:#}"))).is_ok()
    };
    let spans = spans(
        &folder,
        |full| is_whole(full.check(&|| Ok(())), &mut damage),
        |file, full| is_whole(file.read(full, Some(&mut |_| Ok(()))).map(drop), &mut damaged_changes),
    );
    progress.finish(String::new());
    damage.extend(damaged_changes);
    ensure!(
        damage.is_empty(),
        "the folder is not whole:\n  {}\nIt can still be restored to any moment{spans}",
        damage.join("\n  ")
    );
    println!("The folder can be restored to any moment{spans}");
    Ok(())
}

/// One line for each span. Like a restore, it begins each moment with the last full backup before it.
fn spans(
    folder: &Folder,
    mut is_full_whole: impl FnMut(&Full) -> bool,
    mut are_changes_whole: impl FnMut(&Changes, &Full) -> bool,
) -> String {
    // The full backups with which a span begins and ends, and its last revision.
    let mut spans: Vec<(&Full, &Full, i64)> = Vec::new();
    for (place, full) in folder.fulls.iter().enumerate() {
        if !is_full_whole(full) {
            continue;
        }
        let limit =
            folder.fulls.get(place + 1).map_or(i64::MAX, |next| next.origin.revision.saturating_sub(1));
        let chain = folder.chain_from(full.origin.revision).into_iter();
        let whole = chain.take_while(|file| file.after < limit && are_changes_whole(file, full));
        let reach = whole.last().map_or(full.origin.revision, |file| file.until).min(limit);
        match spans.last_mut() {
            Some((_, base, last)) if last.saturating_add(1) >= full.origin.revision => {
                (*base, *last) = (full, reach)
            }
            _ => spans.push((full, full, reach)),
        }
    }
    let line = |(first_base, base, last): (&Full, &Full, i64)| {
        let first = first_base.origin.revision;
        let [from, to] = [time_of(first, first_base, folder), time_of(last, base, folder)];
        format!("\n  from {from} to {to}, which are the revisions {first} to {last}")
    };
    if spans.is_empty() {
        return " of which it has whole files, and there is none.".to_owned();
    }
    String::from_iter(spans.into_iter().map(line)) + "."
}

/// Goes by the nearest reading in a file that reaches `revision`, or else by the full backup's own time.
pub fn time_of(revision: i64, full: &Full, folder: &Folder) -> String {
    let near = folder.changes.iter().filter(|file| (file.after..=file.until).contains(&revision));
    let readings = Vec::from_iter(near.flat_map(|file| file.read(full, None)).flat_map(|it| it.readings));
    let taken = ClockReading {
        revision: full.origin.revision,
        unix_micros: full.origin.unix_seconds as i64 * 1_000_000,
    };
    let nearest = readings.iter().min_by_key(|reading| reading.revision.abs_diff(revision)).unwrap_or(&taken);
    format_time(nearest.unix_micros.saturating_add(revision.saturating_sub(nearest.revision)))
}

pub fn format_time(unix_micros: i64) -> String {
    humantime::format_rfc3339_seconds(
        UNIX_EPOCH + Duration::from_micros(unix_micros.clamp(0, LATEST_MICROS) as u64),
    )
    .to_string()
}
