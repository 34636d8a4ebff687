//! Moves frames both ways over one byte stream, with memory in proportion to the bytes in transit.
//!
//! An idle connection closes one direction at a time, so packets that cross the close still arrive.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use super::front_coding::FrontCoding;
use super::inbox::{Inbox, Room, SMALL_FRAME_BYTES};
use super::notices::Notices;
use super::outbox::Outbox;
use super::slack::unless_wasteful;
use super::wire::{self, Frame, Hello};
use super::{Payload, Traffic};

pub const IDLE_AFTER: Duration = Duration::from_secs(60);
const CLOSING_TIMEOUT: Duration = Duration::from_secs(5);
/// A peer that pauses for this long within a large frame loses its connection, if others need the frame's room. A frame
/// that merely takes this long has to make way for them.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// In a large ring a node has a thousand connections, and most never carry much at once.
const LEAST_READ_BYTES: usize = 2 << 10;
const KEPT_BUFFER_BYTES: usize = 64 << 10;

pub enum Side<'a, P> {
    /// It has heard the other's hello, and learns from the first packet who is calling.
    Answering { version: u8, on_first_packet: &'a (dyn Fn(&P) + Sync) },
    /// It has yet to hear the other's hello.
    Dialling { agree: &'a (dyn Fn(Hello) -> io::Result<u8> + Sync) },
}

/// `retire` must close the outbox; it is called once the connection should get no more packets.
pub async fn run<P: Payload>(
    (mut reader, mut writer): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
    side: Side<'_, P>,
    outbox: &Arc<Outbox>,
    inbox: &Inbox<P>,
    traffic: &Traffic,
    notices: Option<&Notices>,
    retire: impl Fn(),
) -> io::Result<()> {
    let used = AtomicBool::new(false);

    let reading = async {
        let (version, mut on_first_packet) = match side {
            Side::Answering { version, on_first_packet } => (version, Some(on_first_packet)),
            Side::Dialling { agree } => (agree(Hello::read(&mut reader).await?)?, None),
        };
        outbox.speak(version);
        outbox.silence.lock().may_lack_receipts = true;
        let mut buffer = Vec::with_capacity(LEAST_READ_BYTES);
        let (mut room, mut is_first_frame) = (None, true);
        let mut fronts = FrontCoding::default();
        while let count @ 1.. = match &mut room {
            Some(room) => read_more_of_large_frame(&mut reader, &mut buffer, inbox, room).await?,
            None => read_more(&mut reader, &mut buffer).await?,
        } {
            let is_used = !wire::has_only_receipts(&buffer);
            used.fetch_or(is_used, Relaxed);
            outbox.silence.lock().note_read(is_used);
            outbox.silence.lock().is_busy = true;
            scopeguard::defer!(outbox.silence.lock().is_busy = false);
            traffic.bytes_received.inc_by(count as u64);
            let mut unread = &buffer[..];
            while let Some(frame) = wire::take_frame(&mut unread, version, &mut fronts)? {
                let room = room.take();
                // The first receipt says that more will follow.
                if std::mem::take(&mut is_first_frame) {
                    outbox.send_receipt();
                }
                match frame {
                    Frame::Packet(packet) => {
                        traffic.packets_received.inc();
                        if let Some(on_first_packet) = on_first_packet.take() {
                            on_first_packet(&packet);
                        }
                        inbox.put(packet, room).await?;
                    }
                    Frame::Notice(notice) => notices.ok_or(io::ErrorKind::InvalidData)?.heed(notice, outbox),
                    Frame::Receipt => outbox.silence.lock().may_lack_receipts = false,
                    Frame::InAnotherVersion => {}
                }
            }
            discard_front(buffer.len() - unread.len(), &mut buffer);
            if room.is_some() {
                continue;
            }
            match wire::announced_length(&buffer).filter(|&length| length > SMALL_FRAME_BYTES) {
                Some(length) => {
                    room = Some(inbox.find_room(length).await);
                    buffer.reserve_exact(length + LEAST_READ_BYTES - buffer.len());
                }
                None => buffer.reserve((2 * count).clamp(LEAST_READ_BYTES, KEPT_BUFFER_BYTES / 2)),
            }
        }
        // The peer has closed its direction, so no receipt can come.
        outbox.silence.lock().may_lack_receipts = true;
        retire();
        io::Result::Ok(())
    };

    let writing = async {
        let mut buffer = Vec::new();
        let mut fronts = FrontCoding::default();
        while outbox.take_into(&mut buffer).await {
            let is_used = !wire::has_only_receipts(&buffer);
            used.fetch_or(is_used, Relaxed);
            outbox.silence.lock().note_write(is_used);
            wire::shorten_frames(&mut buffer, &mut fronts);
            writer.write_all(&buffer).await?;
            writer.flush().await?;
            traffic.bytes_sent.inc_by(buffer.len() as u64);
            discard_front(buffer.len(), &mut buffer);
        }
        writer.shutdown().await
    };

    let idling = async {
        sleep(IDLE_AFTER).await;
        while used.swap(false, Relaxed) {
            sleep(IDLE_AFTER).await;
        }
        retire();
        sleep(CLOSING_TIMEOUT).await;
    };

    tokio::select! {
        biased;
        outcome = async { tokio::try_join!(writing, reading) } => outcome.map(drop),
        () = idling => Err(io::ErrorKind::TimedOut.into()),
    }
}

async fn read_more(reader: &mut (impl AsyncRead + Unpin), buffer: &mut Vec<u8>) -> io::Result<usize> {
    if let Some(outcome) = unless_wasteful(buffer.capacity(), reader.read_buf(buffer)).await {
        return outcome;
    }
    buffer.shrink_to(LEAST_READ_BYTES);
    reader.read_buf(buffer).await
}

async fn read_more_of_large_frame<P>(
    reader: &mut (impl AsyncRead + Unpin),
    buffer: &mut Vec<u8>,
    inbox: &Inbox<P>,
    room: &mut Room,
) -> io::Result<usize> {
    if room.since.is_some_and(|since| since.elapsed() >= LONGEST_PAUSE) && inbox.is_full() {
        inbox.move_among_slow_frames(room)?;
    }
    loop {
        match timeout(LONGEST_PAUSE, reader.read_buf(buffer)).await {
            Ok(outcome) => return outcome,
            Err(elapsed) if inbox.is_full() => return Err(elapsed.into()),
            Err(_) => {}
        }
    }
}

/// Also gives back the memory that a burst took, once far less is passing through.
fn discard_front(count: usize, buffer: &mut Vec<u8>) {
    if count > 0 {
        buffer.drain(..count);
        buffer.shrink_to((64 * count).next_power_of_two().clamp(LEAST_READ_BYTES, KEPT_BUFFER_BYTES));
    }
}
