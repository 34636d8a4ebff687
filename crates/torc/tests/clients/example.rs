//! `examples/tallgrass.rs` makes each edit once, also when it cannot know what became of one.

#[path = "../../../../examples/tallgrass.rs"]
#[allow(dead_code, reason = "its main reads the command line")]
mod tallgrass;

use std::net::SocketAddr;
use std::time::Duration;

use etcd_client::Client;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use crate::support::Ring;

/// Breaks its first connection once an edit has been sent on it, before or after passing that on.
async fn unreliable_relay(listener: TcpListener, node: SocketAddr, delivers: bool) {
    let accept = async || (listener.accept().await.unwrap().0, TcpStream::connect(node).await.unwrap());
    let (mut client, mut server) = accept().await;
    let (mut up, mut down) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let edit = loop {
        tokio::select! {
            Ok(count) = client.read(&mut up) => match &up[..count] {
                sent if sent.windows(7).any(|part| part == b"recent/") => break sent,
                sent => server.write_all(sent).await.unwrap(),
            },
            Ok(count) = server.read(&mut down) => client.write_all(&down[..count]).await.unwrap(),
        }
    };
    if delivers {
        server.write_all(edit).await.unwrap();
        // The end of the request may come in a piece of its own.
        _ = tokio::time::timeout(Duration::from_secs(1), tokio::io::copy(&mut client, &mut server)).await;
    }
    drop(client);
    let (mut client, mut server) = accept().await;
    _ = copy_bidirectional(&mut client, &mut server).await;
}

#[tokio::test]
async fn the_example_edits_once_whether_the_request_or_the_answer_is_lost() -> anyhow::Result<()> {
    let ring = Ring::start(5);
    tallgrass::run(ring.endpoints[0].to_string()).await?;

    let connect = |endpoint: SocketAddr| Client::connect([endpoint.to_string()], None);
    for (line, delivers) in [("request lost", false), ("answer lost", true)] {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut client = connect(listener.local_addr()?).await?;
        tokio::spawn(unreliable_relay(listener, ring.endpoints[0], delivers));
        tallgrass::edit(&mut client, "Switchgrass", line).await?;
    }
    let race = async |node: usize| {
        tallgrass::edit(&mut connect(ring.endpoints[node]).await?, "Switchgrass", "race").await
    };
    tokio::try_join!(race(1), race(2), race(3))?;

    let history = tallgrass::list(&mut connect(ring.endpoints[4]).await?, "history/Switchgrass/", 2).await?;
    let lines = Vec::from_iter(history.iter().map(|entry| entry.split_once(' ').unwrap().1));
    assert_eq!(lines, ["request lost", "answer lost", "race", "race", "race"]);
    Ok(())
}
