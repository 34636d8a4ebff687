//! A connection that can be told to take only what other traffic leaves of the link, as a copy does.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use torc_tls::Stream;
use torc_tls::pacing::Pacer;

/// The kernel must not run dry while the next page is being read.
const UNSENT_BYTES: u32 = 512 << 10;

pub struct Yielding<'a> {
    stream: Stream,
    is_told: &'a AtomicBool,
    pacing: Option<Pacer>,
}

impl<'a> Yielding<'a> {
    pub fn new(stream: Stream, is_told: &'a AtomicBool) -> Self {
        Self { stream, is_told, pacing: None }
    }

    fn begin_pacing(&mut self) -> io::Result<()> {
        self.stream.socket().set_tcp_notsent_lowat(UNSENT_BYTES)?;
        self.pacing =
            Some(Pacer::start(self.stream.socket().as_fd().try_clone_to_owned()?, Default::default()));
        Ok(())
    }
}

impl AsyncRead for Yielding<'_> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, out)
    }
}

impl AsyncWrite for Yielding<'_> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if self.pacing.is_none() && self.is_told.load(Relaxed) && self.stream.is_tcp() {
            self.begin_pacing()?;
        }
        if let Some(pacer) = &self.pacing {
            pacer.written.notify_one();
        }
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
