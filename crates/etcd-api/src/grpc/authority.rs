//! Lets in calls whatever their `:authority` holds.
//!
//! etcd's clients send URLs and lists of addresses there. That is not valid HTTP/2, and `h2` resets the stream. Nothing here
//! reads the authority, so each one is replaced by a single letter before `h2` sees it. Later calls refer to it in HPACK's
//! table. A shorter entry does no harm there: entries are numbered from the newest, and ours are merely evicted later.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

use super::hpack::Authorities;

const PREFACE_BYTES: usize = 24;
const FRAME_HEAD_BYTES: usize = 9;
const MAX_FRAME_BYTES: usize = 16 << 10;
/// `h2` ends a connection whose headers take this many frames.
const MOST_FRAMES: usize = 16;

const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;

pub struct AnyAuthority<R> {
    reader: R,
    buffer: BytesMut,
    /// How many of the next bytes go to `h2` as they are. Not all of them need have come yet.
    cleared: usize,
    authorities: Authorities,
}

enum Stop {
    Incomplete,
    Malformed,
}

impl<R> AnyAuthority<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, buffer: BytesMut::new(), cleared: PREFACE_BYTES, authorities: Authorities::default() }
    }

    fn clear_frames(&mut self) {
        while self.cleared < self.buffer.len() {
            match self.clear_next() {
                Ok(length) => self.cleared += length,
                Err(Stop::Incomplete) => break,
                // `h2` finds the same fault, and tells the client.
                Err(Stop::Malformed) => self.cleared = usize::MAX,
            }
        }
    }

    /// Gives the length of the next frame, or of all the frames of the next headers once they are mended.
    fn clear_next(&mut self) -> Result<usize, Stop> {
        let (cleared, unread) = self.buffer.split_at(self.cleared);
        let first = Head::of(unread)?;
        if first.kind != HEADERS {
            return Ok(FRAME_HEAD_BYTES + first.length);
        }
        let (payload, mut rest) = first.split(unread)?;
        let mut block = std::borrow::Cow::from(first.fields_in(payload).ok_or(Stop::Malformed)?);
        let (mut last, mut frames) = (first, 1);
        while last.flags & END_HEADERS == 0 {
            (last, frames) = (Head::of(rest)?, frames + 1);
            if last.kind != CONTINUATION || last.stream != first.stream || frames == MOST_FRAMES {
                return Err(Stop::Malformed);
            }
            let payload;
            (payload, rest) = last.split(rest)?;
            block.to_mut().extend_from_slice(payload);
        }
        let Some(block) = self.authorities.replace_in(&block).map_err(|_| Stop::Malformed)? else {
            return Ok(unread.len() - rest.len());
        };
        let mended = first.frames_of(&block);
        self.buffer = BytesMut::from(&[cleared, &mended, rest].concat()[..]);
        Ok(mended.len())
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for AnyAuthority<R> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.cleared.min(this.buffer.len()) == 0 {
            this.buffer.reserve(MAX_FRAME_BYTES);
            if ready!(pin!(this.reader.read_buf(&mut this.buffer)).poll(context))? == 0 {
                return Poll::Ready(Ok(()));
            }
            this.clear_frames();
        }
        let length = this.cleared.min(this.buffer.len()).min(out.remaining());
        out.put_slice(&this.buffer[..length]);
        this.buffer.advance(length);
        this.cleared -= length;
        Poll::Ready(Ok(()))
    }
}

#[derive(Clone, Copy)]
struct Head {
    length: usize,
    kind: u8,
    flags: u8,
    stream: [u8; 4],
}

