//! The one error of every transfer.

/// The job is begun again after a pause, if it is still needed.
#[derive(Debug)]
pub(crate) struct Failed;
