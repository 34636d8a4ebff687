//! The byte stream of a connection for copies. It is compressed if it is plain text, and gives way to other traffic on the link.
//!
//! ```text
//! block   length: u32  a zstd frame
//! signal  0xFF  is_alone: u8  copies_in: u16    the `LinkUsers` of the sender's node, from now on
//! ```

use std::io;
use std::os::fd::AsFd;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, split};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio_util::io::InspectReader;
use torc_tls::pacing::{Competition, clamp_window, keep_pacing, widen_receive_buffer};
use zstd::bulk::decompress;
use zstd::zstd_safe::compress_bound;

use super::Traffic;
use super::link_users::{Activity, LinkUsers};
use super::shared_stream::SharedStream;
use crate::compression;

/// Before compression.
pub const BLOCK_BYTES: usize = 512 << 10;
const READ_BYTES: usize = 16 << 10;
const LEVEL: i32 = 1;
/// No block's length begins with this byte.
const SIGNAL: u8 = 0xFF;

/// Carries the bytes of `plain` over `stream`, in both directions, until both have ended.
pub async fn carry(
    plain: DuplexStream,
    stream: SharedStream<'_>,
    traffic: &Traffic,
    users: &watch::Sender<LinkUsers>,
    on_read: impl FnMut(&[u8]),
) -> io::Result<()> {
    // The kernel must not run dry while the next block is being compressed.
    stream.0.lock().socket().set_tcp_notsent_lowat(BLOCK_BYTES as u32)?;
    let socket = stream.0.lock().socket().as_fd().try_clone_to_owned()?;
    widen_receive_buffer(&socket)?;
    let is_encrypted = stream.0.lock().is_encrypted();
    let ((outgoing, incoming), (reader, writer)) = (split(plain), (stream, stream));
    let end = End { traffic: traffic.clone(), ..End::default() };
    let both_ways = async {
        tokio::try_join!(
            end.send(outgoing, writer, users.subscribe(), is_encrypted),
            end.receive(InspectReader::new(reader, on_read), incoming, || clamp_window(&socket))
        )
    };
    tokio::select! {
        biased;
        failure = keep_pacing(&socket, &end.written, || end.competition(*users.borrow())) => failure,
        never = end.sending.keep_count(users, |users| &mut users.copies_out) => never,
        never = end.receiving.keep_count(users, |users| &mut users.copies_in) => never,
        outcome = both_ways => outcome.map(drop),
    }
}

/// This node's end of a connection.
#[derive(Default)]
struct End {
    traffic: Traffic,
    written: Notify,
    sending: Activity,
    receiving: Activity,
    /// What the other end has last signalled.
    peer: Mutex<LinkUsers>,
}

impl End {
    fn competition(&self, own: LinkUsers) -> Competition {
        let peer = *self.peer.lock();
        Competition {
            is_alone: own.is_alone && peer.is_alone,
            copies: Some(own.copies_out.max(peer.copies_in)),
        }
    }

    /// Only the sources of copies are told how many there are. A node has hundreds of idle connections.
    fn signal(&self, own: LinkUsers) -> [u8; 4] {
        let [high, low] = if self.receiving.is_counted() { own.copies_in } else { 0 }.to_be_bytes();
        [SIGNAL, own.is_alone.into(), high, low]
    }

    async fn send(
        &self,
        mut plain: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
        mut users: watch::Receiver<LinkUsers>,
        is_encrypted: bool,
    ) -> io::Result<()> {
        users.mark_changed();
        let (mut last_signal, mut bytes) = (None, Vec::with_capacity(BLOCK_BYTES));
        loop {
            let block = tokio::select! {
                biased;
                Ok(()) = users.changed() => {
                    let signal = self.signal(*users.borrow_and_update());
                    if last_signal.replace(signal) == Some(signal) {
                        continue;
                    }
                    signal.into()
                }
                count = plain.read_buf(&mut bytes) => {
                    if count? == 0 {
                        return writer.shutdown().await;
                    }
                    let bytes = std::mem::replace(&mut bytes, Vec::with_capacity(BLOCK_BYTES));
                    spawn_blocking(move || pack(&bytes, is_encrypted)).await??
                }
            };
            self.sending.note(block.len());
            self.written.notify_one();
            writer.write_all(&block).await?;
            writer.flush().await?;
            self.written.notify_one();
            self.traffic.bytes_sent.inc_by(block.len() as u64);
            self.traffic.copy_bytes_sent.inc_by(block.len() as u64);
        }
    }

