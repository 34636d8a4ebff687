//! How the driver lets the node's other tasks run between its turns.
//!
//! The runtime looks at the sockets and timers only when no task is ready, or after a thousand have run. A driver that
//! always has work, in turns that are long, would so keep the node deaf for many seconds.

use std::future::poll_fn;
use std::mem;
use std::task::Poll;
use std::time::{Duration, Instant};

const LOOK_AT_SOCKETS_AFTER: Duration = Duration::from_millis(20);

pub struct GivingWay {
    last_looked: Instant,
}

impl GivingWay {
    pub fn new() -> Self {
        Self { last_looked: Instant::now() }
    }

    pub async fn let_others_run(&mut self) {
        if self.last_looked.elapsed() < LOOK_AT_SOCKETS_AFTER {
            return let_ready_tasks_run().await;
        }
        // A yield of its own would end early if anything else woke the driver, as every command does.
        _ = tokio::spawn(tokio::task::yield_now()).await;
        self.last_looked = Instant::now();
    }
}

/// Goes to the back of the run queue. Tokio's `yield_now` would poll the sockets too, at the price
/// of a system call.
async fn let_ready_tasks_run() {
    let mut queued = false;
    poll_fn(|context| {
        if mem::replace(&mut queued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net;

    use tokio::io::AsyncReadExt;
    use tokio::net::UnixStream;

    use super::*;

    #[test]
    fn a_socket_is_heard_between_long_turns() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let driver = async {
            let (mut client, socket) = net::UnixStream::pair().unwrap();
            socket.set_nonblocking(true).unwrap();
            let hearing = tokio::spawn(async { UnixStream::from_std(socket).unwrap().read_u8().await });
            let mut giving_way = GivingWay::new();
            let_ready_tasks_run().await;
            client.write_all(b"!").unwrap();
            for _ in 0..3 {
                std::thread::sleep(LOOK_AT_SOCKETS_AFTER);
                // A command has come meanwhile.
                poll_fn(|context| Poll::Ready(context.waker().clone())).await.wake();
                giving_way.let_others_run().await;
            }
            assert!(hearing.is_finished(), "the socket has not been looked at");
        };
        let runtime = runtime.event_interval(1024).enable_io().build().unwrap();
        runtime.block_on(runtime.spawn(driver)).unwrap();
    }
}
