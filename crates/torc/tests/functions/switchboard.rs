//! An address that leads to whichever node a file names, so that a function can change it as it runs.

use std::fs;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use tempfile::NamedTempFile;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};
use tokio::net::{TcpListener, TcpStream};

use super::runner::Step;

/// A larger answer about the keys below [`BIG`] never ends, as on a slow link.
const LARGEST_ANSWER: usize = 8 << 20;
pub const BIG: &str = "big";
/// What shows in a request for those keys, as protobuf and as JSON.
const SIGNS_OF_BIG: [&[u8]; 2] = [b"big/", b"YmlnL"];

pub struct Switchboard {
    pub address: String,
    target: NamedTempFile,
}

impl Switchboard {
    pub async fn to(node: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, target) = (listener.local_addr().unwrap().to_string(), NamedTempFile::new().unwrap());
        let file = target.path().to_owned();
        fs::write(&file, node.to_string()).unwrap();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(carry(client, file.clone()));
            }
        });
        Self { address, target }
    }

    /// In the function's first attempt. Without a node, nothing is answered any more.
    pub fn switch(&self, node: Option<SocketAddr>) -> Step {
        let node = node.map(|node| node.to_string()).unwrap_or_default();
        Step::Meddle(format!("printf '{node}' > {}", self.target.path().display()), 1)
    }
}

async fn carry(mut client: TcpStream, file: PathBuf) -> io::Result<()> {
    let node = fs::read_to_string(&file)?;
    if !node.is_empty() {
        let mut server = TcpStream::connect(&node).await?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let (mut up, mut down, mut answered) = (vec![0; 1 << 16], vec![0; 1 << 16], 0);
        while answered < LARGEST_ANSWER {
            tokio::select! {
                count = client.read(&mut up) => {
                    let sent = &up[..count?];
                    match fs::read_to_string(&file)? {
                        target if target.is_empty() => break,
                        target if target != node || sent.is_empty() => return Ok(()),
                        _ => server.write_all(sent).await?,
                    }
                    if SIGNS_OF_BIG.iter().any(|sign| sent.windows(sign.len()).any(|part| part == *sign)) {
                        answered = 0;
                    }
                }
                count = server.read(&mut down) => match &down[..count?] {
                    [] => return Ok(()),
                    answer => {
                        answered += answer.len();
                        client.write_all(answer).await?;
                    }
                },
            }
        }
    }
    copy(&mut client, &mut sink()).await.map(drop)
}
