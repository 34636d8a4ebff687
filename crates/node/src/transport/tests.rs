use bytes::Bytes;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::*;
use crate::door::Port;
use crate::listener::Listener;

struct Peer {
    transport: Arc<Transport<Bytes>>,
    arrivals: mpsc::Receiver<Bytes>,
}

impl Peer {
    fn new() -> Self {
        Self::at("127.0.0.1:0".parse().unwrap())
    }

    fn at(address: SocketAddr) -> Self {
        let (transport, arrivals) =
            Transport::start(Door::new(Listener::bind(address).unwrap(), Port::Peers, None));
        Self { transport, arrivals }
    }

    fn address(&self) -> SocketAddr {
        self.transport.address
    }

    fn send(&self, peer: SocketAddr, packet: impl Into<Bytes>) {
        self.transport.send(Route { peer, bulk: false }, &packet.into());
    }

    async fn receive(&mut self) -> Bytes {
        soon(self.arrivals.recv()).await.unwrap()
    }

    fn connections(&self) -> u64 {
        self.transport.traffic.connections_opened.get()
    }
}

/// Turns a hang into a failure.
async fn soon<T>(future: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(30), future).await.unwrap()
}

#[tokio::test]
async fn replies_share_the_connection_and_bulk_gets_its_own() {
    let (mut a, mut b) = (Peer::new(), Peer::new());
    a.send(b.address(), "ping");
    assert_eq!(b.receive().await, "ping");
    b.send(a.address(), "pong");
    assert_eq!(a.receive().await, "pong");
    assert_eq!((a.connections(), b.connections()), (1, 1));

    a.transport.send(Route { peer: b.address(), bulk: true }, &"copy".into());
    assert_eq!(b.receive().await, "copy");
    assert_eq!((a.connections(), b.connections()), (2, 2));
}

#[tokio::test]
async fn peers_that_dial_at_once_both_get_through() {
    let (mut a, mut b) = (Peer::new(), Peer::new());
    for _ in 0..3 {
        a.send(b.address(), "from a");
        b.send(a.address(), "from b");
        assert_eq!(a.receive().await, "from b");
        assert_eq!(b.receive().await, "from a");
    }
}

#[tokio::test]
async fn packets_of_every_size_arrive_whole_and_an_oversized_one_is_dropped() {
    let (a, mut b) = (Peer::new(), Peer::new());
    let sizes = [0, 1, 16_380, 100_000, 7, wire::MAX_PACKET_BYTES - 4];
    a.send(b.address(), vec![0; wire::MAX_PACKET_BYTES]);
    sizes.iter().for_each(|&size| a.send(b.address(), vec![size as u8; size]));
    for size in sizes {
        assert!(b.receive().await == vec![size as u8; size]);
    }
}

#[tokio::test]
async fn a_full_queue_drops_packets() {
    let (a, b) = (Peer::new(), Peer::new());
    (0..10).for_each(|_| a.send(b.address(), vec![0; outbox::FULL_AT_BYTES / 4]));
    assert_eq!(a.transport.traffic.packets_dropped.get(), 6);
}

#[tokio::test]
async fn a_dead_peer_is_reached_once_it_returns() {
    let a = Peer::new();
    let address = Listener::bind("127.0.0.9:0".parse().unwrap()).unwrap().address();
    while a.transport.traffic.packets_dropped.get() < 20 {
        a.send(address, "anyone?");
        sleep(Duration::from_millis(10)).await;
    }
    let mut b = Peer::at(address);
    a.send(address, "welcome back");
    while b.receive().await != "welcome back" {}
}

#[tokio::test]
async fn dials_from_the_listening_address() {
    let a = Peer::at("127.0.0.7:0".parse().unwrap());
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    a.send(listener.address(), "hello");
    let (stream, from) = soon(listener.accept()).await;
    assert_eq!(from.ip(), a.address().ip());
    assert!(stream.nodelay().unwrap());
}

#[tokio::test]
async fn nonsense_closes_only_its_own_connection() {
    let (a, mut b) = (Peer::new(), Peer::new());
    let after_hello = |frame: &[u8]| [&Hello { port: 1, bulk: false }.encode(), frame].concat();
    for nonsense in [
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        b"torc\xff\xff\0\x01\0".to_vec(),
        after_hello(&[0xff; 4]),
        after_hello(&[0, 0, 0, 2, 9, 0]),
        after_hello(&[0, 0, 0, 2, 0, 0]),
    ] {
        let mut stranger = TcpStream::connect(b.address()).await.unwrap();
        stranger.write_all(&nonsense).await.unwrap();
        assert!(soon(stranger.read_u8()).await.is_err());
        a.send(b.address(), "still here");
        assert_eq!(b.receive().await, "still here");
    }
    assert_eq!(a.connections(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_closes_without_losing_a_packet_that_crosses_the_close() {
    let (ours, mut theirs) = tokio::io::duplex(1024);
    let (outbox, traffic) = Default::default();
    let (inbox, mut arrivals) = mpsc::channel::<Bytes>(1);
    let running = connection::run(tokio::io::split(ours), &outbox, &inbox, &traffic, None, || outbox.close());
    let peer = async {
        let start = tokio::time::Instant::now();
        assert!(theirs.read_u8().await.is_err());
        assert!(start.elapsed() >= connection::IDLE_AFTER);
        theirs.write_all(&[0, 0, 0, 2, 1, b'!']).await.unwrap();
        theirs.shutdown().await.unwrap();
    };
    tokio::join!(running, peer).0.unwrap();
    assert_eq!(arrivals.try_recv().unwrap(), "!");
}
