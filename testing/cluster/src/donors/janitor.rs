//! A process that outlives this one, to remove what no namespace holds: the nodes' folder and their control groups.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// Its input ends when this program does, however it does. The nodes may take a moment longer to die.
const SCRIPT: &str = r#"
trap '' HUP INT TERM
read -r _
folder=$1; shift
for attempt in $(seq 300); do
    busy=
    for prefix; do for group in "$prefix"*; do [ ! -d "$group" ] || rmdir "$group" || busy=1; done; done
    [ "$busy" ] || break
    sleep 0.2
done
umount --lazy "$folder"/*/
rm -rf "$folder"
"#;

pub struct Janitor(Child);

impl Janitor {
    /// The paths of the control groups begin with one of `prefixes`.
    pub fn hire(folder: &Path, prefixes: &[PathBuf]) -> Result<Self> {
        let mut shell = Command::new("sh");
        shell.args(["-c", SCRIPT, "janitor"]).arg(folder).args(prefixes).process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        shell.spawn().map(Self).context("cannot run sh")
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        // This closes its input first.
        _ = self.0.wait();
    }
}
