//! A progress bar on a terminal, and a plain line now and then anywhere else. Both show the time left.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::Mutex;

const LINE_EVERY: Duration = Duration::from_secs(5);
/// The estimate for work that stands still has no bound.
const LONGEST_ESTIMATE: Duration = Duration::from_secs(365 * 24 * 3600);

pub struct Progress {
    bar: ProgressBar,
    last_line: Mutex<Instant>,
}

impl Progress {
    pub fn new(label: &'static str, steps: u64) -> Self {
        let style = ProgressStyle::with_template(
            "{prefix:>8.bold} {bar:28.green} {percent:>3}% {elapsed:>4}, {eta} left  {wide_msg}",
        );
        let bar = ProgressBar::new(steps)
            .with_style(style.expect("a valid template"))
            .with_prefix(label)
            .with_finish(ProgressFinish::Abandon);
        Self { bar, last_line: Mutex::new(Instant::now()) }
    }

    /// For work whose size is not known beforehand. It shows no share.
    pub fn without_end(label: &'static str) -> Self {
        let progress = Self::new(label, 0);
        let style = ProgressStyle::with_template("{prefix:>8.bold} {elapsed:>4}  {wide_msg}");
        progress.bar.set_style(style.expect("a valid template"));
        progress.bar.unset_length();
        progress
    }

    /// Shows the work as done, whatever its size was thought to be.
    pub fn finish(self, message: String) {
        self.bar.set_position(self.bar.length().unwrap_or(0).max(1));
        self.bar.set_message(message);
    }

    pub fn advance(&self) {
        self.bar.inc(1);
        self.print_line_if_due();
    }

    pub fn show(&self, steps: u64, message: String) {
        self.bar.set_position(steps);
        self.bar.set_message(message);
        self.print_line_if_due();
    }

    fn print_line_if_due(&self) {
        let mut last_line = self.last_line.lock();
        if last_line.elapsed() >= LINE_EVERY {
            *last_line = Instant::now();
            self.print_line();
        }
    }

    fn print_line(&self) {
        let bar = &self.bar;
        if bar.is_hidden() {
            let share = match bar.length() {
                Some(length) => format!("{:>3}%", (100 * bar.position() / length.max(1)).min(100)),
                None => String::new(),
            };
            let line =
                format!("{:>8} {share:4} {:>4}s  {}", bar.prefix(), bar.elapsed().as_secs(), bar.message());
            let is_under_way = bar.length().is_some_and(|length| (1..length).contains(&bar.position()));
            let left = if is_under_way && bar.eta() < LONGEST_ESTIMATE {
                format!("  (about {} left)", HumanDuration(bar.eta()))
            } else {
                String::new()
            };
            // Its reader may have gone.
            _ = writeln!(io::stderr(), "{}{left}", line.trim_end());
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.print_line();
    }
}
