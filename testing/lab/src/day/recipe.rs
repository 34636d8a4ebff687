//! What a ring is loaded with, and the folder that keeps a loaded one.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use torc_workload::{Day, Listing, Shape, Site};

use super::Args;
use super::fleet::REPLICAS;

const DATA_SET: &str = "site";
/// Every ring has the past that the bots purge, so that one load serves their day too.
const USUAL_PAST_BYTES: u32 = 128;
/// Segments that split in half at their limit end up about this full.
const SEGMENT_FILL: f64 = 0.7;
const REAL_REVISIONS: u32 = 62;
/// Of all articles together, unless more are asked for.
const MOST_REVISIONS: u32 = 6_200_000;
const RECIPE_FILE: &str = "ring.json";

/// Two runs can begin with the same ring if this is the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    pub nodes: u16,
    pub seed: u64,
    pub articles: u32,
    pub article_bytes: u32,
    /// Rings that were kept before there was a choice have one.
    #[serde(default = "one")]
    pub revisions: u32,
    pub edit_keys: u32,
    pub layout: String,
    pub past_bytes: u32,
    pub segment_kib: Option<u64>,
    pub tls: bool,
}

fn one() -> u32 {
    1
}

impl Recipe {
    /// Also returns a key at the end of recent changes.
    pub fn of(args: &Args) -> Result<(Self, Vec<u8>)> {
        let ring = &args.ring;
        let kept = ring.keep.as_deref().map(Self::kept_in).transpose()?.flatten();
        let seed =
            ring.seed.or(kept.as_ref().map(|kept| kept.seed)).unwrap_or_else(|| rand::random::<u32>().into());
        // An old ring gets its bulk from the past of recent changes.
        let usual = if args.day == Day::OldRing {
            1
        } else {
            (MOST_REVISIONS / ring.articles).clamp(1, REAL_REVISIONS)
        };
        let revisions = ring.revisions.or(kept.as_ref().map(|kept| kept.revisions)).unwrap_or(usual);
        // Its size is all that matters here, and that hardly depends on the seed.
        let site = Site::new(
            format!("{DATA_SET}/"),
            0,
            Shape {
                layout: ring.layout,
                article_bytes: ring.article_bytes,
                revisions,
                ..Shape::plain(ring.articles)
            },
        );
        let bytes = site
            .first_records()
            .map(|record| site.key(record).len() + site.value_bytes(record))
            .sum::<usize>() as f64;

        let segments = f64::from(ring.segments_per_node) * f64::from(ring.nodes) / REPLICAS as f64;
        let mut segment_bytes = bytes / segments;
        let mut past_bytes = USUAL_PAST_BYTES;
        if args.day == Day::OldRing {
            segment_bytes = segment_bytes.min(2.0 * bytes / f64::from(ring.old_segments));
            past_bytes = past_bytes
                .max((segment_bytes * f64::from(ring.old_segments) / f64::from(ring.articles)) as u32);
        }
        let recipe = Self {
            nodes: ring.nodes,
            seed,
            articles: ring.articles,
            article_bytes: ring.article_bytes,
            revisions,
            edit_keys: ring.edit_keys,
            layout: ring.layout.to_possible_value().expect("none is hidden").get_name().to_owned(),
            past_bytes,
            segment_kib: segment_bytes
                .is_finite()
                .then(|| (segment_bytes / SEGMENT_FILL / 1024.0).ceil() as u64),
            tls: !ring.no_tls,
        };
        if let Some(kept) = kept {
            ensure!(
                kept == recipe,
                "--keep holds another ring:\n  it has    {kept:?}\n  and not   {recipe:?}"
            );
        }
        Ok((recipe, site.key_at(Listing::Recent, Listing::END - 1)))
    }

    /// The flags that name this data to `torc bench`.
    pub fn data_flags(&self) -> Vec<String> {
        let Self { seed, articles, article_bytes, revisions, edit_keys, layout, past_bytes, .. } = self;
        super::words(&format!(
            "--data-set={DATA_SET} --seed={seed} --articles={articles} --article-bytes={article_bytes} \
             --edit-keys={edit_keys} --layout={layout} --past-bytes={past_bytes} --revisions={revisions}"
        ))
    }

    /// The flags with which `torc bench` loads it.
    pub fn load_flags(&self) -> Vec<String> {
        let plan = self.segment_kib.map(|kib| format!("--plan-kib={}", (kib as f64 * SEGMENT_FILL).ceil()));
        let how = if self.revisions == 1 { Some("--load-by-puts".to_owned()) } else { plan };
        self.data_flags().into_iter().chain(how).collect()
    }

    /// `None` if the folder is still to be filled.
    pub fn kept_in(folder: &Path) -> Result<Option<Self>> {
        let file = folder.join(RECIPE_FILE);
        if !file.exists() {
            super::create_empty(folder).context("--keep must name a kept ring, or a new or empty folder")?;
            return Ok(None);
        }
        serde_json::from_slice(&fs::read(&file)?)
            .map(Some)
            .with_context(|| format!("cannot read {}", file.display()))
    }

    /// The recipe comes last, so that half a copy is never taken for a ring.
    pub fn keep(&self, ring: &Path, folder: &Path) -> Result<()> {
        copy_ring(ring, folder)?;
        Ok(fs::write(folder.join(RECIPE_FILE), serde_json::to_vec_pretty(self)?)?)
    }
}

/// Copies the disks and the certificates.
pub fn copy_ring(from: &Path, to: &Path) -> Result<()> {
    let output = Command::new("cp")
        .args(["-a", "--reflink=auto", "--sparse=always", "-t"])
        .arg(to)
        .arg("--")
        .args(parts_in(from)?)
        .output()?;
    ensure!(
        output.status.success(),
        "cannot copy the ring: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    // Or the machine would write the copy out in the middle of the day.
    parts_in(to)?
        .iter()
        .try_for_each(|part| File::open(part)?.sync_all())
        .context("cannot write the copy out")
}

fn parts_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let is_part = |path: &PathBuf| {
        path.ends_with("torc-authority")
            || path
                .extension()
                .is_some_and(|end| ["img", "invitation", "crt", "key"].iter().any(|part| end == *part))
    };
    Ok(fs::read_dir(folder)?.flatten().map(|entry| entry.path()).filter(is_part).collect())
}
