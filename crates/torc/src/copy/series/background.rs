//! Long work on a folder's files, beside the recording of changes.

use anyhow::{Context, Result};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

/// Fails once nobody waits for the work any more.
pub type GoOn<'a> = &'a dyn Fn() -> Result<()>;

/// Dropping the call ends the work.
pub async fn in_background<T: Send + 'static>(
    work: impl FnOnce(GoOn) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (worker, _caller) = oneshot::channel::<()>();
    spawn_blocking(move || work(&|| (!worker.is_closed()).then_some(()).context("it was stopped"))).await?
}
