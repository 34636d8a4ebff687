//! Breaks a client's connection just after it has sent something, which then reaches the node at once, late or never.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

/// What shows in a commit, as JSON and as protobuf.
const SIGNS_OF_COMMIT: [&[u8]; 2] = [b"request_put", b"value-"];

#[derive(Clone, Copy, Default)]
pub enum Loss {
    #[default]
    None,
    /// A quarter of the commits, and a little of the rest.
    Random,
    AllCommits,
}

#[derive(Default)]
struct State {
    loss: Loss,
    lost_commits: usize,
}

pub struct LossyRelay {
    pub address: SocketAddr,
    state: Arc<Mutex<State>>,
}

impl LossyRelay {
    pub async fn start(node: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = Self { address: listener.local_addr().unwrap(), state: Arc::default() };
        let state = relay.state.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(carry(client, node, state.clone()));
            }
        });
        relay
    }

    pub fn set(&self, loss: Loss) {
        self.state.lock().unwrap().loss = loss;
    }

    pub fn lost_commits(&self) -> usize {
        self.state.lock().unwrap().lost_commits
    }
}

impl State {
    fn loses(&mut self, sent: &[u8]) -> bool {
        let is_commit = SIGNS_OF_COMMIT.iter().any(|sign| sent.windows(sign.len()).any(|part| part == *sign));
        let loses = match self.loss {
            Loss::None => false,
            Loss::Random => rand::random_bool(if is_commit { 0.25 } else { 0.01 }),
            Loss::AllCommits => is_commit,
        };
        self.lost_commits += usize::from(loses && is_commit);
        loses
    }
}

async fn carry(mut client: TcpStream, node: SocketAddr, state: Arc<Mutex<State>>) -> io::Result<()> {
    let mut server = TcpStream::connect(node).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let (mut up, mut down) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let mut last_words = loop {
        tokio::select! {
            count = client.read(&mut up) => match &up[..count?] {
                [] => return Ok(()),
                sent if state.lock().unwrap().loses(sent) => break sent.to_vec(),
                sent => server.write_all(sent).await?,
            },
            count = server.read(&mut down) => match &down[..count?] {
                [] => return Ok(()),
                answer => client.write_all(answer).await?,
            },
        }
    };
    // The end of the request may come in a piece of its own.
    _ = timeout(Duration::from_millis(10), client.read_to_end(&mut last_words)).await;
    drop(client);
    match rand::random_range(0..4) {
        0 => return Ok(()),
        1 => sleep(Duration::from_millis(rand::random_range(0..500))).await,
        _ => {}
    }
    server.write_all(&last_words).await?;
    _ = timeout(Duration::from_secs(5), copy(&mut server, &mut sink())).await;
    Ok(())
}