impl Head {
    fn of(frame: &[u8]) -> Result<Self, Stop> {
        let &[high, middle, low, kind, flags, ref stream @ ..] =
            frame.first_chunk::<FRAME_HEAD_BYTES>().ok_or(Stop::Incomplete)?;
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(Stop::Malformed);
        }
        Ok(Self { length, kind, flags, stream: *stream })
    }

    /// The frame's payload, and what follows it.
    fn split(self, frame: &[u8]) -> Result<(&[u8], &[u8]), Stop> {
        frame[FRAME_HEAD_BYTES..].split_at_checked(self.length).ok_or(Stop::Incomplete)
    }

    fn fields_in(self, mut payload: &[u8]) -> Option<&[u8]> {
        let padding = if self.flags & PADDED == 0 { 0 } else { *payload.split_off_first()? };
        let start = if self.flags & PRIORITY == 0 { 0 } else { PRIORITY_BYTES };
        payload.get(start..payload.len().checked_sub(padding.into())?)
    }

    /// The frames that give this stream `block` as its headers. `h2` would ignore their padding and priority anyway.
    fn frames_of(self, block: &[u8]) -> Vec<u8> {
        let mut frames = Vec::new();
        let (mut kind, mut flags) = (HEADERS, self.flags & END_STREAM);
        let mut payloads = block.chunks(MAX_FRAME_BYTES).peekable();
        while let Some(payload) = payloads.next() {
            if payloads.peek().is_none() {
                flags |= END_HEADERS;
            }
            let length = (payload.len() as u32).to_be_bytes();
            frames.extend([&length[1..], &[kind, flags], &self.stream, payload].concat());
            (kind, flags) = (CONTINUATION, 0);
        }
        frames
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use proptest::prelude::*;

    use super::*;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, 1], payload].concat()
    }

    fn passed(frames: &[u8], cut: usize) -> Vec<u8> {
        let sent = AsyncReadExt::chain(&[0; PREFACE_BYTES][..], &frames[..cut]).chain(&frames[cut..]);
        let mut read = Vec::new();
        AnyAuthority::new(sent).read_to_end(&mut read).now_or_never().unwrap().unwrap();
        read.split_off(PREFACE_BYTES)
    }

    #[test]
    fn nothing_but_authorities_is_touched_however_the_bytes_arrive() {
        let (odd, mended) = (b"\x83\x41\x05a,b/#\x86", b"\x83\x41\x01x\x86");
        let untouched =
            [frame(4, 0, odd), frame(0, 0, odd), frame(HEADERS, END_HEADERS, b"\x83\xbe")].concat();
        let sent = [
            untouched.clone(),
            frame(HEADERS, END_HEADERS, odd),
            frame(HEADERS, END_STREAM | PADDED | PRIORITY, &[b"\x02prior", &odd[..4], b"\0\0"].concat()),
            frame(CONTINUATION, END_HEADERS, &odd[4..]),
            untouched.clone(),
        ]
        .concat();
        let expected = [
            untouched.clone(),
            frame(HEADERS, END_HEADERS, mended),
            frame(HEADERS, END_HEADERS | END_STREAM, mended),
            untouched,
        ];
        for cut in 0..sent.len() {
            assert_eq!(passed(&sent, cut), expected.concat(), "cut at {cut}");
        }
    }

    #[test]
    fn malformed_headers_are_left_for_h2_to_refuse() {
        let unfinished = frame(HEADERS, 0, b"\x41\x02ab");
        for sent in [
            frame(HEADERS, END_HEADERS, b"\x41\x7fab"),
            frame(HEADERS, END_HEADERS | PADDED, b"\x09\x41\x02ab"),
            [unfinished.clone(), frame(0, 0, b"data")].concat(),
            [unfinished, frame(CONTINUATION, 0, b"").repeat(MOST_FRAMES)].concat(),
        ] {
            assert_eq!(passed(&sent, 0), sent);
        }
    }

    proptest! {
        #[test]
        fn any_headers_pass_alike_in_one_piece_or_two(flags: u8, payload: Vec<u8>, cut: prop::sample::Index) {
            let sent = [frame(HEADERS, flags, &payload), frame(CONTINUATION, END_HEADERS, &payload)].concat();
            prop_assert_eq!(passed(&sent, cut.index(sent.len())), passed(&sent, 0));
        }
    }
}
