//! What a command does about the signals that would end it.
//!
//! They have a thread of their own, since the command's may be waiting for a pipe or a person.

use std::sync::Mutex;
use std::{fs, io, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use tokio::sync::watch;

use super::scratch;

type Stop = watch::Sender<Option<&'static str>>;

/// While the future exists, a signal only ends that, so that the command can clean up. It says which has come.
pub fn stop_signal() -> io::Result<impl Future<Output = &'static str>> {
    let mut stop = catch()?.subscribe();
    Ok(
        async move { stop.wait_for(Option::is_some).await.expect("the sender is static").expect("one has come") },
    )
}

/// For a command that takes the first signal as the word to finish. It must be polled from the start.
pub fn second_signal() -> io::Result<impl Future<Output = ()>> {
    let mut stop = catch()?.subscribe();
    Ok(async move {
        _ = stop.wait_for(Option::is_some).await;
        _ = stop.changed().await;
    })
}

/// From now on, a signal that nobody waits for removes the scratch folders before it ends the process.
pub fn catch() -> io::Result<Stop> {
    static STOP: Mutex<Option<Stop>> = Mutex::new(None);
    let mut installed = STOP.lock().expect("nothing panics with it");
    if let Some(stop) = &*installed {
        return Ok(stop.clone());
    }
    let of_terminal = [SIGHUP, SIGQUIT].into_iter().filter(|&signal| !is_ignored(signal));
    let (mut signals, stop) = (Signals::new(of_terminal.chain([SIGINT, SIGTERM]))?, Stop::default());
    let sender = installed.insert(stop.clone()).clone();
    thread::spawn(move || {
        for signal in &mut signals {
            // A closing terminal sends two, and the second must not cut the cleaning short.
            if stop.is_closed() && stop.borrow().is_none() {
                scratch::remove_all();
                _ = emulate_default_handler(signal);
            }
            stop.send_replace(Some(if signal == SIGINT { "interrupted" } else { "terminated" }));
        }
    });
    Ok(sender)
}

/// As under `nohup`.
fn is_ignored(signal: i32) -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_none_or(|mask| mask & (1 << (signal - 1)) != 0)
}
