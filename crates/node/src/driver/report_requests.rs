//! Matches the reports that peers send with whoever asked for them. Others are dropped.

use std::net::SocketAddr;

use tokio::sync::oneshot;
use torc_protocol::report::Report;

#[derive(Default)]
pub struct ReportRequests(Vec<(SocketAddr, oneshot::Sender<Report>)>);

impl ReportRequests {
    pub fn expect(&mut self, peer: SocketAddr, asker: oneshot::Sender<Report>) {
        self.0.retain(|(_, asker)| !asker.is_closed());
        self.0.push((peer, asker));
    }

    pub fn deliver(&mut self, report: Report) {
        for (_, asker) in self.0.extract_if(.., |(peer, _)| *peer == report.peer.address) {
            // The asker may have timed out.
            let _ = asker.send(report.clone());
        }
    }
}
