//! Why a transaction has failed, and so whether it may have changed anything.

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Nothing was changed.
    #[error("{message}")]
    Refused {
        message: String,
        /// gRPC's, if a node has given one that repeating would not change.
        code: Option<i32>,
    },
    /// The commit may have happened, or may still. It happens at most once, and wholly.
    #[error("the commit may or may not happen: {0}")]
    OutcomeUnknown(String),
    /// The program is at fault. Nothing was changed.
    #[error("{0}")]
    Misuse(String),
}

impl Error {
    pub(crate) fn refused(message: impl Into<String>) -> Self {
        Self::Refused { message: message.into(), code: None }
    }

    pub(crate) fn is(&self, wanted: tonic::Code) -> bool {
        matches!(self, Self::Refused { code: Some(code), .. } if *code == wanted as i32)
    }
}
