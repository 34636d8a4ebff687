//! What many slow peers can make a node hold between them.

use futures_util::FutureExt;
use tokio::io::{AsyncWriteExt, DuplexStream};

use super::tests::Plain;
use super::*;

const PEERS: usize = 100;
const LARGE: usize = 256 << 10;
const BUDGET: usize = 16 * LARGE;

fn large() -> Plain {
    Plain(vec![0; LARGE - 16].into())
}

#[tokio::test]
async fn the_outboxes_of_many_slow_peers_keep_to_one_budget() {
    let unsent = Arc::new(Unsent::at_most(BUDGET));
    let outboxes: Vec<Outbox> =
        (0..PEERS).map(|_| Outbox::new(Lane::Main, unsent.clone(), Counter::default())).collect();
    let mut queued = 0;
    for outbox in &outboxes {
        for _ in 0..2 {
            queued += usize::from(outbox.push(&large()));
        }
        // Its connection begins to write, and gets no further.
        outbox.take_into(&mut Vec::new()).now_or_never();
    }
    assert!(queued * LARGE <= BUDGET + LARGE, "{queued} large packets are held");
    assert!(outboxes.iter().all(|outbox| outbox.push(&Plain("heartbeat".into()))));
    // Noise takes its whole length in an outbox.
    let mut noise = vec![0; 1 << 10];
    getrandom::fill(&mut noise).unwrap();
    let small = Plain(noise.into());
    assert!((0..1000).filter(|_| outboxes[0].push(&small)).count() << 10 <= outbox::SPARE_BYTES);

    // All the room comes back, whether the frames are written, discarded or dropped with their connection.
    for outbox in &outboxes[..4] {
        while outbox.take_into(&mut Vec::new()).now_or_never().is_some() {}
    }
    outboxes[4..8].iter().for_each(Outbox::discard);
    let kept: Vec<Outbox> = outboxes.into_iter().take(8).collect();
    assert_eq!((0..100).filter(|_| kept[0].push(&large())).count(), (BUDGET / 3).div_ceil(LARGE));
}

#[test]
fn a_few_slow_peers_leave_room_for_the_others() {
    let unsent = Arc::new(Unsent::at_most(BUDGET));
    let outboxes: Vec<Outbox> =
        (0..4).map(|_| Outbox::new(Lane::Main, unsent.clone(), Counter::default())).collect();
    for outbox in &outboxes {
        assert!(outbox.push(&large()) && outbox.push(&large()));
        while outbox.push(&large()) {}
    }
}

/// Gives the peer's end of a new connection.
fn connect(inbox: &Arc<Inbox<Plain>>, traffic: &Traffic) -> DuplexStream {
    let (ours, theirs) = tokio::io::duplex(2 * LARGE);
    let (inbox, traffic) = (inbox.clone(), traffic.clone());
    tokio::spawn(async move {
        let (side, outbox) =
            (Side::Answering { version: 1, on_first_packet: &|_| () }, Arc::<Outbox>::default());
        connection::run(tokio::io::split(ours), side, &outbox, &inbox, &traffic, None, || ()).await
    });
    theirs
}

fn frame_of(packet: &Plain) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::append_frame(&mut frame, 1, packet, None);
    frame
}

/// The paused clock moves on only once every connection has read all that it will.
#[tokio::test(start_paused = true)]
async fn many_peers_with_large_packets_wait_for_room_and_small_packets_do_not() {
    let ((inbox, mut arrivals), traffic) = (Inbox::with_room_for(BUDGET), Traffic::default());
    let inbox = Arc::new(inbox);
    let mut peers: Vec<_> = (0..=PEERS).map(|_| connect(&inbox, &traffic)).collect();
    for peer in &mut peers[..PEERS] {
        peer.write_all(&frame_of(&large())).await.unwrap();
    }
    sleep(Duration::from_secs(10)).await;
    let read = traffic.bytes_received.get() as usize;
    assert!(read < 2 * BUDGET, "{read} bytes were read for a driver that takes none");

    let waiting = arrivals.count();
    peers[PEERS].write_all(&frame_of(&Plain("heartbeat".into()))).await.unwrap();
    sleep(Duration::from_millis(1)).await;
    assert_eq!(arrivals.count(), waiting + 1);
    for _ in 0..=PEERS {
        timeout(Duration::from_millis(1), arrivals.recv()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_pauses_within_a_large_frame_keeps_its_room_only_while_nobody_needs_it() {
    let ((inbox, mut arrivals), traffic) = (Inbox::with_room_for(LARGE), Traffic::default());
    let inbox = Arc::new(inbox);
    let (mut pausing, mut other) = (connect(&inbox, &traffic), connect(&inbox, &traffic));
    let frame = frame_of(&large());
    let (begun, rest) = frame.split_at(LARGE / 2);
    for piece in [begun, rest, begun] {
        pausing.write_all(piece).await.unwrap();
        sleep(10 * connection::LONGEST_PAUSE).await;
    }
    assert!(arrivals.try_recv().is_some());

    other.write_all(&frame).await.unwrap();
    timeout(2 * connection::LONGEST_PAUSE, arrivals.recv()).await.unwrap();
    assert!(pausing.write_all(rest).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn peers_on_slow_lines_do_not_keep_out_the_large_packets_of_others() {
    let ((inbox, mut arrivals), traffic) = (Inbox::with_room_for(2 * LARGE), Traffic::default());
    let inbox = Arc::new(inbox);
    let frame = frame_of(&large());
    let trickle = |_| {
        let (mut slow, frame) = (connect(&inbox, &traffic), frame.clone());
        tokio::spawn(async move {
            for piece in frame.chunks(LARGE / 100) {
                slow.write_all(piece).await?;
                sleep(connection::LONGEST_PAUSE / 4).await;
            }
            io::Result::Ok(())
        })
    };
    let slow_peers: Vec<_> = (0..4).map(trickle).collect();
    sleep(connection::LONGEST_PAUSE / 8).await;

    let mut healthy = connect(&inbox, &traffic);
    healthy.write_all(&frame).await.unwrap();
    let arrival = timeout(3 * connection::LONGEST_PAUSE, arrivals.recv()).await;
    assert!(arrival.is_ok(), "a healthy peer waits for the slow ones");

    // As many as there is room for still get through.
    for slow in slow_peers {
        _ = slow.await.unwrap();
    }
    assert!(arrivals.count() >= 2);
}
