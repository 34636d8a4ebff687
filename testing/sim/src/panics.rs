//! Turns a panic into a one-line reason, so that one seed's failure does not end the others.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

thread_local! {
    static QUIET: Cell<bool> = const { Cell::new(false) };
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
    static REASON: Cell<String> = const { Cell::new(String::new()) };
}

/// Unless `quiet`, a panic is also printed as usual, with a backtrace if those are on.
pub fn catch<T>(seed: u64, quiet: bool, work: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(install_hook);
    QUIET.set(quiet);
    SEED.set(Some(seed));
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    QUIET.set(false);
    SEED.set(None);
    result.map_err(|_| REASON.take())
}

fn install_hook() {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        let place = info.location().map(ToString::to_string).unwrap_or_default();
        REASON.set(format!(
            "panic at {place}: {}",
            info.payload_as_str().unwrap_or_default().replace('\n', " ")
        ));
        if let Some(seed) = SEED.get().filter(|_| cfg!(panic = "abort")) {
            eprintln!("seed {seed} panics, and this build cannot carry on after a panic");
            usual(info);
        } else if !QUIET.get() {
            usual(info);
        }
    }));
}
