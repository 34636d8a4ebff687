//! Lets in the calls of Go clients that send a whole URL as their `:authority`.
//!
//! etcd 3.4's client does so on the connections that it opens for one member, as in `etcdctl endpoint status`. That is
//! not valid HTTP/2, and `h2` resets the stream. Nothing here reads the authority, so it is overwritten before `h2` sees
//! it. Only the first call of a connection spells it out. The later ones refer to it in HPACK's table, where a shorter
//! entry does no harm.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};

const PREFACE_BYTES: usize = 24;
const FRAME_HEAD_BYTES: usize = 9;
const HEADERS_FRAME: u8 = 1;
/// A first call that comes later than this is left alone.
const MOST_BYTES_KEPT: usize = 1024;

/// In HPACK this begins a value for `:authority` that is to be entered in the table. Its length follows.
const NEW_AUTHORITY: u8 = 0x41;
const IS_HUFFMAN_CODED: u8 = 0x80;
/// How `http://`, `https://` and `unix://` begin in HPACK's Huffman code.
const SCHEMES: [[u8; 5]; 3] =
    [[0x9d, 0x29, 0xae, 0xe3, 0x0c], [0x9d, 0x29, 0xad, 0x17, 0x18], [0xb6, 0xa3, 0x79, 0xb8, 0xc3]];

pub struct AnyAuthority<R> {
    reader: R,
    /// All that has been read, until the first call has passed.
    opening: Option<Vec<u8>>,
}

impl<R> AnyAuthority<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, opening: Some(Vec::new()) }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for AnyAuthority<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let filled = buffer.filled().len();
        ready!(Pin::new(&mut self.reader).poll_read(context, buffer))?;
        if let Some(opening) = &mut self.opening {
            let fresh = &mut buffer.filled_mut()[filled..];
            let earlier = opening.len();
            opening.extend(fresh.iter().take(MOST_BYTES_KEPT));
            let headers = first_headers(opening);
            if let Some(headers) = &headers {
                overwrite_url(&mut fresh[headers.start.saturating_sub(earlier)..headers.end - earlier]);
            }
            if headers.is_some() || opening.len() >= MOST_BYTES_KEPT {
                self.opening = None;
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// Where the contents of the first frame of headers lie, once all of them have come.
fn first_headers(opening: &[u8]) -> Option<std::ops::Range<usize>> {
    let mut end = PREFACE_BYTES;
    loop {
        let &[high, middle, low, kind] = opening.get(end..)?.first_chunk()?;
        let start = end + FRAME_HEAD_BYTES;
        end = start + u32::from_be_bytes([0, high, middle, low]) as usize;
        if kind == HEADERS_FRAME {
            return (end <= opening.len()).then_some(start..end);
        }
    }
}

fn overwrite_url(headers: &mut [u8]) {
    let begins_url = |bytes: &[u8]| {
        bytes[0] == NEW_AUTHORITY
            && (0x85..0xff).contains(&bytes[1])
            && SCHEMES.iter().any(|scheme| bytes[2..] == *scheme)
    };
    let Some(place) = headers.windows(7).position(begins_url) else { return };
    let length = headers[place + 1] & !IS_HUFFMAN_CODED;
    if let Some(value) = headers[place + 2..].get_mut(..length.into()) {
        value.fill(b'x');
        headers[place + 1] = length;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    fn frame(kind: u8, contents: &[u8]) -> Vec<u8> {
        [&[0, 0, contents.len() as u8, kind, 0, 0, 0, 0, 1], contents].concat()
    }

    #[tokio::test]
    async fn nothing_but_the_first_calls_authority_is_touched_however_the_bytes_arrive() {
        let url = [&[0x83, NEW_AUTHORITY, 0x86][..], &SCHEMES[0], &[0x22, 0x86]].concat();
        let connection = |first: &[u8]| {
            [
                vec![0; PREFACE_BYTES],
                frame(4, &url),
                frame(HEADERS_FRAME, first),
                frame(0, &url),
                frame(HEADERS_FRAME, &url),
            ]
            .concat()
        };
        let sent = connection(&url);
        let mended = connection(b"\x83\x41\x06xxxxxx\x86");
        for cut in 0..sent.len() {
            let mut read = Vec::with_capacity(sent.len() + 64);
            AnyAuthority::new(sent[..cut].chain(&sent[cut..])).read_to_end(&mut read).await.unwrap();
            let is_frame_divided = (54..62).contains(&cut);
            assert!(read == mended || (is_frame_divided && read == sent), "cut at {cut}");
        }
    }
}
