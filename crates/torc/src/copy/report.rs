//! What a command has done to the keys of a ring, or in a dry run what it would do.

use std::fmt;

use bytes::Bytes;
use strum::{EnumCount, IntoEnumIterator};

use super::changes::{Change, Kind};
use super::count_keys;
use super::selection::quote;

const EXAMPLES: usize = 3;

#[derive(Default)]
struct Keys {
    count: u64,
    /// The first few in key order.
    examples: Vec<Bytes>,
}

#[derive(Default)]
pub struct Report {
    pub is_dry_run: bool,
    /// Whether each key that differs is printed as it is found.
    lists_keys: bool,
    by_kind: [Keys; Kind::COUNT],
}

impl Report {
    pub fn of_writes() -> Self {
        Self::default()
    }

    pub fn of_dry_run(lists_keys: bool) -> Self {
        Self { is_dry_run: true, lists_keys, ..Self::default() }
    }

    pub fn add(&mut self, changes: &[Change]) {
        for Change { kind, key, .. } in changes {
            let Keys { count, examples } = &mut self.by_kind[*kind as usize];
            *count += 1;
            let place = examples.partition_point(|example| example < key);
            if place < EXAMPLES {
                // A copy, since the key would keep the whole of its page in memory.
                examples.insert(place, Bytes::copy_from_slice(key));
                examples.truncate(EXAMPLES);
            }
            if self.lists_keys && *kind != Kind::Same {
                println!("{} {}", words(*kind).name, quote(key));
            }
        }
    }

    pub fn count(&self, kind: Kind) -> u64 {
        self.by_kind[kind as usize].count
    }

    /// Prints the report, and fails if a key has had to be left as it was.
    pub fn conclude(&self) -> anyhow::Result<()> {
        print!("{self}");
        anyhow::ensure!(
            self.count(Kind::Busy) == 0,
            "some keys were left; stop their writers, and run it again"
        );
        Ok(())
    }

    /// How many keys are written.
    pub fn writes(&self) -> u64 {
        self.count(Kind::Add) + self.count(Kind::Replace) + self.count(Kind::Delete)
    }

    /// How many keys have been dealt with.
    pub fn steps(&self) -> u64 {
        self.by_kind.iter().map(|keys| keys.count).sum()
    }

    /// For a progress bar.
    pub fn brief(&self) -> String {
        count_keys(self.steps())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if self.steps() == 0 {
            return writeln!(out, "There are no such keys.");
        }
        for kind in Kind::iter() {
            let Keys { count, examples } = &self.by_kind[kind as usize];
            if *count == 0 {
                continue;
            }
            let Words { name, done, which } = words(kind);
            if self.is_dry_run {
                write!(out, "Would {name} {}{which}", count_keys(*count))?;
            } else {
                write!(out, "{done} {}{which}", count_keys(*count))?;
            }
            if matches!(kind, Kind::Keep | Kind::Busy) || (self.is_dry_run && kind != Kind::Same) {
                let more = if *count > examples.len() as u64 { " and so on" } else { "" };
                write!(out, ": {}{more}", Vec::from_iter(examples.iter().map(|key| quote(key))).join(", "))?;
            }
            writeln!(out, ".")?;
        }
        Ok(())
    }
}

struct Words {
    name: &'static str,
    done: &'static str,
    which: &'static str,
}

fn words(kind: Kind) -> Words {
    match kind {
        Kind::Add => Words { name: "add", done: "Added", which: "" },
        Kind::Replace => Words { name: "overwrite", done: "Overwrote", which: "" },
        Kind::Delete => Words { name: "delete", done: "Deleted", which: "" },
        Kind::Same => Words { name: "skip", done: "Skipped", which: " with the right value already" },
        Kind::Keep => Words { name: "keep", done: "Kept", which: " with other values in the ring" },
        Kind::Busy => Words { name: "leave", done: "Left", which: " that clients keep writing" },
    }
}
