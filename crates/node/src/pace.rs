//! Lets a busy node's input gather for a moment, so that each turn carries more.
//!
//! A packet costs far more than a message inside it, and so does a wake-up. A node that reacts to
//! every packet at once spends most of its time on those, and makes its peers do the same. A node
//! with little to do is never held up.

use std::ops::Range;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Builder;

/// Over these shares of a core, the time from one wake-up to the next grows to `LONGEST_PERIOD`.
const BUSY: Range<f64> = 0.08..0.48;
const LONGEST_PERIOD: Duration = Duration::from_millis(5);
const MEASURED_OVER: Duration = Duration::from_millis(200);

struct Pace {
    woke: Instant,
    period: Duration,
    measuring_since: Instant,
    worked: Duration,
}

/// Sleeps when the runtime has run out of work, instead of waiting on the sockets, so that no
/// sender has to wake it.
pub fn install(runtime: &mut Builder) -> &mut Builder {
    let now = Instant::now();
    let pace = Pace { woke: now, period: Duration::ZERO, measuring_since: now, worked: Duration::ZERO };
    let pace = std::sync::Arc::new(Mutex::new(pace));
    let on_waking = pace.clone();
    runtime
        .on_thread_park(move || std::thread::sleep(pace.lock().rest(Instant::now())))
        .on_thread_unpark(move || on_waking.lock().woke = Instant::now())
}

impl Pace {
    fn rest(&mut self, now: Instant) -> Duration {
        self.worked += now - self.woke;
        if now - self.measuring_since >= MEASURED_OVER {
            let busy = self.worked.div_duration_f64(now - self.measuring_since);
            self.period =
                LONGEST_PERIOD.mul_f64(((busy - BUSY.start) / (BUSY.end - BUSY.start)).clamp(0.0, 1.0));
            (self.measuring_since, self.worked) = (now, Duration::ZERO);
        }
        self.period.saturating_sub(now - self.woke)
    }
}
