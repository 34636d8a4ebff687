//! Checks the bench itself, by timing datagrams between the sites on links without a cap. A delay that falls behind acts like
//! a thin link between the sites, and the ring would get the blame.

use std::fs::{self, File};
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use serde::Serialize;

use super::delay::{Path, hurry_this_thread};
use super::usage::link_counters;

const INTERVAL: Duration = Duration::from_millis(20);
/// Enough flows to meet each of a path's threads.
const SENDERS: usize = 16;
pub const PORT: u16 = 9;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct DelayCheck {
    pub probes: u64,
    /// By how much a trip between sites differed from its intended time, either way.
    pub error_p50_ms: f64,
    pub error_p99_ms: f64,
    pub error_most_ms: f64,
    /// Of anybody's packets, those that the delays or the kernel had no room for.
    pub dropped: u64,
}

pub struct Probe {
    errors_us: Arc<Mutex<Histogram<u64>>>,
    paths: Vec<Path>,
    dropped_before: Mutex<u64>,
}

impl Probe {
    /// Takes the namespace and the address of a host at each site.
    pub fn start(ends: Vec<(String, Ipv4Addr)>, paths: Vec<Path>) -> Result<Self> {
        let (origin, errors_us) = (Instant::now(), Arc::new(Mutex::new(Histogram::new(2)?)));
        let mut senders = Vec::new();
        for (namespace, address) in &ends {
            let mut sockets = bind_in(namespace, *address, &[[PORT].as_slice(), &[0; SENDERS]].concat())?;
            let (receiver, errors_us) = (sockets.remove(0), errors_us.clone());
            senders.push(sockets);
            thread::spawn(move || {
                hurry_this_thread();
                let mut due_us = [0; 16];
                while receiver.recv(&mut due_us).is_ok() {
                    *errors_us.lock() +=
                        origin.elapsed().as_micros().abs_diff(u128::from_ne_bytes(due_us)) as u64;
                }
            });
        }
        let routes = Vec::from_iter(paths.iter().copied().filter(|path| !path.delay.is_zero()));
        thread::spawn(move || {
            hurry_this_thread();
            for sender in (0..SENDERS).cycle() {
                for Path { from, to, delay } in &routes {
                    let due_us = (origin.elapsed() + *delay).as_micros().to_ne_bytes();
                    _ = senders[*from][sender].send_to(&due_us, (ends[*to].1, PORT));
                }
                thread::sleep(INTERVAL);
            }
        });
        Ok(Self { errors_us, paths, dropped_before: Mutex::new(0) })
    }

    pub fn take(&self) -> Result<DelayCheck> {
        let links = fs::read_to_string("/proc/self/net/dev")?;
        let mut dropped = 0;
        for path in &self.paths {
            let counters = link_counters(&links, &path.device())?;
            dropped += counters[3] + counters[11];
        }
        let mut errors = self.errors_us.lock();
        let [error_p50_ms, error_p99_ms, error_most_ms] =
            [0.5, 0.99, 1.0].map(|quantile| errors.value_at_quantile(quantile) as f64 / 1e3);
        let probes = errors.len();
        errors.reset();
        let dropped = dropped - std::mem::replace(&mut *self.dropped_before.lock(), dropped);
        Ok(DelayCheck { probes, error_p50_ms, error_p99_ms, error_most_ms, dropped })
    }
}

/// A socket stays in the namespace of the thread that made it.
pub(super) fn bind_in(namespace: &str, address: Ipv4Addr, ports: &[u16]) -> Result<Vec<UdpSocket>> {
    let bind = || {
        move_into_link_name_space(File::open(namespace)?.as_fd(), Some(LinkNameSpaceType::Network))?;
        ports.iter().map(|&port| UdpSocket::bind((address, port))).collect()
    };
    let sockets: std::io::Result<_> =
        thread::scope(|scope| scope.spawn(bind).join().expect("it does not panic"));
    sockets.context("cannot open a socket on a host")
}
