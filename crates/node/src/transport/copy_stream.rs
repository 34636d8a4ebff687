//! The byte stream of a connection for copies. It is compressed if it is plain text, and takes only what other traffic leaves of the link.
//!
//! ```text
//! block   length: u32  a zstd frame
//! signal  0: u32 if the sender's node has clients from now on, and 1 if it has none. No frame is so short.
//! ```

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, split};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use torc_tls::Stream;
use torc_tls::pacing::{clamp_window, keep_pacing, widen_receive_buffer};
use zstd::bulk::decompress;
use zstd::zstd_safe::compress_bound;

use super::Traffic;
use crate::compression;

/// Before compression.
pub const BLOCK_BYTES: usize = 512 << 10;
const READ_BYTES: usize = 16 << 10;
const LEVEL: i32 = 1;
const HAS_CLIENTS: u32 = 0;
const IS_ALONE: u32 = 1;

/// Carries the bytes of `plain` over `stream`, in both directions, until both have ended. `is_alone` says whether
/// this node is without clients.
pub async fn carry(
    plain: DuplexStream,
    stream: Stream,
    traffic: &Traffic,
    is_alone: &watch::Sender<bool>,
) -> io::Result<()> {
    // The kernel must not run dry while the next block is being compressed.
    SockRef::from(stream.socket()).set_tcp_notsent_lowat(BLOCK_BYTES as u32)?;
    let socket = stream.socket().as_fd().try_clone_to_owned()?;
    widen_receive_buffer(&socket)?;
    let is_encrypted = stream.is_encrypted();
    let ((outgoing, incoming), (reader, writer)) = (split(plain), split(stream));
    let written = Notify::new();
    let is_peer_alone = AtomicBool::new(false);
    let both_ways = async {
        tokio::try_join!(
            send(outgoing, writer, &written, traffic, is_alone.subscribe(), is_encrypted),
            receive(reader, incoming, traffic, &is_peer_alone, || clamp_window(&socket))
        )
    };
    tokio::select! {
        biased;
        failure = keep_pacing(&socket, &written, || *is_alone.borrow() && is_peer_alone.load(Relaxed)) => failure,
        outcome = both_ways => outcome.map(drop),
    }
}

async fn send(
    mut plain: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    written: &Notify,
    traffic: &Traffic,
    mut is_alone: watch::Receiver<bool>,
    is_encrypted: bool,
) -> io::Result<()> {
    is_alone.mark_changed();
    loop {
        let mut bytes = Vec::with_capacity(BLOCK_BYTES);
        let block = tokio::select! {
            biased;
            Ok(()) = is_alone.changed() => {
                if *is_alone.borrow_and_update() { IS_ALONE } else { HAS_CLIENTS }.to_be_bytes().into()
            }
            count = plain.read_buf(&mut bytes) => match count? {
                0 => return writer.shutdown().await,
                _ => spawn_blocking(move || pack(&bytes, is_encrypted)).await??,
            },
        };
        written.notify_one();
        writer.write_all(&block).await?;
        writer.flush().await?;
        written.notify_one();
        traffic.bytes_sent.inc_by(block.len() as u64);
        traffic.copy_bytes_sent.inc_by(block.len() as u64);
    }
}

fn pack(bytes: &[u8], is_encrypted: bool) -> io::Result<Vec<u8>> {
    let frame = compression::frame(bytes, LEVEL, is_encrypted)?;
    Ok([&(frame.len() as u32).to_be_bytes()[..], &frame].concat())
}

async fn receive(
    mut reader: impl AsyncRead + Unpin,
    mut plain: impl AsyncWrite + Unpin,
    traffic: &Traffic,
    is_peer_alone: &AtomicBool,
    before_read: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    loop {
        let length = match reader.read_u32().await {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return plain.shutdown().await,
            Ok(signal @ (HAS_CLIENTS | IS_ALONE)) => {
                is_peer_alone.store(signal == IS_ALONE, Relaxed);
                continue;
            }
            length => length? as usize,
        };
        if length > compress_bound(BLOCK_BYTES) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("it announced a block of {length} bytes"),
            ));
        }
        let mut frame = vec![0; length];
        for part in frame.chunks_mut(READ_BYTES) {
            before_read()?;
            reader.read_exact(part).await?;
        }
        traffic.bytes_received.inc_by(length as u64);
        traffic.copy_bytes_received.inc_by(length as u64);
        plain.write_all(&spawn_blocking(move || decompress(&frame, BLOCK_BYTES)).await??).await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_other_end_learns_whether_this_one_has_clients() {
        for is_alone in [false, true] {
            let (own, heard) = (watch::Sender::new(is_alone), AtomicBool::new(!is_alone));
            let (traffic, mut sent, mut received) = (Traffic::default(), Vec::new(), Vec::new());
            send(&b"rows"[..], &mut sent, &Notify::new(), &traffic, own.subscribe(), false).await.unwrap();
            receive(&sent[..], &mut received, &traffic, &heard, || Ok(())).await.unwrap();
            assert_eq!((heard.into_inner(), &received[..]), (is_alone, &b"rows"[..]));
        }
    }

    #[tokio::test]
    async fn no_flipped_bit_changes_what_is_received() {
        let text = b"The prairie is a grassland. ".repeat(100);
        let block = pack(&text, false).unwrap();
        assert!(block.len() < text.len() / 10);
        for bit in 0..=8 * block.len() {
            let (mut damaged, mut received) = (block.clone(), Vec::new());
            let is_flipped = damaged.get_mut(bit / 8).map(|byte| *byte ^= 1 << (bit % 8)).is_some();
            let outcome =
                receive(&damaged[..], &mut received, &Traffic::default(), &false.into(), || Ok(())).await;
            assert!(received == text || is_flipped && outcome.is_err() && received.is_empty(), "bit {bit}");
        }
    }
}
