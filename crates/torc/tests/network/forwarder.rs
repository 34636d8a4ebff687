//! A forwarded port. Like a container's or a tunnel's, it hides from the node where connections come from.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

use crate::support::fleet::fresh_loopback_ip;
use crate::support::free_ports;

/// It has threads of its own, since tests block theirs while a command runs. Dropping it cuts its connections.
pub struct Forwarder(Option<Runtime>, Arc<AtomicUsize>);

/// An address at which nothing listens yet.
pub fn public_address() -> SocketAddr {
    (fresh_loopback_ip(), free_ports(1)).into()
}

impl Forwarder {
    pub fn start(from: SocketAddr, to: SocketAddr) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_io().build().unwrap();
        let listener = std::net::TcpListener::bind(from).unwrap();
        listener.set_nonblocking(true).unwrap();
        let connections = Arc::new(AtomicUsize::new(0));
        let count = connections.clone();
        runtime.spawn(async move {
            let listener = TcpListener::from_std(listener).unwrap();
            while let Ok((outside, _)) = listener.accept().await {
                count.fetch_add(1, Relaxed);
                tokio::spawn(forward(outside, to));
            }
        });
        Self(Some(runtime), connections)
    }

    /// How many it has accepted so far.
    pub fn connections(&self) -> usize {
        self.1.load(Relaxed)
    }
}

async fn forward(mut outside: TcpStream, to: SocketAddr) -> std::io::Result<()> {
    let mut inside = TcpStream::connect(to).await?;
    inside.set_nodelay(true)?;
    outside.set_nodelay(true)?;
    copy_bidirectional(&mut outside, &mut inside).await.map(drop)
}

impl Drop for Forwarder {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
