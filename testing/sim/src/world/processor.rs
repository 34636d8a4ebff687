//! How long a node's turn takes on a processor of limited speed. Without one, turns take no time.

use std::time::Duration;

use torc_protocol::Output;

use super::process::Input;

/// What each thing costs that a node takes in or sends.
#[derive(Clone, Copy, Debug)]
pub struct Processor {
    pub packet: Duration,
    /// Only the receiver pays this.
    pub message: Duration,
    pub client_request: Duration,
    /// For the keys and values in a packet.
    pub kilobyte: Duration,
}

impl Processor {
    /// A gateway shares the work among three threads.
    pub(super) fn of_gateway(self) -> Self {
        let [packet, message, client_request, kilobyte] =
            [self.packet, self.message, self.client_request, self.kilobyte].map(|cost| cost / 3);
        Self { packet, message, client_request, kilobyte }
    }

    pub(super) fn time_for_input(&self, input: &Input) -> Duration {
        match input {
            Input::Packet { packet, .. } => {
                let bytes = self.kilobyte * packet.weight() as u32 / 1000;
                self.packet + self.message * packet.kinds().count() as u32 + bytes
            }
            Input::Request { .. } => self.client_request,
            _ => Duration::ZERO,
        }
    }

    pub(super) fn time_for_output(&self, output: &Output) -> Duration {
        if matches!(output, Output::Send { .. }) { self.packet } else { Duration::ZERO }
    }
}

/// Moving averages of the shares of the time for which a node's thread runs, and waits for a core, as a real driver keeps them.
#[derive(Debug, Default)]
pub(super) struct ThreadMeter {
    read_at: Duration,
    pub running: f32,
    pub waiting: f32,
}

impl ThreadMeter {
    const MEMORY: Duration = Duration::from_millis(1500);

    /// A turn at `time` needs the processor for `work`, and `takes` so long with the waits for it.
    pub fn note_turn(&mut self, time: Duration, work: Duration, takes: Duration) {
        let kept =
            (-(time - std::mem::replace(&mut self.read_at, time)).div_duration_f32(Self::MEMORY)).exp();
        self.running = kept * self.running + work.div_duration_f32(Self::MEMORY);
        self.waiting = kept * self.waiting + takes.saturating_sub(work).div_duration_f32(Self::MEMORY);
    }
}
