//! A thread for each donor's machine. It stops the node for the machine's stalls, and between them passes on the datagrams of
//! ideal reads, which thus meet the same stalls.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::NoiseSwitch;
use super::delay::hurry_this_thread;
use super::floor::{self, DATAGRAM_BYTES};
use super::network::socket_at;
use crate::Node;

/// How soon a host notices that the noise has been turned on.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// By the node's number.
pub type Hosts = Arc<Mutex<BTreeMap<u16, Host>>>;

#[derive(Clone)]
pub struct Host {
    pub site: usize,
    pub address: SocketAddr,
    /// The descriptor keeps signals from reaching a stranger that has inherited the number.
    process: Arc<Mutex<Option<(Pid, OwnedFd)>>>,
}

impl Host {
    pub fn start(node: &Node, noise: NoiseSwitch) -> Result<Self> {
        let (socket, number) = (socket_at(node, floor::PORT)?, node.number.into());
        socket.set_nonblocking(true)?;
        let host = Self { site: node.site, address: socket.local_addr()?, process: Arc::default() };
        let own = host.clone();
        thread::Builder::new().name(node.to_string()).spawn(move || own.work(&socket, number, &noise))?;
        Ok(host)
    }

    /// Without a process, the host does not answer. The earlier one is never left stopped.
    pub fn run(&self, pid: Option<nix::unistd::Pid>) -> Result<()> {
        let pid = pid.and_then(|pid| Pid::from_raw(pid.as_raw()));
        let mut process = self.process.lock();
        if process.as_ref().map(|(pid, _)| *pid) != pid {
            send(process.take().as_ref(), Signal::CONT);
            let open = |pid| pidfd_open(pid, PidfdFlags::empty()).map(|descriptor| (pid, descriptor));
            *process = pid.map(open).transpose().context("cannot hold on to a node's process")?;
        }
        Ok(())
    }

    pub fn is_up(&self) -> bool {
        self.process.lock().is_some()
    }

    fn work(&self, socket: &UdpSocket, number: usize, switch: &NoiseSwitch) -> ! {
        hurry_this_thread();
        let (mut stalls, mut datagram) = (None, [0; DATAGRAM_BYTES]);
        loop {
            while let Ok(length) = socket.recv(&mut datagram) {
                if self.is_up() {
                    floor::pass_on(socket, &datagram[..length]);
                }
            }
            let mut wait = LONGEST_WAIT;
            if let Some((noise, began)) = switch.current() {
                let (stalls, now) = (stalls.get_or_insert_with(|| noise.stalls(number)), began.elapsed());
                stalls.forget_until(now);
                let stall = stalls.first_to_end_after(now);
                if stall.start <= now {
                    self.stall_until(began + stall.end);
                    continue;
                }
                wait = wait.min(stall.start - now);
            }
            _ = poll(&mut [PollFd::new(socket, PollFlags::IN)], wait.try_into().ok().as_ref());
        }
    }

    fn stall_until(&self, end: Instant) {
        send(self.process.lock().as_ref(), Signal::STOP);
        thread::sleep(end - Instant::now());
        send(self.process.lock().as_ref(), Signal::CONT);
    }
}

fn send(process: Option<&(Pid, OwnedFd)>, signal: Signal) {
    if let Some((_, descriptor)) = process {
        // It may have ended.
        _ = pidfd_send_signal(descriptor, signal);
    }
}
