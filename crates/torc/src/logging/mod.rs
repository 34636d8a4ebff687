//! A node's log, on standard error. Each line is an event with fields, for people or for machines.

mod queue;

use std::io;

use tracing::Level;

pub use queue::Queue;

#[derive(clap::Args)]
#[group(id = "logging")]
pub struct Flags {
    // JSON gains a log that a program can read. It is off because people read the text more easily. Turn it
    // on for a collector of logs. The gain was not measured, and it has no journal entry.
    /// Log lines for people, or one JSON object a line
    #[arg(long, value_name = "FORMAT", default_value = "text", help_heading = "Logging")]
    log_format: Format,
    /// error, warn, info or debug. At info a healthy node speaks only as it starts and stops
    #[arg(long, value_name = "LEVEL", default_value = "info", help_heading = "Logging")]
    log_level: Level,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Flags {
    /// The queue should be flushed before the process ends.
    pub fn start(&self) -> io::Result<Queue> {
        let queue = Queue::start(io::stderr())?;
        let log = tracing_subscriber::fmt().with_writer(queue.clone()).with_max_level(self.log_level);
        let log = log.with_target(false).log_internal_errors(false);
        match self.log_format {
            Format::Text => log.init(),
            Format::Json => log.json().flatten_event(true).init(),
        }
        Ok(queue)
    }
}
