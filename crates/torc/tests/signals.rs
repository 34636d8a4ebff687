//! SIGINT stops a node cleanly, and leaves a folder that the next run can use.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// Many times over, since closing the store races with the end of the process if it is done wrong.
#[test]
fn an_interrupted_node_exits_with_success() {
    let dir = tempfile::tempdir().unwrap();
    for _ in 0..20 {
        let mut node = Command::new(env!("CARGO_BIN_EXE_torc"))
            .args("node --data . --listen 127.0.0.1:0 --client 127.0.0.1:0 --found".split(' '))
            .current_dir(&dir)
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut log = BufReader::new(node.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(log.any(|line| line.contains("listening")));
        kill(Pid::from_raw(node.id() as i32), Signal::SIGINT).unwrap();
        let last_words: Vec<_> = log.collect();
        assert!(node.wait().unwrap().success(), "{last_words:?}");
    }
}