    async fn receive(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut plain: impl AsyncWrite + Unpin,
        before_read: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        loop {
            let length = match reader.read_u32().await.map(u32::to_be_bytes) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return plain.shutdown().await,
                Ok([SIGNAL, is_alone, high, low]) => {
                    let copies_in = u16::from_be_bytes([high, low]);
                    *self.peer.lock() = LinkUsers { is_alone: is_alone != 0, copies_in, copies_out: 0 };
                    continue;
                }
                length => u32::from_be_bytes(length?) as usize,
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
                self.receiving.note(length);
            }
            self.traffic.bytes_received.inc_by(length as u64);
            self.traffic.copy_bytes_received.inc_by(length as u64);
            plain.write_all(&spawn_blocking(move || decompress(&frame, BLOCK_BYTES)).await??).await?;
        }
    }
}

fn pack(bytes: &[u8], is_encrypted: bool) -> io::Result<Vec<u8>> {
    let frame = compression::frame(bytes, LEVEL, is_encrypted)?;
    Ok([&(frame.len() as u32).to_be_bytes()[..], &frame].concat())
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// What the other end's connection competes with, once it has heard from this one. Its own node has no clients.
    async fn competition_after_hearing(end: &End, users: &watch::Sender<LinkUsers>) -> Competition {
        let (other, mut sent, mut received) = (End::default(), Vec::new(), Vec::new());
        end.send(&b"rows"[..], &mut sent, users.subscribe(), false).await.unwrap();
        other.receive(&sent[..], &mut received, || Ok(())).await.unwrap();
        assert_eq!(received, b"rows");
        other.competition(LinkUsers { is_alone: true, copies_out: 2, copies_in: 0 })
    }

    #[tokio::test]
    async fn the_other_end_learns_whether_this_one_has_clients() {
        for is_alone in [false, true] {
            let users = watch::Sender::new(LinkUsers { is_alone, ..LinkUsers::default() });
            assert_eq!(competition_after_hearing(&End::default(), &users).await.is_alone, is_alone);
        }
    }

    #[tokio::test]
    async fn only_a_source_learns_how_many_copies_this_end_receives() {
        let (end, users) =
            (End::default(), watch::Sender::new(LinkUsers { copies_in: 299, ..LinkUsers::default() }));
        assert_eq!(competition_after_hearing(&end, &users).await.copies, Some(2));
        let mut counting = Box::pin(end.receiving.keep_count(&users, |users| &mut users.copies_in));
        end.receiving.note(BLOCK_BYTES);
        assert!((&mut counting).now_or_never().is_none());
        assert_eq!(competition_after_hearing(&end, &users).await.copies, Some(300));
    }

    #[tokio::test]
    async fn no_flipped_bit_changes_what_is_received() {
        let text = b"The prairie is a grassland. ".repeat(100);
        let block = pack(&text, false).unwrap();
        assert!(block.len() < text.len() / 10);
        for bit in 0..=8 * block.len() {
            let (mut damaged, mut received) = (block.clone(), Vec::new());
            let is_flipped = damaged.get_mut(bit / 8).map(|byte| *byte ^= 1 << (bit % 8)).is_some();
            let outcome = End::default().receive(&damaged[..], &mut received, || Ok(())).await;
            assert!(received == text || is_flipped && outcome.is_err() && received.is_empty(), "bit {bit}");
        }
    }
}
