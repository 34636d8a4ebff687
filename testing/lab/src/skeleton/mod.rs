//! A floor for the cost of an operation: the messages and syncs of the mix, on real sockets and a real disk, with no logic.
//!
//! Run beside `scripts/cost`, it tells torc's own cost from the machine's. Each node is a thread, and begins its own share of
//! the operations, so gRPC, TLS and the store are left out.

mod links;
mod log;
mod node;

use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::time::ClockId;

use links::Links;
use node::Node;

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes take part
    #[arg(long, default_value_t = 25, value_parser = clap::value_parser!(u16).range(5..))]
    nodes: u16,
    /// Operations a second, at all nodes together
    #[arg(long, default_value_t = 5325, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The least time from one turn of a node to the next
    #[arg(long, default_value_t = 5)]
    turn_ms: u16,
    /// The least time from one sync of a node to the next
    #[arg(long, default_value_t = 0)]
    sync_gap_ms: u16,
    /// Send whatever fits into a packet of 1,500 bytes as a datagram
    #[arg(long)]
    datagrams: bool,
    /// How long to measure
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
}

pub fn run(args: &Args) -> Result<()> {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    let (operations, used) = measure(args)?;
    let (rate, each) = (operations / u64::from(args.seconds), used.as_secs_f64() * 1e6 / operations as f64);
    println!("{} nodes at {rate} a second: {each:.0} µs", args.nodes);
    Ok(())
}

/// How many operations have ended, and the processor time that they took.
fn measure(args: &Args) -> Result<(u64, Duration)> {
    let nodes = connect(args)?.into_iter().enumerate().map(|(me, links)| Node::new(args, me, links));
    // They outlive their threads, so that none finds a connection closed.
    let mut nodes = nodes.collect::<Result<Vec<_>>>()?;
    let cpu_time = || ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from);
    let (before, end) = (cpu_time()?, Instant::now() + Duration::from_secs(args.seconds.into()));
    let operations = thread::scope(|scope| {
        let threads = Vec::from_iter(nodes.iter_mut().map(|node| scope.spawn(move || node.run_until(end))));
        threads.into_iter().map(|thread| thread.join().expect("no node panics")).sum::<Result<u64>>()
    })?;
    Ok((operations, cpu_time()? - before))
}

/// Connects every node with every other.
fn connect(args: &Args) -> Result<Vec<Links>> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut all: Vec<Links> = Vec::new();
    for me in 0..args.nodes.into() {
        let mut links = Links::new(me, UdpSocket::bind("127.0.0.1:0")?, args.datagrams)?;
        for (peer, theirs) in all.iter_mut().enumerate() {
            links.add(peer, TcpStream::connect(listener.local_addr()?)?, theirs.address()?)?;
            theirs.add(me, listener.accept()?.0, links.address()?)?;
        }
        all.push(links);
    }
    Ok(all)
}
