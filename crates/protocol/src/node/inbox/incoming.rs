//! A request on its way through the inbox.

use crate::wire::{Caller, Request, ViewRef};

#[derive(Debug)]
pub(in crate::node) struct Incoming {
    pub caller: Caller,
    pub segment: ViewRef,
    pub request: Request,
}
