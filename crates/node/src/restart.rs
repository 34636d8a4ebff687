//! Replaces the process with a new run of the same command. To the ring that is a kill and an immediate start, and it
//! needs no service manager.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::OnceLock;

use crate::signals;

/// Set for the new process, to the text of the settings' file if there is one.
const VARIABLE: &str = "TORC_RESTARTED_WITH";

static SETTINGS: OnceLock<String> = OnceLock::new();

/// A restart goes on with these settings, whatever becomes of their file.
pub fn keep_settings(text: &str) {
    _ = SETTINGS.set(text.into());
}

/// What the process that this one has replaced gave to [`keep_settings`].
pub fn kept_settings() -> Option<String> {
    env::var(VARIABLE).ok()
}

pub(crate) fn has_restarted() -> bool {
    kept_settings().is_some()
}

/// Returns only if it fails.
pub(crate) fn in_place() {
    tracing::warn!("starting again");
    let mut arguments = env::args_os();
    // The program's file may have been replaced by an upgrade, which is to take effect only when the operator says.
    let program = env::current_exe().ok().filter(|file| file.exists()).unwrap_or("/proc/self/exe".into());
    let mut command = Command::new(program);
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    command.env(VARIABLE, SETTINGS.get().map_or("", String::as_str));
    signals::pass_on();
    let error = command.exec();
    tracing::error!("cannot start again: {error}");
}
