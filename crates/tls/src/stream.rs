//! A TCP connection, plain or with TLS, or one to a Unix socket. TLS runs inside the caller's own reads and writes, and needs no
//! more system calls for them than plain text does. What is written must be flushed.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio_rustls::TlsStream;

use crate::pacing::Pacer;

/// The most that one system call moves under TLS.
const READ_BYTES: usize = 64 << 10;
const WRITE_BYTES: usize = 256 << 10;
/// Several times what an honest handshake needs, and too little for a chain that takes long to check.
const HANDSHAKE_BYTES: usize = 8 << 10;

pub struct Stream(Kind, Option<Pacer>);

enum Kind {
    Plain(TcpStream),
    Tls(Box<TlsStream<ReadAhead>>),
    Unix(UnixStream),
}

trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

impl Stream {
    pub fn plain(socket: TcpStream) -> Self {
        Self(Kind::Plain(socket), None)
    }

    pub fn unix(socket: UnixStream) -> Self {
        Self(Kind::Unix(socket), None)
    }

    pub(crate) fn tls(mut tls: TlsStream<ReadAhead>) -> Self {
        tls.get_mut().0.handshake_bytes = None;
        match &mut tls {
            TlsStream::Client(tls) => tls.get_mut().1.set_buffer_limit(Some(WRITE_BYTES)),
            TlsStream::Server(tls) => tls.get_mut().1.set_buffer_limit(Some(WRITE_BYTES)),
        }
        Self(Kind::Tls(Box::new(tls)), None)
    }

    pub fn is_encrypted(&self) -> bool {
        matches!(self.0, Kind::Tls(_))
    }

    /// The socket underneath, for setting its options.
    pub fn socket(&self) -> SockRef<'_> {
        match &self.0 {
            Kind::Plain(socket) => socket.into(),
            Kind::Tls(tls) => (&tls.get_ref().0.socket).into(),
            Kind::Unix(socket) => socket.into(),
        }
    }

    pub fn is_tcp(&self) -> bool {
        !matches!(self.0, Kind::Unix(_))
    }

    /// A Unix socket has none.
    pub fn own_ip(&self) -> Option<IpAddr> {
        Some(self.socket().local_addr().ok()?.as_socket()?.ip().to_canonical())
    }

    pub fn other_ip(&self) -> Option<IpAddr> {
        Some(self.socket().peer_addr().ok()?.as_socket()?.ip().to_canonical())
    }

    /// From now on it sends only at the rate that other traffic leaves of its path.
    pub(crate) fn yielding(self, is_alone: Arc<AtomicBool>) -> io::Result<Self> {
        // Within one machine there is no link to share, and a busy receiver would pass for a queue.
        if self.other_ip().is_none_or(|other| other.is_loopback() || Some(other) == self.own_ip()) {
            return Ok(self);
        }
        let pacer = Pacer::start(self.socket().as_fd().try_clone_to_owned()?, is_alone);
        Ok(Self(self.0, Some(pacer)))
    }

    fn inner(&mut self) -> Pin<&mut dyn Duplex> {
        self.1.iter().for_each(|pacer| pacer.written.notify_one());
        match &mut self.0 {
            Kind::Plain(socket) => Pin::new(socket),
            Kind::Tls(tls) => Pin::new(&mut **tls),
            Kind::Unix(socket) => Pin::new(socket),
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.inner().poll_read(cx, into)
    }
}

/// rustls asks for 4 KiB at a time. This reads all that has come, and holds memory only until it is taken.
pub(crate) struct ReadAhead {
    socket: TcpStream,
    unread: Bytes,
    /// How much the handshake has read, while it lasts.
    handshake_bytes: Option<usize>,
}

impl ReadAhead {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, unread: Bytes::new(), handshake_bytes: Some(0) }
    }

    fn inner(&mut self) -> Pin<&mut TcpStream> {
        Pin::new(&mut self.socket)
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.handshake_bytes > Some(HANDSHAKE_BYTES) {
            // Either the handshake is over and these bytes were data that followed it, or it will now time out.
            return Poll::Pending;
        }
        let room = into.remaining();
        if self.unread.is_empty() {
            let mut space = [const { MaybeUninit::uninit() }; READ_BYTES];
            let mut read = ReadBuf::uninit(&mut space);
            ready!(self.inner().poll_read(cx, &mut read))?;
            let (now, later) = read.filled().split_at(read.filled().len().min(room));
            into.put_slice(now);
            self.unread = Bytes::copy_from_slice(later);
        } else {
            let count = self.unread.len().min(room);
            into.put_slice(&self.unread.split_to(count));
        }
        self.handshake_bytes = self.handshake_bytes.map(|bytes| bytes + room - into.remaining());
        Poll::Ready(Ok(()))
    }
}

macro_rules! write_to_inner {
    ($($wrapper:ty),*) => {$(
        impl AsyncWrite for $wrapper {
            fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
                self.inner().poll_write(cx, bytes)
            }

            fn poll_write_vectored(
                mut self: Pin<&mut Self>,
                cx: &mut Context,
                slices: &[IoSlice],
            ) -> Poll<io::Result<usize>> {
                self.inner().poll_write_vectored(cx, slices)
            }

            fn is_write_vectored(&self) -> bool {
                true
            }

            fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
                self.inner().poll_flush(cx)
            }

            fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
                self.inner().poll_shutdown(cx)
            }
        }
    )*};
}

write_to_inner!(Stream, ReadAhead);
