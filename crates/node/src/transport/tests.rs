use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, copy_bidirectional};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use torc_protocol::formats::Versions;
use torc_protocol::identity::{Era, RingId};
use torc_protocol::packing::Codec;

use super::*;
use crate::gate::Port;
use crate::listener::Listener;

/// A packet in a release that has only one version.
#[derive(Serialize, Deserialize)]
pub(super) struct Plain(pub Bytes);

impl Versioned for Plain {
    const VERSIONS: Versions = Versions { oldest: 1, newest: 1 };
}

impl Payload for Plain {
    fn is_from(&self, _: SocketAddr) -> bool {
        self.0 != "from elsewhere"
    }

    fn split_off_liveness(&mut self) -> Option<Self> {
        (self.0 == "probe").then(|| Self(std::mem::take(&mut self.0)))
    }
}

/// Arrives as the version in which it was written.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Witness<const OLDEST: u8, const NEWEST: u8>(u8);

impl<const OLDEST: u8, const NEWEST: u8> Versioned for Witness<OLDEST, NEWEST> {
    const VERSIONS: Versions = Versions { oldest: OLDEST, newest: NEWEST };

    fn encode(&self, version: u8, out: &mut Vec<u8>) {
        out.push(version);
    }
}

impl<const OLDEST: u8, const NEWEST: u8> Payload for Witness<OLDEST, NEWEST> {
    fn is_from(&self, _: SocketAddr) -> bool {
        true
    }
}

fn start<P: Payload>(address: SocketAddr) -> (Arc<Transport<P>>, Arrivals<P>) {
    let gate = ConnectionGate::new(Listener::bind(address).unwrap(), Port::Peers, None);
    let advertised = gate.address();
    Transport::start(gate, advertised, false)
}

fn anywhere() -> SocketAddr {
    "127.0.0.1:0".parse().unwrap()
}

struct Peer {
    transport: Arc<Transport<Plain>>,
    arrivals: Arrivals<Plain>,
}

impl Peer {
    fn new() -> Self {
        Self::at(anywhere())
    }

    fn at(address: SocketAddr) -> Self {
        let (transport, arrivals) = start(address);
        Self { transport, arrivals }
    }

    fn address(&self) -> SocketAddr {
        self.transport.advertised
    }

    fn send(&self, peer: SocketAddr, packet: impl Into<Bytes>) {
        self.transport.send(Route { peer, lane: Lane::Main }, Plain(packet.into()));
    }

