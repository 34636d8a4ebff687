//! One write for all that a connection has to say.
//!
//! `h2` flushes after nearly every message, and a system call costs more than the rest of a small call.
//! So it is given a stream whose flushes do nothing, and the real flush follows when it has finished.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

const BUFFER_BYTES: usize = 64 << 10;

/// A stream that holds back what is written to it, while [`Cork::around`] runs.
pub struct Corked<S>(Arc<Mutex<BufWriter<S>>>);

pub struct Cork<S>(Arc<Mutex<BufWriter<S>>>);

impl<S: AsyncWrite + Unpin> Cork<S> {
    pub fn new(stream: S) -> (Self, Corked<S>) {
        let stream = Arc::new(Mutex::new(BufWriter::with_capacity(BUFFER_BYTES, stream)));
        (Self(stream.clone()), Corked(stream))
    }

    /// Runs the future that writes to the stream, and flushes whenever that has to wait.
    pub async fn around<T>(self, writer: impl Future<Output = T>) -> io::Result<T> {
        let mut writer = pin!(writer);
        poll_fn(|context| {
            let written = writer.as_mut().poll(context);
            let flushed = Pin::new(&mut *self.0.lock()).poll_flush(context);
            match (written, flushed) {
                (Poll::Ready(output), _) => Poll::Ready(Ok(output)),
                (_, Poll::Ready(Err(error))) => Poll::Ready(Err(error)),
                _ => Poll::Pending,
            }
        })
        .await
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Corked<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Corked<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
