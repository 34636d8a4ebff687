//! Chromium, without a screen and without a word to the outside world.

use std::net::SocketAddr;
use std::process::Command;

use nix::unistd::geteuid;

const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --no-proxy-server \
    --disable-background-networking --disable-component-update --disable-sync --window-size=1440,1200";

/// The document as the page's scripts leave it, if it shows all that is `expected`.
pub fn page_showing(server: SocketAddr, query: &str, expected: &[&str]) -> Result<String, String> {
    let profile = tempfile::tempdir().unwrap();
    let output = Command::new("chromium")
        .args(FLAGS.split_whitespace())
        .args(geteuid().is_root().then_some("--no-sandbox"))
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .args(["--virtual-time-budget=1000", "--dump-dom", &format!("http://{server}/{query}")])
        .output()
        .expect("chromium is installed");
    let page = String::from_utf8_lossy(&output.stdout).into_owned();
    match expected.iter().find(|&text| !page.contains(text)) {
        Some(text) => Err(format!("no {text} in {page}\n{}", String::from_utf8_lossy(&output.stderr))),
        None => Ok(page),
    }
}

/// The text of each cell in the list of nodes, row by row.
pub fn node_rows(page: &str) -> Vec<Vec<String>> {
    let text_of = |cell: &str| -> String {
        cell.split('<').filter_map(|piece| piece.split_once('>')).map(|(_, text)| text).collect()
    };
    let (_, rest) = page.split_once(r#"id="node-rows">"#).expect("the page has a list of nodes");
    let (body, _) = rest.split_once("</tbody>").unwrap();
    body.split_terminator("</tr>").map(|row| row.split_terminator("</td>").map(text_of).collect()).collect()
}
