//! Nonsense on the peer port harms nothing but its own connection.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};

use nix::sys::signal::Signal;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::faults::receipts::Receipts;
use crate::support::fleet::Fleet;
use crate::support::torc;

const HELLO_BYTES: usize = 9;

/// The hello and the first packet that a real node sends when it knocks.
fn overhear_a_knock() -> (Vec<u8>, Vec<u8>) {
    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let flags = format!(
        "node --data . --listen 127.0.0.1:0 --client 127.0.0.1:0 --join {}",
        listener.local_addr().unwrap()
    );
    let mut node =
        torc().args(flags.split(' ')).current_dir(&dir).stderr(std::process::Stdio::null()).spawn().unwrap();
    let (mut stream, _) = listener.accept().unwrap();
    let mut take = |count| {
        let mut bytes = vec![0; count];
        stream.read_exact(&mut bytes).map(|()| bytes).unwrap()
    };
    let hello = take(HELLO_BYTES);
    let length = u32::from_be_bytes(take(4).try_into().unwrap());
    let packet = take(length as usize);
    node.kill().and_then(|()| node.wait()).unwrap();
    (hello, packet)
}

fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes(), body].concat()
}

/// Returns once the node has dealt with it all, which it may do by hanging up early.
fn send(peer: SocketAddr, bytes: &[u8]) {
    let mut stream = TcpStream::connect(peer).expect("the node still listens");
    let _ = stream.write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write));
    let _ = io::copy(&mut stream, &mut io::sink());
}

#[tokio::test]
async fn garbage_and_malformed_frames_crash_nothing() {
    let mut fleet = Fleet::found(5).await;
    let receipts = Receipts::collect(&fleet).await;
    let (hello, packet) = overhear_a_knock();
    let mut rng = SmallRng::seed_from_u64(1);
    let mut noise = |count| Vec::from_iter((0..count).map(|_| rng.random::<u8>()));

    let mut frames = vec![
        frame(&[]),
        frame(&[0xff; 1000]),
        frame(&[&packet[..], b"trailing"].concat()),
        frame(&packet)[..packet.len()].to_vec(),
        u32::MAX.to_be_bytes().to_vec(),
    ];
    frames.extend((1..100).map(|length| frame(&noise(length))));
    for at in 0..packet.len() {
        frames.push(frame(&packet[..at]));
        frames
            .extend([0, 0x7f, 0xff].map(|byte| frame(&[&packet[..at], &[byte], &packet[at + 1..]].concat())));
    }
    let strangers =
        [Vec::new(), b"GET / HTTP/1.1\r\n\r\n".to_vec(), b"torc\xff\xff\0\0\0".to_vec(), noise(1 << 20)];
    let attacks = strangers.into_iter().chain(frames.iter().map(|frame| [&hello[..], frame].concat()));
    attacks.for_each(|attack| send(fleet[0].peer, &attack));

    // Every majority now needs the node that was attacked.
    fleet.kill([1, 2]).await;
    receipts.assert_honoured(&fleet).await;
    assert!(fleet[0].log().contains("not a torc peer") && fleet[0].log().contains("not a packet"));
    assert!(fleet[0].stop(Signal::SIGINT).await.success());
}
