//! A ring whose nodes advertise proxies, so that a test can see and disturb all that a command sends, whichever node it calls.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::support::fleet::{Fleet, eventually};

#[derive(Default)]
pub struct Taps {
    /// All that was sent on each connection.
    sent: Vec<Vec<u8>>,
    /// A connection that has carried this text stands still before it is passed on.
    pub stops_at: Option<&'static str>,
    /// A connection passes on no more requests from this text on.
    pub swallows: Option<&'static str>,
    /// A connection passes on no more answers once it has carried this text.
    pub mutes: Option<&'static str>,
    /// All connections are broken off, new ones too.
    pub is_down: bool,
    /// Requests for a hold are answered, and never reach the ring.
    pub swallows_holds: bool,
    /// How fast each connection carries answers.
    pub bytes_per_second: Option<u32>,
    /// A piece of a request that has this text is counted in `parked`, and waits until `released` has got as far.
    pub parks: Option<&'static str>,
    pub parked: usize,
    pub released: usize,
    /// How long each piece of a request is under way.
    pub delay: Option<Duration>,
    /// How long a node is kept from hearing that the command has hung up.
    pub lingers: Option<Duration>,
    /// A connection whose request begins with this text is passed to that address instead of its node.
    pub diverts: Option<(&'static str, SocketAddr)>,
}

impl Taps {
    pub fn connections_with(&self, text: &str) -> Vec<Vec<u8>> {
        self.sent.iter().filter(|sent| contains(sent, text)).cloned().collect()
    }
}

pub async fn await_parked(taps: &Mutex<Taps>, count: usize) {
    let has_come = || taps.lock().unwrap().parked >= count;
    eventually(async || has_come().then_some(()).ok_or(format!("there is no attempt {count}"))).await;
}

fn contains(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|window| window == text.as_bytes())
}

/// Also gives the address of one proxy. The fleet's own addresses lead past them.
pub async fn tapped_ring(options: &[&str]) -> (Fleet, SocketAddr, Arc<Mutex<Taps>>) {
    let taps = Arc::new(Mutex::new(Taps::default()));
    let shared = taps.clone();
    let (fleet, proxy) =
        ring_behind(options, move |client, node| pass_on(client, node, shared.clone())).await;
    (fleet, proxy, taps)
}

/// Like [`tapped_ring`], with `proxy` serving each connection to a node.
pub async fn ring_behind<F: Future<Output: Send> + Send + 'static>(
    options: &[&str],
    proxy: impl Fn(TcpStream, SocketAddr) -> F + Clone + Send + 'static,
) -> (Fleet, SocketAddr) {
    let mut fleet = Fleet::without_nodes(options);
    let mut proxies = Vec::new();
    for _ in 0..5 {
        let number = fleet.prepare();
        let node = fleet[number].client;
        let listener = TcpListener::bind((node.ip(), 0)).await.unwrap();
        proxies.push(listener.local_addr().unwrap());
        let entry = (number > 0).then(|| format!("--join={}", fleet[0].peer));
        if number == 0 {
            fleet[0].found(&[]);
        }
        fleet[number].advertised_client = Some(proxies[number]);
        let line = Vec::from_iter(entry.into_iter().chain(options.iter().map(ToString::to_string)));
        fleet[number].start(&line);
        let proxy = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(proxy(client, node));
            }
        });
    }
    fleet.await_whole().await;
    (fleet, proxies[0])
}

async fn pass_on(mut client: TcpStream, node: SocketAddr, taps: Arc<Mutex<Taps>>) -> io::Result<()> {
    let mut node = node;
    let diverts = taps.lock().unwrap().diverts;
    if let Some((text, other)) = diverts {
        let mut start = [0; 64];
        let count = client.peek(&mut start).await?;
        if start[..count].starts_with(text.as_bytes()) {
            node = other;
        }
    }
    let mut node = TcpStream::connect(node).await?;
    client.set_nodelay(true)?;
    node.set_nodelay(true)?;
    let (mut from_client, mut to_client) = client.split();
    let (mut from_node, mut to_node) = node.split();
    let taps = || taps.lock().unwrap();
    let number = {
        let mut taps = taps();
        taps.sent.push(Vec::new());
        taps.sent.len() - 1
    };
    let has_carried = |text: fn(&Taps) -> Option<&'static str>| {
        let taps = taps();
        text(&taps).is_some_and(|text| contains(&taps.sent[number], text))
    };
    // Gives whether it has swallowed a hold.
    let requests = async {
        let mut buffer = vec![0; 1 << 14];
        loop {
            let count = from_client.read(&mut buffer).await?;
            if count == 0 || (taps().swallows_holds && buffer.starts_with(b"POST /hold/")) {
                return io::Result::Ok(count > 0);
            }
            taps().sent[number].extend(&buffer[..count]);
            if has_carried(|taps| taps.swallows) {
                continue;
            }
            while has_carried(|taps| taps.stops_at) {
                sleep(Duration::from_millis(10)).await;
            }
            let parks = taps().parks;
            if parks.is_some_and(|text| contains(&buffer[..count], text)) {
                let place = {
                    let mut taps = taps();
                    taps.parked += 1;
                    taps.parked
                };
                while taps().released < place {
                    sleep(Duration::from_millis(10)).await;
                }
            }
            let delay = taps().delay;
            if let Some(delay) = delay {
                sleep(delay).await;
            }
            to_node.write_all(&buffer[..count]).await?;
        }
    };
    let answers = async {
        let mut buffer = vec![0; 1 << 14];
        loop {
            let count = from_node.read(&mut buffer).await?;
            if count == 0 {
                return io::Result::Ok(false);
            }
            if has_carried(|taps| taps.mutes) {
                continue;
            }
            to_client.write_all(&buffer[..count]).await?;
            let rate = taps().bytes_per_second;
            if let Some(rate) = rate {
                sleep(Duration::from_secs(count as u64) / rate).await;
            }
        }
    };
    let outage = async {
        while !taps().is_down {
            sleep(Duration::from_millis(50)).await;
        }
    };
    let has_swallowed_hold = tokio::select! {
        biased;
        () = outage => Ok(false),
        ending = requests => ending,
        ending = answers => ending,
    };
    let lingers = taps().lingers;
    if let Some(time) = lingers {
        sleep(time).await;
    }
    if has_swallowed_hold? {
        client.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await?;
    }
    Ok(())
}
