//! Asks before a command does what cannot be undone.

use std::io;

use anyhow::{Result, ensure};

/// Fails unless `word` is typed, or `--yes` has confirmed it already.
pub fn confirm(word: &str, already_confirmed: bool) -> Result<()> {
    if already_confirmed {
        return Ok(());
    }
    println!("To go ahead, type \"{word}\":");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == word, "not confirmed; nothing was changed");
    Ok(())
}
