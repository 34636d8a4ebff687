//! Connections come and go all day. Only one that is refused or talks nonsense is worth a person's
//! attention, and a flood of those must not fill the disk.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const REPEAT_AFTER: Duration = Duration::from_secs(60);
const DIFFERENT_COMPLAINTS: usize = 16;

pub fn log_failure(other: SocketAddr, error: &io::Error) {
    if error.kind() == io::ErrorKind::InvalidData && is_news(error) {
        tracing::warn!("closed the connection with {other}: {error}");
    } else {
        tracing::debug!("no connection with {other}: {error}");
    }
}

fn is_news(error: &io::Error) -> bool {
    static RECENT: Mutex<Vec<(String, Instant)>> = Mutex::new(Vec::new());
    let complaint = error.to_string().replace(char::is_numeric, "");
    let mut recent = RECENT.lock();
    recent.retain(|(_, at)| at.elapsed() < REPEAT_AFTER);
    let is_news = recent.len() < DIFFERENT_COMPLAINTS && recent.iter().all(|(made, _)| *made != complaint);
    if is_news {
        recent.push((complaint, Instant::now()));
    }
    is_news
}
