//! Finds the commit that `torc --version` names.

use std::env;
use std::process::Command;

/// `git archive` fills this in.
const ARCHIVED: &str = "$Format:%H$";
const DIGITS: usize = 12;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // Otherwise every commit would have the tests compiled again.
    let origin = if env::var("PROFILE").is_ok_and(|profile| profile == "debug") {
        "development build".to_owned()
    } else {
        commit().map_or("unknown commit".to_owned(), |commit| format!("commit {commit}"))
    };
    println!("cargo::rustc-env=TORC_ORIGIN={origin}");
}

fn commit() -> Option<String> {
    if !ARCHIVED.starts_with('$') {
        return Some(ARCHIVED[..DIGITS].to_owned());
    }
    // A copy of the sources may lie within some other repository.
    git(&["rev-parse", "--show-prefix"]).filter(|prefix| prefix == "crates/torc/")?;
    let head = git(&["rev-parse", "--git-path", "logs/HEAD"])?;
    let sources = git(&["ls-files", "../*/src/*", "../../Cargo.*"])?;
    sources.lines().chain([&*head]).for_each(|file| println!("cargo::rerun-if-changed={file}"));
    git(&["describe", "--always", "--dirty", "--exclude=*", &format!("--abbrev={DIGITS}")])
}

fn git(words: &[&str]) -> Option<String> {
    let output = Command::new("git").args(words).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().to_owned())
}
