//! Has the ring make and spread a load's segments first, and keeps them in place until the load has ended.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep, timeout};
use torc_protocol::presplit::{
    MAX_BORDER_BYTES, MAX_PLANNED_SEGMENTS, Phase, PlannedSegment, Presplit, REPEAT_EVERY, Readiness,
};
use torc_tls::Connector;

/// A node takes up to half a minute for thousands of segments.
const CALL_TIMEOUT: Duration = Duration::from_secs(40);
const ASK_EVERY: Duration = Duration::from_millis(500);
/// A ring that is short of nodes may never be ready. The load is right in any case, and only slower.
const WAITS_AT_MOST: Duration = Duration::from_secs(180);
/// A plan that is not withdrawn lapses by itself.
const WITHDRAWAL_TIMEOUT: Duration = Duration::from_secs(20);

/// One call, to the node with this client address. The answer also tells `connector` whether it has anybody to yield to.
pub async fn presplit(connector: &Connector, node: &str, plan: &Presplit) -> Result<Readiness> {
    let answer = connector.post(node, "/presplit", "application/json", serde_json::to_vec(plan)?);
    let readiness: Readiness = serde_json::from_slice(&timeout(CALL_TIMEOUT, answer).await??)?;
    connector.note_clients(readiness.has_clients);
    Ok(readiness)
}

/// Runs `load` once the ring is ready for `segments`. Machines that share a job may each name their own, or all the same.
///
/// `send` is to call [`presplit`] at one node after another until one answers.
pub async fn spread_and_load<T>(
    segments: &[PlannedSegment],
    send: impl AsyncFn(&Presplit) -> Result<Readiness>,
    mut show: impl FnMut(Readiness),
    load: impl AsyncFnOnce(Readiness) -> Result<T>,
) -> Result<T> {
    let borders =
        segments.iter().map(|it| it.range.start.len() + it.range.end.key().map_or(0, |end| end.len()));
    let per_call = MAX_PLANNED_SEGMENTS.min(MAX_BORDER_BYTES / 2 / borders.max().unwrap_or(0).max(1));
    let announce = async |phase| -> Result<Readiness> {
        let mut all = Readiness::default();
        for some in segments.chunks(per_call) {
            let Readiness { unready, fullest_percent, has_clients } =
                send(&Presplit { segments: some.to_vec(), phase }).await?;
            all.unready += unready;
            all.has_clients |= has_clients;
            all.fullest_percent = all.fullest_percent.max(fullest_percent);
        }
        Ok(all)
    };
    let began = Instant::now();
    let readiness = loop {
        let readiness = announce(Phase::Spread).await.context("cannot split the range")?;
        show(readiness);
        if readiness.unready == 0 || began.elapsed() > WAITS_AT_MOST {
            break readiness;
        }
        sleep(ASK_EVERY).await;
    };
    drop(show);
    let keep_in_place = async {
        loop {
            // If the ring is out of reach, the load finds out.
            _ = announce(Phase::Load).await;
            sleep(REPEAT_EVERY).await;
        }
    };
    let loaded = tokio::select! {
        outcome = load(readiness) => outcome?,
        never = keep_in_place => never,
    };
    _ = timeout(WITHDRAWAL_TIMEOUT, announce(Phase::Done)).await;
    Ok(loaded)
}
