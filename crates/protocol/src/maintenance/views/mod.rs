//! Proposes views.

pub(super) mod change;
pub(super) mod founding;
