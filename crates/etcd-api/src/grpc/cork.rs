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
/// `h2` reads all that has come before it hands any frame over, and keeps the room for that many frames, at 256 bytes each, for
/// as long as the connection lasts. So its owner is run again after every so many bytes.
const READ_AT_ONCE: usize = 32 << 10;

struct Shared<S> {
    stream: BufWriter<S>,
    /// Since the owner was last run.
    bytes_read: usize,
}

/// A stream that holds back what is written to it, while [`Cork::around`] runs.
pub struct Corked<S>(Arc<Mutex<Shared<S>>>);

pub struct Cork<S>(Arc<Mutex<Shared<S>>>);

impl<S: AsyncWrite + Unpin> Cork<S> {
    pub fn new(stream: S) -> (Self, Corked<S>) {
        let stream = BufWriter::with_capacity(BUFFER_BYTES, stream);
        let shared = Arc::new(Mutex::new(Shared { stream, bytes_read: 0 }));
        (Self(shared.clone()), Corked(shared))
    }

    /// Runs the future that writes to the stream, and flushes whenever that has to wait.
    pub async fn around<T>(self, writer: impl Future<Output = T>) -> io::Result<T> {
        let mut writer = pin!(writer);
        poll_fn(|context| {
            let mut written = writer.as_mut().poll(context);
            while written.is_pending() && std::mem::take(&mut self.0.lock().bytes_read) >= READ_AT_ONCE {
                written = writer.as_mut().poll(context);
            }
            let flushed = Pin::new(&mut self.0.lock().stream).poll_flush(context);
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
        let (shared, before) = (&mut *self.0.lock(), buffer.filled().len());
        if shared.bytes_read >= READ_AT_ONCE {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let polled = Pin::new(&mut shared.stream).poll_read(context, buffer);
        shared.bytes_read += buffer.filled().len() - before;
        polled
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Corked<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_shutdown(context)
    }
}
