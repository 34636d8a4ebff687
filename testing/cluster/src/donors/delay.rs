//! Holds the packets from one site to another for a fixed time, and through the holds of donors' links at either end. Not
//! every kernel has netem, so threads do it.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;
use std::num::NonZero;
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::network::donor_at;
use super::noise::{Holds, NoiseSwitch};
use crate::tools::run;

/// While packets wait, a thread looks only this often. Waking for each of them would cost more than moving them.
const TICK: Duration = Duration::from_micros(500);
const CORES_PER_THREAD: usize = 8;
const QUEUE_PACKETS: u32 = 20_000;
/// So that a flood of arrivals does not keep back what is due.
const READS_PER_TICK: usize = 512;

#[derive(Clone, Copy)]
pub struct Path {
    pub from: usize,
    pub to: usize,
    pub delay: Duration,
}

impl Path {
    pub fn device(self) -> String {
        format!("delay{}{}", self.from, self.to)
    }
}

/// Creates the path's device, which hands every packet back after the delay. Each flow keeps to one thread.
pub fn start(path: Path, noise: &NoiseSwitch) -> io::Result<()> {
    let builder =
        DeviceBuilder::new().name(path.device()).mtu(1500).multi_queue(true).tx_queue_len(QUEUE_PACKETS);
    let mut queues = vec![builder.build_sync()?];
    for _ in 1..thread::available_parallelism().map_or(1, NonZero::get).div_ceil(CORES_PER_THREAD) {
        queues.push(queues[0].try_clone()?);
    }
    for queue in queues {
        queue.set_nonblocking(true)?;
        let holds = Holds::new(noise.clone());
        thread::Builder::new().name(path.device()).spawn(move || hold_packets(&queue, path.delay, holds))?;
    }
    Ok(())
}

/// A wire is never short of processor time, so it goes before the nodes. A nice value would count only within the session.
/// If this is refused, the probe shows what that costs.
pub fn hurry_this_thread() {
    _ = run(&format!("chrt --fifo --pid 1 {}", rustix::thread::gettid().as_raw_nonzero()));
}

/// The source and the destination in an IPv4 header.
fn ends_of(packet: &[u8]) -> [Ipv4Addr; 2] {
    [12, 16].map(|at| Ipv4Addr::new(packet[at], packet[at + 1], packet[at + 2], packet[at + 3]))
}

fn hold_packets(queue: &SyncDevice, delay: Duration, mut holds: Holds) -> ! {
    hurry_this_thread();
    // On average a packet waits half a tick to be read, and half a tick to be written.
    let hold = delay.saturating_sub(TICK);
    let (mut held, mut serial) = (BTreeMap::new(), 0u64);
    let mut buffer = [0; 2048];
    loop {
        let mut reads = 0;
        while reads < READS_PER_TICK
            && let Ok(length) = queue.recv(&mut buffer)
        {
            let (now, [sender, receiver]) = (Instant::now(), ends_of(&buffer).map(donor_at));
            let sent = holds.postpone(sender, now, now);
            held.insert((holds.postpone(receiver, sent + hold, now), serial), buffer[..length].to_vec());
            (reads, serial) = (reads + 1, serial + 1);
        }
        let now = Instant::now();
        while let Some(packet) = held.first_entry().filter(|first| first.key().0 <= now) {
            // The probe notices losses.
            _ = queue.send(&packet.remove());
        }
        if held.is_empty() {
            _ = poll(&mut [PollFd::new(queue, PollFlags::IN)], None);
        } else if reads < READS_PER_TICK {
            thread::sleep(TICK);
        }
    }
}
