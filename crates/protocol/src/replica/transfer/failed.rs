//! The one error of every transfer.

/// The chore is begun afresh after a rest, if it is still needed.
#[derive(Debug)]
pub(crate) struct Failed;