    async fn receive(&mut self) -> Bytes {
        soon(self.arrivals.recv()).await.unwrap().0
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

    a.transport.send(Route { peer: b.address(), lane: Lane::Bulk }, Plain("copy".into()));
    assert_eq!(b.receive().await, "copy");
    assert_eq!((a.connections(), b.connections()), (2, 2));
}

#[tokio::test]
async fn replies_get_a_connection_of_their_own_if_the_caller_is_joining_or_is_not_who_it_seems() {
    for (packet, is_joining) in [("from elsewhere", false), ("knock", true)] {
        let (mut a, mut b) = (Peer::new(), Peer::new());
        a.transport.awaits_first_caller.store(is_joining, Relaxed);
        a.send(b.address(), packet);
        assert_eq!(b.receive().await, packet);
        b.send(a.address(), "pong");
        assert_eq!(a.receive().await, "pong");
        assert_eq!((a.connections(), b.connections()), (2, 2));
    }
}

#[tokio::test]
async fn a_call_back_tells_this_node_from_another_and_from_none() {
    let (witness, other) = (Peer::new(), Peer::new());
    let closed = Listener::bind("127.0.0.10:0".parse().unwrap()).unwrap().address();
    for (advertised, failure) in [
        (None, None),
        (Some(other.address()), Some("found another node there")),
        (Some(closed), Some("was refused")),
    ] {
        let gate = ConnectionGate::new(Listener::bind(anywhere()).unwrap(), Port::Peers, None);
        let advertised = advertised.unwrap_or(gate.address());
        let (asker, _) = Transport::<Plain>::start(gate, advertised, false);
        let answer = asker.ask_for_call_back(witness.address(), &Default::default()).await.unwrap();
        assert_eq!(answer.failure.as_deref(), failure);
    }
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
    let sizes = [0, 1, 16_380, 100_000, 7, wire::MAX_PACKET_BYTES - 5];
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

#[tokio::test(start_paused = true)]
async fn packets_expire_behind_a_slow_write_but_chunks_and_notices_do_not() {
    for (lane, expected) in
        [(Lane::Main, &["notice", "fresh"][..]), (Lane::Bulk, &["notice", "old", "fresh"])]
    {
        let dropped = Counter::default();
        let outbox = Outbox::new(lane, Arc::default(), dropped.clone());
        // However long this one waits for its connection to open, it has not waited behind others.
        outbox.push(&Plain("first".into()));
        sleep(Duration::from_secs(1)).await;
        assert!(soon(outbox.take_into(&mut Vec::new())).await);
        outbox.push(&Plain("old".into()));
        outbox.notify(&Notice::Fingerprint(0));
        sleep(Duration::from_secs(1)).await;
        outbox.push(&Plain("fresh".into()));
        outbox.close();

        let (mut buffer, mut written) = (Vec::new(), Vec::new());
        while outbox.take_into(&mut buffer).await {
            written.append(&mut buffer);
        }
        let mut unread = &written[..];
        let frames =
            std::iter::from_fn(|| wire::take_frame(&mut unread, 1, &mut Default::default()).unwrap()).map(
                |frame| match frame {
                    wire::Frame::Packet(Plain(bytes)) => bytes,
                    _ => "notice".into(),
                },
            );
        assert_eq!(Vec::from_iter(frames), expected);
        assert_eq!(dropped.get(), u64::from(lane == Lane::Main));
    }
}

/// The kernel would take the whole large packet, and the probe would then wait behind it.
#[tokio::test]
async fn a_probe_passes_a_connection_that_is_backed_up() {
    let (a, listener) = (Peer::new(), Listener::bind(anywhere()).unwrap());
    a.send(listener.address(), vec![0; 1 << 20]);
    let (_unread, _) = soon(listener.accept()).await;
    sleep(2 * Lane::BACKED_UP_AFTER).await;
    a.send(listener.address(), "probe");
    let (mut stream, _) = soon(listener.accept()).await;
    assert_eq!(Hello::read(&mut stream).await.unwrap().purpose, Purpose::LivenessPackets);
    let mut frame = [0; 11];
    soon(stream.read_exact(&mut frame)).await.unwrap();
    assert!(frame.ends_with(b"probe"));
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

/// Passes connections on to `to`. Those that are open when the result is notified go on taking bytes, and deliver none.
fn forwarder(to: SocketAddr) -> (SocketAddr, Arc<Notify>) {
    let (listener, forgets) = (Listener::bind(anywhere()).unwrap(), Arc::new(Notify::new()));
    let result = (listener.address(), forgets.clone());
    tokio::spawn(async move {
        loop {
            let ((mut near, _), forgets) = (listener.accept().await, forgets.clone());
            tokio::spawn(async move {
                let mut far = TcpStream::connect(to).await.unwrap();
                tokio::select! {
                    _ = copy_bidirectional(&mut near, &mut far) => {}
                    () = forgets.notified() => drop(copy(&mut near, &mut sink()).await),
                }
            });
        }
    });
    result
}

#[tokio::test]
async fn a_connection_that_takes_bytes_and_delivers_none_is_replaced() {
    let on_lane = async |lane| {
        let (a, mut b) = (Peer::new(), Peer::new());
        let (peer, forgets) = forwarder(b.address());
        let send = |text: &'static str| a.transport.send(Route { peer, lane }, Plain(text.into()));
        send("before");
        assert_eq!(b.receive().await, "before");
        while a.transport.traffic.bytes_received.get() == 0 {
            sleep(Duration::from_millis(10)).await;
        }
        forgets.notify_waiters();
        sleep(Duration::from_millis(100)).await;
        while timeout(Duration::from_millis(200), b.arrivals.recv()).await.is_err() {
            send("after");
        }
        assert_eq!(a.connections(), 2);
    };
    soon(async { tokio::join!(on_lane(Lane::Main), on_lane(Lane::Liveness), on_lane(Lane::Bulk)) }).await;
}

#[tokio::test]
async fn a_connection_is_kept_although_its_peer_answers_nothing_or_is_too_busy_to_read() {
    let (a, mut quiet, mut busy) = (Peer::new(), Peer::new(), Peer::new());
    let large = vec![0; 4 << 20];
    let count = 2 * inbox::LARGE_FRAMES_BYTES / large.len();
    for number in 0..count.max(120) {
        a.send(quiet.address(), "news");
        assert_eq!(quiet.receive().await, "news");
        if number < count {
            a.transport.send(Route { peer: busy.address(), lane: Lane::Bulk }, Plain(large.clone().into()));
        }
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(busy.receive().await.len(), large.len());
    assert_eq!(a.connections(), 2);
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
    let hello =
        |port| Hello { versions: Plain::VERSIONS, port, purpose: Purpose::Packets, era_chain: None }.encode();
    let after_hello = |frame: &[u8]| [&hello(1), frame].concat();
    let greeting = hello(b.address().port());
    for nonsense in [
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        b"torc\xff\xff\0\x01\0".to_vec(),
        b"torc\x01\x01\0\x01\x80\0\x0a12345678\0\x01".to_vec(),
        after_hello(&[0; 4]),
        after_hello(&[0xff; 4]),
        after_hello(&[0, 0, 0, 3, 1, 9, 0]),
        after_hello(&[0, 0, 0, 3, 1, 0, 0]),
    ] {
        let mut stranger = TcpStream::connect(b.address()).await.unwrap();
        stranger.write_all(&nonsense).await.unwrap();
        let mut answer = Vec::new();
        _ = soon(stranger.read_to_end(&mut answer)).await;
        // A hello earns a hello, which a reset may swallow, and nothing more.
        assert!(answer.is_empty() || nonsense.starts_with(b"torc") && answer == greeting, "{answer:?}");
        a.send(b.address(), "still here");
        assert_eq!(b.receive().await, "still here");
    }
    assert_eq!(a.connections(), 1);
}

#[tokio::test]
async fn neighbouring_releases_get_each_packet_once_in_the_newest_version_that_both_speak() {
    let (old, mut at_old) = start::<Witness<1, 3>>(anywhere());
    let (new, mut at_new) = start::<Witness<2, 4>>(anywhere());
    for _ in 0..2 {
        old.send(Route { peer: new.advertised, lane: Lane::Main }, Witness(0));
        new.send(Route { peer: old.advertised, lane: Lane::Bulk }, Witness(0));
        assert_eq!(soon(at_new.recv()).await, Some(Witness(3)));
        assert_eq!(soon(at_old.recv()).await, Some(Witness(3)));
    }
    assert_eq!([&old.traffic, &new.traffic].map(|traffic| traffic.packets_received.get()), [2, 2]);
}

#[tokio::test]
async fn releases_with_no_version_in_common_both_know_it() {
    let (old, _arrivals) = start::<Witness<1, 2>>(anywhere());
    let (new, arrivals) = start::<Witness<3, 4>>(anywhere());
    old.send(Route { peer: new.advertised, lane: Lane::Main }, Witness(0));
    soon(async {
        while old.strangers.recent().is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    assert_eq!(old.strangers.recent(), [(new.advertised, Versions { oldest: 3, newest: 4 })]);
    assert_eq!(new.strangers.recent(), [(old.advertised, Versions { oldest: 1, newest: 2 })]);
    assert_eq!(arrivals.count(), 0);
}

fn era_chain(count: u32) -> EraChain {
    EraChain { ring: RingId(7), eras: (0..count).map(|number| Era { number, nonce: 9 }).collect() }
}

/// Every later release has to write and read these very bytes.
#[tokio::test]
async fn the_hello_never_changes_and_may_be_added_to() {
    let versions = Versions { oldest: 19, newest: 20 };
    let hello = Hello { versions, port: 258, purpose: Purpose::BulkPackets, era_chain: Some(era_chain(2)) };
    let (head, ring) = (b"torc\x13\x14\x01\x02\x81", [0, 0, 0, 0, 0, 0, 0, 7]);
    let eras = [[0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 9], [0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 9]].concat();
    assert_eq!(hello.encode(), [&head[..], &[0, 34], &ring, &[0, 2], &eras].concat());
    let longer = [&head[..], &[0, 38], &ring, &[0, 2], &eras, b"more", b"frame"].concat();
    let mut unread = &longer[..];
    assert_eq!((Hello::read(&mut unread).await.unwrap(), unread), (hello.clone(), &b"frame"[..]));

    let of_many_eras = Hello { era_chain: Some(era_chain(10_000)), ..hello }.encode();
    let eras = Hello::read(&mut &of_many_eras[..]).await.unwrap().era_chain.unwrap().eras;
    assert_eq!(eras, era_chain(10_000).eras[10_000 - 1024..]);
}

#[tokio::test]
async fn only_releases_with_no_version_in_common_learn_their_eras_from_the_hello() {
    let (old, _arrivals) = start::<Witness<1, 2>>(anywhere());
    let (between, mut at_between) = start::<Witness<2, 3>>(anywhere());
    let (new, _arrivals) = start::<Witness<3, 4>>(anywhere());
    old.era_chain.set(era_chain(1)).unwrap();
    new.era_chain.set(era_chain(2)).unwrap();
    new.send(Route { peer: between.advertised, lane: Lane::Main }, Witness(0));
    soon(at_between.recv()).await;
    assert_eq!(between.strangers.take_era_chains(), []);

    old.ask_for_call_back(new.advertised, &Default::default()).await.unwrap_err();
    assert_eq!(old.strangers.take_era_chains(), [(new.advertised, era_chain(2))]);
    assert_eq!(new.strangers.take_era_chains(), [(old.advertised, era_chain(1))]);
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_closes_without_losing_a_packet_that_crosses_the_close() {
    let (ours, mut theirs) = tokio::io::duplex(1024);
    let (outbox, traffic): (Arc<Outbox>, _) = Default::default();
    let (inbox, mut arrivals) = Inbox::<Plain>::with_room_for(1);
    let running = connection::run(
        tokio::io::split(ours),
        Side::Answering { version: 1, on_first_packet: &|_| () },
        &outbox,
        &inbox,
        &traffic,
        None,
        || outbox.close(),
    );
    let peer = async {
        let start = tokio::time::Instant::now();
        assert!(theirs.read_u8().await.is_err());
        assert!(start.elapsed() >= connection::IDLE_AFTER);
        theirs.write_all(&[0, 0, 0, 3, 1, 1, b'!']).await.unwrap();
        theirs.shutdown().await.unwrap();
    };
    tokio::join!(running, peer).0.unwrap();
    assert_eq!(arrivals.try_recv().unwrap().0, "!");
}

#[test]
fn frames_that_begin_alike_or_repeat_themselves_are_short_and_arrive_whole() {
    let rng = &mut fastrand::Rng::with_seed(1);
    let (mut sender, mut receiver) = Default::default();
    let mut pass = |packets: &[Plain], codec| {
        let mut frames = Vec::new();
        assert!(packets.iter().all(|packet| wire::append_frame(&mut frames, 1, packet, codec)));
        wire::shorten_frames(&mut frames, &mut sender);
        let mut unread = &frames[..];
        for Plain(sent) in packets {
            let frame = wire::take_frame(&mut unread, 1, &mut receiver).unwrap();
            assert!(matches!(frame, Some(wire::Frame::Packet(Plain(arrived))) if arrived == sent));
        }
        assert!(unread.is_empty());
        frames.len()
    };
    let codecs = [None, Some(Codec::Lz4), Some(Codec::Zstd)];
    for round in 0..1000 {
        let packet = |_| {
            let length = rng.choice([0, 1, 50, 110, 111, 200, 1000, 5000]).unwrap();
            Plain((0..length).map(|_| u8::from(rng.u8(..100) == 0)).collect())
        };
        pass(&Vec::from_iter((0..round % 5).map(packet)), codecs[round % 3]);
    }
    let sevens = |length| [Plain(vec![7; length].into())];
    assert_eq!([pass(&sevens(100), None) > 100, pass(&sevens(100), None) < 10], [true; 2]);
    assert_eq!(codecs.map(|codec| pass(&sevens(5000), codec) < 200), [false, true, true]);
}
