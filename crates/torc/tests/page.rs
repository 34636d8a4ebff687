//! The ring page, in a real browser.

mod support;

use std::net::SocketAddr;
use std::process::Command;

use nix::unistd::geteuid;
use support::fleet::{Fleet, eventually};

/// Without a screen, and without a word to the outside world.
const BROWSER_FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --no-proxy-server \
    --disable-background-networking --disable-component-update --disable-sync";

/// The document as the page's scripts leave it, if it shows all that is `expected`.
fn page_showing(node: SocketAddr, query: &str, expected: &[&str]) -> Result<String, String> {
    let profile = tempfile::tempdir().unwrap();
    let output = Command::new("chromium")
        .args(BROWSER_FLAGS.split_whitespace())
        .args(geteuid().is_root().then_some("--no-sandbox"))
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .args(["--virtual-time-budget=1000", "--dump-dom", &format!("http://{node}/{query}")])
        .output()
        .expect("chromium is installed");
    let page = String::from_utf8_lossy(&output.stdout).into_owned();
    match expected.iter().find(|&text| !page.contains(text)) {
        Some(text) => Err(format!("no {text} in {page}\n{}", String::from_utf8_lossy(&output.stderr))),
        None => Ok(page),
    }
}

#[tokio::test]
async fn draws_the_ring_finds_a_key_and_shows_a_loss() {
    let mut fleet = Fleet::found(5).await;
    let node = fleet.endpoint();
    let whole = ["All is well", "5 nodes", "ARC 5", "Its segment holds all keys"];
    let page = eventually(async || page_showing(node, r"?key=grass/\xff", &whole)).await;
    assert_eq!(page.matches(r#"class="route""#).count(), 5, "{page}");
    for listed in fleet.status()["nodes"].as_array().unwrap() {
        let name = format!(">{}</text>", &listed["id"].as_str().unwrap()[..4]);
        assert!(page.contains(&name), "no {name} in {page}");
    }

    fleet.kill([4]).await;
    let short = ["The ring needs a person", "1 down", "4 of 5", r#"<path class="down""#];
    eventually(async || page_showing(node, "", &short)).await;
    assert_eq!(fleet.status()["needs_person"], true);
}
